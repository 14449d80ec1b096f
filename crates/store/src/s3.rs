//! A [`Backend`] for Amazon S3 and compatible stores.

use std::error::Error;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig, UpdateVersion};

use crate::{
    Backend, ETag, ListPage, ListedObject, MAX_KEYS_PER_REQUEST, Object, PutCondition, S3ConfigError, S3Options,
    StoreError,
};

/// Allows for one retransmitted SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Shorter than the server's idle timeout, so that a request rarely meets a connection that is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Ends the name of every bucket of S3 Express One Zone.
const ZONAL_BUCKET_SUFFIX: &str = "--x-s3";
const MAX_MESSAGE_LENGTH: usize = 300;

/// Never retries and has no request timeout: the caller applies both.
#[derive(Debug)]
pub struct S3Backend {
    client: AmazonS3,
    /// Empty, or ends with '/'.
    prefix: String,
    is_etag_quoted: AtomicBool,
    is_zonal: bool,
}

impl S3Backend {
    /// `url` is `s3://BUCKET/PREFIX`, where the prefix is optional. Sends no request.
    pub fn new(url: &str, options: &S3Options) -> Result<Self, S3ConfigError> {
        let (bucket, prefix) =
            parse_store_url(url).map_err(|reason| S3ConfigError::InvalidUrl { url: url.to_owned(), reason })?;
        let client_options = ClientOptions::new()
            .with_timeout_disabled()
            .with_connect_timeout(CONNECT_TIMEOUT)
            .with_pool_idle_timeout(POOL_IDLE_TIMEOUT);
        // The store verifies each upload by its CRC, which is 30 times as fast as the SHA-256 of a signed payload.
        let builder = AmazonS3Builder::new()
            .with_client_options(client_options)
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME);
        let is_zonal = bucket.ends_with(ZONAL_BUCKET_SUFFIX);
        let client = options
            .configure_builder(builder)?
            // object_store sends CreateSession to AWS whatever the endpoint, so any other server gets plain signatures.
            .with_s3_express(is_zonal && options.get_endpoint().is_none())
            .with_bucket_name(bucket)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_http_connector(ClassifyingConnector)
            .build()
            .map_err(|error| S3ConfigError::Invalid(describe_error(&error)))?;
        Ok(Self { client, prefix, is_etag_quoted: AtomicBool::new(true), is_zonal })
    }

    /// A zonal bucket lists only whole directories, in no order, so this reads all pages and ignores any limit.
    async fn list_directory(&self, prefix: &str, start_after: Option<&str>) -> Result<ListPage, StoreError> {
        let directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
        let (mut objects, mut options) = (Vec::new(), PaginatedListOptions::default());
        loop {
            let (page, page_token) = self.list_page(directory, options.clone()).await?;
            let is_selected = |key: &str| key.starts_with(prefix) && Some(key) > start_after;
            objects.extend(page.into_iter().filter(|object| is_selected(&object.key)));
            if page_token.is_none() {
                objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
                return Ok(ListPage { objects, is_truncated: false });
            }
            options.page_token = page_token;
        }
    }

    /// Returns the objects of one response, and its continuation token.
    async fn list_page(
        &self,
        prefix: &str,
        options: PaginatedListOptions,
    ) -> Result<(Vec<ListedObject>, Option<String>), StoreError> {
        let full_prefix = format!("{}{prefix}", self.prefix);
        let page = self.client.list_paginated(Some(&full_prefix), options).await.map_err(classify_error)?;
        let mut objects = Vec::with_capacity(page.result.objects.len());
        // A directory marker loses its trailing '/' in `Path`, and so falls outside the prefix.
        for object in
            page.result.objects.into_iter().filter(|object| object.location.as_ref().starts_with(&full_prefix))
        {
            let key = object.location.as_ref()[self.prefix.len()..].to_owned();
            objects.push(ListedObject { key, size: object.size, etag: normalize_etag(object.e_tag)? });
        }
        Ok((objects, page.page_token))
    }

    fn get_path(&self, key: &str) -> Result<Path, StoreError> {
        let full_key = format!("{}{key}", self.prefix);
        // `Path::parse` strips a leading and a trailing '/', which would name another object.
        let path = Path::parse(&full_key).ok().filter(|path| !key.is_empty() && path.as_ref() == full_key);
        path.ok_or_else(|| StoreError::Rejected(format!("key {key:?} has an empty or invalid segment")))
    }
}

#[async_trait]
impl Backend for S3Backend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(StoreError::InvalidRange);
        }
        let options = GetOptions::new().with_range(range);
        let mut result = self.client.get_opts(&self.get_path(key)?, options).await.map_err(classify_error)?;
        let etag = normalize_etag(result.meta.e_tag.take())?;
        Ok(Object { bytes: result.bytes().await.map_err(classify_error)?, etag })
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let mode = match condition {
            PutCondition::None => PutMode::Overwrite,
            PutCondition::Absent => PutMode::Create,
            PutCondition::Matches(ETag(etag)) => {
                let etag = if self.is_etag_quoted.load(Relaxed) { format!("\"{etag}\"") } else { etag };
                PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None })
            }
        };
        let result = self.client.put_opts(&self.get_path(key)?, body.into_iter().collect(), mode.into()).await;
        match result.map_err(classify_error) {
            Ok(result) => normalize_etag(result.e_tag),
            // S3 answers If-Match on an absent key with 404.
            Err(StoreError::NotFound) => Err(StoreError::PreconditionFailed),
            Err(error) => Err(error),
        }
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        if self.is_zonal {
            return self.list_directory(prefix, start_after).await;
        }
        let mut options = PaginatedListOptions {
            offset: start_after.map(|key| format!("{}{key}", self.prefix)),
            max_keys: Some(limit.min(MAX_KEYS_PER_REQUEST)),
            ..PaginatedListOptions::default()
        };
        // S3 can return an empty truncated page, which gives the caller no key to continue from.
        loop {
            let (objects, page_token) = self.list_page(prefix, options.clone()).await?;
            if !objects.is_empty() || page_token.is_none() || limit == 0 {
                return Ok(ListPage { objects, is_truncated: page_token.is_some() });
            }
            options.page_token = page_token;
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths = keys.iter().map(|key| self.get_path(key)).collect::<Result<Vec<_>, _>>()?;
        let results = self.client.delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        results.try_for_each(async |_| Ok(())).await.map_err(classify_error)
    }

    fn set_etag_quoting(&self, is_quoted: bool) {
        self.is_etag_quoted.store(is_quoted, Relaxed);
    }
}

/// Returns the bucket and the prefix.
fn parse_store_url(url: &str) -> Result<(&str, String), String> {
    let location = url.strip_prefix("s3://").ok_or("it does not start with s3://")?;
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_valid_bucket = (3..=255).contains(&bucket.len())
        && bucket.starts_with(|character: char| character.is_ascii_alphanumeric())
        && bucket.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
    if !is_valid_bucket {
        return Err(format!("{bucket:?} is not a bucket name (the server's address belongs in AWS_ENDPOINT_URL)"));
    }
    let prefix = Path::parse(prefix).map_err(|error| error.to_string())?;
    Ok((bucket, if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") }))
}

/// Stores differ in whether listings and headers quote an ETag.
fn normalize_etag(etag: Option<String>) -> Result<ETag, StoreError> {
    let etag = etag.ok_or_else(|| StoreError::Rejected("the response has no ETag".to_owned()))?;
    Ok(ETag(etag.trim_matches('"').to_owned()))
}

/// Classifies error responses at the HTTP layer, since `object_store::Error` hides the status and the error code.
#[derive(Debug)]
struct ClassifyingConnector;

impl HttpConnector for ClassifyingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ClassifyingService(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct ClassifyingService(HttpClient);

#[async_trait]
impl HttpService for ClassifyingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|pair| pair == "list-type=2"));
        let response = self.0.execute(request).await?;
        let status = response.status();
        if status.is_success() && !is_listing {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if status.is_success() && is_valid_listing(&text) {
            return Ok(HttpResponse::from_parts(parts, body.into()));
        }
        Err(HttpError::new(HttpErrorKind::Unknown, classify_response(status.as_u16(), &text)))
    }
}

/// `object_store` parses any XML, such as a proxy's error page, as an empty listing. It also takes a truncated page
/// without a continuation token for the last one.
fn is_valid_listing(body: &str) -> bool {
    body.contains("</ListBucketResult>")
        && (!body.contains("<IsTruncated>true<") || body.contains("<NextContinuationToken>"))
}

fn classify_response(status: u16, body: &str) -> StoreError {
    let get_element = |name| Some(body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
    let code = get_element("Code").unwrap_or_default();
    let describe_response = || {
        let message = get_element("Message").unwrap_or(body).replace("&quot;", "\"").replace("&apos;", "'");
        let message: String =
            message.chars().filter(|character| !character.is_control()).take(MAX_MESSAGE_LENGTH).collect();
        format!("HTTP {status} {code}: {message}")
    };
    match (status, code) {
        // Any other 404, such as a missing bucket or a proxy's, does not prove that the object is absent.
        (404, "NoSuchKey") => StoreError::NotFound,
        (304 | 409 | 412, _) => StoreError::PreconditionFailed,
        (416, _) => StoreError::InvalidRange,
        (429, _) | (503, "SlowDown" | "SlowDownRead" | "SlowDownWrite") => StoreError::Throttled,
        (501, _) => StoreError::Rejected(describe_response()),
        (408 | 499 | 500.., _)
        | (400, "RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentChecksumMismatch") => {
            StoreError::Unavailable(describe_response())
        }
        _ => StoreError::Rejected(describe_response()),
    }
}

fn classify_error(error: object_store::Error) -> StoreError {
    if let Some(classified) = iterate_sources(&error).find_map(|source| source.downcast_ref::<StoreError>()) {
        return classified.clone();
    }
    let description = describe_error(&error);
    let is_invalid_request = iterate_sources(&error).any(|source| {
        source.downcast_ref::<HttpError>().is_some_and(|error| error.kind() == HttpErrorKind::InvalidRequest)
    });
    // A bulk delete reports a key's failure inside a 200 response, and object_store exposes that code only as text.
    if description.ends_with("(code: SlowDown)") {
        StoreError::Throttled
    } else if description.ends_with("(code: AccessDenied)") || is_invalid_request {
        StoreError::Rejected(description)
    } else {
        StoreError::Unavailable(description)
    }
}

fn iterate_sources<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

/// Appends the root cause, such as "Connection refused", which the message of `error` can omit.
fn describe_error(error: &object_store::Error) -> String {
    let message = error.to_string();
    match iterate_sources(error).last().map(ToString::to_string) {
        Some(cause) if !message.contains(&cause) => format!("{message}: {cause}"),
        _ => message,
    }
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
            let actual = format!("{:?}", classify_response(status, &format!("<Error><Code>{code}</Code></Error>")));
            assert!(actual.starts_with(expected), "status={status} code={code} actual={actual}");
        }
    }

    #[test]
    fn parses_store_urls() {
        for (url, expected) in
            [("s3://data", ""), ("s3://data/", ""), ("s3://data/a b", "a b/"), ("s3://data/a/b/", "a/b/")]
        {
            assert_eq!(parse_store_url(url), Ok(("data", expected.to_owned())));
        }
        for url in
            ["", "data/a", "http://data/a", "s3://", "s3:///a", "s3://host:9000/a", "s3://data/a//b", "s3://data/.."]
        {
            assert!(parse_store_url(url).is_err(), "url={url}");
        }
    }

    #[test]
    fn configuration_errors_name_the_variable() {
        let get_message = |endpoint: &str, removed_name: &str| {
            let mut options = S3Options::for_endpoint(endpoint, "id", "secret");
            options.variables.remove(removed_name);
            S3Backend::new("s3://data", &options).unwrap_err().to_string()
        };
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ALLOW_HTTP"] {
            assert!(get_message("http://127.0.0.1:9000", name).contains(name));
        }
        for endpoint in ["localhost:9000", "127.0.0.1:9000", "http://", "ftp://host"] {
            assert!(get_message(endpoint, "").contains("AWS_ENDPOINT_URL"), "endpoint={endpoint}");
        }
    }
}
