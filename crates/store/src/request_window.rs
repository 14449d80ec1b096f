//! Limits the requests in flight of a class that a user waits for, while the store throttles. See `journal/bursts.md`.
//!
//! A burst of wakes, sleeps or takeovers has hundreds of requests on each host. Their backoff alone leaves most requests
//! refused, which includes the heartbeats and checkpoints of every host that shares the store.

use std::time::Duration;

use az::SaturatingAs;
use tokio::time::Instant;

/// A store that refuses a fixed fraction of the requests, whatever their rate, holds the window at this size.
const MIN_SIZE: f64 = 8.0;
/// The window exists once this fraction of the recent responses were 503, so sporadic ones limit nothing.
const MIN_THROTTLED_FRACTION: f64 = 0.15;
/// A 503 subtracts 1, and any other response adds this plus `1 / size`. The size is thus stable while 5 to 15% of the
/// requests are refused, and a host with a smaller window tolerates more, so hosts converge on equal windows.
pub(crate) const CONTROL_INCREASE: f64 = 0.05;
/// Stable at 17 to 25%. That shrinks the control windows of all hosts, which leaves their share to those that recover.
pub(crate) const RECOVERY_INCREASE: f64 = 0.2;
/// The window ends this long after the last 503.
const RETENTION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct RequestWindow {
    /// With the time of the last 503.
    size: Option<(f64, Instant)>,
}

impl RequestWindow {
    fn get_current_size(&self) -> Option<(f64, Instant)> {
        self.size.filter(|(_, throttled_at)| throttled_at.elapsed() < RETENTION)
    }

    /// Returns the most requests that may be in flight.
    pub fn get_limit(&self) -> usize {
        self.get_current_size().map_or(usize::MAX, |(size, _)| size.saturating_as())
    }

    /// `increase` is [`CONTROL_INCREASE`] or [`RECOVERY_INCREASE`].
    pub fn record_success(&mut self, increase: f64) {
        self.size = self.get_current_size().map(|(size, time)| (size + increase + size.recip(), time));
    }

    /// `running_count` requests of the class are in flight, and `throttled_fraction` of the recent responses were 503.
    pub fn record_refusal(&mut self, running_count: usize, throttled_fraction: f64) {
        let is_overloaded = throttled_fraction > MIN_THROTTLED_FRACTION;
        let limits = [self.get_current_size().map(|(size, _)| size), is_overloaded.then_some(running_count as f64)];
        let size = limits.into_iter().flatten().reduce(f64::min);
        self.size = size.map(|size| ((size - 1.0).max(MIN_SIZE), Instant::now()));
    }
}
