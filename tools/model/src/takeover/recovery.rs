//! The steps of a recoverer. Any delay may separate two steps, so a recoverer can outlive the recovery of its log.

use az::StrictAs;

use super::export::ExportStep;
use super::state::{
    Delta, Eviction, LogStatus, NEW_TIMER, Recoverer, RecovererStatus, Slot, State, UNUSED_ATTACHMENT_ID,
};
use super::{Feature, Rule, TakeoverModel};

/// A step of one recoverer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryStep {
    ReadDescriptor {
        log: u8,
    },
    MarkSealing {
        forced_disk: Option<u8>,
    },
    /// Creates a seal in the lane's next slot, or reads the object that occupies the slot.
    SealSlot {
        lane: usize,
    },
    CheckSeals,
    ReadHead,
    SwapHead,
    /// The forced wake of `host` applies the recoverer's proposal and its own change in one swap.
    SwapHeadAndWake {
        host: usize,
    },
    /// The recoverer is told that a wake has swapped the head, which need not be so.
    SkipSwap,
    MarkRecovered,
}

impl State {
    /// The ETag of the descriptor of `log` changed. A swap based on an older version fails, and its sender starts
    /// again with a new timer, because it cannot know whether it observed the last `Active` version.
    pub(super) fn invalidate_observations(&mut self, log: u8) {
        for recoverer in &mut self.recoverers {
            if recoverer.status == RecovererStatus::Observing && recoverer.log == log {
                *recoverer = Recoverer::default();
            }
        }
    }
}

impl TakeoverModel {
    fn must_check_seals(&self, recoverer: &Recoverer) -> bool {
        self.has_feature(Feature::SealLoss)
            && self.has_rule(Rule::CheckMainSealsAfterLease)
            && !recoverer.has_checked_seals
    }

    pub(super) fn list_recovery_steps(&self, state: &State, index: usize, mut add: impl FnMut(RecoveryStep)) {
        let recoverer = &state.recoverers[index];
        match recoverer.status {
            RecovererStatus::Idle => {
                for log in 0..self.sealable_log_count {
                    if matches!(state.get_log(log).status, LogStatus::Active | LogStatus::Sealing) {
                        add(RecoveryStep::ReadDescriptor { log });
                    }
                }
            }
            RecovererStatus::Observing => {
                add(RecoveryStep::MarkSealing { forced_disk: None });
                // The lanes are listed during the swap, which matters only to the commit lease.
                for lane in (0..self.lane_count).filter(|_| self.has_feature(Feature::CommitLease)) {
                    let slot =
                        state.get_log(recoverer.log).lanes[lane].slots[usize::from(recoverer.slot_indexes[lane])];
                    if matches!(slot, Slot::Commit(_)) {
                        add(RecoveryStep::SealSlot { lane });
                    }
                }
                if self.has_feature(Feature::ForcedWake) && state.heads[0].holder_log == Some(recoverer.log) {
                    add(RecoveryStep::MarkSealing { forced_disk: Some(0) });
                }
            }
            RecovererStatus::Recovering => {
                let mut is_sealed = true;
                for lane in (0..self.lane_count).filter(|&lane| !recoverer.is_lane_sealed[lane]) {
                    is_sealed = false;
                    add(RecoveryStep::SealSlot { lane });
                }
                // Any recoverer may be the log's own host.
                let skips_lease = self.has_feature(Feature::OwnRecovery)
                    && (state.get_log(recoverer.log).is_abandoned || !self.has_rule(Rule::AbandonBeforeOwnRecovery));
                let is_lease_expired = recoverer.timer == 0 || skips_lease || !self.has_rule(Rule::WaitForLeaseExpiry);
                let may_propose = self.has_feature(Feature::ForcedWake) && recoverer.delta.is_some();
                if may_propose
                    && (is_sealed && is_lease_expired && !self.must_check_seals(recoverer)
                        || !self.has_rule(Rule::ProposeOnlyWhenSwappable))
                {
                    self.waking_hosts.iter().for_each(|&host| add(RecoveryStep::SwapHeadAndWake { host }));
                    if !self.has_rule(Rule::ConfirmJointSwap) {
                        add(RecoveryStep::SkipSwap);
                    }
                }
                if recoverer.delta.is_none() && usize::from(recoverer.disk) < self.disk_count {
                    if is_sealed || !self.has_rule(Rule::SealBeforeReadingHeads) {
                        add(RecoveryStep::ReadHead);
                    }
                } else if is_sealed && is_lease_expired {
                    if self.must_check_seals(recoverer) {
                        return add(RecoveryStep::CheckSeals);
                    }
                    add(if recoverer.delta.is_some() { RecoveryStep::SwapHead } else { RecoveryStep::MarkRecovered });
                }
            }
        }
    }

    pub(super) fn apply_recovery_step(&self, state: &mut State, index: usize, step: RecoveryStep) -> Option<()> {
        let mut recoverer = state.recoverers[index];
        let log = &mut state.logs[usize::from(recoverer.log)];
        match step {
            RecoveryStep::ReadDescriptor { log } => {
                let is_active = state.get_log(log).status == LogStatus::Active;
                recoverer.status = if is_active { RecovererStatus::Observing } else { RecovererStatus::Recovering };
                recoverer.log = log;
                recoverer.slot_indexes = state.get_log(log).lanes.map(|lane| lane.floor);
                recoverer.timer = if self.leased_logs.is_empty() { 0 } else { NEW_TIMER };
            }
            RecoveryStep::MarkSealing { forced_disk } => {
                log.status = LogStatus::Sealing;
                log.eviction = forced_disk.map(|disk| {
                    let head = &state.heads[usize::from(disk)];
                    Eviction { disk, attachment_id: head.attachment_id, epoch: head.epoch }
                });
                recoverer.status = RecovererStatus::Recovering;
                // Until this swap, a read of the descriptor may have renewed the commit lease.
                if self.has_feature(Feature::CommitLease) {
                    recoverer.timer = NEW_TIMER;
                }
                state.invalidate_observations(recoverer.log);
            }
            RecoveryStep::SealSlot { lane } => {
                let is_published = recoverer.slot_indexes[lane] < log.lanes[lane].published_end;
                let slot = &mut log.lanes[lane].slots[usize::from(recoverer.slot_indexes[lane])];
                if let Slot::Commit(records) = *slot {
                    recoverer.records.0 |= records.0;
                    recoverer.slot_indexes[lane] += 1;
                    if self.has_feature(Feature::CommitLease) && self.has_rule(Rule::WaitForLeaseOfLastCommit) {
                        recoverer.timer = NEW_TIMER;
                    }
                } else if is_published && self.has_rule(Rule::CheckMainEnds) {
                    return None;
                } else {
                    *slot = Slot::Seal;
                    recoverer.is_lane_sealed[lane] = true;
                }
            }
            RecoveryStep::CheckSeals => {
                recoverer.has_checked_seals = true;
                for (index, lane) in log.lanes.iter().enumerate().take(self.lane_count) {
                    if lane.slots[usize::from(recoverer.slot_indexes[index])] != Slot::Seal {
                        (recoverer.is_lane_sealed[index], recoverer.has_checked_seals) = (false, false);
                        (recoverer.delta, recoverer.disk) = (None, 0);
                    }
                }
            }
            RecoveryStep::ReadHead => {
                recoverer.delta = self.compute_delta(state, &recoverer);
                recoverer.disk += u8::from(recoverer.delta.is_none());
            }
            RecoveryStep::SwapHead => {
                let delta = recoverer.delta.take()?;
                let head = &mut state.heads[usize::from(recoverer.disk)];
                let is_base_unchanged = (head.epoch, head.generation) == (delta.base_epoch, delta.base_generation);
                if (head.holder_log == Some(recoverer.log) || !self.has_rule(Rule::RecheckHolder))
                    && (is_base_unchanged || !self.has_rule(Rule::RecomputeDelta))
                {
                    head.content |= delta.writes;
                    head.generation = delta.base_generation + delta.writes.count_ones().strict_as::<u8>();
                    head.holder_log = None;
                    if log.has_evicted(recoverer.disk.into(), head.attachment_id)
                        && self.has_rule(Rule::ReplaceForcedAttachment)
                    {
                        head.attachment_id = UNUSED_ATTACHMENT_ID;
                    }
                    recoverer.disk += 1;
                }
            }
            RecoveryStep::SwapHeadAndWake { host } => {
                let disk = usize::from(recoverer.disk);
                self.apply_recovery_step(state, index, RecoveryStep::SwapHead)?;
                let is_swapped = state.recoverers[index].disk > recoverer.disk;
                (is_swapped && state.heads[disk].epoch < self.max_epoch).then_some(())?;
                return self.apply_export_step(state, host, disk, ExportStep::Wake);
            }
            RecoveryStep::SkipSwap => (recoverer.delta, recoverer.disk) = (None, recoverer.disk + 1),
            RecoveryStep::MarkRecovered => {
                if log.status == LogStatus::Sealing || !self.has_rule(Rule::KeepRecoveredDescriptor) {
                    log.status = LogStatus::Recovered;
                    for (lane, seal_index) in log.lanes.iter_mut().zip(recoverer.slot_indexes) {
                        lane.seal_index = seal_index;
                    }
                }
                recoverer = Recoverer::default();
            }
        }
        state.recoverers[index] = recoverer;
        Some(())
    }

    /// Returns `None` if the recoverer leaves the head of its current disk unchanged.
    fn compute_delta(&self, state: &State, recoverer: &Recoverer) -> Option<Delta> {
        let disk = usize::from(recoverer.disk);
        let head = &state.heads[disk];
        if head.holder_log != Some(recoverer.log) && self.has_rule(Rule::RecheckHolder) {
            return None;
        }
        let logged_writes = if self.has_rule(Rule::RecoverOnlyHeadEpoch) {
            recoverer.records.get_writes(head.epoch)
        } else {
            recoverer.records.get_all_writes()
        };
        let newer_writes = state.filter_uncheckpointed(logged_writes, disk);
        let writes =
            if self.has_rule(Rule::RecoverUnbrokenChain) { state.find_chain(newer_writes, disk) } else { newer_writes };
        let has_records = recoverer.records.get_all_writes() & state.disk_writes[disk] != 0;
        let needs_swap = writes != 0 || has_records && self.has_rule(Rule::SwapHeadWithBrokenChain);
        needs_swap.then_some(Delta { base_epoch: head.epoch, base_generation: head.generation, writes })
    }
}
