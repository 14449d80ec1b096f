//! The requests that wakedisk sends to an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use crate::transport::uplink::UplinkStatus;

/// The most keys in one listing page or one bulk delete.
pub const MAX_KEYS_PER_REQUEST: usize = 1000;

/// Ends the [`StoreError::Unproven`] of a PUT that the store accepted, but whose body a GET then did not return.
/// Only a store whose responses never prove a write gives it.
pub(crate) const UNCONFIRMED_WRITE_DEFECT: &str = "reports a write that a GET does not show";

/// Identifies the content of an object. Equal bodies can have equal ETags.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ETag(pub String);

#[derive(Debug, Clone)]
pub struct Object {
    pub bytes: Bytes,
    pub etag: ETag,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PutCondition {
    None,
    /// `If-None-Match: *`
    Absent,
    /// `If-Match`
    Matches(ETag),
}

impl PutCondition {
    pub(crate) fn get_name(&self) -> &'static str {
        match self {
            Self::None => "empty condition",
            Self::Absent => "If-None-Match",
            Self::Matches(_) => "If-Match",
        }
    }
}

#[derive(Debug, Clone)]
pub struct ListedObject {
    pub key: String,
    pub size: u64,
    /// Equal to the ETag that a GET or PUT of the same version returns.
    pub etag: ETag,
}

#[derive(Debug, Clone, Default)]
pub struct ListPage {
    /// In ascending order of key.
    pub objects: Vec<ListedObject>,
    pub is_truncated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("object does not exist")]
    NotFound,
    /// 412 or 409. The object can be a rival's, the caller's own from an earlier attempt, or absent.
    #[error("precondition failed or the write conflicted")]
    PreconditionFailed,
    /// 416: the range starts beyond the end of the object.
    #[error("range starts beyond the end of the object")]
    InvalidRange,
    /// 503 SlowDown or 429.
    #[error("object store is throttling requests")]
    Throttled,
    /// A timeout, connection error or 5xx. A write may have been applied, or may be applied later.
    #[error("object store is unavailable: {0}")]
    Unavailable(String),
    /// The store refuses the request as configured: bad credentials, no permission or no such bucket.
    #[error("object store rejected the request: {0}")]
    Rejected(String),
    /// The response does not prove that the store did what was asked. A write may have been applied.
    #[error("a proxy or another server answered instead of the object store: {0}")]
    Unproven(String),
    /// The credential service or CreateSession fails, and the store accepts no earlier credentials.
    #[error("no valid credentials for the object store: {0}")]
    NoCredentials(String),
}

impl StoreError {
    /// Rejections count as transient: guests should stall, not fail, while an operator repairs credentials.
    pub(crate) fn is_transient(&self) -> bool {
        !matches!(self, Self::NotFound | Self::PreconditionFailed | Self::InvalidRange)
    }

    /// Turns an answer that the request cannot have, such as 412 for a GET, into a rejection.
    pub(crate) fn into_transient(self) -> Self {
        if self.is_transient() { self } else { Self::Rejected(format!("unexpected response: {self}")) }
    }
}

/// One call is one request: an implementation never retries. Keys are relative to the store's prefix.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// A `range` that ends beyond the object returns the bytes that exist.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError>;

    /// Stores the concatenation of `body`.
    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError>;

    /// Lists up to `limit` keys that start with `prefix` and sort after `start_after`.
    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError>;

    /// Returns at least those common prefixes, for `prefix` and the delimiter `/`, that sort after `start_after` and not
    /// after `end`. They expose a key that [`Self::list`] omits, so a backend that omits none may return nothing.
    async fn list_directories(
        &self,
        _prefix: &str,
        _start_after: Option<&str>,
        _end: Option<&str>,
    ) -> Result<Vec<String>, StoreError> {
        Ok(Vec::new())
    }

    /// Copies the object `source_key` to `key` within the store. Success proves nothing: only a GET of `key` does.
    async fn copy(&self, _source_key: &str, _key: &str) -> Result<(), StoreError> {
        Err(StoreError::NotFound)
    }

    /// Deletes up to [`MAX_KEYS_PER_REQUEST`] keys. An absent key is no error; on error, any subset was deleted.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;

    /// Sets whether `If-Match` quotes its ETag, as HTTP requires. Ceph RGW 16 matches only an unquoted one.
    fn set_etag_quoting(&self, _is_quoted: bool) {}

    /// Uploads `key` with a wrong checksum. If the store accepts and echoes that, no echo proves a write from now on.
    async fn test_upload_checksum(&self, _key: &str) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns whether the bucket keeps previous versions of objects. May overwrite the scratch object `key`.
    async fn test_versioning(&self, _key: &str) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Ends the discovery of proofs: from now on, responses must have those that the store has given so far.
    fn freeze_proofs(&self) {}

    /// Returns the state of the link that all backends of this host share, or `None` if this one cannot see it.
    fn get_uplink_status(&self) -> Option<UplinkStatus> {
        None
    }
}
