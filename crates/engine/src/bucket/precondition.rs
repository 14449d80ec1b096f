//! The state of the bucket that makes an object garbage. The store has no condition for a bulk DELETE, so
//! [`super::Deleter`] evaluates these itself.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use wakedisk_format::{DiskKey, Head, LogDescriptor, LogId, LogState, decode_object, keys};
use wakedisk_store::{Class, ETag, Object, Requester, Store};

use super::StoredHead;
use crate::protocol::head::{get_responsible_holder, is_held_by};

/// Takes an object's key and content.
type Predicate = dyn Fn(&str, &Object) -> bool + Send + Sync;

/// Rule `ExpireValidation`. Stopping, restoring and starting a store takes longer.
pub(super) const VALIDATION_TTL: Duration = Duration::from_millis(2500);
/// A store counts as slow once this many swaps in a row were.
const SWAP_SAMPLE_COUNT: usize = 8;

/// This host's successful swaps of one object, which it sends one at a time. Times are on the boot clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct SwapHistory {
    /// When the latest was first sent.
    pub sent_at: Duration,
    /// Newest first.
    latencies: [Duration; SWAP_SAMPLE_COUNT],
}

impl SwapHistory {
    pub fn record_swap(&mut self, sent_at: Duration, answered_at: Duration) {
        self.latencies.rotate_right(1);
        (self.sent_at, self.latencies[0]) = (sent_at, answered_at.saturating_sub(sent_at));
    }

    /// Returns the time from which the age of the latest swap counts. On a slow store that excludes the usual latency beyond
    /// half of [`VALIDATION_TTL`], or each swap would have expired by its response.
    fn get_validation_time(&self) -> Duration {
        self.sent_at + self.latencies.into_iter().min().unwrap_or_default().saturating_sub(VALIDATION_TTL / 2)
    }
}

/// Requires that the object at `key` exists and satisfies `predicate`.
#[derive(Clone)]
pub(crate) struct Precondition {
    pub(super) key: String,
    predicate: Arc<Predicate>,
    /// This host's swaps of `key`, if each satisfies `predicate`.
    swaps: Option<watch::Receiver<SwapHistory>>,
}

impl Precondition {
    fn new(key: String, predicate: impl Fn(&str, &Object) -> bool + Send + Sync + 'static) -> Self {
        Self { key, predicate: Arc::new(predicate), swaps: None }
    }

    fn require_head(key: &DiskKey, predicate: impl Fn(&Head) -> bool + Send + Sync + 'static) -> Self {
        Self::new(keys::format_head_key(key), move |key, object| {
            Head::decode(key, &object.bytes).is_ok_and(|head| predicate(&head))
        })
    }

    fn require_descriptor(log_id: LogId, predicate: impl Fn(&LogDescriptor) -> bool + Send + Sync + 'static) -> Self {
        Self::new(keys::format_descriptor_key(log_id), move |key, object| {
            decode_object(key, &object.bytes).is_ok_and(|descriptor| predicate(&descriptor))
        })
    }

    pub fn require_etag(key: String, etag: ETag) -> Self {
        Self::new(key, move |_, object| object.etag == etag)
    }

    /// Requires the version `head` or a later one. Rule `AcceptOnlyHoldersVersions`: another host can swap a restored
    /// head to any `swap_count`, so a higher one passes only if `is_continuous` rules out a restore, or within one
    /// attachment, whose holder swaps only its own last version.
    pub fn require_head_version(
        key: &DiskKey,
        head: &Head,
        is_continuous: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Self {
        let get_version =
            |head: &Head| if head.is_final_tombstone() { (u64::MAX, 0) } else { (head.swap_count, head.nonce) };
        let get_attachment = |head: &Head| Some((head.epoch, head.holder.clone()?));
        let (disk_id, version, attachment) = (head.id, get_version(head), get_attachment(head));
        Self::require_head(key, move |current| {
            let is_descendant = || attachment.is_some() && get_attachment(current) == attachment || is_continuous();
            current.id == disk_id
                && (get_version(current) == version || get_version(current).0 > version.0 && is_descendant())
        })
    }

    /// Requires that the head at `key` does not name `log_id`.
    pub fn require_released_head(key: &DiskKey, log_id: LogId) -> Self {
        Self::require_head(key, move |head| !is_held_by(head, log_id))
    }

    /// Requires that `log_id` neither holds the head at `key`, nor has suspended it or lost it in a takeover.
    pub fn require_unrelated_head(key: &DiskKey, log_id: LogId) -> Self {
        Self::require_head(key, move |head| get_responsible_holder(head).is_none_or(|holder| holder.log_id != log_id))
    }

    /// Requires the version `swap_count` of this host's descriptor, or a later heartbeat.
    pub fn require_active_log(log_id: LogId, swap_count: u64, heartbeats: watch::Receiver<SwapHistory>) -> Self {
        let is_current =
            move |current: &LogDescriptor| current.state == LogState::Active && current.swap_count >= swap_count;
        let precondition = Self::require_descriptor(log_id, is_current);
        Self { swaps: Some(heartbeats), ..precondition }
    }

    pub fn require_recovered_log(log_id: LogId) -> Self {
        Self::require_descriptor(log_id, |descriptor| matches!(descriptor.state, LogState::Recovered(_)))
    }

    /// Returns the boot time from which the age of this validation counts, or `None` if this does not hold in `store`. One
    /// that `is_retry` relies on no request that was sent before `now`.
    pub(super) async fn evaluate(&self, store: &Store, now: Duration, is_retry: bool) -> Option<Duration> {
        let is_recent = |swaps: &SwapHistory| match is_retry {
            true => swaps.sent_at >= now,
            false => swaps.get_validation_time() + VALIDATION_TTL / 2 >= now,
        };
        let wait_for_swap = async { Some(self.swaps.clone()?.wait_for(is_recent).await.ok()?.get_validation_time()) };
        // The caller holds a permit of the DELETE's class, which a read in `Class::Gc` could wait for. With an owner of
        // its own, the read does not expire behind a backlog of operations.
        let read = store.get(Requester { class: Class::Control, owner: 1 }, &self.key, None);
        tokio::select! {
            biased;
            Some(time) = wait_for_swap => Some(time),
            object = read => (self.predicate)(&self.key, &object?).then_some(now),
        }
    }
}

impl StoredHead {
    /// Requires this version, or a later one of its holder.
    pub fn to_precondition(&self) -> Precondition {
        Precondition::require_head_version(&self.key, &self.head, || false)
    }
}

#[test]
fn only_a_run_of_slow_swaps_extends_a_validation() {
    let (mut history, mut now) = (SwapHistory::default(), Duration::ZERO);
    let mut measure_age = |latency_milliseconds| {
        let sent_at = now;
        now += Duration::from_millis(latency_milliseconds);
        history.record_swap(sent_at, now);
        (now - history.get_validation_time()).as_millis()
    };
    assert_eq!([100; SWAP_SAMPLE_COUNT].map(&mut measure_age), [100; SWAP_SAMPLE_COUNT]);
    assert_eq!([3000; SWAP_SAMPLE_COUNT - 1].map(&mut measure_age), [3000; SWAP_SAMPLE_COUNT - 1]);
    assert_eq!([3000, 13_000, 100, 3000].map(&mut measure_age), [1250, 11_250, 100, 3000]);
}
