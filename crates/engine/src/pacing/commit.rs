//! Decides when a commit object is worth a request, and how many copies it carries.

use std::time::Duration;

/// An object that gains this much needs no saved requests. See `journal/commit-pacing.md`.
const FULL_GAIN: f64 = 100.0;
/// The further saved requests that an object needs for each factor of e by which it gains less.
const RESERVE_SLOPE: f64 = 4.0;
pub(crate) const MAX_RESERVE: f64 = 28.0;

/// Returns how many requests must be unspent before an object with `gain` is sent. Scarce requests thus go to the
/// objects that many flushes share, and the balance settles wherever the load spends exactly the budget.
pub(crate) fn get_required_requests(gain: f64) -> f64 {
    (RESERVE_SLOPE * (FULL_GAIN / gain).ln()).clamp(1.0, MAX_RESERVE + 1.0)
}

/// Scales copies down when they fill the host's network link. A queue on the link delays every request, so it
/// shows in the *fastest* of several, which the store's own tail latency does not.
///
/// An overloaded part of the store instead holds up a few requests for long, and would end up with every lane.
pub(crate) struct CongestionControl {
    pub copy_scale: f64,
    pub overdue_lane_count: usize,
    max_overdue_lane_count: usize,
    base_latency: Duration,
    window_minimum: Duration,
    window_count: u32,
}

impl CongestionControl {
    const WINDOW_SIZE: u32 = 16;
    const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(90);
    /// Lets the base follow a store that has become slower permanently.
    const BASE_DRIFT: Duration = Duration::from_micros(500);

    pub const OVERDUE_LATENCY: Duration = Duration::from_secs(1);

    pub fn new(lane_count: usize) -> Self {
        Self {
            copy_scale: 1.0,
            overdue_lane_count: 0,
            max_overdue_lane_count: lane_count.div_ceil(8),
            base_latency: Duration::MAX,
            window_minimum: Duration::MAX,
            window_count: 0,
        }
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.window_minimum = self.window_minimum.min(latency);
        self.window_count += 1;
        if self.window_count == Self::WINDOW_SIZE {
            self.base_latency = self.base_latency.saturating_add(Self::BASE_DRIFT).min(self.window_minimum);
            let is_congested = self.window_minimum > self.base_latency + Self::MAX_QUEUEING_DELAY
                || self.overdue_lane_count > self.max_overdue_lane_count;
            self.copy_scale = if is_congested { self.copy_scale * 0.7 } else { (self.copy_scale + 0.02).min(1.0) };
            (self.window_minimum, self.window_count) = (Duration::MAX, 0);
        }
    }
}
