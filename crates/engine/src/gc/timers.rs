//! Measures for how long one version of an object has stayed current, which decides every timeout of GC.

use std::hash::Hash;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use wakedisk_store::ETag;

use super::compute_hash;

struct Timer {
    etag_hash: u64,
    started_at: Instant,
    observed_at: Instant,
}

/// One timer of 48 bytes for each object that waits for a timeout, by the hash of its id. There is no capacity, because
/// a timer that is evicted in every pass never expires.
#[derive(Default)]
pub(super) struct VersionTimers(Mutex<FxHashMap<u64, Timer>>);

impl VersionTimers {
    /// Records that `object_id` has the version `etag`, and returns the time since that was first recorded.
    pub fn observe_version(&self, object_id: impl Hash, etag: &ETag) -> Duration {
        let (etag_hash, now, mut timers) = (compute_hash(etag), Instant::now(), self.0.lock());
        let timer =
            timers.entry(compute_hash(object_id)).or_insert(Timer { etag_hash, started_at: now, observed_at: now });
        if timer.etag_hash != etag_hash {
            (timer.etag_hash, timer.started_at) = (etag_hash, now);
        }
        timer.observed_at = now;
        now - timer.started_at
    }

    /// Removes the timers that have not been observed for longer than `max_idle_duration`.
    pub fn remove_idle_timers(&self, max_idle_duration: Duration) {
        let (now, mut timers) = (Instant::now(), self.0.lock());
        timers.retain(|_, timer| now - timer.observed_at <= max_idle_duration);
        timers.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[tokio::test(start_paused = true)]
    async fn keeps_every_timer_that_a_pass_observes() {
        let (timers, etag) = (VersionTimers::default(), ETag("version".to_owned()));
        for pass_index in 0..3 {
            let is_running = |object_id| timers.observe_version(object_id, &etag) == pass_index * MINUTE;
            assert!((0..300_000_u32).all(is_running), "pass_index={pass_index}");
            timers.remove_idle_timers(Duration::ZERO);
            tokio::time::advance(MINUTE).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn restarts_for_another_version_and_removes_idle_timers() {
        let (timers, [first, second]) = (VersionTimers::default(), ["1", "2"].map(|text| ETag(text.to_owned())));
        for object_id in ["changed", "unchanged", "purged"] {
            timers.observe_version(object_id, &first);
        }
        tokio::time::advance(2 * MINUTE).await;
        assert_eq!(timers.observe_version("changed", &second), Duration::ZERO);
        assert_eq!(timers.observe_version("unchanged", &first), 2 * MINUTE);
        timers.remove_idle_timers(MINUTE);
        assert_eq!(timers.0.lock().len(), 2);
    }
}
