//! Faults that are injected at run time.

use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_store_model::MAX_DELAY;

use crate::counters::RequestKind;
use crate::request::S3Request;
use crate::settings::validate_fraction;
use crate::throttle::get_partition;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Not applied; 500 InternalError.
    InternalError,
    /// Not applied; 503 SlowDown.
    SlowDown,
    /// Not applied; 409 ConditionalRequestConflict. Affects conditional writes only.
    Conflict,
    /// Applied; 500 InternalError.
    ErrorAfterApply,
    /// Applied; the connection closes without a response.
    LostResponse,
    /// The connection closes without a response, and the write is applied `delay_ms` later, if its precondition holds
    /// then. Affects writes only.
    DelayedApply { delay_ms: u64 },
    /// Not applied; the connection closes without a response. An outage that fails fast.
    Disconnect,
    /// Not applied, and no response; the connection closes when the fault is removed. A two-way network partition.
    DropRequest,
    /// Applied, and no response; the connection closes when the fault is removed. A one-way network partition.
    DropResponse,
    /// Not applied; a proxy's 200 with a web page and its ETag.
    WebPage,
    /// Not applied; a proxy's 200 with an ETag and no body.
    EmptySuccess,
    /// Not applied; a proxy's 302 to a web page.
    Redirect,
    /// Not applied; 404 NoSuchKey for another key, as from a proxy whose error page is missing from another bucket.
    ForeignNotFound,
    /// Applied; one bit of the object's data in the response is flipped. Affects GETs of objects only.
    CorruptBody,
}

/// A fault and the requests that it affects. It is evaluated at the moment at which a request would take effect.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    /// The fraction of matching requests to affect; all if `None`.
    pub probability: Option<f64>,
    /// The access key id to match; every client if `None`.
    pub client: Option<String>,
    /// The bucket to match; every bucket if `None`.
    pub bucket: Option<String>,
    /// The kind of request to match; every kind if `None`.
    pub request_kind: Option<RequestKind>,
    /// A substring of the key, of a listing's prefix or of any key in a bulk delete.
    pub key_contains: Option<String>,
    /// The index of the partition of any of those keys.
    pub partition: Option<u64>,
    /// The most requests to affect, per shard.
    pub limit: Option<u64>,
}

impl Fault {
    /// A fault that affects every request.
    pub fn new(kind: FaultKind) -> Self {
        Self {
            kind,
            probability: None,
            client: None,
            bucket: None,
            request_kind: None,
            key_contains: None,
            partition: None,
            limit: None,
        }
    }

    pub fn with_probability(self, probability: f64) -> Self {
        Self { probability: Some(probability), ..self }
    }

    pub fn with_client(self, access_key_id: impl Into<String>) -> Self {
        Self { client: Some(access_key_id.into()), ..self }
    }

    pub fn with_bucket(self, bucket: impl Into<String>) -> Self {
        Self { bucket: Some(bucket.into()), ..self }
    }

    pub fn with_request_kind(self, request_kind: RequestKind) -> Self {
        Self { request_kind: Some(request_kind), ..self }
    }

    pub fn with_key_containing(self, substring: impl Into<String>) -> Self {
        Self { key_contains: Some(substring.into()), ..self }
    }

    pub fn with_limit(self, limit: u64) -> Self {
        Self { limit: Some(limit), ..self }
    }

    fn matches(&self, client: &str, request: &S3Request, partition_count: u32) -> bool {
        let is_in_partition = |index| request.get_keys().iter().any(|key| get_partition(key, partition_count) == index);
        let is_applicable = match self.kind {
            FaultKind::Conflict => request.is_conditional_write(),
            FaultKind::DelayedApply { .. } => request.is_write(),
            FaultKind::CorruptBody => request.get_kind() == RequestKind::Get,
            _ => true,
        };
        is_applicable
            && self.limit != Some(0)
            && self.client.as_ref().is_none_or(|expected| expected == client)
            && self.bucket.as_ref().is_none_or(|expected| *expected == request.bucket)
            && self.request_kind.is_none_or(|expected| expected == request.get_kind())
            && self.key_contains.as_ref().is_none_or(|part| request.get_keys().iter().any(|key| key.contains(part)))
            && self.partition.is_none_or(is_in_partition)
            && self.probability.is_none_or(rand::random_bool)
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        if let FaultKind::DelayedApply { delay_ms } = self.kind {
            ensure!(Duration::from_millis(delay_ms) <= MAX_DELAY, "delay_ms {delay_ms} exceeds one hour");
        }
        self.probability.map_or(Ok(()), validate_fraction).context("invalid probability")
    }
}

/// Identifies an injected fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FaultId(pub(crate) u64);

struct ActiveFault {
    id: FaultId,
    fault: Fault,
    /// Cancelled when the fault is removed.
    removal: DropGuard,
}

#[derive(Default)]
pub(crate) struct FaultTable(Mutex<Vec<ActiveFault>>);

impl FaultTable {
    pub fn insert(&self, id: FaultId, fault: Fault) {
        let mut faults = self.0.lock();
        faults.retain(|active| active.id != id);
        faults.push(ActiveFault { id, fault, removal: CancellationToken::new().drop_guard() });
    }

    pub fn remove(&self, id: FaultId) {
        self.0.lock().retain(|active| active.id != id);
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Returns the oldest fault that affects `request`, and a token that is cancelled when that fault is removed.
    pub fn select_fault(
        &self,
        client: &str,
        request: &S3Request,
        partition_count: u32,
    ) -> Option<(FaultKind, CancellationToken)> {
        let mut faults = self.0.lock();
        let active = faults.iter_mut().find(|active| active.fault.matches(client, request, partition_count))?;
        if let Some(limit) = &mut active.fault.limit {
            *limit -= 1;
        }
        Some((active.fault.kind, active.removal.token().clone()))
    }
}
