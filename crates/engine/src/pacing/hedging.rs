//! The host's budget for hedged reads and writes.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use az::SaturatingAs;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use wakedisk_format::PackId;
use wakedisk_format::keys::format_pack_key;
use wakedisk_store::{Class, Direction, Requester, Store};

use super::backlog::Backlog;
use super::window::PrefetchWindow;
use crate::config::EngineConfig;
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::token_bucket::TokenBucket;

/// Larger reads are limited by bandwidth, which hedging wastes.
pub(crate) const MAX_HEDGED_BYTES: u64 = 512 << 10;
/// Bounds the additional requests of a whole host, so that hedging cannot overload a busy store.
const HEDGES_PER_SECOND: f64 = 150.0;
const MAX_HEDGE_BURST: f64 = 600.0;
/// A wake reads its metadata in three round trips with many requests each, whereas a cold start waits for dozens of
/// frames one after another. Further copies are therefore left to those.
pub(crate) const MAX_METADATA_COPY_COUNT: usize = 6;
/// A smaller prefetch window shows that the link is nearly full, and reduces the hedging budget in proportion.
const MIN_UNCONGESTED_WINDOW: f64 = (48 << 20) as f64;
/// The further copies of small reads of metadata that each fork and wake earns, so that their cost follows the starts.
const CREDIT_PER_START: usize = 32;
const MAX_START_CREDIT: usize = 600;
const MAX_CREDITED_BYTES: u64 = 64 << 10;
/// Further copies of PUTs. Each `BYTES_PER_WRITE_TOKEN` count as another.
const WRITE_HEDGES_PER_SECOND: f64 = 750.0;
const MAX_WRITE_HEDGE_BURST: f64 = 600.0;
const BYTES_PER_WRITE_TOKEN: f64 = (64 << 10) as f64;
const MAX_HEDGED_WRITE_BYTES: u64 = 256 << 10;
/// The further copies per second that all hosts together send to one directory: under half of S3's limits for a prefix.
const DIRECTORY_READ_HEDGES_PER_SECOND: f64 = 2000.0;
const DIRECTORY_WRITE_HEDGES_PER_SECOND: f64 = 1000.0;
/// Suffices for one operation.
const DIRECTORY_HEDGE_BURST: f64 = 24.0;
const MAX_DIRECTORY_COUNT: u64 = 1024;

pub(crate) struct HedgeBudget {
    store: Arc<Store>,
    window: Arc<PrefetchWindow>,
    backlog: Backlog,
    hedge_count: usize,
    hedges: Mutex<TokenBucket>,
    start_credit: AtomicUsize,
    write_hedge_count: usize,
    write_hedges: Mutex<TokenBucket>,
    host_count: AtomicUsize,
    /// By the hash of a directory and a direction.
    directory_hedges: BoundedMap<u64, TokenBucket>,
}

impl HedgeBudget {
    pub fn new(config: &EngineConfig, store: Arc<Store>, window: Arc<PrefetchWindow>, backlog: Backlog) -> Arc<Self> {
        Arc::new(Self {
            store,
            window,
            backlog,
            hedge_count: config.read_hedge_count,
            hedges: Mutex::new(TokenBucket::new(HEDGES_PER_SECOND, MAX_HEDGE_BURST)),
            start_credit: AtomicUsize::new(0),
            write_hedge_count: config.write_hedge_count,
            write_hedges: Mutex::new(TokenBucket::new(WRITE_HEDGES_PER_SECOND, MAX_WRITE_HEDGE_BURST)),
            host_count: AtomicUsize::new(1),
            directory_hedges: create_bounded_map(MAX_DIRECTORY_COUNT),
        })
    }

    pub fn set_host_count(&self, host_count: usize) {
        self.host_count.store(host_count.max(1), Relaxed);
    }

    pub fn get_host_count(&self) -> usize {
        self.host_count.load(Relaxed)
    }

    pub fn add_start_credit(&self) {
        _ = self
            .start_credit
            .fetch_update(Relaxed, Relaxed, |credit| Some(MAX_START_CREDIT.min(credit + CREDIT_PER_START)));
    }

    /// Returns how many identical requests to send for a read of `byte_count` bytes. The count falls as the host's
    /// budget runs low, and while the store throttles reads.
    pub fn choose_copy_count(&self, class: Class, byte_count: u64) -> usize {
        self.take_metadata_copies(class, byte_count, self.hedge_count.min(MAX_METADATA_COPY_COUNT))
    }

    /// Like [`Self::choose_copy_count`], for at most `max_count` reads of the small object at `key`, which all hosts may be reading at once.
    pub fn choose_shared_copy_count(&self, class: Class, key: &str, max_count: usize) -> usize {
        if !is_urgent(class) {
            return 1;
        }
        let max_count = self.take_directory_copies(key, Direction::Read, max_count.min(self.hedge_count));
        self.take_metadata_copies(class, 0, max_count)
    }

    /// Returns how many identical PUTs to send for writing `byte_count` bytes to `key`.
    pub fn choose_write_copy_count(&self, class: Class, key: &str, byte_count: u64) -> usize {
        self.take_write_copies(class, key, byte_count, self.write_hedge_count)
    }

    /// Like [`Self::choose_write_copy_count`], with one more copy, for the three consecutive PUTs that create a fork.
    pub fn choose_creation_copy_count(&self, class: Class, key: &str, byte_count: u64) -> usize {
        self.take_write_copies(class, key, byte_count, self.write_hedge_count + usize::from(self.write_hedge_count > 1))
    }

    fn take_write_copies(&self, class: Class, key: &str, byte_count: u64, max_count: usize) -> usize {
        if !class.is_operation() || byte_count > MAX_HEDGED_WRITE_BYTES || !self.store.is_write_hedging_useful() {
            return 1;
        }
        let copy_cost = (1.0 + byte_count as f64 / BYTES_PER_WRITE_TOKEN) * self.get_congestion_factor();
        let max_count = self.take_directory_copies(key, Direction::Write, max_count);
        take_whole_copies(&mut self.write_hedges.lock(), max_count, copy_cost)
    }

    /// Returns at most `max_count`, within this host's share of the limit for the directory of `key`.
    fn take_directory_copies(&self, key: &str, direction: Direction, max_count: usize) -> usize {
        let total_rate = match direction {
            Direction::Read => DIRECTORY_READ_HEDGES_PER_SECOND,
            Direction::Write => DIRECTORY_WRITE_HEDGES_PER_SECOND,
        };
        let rate = total_rate / self.host_count.load(Relaxed) as f64;
        let hash = FxBuildHasher.hash_one((key.rsplit_once('/').map(|(directory, _)| directory), direction as u8));
        let mut directories = self.directory_hedges.lock();
        let bucket = directories.remove(&hash).map(|(_, bucket)| bucket);
        let mut bucket = bucket.unwrap_or_else(|| TokenBucket::new(rate, DIRECTORY_HEDGE_BURST));
        bucket.set_rate(rate);
        let copy_count = take_whole_copies(&mut bucket, max_count, 1.0);
        directories.insert(hash, bucket);
        copy_count
    }

    fn take_metadata_copies(&self, class: Class, byte_count: u64, max_count: usize) -> usize {
        let take_credit = |credit: usize| credit.checked_sub(max_count.saturating_sub(1));
        let is_credited = is_urgent(class)
            && byte_count <= MAX_CREDITED_BYTES
            && self.store.get_throttle_factor(Direction::Read) <= 1.0
            && self.start_credit.fetch_update(Relaxed, Relaxed, take_credit).is_ok();
        if is_credited { max_count.max(1) } else { self.take_copies(class, byte_count, max_count) }
    }

    fn get_congestion_factor(&self) -> f64 {
        (MIN_UNCONGESTED_WINDOW / self.window.get_limit() as f64).max(1.0)
    }

    /// Like [`Self::choose_copy_count`], for the frames of a guest's read. On a slow link, further copies would
    /// delay the prefetch by more than they gain.
    pub fn choose_frame_copy_count(&self, class: Class, byte_count: u64) -> usize {
        match self.backlog.is_link_slow() {
            true => self.choose_copy_count(class, byte_count),
            false => self.take_copies(class, byte_count, self.hedge_count),
        }
    }

    fn take_copies(&self, class: Class, byte_count: u64, max_count: usize) -> usize {
        if !is_urgent(class) || byte_count > MAX_HEDGED_BYTES {
            return 1;
        }
        let copy_cost = self.get_congestion_factor();
        let mut hedges = self.hedges.lock();
        let share = (hedges.get_token_count() / (MAX_HEDGE_BURST / 2.0)).clamp(0.0, 1.0);
        let throttle_factor = self.store.get_throttle_factor(Direction::Read);
        let extra_count = (max_count.saturating_sub(1) as f64 * share / throttle_factor).round();
        hedges.take(extra_count * copy_cost);
        1 + extra_count.saturating_as::<usize>()
    }

    /// Overtaking a prefetch is a form of hedging, with the same conditions and budget. While GETs are scarce, a read must
    /// not spend one on a frame of `pack` when the prefetch gets a whole range for it.
    pub fn may_overtake_prefetch(&self, requester: Requester, pack: PackId) -> bool {
        self.store.is_hedged(requester, Direction::Read, &format_pack_key(pack), self.hedge_count)
            && self.hedges.lock().get_token_count() >= MAX_HEDGE_BURST / 4.0
    }
}

/// Returns 1 plus the further copies, of at most `max_count` in all, for which `bucket` has `copy_cost` tokens each.
fn take_whole_copies(bucket: &mut TokenBucket, max_count: usize, copy_cost: f64) -> usize {
    let extra_count = (bucket.get_token_count() / copy_cost).saturating_as::<usize>().min(max_count.saturating_sub(1));
    bucket.take(extra_count as f64 * copy_cost);
    1 + extra_count
}

pub(crate) fn is_urgent(class: Class) -> bool {
    class == Class::DemandRead || class.is_operation()
}
