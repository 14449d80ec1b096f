//! A proxy that makes `dev-store` answer as other S3 servers do.

use std::sync::Arc;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::http::{Method, Response, StatusCode};
use wakedisk_dev_store::{DevStore, DevStoreArgs};

pub const ZONAL_BUCKET: &str = "log--use1-az1--x-s3";
const CHECKSUM_HEADER: &str = "x-amz-checksum-crc64nvme";

/// Changes the store's response to a request.
pub type Variant = fn(&Parts, &mut Response<Bytes>);

/// Returns the endpoint of a new store behind a proxy that applies `variant`.
pub async fn start_variant(variant: Variant) -> String {
    let mut args = DevStoreArgs::for_tests();
    args.buckets.push(ZONAL_BUCKET.to_owned());
    let store = Arc::new(DevStore::start(&args).await.unwrap());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let handle_request = move |request: Request| async move {
        let (parts, body) = request.into_parts();
        let request = client.request(parts.method.clone(), format!("{}{}", store.endpoint(), parts.uri));
        let request = request.headers(parts.headers.clone()).body(to_bytes(body, usize::MAX).await.unwrap());
        let (mut response_parts, body) = Response::<reqwest::Body>::from(request.send().await.unwrap()).into_parts();
        response_parts.headers.remove("content-length");
        let mut response = Response::from_parts(response_parts, to_bytes(Body::new(body), usize::MAX).await.unwrap());
        variant(&parts, &mut response);
        response.map(Body::from)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle_request)).into_future());
    endpoint
}

fn get_parameter(request: &Parts, expected_name: &str) -> Option<String> {
    let mut parameters = url::form_urlencoded::parse(request.uri.query()?.as_bytes());
    parameters.find(|(name, _)| name == expected_name).map(|(_, value)| value.into_owned())
}

fn set_error(response: &mut Response<Bytes>, status: StatusCode, code: &str) {
    *response.status_mut() = status;
    *response.body_mut() = format!("<Error><Code>{code}</Code></Error>").into();
}

pub fn answer_whole_range_with_200(_: &Parts, response: &mut Response<Bytes>) {
    let size = response.body().len();
    let whole_range = format!("bytes 0-{}/{size}", size.saturating_sub(1));
    if response.headers().get("content-range").is_some_and(|range| *range == *whole_range) {
        response.headers_mut().remove("content-range");
        *response.status_mut() = StatusCode::OK;
    }
}

/// The S3 reference promises `response-content-type` only for status 200.
pub fn ignore_nonce_of_range(_: &Parts, response: &mut Response<Bytes>) {
    if response.status() == StatusCode::PARTIAL_CONTENT {
        response.headers_mut().insert("content-type", "binary/octet-stream".parse().unwrap());
    }
}

pub fn refuse_unknown_list_parameter(request: &Parts, response: &mut Response<Bytes>) {
    if get_parameter(request, "x-nonce").is_some() && response.status().is_success() {
        set_error(response, StatusCode::NOT_IMPLEMENTED, "NotImplemented");
    }
}

pub fn refuse_start_after_before_prefix(request: &Parts, response: &mut Response<Bytes>) {
    if get_parameter(request, "start-after").is_some_and(|key| Some(key) < get_parameter(request, "prefix")) {
        set_error(response, StatusCode::BAD_REQUEST, "InvalidArgument");
    }
}

/// A directory bucket has no MD5 checksums, and accepts only its default encryption settings.
pub fn refuse_md5_and_encryption_headers(request: &Parts, response: &mut Response<Bytes>) {
    if ["content-md5", "x-amz-server-side-encryption"].iter().any(|name| request.headers.contains_key(*name)) {
        set_error(response, StatusCode::BAD_REQUEST, "InvalidRequest");
    }
}

/// Accepts and echoes any checksum. A GET of the key `corrupted` shows that its upload was damaged.
pub fn echo_unverified_checksum(request: &Parts, response: &mut Response<Bytes>) {
    if request.method == Method::PUT && String::from_utf8_lossy(response.body()).contains("BadDigest") {
        let builder = Response::builder().header(CHECKSUM_HEADER, &request.headers[CHECKSUM_HEADER]);
        *response = builder.header("etag", "\"0\"").body(Bytes::new()).unwrap();
    } else if request.method == Method::GET && request.uri.path().ends_with("/corrupted") {
        response.headers_mut().remove(CHECKSUM_HEADER);
        *response.body_mut() = "damaged body".into();
    }
}

/// Lists `a/` before `a-1/`, although '-' precedes '/'.
pub fn list_in_directory_order(_: &Parts, response: &mut Response<Bytes>) {
    let text = String::from_utf8_lossy(response.body()).into_owned();
    if let Some((start, end)) = text.find("<Contents>").zip(text.rfind("</ListBucketResult>")) {
        let mut entries = Vec::from_iter(text[start..end].split_inclusive("</Contents>"));
        entries.sort_by_key(|entry| entry.replace('/', "\0"));
        *response.body_mut() = [&text[..start], &entries.concat(), &text[end..]].concat().into();
    }
}

pub fn answer_every_range_with_200(_: &Parts, response: &mut Response<Bytes>) {
    if response.headers_mut().remove("content-range").is_some() {
        *response.status_mut() = StatusCode::OK;
    }
}

pub fn refuse_delimiter(request: &Parts, response: &mut Response<Bytes>) {
    if get_parameter(request, "delimiter").is_some() {
        set_error(response, StatusCode::NOT_IMPLEMENTED, "NotImplemented");
    }
}
