//! The effect of each action.

use super::state::{Change, CheckpointKind, FIRST_RANDOM_SEQUENCE, FIRST_SEQUENCE, Head, HeadStatus, Holder, Manifest};
use super::state::{PackId, PackSet, SEQUENCE_COUNT, State, Swap, build_pack_id};
use super::{Action, PackModel, Rule};

impl PackModel {
    pub(super) fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let State { head, holder, .. } = state;
        match action {
            Action::Write { block, is_new_pack } => {
                let index = usize::from(holder.change_count);
                let pack = if is_new_pack { state.allocate_holder_pack() } else { holder.changes[index - 1].pack };
                state.holder.changes[index] = Change { block, pack };
                state.holder.change_count += 1;
                state.write_count += 1;
            }
            Action::FinishUpload(pack) => {
                state.uploading_packs &= !(1 << pack);
                state.uploaded_packs |= 1 << pack;
            }
            Action::CommitRecord => holder.logged_generation += 1,
            Action::MoveBlocks => {
                state.holder.moved_blocks = Some((state.allocate_holder_pack(), state.holder.base_blocks));
                state.has_moved_blocks = true;
            }
            Action::Spill => {
                let pack = state.allocate_holder_pack();
                (state.holder.spill, state.has_spilled) = (Some((pack, state.holder.change_count)), true);
                self.apply_action(state, Action::FinishUpload(pack));
            }
            Action::CollectUnflushed => self.collect_unflushed_packs(state),
            Action::StartCheckpoint { generation, is_compacting, kind } => {
                // No generation ends inside a spill.
                if holder.spill.is_some_and(|(_, end)| (holder.base_generation + 1..end).contains(&generation)) {
                    return None;
                }
                holder.checkpoint_kind = kind;
                self.start_checkpoint(state, generation, is_compacting);
            }
            Action::ApplyCheckpoint => {
                let swap = holder.checkpoint?;
                (head.manifest, head.generation, head.watermark) = (swap.manifest, swap.generation, swap.watermark);
                holder.logged_generation = holder.logged_generation.max(swap.generation);
                holder.is_checkpoint_applied = true;
                match holder.checkpoint_kind {
                    CheckpointKind::Ordinary => {}
                    CheckpointKind::Sleep => head.status = HeadStatus::Asleep,
                    CheckpointKind::LogSwitch => (head.status, head.epoch) = (HeadStatus::Awake, head.epoch + 1),
                    CheckpointKind::Eviction => {
                        (head.status, head.attachment_id) = (HeadStatus::Asleep, head.attachment_id + 1)
                    }
                }
            }
            Action::ConfirmCheckpoint => {
                let swap = holder.checkpoint?;
                (holder.base_blocks, holder.base_generation) = (swap.manifest.blocks, swap.generation);
                holder.spill.take_if(|(_, end)| *end <= swap.generation);
                if holder.checkpoint_kind == CheckpointKind::LogSwitch {
                    holder.begin_epoch(head.epoch);
                }
                holder.needs_checkpoint &=
                    holder.checkpoint_kind == CheckpointKind::LogSwitch && holder.change_count > swap.generation;
                holder.clear_checkpoint();
            }
            Action::SealLog => head.status = HeadStatus::Sealed,
            Action::StartRecovery => self.start_recovery(state),
            Action::FinishRecovery => {
                let swap = state.recovery.take()?;
                if head.is_held() && (head.epoch, head.generation) == (swap.epoch, swap.base_generation) {
                    holder.apply_changes(&mut head.manifest.blocks, swap.base_generation, swap.generation);
                    head.manifest.delta_packs |= swap.manifest.delta_packs;
                    (head.status, head.generation) = (HeadStatus::Asleep, swap.generation);
                    if !self.has_rule(Rule::KeepWatermarkInRecovery) {
                        head.watermark = swap.watermark;
                    }
                }
            }
            Action::Wake => {
                (head.status, head.epoch, head.generation) = (HeadStatus::Awake, head.epoch + 1, 0);
                (head.attachment_id, head.is_wake_nonce_replaced) = (head.attachment_id + 1, false);
                *holder = Holder {
                    epoch: head.epoch,
                    attachment_id: head.attachment_id,
                    next_sequence: FIRST_SEQUENCE,
                    base_blocks: head.manifest.blocks,
                    ..Holder::default()
                };
            }
            Action::Reattach => {
                (head.status, head.epoch) = (HeadStatus::Awake, head.epoch + 1);
                holder.begin_epoch(head.epoch);
                holder.clear_checkpoint();
                if self.has_rule(Rule::RebaseOnReattach) {
                    holder.base_blocks = head.manifest.blocks;
                }
            }
            Action::RepeatCheckpoint => {
                holder.checkpoint_kind = CheckpointKind::LogSwitch;
                return self.apply_action(state, Action::ApplyCheckpoint);
            }
            Action::StartMaintenance => self.start_maintenance(state),
            Action::FinishMaintenance => {
                let swap = state.maintenance.take()?;
                (head.status, head.manifest, head.watermark) = (HeadStatus::Asleep, swap.manifest, swap.watermark);
                head.epoch = swap.epoch + u8::from(self.has_rule(Rule::IncrementEpochForMaintenance));
                head.is_wake_nonce_replaced |= self.has_rule(Rule::ReplaceWakeNonceInMaintenance);
            }
            Action::CreateSnapshot | Action::DeleteSnapshot | Action::RestoreSnapshot => {
                if action == Action::RestoreSnapshot {
                    head.manifest = head.snapshot?;
                    // Every id other than the holder's is equivalent.
                    head.attachment_id =
                        holder.attachment_id + u8::from(self.has_rule(Rule::ReplaceAttachmentOnRestore));
                } else {
                    head.snapshot = (action == Action::CreateSnapshot).then_some(head.manifest);
                    state.snapshot_count += u8::from(head.snapshot.is_some());
                }
            }
            Action::FailUsageRead => {
                state.deletable_packs |= self.find_garbage(&Head { manifest: Manifest::default(), ..*head })
            }
        }
        Some(())
    }

    /// Compaction redirects the blocks that are still where it read them, beneath the new changes.
    fn start_checkpoint(&self, state: &mut State, generation: u8, is_compacting: bool) {
        let pack = state.allocate_holder_pack();
        let mut blocks = state.holder.base_blocks;
        if let Some((moved_pack, sources)) = state.holder.moved_blocks.take_if(|_| is_compacting) {
            let unchanged = blocks.iter_mut().zip(sources).filter(|(current, source)| **current == *source);
            unchanged.for_each(|(current, _)| *current = moved_pack);
        }
        state.holder.apply_changes(&mut blocks, state.holder.base_generation, generation);
        let mut swap = build_swap(&state.head, generation, pack, Manifest::new(blocks, pack));
        let has_sleep_watermark = match state.holder.checkpoint_kind {
            CheckpointKind::Ordinary | CheckpointKind::Eviction => false,
            CheckpointKind::Sleep => true,
            CheckpointKind::LogSwitch => !self.has_rule(Rule::ProtectPacksOnLogSwitch),
        };
        if !has_sleep_watermark {
            swap.watermark = self.compute_watermark(state, generation);
        }
        state.holder.checkpoint = Some(swap);
        state.checkpoint_count += 1;
    }

    /// The uploaded, unflushed changes become one layer, in which an overwritten change no longer names its pack.
    fn collect_unflushed_packs(&self, state: &mut State) {
        let holder = &mut state.holder;
        let is_uploading = |index: &u8| state.uploading_packs & (1 << holder.changes[usize::from(*index)].pack) != 0;
        let staged_end =
            (holder.logged_generation..holder.change_count).find(is_uploading).unwrap_or(holder.change_count);
        let (spilled_packs, spill_end) = holder.spill.map_or((0, 0), |(pack, end)| (1 << pack, end));
        let staged_start = holder.logged_generation.max(spill_end).min(staged_end);
        for index in staged_start..staged_end {
            let block = holder.changes[usize::from(index)].block;
            let newest = holder.get_changes(index, staged_end).iter().rfind(|change| change.block == block);
            holder.changes[usize::from(index)] = *newest.expect("the change itself has the block");
        }
        let mut limit = build_pack_id(holder.epoch, holder.next_sequence);
        if self.has_rule(Rule::ProtectPendingPacks) {
            let pending_packs = holder.get_changes(staged_end, holder.change_count).iter().map(|change| change.pack);
            limit = pending_packs.chain(holder.moved_blocks.map(|(pack, _)| pack)).fold(limit, PackId::min);
        }
        let mut root_packs = state.head.get_root_packs();
        if self.has_rule(Rule::RetainUnflushedPacks) {
            root_packs |= spilled_packs | holder.get_packs(holder.logged_generation, staged_end);
        }
        let own_packs = (0..limit).filter(|pack| pack % SEQUENCE_COUNT < FIRST_RANDOM_SEQUENCE);
        state.deletable_packs |= own_packs.fold(0, |packs: PackSet, pack| packs | 1 << pack) & !root_packs;
        state.has_collected_unflushed = true;
    }

    fn compute_watermark(&self, state: &State, generation: u8) -> PackId {
        let holder = &state.holder;
        let mut watermark = build_pack_id(holder.epoch, holder.next_sequence);
        if let Some((pack, _)) = holder.moved_blocks.filter(|_| self.has_rule(Rule::ProtectMovedPacks)) {
            watermark = watermark.min(pack);
        }
        if let Some((pack, end)) = holder.spill
            && (generation < end || self.has_rule(Rule::ProtectSpilledRuns))
        {
            watermark = watermark.min(pack);
        }
        for index in generation..holder.change_count {
            let Change { block, pack } = holder.changes[usize::from(index)];
            let is_uploading = state.uploading_packs & (1 << pack) != 0;
            let is_overwritten =
                holder.get_changes(index + 1, holder.change_count).iter().any(|later| later.block == block);
            let is_ignored = match self.removed_rule {
                Some(Rule::ProtectUploadingPacks) => is_uploading,
                Some(Rule::ProtectUnflushedPacks) => !is_uploading && index >= holder.logged_generation,
                Some(Rule::ProtectLoggedPacks) => index < holder.logged_generation,
                Some(Rule::ProtectOverwrittenChanges) => is_overwritten,
                Some(Rule::ProtectEarlierEpochs) => pack < build_pack_id(holder.epoch, 0),
                _ => false,
            };
            if !is_ignored {
                watermark = watermark.min(pack);
            }
        }
        watermark.max(state.head.watermark)
    }

    /// Maintenance moves one block, and changes the head only in its final swap.
    fn start_maintenance(&self, state: &mut State) {
        let head = state.head;
        let epoch = head.epoch + u8::from(self.has_rule(Rule::NumberMaintenanceInNextEpoch));
        let is_random = self.has_rule(Rule::RandomizeMaintenanceSequence);
        let pack = if is_random { state.choose_random_pack(epoch) } else { build_pack_id(epoch, FIRST_SEQUENCE) };
        let mut blocks = head.manifest.blocks;
        blocks[0] = pack;
        let swap = build_swap(&head, head.generation, pack, Manifest::new(blocks, pack));
        state.maintenance = Some(Swap { watermark: build_pack_id(head.epoch + 2, 0), ..swap });
        state.maintenance_count += 1;
        state.start_upload(pack);
    }

    fn start_recovery(&self, state: &mut State) {
        let State { head, holder, .. } = *state;
        let is_random = self.has_rule(Rule::NumberDeltaAboveWatermark);
        let pack = if is_random { state.choose_random_pack(head.epoch) } else { build_pack_id(head.epoch, 0) };
        let mut manifest = Manifest::default();
        if holder.logged_generation > head.generation {
            manifest.delta_packs = 1 << pack | holder.get_packs(head.generation, holder.logged_generation);
            state.start_upload(pack);
        }
        state.recovery = Some(build_swap(&head, holder.logged_generation, pack, manifest));
    }

    /// Returns every pack id that a collector would delete after reading `head`, whenever it lists the packs.
    pub(super) fn find_garbage(&self, head: &Head) -> PackSet {
        let mut root_packs = head.manifest.tree_packs;
        if self.has_rule(Rule::RetainDeltas) {
            root_packs |= head.manifest.delta_packs;
        }
        if self.has_rule(Rule::RetainSnapshots) {
            root_packs |= head.snapshot.map_or(0, |snapshot| snapshot.get_packs());
        }
        !root_packs
            & if self.has_rule(Rule::DeleteOnlyBelowWatermark) { (1 << head.watermark) - 1 } else { PackSet::MAX }
    }

    /// Continues from `state` without faults: the holder's log is recovered, all uploads finish, and one collector
    /// pass runs. Returns the unreferenced packs that remain.
    pub(super) fn find_leaked_packs(&self, mut state: State) -> PackSet {
        if state.head.is_held() {
            self.apply_action(&mut state, Action::StartRecovery);
            self.apply_action(&mut state, Action::FinishRecovery);
        }
        let find_remaining = |state: &State| {
            (state.uploaded_packs | state.uploading_packs)
                & !self.find_garbage(&state.head)
                & !state.head.get_root_packs()
        };
        if find_remaining(&state) != 0 && self.has_rule(Rule::MaintainToCollectOrphans) {
            self.apply_action(&mut state, Action::StartMaintenance);
            self.apply_action(&mut state, Action::FinishMaintenance);
        }
        find_remaining(&state)
    }
}

/// The watermark is that of a clean sleep.
fn build_swap(head: &Head, generation: u8, pack: PackId, manifest: Manifest) -> Swap {
    let watermark = build_pack_id(head.epoch + 1, 0);
    Swap { epoch: head.epoch, base_generation: head.generation, generation, pack, watermark, manifest }
}
