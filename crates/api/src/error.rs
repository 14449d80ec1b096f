//! The body of every error response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Tells a caller whether to correct the request, retry it or give up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// The request is malformed or exceeds a stated limit.
    InvalidArgument,
    /// The bearer token is missing or wrong.
    Unauthorized,
    /// The token's scope does not include the request.
    Forbidden,
    /// The request would exceed the quota of a token or tenant. It had no effect.
    QuotaExceeded,
    NotFound,
    /// The host has no such route, so it did nothing. It may run an older release.
    UnknownRoute,
    AlreadyExists,
    /// Another host holds the disk. A forced wake takes it over.
    HeldElsewhere,
    /// The state of the disk or host does not allow the request.
    Conflict,
    /// A process has the disk open. Retry after it has closed the disk.
    Busy,
    /// The request can destroy data, and has neither a precondition nor a deadline. It did not run.
    PreconditionRequired,
    /// The disk or snapshot does not have the version that the request names.
    PreconditionFailed,
    /// The disk's content is not the wake's `if_content_version`.
    ContentChanged,
    /// The host lost the disk to another host.
    Fenced,
    /// The disk's holder was taken over, so the store may lack writes that it completed. A wake, or a sleep with
    /// `discard_unflushed`, continues from the last flush.
    UnflushedWrites,
    /// The disk's last flushes are in log stores that do not answer. Retry once they do.
    LogUnavailable,
    /// The key of the disk's tenant is missing, disabled or destroyed. Nothing is lost: retry once it is back.
    KeyUnavailable,
    /// A stored object is missing or fails its checksum.
    Damaged,
    /// A newer release wrote an object that the request needs. Retry on an upgraded host.
    UnsupportedFormat,
    /// The host is draining or shutting down, or is at its limit. Retry on another host.
    HostUnavailable,
    /// A host did not answer. The request may have taken effect.
    HostUnreachable,
    /// One host refused another's request, because they differ in their token, store or release.
    PeerRefused,
    /// The object store refused a request.
    Store,
    /// The object store lists an object that its reads do not find. Heal the bucket, and retry.
    StoreInconsistent,
    /// The request did not finish in time and may still take effect. Retrying is safe.
    Timeout,
    /// Any other failure, including a kind that this client does not know.
    #[serde(other)]
    Internal,
}

impl ErrorKind {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::InvalidArgument => 400,
            Self::Unauthorized => 401,
            Self::Forbidden | Self::QuotaExceeded => 403,
            Self::NotFound | Self::UnknownRoute => 404,
            Self::AlreadyExists
            | Self::HeldElsewhere
            | Self::Conflict
            | Self::Busy
            | Self::ContentChanged
            | Self::Fenced
            | Self::UnflushedWrites => 409,
            Self::PreconditionFailed => 412,
            Self::PreconditionRequired => 428,
            Self::Damaged | Self::Internal => 500,
            Self::UnsupportedFormat => 501,
            Self::HostUnreachable | Self::PeerRefused | Self::Store | Self::StoreInconsistent => 502,
            Self::HostUnavailable | Self::LogUnavailable | Self::KeyUnavailable => 503,
            Self::Timeout => 504,
        }
    }
}

/// Refines an [`ErrorKind`] where one host's reaction to another's error depends on the cause. The request did not run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorReason {
    /// The request names a process that has handed its disks to the receiver in an upgrade.
    ProcessUpgraded,
    /// Like `process_upgraded`, while that process is alive and may still serve guests.
    HandoverRunning,
    /// The request names an earlier process at the receiver's URL.
    ProcessReplaced,
    /// A reason that this client does not know.
    #[serde(other)]
    Unknown,
}

impl ErrorReason {
    /// Returns whether a successor has taken over, or is taking over, the disks of the process that the request named.
    pub fn is_upgrade(self) -> bool {
        matches!(self, Self::ProcessUpgraded | Self::HandoverRunning)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub kind: ErrorKind,
    /// Names the cause, for people. Programs use `kind`.
    pub message: String,
    /// For other hosts. Clients need only `kind`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<ErrorReason>,
}

impl ApiError {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into(), reason: None }
    }

    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(ErrorKind::InvalidArgument, message)
    }

    pub fn with_reason(self, reason: ErrorReason) -> Self {
        Self { reason: Some(reason), ..self }
    }

    pub fn from_upgraded_process(host_name: &str) -> Self {
        Self::new(
            ErrorKind::HeldElsewhere,
            format!("host {host_name} has moved its disks to a new process in an upgrade"),
        )
        .with_reason(ErrorReason::ProcessUpgraded)
    }

    pub fn from_running_handover(host_name: &str) -> Self {
        Self::new(
            ErrorKind::HeldElsewhere,
            format!("a hand-over is running: host {host_name} has moved its disks to a new process in an upgrade"),
        )
        .with_reason(ErrorReason::HandoverRunning)
    }

    pub fn from_replaced_process(api_url: &str) -> Self {
        Self::new(ErrorKind::HostUnreachable, format!("the process that listened at {api_url} has been replaced"))
            .with_reason(ErrorReason::ProcessReplaced)
    }

    /// See [`ErrorReason::is_upgrade`].
    pub fn is_upgrade_refusal(&self) -> bool {
        self.reason.is_some_and(ErrorReason::is_upgrade)
    }
}
