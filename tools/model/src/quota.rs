//! Two hosts create and delete disks under one quota, count them, and crash.
//!
//! A step on the ledger is one successful swap. A grant expires only once its host has stopped.

use stateright::{Model, Property};

pub const QUOTA_IS_KEPT: &str = "the live disks never exceed the quota";
pub const QUOTA_IS_REUSED: &str = "a deletion makes room for another disk";

const DISK_COUNT: usize = 4;
const HOST_COUNT: usize = 2;
const MAX_COUNT_ID: u8 = 1;

/// A protocol rule that [`QuotaModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A head adds to the account only after the ledger has a grant for it.
    GrantBeforeSwap,
    /// An amount leaves its grant only after its swap is decided.
    SettleAfterSwap,
    /// An expired grant counts as used.
    SettleExpiredGrant,
    /// The result of a count includes what was settled since its start.
    AddSettledSinceCount,
    /// A deletion is credited only if no count has ended since a read of the ledger that preceded it.
    CreditOnlySameCount,
    /// A credit is dropped if its swap may have landed.
    CreditOnlyOnce,
    /// A host that has run without the quota resets the ledger, which then admits nothing before a later count.
    ResetAfterUnlimitedUse,
}

#[derive(Clone, Copy, Debug)]
pub struct QuotaModel {
    /// In disks, and below 4.
    pub limit: u8,
    /// The first host starts without the quota, and gets it later.
    pub has_unlimited_host: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Disk {
    #[default]
    Absent,
    /// By the host with this index.
    Admitted(usize),
    Live,
    Deleted,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Count {
    base_total: u8,
    next_index: usize,
    usage: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    has_crashed: bool,
    is_unlimited: bool,
    /// In the ledger.
    grant: u8,
    completed: u8,
    /// The `count_id` before a deletion.
    credit: Option<u8>,
    count: Option<Count>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    disks: [Disk; DISK_COUNT],
    hosts: [Host; HOST_COUNT],
    settled: u8,
    settled_total: u8,
    count_id: u8,
    needs_count: bool,
    /// A disk was admitted beyond the limit while all hosts had the quota.
    has_excess: bool,
}

impl State {
    fn count_disks(&self, expected: Disk) -> u8 {
        self.disks.iter().map(|disk| u8::from(*disk == expected)).sum()
    }

    fn settle_amount(&mut self, amount: u8) {
        (self.settled, self.settled_total) = (self.settled + amount, self.settled_total + amount);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Admit(usize),
    CreateUnlimited(usize),
    LoadQuota,
    Commit(usize),
    Delete(usize),
    Settle,
    Credit { is_response_lost: bool },
    BeginCount,
    ContinueCount,
    Crash,
    ExpireGrant,
}

impl Model for QuotaModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.hosts[0].is_unlimited = self.has_unlimited_host;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (index, host) in state.hosts.iter().enumerate() {
            if host.has_crashed {
                actions.push((index, Step::ExpireGrant));
                continue;
            } else if host.is_unlimited {
                actions.extend(
                    (0..DISK_COUNT).map(Step::CreateUnlimited).chain([Step::LoadQuota]).map(|step| (index, step)),
                );
                continue;
            }
            let credits = [false, true].map(|is_response_lost| Step::Credit { is_response_lost });
            let steps = (0..DISK_COUNT).flat_map(|disk| [Step::Admit(disk), Step::Commit(disk), Step::Delete(disk)]);
            let steps = steps.chain(credits).chain([Step::Settle, Step::BeginCount, Step::ContinueCount, Step::Crash]);
            actions.extend(steps.map(|step| (index, step)));
        }
    }

    fn next_state(&self, previous: &State, (index, step): Self::Action) -> Option<State> {
        let (mut state, mut host) = (previous.clone(), previous.hosts[index]);
        let has_rule = |rule| self.removed_rule != Some(rule);
        let bound = state.settled + state.hosts.iter().map(|host| host.grant).sum::<u8>();
        match step {
            Step::Admit(disk) if state.disks[disk] == Disk::Absent && bound < self.limit && !state.needs_count => {
                let running = (0..HOST_COUNT).filter(|other| !state.hosts[*other].has_crashed);
                let usage = state.count_disks(Disk::Live)
                    + running.map(|other| state.count_disks(Disk::Admitted(other))).sum::<u8>();
                state.has_excess |= usage >= self.limit && !state.hosts[0].is_unlimited;
                state.disks[disk] = Disk::Admitted(index);
                host.grant += u8::from(has_rule(Rule::GrantBeforeSwap));
                host.completed += u8::from(!has_rule(Rule::SettleAfterSwap));
            }
            Step::CreateUnlimited(disk) if state.disks[disk] == Disk::Absent => state.disks[disk] = Disk::Live,
            Step::LoadQuota => {
                host.is_unlimited = false;
                if has_rule(Rule::ResetAfterUnlimitedUse) {
                    (state.needs_count, state.settled) = (true, 0);
                    // They belong to the previous `id` of the ledger.
                    state.hosts.iter_mut().for_each(|other| other.count = None);
                }
            }
            Step::Commit(disk) if state.disks[disk] == Disk::Admitted(index) => {
                state.disks[disk] = Disk::Live;
                host.completed += u8::from(has_rule(Rule::SettleAfterSwap));
            }
            Step::Delete(disk) if state.disks[disk] == Disk::Live => {
                (state.disks[disk], host.credit) = (Disk::Deleted, Some(state.count_id));
            }
            Step::Settle => {
                state.settle_amount(host.completed);
                (host.grant, host.completed) = (host.grant.saturating_sub(host.completed), 0);
            }
            Step::Credit { is_response_lost } => {
                if host.credit? == state.count_id || !has_rule(Rule::CreditOnlySameCount) {
                    state.settled = state.settled.saturating_sub(1);
                }
                host.credit.take_if(|_| !is_response_lost || has_rule(Rule::CreditOnlyOnce));
            }
            Step::BeginCount if host.count.is_none() && state.count_id < MAX_COUNT_ID => {
                host.count = Some(Count { base_total: state.settled_total, next_index: 0, usage: 0 });
            }
            Step::ContinueCount => match host.count.take()? {
                Count { base_total, next_index: DISK_COUNT, usage } => {
                    let added = if has_rule(Rule::AddSettledSinceCount) { state.settled_total - base_total } else { 0 };
                    (state.settled, state.count_id, state.needs_count) = (usage + added, state.count_id + 1, false);
                }
                count @ Count { next_index, usage, .. } => {
                    let usage = usage + u8::from(state.disks[next_index] == Disk::Live);
                    host.count = Some(Count { next_index: next_index + 1, usage, ..count });
                }
            },
            Step::Crash => host = Host { has_crashed: true, grant: host.grant, ..Host::default() },
            Step::ExpireGrant => {
                let grant = std::mem::take(&mut host.grant);
                state.settle_amount(if has_rule(Rule::SettleExpiredGrant) { grant } else { 0 });
            }
            _ => return None,
        }
        state.hosts[index] = host;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(QUOTA_IS_KEPT, |model: &Self, state: &State| {
                !state.has_excess && (model.has_unlimited_host || state.count_disks(Disk::Live) <= model.limit)
            }),
            Property::sometimes(QUOTA_IS_REUSED, |model: &Self, state: &State| {
                state.count_disks(Disk::Live) == model.limit && state.count_disks(Disk::Deleted) > 0
            }),
        ]
    }
}
