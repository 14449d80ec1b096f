//! GC's rate limit.

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use crate::error::Result;
use crate::util::token_bucket::TokenBucket;

/// Every deleted key counts against its partition's write rate, so a larger request could get commits throttled.
const MAX_BATCH_SIZE: usize = 100;
const MAX_CREDITED_PURGE_COUNT: usize = 32;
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
    /// The operations of one second.
    credit_per_purge: usize,
    /// The reads that need no tokens.
    read_credit: Mutex<usize>,
    /// For each priority, that of whole batches and that of smaller counts, which pass them.
    queues: [[AsyncMutex<()>; 2]; 2],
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
        let (bucket, credit_per_purge) = (Mutex::new(TokenBucket::new(rate, capacity)), rate.saturating_as());
        Self { batch_size, bucket, credit_per_purge, read_credit: Mutex::default(), queues: Default::default() }
    }

    /// Returns the most keys to delete in one request.
    pub fn get_batch_size(&self) -> usize {
        self.batch_size
    }

    /// Allows the reads with which a purge is followed up in its chain or its parent. They are bounded, but many times those
    /// of the purge itself, so at a fixed rate a few chains would leave GC ever further behind.
    pub fn add_read_credit(&self) {
        let mut credit = self.read_credit.lock();
        *credit = credit
            .saturating_add(self.credit_per_purge)
            .min(self.credit_per_purge.saturating_mul(MAX_CREDITED_PURGE_COUNT));
    }

    /// Returns how many of `count` reads the credit does not cover.
    pub fn take_read_credit(&self, count: usize) -> usize {
        let mut credit = self.read_credit.lock();
        let covered_count = count.min(*credit);
        *credit -= covered_count;
        count - covered_count
    }

    pub async fn take_tokens(&self, priority: GcPriority, mut count: usize) {
        let queue = &self.queues[priority as usize][usize::from(count < self.batch_size)];
        while count > 0 {
            let _turn = queue.lock().await;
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
