//! Detects from the amount of queued prefetch that the host is congested, or in a mass wake.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::util::rate_meter::RateMeter;

/// Read-around may fill the backlog up to this size plus what the host fetches in `DELIVERY_WINDOW`, which is about two
/// round trips. It thus widens on a fast link, and queues little on a slow one. See `journal/mass-wake.md`.
const MIN_BACKLOG_LIMIT: u64 = 96 << 20;
const MAX_BACKLOG_LIMIT: u64 = 512 << 20;
const DELIVERY_WINDOW: Duration = Duration::from_millis(300);
/// A backlog above this is a mass wake. Rewrites wait for `MASS_WAKE_COOLDOWN` after it, since other hosts are probably
/// in one too, and the guests are still starting.
const MASS_WAKE_BACKLOG: u64 = 1 << 30;
const MASS_WAKE_COOLDOWN: Duration = Duration::from_secs(30);

/// The uncompressed bytes of history and read-around.
#[derive(Default)]
struct ByteCounts {
    /// Planned, and not yet cached.
    queued: AtomicU64,
    finished: AtomicU64,
}

pub(crate) struct Backlog {
    bytes: Arc<ByteCounts>,
    delivery_rate: Mutex<RateMeter>,
    /// When the cooldown of the last mass wake ends.
    idle_from: Mutex<Instant>,
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            bytes: Arc::default(),
            delivery_rate: RateMeter::new(DELIVERY_WINDOW, 0).into(),
            idle_from: Instant::now().into(),
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.bytes.queued.load(Relaxed)
    }

    pub fn is_idle(&self) -> bool {
        self.bytes.queued.load(Relaxed) == 0 && Instant::now() >= *self.idle_from.lock()
    }

    pub fn charge_bytes(&self, byte_count: u64) -> BacklogCharge {
        if self.bytes.queued.fetch_add(byte_count, Relaxed) > MASS_WAKE_BACKLOG {
            *self.idle_from.lock() = Instant::now() + MASS_WAKE_COOLDOWN;
        }
        BacklogCharge(self.bytes.clone(), byte_count)
    }

    /// Returns the bytes that read-around may add to the backlog. It is negative while the host is congested.
    pub fn get_spare_size(&self) -> i64 {
        let mut meter = self.delivery_rate.lock();
        let delivered_bytes = meter.update_rate(self.bytes.finished.load(Relaxed)) * DELIVERY_WINDOW.as_secs_f64();
        let limit = MAX_BACKLOG_LIMIT.min(MIN_BACKLOG_LIMIT.saturating_add(delivered_bytes.saturating_as()));
        limit.cast_signed() - self.get_byte_count().cast_signed()
    }
}

/// Counts bytes as backlog until it is dropped.
pub(crate) struct BacklogCharge(Arc<ByteCounts>, u64);

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.0.queued.fetch_sub(self.1, Relaxed);
        self.0.finished.fetch_add(self.1, Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn stays_busy_for_the_cooldown_of_a_mass_wake_only() {
    let backlog = Backlog::new();
    for (disk_count, is_idle_afterwards) in [(2, true), (100, false)] {
        let charges: Vec<_> = (0..disk_count).map(|_| backlog.charge_bytes(100 << 20)).collect();
        assert!(!backlog.is_idle());
        drop(charges);
        assert_eq!(backlog.is_idle(), is_idle_afterwards, "disk_count={disk_count}");
    }
    tokio::time::advance(MASS_WAKE_COOLDOWN).await;
    assert!(backlog.is_idle());
}

#[tokio::test(start_paused = true)]
async fn spare_size_follows_the_delivery_rate() {
    for (mebibytes_per_second, expected_mebibytes) in [(0, 96..97), (200, 140..170), (5000, 512..513)] {
        let backlog = Backlog::new();
        for _ in 0..200 {
            drop(backlog.charge_bytes((mebibytes_per_second << 20) / 100));
            tokio::time::advance(Duration::from_millis(10)).await;
            backlog.get_spare_size();
        }
        let spare_size = backlog.get_spare_size();
        assert!(expected_mebibytes.contains(&(spare_size >> 20)), "spare_size={spare_size}");
        let _charge = backlog.charge_bytes(1 << 30);
        assert_eq!(backlog.get_spare_size(), spare_size - (1 << 30));
    }
}
