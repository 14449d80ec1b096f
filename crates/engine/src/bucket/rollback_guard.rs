//! Refuses deletes once the main bucket has been restored to an earlier state. A delete can be queued or retried for any
//! time after the read that justified it, and the restored heads may reference its objects.
//!
//! The descriptors of this process's logs show a rollback: each heartbeat increments `swap_count`, and none is deleted.
//! A snapshot that has the last heartbeat is detected by the heads that the process has seen since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wakedisk_format::{DiskId, LogDescriptor, LogId, LogState, decode_object, keys};
use wakedisk_store::{Backend, ETag, Environment, ListPage, Object, PutCondition, StoreError, UplinkStatus};

use super::pack_owner_heads::{PackOwnerHeads, VersionId};
use super::recent_heads::{RecentHeads, is_head_rolled_back};
use crate::protocol::descriptor::is_replacement_descriptor;

/// A delete needs no read of its own for this long after a heartbeat or a check was sent, unless a request has failed.
const CONFIRMATION_TTL: Duration = Duration::from_secs(2);
/// A check skips the heads that it has not read by then, so an unreadable head blocks no delete.
const HEAD_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the reads of heads while requests keep failing.
const MIN_HEAD_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_HEAD_READ_COUNT: usize = 16;
/// The delay before each retry of such a read.
const HEAD_RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(200)];
const ROLLBACK_MESSAGE: &str =
    "the bucket was restored to an earlier state, so this process sends no DELETE; restart or upgrade the host";

/// The `floors` and `ends` of a descriptor, which never fall.
#[derive(Clone)]
struct LaneBounds {
    floors: Vec<u64>,
    ends: Vec<u64>,
}

impl LaneBounds {
    fn is_ahead_of(&self, descriptor: &LogDescriptor) -> bool {
        let mut pairs = self.floors.iter().zip(&descriptor.floors).chain(self.ends.iter().zip(&descriptor.ends));
        pairs.any(|(written, read)| written > read)
    }
}

#[derive(Default)]
struct GuardState {
    /// The highest `swap_count` that this process has written to its newest log, and to older ones not checked since.
    swap_counts: BTreeMap<LogId, u64>,
    /// For the same logs and versions. A takeover raises `swap_count`, but leaves these unchanged.
    lane_bounds: BTreeMap<LogId, LaneBounds>,
    newest_log_id: Option<LogId>,
    recent_heads: RecentHeads,
    pack_owner_heads: PackOwnerHeads,
    /// The boot time at which the last request was sent that ruled out a rollback.
    confirmed_at: Option<Duration>,
    /// The boot time of the last sign that the store may have been stopped or replaced.
    failed_at: Option<Duration>,
    is_rolled_back: bool,
}

impl GuardState {
    fn is_confirmed(&self, now: Duration) -> bool {
        self.confirmed_at > self.failed_at
            && self.confirmed_at.is_some_and(|time| now.saturating_sub(time) < CONFIRMATION_TTL)
    }
}

pub(crate) struct RollbackGuard {
    backend: Arc<dyn Backend>,
    environment: Arc<dyn Environment>,
    state: Mutex<GuardState>,
    /// When the last complete check of the heads began. The running one has the lock.
    head_check_start: tokio::sync::Mutex<Option<Instant>>,
}

fn parse_descriptor_key(key: &str) -> Option<LogId> {
    let log_id = key.strip_prefix("logs/")?.split_once('/')?.0.parse().ok()?;
    (keys::format_descriptor_key(log_id) == key).then_some(log_id)
}

impl RollbackGuard {
    pub fn new(backend: Arc<dyn Backend>, environment: Arc<dyn Environment>) -> Arc<Self> {
        Arc::new(Self { backend, environment, state: Mutex::default(), head_check_start: Default::default() })
    }

    fn record_failure(&self) {
        self.state.lock().failed_at = Some(self.environment.get_boot_time());
    }

    fn observe_result<T>(&self, result: Result<T, StoreError>) -> Result<T, StoreError> {
        if matches!(result, Err(StoreError::Unavailable(_) | StoreError::Unproven(_) | StoreError::Rejected(_))) {
            self.record_failure();
        }
        result
    }

    fn record_rollback(&self, key: &str) {
        if !std::mem::replace(&mut self.state.lock().is_rolled_back, true) {
            tracing::error!(key, "{ROLLBACK_MESSAGE}");
        }
    }

    /// Records a written version of the descriptor of `log_id`. Only a log's own process writes an active one.
    fn record_descriptor(&self, log_id: LogId, descriptor: &LogDescriptor, sent_at: Duration) {
        if descriptor.state != LogState::Active {
            return;
        }
        let mut state = self.state.lock();
        if !state.swap_counts.contains_key(&log_id) {
            state.newest_log_id = Some(log_id);
        }
        let swap_count = state.swap_counts.entry(log_id).or_default();
        *swap_count = descriptor.swap_count.max(*swap_count);
        if *swap_count == descriptor.swap_count {
            let bounds = LaneBounds { floors: descriptor.floors.clone(), ends: descriptor.ends.clone() };
            state.lane_bounds.insert(log_id, bounds);
        }
        state.recent_heads.record_heartbeat();
        state.pack_owner_heads.record_heartbeat();
        // After a gap, a write confirms nothing: it may have created the descriptor in the restored bucket. MinIO does
        // that even for a PUT with `If-Match`.
        if state.confirmed_at.is_none() || state.is_confirmed(self.environment.get_boot_time()) {
            state.confirmed_at = state.confirmed_at.max(Some(sent_at));
            state.recent_heads.remove_expired_versions();
            state.pack_owner_heads.remove_expired_versions();
        }
    }

    /// Fails if the bucket has been rolled back, or if the reads that rule it out fail. `disk_ids` are the disks whose packs
    /// the caller deletes.
    async fn check_bucket(&self, disk_ids: &BTreeSet<DiskId>) -> Result<(), StoreError> {
        self.check_skipped_owner_heads(disk_ids).await;
        let mut sent_at = self.environment.get_boot_time();
        let (swap_counts, newest_log_id) = {
            let state = self.state.lock();
            if state.is_confirmed(sent_at) || state.is_rolled_back {
                drop(state);
                return self.check_state();
            }
            (state.swap_counts.clone(), state.newest_log_id)
        };
        // These reads come first, because only their failure ends the check.
        self.check_descriptors(&swap_counts).await?;
        let head_check_start = self.environment.get_boot_time();
        self.check_heads().await;
        // These reads come last, since the preceding ones may have lasted from an outage until after a restore.
        let owner_versions = self.state.lock().pack_owner_heads.list_unchecked(disk_ids, u64::MAX);
        self.check_owner_heads(&owner_versions).await;
        let now = self.environment.get_boot_time();
        // The bucket may have been replaced during a slow check of the heads.
        if now.saturating_sub(head_check_start) >= CONFIRMATION_TTL / 2 {
            sent_at = now;
            self.check_descriptors(&swap_counts).await?;
        }
        let mut state = self.state.lock();
        for log_id in swap_counts.keys().filter(|log_id| Some(**log_id) != newest_log_id) {
            state.swap_counts.remove(log_id);
            state.lane_bounds.remove(log_id);
        }
        state.confirmed_at = state.confirmed_at.max(Some(sent_at));
        state.pack_owner_heads.check_count += 1;
        let check_count = state.pack_owner_heads.check_count;
        state.pack_owner_heads.mark_checked(&owner_versions, check_count);
        state.recent_heads.remove_expired_versions();
        state.pack_owner_heads.remove_expired_versions();
        drop(state);
        self.check_state()
    }

    /// The check that confirmed the bucket may have been another DELETE's, which did not read the heads of `disk_ids`.
    async fn check_skipped_owner_heads(&self, disk_ids: &BTreeSet<DiskId>) {
        let (versions, check_count) = {
            let mut state = self.state.lock();
            if !state.is_confirmed(self.environment.get_boot_time()) || state.is_rolled_back {
                return;
            }
            let check_count = state.pack_owner_heads.check_count;
            (state.pack_owner_heads.list_unchecked(disk_ids, check_count), check_count)
        };
        self.check_owner_heads(&versions).await;
        self.state.lock().pack_owner_heads.mark_checked(&versions, check_count);
    }

    async fn check_owner_heads(&self, versions: &[(String, VersionId)]) {
        let checks =
            stream::iter(versions).for_each_concurrent(CONCURRENT_HEAD_READ_COUNT, |(key, earlier)| async move {
                let current = self.read_head(key).await.and_then(|body| VersionId::decode(key, &body));
                if current.is_some_and(|current| earlier.is_rolled_back_to(current)) {
                    self.record_rollback(key);
                }
            });
        _ = timeout(HEAD_CHECK_TIMEOUT, checks).await;
    }

    async fn check_descriptors(&self, swap_counts: &BTreeMap<LogId, u64>) -> Result<(), StoreError> {
        for (&log_id, &swap_count) in swap_counts {
            // The marker is written before the first heartbeat, and deleted only after the log's recovery.
            let is_marker_missing = self.read_object(&keys::format_log_marker_key(log_id)).await?.is_none();
            let key = keys::format_descriptor_key(log_id);
            let is_marker_expected = self.read_object(&key).await?.is_none_or(|object| {
                decode_object::<LogDescriptor>(&key, &object.bytes)
                    .is_ok_and(|read| swap_count > 0 && !matches!(read.state, LogState::Recovered(_)))
            });
            if is_marker_missing && is_marker_expected {
                self.record_rollback(&key);
            }
        }
        Ok(())
    }

    /// Reads the recent heads again. Concurrent callers share a check that began after each of them was called.
    async fn check_heads(&self) {
        let called_at = Instant::now();
        let mut last_start = self.head_check_start.lock().await;
        if *last_start >= Some(called_at) || self.state.lock().recent_heads.is_empty() {
            return;
        }
        if let Some(last_start) = *last_start {
            sleep_until(last_start + MIN_HEAD_CHECK_INTERVAL).await;
        }
        let (start, versions) = (Instant::now(), self.state.lock().recent_heads.list_versions());
        let checks = stream::iter(versions)
            .for_each_concurrent(CONCURRENT_HEAD_READ_COUNT, |(key, bodies)| self.check_head(key, bodies));
        _ = timeout(HEAD_CHECK_TIMEOUT, checks).await;
        *last_start = Some(start);
    }

    async fn check_head(&self, key: String, earlier_bodies: Vec<Bytes>) {
        if self.read_head(&key).await.is_some_and(|body| is_head_rolled_back(&key, &earlier_bodies, &body)) {
            self.record_rollback(&key);
        }
    }

    /// Returns `None` for an unreadable or missing head. That proves nothing, since another tool may have deleted it.
    async fn read_head(&self, key: &str) -> Option<Bytes> {
        let mut result = self.observe_result(self.backend.get(key, None).await);
        for delay in HEAD_RETRY_DELAYS {
            if matches!(result, Ok(_) | Err(StoreError::NotFound)) {
                break;
            }
            sleep(delay).await;
            result = self.observe_result(self.backend.get(key, None).await);
        }
        result.ok().map(|object| object.bytes)
    }

    /// `check_count` is from before the request.
    fn record_head(&self, key: &str, body: Bytes, is_write: bool, check_count: u64) {
        let version = VersionId::decode(key, &body);
        let mut state = self.state.lock();
        state.pack_owner_heads.record_version(key, version, check_count);
        state.recent_heads.record_version(key, body, is_write);
    }

    fn get_check_count(&self) -> u64 {
        self.state.lock().pack_owner_heads.check_count
    }

    async fn read_object(&self, key: &str) -> Result<Option<Object>, StoreError> {
        match self.get(key, None).await {
            Err(StoreError::NotFound) => Ok(None),
            result => result.map(Some),
        }
    }

    fn check_state(&self) -> Result<(), StoreError> {
        if self.state.lock().is_rolled_back { Err(StoreError::Rejected(ROLLBACK_MESSAGE.to_owned())) } else { Ok(()) }
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Backend for RollbackGuard {
    /// Checks every read of an own descriptor, since a takeover of the restored version raises its `swap_count` again.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let log_id = parse_descriptor_key(key).filter(|_| range.is_none());
        let written = log_id.and_then(|log_id| {
            let state = self.state.lock();
            Some((*state.swap_counts.get(&log_id)?, state.lane_bounds.get(&log_id)?.clone()))
        });
        let is_head = range.is_none() && keys::parse_head_key(key).is_some();
        let check_count = if is_head { self.get_check_count() } else { 0 };
        let result = self.observe_result(self.backend.get(key, range).await);
        match &result {
            Ok(object) if is_head => self.record_head(key, object.bytes.clone(), false, check_count),
            Err(StoreError::NotFound) if is_head => {
                let mut state = self.state.lock();
                state.recent_heads.remove_key(key);
                state.pack_owner_heads.record_version(key, None, check_count);
            }
            _ => {}
        }
        if let Some((swap_count, bounds)) = written {
            let is_outdated = |read: &LogDescriptor| read.swap_count < swap_count || bounds.is_ahead_of(read);
            match result.as_ref().map(|object| decode_object::<LogDescriptor>(key, &object.bytes)) {
                Ok(Ok(read)) if is_outdated(&read) && !is_replacement_descriptor(&read) => self.record_rollback(key),
                Err(StoreError::NotFound) => self.record_failure(),
                _ => {}
            }
        }
        result
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let descriptor_body = parse_descriptor_key(key).map(|log_id| (log_id, Bytes::from(body.concat())));
        let head_write = keys::parse_head_key(key).map(|_| (Bytes::from(body.concat()), self.get_check_count()));
        let sent_at = self.environment.get_boot_time();
        let etag = self.observe_result(self.backend.put(key, body, condition).await)?;
        if let Some((body, check_count)) = head_write {
            self.record_head(key, body, true, check_count);
        }
        if let Some((log_id, bytes)) = descriptor_body
            && let Ok(descriptor) = decode_object(key, &bytes)
        {
            self.record_descriptor(log_id, &descriptor, sent_at);
        }
        Ok(etag)
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.observe_result(self.backend.list(prefix, start_after, limit).await)
    }

    async fn list_directories(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        end: Option<&str>,
    ) -> Result<Vec<String>, StoreError> {
        self.observe_result(self.backend.list_directories(prefix, start_after, end).await)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let disk_ids = keys.iter().filter_map(|key| keys::parse_pack_key(key)).map(|pack| pack.disk_id).collect();
        self.state.lock().pack_owner_heads.set_pending_delete(&disk_ids, true);
        self.check_bucket(&disk_ids).await?;
        self.observe_result(self.backend.delete(keys).await)?;
        self.state.lock().pack_owner_heads.set_pending_delete(&disk_ids, false);
        Ok(())
    }

    fn set_etag_quoting(&self, is_quoted: bool) {
        self.backend.set_etag_quoting(is_quoted);
    }

    async fn test_upload_checksum(&self, key: &str) -> Result<(), StoreError> {
        self.backend.test_upload_checksum(key).await
    }

    fn freeze_proofs(&self) {
        self.backend.freeze_proofs();
    }

    fn get_uplink_status(&self) -> Option<UplinkStatus> {
        self.backend.get_uplink_status()
    }
}
