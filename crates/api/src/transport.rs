//! Carries a client's requests to a host.

use async_trait::async_trait;
use reqwest::{Request, Response};

/// HTTP in production. The simulator delivers requests in memory.
#[async_trait]
pub trait Transport: std::fmt::Debug + Send + Sync {
    /// Fails with [`TransportError::Timeout`] after `request.timeout()`.
    async fn send_request(&self, request: Request) -> Result<Response, TransportError>;
}

#[derive(Debug)]
pub enum TransportError {
    Timeout,
    /// No connection was established, for the given cause, so the request was not sent.
    NotSent(String),
    /// The host has answered, but the TLS handshake failed for the given cause, so the request was not sent.
    Handshake(String),
    /// The connection was lost, for the given cause. The request may still arrive.
    Connection(String),
}

impl From<&reqwest::Error> for TransportError {
    fn from(error: &reqwest::Error) -> Self {
        if error.is_connect() && is_tls_error(error) {
            Self::Handshake(get_root_cause(error))
        } else if error.is_connect() || error.is_builder() {
            Self::NotSent(get_root_cause(error))
        } else if error.is_timeout() {
            Self::Timeout
        } else {
            Self::Connection(get_root_cause(error))
        }
    }
}

#[async_trait]
impl Transport for reqwest::Client {
    async fn send_request(&self, request: Request) -> Result<Response, TransportError> {
        self.execute(request).await.map_err(|error| (&error).into())
    }
}

pub(crate) fn get_root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), get_root_cause)
}

/// rustls reports what it rejects of a peer's messages, and a peer's alert, as `InvalidData`.
fn is_tls_error(error: &(dyn std::error::Error + 'static)) -> bool {
    match error.downcast_ref::<std::io::Error>() {
        Some(error) => {
            error.kind() == std::io::ErrorKind::InvalidData || error.get_ref().is_some_and(|inner| is_tls_error(inner))
        }
        None => error.source().is_some_and(is_tls_error),
    }
}
