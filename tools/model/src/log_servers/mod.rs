//! One disk's records on groups of log servers, with the main bucket as their fallback.
//!
//! Any server may be silent, so no action is ever required. A request takes effect together with its confirmation, and the
//! host acts on that at any later time. [`crate::takeover`] checks the main bucket's lanes, which are one step here.

mod faults;
mod host;
mod recovery;
mod rule;
mod state;

use stateright::{Model, Property};

use self::faults::Fault;
use self::host::HostAction;
use self::recovery::RecoveryAction;
pub use self::rule::Rule;
use self::state::{Lease, LogState, Proof, Recoverer, State};

pub const OPENED_DISK_HAS_EVERY_FLUSH: &str = "an opened disk includes every flush that is ever acknowledged";
pub const OPENED_DISK_HAS_PUBLISHED_FLUSHES: &str = "an opened disk includes every flush below a published end";
pub const EMPTY_FLUSH_IS_FENCED: &str = "no empty flush that follows another host's open succeeds";
pub const CACHED_READ_IS_FENCED: &str = "the host has no lease once another host has opened the disk";
pub const INTACT_MEMBER_COUNTS: &str = "a member on a server without a fault counts until the log is recovered";

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct LogServerModel {
    /// The size of each group that the host opens, in order.
    pub member_counts: &'static [usize],
    pub record_count: u8,
    pub recoverer_count: usize,
    pub max_fault_count: u8,
    /// Beyond 1, a power loss can hide the loss of a flush that no heartbeat has followed.
    pub max_rolled_back_server_count: u32,
    /// Each append may reach any member.
    pub has_misrouting: bool,
    /// Servers exchange their addresses, or start on copies of their files.
    pub has_moved_servers: bool,
    pub has_main_commits: bool,
    /// The host also raises floors, truncates streams and drops groups.
    pub has_checkpoints: bool,
    /// The host also removes a member from a group of three.
    pub has_member_removal: bool,
    /// Empty flushes, the commit lease, the heartbeat lease and abandonment. It needs a `recoverer_count` of 1.
    pub has_leases: bool,
    pub has_sweeps: bool,
    /// A copy of the main bucket is swept by other hosts, or replaces the original.
    pub has_bucket_copy: bool,
    pub removed_rule: Option<Rule>,
}

/// A transition of [`LogServerModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Host(HostAction),
    Recovery(RecoveryAction),
    Fault(Fault),
}

impl LogServerModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn do_intact_members_count(&self, state: &State) -> bool {
        let is_counted = |group: usize, server: usize| {
            state.bucket.groups[group].filter(|listed| listed.incarnations[server] != 0).is_none_or(|listed| {
                self.create_view(state, &listed, server, state.streams[group][server]).proof == Proof::Continuous
            })
        };
        let mut members = self
            .member_counts
            .iter()
            .enumerate()
            .flat_map(|(group, count)| (0..*count).map(move |server| (group, server)));
        state.bucket.log_state == LogState::Recovered
            || members.all(|(group, server)| state.faulty_servers & 1 << server != 0 || is_counted(group, server))
    }

    /// Returns the states that the scenario is meant to reach.
    fn list_reachable_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::sometimes("every flush is recovered", |model, state| {
            state.opened_generation == Some(model.record_count) && state.host.acknowledged_count == model.record_count
        })];
        if self.max_fault_count > 0 && self.record_count > 0 {
            properties.push(Property::sometimes("a flush is recovered after a power loss", |_, state: &State| {
                let is_read = matches!(state.recoverers[0], Recoverer::Releasing(1..));
                is_read
                    && state.host.is_stopped
                    && state.streams.as_flattened().iter().all(|stream| !stream.is_continuous)
            }));
        }
        if self.has_member_removal && self.max_fault_count > 1 {
            properties.push(Property::sometimes("one of three members suffices for a flush", |_, state: &State| {
                let stream_count = state.streams[0].iter().filter(|stream| stream.incarnation != 0).count();
                matches!(state.recoverers[0], Recoverer::Releasing(1..))
                    && state.streams[0].iter().filter(|stream| stream.is_fenced).count() == 1
                    && stream_count == 1
            }));
        }
        if self.recoverer_count > 1 {
            properties.push(Property::sometimes("recoverers see different tails", |_, state: &State| {
                matches!(state.recoverers, [Recoverer::Releasing(left), Recoverer::Releasing(right)] if left != right)
            }));
        }
        if self.has_leases {
            properties.push(Property::sometimes("servers renew the lease without the bucket", |_, state: &State| {
                state.bucket.log_state == LogState::Sealing && state.host.commit_lease != Lease::Expired
            }));
        }
        properties
    }
}

impl Model for LogServerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(self.list_host_actions().into_iter().map(Action::Host));
        actions.extend(self.list_recovery_actions().into_iter().map(Action::Recovery));
        actions.extend(self.list_faults().into_iter().map(Action::Fault));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Host(action) => self.apply_host_action(&mut state, action)?,
            Action::Recovery(action) => self.apply_recovery_action(&mut state, action)?,
            Action::Fault(fault) => self.apply_fault(&mut state, fault)?,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(OPENED_DISK_HAS_EVERY_FLUSH, |_, state| {
                state.bucket.log_state == LogState::Abandoned
                    || state.rolled_back_servers != 0
                        && (state.rolled_back_servers | state.copied_servers).count_ones() > 1
                    || state.opened_generation.is_none_or(|generation| generation >= state.host.acknowledged_count)
            }),
            Property::<Self>::always(OPENED_DISK_HAS_PUBLISHED_FLUSHES, |_, state| {
                let mut groups = state.bucket.groups.iter().flatten();
                state.bucket.log_state == LogState::Abandoned
                    || state
                        .opened_generation
                        .is_none_or(|generation| groups.all(|group| group.durable_records >> generation == 0))
            }),
            Property::<Self>::always(EMPTY_FLUSH_IS_FENCED, |_, state| !state.has_false_empty_flush),
            Property::<Self>::always(CACHED_READ_IS_FENCED, |_, state| {
                let has_lease = state.host.commit_lease != Lease::Expired && !state.host.is_heartbeat_lease_expired;
                !(has_lease && state.opened_generation.is_some())
            }),
            Property::<Self>::always(INTACT_MEMBER_COUNTS, |model, state| model.do_intact_members_count(state)),
        ];
        properties.extend(self.list_reachable_properties());
        properties
    }
}
