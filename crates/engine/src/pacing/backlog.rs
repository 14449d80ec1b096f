//! Detects from the amount of queued prefetch that the host is congested, or in a mass wake.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Read-around narrows by one region for each step of the host's backlog above the threshold.
const BACKLOG_THRESHOLD: u64 = 384 << 20;
const BACKLOG_STEP: u64 = 64 << 20;
/// A backlog above this is a mass wake. Rewrites wait for `MASS_WAKE_COOLDOWN` after it, since other hosts are probably
/// in one too, and the guests are still starting.
const MASS_WAKE_BACKLOG: u64 = 1 << 30;
const MASS_WAKE_COOLDOWN: Duration = Duration::from_secs(30);

pub(crate) struct Backlog {
    /// The uncompressed bytes that history and read-around have planned and not yet cached.
    backlog_bytes: Arc<AtomicU64>,
    /// When the cooldown of the last mass wake ends.
    idle_from: Mutex<Instant>,
}

impl Backlog {
    pub fn new() -> Self {
        Self { backlog_bytes: Arc::default(), idle_from: Instant::now().into() }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.backlog_bytes.load(Relaxed)
    }

    pub fn is_idle(&self) -> bool {
        self.backlog_bytes.load(Relaxed) == 0 && Instant::now() >= *self.idle_from.lock()
    }

    pub fn charge_bytes(&self, byte_count: u64) -> BacklogCharge {
        if self.backlog_bytes.fetch_add(byte_count, Relaxed) > MASS_WAKE_BACKLOG {
            *self.idle_from.lock() = Instant::now() + MASS_WAKE_COOLDOWN;
        }
        BacklogCharge(self.backlog_bytes.clone(), byte_count)
    }

    /// Returns by how many regions read-around should narrow, so that it uses only capacity that is spare.
    pub fn get_congestion(&self) -> u32 {
        self.backlog_bytes.load(Relaxed).saturating_sub(BACKLOG_THRESHOLD).div_ceil(BACKLOG_STEP).saturating_as::<u32>()
    }
}

/// Counts bytes as backlog until it is dropped.
pub(crate) struct BacklogCharge(Arc<AtomicU64>, u64);

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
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
