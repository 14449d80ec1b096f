//! The ways in which a request fails.

use serde::{Deserialize, Serialize};

pub type LogServerResult<T> = Result<T, LogServerError>;

/// An `Append` that fails, for any reason, may still have been stored.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum LogServerError {
    /// There is no connection, its send buffer is full, it timed out, or the server's disk failed.
    #[error("the log server is unavailable: {0}")]
    Unavailable(String),
    /// The server rejected the token or the protocol version.
    #[error("the log server refused the connection: {0}")]
    Refused(String),
    /// The stream was never opened, was deleted, or was lost with the disk. It does not prove that it was empty.
    #[error("the log server does not have the stream")]
    UnknownStream,
    /// The stream has another incarnation, or is no longer continuous. Both are permanent.
    #[error("the log server has restarted or failed since the stream was opened")]
    Discontinuous,
    #[error("the stream is fenced by a takeover")]
    Fenced,
    /// The server or this log is at a limit. The stream stays usable, and a `Truncate` or `Delete` may make room.
    #[error("the log server is full: {0}")]
    Full(String),
    /// The request exceeds a limit of the protocol, or contradicts an earlier one.
    #[error("invalid request to the log server: {0}")]
    InvalidRequest(String),
}

impl LogServerError {
    /// Returns a label for metrics.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Unavailable(_) => "unavailable",
            Self::Refused(_) => "refused",
            Self::UnknownStream => "unknown_stream",
            Self::Discontinuous => "discontinuous",
            Self::Fenced => "fenced",
            Self::Full(_) => "full",
            Self::InvalidRequest(_) => "invalid_request",
        }
    }
}
