//! The steps on one log: commits, truncation, deletion of slots, and heartbeats.

use az::StrictAs;

use super::state::{Heartbeat, Log, LogStatus, NEW_TIMER, RecordSet, SLOT_COUNT, Slot, State};
use super::{Feature, Rule, TakeoverModel};

/// A step on one lane of a log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LaneStep {
    /// The writer issues a PUT with any subset of its unacknowledged records, which covers every copy policy.
    SendCommit(RecordSet),
    /// The store applies the PUT or a retry of it, after any delay.
    ApplyCommit,
    /// The writer learns the outcome of the PUT, after any delay, from the response or a read-back.
    ConfirmCommit,
    SkipSlot,
    RaiseFloor,
    PublishEnd,
    DeleteSlot(usize),
    /// A duplicate of an old PUT recreates a deleted slot.
    ApplyDuplicate(usize),
}

/// A step of a log's heartbeat swap.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HeartbeatStep {
    Send,
    Apply,
    Confirm,
}

impl TakeoverModel {
    pub(super) fn abandon_log(&self, log: &mut Log) {
        log.is_abandoned = true;
        if self.has_rule(Rule::RevokeAbandonedLease) {
            log.lease_timer = 0;
        }
    }

    pub(super) fn list_lane_steps(
        &self,
        state: &State,
        log_index: usize,
        lane_index: usize,
        mut add: impl FnMut(LaneStep),
    ) {
        let log = &state.logs[log_index];
        let lane = &log.lanes[lane_index];
        let has_free_slot = usize::from(lane.next_index) < SLOT_COUNT - 1;
        let accepts_records = !log.is_abandoned || !self.has_rule(Rule::IgnoreAbandonedRecords);
        let accepts_barriers = !log.is_abandoned || !self.has_rule(Rule::IgnoreAbandonedSlots);
        // Without lost seals, omitting the validation only adds behaviours.
        let is_validated = log.lease_timer > 0
            || log.status == LogStatus::Active
            || !(self.has_feature(Feature::SealLoss) && self.has_rule(Rule::ValidateMainWrite));
        if lane.pending_records.is_some() {
            match lane.slots[usize::from(lane.next_index)] {
                Slot::Empty if self.has_rule(Rule::RetryUndecidedSlot) => add(LaneStep::ApplyCommit),
                Slot::Empty => [LaneStep::ApplyCommit, LaneStep::SkipSlot].into_iter().for_each(&mut add),
                Slot::Seal if self.has_rule(Rule::ReadBackSlot) => {}
                _ if !accepts_records && !accepts_barriers || !is_validated => {}
                Slot::Seal | Slot::Commit(_) | Slot::Deleted(_) => add(LaneStep::ConfirmCommit),
            }
        } else if has_free_slot && count_commits(state) < self.commit_count {
            let mut available_records = 0;
            for (_, export) in state.get_open_exports() {
                if accepts_records && usize::from(export.log) == log_index {
                    let writes = export.content & !export.durable_writes & !export.landed_writes;
                    available_records |= RecordSet::new(export.epoch, writes).0;
                }
            }
            let mut subset = available_records;
            while subset != 0 {
                add(LaneStep::SendCommit(RecordSet(subset)));
                subset = (subset - 1) & available_records;
            }
            let mut flushes = state.get_open_exports().filter_map(|(_, export)| export.empty_flush);
            if accepts_barriers && flushes.any(|flush| flush.barrier_log == Some(log_index.strict_as::<u8>())) {
                add(LaneStep::SendCommit(RecordSet(0)));
            }
        }

        if self.has_feature(Feature::CommitLoss) && log.status == LogStatus::Active {
            add(LaneStep::PublishEnd);
        }
        for (index, slot) in lane.slots.iter().enumerate() {
            match slot {
                Slot::Seal if self.has_feature(Feature::SealLoss) => add(LaneStep::DeleteSlot(index)),
                Slot::Commit(_) if index < lane.published_end.into() => add(LaneStep::DeleteSlot(index)),
                _ => {}
            }
        }

        if !self.has_feature(Feature::Truncation) {
            return;
        }
        let is_active = log.status == LogStatus::Active;
        if (is_active || log.status == LogStatus::Sealing && !self.has_rule(Rule::TruncateOnlyActive))
            && lane.floor < lane.next_index
            && (is_checkpointed(state, lane.slots[usize::from(lane.floor)])
                || !self.has_rule(Rule::TruncateOnlyCheckpointed))
        {
            add(LaneStep::RaiseFloor);
        }
        for (index, &slot) in lane.slots.iter().enumerate() {
            let is_listed_seal = index == usize::from(lane.seal_index) && self.has_rule(Rule::KeepSeals);
            let is_deletable = index < usize::from(lane.floor)
                || log.status == LogStatus::Recovered && !is_listed_seal
                || is_active && !self.has_rule(Rule::RaiseFloorBeforeDelete) && is_checkpointed(state, slot);
            match slot {
                Slot::Commit(_) | Slot::Seal if is_deletable => add(LaneStep::DeleteSlot(index)),
                Slot::Deleted(_) => add(LaneStep::ApplyDuplicate(index)),
                _ => {}
            }
        }
    }

    pub(super) fn apply_lane_step(
        &self,
        state: &mut State,
        log_index: usize,
        lane_index: usize,
        step: LaneStep,
    ) -> Option<()> {
        let Log { lanes, is_abandoned, lease_timer, .. } = &mut state.logs[log_index];
        let lane = &mut lanes[lane_index];
        let log_id = log_index.strict_as::<u8>();
        let has_commit_lease = self.has_feature(Feature::CommitLease) && self.leased_logs.contains(&log_index);
        let exports = state.exports.iter_mut().flatten().filter(|export| export.is_open());
        match step {
            LaneStep::SendCommit(records) => {
                (lane.pending_records, lane.commit_timer) =
                    (Some(records), if has_commit_lease { NEW_TIMER } else { 0 });
                for flush in exports.filter_map(|export| export.empty_flush.as_mut()) {
                    flush.eligible_lanes |= u8::from(flush.barrier_log == Some(log_id)) << lane_index;
                }
            }
            LaneStep::ApplyCommit => lane.slots[usize::from(lane.next_index)] = Slot::Commit(lane.pending_records?),
            LaneStep::ConfirmCommit => {
                let records = lane.pending_records.take()?;
                lane.next_index += 1;
                let timer = std::mem::take(&mut lane.commit_timer);
                if has_commit_lease && !*is_abandoned {
                    *lease_timer = if self.has_rule(Rule::StartCommitLeaseAtFirstSend) {
                        timer.max(*lease_timer)
                    } else {
                        NEW_TIMER
                    };
                }
                for export in exports {
                    if export.log == log_id && !(*is_abandoned && self.has_rule(Rule::IgnoreAbandonedRecords)) {
                        export.landed_writes |= records.get_writes(export.epoch) & export.content;
                    }
                    if let Some(flush) = &mut export.empty_flush
                        && flush.eligible_lanes & (1 << lane_index) != 0
                        && !(*is_abandoned && self.has_rule(Rule::IgnoreAbandonedSlots))
                    {
                        flush.barrier_log.take_if(|log| *log == log_id);
                    }
                }
            }
            LaneStep::SkipSlot => (lane.pending_records, lane.next_index) = (None, lane.next_index + 1),
            LaneStep::PublishEnd => {
                lane.published_end = lane.next_index;
                state.invalidate_observations(log_id);
            }
            LaneStep::RaiseFloor => {
                lane.floor += 1;
                state.invalidate_observations(log_id);
            }
            LaneStep::DeleteSlot(index) | LaneStep::ApplyDuplicate(index) => {
                lane.slots[index] = match lane.slots[index] {
                    Slot::Commit(records) => Slot::Deleted(records),
                    Slot::Deleted(records) => Slot::Commit(records),
                    Slot::Seal | Slot::Empty => Slot::Empty,
                };
            }
        }
        Some(())
    }

    pub(super) fn get_heartbeat_step(&self, state: &State, log_index: usize) -> Option<HeartbeatStep> {
        let log = &state.logs[log_index];
        let can_renew = log.status == LogStatus::Active || !self.has_rule(Rule::RenewLeaseOnlyActive);
        match log.heartbeat {
            _ if !self.leased_logs.contains(&log_index) => None,
            Heartbeat::Idle => (!log.is_abandoned).then_some(HeartbeatStep::Send),
            Heartbeat::Sent => can_renew.then_some(HeartbeatStep::Apply),
            Heartbeat::Applied => Some(HeartbeatStep::Confirm),
        }
    }

    pub(super) fn apply_heartbeat_step(&self, state: &mut State, log_index: usize, step: HeartbeatStep) {
        let log = &mut state.logs[log_index];
        match step {
            HeartbeatStep::Send => (log.heartbeat, log.heartbeat_timer) = (Heartbeat::Sent, NEW_TIMER),
            HeartbeatStep::Apply => {
                log.heartbeat = Heartbeat::Applied;
                // A read of the descriptor renews the commit lease too, and no observer notices it.
                if self.has_rule(Rule::UseUniqueSwapBodies) && !self.has_feature(Feature::CommitLease) {
                    state.invalidate_observations(log_index.strict_as::<u8>());
                }
            }
            HeartbeatStep::Confirm => {
                if !log.is_abandoned || !self.has_rule(Rule::IgnoreAbandonedHeartbeats) {
                    let timer =
                        if self.has_rule(Rule::StartLeaseAtFirstSend) { log.heartbeat_timer } else { NEW_TIMER };
                    log.lease_timer = log.lease_timer.max(timer);
                }
                (log.heartbeat, log.heartbeat_timer) = (Heartbeat::Idle, 0);
            }
        }
    }
}

fn count_commits(state: &State) -> u8 {
    let lanes = state.logs.iter().flat_map(|log| &log.lanes);
    lanes.map(|lane| lane.next_index + u8::from(lane.pending_records.is_some())).sum()
}

/// Reads the heads instead of the writer's older copies of them, which permits at least as much truncation.
fn is_checkpointed(state: &State, slot: Slot) -> bool {
    let Slot::Commit(records) = slot else { return false };
    state
        .heads
        .iter()
        .enumerate()
        .all(|(disk, head)| state.filter_uncheckpointed(records.get_writes(head.epoch), disk) == 0)
}
