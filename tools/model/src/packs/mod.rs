//! The GC watermark of one disk: streamed packs, checkpoints, compaction, deltas, log switches, re-attachment,
//! maintenance, one snapshot and restore.
//!
//! The log is reduced to what [`crate::takeover`] establishes: a growing prefix of generations that ends at a seal.
//! Collectors are not processes. Instead every version of the head adds its garbage to `deletable_packs`, which is
//! equivalent to an unbounded number of collectors, each paused for any time, with a grace period of zero.

mod rule;
mod state;
mod step;

use az::StrictAs;
use stateright::{Model, Property};

pub use self::rule::Rule;
use self::state::{BLOCK_COUNT, FIRST_SEQUENCE, Head, HeadStatus, Manifest, PackSet, Swap, build_pack_id};
pub use self::state::{CheckpointKind, State};

pub const REACHABLE_PACKS_EXIST: &str = "every reachable pack is uploaded, and no collector may delete it";
pub const PACK_IDS_ARE_UNIQUE: &str = "promise 4: a pack id, and so a cache key, never names two contents";
pub const PACKS_ARE_FREED: &str = "once faults stop, every unreferenced pack is deleted";

/// The bounds of one scenario. Initially the disk is awake in epoch 0, with both blocks in one pack.
#[derive(Clone, Copy, Debug)]
pub struct PackModel {
    /// At most 3.
    pub write_count: u8,
    /// At most 3, including sleeps.
    pub checkpoint_count: u8,
    pub snapshot_count: u8,
    /// Attempts, including preempted ones.
    pub maintenance_count: u8,
    /// Whether the holder compacts once.
    pub has_compaction: bool,
    /// Whether the holder spills once.
    pub has_spill: bool,
    /// Whether the holder once deletes the packs that unflushed changes have overwritten.
    pub has_unflushed_collection: bool,
    pub has_log_switches: bool,
    /// At most 3. Each wake, log switch, re-attachment and maintenance increments the epoch.
    pub max_epoch: u8,
    pub removed_rule: Option<Rule>,
}

/// A transition of [`PackModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write {
        block: u8,
        is_new_pack: bool,
    },
    FinishUpload(u8),
    CommitRecord,
    /// Compaction starts copying both blocks to a pack of their own, which a later checkpoint publishes.
    MoveBlocks,
    /// The holder stores the extents of its unflushed changes as a run. Only a checkpoint can then publish them.
    Spill,
    /// The holder deletes the packs that no flush will name, although they are above the watermark.
    CollectUnflushed,
    StartCheckpoint {
        generation: u8,
        is_compacting: bool,
        kind: CheckpointKind,
    },
    ApplyCheckpoint,
    /// The holder learns that its swap succeeded. Until then, the swap is undecided.
    ConfirmCheckpoint,
    SealLog,
    StartRecovery,
    FinishRecovery,
    Wake,
    Reattach,
    /// Re-attaches the disk with the checkpoint that was in flight, whose manifest replaces the recoverer's.
    RepeatCheckpoint,
    StartMaintenance,
    FinishMaintenance,
    CreateSnapshot,
    DeleteSnapshot,
    RestoreSnapshot,
    /// A collector fails to read the usage page of the manifest, and continues.
    FailUsageRead,
}

impl PackModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn can_swap(&self, state: &State, swap: Swap) -> bool {
        state.uploading_packs & swap.manifest.get_packs() == 0 || !self.has_rule(Rule::UploadBeforeSwap)
    }

    fn list_holder_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { head, holder, .. } = state;
        if !holder.is_sleeping() && state.write_count < self.write_count {
            let last_change = holder.get_changes(0, holder.change_count).last();
            for block in 0..BLOCK_COUNT.strict_as::<u8>() {
                actions.push(Action::Write { block, is_new_pack: true });
                // A pack accepts more changes until a checkpoint or its upload closes it.
                if last_change.is_some_and(|last| state.uploading_packs & (1 << last.pack) != 0)
                    && holder.checkpoint.is_none()
                {
                    actions.push(Action::Write { block, is_new_pack: false });
                }
            }
        }
        if head.status == HeadStatus::Awake
            && head.epoch == holder.epoch
            && !holder.needs_checkpoint
            && holder.spill.is_none()
            && holder.logged_generation < holder.change_count
        {
            let packs = holder.get_packs(holder.logged_generation, holder.logged_generation + 1);
            if state.uploading_packs & packs == 0 || !self.has_rule(Rule::UploadBeforeRecord) {
                actions.push(Action::CommitRecord);
            }
        }
        let can_move = self.has_compaction && !holder.is_sleeping() && !state.has_moved_blocks;
        actions.extend(can_move.then_some(Action::MoveBlocks));
        let is_checkpointed = holder.checkpoint.is_none() && holder.base_generation == holder.logged_generation;
        if self.has_spill && !state.has_spilled && is_checkpointed && holder.base_generation < holder.change_count {
            actions.push(Action::Spill);
        }
        let can_collect =
            is_checkpointed || holder.checkpoint.is_none() && !self.has_rule(Rule::CollectUnflushedOnlyWithoutRecords);
        if self.has_unflushed_collection && !state.has_collected_unflushed && can_collect {
            actions.push(Action::CollectUnflushed);
        }
        match holder.checkpoint {
            Some(_) if holder.is_checkpoint_applied => actions.push(Action::ConfirmCheckpoint),
            Some(swap) => actions.extend(self.can_swap(state, swap).then_some(Action::ApplyCheckpoint)),
            None if state.checkpoint_count < self.checkpoint_count => {
                let mut add_checkpoint = |generation, is_compacting, kind| {
                    actions.push(Action::StartCheckpoint { generation, is_compacting, kind });
                };
                add_checkpoint(holder.change_count, false, CheckpointKind::Sleep);
                for generation in head.generation..=holder.change_count {
                    add_checkpoint(generation, false, CheckpointKind::Ordinary);
                    if holder.moved_blocks.is_some() {
                        add_checkpoint(generation, true, CheckpointKind::Ordinary);
                    }
                }
                if self.has_log_switches && head.status == HeadStatus::Sealed && head.epoch < self.max_epoch {
                    for generation in holder.logged_generation..=holder.change_count {
                        add_checkpoint(generation, false, CheckpointKind::LogSwitch);
                        add_checkpoint(generation, false, CheckpointKind::Eviction);
                    }
                }
            }
            None => {}
        }
    }

    fn list_asleep_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let State { head, holder, .. } = state;
        actions.extend(head.snapshot.map(|_| Action::RestoreSnapshot));
        if head.epoch == self.max_epoch {
            return;
        }
        actions.push(Action::Wake);
        if state.maintenance.is_none() && state.maintenance_count < self.maintenance_count {
            actions.push(Action::StartMaintenance);
        }
        if !holder.is_sleeping()
            && head.attachment_id == holder.attachment_id
            && (!head.is_wake_nonce_replaced || !self.has_rule(Rule::CompareWakeNonceOnReattach))
        {
            actions.push(Action::Reattach);
            let is_repeatable = |swap: Swap| swap.generation >= head.generation && self.can_swap(state, swap);
            if self.has_log_switches && head.epoch == holder.epoch && holder.checkpoint.is_some_and(is_repeatable) {
                actions.push(Action::RepeatCheckpoint);
            }
        }
    }
}

impl Model for PackModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let pack = build_pack_id(0, FIRST_SEQUENCE);
        let mut state = State { uploaded_packs: 1 << pack, ..State::default() };
        state.head.manifest = Manifest::new([pack; BLOCK_COUNT], pack);
        state.head.watermark = pack + 1;
        state.holder.base_blocks = state.head.manifest.blocks;
        state.holder.next_sequence = FIRST_SEQUENCE + 1;
        state.deletable_packs = self.find_garbage(&state.head);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let uploading_packs =
            (0..PackSet::BITS.strict_as::<u8>()).filter(|pack| state.uploading_packs & (1 << pack) != 0);
        actions.extend(uploading_packs.map(Action::FinishUpload));
        match state.head.status {
            HeadStatus::Awake => actions.push(Action::SealLog),
            HeadStatus::Sealed => actions.extend(state.recovery.is_none().then_some(Action::StartRecovery)),
            HeadStatus::Asleep => self.list_asleep_actions(state, actions),
        }
        if state.head.is_held() {
            self.list_holder_actions(state, actions);
        }
        for (swap, action) in [(state.recovery, Action::FinishRecovery), (state.maintenance, Action::FinishMaintenance)]
        {
            actions.extend(swap.is_some_and(|swap| self.can_swap(state, swap)).then_some(action));
        }
        if state.head.snapshot.is_some() {
            actions.push(Action::DeleteSnapshot);
        } else if state.snapshot_count < self.snapshot_count {
            actions.push(Action::CreateSnapshot);
        }
        actions.extend((!self.has_rule(Rule::AbortPassOnError)).then_some(Action::FailUsageRead));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        self.apply_action(&mut state, action)?;
        if state.head != previous_state.head && self.has_rule(Rule::AbortPreemptedMaintenance) {
            state.maintenance = None;
        }
        state.deletable_packs |= self.find_garbage(&state.head);
        if !self.has_rule(Rule::ReadRootsWithWatermark) {
            state.deletable_packs |=
                self.find_garbage(&Head { watermark: state.head.watermark, ..previous_state.head });
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(REACHABLE_PACKS_EXIST, |_, state| {
                state.get_reachable_packs() & (state.deletable_packs | !state.uploaded_packs) == 0
            }),
            Property::<Self>::always(PACK_IDS_ARE_UNIQUE, |_, state| !state.has_reused_pack_id),
            Property::<Self>::always(PACKS_ARE_FREED, |model, state| model.find_leaked_packs(*state) == 0),
            Property::<Self>::sometimes("a pack of an earlier epoch holds back the watermark", |_, state| {
                let State { head, holder, .. } = state;
                holder.is_checkpoint_applied && holder.epoch > 0 && head.watermark < build_pack_id(holder.epoch, 0)
            }),
            Property::<Self>::sometimes("a folded delta is collected", |_, state| {
                let first_delta = build_pack_id(0, state::FIRST_RANDOM_SEQUENCE);
                state.head.status == HeadStatus::Awake
                    && state.uploaded_packs & state.deletable_packs & (1 << first_delta) != 0
            }),
        ];
        if self.snapshot_count > 0 {
            properties.push(Property::<Self>::sometimes("only a snapshot retains a pack", |_, State { head, .. }| {
                head.get_root_packs() != head.manifest.get_packs() && head.is_wake_nonce_replaced
            }));
        }
        if self.has_unflushed_collection {
            properties.push(Property::<Self>::sometimes("a pack above the watermark is collected", |_, state| {
                (state.uploaded_packs & state.deletable_packs) >> state.head.watermark != 0
            }));
        }
        if self.has_log_switches {
            properties.push(Property::<Self>::sometimes("a write overlaps a log switch", |_, state| {
                let State { head, holder, .. } = state;
                head.is_held() && head.epoch > holder.epoch && holder.change_count > head.generation
            }));
        }
        properties
    }
}
