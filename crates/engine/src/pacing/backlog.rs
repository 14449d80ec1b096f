//! Detects from the amount of queued prefetch that the host is congested, or in a mass wake.

use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Read-around may fill the backlog up to this size plus what the host can fetch in `DELIVERY_WINDOW`, which is about two
/// round trips. It thus widens on a fast link, and queues little on a slow one. See `journal/mass-wake.md`.
const MIN_BACKLOG_LIMIT: u64 = 96 << 20;
const MAX_BACKLOG_LIMIT: u64 = 512 << 20;
const DELIVERY_WINDOW: Duration = Duration::from_millis(300);
/// With a smaller backlog, the delivery rate shows the demand and not the link's capacity.
const MIN_MEASURED_BACKLOG: u64 = MIN_BACKLOG_LIMIT / 2;
/// A link that delivers less in `DELIVERY_WINDOW` is slow. It has about 1.5 Gbit/s for typical data.
const MIN_FAST_LINK_BYTES: f64 = (128 << 20) as f64;
/// A backlog above this is a mass wake. Rewrites wait for `MASS_WAKE_COOLDOWN` after it, since other hosts are probably
/// in one too, and the guests are still starting.
const MASS_WAKE_BACKLOG: u64 = 1 << 30;
const MASS_WAKE_COOLDOWN: Duration = Duration::from_secs(30);

/// Counts the uncompressed bytes of history and read-around.
struct State {
    /// Planned, and not yet cached.
    queued_bytes: u64,
    /// Decays with the time constant `DELIVERY_WINDOW`, but only while it is measured. A cold start therefore begins
    /// with the capacity that the previous one found.
    delivered_bytes: f64,
    updated_at: Instant,
    /// When the cooldown of the last mass wake ends.
    idle_from: Instant,
}

impl State {
    fn record_delivery(&mut self, byte_count: u64) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        if self.queued_bytes >= MIN_MEASURED_BACKLOG {
            let decay = (-elapsed.div_duration_f64(DELIVERY_WINDOW)).exp();
            self.delivered_bytes = self.delivered_bytes * decay + byte_count as f64;
        }
        self.queued_bytes -= byte_count;
    }
}

#[derive(Clone)]
pub(crate) struct Backlog(Arc<Mutex<State>>);

impl Backlog {
    pub fn new() -> Self {
        let (now, delivered_bytes) = (Instant::now(), (MAX_BACKLOG_LIMIT / 2) as f64);
        Self(Arc::new(Mutex::new(State { queued_bytes: 0, delivered_bytes, updated_at: now, idle_from: now })))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.lock().queued_bytes
    }

    /// Returns whether the link, and not the store's latency, limited the latest cold starts.
    pub fn is_link_slow(&self) -> bool {
        self.0.lock().delivered_bytes < MIN_FAST_LINK_BYTES
    }

    pub fn is_idle(&self) -> bool {
        let state = self.0.lock();
        state.queued_bytes == 0 && Instant::now() >= state.idle_from
    }

    pub fn charge_bytes(&self, byte_count: u64) -> BacklogCharge {
        let mut state = self.0.lock();
        state.record_delivery(0);
        if state.queued_bytes > MASS_WAKE_BACKLOG {
            state.idle_from = Instant::now() + MASS_WAKE_COOLDOWN;
        }
        state.queued_bytes += byte_count;
        BacklogCharge(self.0.clone(), byte_count)
    }

    /// Returns the bytes that read-around may add to the backlog. It is negative while the host is congested.
    pub fn get_spare_size(&self) -> i64 {
        let mut state = self.0.lock();
        state.record_delivery(0);
        let limit = MAX_BACKLOG_LIMIT.min(MIN_BACKLOG_LIMIT.saturating_add(state.delivered_bytes.saturating_as()));
        limit.cast_signed() - state.queued_bytes.cast_signed()
    }
}

/// Counts bytes as backlog until it is dropped.
pub(crate) struct BacklogCharge(Arc<Mutex<State>>, u64);

impl Drop for BacklogCharge {
    fn drop(&mut self) {
        self.0.lock().record_delivery(self.1);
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
async fn spare_size_follows_the_delivery_rate_under_a_backlog_and_survives_light_load() {
    for (mebibytes_per_second, expected_mebibytes) in [(0, 96..97), (200, 140..170), (5000, 512..513)] {
        let backlog = Backlog::new();
        let deliver_for_two_seconds = async |mebibytes_per_second: u64| {
            for _ in 0..200 {
                drop(backlog.charge_bytes((mebibytes_per_second << 20) / 100));
                tokio::time::advance(Duration::from_millis(10)).await;
            }
        };
        let charge = backlog.charge_bytes(MIN_BACKLOG_LIMIT);
        deliver_for_two_seconds(mebibytes_per_second).await;
        let limit = backlog.get_spare_size() + MIN_BACKLOG_LIMIT.cast_signed();
        assert!(expected_mebibytes.contains(&(limit >> 20)), "limit={limit}");
        assert_eq!(backlog.is_link_slow(), mebibytes_per_second < 5000);
        drop(charge);
        let spare_size = backlog.get_spare_size();
        deliver_for_two_seconds(1).await;
        assert_eq!(backlog.get_spare_size(), spare_size);
    }
}
