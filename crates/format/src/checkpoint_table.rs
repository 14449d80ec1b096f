//! The checkpoints that a log publishes for its disks, with one object instead of a swap of each head.

use crate::{DiskId, DiskKey, FormatError, Head, Invariants, ManifestRef, RecordId};

/// A checkpoint that is in the disk's packs, and not yet in its head.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InterimCheckpoint {
    pub disk_key: DiskKey,
    pub disk_id: DiskId,
    pub epoch: u64,
    pub generation: u64,
    pub manifest: ManifestRef,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CheckpointTable {
    /// In ascending order of `disk_id` and `epoch`.
    pub entries: Vec<InterimCheckpoint>,
}

impl CheckpointTable {
    fn find_entry(&self, disk_id: DiskId, epoch: u64) -> Option<&InterimCheckpoint> {
        let index = self.entries.binary_search_by_key(&(disk_id, epoch), |entry| (entry.disk_id, entry.epoch));
        index.ok().map(|index| &self.entries[index])
    }

    /// Returns whether an interim checkpoint has the record `id`, so that no recovery applies it.
    pub fn covers_record(&self, id: RecordId) -> bool {
        self.find_entry(id.disk_id, id.epoch).is_some_and(|entry| entry.generation >= id.generation)
    }

    /// Returns `head`, which names the table's log, with its interim checkpoint if that is newer than its own.
    pub fn advance_head(&self, head: &Head) -> Head {
        match self.find_entry(head.id, head.epoch).filter(|entry| entry.generation > head.generation) {
            Some(entry) => Head {
                generation: entry.generation,
                manifest: entry.manifest.clone(),
                is_quiesced: false,
                ..head.clone()
            },
            None => head.clone(),
        }
    }
}

impl Invariants for CheckpointTable {
    fn check_invariants(&self) -> Result<(), FormatError> {
        let is_sorted =
            self.entries.is_sorted_by(|left, right| (left.disk_id, left.epoch) < (right.disk_id, right.epoch));
        is_sorted
            .then_some(())
            .ok_or_else(|| FormatError::from_cause("the entries of a checkpoint table are out of order"))
    }
}
