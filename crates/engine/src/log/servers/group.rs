//! The host's side of one group of log servers, free of I/O.

use std::collections::VecDeque;

use az::StrictAs;
use tokio::time::Instant;
use wakedisk_format::{SERVER_WRITE_QUORUM, ServerGroup, ServerMember};

use crate::log::queue::Sequence;

/// The batch below this number tests each server before the group is published.
pub(super) const FIRST_BATCH_NUMBER: u64 = 1;
/// Each tick at which a member lags adds this to its `lag_score`, and each other tick subtracts 1.
const LAG_WEIGHT: u32 = 4;
/// The same for a member that every flush waits for.
const LAG_WEIGHT_WITHOUT_SPARE: u32 = 10;
/// A member is slow once it has lagged at this many ticks in a row, and has failed once it has been silent for as many.
const MAX_LAGGING_TICK_COUNT: u32 = 20;
/// The limit for a member without which no quorum answers. The cause may be the host or its link, and a group that is left
/// with one member costs a checkpoint of every disk.
const MAX_SILENT_TICK_COUNT_WITHOUT_QUORUM: u32 = 60;
/// The group is stalled once requests have waited at this many ticks in a row, and none has reached its quorum.
const STALL_TICK_COUNT: u32 = 3;

pub(super) enum MemberFault {
    /// It has answered nothing for this many ticks.
    Silent(u32),
    /// It answers, but later than all others.
    Slow,
}

/// Counts a member's unanswered checks and small batches. Their answers arrive in any order.
#[derive(Default)]
struct UnansweredCounts {
    since_last_tick: u64,
    before_last_tick: u64,
}

pub(super) struct GroupMember {
    pub server_index: usize,
    pub published: ServerMember,
    /// That of the process which has opened the stream.
    pub server_id: u64,
    /// It gets no further request. That is final, since it may lack batches.
    pub has_failed: bool,
    /// The next group has another server of its zone. It gets requests until then, since a group of two needs it.
    pub is_slow: bool,
    /// Its server has said that it does not take the request, as opposed to being slow or unreachable.
    pub has_refused: bool,
    /// The descriptor no longer lists it. Its stream stays until the group is dropped, since a deletion names no
    /// incarnation, and its address may reach another member.
    is_removed: bool,
    /// The batches that it has synced.
    pub confirmed_batch_count: u64,
    unanswered: UnansweredCounts,
    has_answered_since_tick: bool,
    tick_number: u64,
    lag_score: u32,
    silent_tick_count: u32,
}

impl GroupMember {
    pub fn new(server_index: usize, published: ServerMember, server_id: u64) -> Self {
        Self {
            server_index,
            published,
            server_id,
            has_failed: false,
            is_slow: false,
            has_refused: false,
            is_removed: false,
            confirmed_batch_count: 0,
            unanswered: UnansweredCounts::default(),
            has_answered_since_tick: false,
            tick_number: 0,
            lag_score: 0,
            silent_tick_count: 0,
        }
    }

    /// Returns the `tick_number` for [`Self::record_answer`].
    pub fn record_request(&mut self) -> u64 {
        self.unanswered.since_last_tick += 1;
        self.tick_number
    }

    pub fn record_answer(&mut self, tick_number: u64) {
        let UnansweredCounts { since_last_tick, before_last_tick } = &mut self.unanswered;
        *if tick_number == self.tick_number { since_last_tick } else { before_last_tick } -= 1;
        self.has_answered_since_tick = true;
    }

    /// A member that has merely been silent for some time still counts in a takeover.
    fn is_lost(&self, is_server_lost: impl Fn(&Self) -> bool) -> bool {
        self.is_removed || self.has_refused || is_server_lost(self)
    }

    fn start_tick(&mut self) {
        self.unanswered.before_last_tick += std::mem::take(&mut self.unanswered.since_last_tick);
        (self.has_answered_since_tick, self.tick_number) = (false, self.tick_number + 1);
    }

    /// Returns whether a request from before the last tick is unanswered.
    fn is_late(&self) -> bool {
        self.unanswered.before_last_tick > 0
    }

    fn is_silent(&self) -> bool {
        self.is_late() && !self.has_answered_since_tick
    }
}

struct SentBatch {
    sequence_end: Sequence,
    space: u64,
    is_durable: bool,
}

pub(super) struct Group {
    pub number: u32,
    pub members: Vec<GroupMember>,
    /// When it stopped getting records.
    pub retired_at: Option<Instant>,
    floor: u64,
    /// Every batch from `floor` up to this one is durable.
    end: u64,
    /// From `floor` on.
    batches: VecDeque<SentBatch>,
    /// What those take on each server.
    pub space: u64,
    stalled_tick_count: u32,
}

impl Group {
    pub fn new(number: u32, members: Vec<GroupMember>) -> Self {
        Self {
            number,
            members,
            retired_at: None,
            floor: FIRST_BATCH_NUMBER,
            end: FIRST_BATCH_NUMBER,
            batches: VecDeque::new(),
            space: 0,
            stalled_tick_count: 0,
        }
    }

    pub fn iter_working_members(&self) -> impl Iterator<Item = &GroupMember> {
        self.members.iter().filter(|member| !member.has_failed)
    }

    pub fn has_quorum(&self) -> bool {
        self.iter_working_members().count() >= SERVER_WRITE_QUORUM
    }

    /// Returns the number of a new batch, whose records are all before `sequence_end`.
    pub fn add_batch(&mut self, sequence_end: Sequence, space: u64) -> u64 {
        self.space += space;
        self.batches.push_back(SentBatch { sequence_end, space, is_durable: false });
        self.floor + self.batches.len() as u64 - 1
    }

    pub fn record_durable(&mut self, batch_number: u64) {
        let index = batch_number.checked_sub(self.floor);
        if let Some(batch) = index.and_then(|index| self.batches.get_mut(index.strict_as())) {
            batch.is_durable = true;
        }
        self.advance_end();
    }

    fn advance_end(&mut self) {
        self.end = self.end.max(self.floor);
        let later_batches = self.batches.range((self.end - self.floor).strict_as::<usize>()..);
        self.end += later_batches.take_while(|batch| batch.is_durable).count() as u64;
    }

    /// Raises the floor over the batches whose records are all before `oldest_needed`. Rule `DropOnlyCheckpointedBatches`.
    pub fn raise_floor(&mut self, oldest_needed: Sequence) {
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.sequence_end <= oldest_needed) {
            (self.floor, self.space) = (self.floor + 1, self.space - batch.space);
        }
        self.advance_end();
    }

    /// Returns whether checkpoints covered all its batches at the last call of [`Self::raise_floor`].
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    fn has_all_batches(&self, member: &GroupMember) -> bool {
        FIRST_BATCH_NUMBER + member.confirmed_batch_count == self.floor + self.batches.len() as u64
    }

    /// Returns whether a takeover survives the loss of any further server, if need be after [`Self::remove_lost_member`].
    pub fn is_redundant(&self, is_lost: impl Fn(&GroupMember) -> bool) -> bool {
        let may_remain =
            |member: &&GroupMember| !member.is_lost(&is_lost) && (!member.has_failed || self.has_all_batches(member));
        !self.members.iter().any(|member| member.is_lost(&is_lost))
            || self.members.iter().filter(may_remain).count() >= SERVER_WRITE_QUORUM
    }

    /// Removes the lost member of a retired group, so that a takeover needs only one of the other two. Returns whether
    /// it has. Rule `ShrinkOnlyToCompleteMembers`.
    pub fn remove_lost_member(&mut self, is_lost: impl Fn(&GroupMember) -> bool) -> bool {
        let Some(index) = self.members.iter().position(|member| member.is_lost(&is_lost)) else { return false };
        let may_remain = |(other_index, member): &(usize, &GroupMember)| {
            *other_index != index && !member.is_lost(&is_lost) && self.has_all_batches(member)
        };
        self.members.iter().enumerate().filter(may_remain).count() >= SERVER_WRITE_QUORUM
            && !std::mem::replace(&mut self.members[index].is_removed, true)
    }

    pub fn to_published(&self) -> ServerGroup {
        let members = self.members.iter().filter(|member| !member.is_removed);
        let members = members.map(|member| member.published.clone()).collect();
        ServerGroup { number: self.number, members, floor: self.floor, end: self.end }
    }

    /// A group that is slow, but answers, is not stalled: the host or its link is then the likely cause, and the main
    /// bucket would be slower still.
    pub fn is_stalled(&self) -> bool {
        self.stalled_tick_count >= STALL_TICK_COUNT
    }

    pub fn record_quorum(&mut self) {
        self.stalled_tick_count = 0;
    }

    /// Returns the indices of the members that have a fault. Time is counted in ticks, so a pause of the host counts as
    /// one. `has_requests` says whether a check or a small batch waits for its quorum.
    pub fn record_tick(&mut self, has_requests: bool) -> Vec<(usize, MemberFault)> {
        self.stalled_tick_count = if has_requests { self.stalled_tick_count.saturating_add(1) } else { 0 };
        let is_one_member_late = self.iter_working_members().filter(|member| member.is_late()).count() == 1;
        let answering_count = self.iter_working_members().filter(|member| !member.is_silent()).count();
        let max_silent_count = if answering_count >= SERVER_WRITE_QUORUM {
            MAX_LAGGING_TICK_COUNT
        } else {
            MAX_SILENT_TICK_COUNT_WITHOUT_QUORUM
        };
        let has_spare = self.iter_working_members().count() > SERVER_WRITE_QUORUM;
        let lag_weight = if has_spare { LAG_WEIGHT } else { LAG_WEIGHT_WITHOUT_SPARE };
        let mut faults = Vec::new();
        for (index, member) in self.members.iter_mut().enumerate().filter(|(_, member)| !member.has_failed) {
            member.silent_tick_count = if member.is_silent() { member.silent_tick_count + 1 } else { 0 };
            member.lag_score = match member.is_late() && is_one_member_late {
                true => member.lag_score + lag_weight,
                false => member.lag_score.saturating_sub(1),
            };
            member.start_tick();
            if member.silent_tick_count >= max_silent_count {
                faults.push((index, MemberFault::Silent(member.silent_tick_count)));
            } else if member.lag_score >= LAG_WEIGHT * MAX_LAGGING_TICK_COUNT {
                member.lag_score = 0;
                faults.push((index, MemberFault::Slow));
            }
        }
        faults
    }
}

#[test]
fn publishes_no_end_beyond_a_batch_that_is_not_durable() {
    let mut group = Group::new(0, Vec::new());
    let [first, second, third] = [3, 2, 5].map(|sequence_end| group.add_batch(sequence_end, 0));
    let get_range = |group: &Group| group.to_published().floor..group.to_published().end;
    [first, third].into_iter().for_each(|number| group.record_durable(number));
    group.raise_floor(2);
    assert_eq!(get_range(&group), first..second);
    group.raise_floor(3);
    group.record_durable(second);
    assert_eq!((get_range(&group), group.is_empty()), (third..third + 1, false));
    group.raise_floor(5);
    assert_eq!((get_range(&group), group.is_empty()), (third + 1..third + 1, true));
}
