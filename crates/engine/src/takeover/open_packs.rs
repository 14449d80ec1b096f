//! Packs of a takeover that wait for their disk's run, so that both take one PUT. See `journal/recovery-priority.md`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_format::{DiskEpoch, DiskId, PackBuilder};
use wakedisk_store::Direction;

use super::Recoverer;
use crate::util::memory::Reservation;

/// A larger pack is uploaded at once, unless it has all records of its disk, whose run then follows directly.
const MAX_PARTIAL_PACK_SIZE: u64 = 256 << 10;
/// The open packs of all takeovers of a host take at most the pool size divided by this.
const POOL_DIVISOR: u64 = 4;
/// One pack takes at most that limit divided by this.
const WHOLE_PACK_DIVISOR: u64 = 16;
/// While the store throttles, a pack waits for room until no other has been uploaded for this long.
const ROOM_TIMEOUT: Duration = Duration::from_secs(2);
const ROOM_POLL_DELAY: Duration = Duration::from_millis(50);

/// Of all takeovers of a host.
#[derive(Default)]
pub(super) struct OpenPackUsage {
    byte_count: u64,
    released_at: Option<Instant>,
}

/// Counts the bytes of an open pack until it is dropped.
pub(super) struct OpenPackGuard {
    usage: Arc<Mutex<OpenPackUsage>>,
    byte_count: u64,
    _reservation: Reservation,
}

impl OpenPackGuard {
    fn try_acquire(recoverer: &Recoverer, byte_count: u64) -> Option<Self> {
        let usage = &recoverer.recoveries.open_pack_usage;
        let mut current = usage.lock();
        current.byte_count = Some(current.byte_count + byte_count).filter(|total| *total <= get_limit(recoverer))?;
        Some(Self { usage: usage.clone(), byte_count, _reservation: recoverer.memory.charge(byte_count) })
    }

    /// Encoding outruns a store that throttles, on which a further PUT costs more than the wait. A recovery reaches the limit of
    /// reads before it has sent a pack.
    async fn acquire_while_throttled(recoverer: &Recoverer, byte_count: u64) -> Option<Self> {
        let (store, started_at) = (recoverer.slots.get_store(), Instant::now());
        loop {
            let guard = Self::try_acquire(recoverer, byte_count);
            let released_at = recoverer.recoveries.open_pack_usage.lock().released_at;
            if guard.is_some()
                || store.get_throttle_factor(Direction::Read).max(store.get_throttle_factor(Direction::Write)) <= 1.0
                || released_at.map_or(started_at, |time| time.max(started_at)).elapsed() >= ROOM_TIMEOUT
            {
                return guard;
            }
            sleep(ROOM_POLL_DELAY).await;
        }
    }
}

impl Drop for OpenPackGuard {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        (usage.byte_count, usage.released_at) = (usage.byte_count - self.byte_count, Some(Instant::now()));
    }
}

fn get_limit(recoverer: &Recoverer) -> u64 {
    recoverer.memory.get_pool_size() / POOL_DIVISOR
}

#[derive(Default)]
pub(super) struct OpenPacks {
    /// At most one for each epoch of a disk. A run must not go into a pack of an earlier epoch, which lies below the watermark.
    packs: Mutex<BTreeMap<DiskEpoch, (PackBuilder, OpenPackGuard)>>,
    /// How many records each disk needs.
    pub record_counts: Mutex<BTreeMap<DiskId, usize>>,
}

impl OpenPacks {
    /// Returns `builder`, which has `record_count` records, if the caller has to upload it.
    pub async fn try_insert(
        &self,
        recoverer: &Recoverer,
        builder: PackBuilder,
        record_count: usize,
    ) -> Option<PackBuilder> {
        let (id, byte_count) = (builder.id(), builder.get_size());
        let is_whole = self.record_counts.lock().get(&id.disk_id) == Some(&record_count);
        let guard = if is_whole && byte_count <= get_limit(recoverer) / WHOLE_PACK_DIVISOR {
            OpenPackGuard::acquire_while_throttled(recoverer, byte_count).await
        } else {
            (byte_count <= MAX_PARTIAL_PACK_SIZE).then(|| OpenPackGuard::try_acquire(recoverer, byte_count)).flatten()
        };
        match (self.packs.lock().entry(DiskEpoch { disk_id: id.disk_id, epoch: id.position.epoch }), guard) {
            (Entry::Vacant(entry), Some(guard)) => {
                entry.insert((builder, guard));
                None
            }
            _ => Some(builder),
        }
    }

    /// Rule `UploadBeforeSwap`: the caller uploads the pack before it publishes any record of `epoch`.
    pub fn take_pack(&self, epoch: DiskEpoch) -> Option<(PackBuilder, OpenPackGuard)> {
        self.packs.lock().remove(&epoch)
    }
}
