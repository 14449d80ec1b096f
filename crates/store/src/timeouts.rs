//! Chooses how long a request may go without progress. See `journal/bugs/k200-slow-uploads-time-out.md`.

use std::time::Duration;

use az::SaturatingAs;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Method;

/// Counts from a request's latest progress, so a slow link fails no request.
const BASE_TIMEOUT: Duration = Duration::from_secs(4);
/// A request is given one more second for each of these bytes, since a proxy that buffers them hides their progress.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_MULTIPLIER: u32 = 4;
const LARGE_PUT_BYTES: u64 = 1 << 20;
/// A request is slow if it takes this fraction of its shortest timeout.
const SLOW_FRACTION: f64 = 0.5;
/// After so many slow PUTs in a row, the link is slow. Fewer can be stragglers of the store.
const SLOW_PUT_COUNT: u32 = 2;
/// After so many slow responses to small requests in a row, the store is slow.
const SLOW_RESPONSE_COUNT: u32 = 4;

fn get_shortest_timeout(byte_count: u64) -> Duration {
    BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND)
}

/// What the slowest link that the timeouts allow for carries within the longest one.
const MAX_REPEATED_BYTES: u64 = BASE_TIMEOUT.as_secs() * MAX_MULTIPLIER as u64 * MIN_BYTES_PER_SECOND;

/// Bounds the bytes in flight of the GETs that have timed out. Concurrent responses share the link, so behind a proxy that
/// hides their progress, all would otherwise time out together again.
pub(crate) struct RepeatedDownloads(Semaphore);

impl Default for RepeatedDownloads {
    fn default() -> Self {
        Self(Semaphore::new(MAX_REPEATED_BYTES.saturating_as()))
    }
}

impl RepeatedDownloads {
    pub async fn acquire_permit(&self, byte_count: u64) -> SemaphorePermit<'_> {
        let permit = self.0.acquire_many(byte_count.min(MAX_REPEATED_BYTES).saturating_as()).await;
        permit.expect("the semaphore is never closed")
    }
}

#[derive(Default)]
pub(crate) struct Timeouts {
    /// How many of the latest successful large PUTs in a row were slow.
    slow_put_count: u32,
    /// The same for the definite responses to smaller requests.
    slow_response_count: u32,
}

impl Timeouts {
    /// Notes a successful PUT.
    pub fn record_put(&mut self, byte_count: u64, latency: Duration) {
        if byte_count >= LARGE_PUT_BYTES {
            let is_slow = latency.div_duration_f64(get_shortest_timeout(byte_count)) >= SLOW_FRACTION;
            self.slow_put_count = if is_slow { self.slow_put_count.saturating_add(1) } else { 0 };
        }
    }

    /// Notes a definite response.
    pub fn record_response(&mut self, byte_count: u64, latency: Duration) {
        if byte_count < LARGE_PUT_BYTES {
            let is_slow = latency.div_duration_f64(BASE_TIMEOUT) >= SLOW_FRACTION;
            self.slow_response_count = if is_slow { self.slow_response_count.saturating_add(1) } else { 0 };
        }
    }

    /// Does not grow with the attempts: after an outage, a heartbeat must get through before the peers that saw the store
    /// return declare this host dead. On a slow store it is the longest timeout, or no heartbeat would truncate the log.
    pub fn choose_heartbeat_timeout(&self, byte_count: u64) -> Duration {
        let multiplier = if self.slow_response_count >= SLOW_RESPONSE_COUNT { MAX_MULTIPLIER } else { 1 };
        get_shortest_timeout(byte_count) * multiplier
    }

    /// On a slow link, a large PUT starts with the longest timeout: its shorter attempts would only fill the link.
    pub fn choose_timeout(&self, method: Method, byte_count: u64, attempt: u32) -> Duration {
        let is_slow = method == Method::Put && byte_count >= LARGE_PUT_BYTES && self.slow_put_count >= SLOW_PUT_COUNT;
        let multiplier = if is_slow { MAX_MULTIPLIER } else { attempt.saturating_add(1).min(MAX_MULTIPLIER) };
        get_shortest_timeout(byte_count) * multiplier
    }
}
