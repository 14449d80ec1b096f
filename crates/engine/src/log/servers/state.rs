//! A log's groups of servers and its requests to them, free of I/O.
//!
//! A group is proposed, published by a heartbeat, active, retired, and finally dropped by a heartbeat. A retired group
//! waits for the disks' regular checkpoints while two of its members work. See `journal/retired-server-groups.md`.

use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;
use wakedisk_format::{SERVER_WRITE_QUORUM, ServerGroup, StreamIncarnation};

use super::group::{Group, GroupMember, MemberFault};
use crate::log::confirmations::RequestNumber;
use crate::log::queue::{Batch, Sequence};
use crate::util::token_bucket::TokenBucket;

/// Even if others succeed, a request is overdue after this many ticks, and one more for each `BYTES_PER_TICK`.
const OVERDUE_TICK_COUNT: usize = 40;
const BYTES_PER_TICK: usize = 4 << 20;
/// At the rates below, this many are in flight once the oldest has waited for about 200 ms.
const MAX_SMALL_BATCHES_IN_FLIGHT: usize = 64;
const MAX_SMALL_BYTES_IN_FLIGHT: usize = 4 << 20;
const MAX_LARGE_BATCHES_IN_FLIGHT: usize = 2;
/// A batch costs six system calls, so this bounds the CPU time of a busy host, whose records then share batches.
const PIPELINED_BATCHES_PER_SECOND: f64 = 4000.0;
/// The round trip is the age of the oldest batch in flight, since that of earlier ones predicts it badly. A record waits for
/// at most this fraction of it, in the log's queue, which is fair. A host that is short of CPU has long round trips, and so
/// sends fewer and larger batches.
const PIPELINED_BATCHES_PER_ROUND_TRIP: f64 = 12.0;
const MAX_PIPELINED_BURST: f64 = 4.0;
/// Bounds the streams that a takeover fences while retired groups wait for checkpoints.
const MAX_GROUP_COUNT: usize = 16;
/// Checkpoints release the retired groups before this many newest ones early, which leaves room for further groups.
const MAX_KEPT_GROUP_COUNT: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    Check,
    SmallBatch,
    LargeBatch,
}

/// Identifies a request to one member.
#[derive(Clone, Copy)]
pub(super) struct Target {
    pub number: RequestNumber,
    kind: RequestKind,
    /// The member's at the time of the request. `None` for a large batch, whose time says nothing about the member.
    tick_number: Option<u64>,
    pub group_number: u32,
    pub member_index: usize,
    pub server_index: usize,
    pub incarnation: StreamIncarnation,
}

pub(super) type Targets = SmallVec<[Target; 3]>;

/// A request to all working members of a group, whose outcome is open.
pub(super) struct PendingRequest {
    pub number: RequestNumber,
    /// With its number in the group. `None` for a check.
    pub batch: Option<(u64, Batch)>,
    pub first_sent_at: Duration,
    /// Its records are queued for the main bucket too.
    pub is_overdue: bool,
    pub added_at: Instant,
    kind: RequestKind,
    group_number: u32,
    success_count: usize,
    unanswered_count: usize,
    tick_count: usize,
}

impl PendingRequest {
    fn get_byte_count(&self) -> usize {
        self.batch.as_ref().map_or(0, |(_, batch)| batch.byte_count)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    Success,
    Refusal,
    /// The connection has failed or timed out.
    Missing,
}

pub(super) enum Outcome {
    Durable(PendingRequest),
    Failed(PendingRequest),
}

/// A stream that no descriptor lists, or ever will.
#[derive(Clone, Copy)]
pub(super) struct UnusedStream {
    pub server_index: usize,
    pub group_number: u32,
}

struct PipeliningBudget(TokenBucket);

impl Default for PipeliningBudget {
    fn default() -> Self {
        Self(TokenBucket::new(PIPELINED_BATCHES_PER_SECOND, MAX_PIPELINED_BURST))
    }
}

#[derive(Default)]
pub(super) struct ServerState {
    /// The groups that the next heartbeat publishes, oldest first.
    groups: Vec<Group>,
    proposed_number: Option<u32>,
    active_number: Option<u32>,
    /// The latest group that has failed to open. A heartbeat lets sweeps delete those of its streams that the host misses.
    pub abandoned_number: Option<u32>,
    /// Those that the heartbeat in flight no longer lists.
    dropped_groups: Vec<Group>,
    requests: Vec<PendingRequest>,
    pipelining_budget: PipeliningBudget,
    /// No group is proposed any more.
    is_closed: bool,
}

impl ServerState {
    pub fn get_active_group(&self) -> Option<&Group> {
        self.groups.iter().find(|group| Some(group.number) == self.active_number)
    }

    fn find_group(&mut self, number: u32) -> Option<&mut Group> {
        self.groups.iter_mut().find(|group| group.number == number)
    }

    fn iter_active_requests(&self) -> impl Iterator<Item = &PendingRequest> {
        self.requests.iter().filter(|request| Some(request.group_number) == self.active_number)
    }

    pub fn get_space(&self) -> u64 {
        self.groups.iter().map(|group| group.space).sum()
    }

    pub fn count_requests(&self, kind: RequestKind) -> usize {
        self.iter_active_requests().filter(|request| request.kind == kind).count()
    }

    /// Returns whether a batch may be sent now. If not, one is in flight, so no timer is needed to try again.
    pub fn try_admit_batch(&mut self, is_large: bool) -> bool {
        if is_large {
            return self.count_requests(RequestKind::LargeBatch) < MAX_LARGE_BATCHES_IN_FLIGHT;
        }
        let batches = self.iter_active_requests().filter(|request| request.kind == RequestKind::SmallBatch);
        let now = Instant::now();
        let (count, byte_count, oldest_at) = batches.fold((0, 0, now), |(count, sum, oldest_at), request| {
            (count + 1, sum + request.get_byte_count(), oldest_at.min(request.added_at))
        });
        let rate = PIPELINED_BATCHES_PER_ROUND_TRIP / (now - oldest_at).as_secs_f64();
        self.pipelining_budget.0.set_rate(rate.min(PIPELINED_BATCHES_PER_SECOND));
        count == 0
            || count < MAX_SMALL_BATCHES_IN_FLIGHT
                && byte_count < MAX_SMALL_BYTES_IN_FLIGHT
                && self.pipelining_budget.0.try_take(1.0).is_ok()
    }

    /// Returns whether there is an active group that answers in time.
    pub fn is_writable(&self, is_large: bool) -> bool {
        let is_blocking = |request: &PendingRequest| request.is_overdue && request.kind == RequestKind::LargeBatch;
        self.get_active_group().is_some_and(|group| !group.is_stalled())
            && !(is_large && self.iter_active_requests().any(is_blocking))
    }

    /// Adds a request of the active group, which is a check if `batch`, with its space, is `None`. Returns the batch's number.
    pub fn add_request(
        &mut self,
        number: RequestNumber,
        batch: Option<(Batch, u64)>,
        first_sent_at: Duration,
    ) -> (u64, Targets) {
        let group_number = self.active_number.expect("is_writable found an active group");
        let group = self.find_group(group_number).expect("the active group is listed");
        let batch = batch.map(|(batch, space)| (group.add_batch(batch.sequence_end, space), batch));
        let (batch_number, kind) = match &batch {
            Some((batch_number, batch)) if batch.route.is_large => (*batch_number, RequestKind::LargeBatch),
            Some((batch_number, _)) => (*batch_number, RequestKind::SmallBatch),
            None => (0, RequestKind::Check),
        };
        let mut targets = Targets::new();
        for (member_index, member) in group.members.iter_mut().enumerate().filter(|(_, member)| !member.has_failed) {
            let tick_number = (kind != RequestKind::LargeBatch).then(|| member.record_request());
            let (server_index, incarnation) = (member.server_index, member.published.incarnation);
            targets.push(Target { number, kind, tick_number, group_number, member_index, server_index, incarnation });
        }
        self.requests.push(PendingRequest {
            number,
            batch,
            first_sent_at,
            is_overdue: false,
            added_at: Instant::now(),
            kind,
            group_number,
            success_count: 0,
            unanswered_count: targets.len(),
            tick_count: 0,
        });
        (batch_number, targets)
    }

    /// Must be called once for each target. Returns the outcome of the request if this answer decides it. Rules
    /// `CountDistinctServers` and `CountOnlyPublishedIncarnations`: each target has another published incarnation.
    pub fn record_answer(&mut self, target: Target, answer: Answer) -> Option<Outcome> {
        let is_success = answer == Answer::Success;
        let group = self.groups.iter_mut().find(|group| group.number == target.group_number)?;
        let member = &mut group.members[target.member_index];
        target.tick_number.inspect(|tick_number| member.record_answer(*tick_number));
        member.has_refused |= answer == Answer::Refusal;
        member.confirmed_batch_count += u64::from(is_success && target.kind != RequestKind::Check);
        let index = self.requests.iter().position(|request| request.number == target.number)?;
        let request = &mut self.requests[index];
        request.unanswered_count -= 1;
        request.success_count += usize::from(is_success);
        if request.success_count >= SERVER_WRITE_QUORUM {
            request.batch.iter().for_each(|(batch_number, _)| group.record_durable(*batch_number));
            group.record_quorum();
            Some(Outcome::Durable(self.requests.swap_remove(index)))
        } else if request.success_count + request.unanswered_count < SERVER_WRITE_QUORUM {
            Some(Outcome::Failed(self.requests.swap_remove(index)))
        } else {
            None
        }
    }

    /// Stops using a member. Returns the index of its server, unless the failure is known or its group is retired.
    pub fn exclude_member(&mut self, group_number: u32, member_index: usize) -> Option<usize> {
        let is_active = self.active_number == Some(group_number);
        let group = self.find_group(group_number)?;
        let member = &mut group.members[member_index];
        let server_index = (!std::mem::replace(&mut member.has_failed, true)).then_some(member.server_index);
        if is_active && !group.has_quorum() {
            self.replace_active_group(None);
        }
        server_index.filter(|_| is_active)
    }

    /// Leaves a member out of the next group if the index of its server satisfies `has_replacement`. Returns that index
    /// if this call has marked the member.
    pub fn mark_member_slow(
        &mut self,
        group_number: u32,
        member_index: usize,
        has_replacement: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let member = &mut self.find_group(group_number)?.members[member_index];
        let is_marked = has_replacement(member.server_index) && !std::mem::replace(&mut member.is_slow, true);
        is_marked.then_some(member.server_index)
    }

    /// Passes the batches that have become overdue to `redirect_batch`. Returns the faults of the active group's members.
    pub fn record_tick(&mut self, mut redirect_batch: impl FnMut(&Batch)) -> Vec<(usize, MemberFault)> {
        let mut faults = Vec::new();
        for group in &mut self.groups {
            let is_small = |request: &PendingRequest| {
                request.group_number == group.number && request.kind != RequestKind::LargeBatch
            };
            let group_faults = group.record_tick(self.requests.iter().any(is_small));
            faults.extend(group_faults.into_iter().filter(|_| Some(group.number) == self.active_number));
            for request in self.requests.iter_mut().filter(|request| request.group_number == group.number) {
                request.tick_count += 1;
                let is_overdue = group.is_stalled()
                    || request.tick_count >= OVERDUE_TICK_COUNT + request.get_byte_count() / BYTES_PER_TICK;
                if is_overdue && !std::mem::replace(&mut request.is_overdue, true) {
                    request.batch.iter().for_each(|(_, batch)| redirect_batch(batch));
                }
            }
        }
        faults
    }

    fn replace_active_group(&mut self, number: Option<u32>) {
        let previous_number = std::mem::replace(&mut self.active_number, number);
        if let Some(group) = previous_number.and_then(|number| self.find_group(number)) {
            group.retired_at = Some(Instant::now());
        }
    }

    fn is_retired(&self, group: &Group) -> bool {
        ![self.active_number, self.proposed_number].contains(&Some(group.number))
    }

    /// Returns a test for whether a member of a retired group may have lost its stream's continuity. For a process that
    /// also has a member of the active group, that group's requests show it, and otherwise `is_server_lost`.
    fn create_loss_test<F: Fn(&GroupMember) -> bool>(
        &self,
        is_server_lost: F,
    ) -> impl Fn(&GroupMember) -> bool + use<F> {
        let active_members = self.get_active_group().into_iter().flat_map(Group::iter_working_members);
        let server_ids = SmallVec::<[_; 3]>::from_iter(active_members.map(|member| member.server_id));
        move |member| !server_ids.contains(&member.server_id) && is_server_lost(member)
    }

    /// Returns the time up to which records need a checkpoint now: they are in a retired group that the loss of one more
    /// server would make unrecoverable, or that is one of too many.
    pub fn get_retirement_time(&self, is_server_lost: impl Fn(&GroupMember) -> bool) -> Option<Instant> {
        let is_lost = self.create_loss_test(is_server_lost);
        let needs_checkpoints =
            |(index, group): &(usize, &Group)| *index >= MAX_KEPT_GROUP_COUNT || !group.is_redundant(&is_lost);
        self.groups.iter().rev().enumerate().filter(needs_checkpoints).find_map(|(_, group)| group.retired_at)
    }

    pub fn may_propose_group(&self) -> bool {
        !self.is_closed && self.proposed_number.is_none() && self.groups.len() < MAX_GROUP_COUNT
    }

    /// Returns false if the log is closed.
    pub fn propose_group(&mut self, group: Group) -> bool {
        if !self.is_closed {
            self.proposed_number = Some(group.number);
            self.groups.push(group);
        }
        !self.is_closed
    }

    pub fn close(&mut self) {
        (self.is_closed, self.active_number, self.proposed_number) = (true, None, None);
    }

    /// Returns the groups of the next heartbeat. Rules `DropOnlyCheckpointedBatches`, `CountOnlyListedGroups` and
    /// `CountOnlyListedMembers`.
    pub fn prepare_heartbeat(
        &mut self,
        oldest_needed: Sequence,
        is_server_lost: impl Fn(&GroupMember) -> bool,
    ) -> Vec<ServerGroup> {
        let is_lost = self.create_loss_test(is_server_lost);
        for mut group in std::mem::take(&mut self.groups) {
            group.raise_floor(oldest_needed);
            let is_dropped = self.is_retired(&group) && group.is_empty();
            if is_dropped || self.is_retired(&group) && group.remove_lost_member(&is_lost) {
                self.requests.retain(|request| request.group_number != group.number);
            }
            if is_dropped { &mut self.dropped_groups } else { &mut self.groups }.push(group);
        }
        self.groups.iter().map(Group::to_published).collect()
    }

    /// Notes that the descriptor lists `published`. Returns the streams of the groups that it has dropped. Rule
    /// `CountOnlyPublishedIncarnations`.
    pub fn record_heartbeat(&mut self, published: &[ServerGroup]) -> Vec<UnusedStream> {
        let is_published = |number: &mut u32| published.iter().any(|group| group.number == *number);
        if let Some(number) = self.proposed_number.take_if(is_published) {
            self.replace_active_group(Some(number));
        }
        let list_streams = |Group { number: group_number, members, .. }| {
            members.into_iter().map(move |member| UnusedStream { server_index: member.server_index, group_number })
        };
        self.dropped_groups.drain(..).flat_map(list_streams).collect()
    }
}
