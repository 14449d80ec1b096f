//! Collects the repacked records by disk, so that each disk is released as soon as it has all of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use wakedisk_format::{ChangeSet, DiskId, RecordId};

use super::repack::{LoggedRecord, RepackedRecords, compute_result_size};
use crate::util::memory::{MemoryBudget, Reservation};

pub(super) type ChangesByRecord = Arc<BTreeMap<RecordId, ChangeSet>>;

#[derive(Default)]
struct DiskResult {
    record_count: usize,
    changes: Mutex<BTreeMap<RecordId, ChangeSet>>,
    complete: SetOnce<ChangesByRecord>,
}

impl DiskResult {
    fn mark_complete(&self) {
        drop(self.complete.set(Arc::new(std::mem::take(&mut *self.changes.lock()))));
    }
}

pub(super) struct RepackResults {
    disks: BTreeMap<DiskId, DiskResult>,
    /// With its size.
    reservation: Mutex<(Reservation, u64)>,
}

impl RepackResults {
    pub fn new(memory: &Arc<MemoryBudget>, records: &[&LoggedRecord]) -> Self {
        let mut disks = BTreeMap::<_, DiskResult>::new();
        records.iter().for_each(|record| disks.entry(record.id.disk_id).or_default().record_count += 1);
        Self { disks, reservation: Mutex::new((memory.charge(0), 0)) }
    }

    pub fn iter_record_counts(&self) -> impl Iterator<Item = (DiskId, usize)> {
        self.disks.iter().map(|(disk_id, result)| (*disk_id, result.record_count))
    }

    pub fn add_records(&self, records: RepackedRecords) {
        let (reservation, size) = &mut *self.reservation.lock();
        *size += compute_result_size(&records);
        reservation.resize(*size);
        for (id, changes) in records {
            let Some(result) = self.disks.get(&id.disk_id) else { continue };
            result.changes.lock().insert(id, changes);
            if result.changes.lock().len() == result.record_count {
                result.mark_complete();
            }
        }
    }

    /// No further record will be added, so the disks that lack one continue without it.
    pub fn finish(&self) {
        self.disks.values().for_each(DiskResult::mark_complete);
    }

    pub async fn wait_for_disk(&self, disk_id: DiskId) -> ChangesByRecord {
        match self.disks.get(&disk_id) {
            Some(result) => result.complete.wait().await.clone(),
            None => ChangesByRecord::default(),
        }
    }
}
