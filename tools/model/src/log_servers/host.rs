//! The steps of the log's host.

use super::state::{Check, Group, Lease, LeaseWait, LogState, Mask, SERVER_COUNT, State, Stream, get_mask_below};
use super::{LogServerModel, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HostAction {
    /// Opens the streams of the next group.
    OpenGroup,
    PublishGroup,
    /// Publishes the incarnation that `server` has now in `group`.
    ReplaceMember {
        group: usize,
        server: usize,
    },
    RemoveMember {
        group: usize,
        server: usize,
    },
    /// Publishes the floor and the end of `group`.
    RaiseFloor {
        group: usize,
    },
    DropGroup {
        group: usize,
    },
    Append {
        group: usize,
        address: usize,
        server: usize,
    },
    Acknowledge {
        group: usize,
    },
    CommitToMainBucket,
    Checkpoint,
    Truncate {
        group: usize,
        server: usize,
    },
    BeginEmptyFlush,
    Check {
        group: usize,
        server: usize,
    },
    AcknowledgeEmptyFlush {
        group: usize,
    },
}

impl LogServerModel {
    pub(super) fn list_host_actions(&self) -> Vec<HostAction> {
        use HostAction::*;
        let mut actions = vec![OpenGroup, PublishGroup];
        actions.extend(self.has_main_commits.then_some(CommitToMainBucket));
        actions.extend(self.has_checkpoints.then_some(Checkpoint));
        actions.extend(self.has_leases.then_some(BeginEmptyFlush));
        for (group, &member_count) in self.member_counts.iter().enumerate() {
            actions.extend([Acknowledge { group }, AcknowledgeEmptyFlush { group }]);
            actions.extend([RaiseFloor { group }, DropGroup { group }].into_iter().filter(|_| self.has_checkpoints));
            for server in 0..member_count {
                actions.extend([Check { group, server }, Truncate { group, server }, ReplaceMember { group, server }]);
                actions.extend(self.has_member_removal.then_some(RemoveMember { group, server }));
                let addresses = (0..member_count).filter(|address| self.has_misrouting || *address == server);
                actions.extend(addresses.map(|address| Append { group, address, server }));
            }
        }
        actions
    }

    /// Returns whether the host counts the answer of `server` to a request that it sends to `address` now.
    fn is_confirmed(&self, state: &State, group: usize, address: usize, server: usize) -> bool {
        let (stream, listed) = (state.streams[group][server], state.bucket.groups[group]);
        let is_published = match listed {
            Some(listed) if listed.incarnations[server] == 0 => {
                stream.is_continuous && !self.has_rule(Rule::CountOnlyListedMembers)
            }
            Some(listed) => stream.is_continuous && stream.incarnation == listed.incarnations[server],
            None => {
                stream.is_continuous
                    && state.bucket.has_dropped_group(group)
                    && !self.has_rule(Rule::CountOnlyListedGroups)
            }
        };
        stream.incarnation != 0
            && !stream.is_fenced
            && (address == server || !self.has_rule(Rule::CountDistinctServers))
            && (is_published || !self.has_rule(Rule::CountOnlyPublishedIncarnations))
    }

    fn is_quorum(&self, state: &State, confirmations: Mask) -> bool {
        confirmations.count_ones() >= 2
            && !(state.host.is_heartbeat_lease_expired && self.has_rule(Rule::CountOnlyWithinHeartbeatLease))
    }

    pub(super) fn apply_host_action(&self, state: &mut State, action: HostAction) -> Option<()> {
        use HostAction::*;
        (!state.host.is_stopped).then_some(())?;
        match action {
            OpenGroup => {
                let (group, stream) = (state.host.opened_group_count, Stream::create(1));
                state.streams[..self.member_counts.len()].get_mut(group)?[..self.member_counts[group]].fill(stream);
                state.host.opened_group_count += 1;
            }
            PublishGroup | ReplaceMember { .. } | RemoveMember { .. } | RaiseFloor { .. } | DropGroup { .. } => {
                self.send_heartbeat(state, action)?
            }
            Append { .. } | Acknowledge { .. } | CommitToMainBucket => self.commit_record(state, action)?,
            Checkpoint if !state.bucket.is_head_released => {
                state.bucket.head_generation = state.host.acknowledged_count
            }
            Truncate { group, server } => {
                let published_floor = state.bucket.groups[group]?.floor;
                let is_early = !self.has_rule(Rule::TruncateOnlyPublishedFloors);
                let floor = if is_early { state.bucket.head_generation } else { published_floor };
                let stream = Some(&mut state.streams[group][server]).filter(|stream| stream.is_continuous)?;
                (stream.floor, stream.records) = (floor, stream.records & !get_mask_below(floor));
            }
            BeginEmptyFlush | Check { .. } | AcknowledgeEmptyFlush { .. } => self.check_ownership(state, action)?,
            Checkpoint => return None,
        }
        Some(())
    }

    fn send_heartbeat(&self, state: &mut State, action: HostAction) -> Option<()> {
        let State { bucket, host, streams, .. } = state;
        (bucket.log_state == LogState::Active).then_some(())?;
        let is_early = !self.has_rule(Rule::DropOnlyCheckpointedBatches);
        let floor = if is_early { host.acknowledged_count } else { bucket.head_generation };
        match action {
            // A group whose heartbeat has not been sent before the next one was opened is never published.
            HostAction::PublishGroup if bucket.next_group_number < host.opened_group_count => {
                let group = host.opened_group_count - 1;
                let incarnations =
                    std::array::from_fn::<_, SERVER_COUNT, _>(|server| u8::from(server < self.member_counts[group]));
                bucket.groups[group] = Some(Group { incarnations, ..Group::default() });
                bucket.next_group_number = group + 1;
            }
            HostAction::ReplaceMember { group, server } if !self.has_rule(Rule::CatchUpBeforeRejoin) => {
                streams[group][server].is_continuous.then_some(())?;
                bucket.groups[group].as_mut()?.incarnations[server] = streams[group][server].incarnation;
            }
            HostAction::RemoveMember { group, server } => {
                let listed = bucket.groups[group].as_mut().filter(|listed| listed.iter_members().count() > 2)?;
                listed.incarnations[server] = 0;
                let sent_records = host.confirmed_records[group].iter().fold(0, |union, records| union | records);
                let is_complete = |member: usize| host.confirmed_records[group][member] == sent_records;
                (listed.iter_members().all(is_complete) || !self.has_rule(Rule::ShrinkOnlyToCompleteMembers))
                    .then_some(())?;
            }
            HostAction::RaiseFloor { group } => {
                let listed = bucket.groups[group].as_mut()?;
                (listed.floor, listed.durable_records) = (floor, host.durable_records[group] & !get_mask_below(floor));
            }
            HostAction::DropGroup { group } if host.durable_records[group] >> floor == 0 => {
                bucket.groups[group].take()?;
                host.confirmations[group] = 0;
            }
            _ => return None,
        }
        Some(())
    }

    fn commit_record(&self, state: &mut State, action: HostAction) -> Option<()> {
        (state.host.acknowledged_count < self.record_count).then_some(())?;
        let record = 1 << state.host.acknowledged_count;
        match action {
            HostAction::Append { group, address, server } if self.is_confirmed(state, group, address, server) => {
                state.streams[group][server].records |= record;
                state.host.confirmations[group] |= 1 << address;
                state.host.confirmed_records[group][server] |= if self.has_member_removal { record } else { 0 };
                return Some(());
            }
            HostAction::Acknowledge { group } if self.is_quorum(state, state.host.confirmations[group]) => {
                state.host.durable_records[group] |= record;
            }
            HostAction::CommitToMainBucket if !state.bucket.is_main_sealed => state.bucket.main_records |= record,
            _ => return None,
        }
        state.host.acknowledged_count += 1;
        state.host.confirmations = Default::default();
        Some(())
    }

    fn check_ownership(&self, state: &mut State, action: HostAction) -> Option<()> {
        let is_opened = state.opened_generation.is_some();
        match action {
            HostAction::BeginEmptyFlush => {
                let is_waiting = state.lease_wait != LeaseWait::NotStarted;
                let lease = if is_waiting { Lease::OutlastsWait } else { Lease::EndsWithWait };
                let check = Check { is_sent_after_open: is_opened, lease, ..Check::default() };
                let shared = state.host.check.filter(|_| !self.has_rule(Rule::CheckAfterEmptyFlush));
                state.host.check =
                    Some(shared.map_or(check, |shared| Check { is_sent_after_open: is_opened, ..shared }));
            }
            HostAction::Check { group, server } if self.is_confirmed(state, group, server, server) => {
                state.host.check.as_mut()?.confirmations[group] |= 1 << server;
            }
            HostAction::AcknowledgeEmptyFlush { group } => {
                let check =
                    state.host.check.take().filter(|check| self.is_quorum(state, check.confirmations[group]))?;
                state.has_false_empty_flush |= check.is_sent_after_open;
                state.host.commit_lease = state.host.commit_lease.max(check.lease);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Stream {
    pub(super) fn create(incarnation: u8) -> Self {
        Self { incarnation, is_continuous: true, ..Self::default() }
    }
}
