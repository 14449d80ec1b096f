//! Decides what a response proves. Without I/O, so that it can be fuzzed.

use std::collections::BTreeSet;
use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::{ETag, ListedObject, Object, StoreError};

pub(super) const CHECKSUM_HEADER: &str = "x-amz-checksum-crc64nvme";
const MAX_MESSAGE_LENGTH: usize = 300;

pub(super) type Response = http::Response<Bytes>;

/// The optional marks that distinguish this store's responses. A response that lacks one of them is not the store's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Proofs {
    /// A GET's `Content-Type` repeats its `response-content-type` parameter, which is random.
    pub echoes_nonce: bool,
    /// So does that of a GET with a range.
    pub echoes_range_nonce: bool,
    /// A LIST may have an unknown parameter, whose random value keeps a caching proxy from answering.
    pub accepts_list_nonce: bool,
    /// Every response has `x-amz-request-id`.
    pub has_request_id: bool,
    /// A `NoSuchKey` error has the requested `Key`.
    pub names_absent_key: bool,
    /// A bulk delete's result has every requested key, even one that did not exist.
    pub names_deleted_keys: bool,
}

impl Proofs {
    pub const ALL: Self = Self {
        echoes_nonce: true,
        echoes_range_nonce: true,
        accepts_list_nonce: true,
        has_request_id: true,
        names_absent_key: true,
        names_deleted_keys: true,
    };
    pub const NONE: Self = Self {
        echoes_nonce: false,
        echoes_range_nonce: false,
        accepts_list_nonce: false,
        has_request_id: false,
        names_absent_key: false,
        names_deleted_keys: false,
    };
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ErrorDocument {
    code: String,
    #[serde(default)]
    message: String,
    key: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListDocument {
    #[serde(default)]
    prefix: String,
    is_truncated: bool,
    key_count: Option<usize>,
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<ListEntry>,
    #[serde(default)]
    common_prefixes: Vec<CommonPrefix>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListEntry {
    key: String,
    size: u64,
    #[serde(rename = "ETag")]
    etag: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteDocument {
    #[serde(default)]
    deleted: Vec<DeletedEntry>,
    #[serde(default)]
    error: Vec<ErrorDocument>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeletedEntry {
    key: String,
}

/// One request for a page of a listing. All keys include the store's prefix.
#[derive(Debug, Clone, Default)]
pub(super) struct ListQuery {
    pub prefix: String,
    pub start_after: Option<String>,
    pub max_keys: Option<usize>,
    pub continuation_token: Option<String>,
    /// The pages requested so far.
    pub page_count: usize,
    /// False for a zonal bucket.
    pub is_sorted: bool,
    /// Requests the delimiter `/`.
    pub has_delimiter: bool,
}

/// The response to a [`ListQuery`].
pub(super) struct Listing {
    pub objects: Vec<ListedObject>,
    pub directories: Vec<String>,
    /// The continuation token of the next page.
    pub token: Option<String>,
}

pub(super) fn compute_checksum(body: &[Bytes]) -> String {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    body.iter().for_each(|part| digest.update(part));
    BASE64_STANDARD.encode(digest.finalize().to_be_bytes())
}

pub(super) fn get_header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

/// Makes text from the network fit for a log line.
fn sanitize_text(text: &str) -> String {
    text.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_LENGTH).collect()
}

fn describe_response(response: &Response) -> String {
    let headers = ["server", "content-type", "location"].into_iter();
    let headers: String =
        headers.filter_map(|name| Some(format!(", {name}: {}", get_header(response, name)?))).collect();
    sanitize_text(&format!("HTTP {}{headers}", response.status().as_u16()))
}

pub(super) fn require_proof(response: &Response, is_proven: bool, defect: &str) -> Result<(), StoreError> {
    if is_proven { Ok(()) } else { Err(create_unproven_error(response, defect)) }
}

fn create_unproven_error(response: &Response, defect: &str) -> StoreError {
    StoreError::Unproven(format!("the response ({}) {defect}", describe_response(response)))
}

/// Returns `None` unless the body is a complete XML document whose root element is `root_name`.
pub(super) fn parse_document<T: DeserializeOwned>(response: &Response, root_name: &str) -> Option<T> {
    let text = str::from_utf8(response.body()).ok()?;
    let mut reader = quick_xml::Reader::from_str(text);
    let root = loop {
        match reader.read_event().ok()? {
            quick_xml::events::Event::Start(root) | quick_xml::events::Event::Empty(root) => break root,
            quick_xml::events::Event::Eof => return None,
            _ => {}
        }
    };
    (root.local_name().as_ref() == root_name).then(|| quick_xml::de::from_str(text).ok())?
}

fn check_request_id(response: &Response, proofs: Proofs) -> Result<(), StoreError> {
    let is_proven = !proofs.has_request_id || response.headers().contains_key("x-amz-request-id");
    require_proof(response, is_proven, "has no x-amz-request-id")
}

/// Stores differ in whether listings and headers quote an ETag.
fn normalize_etag(etag: &str) -> ETag {
    ETag(etag.trim_matches('"').to_owned())
}

fn get_etag(response: &Response) -> Result<ETag, StoreError> {
    get_header(response, "etag").map(normalize_etag).ok_or_else(|| create_unproven_error(response, "has no ETag"))
}

/// Classifies a response that is no success. Never returns [`StoreError::NotFound`], which needs a proof.
///
/// `PreconditionFailed` and `InvalidRange` need none: they decide nothing until a read or a listing confirms them.
pub(super) fn classify_failure(response: &Response) -> StoreError {
    match (response.status().as_u16(), parse_document::<ErrorDocument>(response, "Error")) {
        (304 | 409 | 412, _) => StoreError::PreconditionFailed,
        (416, _) => StoreError::InvalidRange,
        (429, _) => StoreError::Throttled,
        (404, Some(error)) if error.code == "NoSuchKey" => {
            create_unproven_error(response, "reports an absent key, which the request did not ask for")
        }
        (status, Some(error)) => classify_error_document(status, &error),
        (status @ 400..=498, None) if !matches!(status, 404 | 408) => {
            StoreError::Rejected(format!("{}, from a proxy or another server", describe_response(response)))
        }
        (_, None) => create_unproven_error(response, "is neither the requested result nor an S3 error"),
    }
}

fn classify_error_document(status: u16, error: &ErrorDocument) -> StoreError {
    let description = sanitize_text(&format!("HTTP {status} {}: {}", error.code, error.message));
    match (status, error.code.as_str()) {
        (_, "SlowDown" | "SlowDownRead" | "SlowDownWrite") => StoreError::Throttled,
        (501, _) | (200, "AccessDenied") => StoreError::Rejected(description),
        (200 | 408 | 499 | 500.., _)
        | (400, "RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentChecksumMismatch") => {
            StoreError::Unavailable(description)
        }
        _ => StoreError::Rejected(description),
    }
}

/// Returns the error if the response is a 404 with the code `NoSuchKey`.
fn parse_absence(response: &Response) -> Option<ErrorDocument> {
    let error = (response.status() == StatusCode::NOT_FOUND).then(|| parse_document(response, "Error"))?;
    error.filter(|error: &ErrorDocument| error.code == "NoSuchKey")
}

/// Checks the response to a GET of `key` whose `response-content-type` was `nonce`.
pub(super) fn verify_get(
    response: &Response,
    key: &str,
    range: Option<&Range<u64>>,
    nonce: &str,
    proofs: Proofs,
) -> Result<Object, StoreError> {
    if let Some(error) = parse_absence(response) {
        check_request_id(response, proofs)?;
        let is_proven = !proofs.names_absent_key || error.key.as_deref() == Some(key);
        require_proof(response, is_proven, "does not name the absent key")?;
        return Err(StoreError::NotFound);
    }
    if response.status() != StatusCode::OK && (response.status() != StatusCode::PARTIAL_CONTENT || range.is_none()) {
        return Err(classify_failure(response));
    }
    check_request_id(response, proofs)?;
    let content_type = get_header(response, "content-type").unwrap_or_default();
    let echoes_nonce = proofs.echoes_nonce && (range.is_none() || proofs.echoes_range_nonce);
    let is_proven = if echoes_nonce { content_type == nonce } else { !content_type.starts_with("text/html") };
    require_proof(response, is_proven, "does not have the requested Content-Type")?;
    let bytes = response.body().clone();
    match (range, get_header(response, CHECKSUM_HEADER)) {
        (Some(range), _) => require_proof(response, has_range(response, range), "is not the requested range")?,
        (None, Some(checksum)) => {
            let is_intact = checksum == compute_checksum(std::slice::from_ref(&bytes));
            require_proof(response, is_intact, "does not match its checksum")?;
        }
        (None, None) => {}
    }
    let etag = get_etag(response)?;
    if range.is_some() && bytes.is_empty() { Err(StoreError::InvalidRange) } else { Ok(Object { bytes, etag }) }
}

/// Whether the body is the part of `range` that the object has.
fn has_range(response: &Response, range: &Range<u64>) -> bool {
    let Some(content_range) = get_header(response, "content-range") else {
        // A server may answer any range with the whole object (RFC 9110, section 14.2).
        return response.status() == StatusCode::OK && range.start == 0 && response.body().len() as u64 <= range.end;
    };
    let object_size = content_range.rsplit_once('/').and_then(|(_, size)| size.parse::<u64>().ok()).unwrap_or(0);
    let end = range.end.min(object_size);
    range.start < end
        && content_range == format!("bytes {}-{}/{object_size}", range.start, end - 1)
        && response.body().len() as u64 == end - range.start
}

/// Checks the response to a PUT with `checksum`. Returns its ETag, and whether it echoes the checksum. If it does not,
/// the caller needs another proof.
pub(super) fn verify_put(response: &Response, checksum: &str) -> Result<(ETag, bool), StoreError> {
    // S3 answers If-Match on an absent key with 404.
    if parse_absence(response).is_some() {
        return Err(StoreError::PreconditionFailed);
    }
    if response.status() != StatusCode::OK || !response.body().is_empty() {
        return Err(classify_failure(response));
    }
    let echoed_checksum = get_header(response, CHECKSUM_HEADER);
    require_proof(response, echoed_checksum.is_none_or(|echoed| echoed == checksum), "has another body's checksum")?;
    Ok((get_etag(response)?, echoed_checksum.is_some()))
}

/// Checks the response to a PUT whose checksum is not that of its body.
pub(super) fn is_wrong_checksum_refused(response: &Response) -> Result<bool, StoreError> {
    let code = parse_document::<ErrorDocument>(response, "Error").map(|error| error.code);
    match (response.status(), code.as_deref()) {
        (StatusCode::OK, None) => get_etag(response).map(|_| false),
        // Stores differ in the code for a mismatch.
        (StatusCode::BAD_REQUEST, Some(code)) if code != "RequestTimeout" => Ok(true),
        _ => Err(classify_failure(response).into_transient()),
    }
}

fn parse_result<T: DeserializeOwned>(response: &Response, root_name: &str, proofs: Proofs) -> Result<T, StoreError> {
    // The request was for the bucket, so this answers another one.
    require_proof(response, parse_absence(response).is_none(), "reports an absent key")?;
    let document = (response.status() == StatusCode::OK).then(|| parse_document(response, root_name)).flatten();
    let document = document.ok_or_else(|| classify_failure(response).into_transient())?;
    check_request_id(response, proofs)?;
    Ok(document)
}

/// Returns the page that `query` asked for.
pub(super) fn verify_listing(response: &Response, query: &ListQuery, proofs: Proofs) -> Result<Listing, StoreError> {
    let document: ListDocument = parse_result(response, "ListBucketResult", proofs)?;
    let get_keys = || document.contents.iter().map(|entry| &entry.key);
    let directories = Vec::from_iter(document.common_prefixes.into_iter().map(|entry| entry.prefix));
    let has_prefix =
        document.prefix == query.prefix && get_keys().chain(&directories).all(|key| key.starts_with(&query.prefix));
    require_proof(response, has_prefix, "lists another prefix")?;
    let is_sorted = query.start_after.iter().chain(get_keys()).is_sorted_by(|left, right| left < right);
    require_proof(response, is_sorted || !query.is_sorted, "does not list keys in order from start-after")?;
    let entry_count = document.contents.len() + if query.has_delimiter { directories.len() } else { 0 };
    let is_complete = document.key_count.is_none_or(|key_count| key_count <= entry_count);
    require_proof(response, is_complete, "has fewer keys than its KeyCount")?;
    let token = document.next_continuation_token.filter(|token| document.is_truncated && !token.is_empty());
    let can_continue = !document.is_truncated || (token.is_some() && token != query.continuation_token);
    require_proof(response, can_continue, "is truncated, and has no new continuation token")?;
    let entries = document.contents.into_iter();
    let objects =
        entries.map(|entry| ListedObject { etag: normalize_etag(&entry.etag), key: entry.key, size: entry.size });
    Ok(Listing { objects: objects.collect(), directories, token })
}

/// Returns the error if the response to a bulk delete has HTTP 200, but denies access to a key or to all of them.
pub(super) fn find_denied_deletion(response: &Response) -> Option<StoreError> {
    let errors = parse_document::<DeleteDocument>(response, "DeleteResult").map(|document| document.error);
    let errors = errors.unwrap_or_else(|| Vec::from_iter(parse_document(response, "Error")));
    let error = errors.iter().find(|error| error.code == "AccessDenied")?;
    (response.status() == StatusCode::OK).then(|| classify_error_document(response.status().as_u16(), error))
}

/// Checks that a bulk delete removed all of `keys`.
pub(super) fn verify_deletion(response: &Response, keys: &[String], proofs: Proofs) -> Result<(), StoreError> {
    let document: DeleteDocument = parse_result(response, "DeleteResult", proofs)?;
    if let Some(error) = document.error.iter().find(|error| error.code != "NoSuchKey") {
        return Err(classify_error_document(response.status().as_u16(), error));
    }
    let absent_keys = document.error.iter().filter_map(|error| error.key.as_ref());
    let named_keys: BTreeSet<_> = document.deleted.iter().map(|entry| &entry.key).chain(absent_keys).collect();
    let expected_keys: BTreeSet<_> = keys.iter().collect();
    let is_proven =
        if proofs.names_deleted_keys { named_keys == expected_keys } else { named_keys.is_subset(&expected_keys) };
    require_proof(response, is_proven, "does not name the deleted keys")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classifies_responses_by_status_and_code() {
        for (status, code, expected) in [
            (404, "NoSuchKey", "NotFound"),
            (404, "NoSuchBucket", "Rejected"),
            (404, "", "Rejected"),
            (301, "PermanentRedirect", "Rejected"),
            (400, "RequestTimeout", "Unavailable"),
            (400, "ExpiredToken", "Rejected"),
            (429, "", "Throttled"),
            (501, "NotImplemented", "Rejected"),
            (503, "SlowDown", "Throttled"),
            (503, "ServiceUnavailable", "Unavailable"),
        ] {
            let body = Bytes::from(format!("<Error><Code>{code}</Code></Error>"));
            let response = http::Response::builder().status(status).body(body).unwrap();
            let actual = format!("{:?}", verify_get(&response, "key", None, "", Proofs::NONE).unwrap_err());
            assert!(actual.starts_with(expected), "status={status} code={code} actual={actual}");
        }
    }
}
