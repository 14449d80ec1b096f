//! Errors, by the side on which they occurred.

use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_block::BlockError;
use wakedisk_engine::EngineError;

#[derive(Debug, Clone, thiserror::Error)]
pub enum BackupError {
    #[error("source: {0}")]
    Source(#[from] ApiError),
    #[error("target: {0}")]
    Target(#[from] EngineError),
}

pub(crate) type Result<T, E = BackupError> = std::result::Result<T, E>;

impl From<BlockError> for BackupError {
    fn from(error: BlockError) -> Self {
        Self::Target(EngineError::Conflict(format!("cannot write the replica: {error}")))
    }
}

impl BackupError {
    /// Returns whether a repetition within seconds would fail in the same way.
    pub(crate) fn is_permanent(&self) -> bool {
        use ErrorKind::{Damaged, Forbidden, InvalidArgument, KeyUnavailable, Unauthorized};
        match self {
            Self::Source(error) => {
                matches!(error.kind, Damaged | Forbidden | InvalidArgument | KeyUnavailable | Unauthorized)
            }
            Self::Target(error) => matches!(
                error,
                EngineError::Damaged(_) | EngineError::KeyUnavailable(_) | EngineError::UnsupportedFormat(_)
            ),
        }
    }
}

/// Turns the source's answer that something does not exist into `None`. No other error shows that.
pub(crate) fn allow_not_found<T>(result: Result<T, ApiError>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Like [`allow_not_found`], for the target.
pub(crate) fn allow_absent<T>(result: Result<T, EngineError>) -> Result<Option<T>> {
    match result {
        Err(EngineError::NotFound(_)) => Ok(None),
        result => Ok(Some(result?)),
    }
}
