//! The errors of API handlers, and their conversion to responses.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_engine::{DiskName, EngineError, HolderInfo};

pub type HostResult<T> = Result<T, HostError>;

#[derive(Debug)]
pub enum HostError {
    /// The request can be forwarded to the holder.
    HeldElsewhere {
        name: DiskName,
        holder: HolderInfo,
    },
    /// The host to which the request was forwarded no longer holds the disk or has been upgraded, and did nothing.
    HolderChanged(ApiError),
    Other(ApiError),
}

/// Marks the response of a [`HostError::HolderChanged`].
#[derive(Clone)]
pub struct HolderChanged;

impl HostError {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self::Other(ApiError::new(kind, message))
    }

    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::InvalidArgument, message)
    }

    /// Converts the `error` of a request to a host from the listing. The handler runs again if that host was upgraded.
    pub fn from_listed_host(error: ApiError) -> Self {
        if error.is_upgrade_refusal() { Self::HolderChanged(error) } else { Self::Other(error) }
    }

    pub fn into_api_error(self) -> ApiError {
        match self {
            Self::HeldElsewhere { name, holder: HolderInfo { host_name, api_url, .. } } => ApiError::new(
                ErrorKind::HeldElsewhere,
                format!(
                    "disk {name} is held by host {host_name} ({api_url}): sleep it, or take it over with `wake --force`"
                ),
            ),
            Self::HolderChanged(error) | Self::Other(error) => error,
        }
    }
}

impl From<ApiError> for HostError {
    fn from(error: ApiError) -> Self {
        Self::Other(error)
    }
}

impl From<EngineError> for HostError {
    fn from(error: EngineError) -> Self {
        let kind = match error {
            EngineError::HeldElsewhere { name, holder } => {
                return Self::HeldElsewhere { name, holder };
            }
            EngineError::Suspended(_) => ErrorKind::HeldElsewhere,
            EngineError::InvalidArgument(_) => ErrorKind::InvalidArgument,
            EngineError::Forbidden(_) => ErrorKind::Forbidden,
            EngineError::QuotaExceeded(_) => ErrorKind::QuotaExceeded,
            EngineError::NotFound(_) => ErrorKind::NotFound,
            EngineError::AlreadyExists(_) => ErrorKind::AlreadyExists,
            EngineError::Conflict(_) => ErrorKind::Conflict,
            EngineError::PreconditionFailed(_) => ErrorKind::PreconditionFailed,
            EngineError::ContentChanged(_) => ErrorKind::ContentChanged,
            EngineError::Fenced(_) => ErrorKind::Fenced,
            EngineError::UnflushedWrites { .. } => ErrorKind::UnflushedWrites,
            EngineError::PeerRefused(_) => ErrorKind::PeerRefused,
            _ if error.is_store_inconsistent() => ErrorKind::StoreInconsistent,
            EngineError::LogUnavailable(_) => ErrorKind::LogUnavailable,
            EngineError::KeyUnavailable(_) => ErrorKind::KeyUnavailable,
            EngineError::Damaged(_) => ErrorKind::Damaged,
            EngineError::UnsupportedFormat(_) => ErrorKind::UnsupportedFormat,
            EngineError::Expired => ErrorKind::Timeout,
            EngineError::Store(_) => ErrorKind::Store,
        };
        Self::new(kind, error.to_string())
    }
}

impl IntoResponse for HostError {
    fn into_response(self) -> Response {
        let marker = matches!(self, Self::HolderChanged(_)).then_some(Extension(HolderChanged));
        let error = self.into_api_error();
        let status = StatusCode::from_u16(error.kind.get_http_status()).expect("every kind has a valid status");
        // The audit logs the extension.
        (status, marker, Extension(error.clone()), Json(error)).into_response()
    }
}
