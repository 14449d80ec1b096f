//! Paces all deletions of a host. See `journal/throttling.md`.
//!
//! Every deleted key counts against the store's write limit. While the store throttles, deletions follow the rate at
//! which this host creates objects: any slower and garbage grows without bound, any faster and flushes lose requests
//! that they need. A backlog gets a small fraction, and the *backlog rate*, which grows while the store does not throttle.

use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;
use wakedisk_store::{Direction, MAX_KEYS_PER_REQUEST, Store};

use super::MIN_THROTTLE_FACTOR;
use super::gc_rate::GcPriority;
use crate::util::rate_meter::RateMeter;
use crate::util::token_bucket::TokenBucket;

/// The excess over one lets deletions catch up.
const KEYS_PER_CREATED_OBJECT: f64 = 1.02;
/// The garbage of sleeping disks gets this many more, which is about a tenth of the host's writes.
const RESERVED_KEYS_PER_CREATED_OBJECT: f64 = 0.2;
const MIN_BACKLOG_RATE: f64 = 2.0;
const MAX_BACKLOG_RATE: f64 = 100_000.0;
/// The backlog rate drops to this as soon as the store throttles.
const MAX_THROTTLED_BACKLOG_RATE: f64 = 200.0;
const BACKLOG_RATE_DOUBLING_SECONDS: f64 = 2.0;
const BACKLOG_RATE_HALVING_SECONDS: f64 = 0.5;
/// One request deletes the keys of this interval. The store refuses all writes until it has absorbed them.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

struct DeletionRate {
    creations: RateMeter,
    backlog_rate: f64,
    updated_at: Instant,
    /// Counts requests, whose size follows the rate.
    batches: TokenBucket,
    /// The keys that only sleeping disks may delete.
    reserved_keys: TokenBucket,
}

impl DeletionRate {
    /// Returns how many keys one request may delete.
    fn update_batch_size(&mut self, store: &Store) -> usize {
        let now = Instant::now();
        let seconds = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let backlog_rate = if store.get_throttle_factor(Direction::Write) > MIN_THROTTLE_FACTOR {
            self.backlog_rate.min(MAX_THROTTLED_BACKLOG_RATE) / (seconds / BACKLOG_RATE_HALVING_SECONDS).exp2()
        } else {
            self.backlog_rate * (seconds / BACKLOG_RATE_DOUBLING_SECONDS).exp2()
        };
        self.backlog_rate = backlog_rate.clamp(MIN_BACKLOG_RATE, MAX_BACKLOG_RATE);
        let creation_rate = self.creations.update_rate(store.get_created_object_count());
        self.reserved_keys.set_rate((RESERVED_KEYS_PER_CREATED_OBJECT * creation_rate).max(MIN_BACKLOG_RATE));
        let rate = KEYS_PER_CREATED_OBJECT * creation_rate + self.backlog_rate;
        let batch_size = (rate * BATCH_INTERVAL.as_secs_f64()).saturating_as::<usize>().clamp(1, MAX_KEYS_PER_REQUEST);
        self.batches.set_rate(rate / batch_size as f64);
        batch_size
    }
}

pub(crate) struct DeletionPacer {
    rate: Mutex<DeletionRate>,
    queues: [AsyncMutex<()>; 2],
}

impl DeletionPacer {
    pub fn new() -> Self {
        let rate = DeletionRate {
            creations: RateMeter::new(Duration::from_secs(2), 0),
            backlog_rate: MAX_BACKLOG_RATE,
            updated_at: Instant::now(),
            batches: TokenBucket::new(1.0, 2.0),
            reserved_keys: TokenBucket::new(MIN_BACKLOG_RATE, 2.0),
        };
        Self { rate: Mutex::new(rate), queues: Default::default() }
    }

    /// Waits until some of `key_count` keys may be deleted, and returns how many.
    pub async fn admit_batch(&self, store: &Store, priority: GcPriority, key_count: usize) -> usize {
        // Sleeping disks wait for a fuller bucket, so beyond their reserve they get only what the garbage of awake disks leaves unused.
        let required_tokens = if priority == GcPriority::Sleeping { 1.5 } else { 1.0 };
        let _turn = self.queues[priority as usize].lock().await;
        loop {
            let wait = {
                let mut rate = self.rate.lock();
                let batch_size = rate.update_batch_size(store);
                let Some(wait) = rate.batches.get_wait(required_tokens) else {
                    let admitted_count = key_count.min(batch_size);
                    rate.batches.take(admitted_count as f64 / batch_size as f64);
                    return admitted_count;
                };
                match priority {
                    GcPriority::Awake => wait,
                    GcPriority::Sleeping => match rate.reserved_keys.try_take(1.0) {
                        Ok(()) => return 1,
                        Err(reserve_wait) => wait.min(reserve_wait),
                    },
                }
            };
            tokio::time::sleep(wait).await;
        }
    }
}
