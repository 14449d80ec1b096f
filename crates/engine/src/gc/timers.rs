//! Measures for how long one version of an object has stayed current, which decides every timeout of GC.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use wakedisk_store::ETag;
use xxhash_rust::xxh3::xxh3_64;

/// Entries of the queue store the result, so it must be the same in every build.
pub(super) fn hash_version(object_key: &str, etag: &ETag) -> u64 {
    xxh3_64(format!("{object_key}{}", etag.0.trim_matches('"')).as_bytes())
}

struct Timer {
    /// As of `observed_at`.
    elapsed: Duration,
    observed_at: Instant,
}

/// The timers that this host has recently observed, by [`hash_version`]. The queue has the others. There is no capacity,
/// because a timer that is evicted between any two observations never expires.
#[derive(Default)]
pub(super) struct VersionTimers(Mutex<FxHashMap<u64, Timer>>);

impl VersionTimers {
    /// Records that the version was current at least `min_elapsed` ago, and returns the time since it is known to have been.
    pub fn observe_version(&self, version_hash: u64, min_elapsed: Duration) -> Duration {
        let (now, mut timers) = (Instant::now(), self.0.lock());
        let timer = timers.entry(version_hash).or_insert(Timer { elapsed: min_elapsed, observed_at: now });
        *timer = Timer { elapsed: min_elapsed.max(timer.elapsed + (now - timer.observed_at)), observed_at: now };
        timer.elapsed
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
        let timers = VersionTimers::default();
        for pass_index in 0..3 {
            let is_running = |version_hash| timers.observe_version(version_hash, Duration::ZERO) == pass_index * MINUTE;
            assert!((0..300_000).all(is_running), "pass_index={pass_index}");
            timers.remove_idle_timers(Duration::ZERO);
            tokio::time::advance(MINUTE).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn restarts_for_another_version_and_removes_idle_timers() {
        let timers = VersionTimers::default();
        let observe =
            |key, etag: &str| timers.observe_version(hash_version(key, &ETag(etag.to_owned())), Duration::ZERO);
        for key in ["changed", "unchanged", "purged"] {
            observe(key, "1");
        }
        tokio::time::advance(2 * MINUTE).await;
        assert_eq!(observe("changed", "2"), Duration::ZERO);
        assert_eq!(observe("unchanged", "\"1\""), 2 * MINUTE);
        timers.remove_idle_timers(MINUTE);
        assert_eq!(timers.0.lock().len(), 2);
    }
}
