//! A moving average of how fast a counter grows.

use std::time::Duration;

use tokio::time::Instant;

pub(crate) struct RateMeter {
    time_constant: Duration,
    rate: f64,
    count: u64,
    updated_at: Instant,
}

impl RateMeter {
    pub fn new(time_constant: Duration, count: u64) -> Self {
        Self { time_constant, rate: 0.0, count, updated_at: Instant::now() }
    }

    /// Takes the counter's current value, and returns its growth per second.
    pub fn update_rate(&mut self, count: u64) -> f64 {
        let elapsed = self.updated_at.elapsed();
        if elapsed >= self.time_constant / 64 {
            let weight = 1.0 - (-elapsed.div_duration_f64(self.time_constant)).exp();
            self.rate += weight * ((count - self.count) as f64 / elapsed.as_secs_f64() - self.rate);
            (self.count, self.updated_at) = (count, self.updated_at + elapsed);
        }
        self.rate
    }
}
