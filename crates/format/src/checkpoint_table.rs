//! The checkpoints that a log publishes for its disks, with one object instead of a swap of each head.

use crate::{DiskId, DiskKey, FormatError, Head, Invariants, ManifestRef};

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
    /// Returns `head`, which names the table's log, with its interim checkpoint if that is newer than its own.
    pub fn advance_head(&self, head: &Head) -> Head {
        let index = self.entries.binary_search_by_key(&(head.id, head.epoch), |entry| (entry.disk_id, entry.epoch));
        match index.ok().map(|index| &self.entries[index]).filter(|entry| entry.generation > head.generation) {
            Some(entry) => Head { generation: entry.generation, manifest: entry.manifest.clone(), ..head.clone() },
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
