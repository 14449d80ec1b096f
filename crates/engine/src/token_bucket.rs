//! A rate limiter.

use std::time::Duration;

use tokio::time::Instant;

pub(crate) struct TokenBucket {
    tokens_per_second: f64,
    capacity: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    pub fn new(tokens_per_second: f64, capacity: f64) -> Self {
        Self { tokens_per_second, capacity, tokens: capacity, updated_at: Instant::now() }
    }

    /// Takes `count` tokens, or returns how long it will be until they are available.
    pub fn try_take(&mut self, count: f64) -> Result<(), Duration> {
        let now = Instant::now();
        self.tokens = (self.tokens + (now - self.updated_at).as_secs_f64() * self.tokens_per_second).min(self.capacity);
        self.updated_at = now;
        if self.tokens < count {
            let wait = Duration::from_secs_f64((count - self.tokens) / self.tokens_per_second);
            return Err(wait.max(Duration::from_micros(1)));
        }
        self.tokens -= count;
        Ok(())
    }
}
