//! The steps of recoverers, of the host that opens the disk next, and of sweeps.

use super::state::{Group, Lease, LeaseWait, LogState, Mask, Proof, Recoverer, SERVER_COUNT, State, Stream, View};
use super::{LogServerModel, Rule};

type GroupViews = [Option<View>; SERVER_COUNT];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryAction {
    Claim,
    Fence {
        recoverer: usize,
        group: usize,
        server: usize,
    },
    /// The address reaches a server that runs on an old copy of the member's disk, while the member runs on.
    FenceClone {
        group: usize,
        server: usize,
    },
    /// Seals the main bucket's lanes, and builds the index from the answers so far.
    Index {
        recoverer: usize,
    },
    SwapHead {
        recoverer: usize,
    },
    Finish {
        recoverer: usize,
    },
    StartLeaseWait,
    FinishLeaseWait,
    ExpireHeartbeatLease,
    Abandon,
    OpenDisk,
    /// Reads the descriptor, or that of the bucket's copy, and decides to delete the streams of `group`.
    Sweep {
        group: usize,
        is_in_copy: bool,
    },
    /// The retention passes in the copy, while the original's host still runs. That it outlasts the takeover of a host which
    /// has stopped or was fenced is an assumption.
    EndRetention,
    DeleteStream {
        group: usize,
        server: usize,
    },
}

impl LogServerModel {
    pub(super) fn list_recovery_actions(&self) -> Vec<RecoveryAction> {
        use RecoveryAction::*;
        let mut actions = vec![Claim, OpenDisk];
        actions.extend(self.has_bucket_copy.then_some(EndRetention));
        actions.extend(
            [StartLeaseWait, FinishLeaseWait, ExpireHeartbeatLease, Abandon].into_iter().filter(|_| self.has_leases),
        );
        for recoverer in 0..self.recoverer_count {
            actions.extend([Index { recoverer }, SwapHead { recoverer }, Finish { recoverer }]);
        }
        for (group, &member_count) in self.member_counts.iter().enumerate() {
            actions.extend(
                [false, true].map(|is_in_copy| Sweep { group, is_in_copy }).into_iter().filter(|_| self.has_sweeps),
            );
            for server in 0..member_count {
                actions.extend([FenceClone { group, server }, DeleteStream { group, server }]);
                actions.extend((0..self.recoverer_count).map(|recoverer| Fence { recoverer, group, server }));
            }
        }
        actions
    }

    pub(super) fn create_view(&self, state: &State, group: &Group, server: usize, stream: Stream) -> View {
        let is_found = !state.has_exchanged_addresses || server > 1 || self.has_rule(Rule::MatchAnswersByIncarnation);
        let is_published = is_found && stream.incarnation == group.incarnations[server];
        let proof = if !is_published && self.has_rule(Rule::TrustOnlyPublishedIncarnations)
            || stream.floor > group.floor && self.has_rule(Rule::CheckStreamFloor)
            || stream.is_damaged && self.has_rule(Rule::RefuseDamagedStreams)
        {
            Proof::None
        } else if stream.is_copied && self.has_rule(Rule::RefuseTwoCopiedMembers) {
            Proof::Copied
        } else if stream.is_continuous || !self.has_rule(Rule::RequireBothRestartedMembers) {
            Proof::Continuous
        } else {
            Proof::Restarted
        };
        View { proof, records: stream.records }
    }

    /// Returns whether the members in `views` show that no two members have acknowledged a batch which they all lack.
    fn covers_all_pairs(&self, listed: &Group, views: &GroupViews) -> bool {
        let get_proof = |server: usize| views[server].map_or(Proof::None, |view| view.proof);
        let list_pairs = |right| listed.iter_members().filter(move |left| *left < right).map(move |left| [left, right]);
        let mut pairs = listed.iter_members().flat_map(list_pairs);
        pairs.all(|pair| {
            let proofs = pair.map(get_proof);
            proofs.contains(&Proof::Continuous) || proofs.contains(&Proof::Restarted) && !proofs.contains(&Proof::None)
        })
    }

    /// Returns the records to replay, or `None` if the takeover must wait or fail.
    fn index_group(&self, listed: &Group, views: &GroupViews) -> Option<Mask> {
        self.covers_all_pairs(listed, views).then_some(())?;
        let is_replayed = |record: &Mask| {
            let is_source = |view: &View| view.proof == Proof::Continuous || self.has_rule(Rule::UseEveryRecordRead);
            let views_without_record = views.map(|view| view.filter(|view| view.records & record == 0));
            views.iter().flatten().any(|view| view.records & record != 0 && is_source(view))
                && (listed.durable_records & record != 0 || !self.covers_all_pairs(listed, &views_without_record))
        };
        let records: Mask = (0..self.record_count).map(|index| 1 << index).filter(is_replayed).sum();
        (listed.durable_records & !records == 0 || !self.has_rule(Rule::CheckServerGroupEnd)).then_some(records)
    }

    pub(super) fn apply_recovery_action(&self, state: &mut State, action: RecoveryAction) -> Option<()> {
        use RecoveryAction::*;
        let bucket = &mut state.bucket;
        let is_lease_over = !self.has_leases || state.lease_wait == LeaseWait::Finished;
        match action {
            Claim if bucket.log_state == LogState::Active => {
                bucket.log_state = LogState::Sealing;
                state.recoverers[..self.recoverer_count].fill(Recoverer::Fencing(Default::default()));
            }
            Fence { .. } | FenceClone { .. } | Index { .. } => self.read_log(state, action)?,
            // A recoverer that has found no record leaves the head to the `Recovered` state.
            SwapHead { recoverer } if is_lease_over => {
                let Recoverer::Releasing(records) = state.recoverers[recoverer] else { return None };
                if records != 0 && !std::mem::replace(&mut bucket.is_head_released, true) {
                    bucket.head_generation = (bucket.head_generation..).find(|index| records & 1 << index == 0)?;
                }
                state.recoverers[recoverer] = Recoverer::Finishing;
            }
            Finish { recoverer } if state.recoverers[recoverer] == Recoverer::Finishing => {
                (bucket.log_state == LogState::Sealing).then_some(())?;
                (bucket.log_state, state.recoverers[recoverer]) = (LogState::Recovered, Recoverer::Done);
            }
            OpenDisk
                if bucket.is_head_released || matches!(bucket.log_state, LogState::Recovered | LogState::Abandoned) =>
            {
                state.opened_generation.get_or_insert(bucket.head_generation);
                bucket.is_head_released = true;
            }
            StartLeaseWait | FinishLeaseWait | ExpireHeartbeatLease | Abandon => self.wait_for_leases(state, action)?,
            Sweep { group, is_in_copy } => {
                let read = if is_in_copy { state.backup?.0 } else { *bucket };
                let is_dropped = match self.has_rule(Rule::DeleteOnlyDroppedGroups) {
                    true => read.has_dropped_group(group),
                    false => read.groups[group].is_none(),
                };
                // The hosts of a copy can recover its log at any time.
                let is_recovered = if is_in_copy {
                    state.has_witness_in_copy || !self.has_rule(Rule::DeleteOnlyInOwnBucket)
                } else {
                    read.log_state == LogState::Recovered
                };
                state.swept_groups |= Mask::from(is_dropped || is_recovered) << group;
            }
            EndRetention
                if state.backup.is_some() && !state.host.is_stopped && bucket.log_state == LogState::Active =>
            {
                let is_open = |stream: &Stream| stream.is_continuous && !stream.is_fenced;
                (!state.streams.as_flattened().iter().any(is_open) || !self.has_rule(Rule::RetainOpenStreams))
                    .then_some(())?;
                for (group, streams) in state.streams.iter().enumerate() {
                    state.swept_groups |= Mask::from(streams.iter().any(|stream| stream.incarnation != 0)) << group;
                }
            }
            DeleteStream { group, server } if state.swept_groups & 1 << group != 0 => {
                state.streams[group][server] = Stream::default();
            }
            _ => return None,
        }
        Some(())
    }

    fn read_log(&self, state: &mut State, action: RecoveryAction) -> Option<()> {
        let recoverer = match action {
            RecoveryAction::Fence { recoverer, .. } | RecoveryAction::Index { recoverer } => recoverer,
            _ => 0,
        };
        let Recoverer::Fencing(mut views) = state.recoverers[recoverer] else { return None };
        let (group, server, stream) = match action {
            RecoveryAction::Fence { group, server, .. } => {
                let stream = &mut state.streams[group][server];
                stream.is_fenced |= stream.is_continuous && self.has_rule(Rule::FenceBeforeRead);
                (group, server, *stream)
            }
            RecoveryAction::FenceClone { group, server } => {
                self.record_rollback(state, server)?;
                (group, server, Stream { is_continuous: false, ..Stream::create(1) })
            }
            _ => {
                let mut records = state.bucket.main_records;
                for (group, listed) in state.bucket.groups.iter().enumerate() {
                    records |= listed.map_or(Some(0), |listed| self.index_group(&listed, &views[group]))?;
                }
                (state.bucket.is_main_sealed, state.recoverers[recoverer]) = (true, Recoverer::Releasing(records));
                return Some(());
            }
        };
        let listed = state.bucket.groups[group].filter(|listed| listed.incarnations[server] != 0)?;
        views[group][server].is_none().then_some(())?;
        views[group][server] = Some(self.create_view(state, &listed, server, stream));
        state.recoverers[recoverer] = Recoverer::Fencing(views);
        Some(())
    }

    fn wait_for_leases(&self, state: &mut State, action: RecoveryAction) -> Option<()> {
        (state.bucket.log_state == LogState::Sealing).then_some(())?;
        let (host, is_fenced) = (&mut state.host, matches!(state.recoverers[0], Recoverer::Releasing(_)));
        match (action, state.lease_wait) {
            (RecoveryAction::StartLeaseWait, LeaseWait::NotStarted) => {
                (is_fenced || !self.has_rule(Rule::WaitForLeaseAfterFence)).then_some(())?;
                state.lease_wait = LeaseWait::Running;
            }
            (RecoveryAction::FinishLeaseWait, LeaseWait::Running) => {
                let leases =
                    [&mut host.commit_lease].into_iter().chain(host.check.as_mut().map(|check| &mut check.lease));
                leases.filter(|lease| **lease == Lease::EndsWithWait).for_each(|lease| *lease = Lease::Expired);
                state.lease_wait = LeaseWait::Finished;
            }
            (RecoveryAction::ExpireHeartbeatLease, _) => host.is_heartbeat_lease_expired = true,
            (RecoveryAction::Abandon, _) if host.is_heartbeat_lease_expired => {
                (state.bucket.log_state, state.bucket.is_main_sealed) = (LogState::Abandoned, true);
            }
            _ => return None,
        }
        Some(())
    }
}
