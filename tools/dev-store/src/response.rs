//! Response bodies.

use std::fmt::{Display, Write};

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};

pub(crate) type Body = UnsyncBoxBody<Bytes, hyper::Error>;

pub(crate) fn create_body(bytes: Bytes) -> Body {
    Full::new(bytes).map_err(|never| match never {}).boxed_unsync()
}

pub(crate) fn create_response(status: StatusCode, body: impl Into<Bytes>) -> Response<Bytes> {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response
}

pub(crate) fn add_request_id(mut response: Response<Bytes>) -> Response<Bytes> {
    response.headers_mut().insert("x-amz-request-id", rand::random::<u64>().into());
    response
}

pub(crate) fn create_control_response(result: anyhow::Result<Bytes>) -> Response<Bytes> {
    result.map_or_else(|error| create_response(StatusCode::BAD_REQUEST, format!("{error:#}\n")), Response::new)
}

/// Builds an XML document, escaping all text.
pub(crate) struct XmlDocument {
    text: String,
    open_elements: Vec<&'static str>,
}

impl XmlDocument {
    pub fn new(root: &'static str) -> Self {
        Self { text: "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n".to_owned(), open_elements: Vec::new() }.open(root)
    }

    pub fn open(mut self, element: &'static str) -> Self {
        let _ = write!(self.text, "<{element}>");
        self.open_elements.push(element);
        self
    }

    pub fn close(mut self) -> Self {
        if let Some(element) = self.open_elements.pop() {
            let _ = write!(self.text, "</{element}>");
        }
        self
    }

    pub fn add(self, element: &'static str, value: impl Display) -> Self {
        let mut document = self.open(element);
        document.text.push_str(&quick_xml::escape::escape(value.to_string()));
        document.close()
    }

    pub fn add_optional(self, element: &'static str, value: Option<impl Display>) -> Self {
        match value {
            Some(value) => self.add(element, value),
            None => self,
        }
    }

    pub fn into_response(mut self) -> Response<Bytes> {
        while !self.open_elements.is_empty() {
            self = self.close();
        }
        let mut response = Response::new(Bytes::from(self.text));
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
        response
    }
}
