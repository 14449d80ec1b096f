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
    /// The connection was refused or lost, for the given cause.
    Connection(String),
}

impl From<&reqwest::Error> for TransportError {
    fn from(error: &reqwest::Error) -> Self {
        if error.is_timeout() && !error.is_connect() { Self::Timeout } else { Self::Connection(get_root_cause(error)) }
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
