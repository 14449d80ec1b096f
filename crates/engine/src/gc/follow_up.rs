//! What an examination leaves for a later one, and its entry in the queue.

use std::collections::BTreeMap;
use std::time::Duration;

use wakedisk_format::{GcEntry, GcTimer};
use wakedisk_store::ETag;

use super::timers::hash_version;
use super::{Collector, GcContext};
use crate::bucket::add_duration;

/// The delay doubles with each failure. The audit repeats an examination that has failed this often.
const MAX_FAILURE_COUNT: u32 = 8;

#[derive(Debug)]
struct PendingTimer {
    elapsed: Duration,
    timeout: Duration,
}

#[derive(Debug, Default)]
pub(super) struct FollowUp {
    /// By [`hash_version`].
    timers: BTreeMap<u64, PendingTimer>,
    /// Work remains for the next pass interval, or a timer's object may get another version.
    pub is_pending: bool,
    /// The examination has failed, or another swap has preempted it.
    pub has_failed: bool,
    /// The Unix second at which the disk's next snapshot expires.
    pub next_expiry: Option<u64>,
}

impl FollowUp {
    pub fn is_empty(&self) -> bool {
        self.timers.is_empty() && !self.is_pending && !self.has_failed && self.next_expiry.is_none()
    }
}

impl GcContext<'_> {
    pub(super) fn update_follow_up(self, update: impl FnOnce(&mut FollowUp)) {
        self.follow_up.inspect(|follow_up| update(&mut follow_up.lock()));
    }

    /// Returns whether the version `etag` of `object_key` has been current for `timeout`. If not, the examination is
    /// repeated when it has. Rule `MeasureRetentionPerVersion`.
    pub(super) fn has_expired(self, object_key: &str, etag: &ETag, timeout: Duration) -> bool {
        let version_hash = hash_version(object_key, etag);
        let elapsed = self.collector.state.timers.observe_version(version_hash, Duration::ZERO);
        if elapsed < timeout {
            self.update_follow_up(|follow_up| {
                _ = follow_up.timers.insert(version_hash, PendingTimer { elapsed, timeout })
            });
        }
        elapsed >= timeout
    }

    /// Like [`Self::has_expired`], for an operation that shows its progress by new versions.
    pub(super) fn is_abandoned(self, object_key: &str, etag: &ETag) -> bool {
        let is_abandoned = self.has_expired(object_key, etag, self.collector.config.gc.grace_period);
        self.update_follow_up(|follow_up| follow_up.is_pending |= !is_abandoned);
        is_abandoned
    }
}

impl Collector {
    /// Makes the timers of `entries`, which have just been read, known to [`GcContext::has_expired`].
    pub(super) async fn restore_timers(&self, entries: &[GcEntry]) {
        let timers = Vec::from_iter(entries.iter().flat_map(|entry| &entry.timers));
        if !timers.is_empty() {
            // An earlier reading can be from before a restore of the bucket, and so be ahead of the clock.
            let reading = self.queue.clock.read_clock().await;
            for (timer, elapsed) in timers.into_iter().filter_map(|timer| Some((timer, reading.get_elapsed(timer)?))) {
                self.state.timers.observe_version(timer.version_hash, elapsed);
            }
        }
    }

    /// Defers the entry that replaces `previous`, whose examination has left `follow_up`.
    pub(super) async fn defer_follow_up(&self, previous: &GcEntry, follow_up: FollowUp) {
        let pass_interval = self.config.gc.pass_interval;
        let (label_entries, tenant) = (previous.label_entries.clone(), previous.tenant.clone());
        let mut entry =
            GcEntry { key: previous.key.clone(), pin: previous.pin, label_entries, tenant, ..GcEntry::default() };
        let mut delays = Vec::from_iter(follow_up.is_pending.then_some(pass_interval));
        if follow_up.has_failed && previous.failure_count < MAX_FAILURE_COUNT {
            delays.push(pass_interval.saturating_mul(1 << previous.failure_count));
            (entry.failure_count, entry.timers) = (previous.failure_count + 1, previous.timers.clone());
        }
        for (version_hash, PendingTimer { elapsed, timeout }) in follow_up.timers {
            let reading = self.queue.clock.get_reading().await;
            let stored_timers = previous
                .timers
                .iter()
                .filter(|timer| timer.version_hash == version_hash && reading.is_comparable(timer));
            let select_earlier =
                |left: GcTimer, right: &GcTimer| std::cmp::min_by_key(left, *right, |timer| timer.started_at);
            let timer = stored_timers.fold(reading.start_timer(version_hash, elapsed), select_earlier);
            delays.push(Duration::from_millis(
                add_duration(timer.started_at, timeout).saturating_sub(reading.get_time()),
            ));
            entry.timers.retain(|timer| timer.version_hash != version_hash);
            entry.timers.push(timer);
        }
        if let Some(expires_at) = follow_up.next_expiry {
            entry.expires_at = delays.is_empty().then_some(expires_at);
            let delay = Duration::from_secs(expires_at).saturating_sub(self.environment.get_unix_time());
            // A snapshot that is due may still wait for GC's clock.
            delays.extend(Some(delay).filter(|delay| !delay.is_zero() || !follow_up.is_pending));
        }
        if let Some(delay) = delays.into_iter().min() {
            self.queue.defer_entry(entry, delay);
        }
    }
}
