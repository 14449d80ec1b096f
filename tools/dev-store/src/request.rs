//! Parsing of path-style S3 requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::http::request::Parts;
use hyper::{Method, Uri};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::S3Error;
use crate::{RequestKind, is_zonal_bucket};

pub(crate) const MAX_OBJECT_SIZE: usize = 5 << 30;
const MAX_KEY_LENGTH: usize = 1024;
const MAX_DELETE_KEY_COUNT: usize = 1000;
/// Any other query parameter that does not start with "x-" selects a feature that is not implemented, such as `acl` or `versionId`.
const KNOWN_PARAMETERS: [&str; 16] = [
    "continuation-token",
    "delete",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "list-type",
    "location",
    "marker",
    "max-keys",
    "partNumber",
    "prefix",
    "response-content-type",
    "session",
    "start-after",
    "uploadId",
    "uploads",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Operation {
    ListBuckets,
    CreateBucket,
    CreateSession,
    HeadBucket,
    GetBucketLocation,
    ListObjects,
    DeleteObjects,
    GetObject,
    HeadObject,
    PutObject,
    DeleteObject,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
}

pub(crate) struct S3Request {
    pub operation: Operation,
    pub bucket: String,
    pub parts: Parts,
    pub body: Bytes,
    /// Whether a bulk delete omits the deleted keys from its response.
    pub is_quiet: bool,
    keys: Vec<String>,
    parameters: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeleteDocument {
    object: Vec<DeletedObject>,
    #[serde(default)]
    quiet: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeletedObject {
    key: String,
}

impl S3Request {
    pub fn parse(parts: Parts, body: Bytes) -> Result<Self, S3Error> {
        let (bucket, key) = parse_path(&parts.uri)?;
        let parameters: BTreeMap<String, String> =
            form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes()).into_owned().collect();
        reject_unimplemented_features(&parts, &parameters)?;
        let has = |name: &str| parameters.contains_key(name);
        let operation = match (&parts.method, key.is_empty()) {
            (&Method::GET, true) if has("session") && is_zonal_bucket(&bucket) => Operation::CreateSession,
            _ if has("session") => return Err(S3Error::not_implemented("sessions except on a zonal bucket")),
            (&Method::GET, true) if bucket.is_empty() => Operation::ListBuckets,
            (&Method::GET, true) if has("location") => Operation::GetBucketLocation,
            (&Method::GET, true) if !has("uploads") => Operation::ListObjects,
            (&Method::HEAD, true) => Operation::HeadBucket,
            (&Method::PUT, true) => Operation::CreateBucket,
            (&Method::POST, true) if has("delete") => Operation::DeleteObjects,
            (&Method::POST, false) if has("uploads") => Operation::CreateUpload,
            (&Method::POST, false) if has("uploadId") => Operation::CompleteUpload,
            (&Method::PUT, false) if has("uploadId") => Operation::UploadPart,
            (&Method::DELETE, false) if has("uploadId") => Operation::AbortUpload,
            (&Method::GET, false) if !has("uploadId") && !has("partNumber") => Operation::GetObject,
            (&Method::HEAD, false) => Operation::HeadObject,
            (&Method::PUT, false) => Operation::PutObject,
            (&Method::DELETE, false) => Operation::DeleteObject,
            (method, _) => return Err(S3Error::not_implemented(&format!("{method} {}", parts.uri))),
        };
        let (keys, is_quiet) = match operation {
            Operation::ListObjects => (vec![parameters.get("prefix").cloned().unwrap_or_default()], false),
            Operation::DeleteObjects => {
                let document: DeleteDocument = parse_xml(&body)?;
                (document.object.into_iter().map(|object| object.key).collect(), document.quiet)
            }
            _ => (vec![key], false),
        };
        if !(1..=MAX_DELETE_KEY_COUNT).contains(&keys.len()) {
            let message = format!("a bulk delete takes 1 to {MAX_DELETE_KEY_COUNT} keys, not {}", keys.len());
            return Err(S3Error::bad_request("MalformedXML", message));
        }
        Ok(Self { operation, bucket, parts, body, is_quiet, keys, parameters })
    }

    /// Returns the object's key, a listing's prefix or the keys of a bulk delete; never an empty slice.
    pub fn get_keys(&self) -> &[String] {
        &self.keys
    }

    pub fn get_key(&self) -> &str {
        &self.keys[0]
    }

    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(String::as_str)
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        get_header(&self.parts, name)
    }

    pub fn get_kind(&self) -> RequestKind {
        use Operation::*;
        match self.operation {
            GetObject => RequestKind::Get,
            HeadObject => RequestKind::Head,
            PutObject | CreateUpload | UploadPart | CompleteUpload => RequestKind::Put,
            ListObjects => RequestKind::List,
            DeleteObject | DeleteObjects | AbortUpload => RequestKind::Delete,
            ListBuckets | CreateBucket | CreateSession | HeadBucket | GetBucketLocation => RequestKind::Other,
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self.get_kind(), RequestKind::Put | RequestKind::Delete)
    }

    pub fn is_conditional_write(&self) -> bool {
        self.is_write() && self.get_header("if-match").or(self.get_header("if-none-match")).is_some()
    }
}

fn reject_unimplemented_features(parts: &Parts, parameters: &BTreeMap<String, String>) -> Result<(), S3Error> {
    if let Some(name) =
        parameters.keys().find(|name| !name.starts_with("x-") && !KNOWN_PARAMETERS.contains(&name.as_str()))
    {
        return Err(S3Error::not_implemented(&format!("the query parameter {name:?}")));
    }
    let feature = if parts.headers.contains_key("x-amz-copy-source") {
        "CopyObject"
    } else if get_header(parts, "x-amz-content-sha256").is_some_and(|hash| hash.starts_with("STREAMING-")) {
        "aws-chunked uploads"
    } else if parts.method == Method::DELETE && parts.headers.contains_key("if-match") {
        "conditional deletes"
    } else if parts.method != Method::GET
        && parts.method != Method::HEAD
        && parts.headers.get("if-none-match").is_some_and(|value| value != "*")
    {
        "writes with an If-None-Match other than *"
    } else {
        return Ok(());
    };
    Err(S3Error::not_implemented(feature))
}

/// Returns the bucket and the key; either can be empty.
pub(crate) fn parse_path(uri: &Uri) -> Result<(String, String), S3Error> {
    let path = percent_encoding::percent_decode_str(uri.path())
        .decode_utf8()
        .map_err(|_| S3Error::bad_request("InvalidURI", "the path is not UTF-8"))?;
    let path = path.strip_prefix('/').unwrap_or(&path);
    let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
    if key.len() > MAX_KEY_LENGTH {
        let message = format!("the key has {} bytes, more than {MAX_KEY_LENGTH}", key.len());
        return Err(S3Error::bad_request("KeyTooLongError", message));
    }
    Ok((bucket.to_owned(), key.to_owned()))
}

/// A value that is not UTF-8 reads as empty, so that it fails a precondition instead of disabling it.
pub(crate) fn get_header<'a>(parts: &'a Parts, name: &str) -> Option<&'a str> {
    parts.headers.get(name).map(|value| str::from_utf8(value.as_bytes()).unwrap_or_default())
}

pub(crate) fn parse_xml<T: DeserializeOwned>(body: &[u8]) -> Result<T, S3Error> {
    quick_xml::de::from_reader(body).map_err(|error| S3Error::bad_request("MalformedXML", error.to_string()))
}

pub(crate) fn check_object_size(size: usize) -> Result<(), S3Error> {
    if size > MAX_OBJECT_SIZE {
        return Err(S3Error::bad_request("EntityTooLarge", format!("{size} bytes exceed the limit of 5 GiB")));
    }
    Ok(())
}

/// Copies the body into one allocation of its size, since its frames would retain the connection's read buffers.
pub(crate) async fn receive_body(mut body: Incoming) -> Result<Bytes, S3Error> {
    let declared_size = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    check_object_size(declared_size)?;
    let mut bytes = Vec::with_capacity(declared_size);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| S3Error::bad_request("IncompleteBody", error.to_string()))?;
        if let Some(data) = frame.data_ref() {
            check_object_size(bytes.len() + data.len())?;
            bytes.extend_from_slice(data);
        }
    }
    Ok(bytes.into())
}
