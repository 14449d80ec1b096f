//! Measures how far compaction lags behind the writes of awake disks. The upload scheduler raises compaction's share of
//! the link with that lag, until it frees bytes as fast as guests add them. See `journal/bugs/k20-compaction-lags.md`.

use std::sync::Arc;

use az::SaturatingAs;
use parking_lot::Mutex;
use wakedisk_store::UploadScheduler;

/// A disk has excess bytes once its packs grow beyond this multiple of their live bytes.
const MAX_SPACE_RATIO: f64 = 1.3;
/// The host tolerates this many full packs of excess, because a checkpoint adds its garbage at once.
const TOLERATED_PACK_COUNT: u64 = 2;
/// The lag rises by one for each further tolerance, plus the live bytes of the disks with excess divided by this.
const LIVE_BYTES_DIVISOR: u64 = 16;

#[derive(Clone, Copy, Default)]
struct Excess {
    excess_bytes: u64,
    /// Only of the disks that have excess bytes.
    live_bytes: u64,
}

/// The sum of the excess of a host's awake disks.
#[derive(Default)]
pub(crate) struct HostExcess(Mutex<Excess>);

/// One disk's part of a [`HostExcess`], until it is dropped.
pub(crate) struct DiskExcess<'a> {
    host: &'a HostExcess,
    uploads: &'a Arc<UploadScheduler>,
    tolerated_bytes: u64,
    excess: Excess,
    /// The lowest `stored_bytes` since the disk last had no excess. Garbage below it, as after a trim or a wake, does
    /// not make the bucket grow, and is no reason to slow flushes down.
    baseline_bytes: u64,
}

impl<'a> DiskExcess<'a> {
    pub fn new(host: &'a HostExcess, uploads: &'a Arc<UploadScheduler>, pack_size: u64) -> Self {
        let tolerated_bytes = TOLERATED_PACK_COUNT * pack_size;
        Self { host, uploads, tolerated_bytes, excess: Excess::default(), baseline_bytes: u64::MAX }
    }

    pub fn has_excess(&self) -> bool {
        self.excess.excess_bytes > 0
    }

    /// Notes that the disk's referenced packs have `stored_bytes`, of which `live_bytes` are in use.
    pub fn record_usage(&mut self, stored_bytes: u64, live_bytes: u64) {
        let max_bytes = (live_bytes as f64 * MAX_SPACE_RATIO).saturating_as::<u64>().max(self.baseline_bytes);
        if stored_bytes <= max_bytes {
            self.baseline_bytes = stored_bytes;
            self.set_excess(Excess::default());
        } else {
            self.set_excess(Excess { excess_bytes: stored_bytes - max_bytes, live_bytes });
        }
    }

    /// Forgets the excess, because a larger share of the link would not free it.
    pub fn clear_excess(&mut self) {
        self.baseline_bytes = u64::MAX;
        self.set_excess(Excess::default());
    }

    fn set_excess(&mut self, excess: Excess) {
        let (previous, mut total) = (std::mem::replace(&mut self.excess, excess), self.host.0.lock());
        total.excess_bytes = total.excess_bytes - previous.excess_bytes + excess.excess_bytes;
        total.live_bytes = total.live_bytes - previous.live_bytes + excess.live_bytes;
        let unit_bytes = self.tolerated_bytes + total.live_bytes / LIVE_BYTES_DIVISOR;
        let lag = total.excess_bytes.saturating_sub(self.tolerated_bytes) as f64 / unit_bytes as f64;
        self.uploads.set_compaction_lag(lag);
    }
}

impl Drop for DiskExcess<'_> {
    fn drop(&mut self) {
        self.clear_excess();
    }
}
