//! Small packs of a takeover that wait for their disk's run, so that both take one PUT. See `journal/recovery-priority.md`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use wakedisk_format::{DiskEpoch, PackBuilder};

use super::Recoverer;
use crate::util::memory::Reservation;

/// A larger pack is uploaded at once, beside the encoding of the other disks.
const MAX_OPEN_PACK_SIZE: u64 = 256 << 10;
/// The open packs of all takeovers of a host take at most the pool size divided by this.
const POOL_DIVISOR: u64 = 4;

/// Counts the bytes of an open pack until it is dropped.
pub(super) struct OpenPackGuard {
    total_bytes: Arc<AtomicU64>,
    byte_count: u64,
    _reservation: Reservation,
}

impl Drop for OpenPackGuard {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

/// At most one for each epoch of a disk. A run must not go into a pack of an earlier epoch, which lies below the watermark.
#[derive(Default)]
pub(super) struct OpenPacks(Mutex<BTreeMap<DiskEpoch, (PackBuilder, OpenPackGuard)>>);

impl OpenPacks {
    /// Returns `builder` if the caller has to upload it.
    pub fn try_insert(&self, recoverer: &Recoverer, builder: PackBuilder) -> Option<PackBuilder> {
        let (id, byte_count, mut packs) = (builder.id(), builder.get_size(), self.0.lock());
        let Entry::Vacant(entry) = packs.entry(DiskEpoch { disk_id: id.disk_id, epoch: id.position.epoch }) else {
            return Some(builder);
        };
        let (total_bytes, limit) =
            (&recoverer.recoveries.open_pack_bytes, recoverer.memory.get_pool_size() / POOL_DIVISOR);
        let add_bytes = |total| Some(total + byte_count).filter(|total| *total <= limit);
        if byte_count > MAX_OPEN_PACK_SIZE || total_bytes.fetch_update(Relaxed, Relaxed, add_bytes).is_err() {
            return Some(builder);
        }
        let _reservation = recoverer.memory.charge(byte_count);
        entry.insert((builder, OpenPackGuard { total_bytes: total_bytes.clone(), byte_count, _reservation }));
        None
    }

    /// Rule `UploadBeforeSwap`: the caller uploads the pack before it publishes any record of `epoch`.
    pub fn take_pack(&self, epoch: DiskEpoch) -> Option<(PackBuilder, OpenPackGuard)> {
        self.0.lock().remove(&epoch)
    }
}
