//! The steps of one host on one disk: flushes, checkpoints, sleep, wake, resume, log switches and re-attachment.

use az::StrictAs;

use super::state::{
    Checkpoint, CheckpointKind, EmptyFlush, Export, ExportStatus, LogStatus, State, UNUSED_ATTACHMENT_ID, WriteSet,
};
use super::{Feature, Rule, TakeoverModel};

/// A step of one host on one disk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ExportStep {
    WriteAndFlush,
    FlushEmpty,
    /// The store answers a read of the descriptor that finds it `Active`. The delay of the response changes nothing.
    ReadDescriptor,
    SendCheckpoint,
    SendSleep,
    /// The checkpoint that leaves an abandoned log.
    SendLogSwitch,
    SendHandover,
    /// The store applies the head swap, after any delay.
    ApplyCheckpoint,
    /// The host learns the outcome of the head swap, after any delay, from the response or a read-back.
    ConfirmCheckpoint,
    Wake,
    Resume,
    Reattach,
    /// Re-attaches the disk with the checkpoint that was in flight, in one swap.
    RepeatCheckpoint,
}

impl TakeoverModel {
    pub(super) fn list_export_steps(&self, state: &State, host: usize, disk: usize, mut add: impl FnMut(ExportStep)) {
        let (export, head) = (&state.exports[host][disk], &state.heads[disk]);
        let mut add_if = |condition: bool, step| {
            if condition {
                add(step);
            }
        };
        if export.accepts_requests() {
            add_if(state.get_write_count() < self.write_count, ExportStep::WriteAndFlush);
            add_if(self.has_feature(Feature::EmptyFlushes) && export.empty_flush.is_none(), ExportStep::FlushEmpty);
            if export.checkpoint.is_none() {
                let has_changes = export.content != head.content || export.needs_checkpoint;
                add_if(self.has_feature(Feature::Checkpoints) && has_changes, ExportStep::SendCheckpoint);
                add_if(self.has_feature(Feature::Sleep) && export.empty_flush.is_none(), ExportStep::SendSleep);
                add_if(
                    self.has_feature(Feature::Handover)
                        && host == 0
                        && export.empty_flush.is_none()
                        && export.epoch < self.max_epoch,
                    ExportStep::SendHandover,
                );
                add_if(
                    self.has_feature(Feature::LogSwitch)
                        && state.get_log(export.log).is_abandoned
                        && export.epoch < self.max_epoch,
                    ExportStep::SendLogSwitch,
                );
            }
        }
        if let Some(log) = export.empty_flush.and_then(|flush| flush.barrier_log).map(|log| state.get_log(log)) {
            // Every log was `Active` at some time before the flush arrived.
            let is_active = log.status == LogStatus::Active || !self.has_rule(Rule::WaitForNewRead);
            let is_ignored = log.is_abandoned && self.has_rule(Rule::IgnoreAbandonedSlots);
            add_if(is_active && !is_ignored, ExportStep::ReadDescriptor);
        }
        if let Some(checkpoint) = export.checkpoint {
            let is_holder = head.holder_log == Some(export.log) && head.epoch == export.epoch;
            let can_swap = is_holder || !self.has_rule(Rule::SwapOnlyOwnHead);
            add_if(!checkpoint.is_applied && can_swap, ExportStep::ApplyCheckpoint);
            add_if(checkpoint.is_applied || !self.has_rule(Rule::ReadBackSwap), ExportStep::ConfirmCheckpoint);
        }

        let is_sealing = head.holder_log.is_some_and(|log| state.get_log(log).status == LogStatus::Sealing);
        let has_switched_log = head.epoch != head.wake_nonce;
        let can_open = state.is_released(disk)
            || is_sealing && !self.has_rule(Rule::OpenOnlyAfterRecovery)
            || has_switched_log && !self.has_rule(Rule::RecheckChangedHolder);
        if !can_open || head.epoch == self.max_epoch {
            return;
        }
        let is_same_attachment = head.attachment_id == export.attachment_id;
        let is_evicted = head.holder_log.is_some_and(|log| state.get_log(log).has_evicted(disk, export.attachment_id));
        add_if(self.waking_hosts.contains(&host), ExportStep::Wake);
        add_if(
            self.has_feature(Feature::Restart)
                && export.status == ExportStatus::Disconnected
                && (is_same_attachment || !self.has_rule(Rule::CompareAttachmentOnResume))
                && (head.is_resumable || !self.has_rule(Rule::ResumeOnlyAfterSleep)),
            ExportStep::Resume,
        );
        let can_reattach = self.has_feature(Feature::Reattachment)
            && export.is_open()
            && export.log != state.host_logs[host]
            && export.wake_nonce == head.wake_nonce
            && (!is_evicted || !self.has_rule(Rule::CheckEvictionOnReattach))
            && (!head.is_resumable || !self.has_rule(Rule::SkipSleepingDiskOnReattach))
            && (is_same_attachment || !self.has_rule(Rule::CompareAttachmentOnReattach));
        add_if(can_reattach, ExportStep::Reattach);
        let is_repeatable = |checkpoint: Checkpoint| {
            matches!(checkpoint.kind, CheckpointKind::Ordinary | CheckpointKind::LogSwitch(_))
                && (head.content & !checkpoint.content == 0 || !self.has_rule(Rule::RepeatOnlyNewerCheckpoint))
        };
        add_if(
            can_reattach
                && (head.holder_log, head.epoch) == (None, export.epoch)
                && export.checkpoint.is_some_and(is_repeatable),
            ExportStep::RepeatCheckpoint,
        );
    }

    pub(super) fn apply_export_step(
        &self,
        state: &mut State,
        host: usize,
        disk: usize,
        step: ExportStep,
    ) -> Option<()> {
        let write_id = state.get_write_count();
        let host_log = state.host_logs[host];
        let is_epoch_forced = state.is_epoch_forced(disk);
        let (export, head) = (&mut state.exports[host][disk], &mut state.heads[disk]);
        let is_stale = head.wake_nonce != export.wake_nonce;
        match step {
            ExportStep::WriteAndFlush => {
                export.content |= 1 << write_id;
                state.cut_contents[write_id] = export.content;
                state.disk_writes[disk] |= 1 << write_id;
                state.history.stale_writes |= u8::from(is_stale) << write_id;
            }
            ExportStep::FlushEmpty => {
                let log = if self.has_rule(Rule::FlushThroughOwnLog) { export.log } else { host_log };
                export.empty_flush = Some(EmptyFlush {
                    content: export.content,
                    barrier_log: (state.logs[usize::from(log)].lease_timer == 0).then_some(log),
                    eligible_lanes: if self.has_rule(Rule::WaitForNewSlot) { 0 } else { u8::MAX },
                    is_stale,
                });
            }
            ExportStep::ReadDescriptor => export.empty_flush.as_mut()?.barrier_log = None,
            ExportStep::SendCheckpoint | ExportStep::SendSleep => {
                let kind = if step == ExportStep::SendSleep { CheckpointKind::Sleep } else { CheckpointKind::Ordinary };
                export.checkpoint = Some(Checkpoint { content: export.content, kind, is_applied: false });
            }
            ExportStep::SendLogSwitch => {
                let is_evicted = state.logs[usize::from(export.log)].has_evicted(disk, export.attachment_id);
                let kind = if is_evicted && self.has_rule(Rule::ReleaseEvictedOnLogSwitch) {
                    CheckpointKind::Eviction
                } else {
                    state.history.has_forced_disk_reattached |= is_epoch_forced && head.epoch == export.epoch;
                    CheckpointKind::LogSwitch(host_log)
                };
                let content = if self.has_rule(Rule::PublishAllOnLogSwitch) { export.content } else { head.content };
                export.checkpoint = Some(Checkpoint { content, kind, is_applied: false });
            }
            ExportStep::SendHandover => {
                let kind = CheckpointKind::Handover(state.host_logs[1]);
                export.checkpoint = Some(Checkpoint { content: export.content, kind, is_applied: false });
            }
            ExportStep::ApplyCheckpoint => {
                let checkpoint = export.checkpoint.as_mut()?;
                checkpoint.is_applied = true;
                head.content = checkpoint.content;
                head.generation = checkpoint.content.count_ones().strict_as::<u8>();
                head.is_resumable = checkpoint.kind == CheckpointKind::Sleep;
                head.holder_log = match checkpoint.kind {
                    CheckpointKind::Ordinary => Some(export.log),
                    CheckpointKind::LogSwitch(log) | CheckpointKind::Handover(log) => Some(log),
                    CheckpointKind::Sleep | CheckpointKind::Eviction => None,
                };
                head.epoch +=
                    u8::from(matches!(checkpoint.kind, CheckpointKind::LogSwitch(_) | CheckpointKind::Handover(_)));
                if matches!(checkpoint.kind, CheckpointKind::Handover(_)) {
                    head.wake_nonce = head.epoch;
                }
                if checkpoint.kind == CheckpointKind::Eviction && self.has_rule(Rule::ReplaceEvictedOnLogSwitch) {
                    head.attachment_id = UNUSED_ATTACHMENT_ID;
                }
            }
            ExportStep::ConfirmCheckpoint => {
                let checkpoint = export.checkpoint.take()?;
                export.durable_writes |= checkpoint.content;
                export.needs_checkpoint = false;
                state.history.acknowledged_writes |= checkpoint.content;
                match checkpoint.kind {
                    CheckpointKind::Ordinary => {}
                    CheckpointKind::Sleep | CheckpointKind::Eviction => export.disconnect(),
                    CheckpointKind::LogSwitch(log) => {
                        if !self.has_rule(Rule::BeginEpochBeforeAcknowledging) {
                            self.extend_durable_writes(export);
                        }
                        self.begin_epoch(export, export.epoch + 1, log, checkpoint.content)
                    }
                    // The successor trusts the head that it is sent, however much has happened since.
                    CheckpointKind::Handover(log) => {
                        let Export { epoch, attachment_id, content, .. } = std::mem::take(export);
                        state.history.has_resume_changed_content |= content != checkpoint.content;
                        if !state.exports[1][disk].is_open() {
                            state.exports[1][disk] = Export {
                                status: ExportStatus::Open,
                                epoch: epoch + 1,
                                log,
                                attachment_id,
                                wake_nonce: epoch + 1,
                                content,
                                durable_writes: content,
                                ..Export::default()
                            };
                        }
                    }
                }
            }
            ExportStep::Wake | ExportStep::Resume => {
                if step == ExportStep::Wake {
                    head.attachment_id = head.epoch + 1;
                } else {
                    state.history.has_resume_changed_content |= export.content != head.content;
                }
                (head.epoch, head.holder_log, head.is_resumable) = (head.epoch + 1, Some(host_log), false);
                head.wake_nonce = head.epoch;
                *export = Export {
                    status: ExportStatus::Open,
                    epoch: head.epoch,
                    log: host_log,
                    attachment_id: head.attachment_id,
                    wake_nonce: head.wake_nonce,
                    content: head.content,
                    durable_writes: head.content,
                    ..Export::default()
                };
            }
            ExportStep::Reattach => {
                state.history.has_forced_disk_reattached |= is_epoch_forced;
                (head.epoch, head.holder_log, head.is_resumable) = (head.epoch + 1, Some(host_log), false);
                self.begin_epoch(export, head.epoch, host_log, head.content);
                if self.has_rule(Rule::DiscardCheckpointOnReattach) {
                    export.checkpoint = None;
                }
            }
            ExportStep::RepeatCheckpoint => {
                state.history.has_forced_disk_reattached |= is_epoch_forced;
                export.checkpoint.as_mut()?.kind = CheckpointKind::LogSwitch(host_log);
                return self.apply_export_step(state, host, disk, ExportStep::ApplyCheckpoint);
            }
        }
        Some(())
    }

    /// Continues from a head that names `log` in `epoch` and holds `head_content`.
    fn begin_epoch(&self, export: &mut Export, epoch: u8, log: u8, head_content: WriteSet) {
        (export.epoch, export.log) = (epoch, log);
        export.durable_writes |= head_content;
        export.needs_checkpoint = self.has_rule(Rule::CheckpointAfterReattach) && export.content != head_content;
        if let Some(flush) = &mut export.empty_flush {
            (flush.barrier_log, flush.eligible_lanes) = (flush.barrier_log.map(|_| log), 0);
        }
    }

    /// Adds the records that have landed, and whose ancestors are durable.
    fn extend_durable_writes(&self, export: &mut Export) {
        while !export.needs_checkpoint && export.landed_writes & !export.durable_writes != 0 {
            // Write ids increase with the generation number.
            let next_write = 1 << (export.content & !export.durable_writes).trailing_zeros();
            if export.landed_writes & next_write == 0 && self.has_rule(Rule::AcknowledgeUnbrokenChain) {
                break;
            }
            export.durable_writes |= next_write;
        }
        export.landed_writes &= !export.durable_writes;
    }

    /// Acknowledges every flush that the protocol permits. Acknowledging later cannot violate an additional property.
    pub(super) fn acknowledge_flushes(&self, state: &mut State) {
        for export in state.exports.iter_mut().flatten().filter(|export| export.is_open()) {
            self.extend_durable_writes(export);
            state.history.acknowledged_writes |= export.durable_writes;

            let Some(flush) = &mut export.empty_flush else { continue };
            if flush.barrier_log.is_some() {
                continue;
            }
            flush.eligible_lanes = 0;
            if flush.content & !export.durable_writes == 0 || !self.has_rule(Rule::WaitForEarlierGenerations) {
                state.history.acknowledged_writes |= flush.content;
                state.history.has_stale_empty_flush_succeeded |= flush.is_stale;
                export.empty_flush = None;
            }
        }
    }
}
