//! S3 error responses.

use bytes::Bytes;
use hyper::{Response, StatusCode};

use crate::response::XmlDocument;

#[derive(Debug)]
pub(crate) struct S3Error {
    status: StatusCode,
    code: &'static str,
    message: String,
    key: Option<String>,
}

impl S3Error {
    pub fn new(status: StatusCode, code: &'static str, message: impl Into<String>) -> Self {
        Self { status, code, message: message.into(), key: None }
    }

    pub fn bad_request(code: &'static str, message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", message)
    }

    pub fn not_implemented(feature: &str) -> Self {
        Self::new(StatusCode::NOT_IMPLEMENTED, "NotImplemented", format!("dev-store does not implement {feature}"))
    }

    pub fn no_such_key(key: &str) -> Self {
        Self {
            key: Some(key.to_owned()),
            ..Self::new(StatusCode::NOT_FOUND, "NoSuchKey", format!("key {key:?} does not exist"))
        }
    }

    pub fn precondition_failed() -> Self {
        Self::new(StatusCode::PRECONDITION_FAILED, "PreconditionFailed", "a precondition does not hold")
    }

    pub fn slow_down() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "SlowDown", "the partition's request rate is exceeded")
    }

    pub fn into_response(self) -> Response<Bytes> {
        let mut response = XmlDocument::new("Error")
            .add("Code", self.code)
            .add("Message", self.message)
            .add_optional("Key", self.key)
            .into_response();
        *response.status_mut() = self.status;
        response
    }
}

impl From<std::io::Error> for S3Error {
    fn from(error: std::io::Error) -> Self {
        Self::internal(format!("data directory: {error}"))
    }
}

impl From<hyper::http::Error> for S3Error {
    fn from(error: hyper::http::Error) -> Self {
        Self::internal(error.to_string())
    }
}
