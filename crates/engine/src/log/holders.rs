//! Numbers the holders of a log, and tracks what their heads are known to have. See `journal/bugs/k80-torn-backup.md`.

use rustc_hash::FxHashMap;
use wakedisk_format::{DiskId, Head, HeadGenerations, RecordId};

#[derive(Default)]
pub(super) struct Holders {
    last_number: u64,
    /// Of the open disks, by disk id and epoch.
    numbers: FxHashMap<(DiskId, u64), u64>,
    generations: HeadGenerations,
}

impl Holders {
    pub fn allocate_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn add_disk(&mut self, head: &Head) {
        self.numbers.extend(HeadGenerations::resolve_holder_number(head).map(|number| ((head.id, head.epoch), number)));
    }

    /// The stored head has the generation of `id`.
    pub fn record_checkpoint(&mut self, id: RecordId) {
        if let Some(number) = self.numbers.get(&(id.disk_id, id.epoch)) {
            self.generations.set_generation(*number, id.generation);
        }
    }

    /// The stored head no longer names this log in `epoch`.
    pub fn record_release(&mut self, disk_id: DiskId, epoch: u64) {
        if let Some(number) = self.numbers.remove(&(disk_id, epoch)) {
            self.generations.set_generation(number, HeadGenerations::RELEASED);
        }
    }

    /// No head has `number`, and none will. Otherwise it would keep the ranges on both sides of it from merging.
    pub fn discard_number(&mut self, number: u64) {
        self.generations.set_generation(number, HeadGenerations::RELEASED);
    }

    pub fn get_generations(&self) -> HeadGenerations {
        self.generations.clone()
    }
}
