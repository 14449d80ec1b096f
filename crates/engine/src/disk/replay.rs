//! Restores the layers of a disk from the write journal of an earlier process.
//!
//! Each generation is cut where that process cut it, so its number keeps its content and the journal stays in use.

use std::collections::BTreeMap;
use std::sync::Arc;

use wakedisk_block::{BlockDevice, GuestScope};
use wakedisk_format::Head;
use wakedisk_journal::{Change, Spill, WriteJournal};

use super::Disk;
use super::journal::CRASH_LOOP_INTERVAL;
use crate::error::{EngineError, Result};
use crate::packs::layer::Layer;
use crate::util::memory::{MemoryAccount, MemoryBudget};

/// Ends a crash loop that no single guest can be blamed for, such as one of the OOM killer.
const MAX_CRASH_COUNT: u32 = 32;

/// Oldest first.
#[derive(Default)]
struct GenerationChanges {
    spill: Option<Spill>,
    stored: Layer,
    written: Layer,
}

/// A journal, with its changes in memory.
pub(crate) struct Replay {
    pub journal: WriteJournal,
    memory: Arc<MemoryAccount>,
    generations: BTreeMap<u64, GenerationChanges>,
}

impl Replay {
    /// Blocks for as long as it takes to copy the journal.
    pub fn read(journal: WriteJournal, budget: Arc<MemoryBudget>) -> Result<Self> {
        let _scope = GuestScope::new(journal.attachment_id().into()).enter();
        if journal.crash_count() >= MAX_CRASH_COUNT {
            return Err(EngineError::Conflict(format!(
                "the daemon has crashed {MAX_CRASH_COUNT} times in a row within {CRASH_LOOP_INTERVAL:?} of resuming it"
            )));
        }
        let (memory, mut generations) = (MemoryAccount::new(budget), BTreeMap::<_, GenerationChanges>::new());
        let result = journal.visit_changes(|generation, change| {
            let changes = generations.entry(generation).or_default();
            match change {
                Change::Block(block, data) => changes.written.write_block(block, memory.charge_buffer(data.to_vec())),
                Change::Zeroes(blocks) => changes.written.write_zeroes(blocks),
                Change::Extents(extents) => changes.stored.apply_change_set(&extents),
                Change::Spill(spill) => changes.spill = Some(spill),
            }
        });
        result.map_err(|error| EngineError::Conflict(error.to_string()))?;
        generations
            .retain(|_, changes| changes.spill.is_some() || !changes.stored.is_empty() || !changes.written.is_empty());
        Ok(Self { journal, memory, generations })
    }

    pub(super) fn get_account(&self) -> Arc<MemoryAccount> {
        self.memory.clone()
    }

    /// Fails unless the journal has every change that the released `head` lacks. Rule `RequireJournalBase`.
    pub fn check_coverage(&self, head: &Head) -> Result<()> {
        let (first, last_cut) = (head.generation + 1, self.journal.generation());
        let mut later = self.generations.range(first..);
        let cause = if head.generation < self.journal.base_generation() {
            "lacks completed writes; it may have had no space for them"
        } else if head.generation > last_cut || head.is_resumable && later.clone().next().is_some() {
            "is not that of the process that held the disk last"
        } else if !(first..=last_cut).all(|generation| self.generations.contains_key(&generation))
            || later.any(|(&generation, changes)| {
                generation > last_cut + 1 || generation > first && changes.spill.is_some()
            })
        {
            "has generations that are missing or out of order"
        } else {
            return Ok(());
        };
        Err(EngineError::Conflict(format!(
            "the head has generation {}, and the write journal {cause}",
            head.generation
        )))
    }

    /// `disk` is new, and has `head`, which has passed [`Self::check_coverage`].
    pub(super) fn apply_to(mut self, disk: &Disk, head: &Head) {
        let _scope = disk.get_guest_scope().enter();
        self.journal.set_crash_count(self.journal.crash_count() + 1);
        for (generation, GenerationChanges { spill, stored, written }) in
            self.generations.split_off(&(head.generation + 1))
        {
            let mut state = disk.state.lock();
            state.layers.restore_stored_changes(spill, stored);
            state.layers.apply_write(&disk.memory, |open| *open = written);
            state.replace_manifest(&head.manifest);
            if generation <= self.journal.generation() {
                disk.cut_generation(state);
            } else {
                disk.publish_generations(state);
            }
        }
        let mut state = disk.state.lock();
        assert_eq!(state.layers.generation, self.journal.generation(), "disk {} differs from its journal", disk.name());
        state.layers.journal = Some(self.journal);
        disk.start_due_upload(&mut state);
    }
}
