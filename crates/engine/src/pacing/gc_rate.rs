//! GC's rate limit.

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use crate::error::Result;
use crate::util::token_bucket::TokenBucket;

/// Every deleted key counts against its partition's write rate, so a larger request could get commits throttled.
const MAX_BATCH_SIZE: usize = 100;
/// Every host lists all heads. This cost keeps its request rate low, and independent of the fleet's size.
pub(crate) const HEAD_PAGE_COST: usize = 100;

/// Each priority has its own queue, so that a backlog of sleeping disks does not delay the awake ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum GcPriority {
    Awake,
    Sleeping,
}

pub(crate) struct RateLimiter {
    batch_size: usize,
    bucket: Mutex<TokenBucket>,
    queues: [AsyncMutex<()>; 2],
}

/// The limiter and the queue to which a collection charges its requests.
#[derive(Clone, Copy)]
pub(crate) struct RateLimit<'a> {
    pub limiter: &'a RateLimiter,
    pub priority: GcPriority,
}

impl RateLimiter {
    pub fn new(rate: f64) -> Self {
        let batch_size = rate.saturating_as::<usize>().clamp(1, MAX_BATCH_SIZE);
        let capacity = (rate / 10.0).max(2.0 * batch_size as f64);
        Self { batch_size, bucket: Mutex::new(TokenBucket::new(rate, capacity)), queues: Default::default() }
    }

    /// Returns the most keys to delete in one request.
    pub fn get_batch_size(&self) -> usize {
        self.batch_size
    }

    pub async fn take_tokens(&self, priority: GcPriority, mut count: usize) {
        while count > 0 {
            let _turn = self.queues[priority as usize].lock().await;
            let part = count.min(self.batch_size);
            while let Err(delay) = self.try_take(part) {
                tokio::time::sleep(delay).await;
            }
            count -= part;
        }
    }

    fn try_take(&self, count: usize) -> Result<(), std::time::Duration> {
        self.bucket.lock().try_take(count as f64)
    }
}
