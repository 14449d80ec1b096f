//! The requests of the S3 API that wakedisk sends. Each has the proofs that its response must give.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use az::SaturatingAs;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http::request::Builder;
use http::{HeaderMap, Method};
use object_store::PutPayload;
use object_store::client::HttpRequestBody;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::sync::Semaphore;

use super::http_client::MAX_DOCUMENT_SIZE;
use super::responses::{
    CHECKSUM_HEADER, ListQuery, Listing, Proofs, Response, classify_failure, compute_checksum,
    is_wrong_checksum_refused, require_proof, verify_deletion, verify_get, verify_listing, verify_put,
};
use super::signing::BucketClient;
use crate::backend::UNCONFIRMED_WRITE_DEFECT;
use crate::{ETag, Object, ProgressTracker, StoreError};

/// What Signature Version 4 encodes in a query, and in a path.
const QUERY_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const PATH_CHARACTERS: &AsciiSet = &QUERY_CHARACTERS.remove(b'/');
/// The most that a GET without a range reads.
const MAX_OBJECT_SIZE: usize = 1 << 30;
/// A full page takes milliseconds to parse, which would delay commits and limit a scan to one core.
const MAX_INLINE_LISTING_SIZE: usize = 32 << 10;
static LISTING_PARSERS: Semaphore = Semaphore::const_new(6);

/// All keys include the store's prefix.
pub(super) struct Bucket {
    pub client: BucketClient,
    /// Without a trailing '/'.
    pub url: String,
    /// The headers of server-side encryption.
    pub put_headers: HeaderMap,
    pub get_headers: HeaderMap,
    /// A directory bucket of S3 Express One Zone.
    pub is_zonal: bool,
    /// The store has not refused a wrong checksum, so its echo does not prove that it has the body.
    pub echoes_unverified_checksums: AtomicBool,
    /// The response to a PUT has proven it, so one without that proof is not the store's.
    pub has_write_proofs: AtomicBool,
}

/// A media type that no other request has. It also keeps a caching proxy from answering.
fn generate_nonce() -> String {
    format!("application/x-{:016x}", rand::random::<u64>())
}

impl Bucket {
    fn build_request(&self, method: Method, key: Option<&str>, parameters: &[(&str, Option<&str>)]) -> Builder {
        let mut url = self.url.clone();
        if let Some(key) = key {
            url.push('/');
            url.extend(utf8_percent_encode(key, PATH_CHARACTERS));
        }
        let parameters = parameters.iter().filter_map(|&(name, value)| Some((name, value?)));
        for (index, (name, value)) in parameters.enumerate() {
            url.extend([if index == 0 { "?" } else { "&" }, name, "="]);
            url.extend(utf8_percent_encode(value, QUERY_CHARACTERS));
        }
        http::Request::builder().method(method).uri(url)
    }

    async fn send_request(
        &self,
        request: Builder,
        body: HttpRequestBody,
        max_size: usize,
    ) -> Result<Response, StoreError> {
        let request = request.body(body).map_err(|error| StoreError::Rejected(format!("invalid request: {error}")))?;
        self.client.send_request(request, max_size).await
    }

    pub async fn get_object(
        &self,
        key: &str,
        range: Option<&Range<u64>>,
        proofs: Proofs,
    ) -> Result<Object, StoreError> {
        let nonce = generate_nonce();
        let parameters = [("response-content-type", proofs.echoes_nonce.then_some(nonce.as_str()))];
        let request = self.build_request(Method::GET, Some(key), &parameters);
        let request = self.get_headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let (request, max_size) = match range {
            Some(range) => (
                request.header("range", format!("bytes={}-{}", range.start, range.end - 1)),
                MAX_DOCUMENT_SIZE.max((range.end - range.start).saturating_as()),
            ),
            None => (request.header("x-amz-checksum-mode", "ENABLED"), MAX_OBJECT_SIZE),
        };
        verify_get(&self.send_request(request, HttpRequestBody::empty(), max_size).await?, key, range, &nonce, proofs)
    }

    async fn send_put(
        &self,
        key: &str,
        payload: PutPayload,
        checksum: &str,
        headers: &[(&str, &str)],
    ) -> Result<Response, StoreError> {
        let request = self.build_request(Method::PUT, Some(key), &[]);
        let request = self.put_headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let request = request.header(CHECKSUM_HEADER, checksum).header("content-length", payload.content_length());
        self.send_request(request, payload.into(), MAX_DOCUMENT_SIZE).await
    }

    /// See [`crate::Backend::test_upload_checksum`].
    pub async fn test_upload_checksum(&self, key: &str) -> Result<(), StoreError> {
        let wrong_checksum = compute_checksum(&["another body".into()]);
        let response = self.send_put(key, "body".into(), &wrong_checksum, &[]).await?;
        if !is_wrong_checksum_refused(&response)? {
            tracing::info!(bucket = self.url, "the object store does not verify {CHECKSUM_HEADER}");
            self.echoes_unverified_checksums.store(true, Relaxed);
        }
        Ok(())
    }

    /// See [`crate::Backend::test_versioning`]. Some stores return a version id although they keep only one version.
    pub async fn test_versioning(&self, key: &str) -> Result<bool, StoreError> {
        // A bucket whose versioning is suspended keeps its earlier versions. A store without versioning may not know this request.
        let request = self.build_request(Method::GET, None, &[("versioning", Some(""))]);
        let response = self.send_request(request, HttpRequestBody::empty(), MAX_DOCUMENT_SIZE).await?;
        let (status, document) = (response.status(), String::from_utf8_lossy(response.body()));
        if status.is_success()
            && [">Enabled</Status>", ">Suspended</Status>"].iter().any(|text| document.contains(text))
        {
            return Ok(true);
        } else if matches!(status.as_u16(), 401 | 403) {
            return Err(StoreError::Rejected(format!(
                "GetBucketVersioning returned status {status}, so nothing shows that the bucket has no previous versions; \
                 grant s3:GetBucketVersioning on it"
            )));
        } else if status.as_u16() == 429 || status.is_server_error() && status.as_u16() != 501 {
            return Err(StoreError::Unavailable(format!("GetBucketVersioning returned status {status}")));
        }
        let write_body = async |body: &'static str| {
            let checksum = compute_checksum(&[body.into()]);
            let response = self.send_put(key, body.into(), &checksum, &[]).await?;
            verify_put(&response, &checksum).map(|_| response)
        };
        let response = write_body("first").await?;
        let version_id = response.headers().get("x-amz-version-id").and_then(|value| value.to_str().ok());
        let Some(version_id) = version_id.filter(|id| *id != "null") else { return Ok(false) };
        write_body("second").await?;
        let request = self.build_request(Method::GET, Some(key), &[("versionId", Some(version_id))]);
        let request = self.get_headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let response = self.send_request(request, HttpRequestBody::empty(), MAX_DOCUMENT_SIZE).await?;
        match response.status().as_u16() {
            200 => Ok(response.body()[..] == *b"first"),
            400 | 404 | 501 => Ok(false),
            // Reading a version takes a permission of its own.
            403 => Ok(true),
            status => Err(StoreError::Unavailable(format!("GET of a previous version returned status {status}"))),
        }
    }

    /// Succeeds only on the cheapest of three proofs that the store gives: it echoes the body's checksum, or the ETag
    /// is the body's MD5, or a GET returns the body. `headers` has names and values.
    pub async fn put_object(
        &self,
        key: &str,
        body: &[Bytes],
        headers: &[(&str, &str)],
        proofs: Proofs,
    ) -> Result<ETag, StoreError> {
        let (payload, checksum) = (body.iter().cloned().collect::<PutPayload>(), compute_checksum(body));
        let response = self.send_put(key, payload.clone(), &checksum, headers).await?;
        let (etag, has_echo) = verify_put(&response, &checksum)?;
        let is_proven = has_echo && !self.echoes_unverified_checksums.load(Relaxed);
        if is_proven || compute_md5(payload).await.is_some_and(|md5| md5.eq_ignore_ascii_case(&etag.0)) {
            self.has_write_proofs.store(true, Relaxed);
            return Ok(etag);
        }
        let stored_etag = match self.get_object(key, None, proofs).await {
            Ok(object) => (object.bytes == body.concat()).then_some(object.etag),
            Err(StoreError::NotFound) => None,
            Err(error) => return Err(error.into_transient()),
        };
        let defect =
            if self.has_write_proofs.load(Relaxed) { "does not prove its write" } else { UNCONFIRMED_WRITE_DEFECT };
        require_proof(&response, stored_etag.is_some(), defect)?;
        Ok(stored_etag.unwrap_or(etag))
    }

    /// See [`crate::Backend::copy`]. `source_path` is `/BUCKET/KEY`.
    pub async fn copy_object(&self, source_path: &str, key: &str) -> Result<(), StoreError> {
        let request = self.build_request(Method::PUT, Some(key), &[]).header("content-length", 0);
        let request = self.put_headers.iter().fold(request, |request, (name, value)| request.header(name, value));
        let request =
            request.header("x-amz-copy-source", utf8_percent_encode(source_path, PATH_CHARACTERS).to_string());
        let response = self.send_request(request, HttpRequestBody::empty(), MAX_DOCUMENT_SIZE).await?;
        if response.status().is_success() { Ok(()) } else { Err(classify_failure(&response)) }
    }

    pub async fn list_objects(&self, query: &ListQuery, proofs: Proofs) -> Result<Listing, StoreError> {
        let (max_keys, nonce) = (query.max_keys.map(|count| count.to_string()), generate_nonce());
        let parameters = [
            ("continuation-token", query.continuation_token.as_deref()),
            ("delimiter", query.has_delimiter.then_some("/")),
            ("list-type", Some("2")),
            ("max-keys", max_keys.as_deref()),
            ("prefix", Some(query.prefix.as_str())),
            ("start-after", query.start_after.as_deref()),
            // S3 ignores a parameter whose name starts with "x-".
            ("x-nonce", proofs.accepts_list_nonce.then_some(nonce.as_str())),
        ];
        let request = self.build_request(Method::GET, None, &parameters);
        let response = self.send_request(request, HttpRequestBody::empty(), MAX_DOCUMENT_SIZE).await?;
        let listing = if response.body().len() <= MAX_INLINE_LISTING_SIZE {
            verify_listing(&response, query, proofs)?
        } else {
            let (permit, query) = (LISTING_PARSERS.acquire().await, query.clone());
            let parse = tokio::task::spawn_blocking(move || (verify_listing(&response, &query, proofs), permit).0);
            parse.await.map_err(|error| StoreError::Unavailable(format!("cannot parse a listing: {error}")))??
        };
        if let (Some(progress), Some(_)) = (ProgressTracker::get_current(), &listing.token) {
            progress.record_page();
        }
        Ok(listing)
    }

    pub async fn delete_objects(&self, keys: &[String], proofs: Proofs) -> Result<(), StoreError> {
        let format_object = |key: &String| format!("<Object><Key>{}</Key></Object>", quick_xml::escape::escape(key));
        let objects: String = keys.iter().map(format_object).collect();
        let body = format!("<Delete xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">{objects}</Delete>");
        let sha256 = <sha2::Sha256 as sha2::Digest>::digest(&body);
        // Directory buckets need a checksum header and have no MD5 checksums. Older stores need Content-MD5.
        let mut request = self
            .build_request(Method::POST, None, &[("delete", Some(""))])
            .header("content-type", "application/xml")
            .header("content-length", body.len())
            .header("x-amz-checksum-sha256", BASE64_STANDARD.encode(sha256));
        if !self.is_zonal {
            request = request.header("content-md5", BASE64_STANDARD.encode(md5::compute(&body).0));
        }
        verify_deletion(&self.send_request(request, body.into(), MAX_DOCUMENT_SIZE).await?, keys, proofs)
    }
}

/// Runs off the runtime's threads, since a pack takes 30 ms. Returns `None` while the runtime shuts down.
async fn compute_md5(payload: PutPayload) -> Option<String> {
    let hash_payload = move || {
        let mut context = md5::Context::new();
        payload.iter().for_each(|part| context.consume(part));
        format!("{:x}", context.finalize())
    };
    tokio::task::spawn_blocking(hash_payload).await.ok()
}
