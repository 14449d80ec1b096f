//! The engine's errors. Store failures are absent, because they are retried.

use std::fmt::Display;

use wakedisk_block::BlockError;
use wakedisk_format::{DiskName, FormatError, Holder, LogId};

/// A takeover passes its error to other hosts as text, in the log's descriptor, so only the text can mark this cause.
const INCONSISTENCY_CAUSE: &str = "the object store lists it, but reads do not find it. Heal the bucket (MinIO: `mc admin \
                                   heal --recursive ALIAS/BUCKET`), and repeat the request";

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EngineError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    AlreadyExists(String),
    /// The disk does not belong to the tenant of the request.
    #[error("{0}")]
    Forbidden(String),
    /// The operation had no effect.
    #[error("{0}")]
    QuotaExceeded(String),
    #[error("disk {name} is awake on host {} ({})", holder.host_name, holder.api_url)]
    HeldElsewhere { name: DiskName, holder: HolderInfo },
    /// Another host has suspended the disk, so a wake has to be forced.
    #[error("{0}")]
    Suspended(String),
    /// The operation is not possible in the disk's current state.
    #[error("{0}")]
    Conflict(String),
    /// The disk or snapshot does not have the version that the request names.
    #[error("{0}")]
    PreconditionFailed(String),
    /// The disk does not have the content version that a wake requires.
    #[error("{0}")]
    ContentChanged(String),
    /// This host no longer holds the disk.
    #[error("{0}")]
    Fenced(String),
    #[error(
        "disk {name} may lack writes that its guest had not flushed, because its holder {host_name} was taken over: \
         wait for that host if it is down, or end its guest with `wakedisk sleep {name} --discard-unflushed`; \
         `wake`, `delete` and `snapshot restore` have that flag too"
    )]
    UnflushedWrites { name: DiskName, host_name: String },
    /// A running host has refused this one's request, because they differ in their token, store or use of TLS.
    #[error("{0}")]
    PeerRefused(String),
    /// Too few log stores answer for a takeover. Nothing is known to be lost, so the operation may succeed later.
    #[error("{0}")]
    LogUnavailable(String),
    /// A tenant's key is missing, disabled or destroyed. That is no damage, so it justifies discarding nothing.
    #[error("{0}")]
    KeyUnavailable(String),
    /// An object is missing or fails verification.
    #[error("{0}")]
    Damaged(String),
    /// An object is intact, but a newer release wrote it. It must be neither discarded nor overwritten.
    #[error("{0}")]
    UnsupportedFormat(String),
    /// The operation's [`crate::RequestScope`] has ended. It may have taken effect.
    #[error("the request's deadline has passed, and it may have taken effect")]
    Expired,
    /// The store is unusable at start.
    #[error("{0}")]
    Store(String),
}

impl EngineError {
    /// Returns whether a resumption that fails like this can never succeed. A damaged object may be restored.
    pub fn is_final_refusal(&self) -> bool {
        matches!(self, Self::NotFound(_) | Self::Conflict(_) | Self::Fenced(_))
    }

    /// Returns whether a holder must wait this error out, since closing the disk would discard its unflushed writes.
    pub(crate) fn is_temporary(&self) -> bool {
        matches!(self, Self::KeyUnavailable(_) | Self::LogUnavailable(_) | Self::Store(_))
            || self.is_store_inconsistent()
    }

    /// Returns whether a takeover that fails like this justifies abandoning its log on request.
    pub(crate) fn is_log_unreadable(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::LogUnavailable(_))
    }

    pub(crate) fn from_damaged_object(key: &str, cause: impl Display) -> Self {
        Self::Damaged(format!("object {key} is damaged: {cause}"))
    }

    /// `object` is the key, and may go on to name a part of the object.
    pub fn from_format_error(object: &str, error: FormatError) -> Self {
        match error {
            FormatError::UnsupportedVersion { .. } => {
                Self::UnsupportedFormat(format!("cannot read object {object}: {error}"))
            }
            FormatError::MissingKey(_) => Self::KeyUnavailable(format!("cannot read object {object}: {error}")),
            _ => Self::from_damaged_object(object, error),
        }
    }

    pub(crate) fn from_missing_disk(name: &DiskName) -> Self {
        Self::NotFound(format!("disk {name} does not exist"))
    }

    /// The error of an edit that is absent from the head, although its swap may have landed.
    pub(crate) fn from_unknown_outcome(name: &DiskName) -> Self {
        Self::Conflict(format!(
            "other requests changed disk {name} while the store's response to this one was outstanding, so it may \
             have taken effect before them: check the disk, and repeat the request if it is still needed"
        ))
    }

    pub(crate) fn from_outdated_head(name: &DiskName, log_id: LogId) -> Self {
        Self::Damaged(format!(
            "the head of disk {name} is older than its log {log_id}, so the disk may lack flushes: the bucket was \
             copied while hosts ran, or an earlier version of the head was restored"
        ))
    }

    pub(crate) fn from_unlisted_head(name: &DiskName, log_id: LogId) -> Self {
        Self::Damaged(format!(
            "log {log_id} was abandoned while no head of disk {name} named it, so the disk may lack flushes"
        ))
    }

    pub(crate) fn describe_inconsistency(key: &str) -> String {
        format!("object {key} is unreadable: {INCONSISTENCY_CAUSE}")
    }

    /// Whether the store contradicts itself about an object, which may therefore be intact.
    pub fn is_store_inconsistent(&self) -> bool {
        matches!(self, Self::Damaged(message) | Self::Store(message) if message.contains(INCONSISTENCY_CAUSE))
    }

    pub(crate) fn from_missing_object(key: &str) -> Self {
        Self::Damaged(format!("object {key} is missing or truncated"))
    }
}

impl From<EngineError> for BlockError {
    fn from(error: EngineError) -> Self {
        match error {
            EngineError::Fenced(reason) => Self::Closed(reason),
            error => Self::Io(error.to_string()),
        }
    }
}

pub(crate) type Result<T, E = EngineError> = std::result::Result<T, E>;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HolderInfo {
    pub host_name: String,
    pub api_url: String,
    pub log_id: LogId,
}

impl From<Holder> for HolderInfo {
    fn from(holder: Holder) -> Self {
        Self { host_name: holder.host_name, api_url: holder.api_url, log_id: holder.log_id }
    }
}
