//! The responses of a misbehaving proxy, for injected faults.

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, ETAG, HeaderValue, LOCATION};
use hyper::{Response, StatusCode};

use crate::error::S3Error;
use crate::response::{add_request_id, create_response};

/// Where a redirect leads. No bucket can have this name.
pub(crate) const PAGE_PATH: &str = "/_maintenance.html";

pub(crate) fn create_empty_success() -> Response<Bytes> {
    let mut response = Response::default();
    response.headers_mut().insert(ETAG, HeaderValue::from_static("\"65a1b2c3-18\""));
    response
}

pub(crate) fn create_web_page() -> Response<Bytes> {
    let mut response = create_empty_success().map(|_| Bytes::from_static(b"<html>Maintenance</html>"));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/html"));
    response
}

pub(crate) fn create_redirect() -> Response<Bytes> {
    let mut response = create_response(StatusCode::FOUND, "");
    response.headers_mut().insert(LOCATION, HeaderValue::from_static(PAGE_PATH));
    response
}

pub(crate) fn create_foreign_not_found() -> Response<Bytes> {
    add_request_id(S3Error::no_such_key(&PAGE_PATH[1..]).into_response())
}

/// Flips a random bit of a successful response's body.
pub(crate) fn corrupt_body(response: Response<Bytes>) -> Response<Bytes> {
    if !response.status().is_success() || response.body().is_empty() {
        return response;
    }
    response.map(|body| {
        let mut bytes = body.to_vec();
        bytes[rand::random_range(0..body.len())] ^= 1 << rand::random_range(0..8);
        bytes.into()
    })
}
