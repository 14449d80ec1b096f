//! Leaves a store's scarce writes to others, by postponing the checkpoints that neither memory nor the log's bound needs.
//! See `journal/memory-compression.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use wakedisk_store::{Class, Method, Store};

use crate::util::rate_meter::RateMeter;

/// The store is short of writes while it refuses more than this fraction of the recent PUTs.
const MAX_THROTTLED_FRACTION: f64 = 0.05;
const TIME_CONSTANT: Duration = Duration::from_secs(1);
const MAX_POSTPONEMENT: Duration = Duration::from_secs(30);
/// A postponement shrinks this many times more slowly than it grew, so checkpoints catch up at 1.25 times their rate.
const CATCH_UP_DIVISOR: u32 = 4;

/// The throttle factor cannot serve as this: it rises slowly on a host that sends few requests, and lasts for a minute.
pub(crate) struct WriteShortageDetector {
    puts: RateMeter,
    throttled_puts: RateMeter,
}

impl WriteShortageDetector {
    pub fn new() -> Self {
        Self { puts: RateMeter::new(TIME_CONSTANT, 0), throttled_puts: RateMeter::new(TIME_CONSTANT, 0) }
    }

    pub fn detect_shortage(&mut self, store: &Store) -> bool {
        let counters = Class::ALL.map(|class| store.get_counters(class, Method::Put));
        let put_count = counters.iter().map(|counters| counters.request_count.load(Relaxed)).sum();
        let throttled_count = counters.iter().map(|counters| counters.throttled_count.load(Relaxed)).sum();
        self.throttled_puts.update_rate(throttled_count) > MAX_THROTTLED_FRACTION * self.puts.update_rate(put_count)
    }
}

/// The time by which checkpoints are behind their schedule.
#[derive(Default)]
pub(crate) struct Postponement(Duration);

impl Postponement {
    pub fn get_duration(&self) -> Duration {
        self.0
    }

    /// Returns whether the checkpoints of this `tick` are postponed. The log has room for a postponement of `limit`.
    pub fn advance_time(&mut self, tick: Duration, should_yield: bool, limit: Duration) -> bool {
        let is_postponed = should_yield && self.0 + tick <= limit.min(MAX_POSTPONEMENT);
        self.0 = match should_yield {
            _ if is_postponed => self.0 + tick,
            _ if self.0 > limit => self.0.saturating_sub(tick),
            true => self.0,
            false => self.0.saturating_sub(tick / CATCH_UP_DIVISOR),
        };
        is_postponed
    }
}
