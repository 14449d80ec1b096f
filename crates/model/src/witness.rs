//! The deletion of a recovered log's records from the log stores, which a copy of the main bucket shares.
//!
//! Host 0 has written the records, and host 1 watches it. Each may be paused, taken over in either bucket, and moved to
//! the copy without noticing. Host 1 may also start on the copy.

use stateright::{Model, Property};

pub const RECORDS_ARE_KEPT: &str = "no record is deleted before the original has recovered its log";

const HOST_COUNT: usize = 2;
const MAX_HEARTBEAT_COUNT: u8 = 3;
const ORIGINAL: usize = 0;
const COPY: usize = 1;

/// A protocol rule that [`WitnessModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A watcher deletes the records only if its own heartbeat has succeeded since it read the `Recovered` descriptor.
    HeartbeatAfterRecovery,
    /// A binding makes a witness only once that has seen a later heartbeat of the log in its own bucket.
    ObserveHeartbeatAfterBinding,
}

/// The bounds of one scenario.
#[derive(Clone, Copy, Debug)]
pub struct WitnessModel {
    /// A host is moved only to a copy that lacks its last successful heartbeat.
    pub is_copy_outdated: bool,
    pub removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Descriptor {
    heartbeat_count: u8,
    is_sealed: bool,
    is_recovered: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    bucket: usize,
    heartbeat_count: u8,
    /// The response to a heartbeat was lost, so it sends no other.
    has_unconfirmed_heartbeat: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// By bucket and host.
    descriptors: [[Descriptor; HOST_COUNT]; 2],
    has_copy: bool,
    hosts: [Host; HOST_COUNT],
    /// The original lacks the watcher's log.
    is_watcher_started_on_copy: bool,
    is_bound: bool,
    /// The `heartbeat_count` of host 0 that the watcher has first read after the binding.
    count_after_binding: Option<u8>,
    has_observed_heartbeat: bool,
    /// The watcher's own `heartbeat_count` when it read the `Recovered` descriptor of host 0.
    count_at_recovery: Option<u8>,
    are_records_deleted: bool,
}

/// A transition of [`WitnessModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Heartbeat { host: usize, is_confirmed: bool },
    Seal { bucket: usize, host: usize },
    FinishRecovery { bucket: usize },
    CopyBucket,
    MoveToCopy { host: usize },
    StartWatcherOnCopy,
    Bind,
    ReadActiveDescriptor,
    ReadRecoveredDescriptor,
    DeleteRecords,
}

impl WitnessModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for WitnessModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            CopyBucket,
            StartWatcherOnCopy,
            Bind,
            ReadActiveDescriptor,
            ReadRecoveredDescriptor,
            DeleteRecords,
        ]);
        for host in 0..HOST_COUNT {
            actions.extend([false, true].map(|is_confirmed| Heartbeat { host, is_confirmed }));
            actions.push(MoveToCopy { host });
            actions.extend((0..=usize::from(state.has_copy)).map(|bucket| Seal { bucket, host }));
        }
        actions.extend((0..=usize::from(state.has_copy)).map(|bucket| FinishRecovery { bucket }));
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        let (descriptors, [owner, watcher]) = (&mut state.descriptors, previous_state.hosts);
        match action {
            Action::Heartbeat { host: index, is_confirmed } => {
                let host = &mut state.hosts[index];
                let descriptor = &mut descriptors[host.bucket][index];
                let is_current = !descriptor.is_sealed && descriptor.heartbeat_count == host.heartbeat_count;
                (is_current && !host.has_unconfirmed_heartbeat && host.heartbeat_count < MAX_HEARTBEAT_COUNT)
                    .then_some(())?;
                descriptor.heartbeat_count += 1;
                host.heartbeat_count += u8::from(is_confirmed);
                host.has_unconfirmed_heartbeat = !is_confirmed;
            }
            Action::Seal { bucket, host } => descriptors[bucket][host].is_sealed = true,
            Action::FinishRecovery { bucket } if descriptors[bucket][0].is_sealed => {
                descriptors[bucket][0].is_recovered = true;
            }
            Action::CopyBucket if !state.has_copy => {
                (descriptors[COPY], state.has_copy) = (descriptors[ORIGINAL], true)
            }
            Action::MoveToCopy { host } if state.has_copy => {
                let copied = descriptors[COPY][host];
                let is_outdated = !copied.is_sealed && copied.heartbeat_count < state.hosts[host].heartbeat_count;
                (is_outdated || !self.is_copy_outdated).then_some(())?;
                state.hosts[host].bucket = COPY;
            }
            Action::StartWatcherOnCopy if state.has_copy && watcher == Host::default() && !state.is_bound => {
                (state.hosts[1].bucket, state.is_watcher_started_on_copy) = (COPY, true);
                // A new process has read nothing.
                state.count_at_recovery = None;
            }
            Action::Bind if owner.bucket == COPY || !state.is_watcher_started_on_copy => state.is_bound = true,
            Action::ReadActiveDescriptor if state.is_bound && !descriptors[watcher.bucket][0].is_sealed => {
                let count = descriptors[watcher.bucket][0].heartbeat_count;
                state.has_observed_heartbeat |= count > *state.count_after_binding.get_or_insert(count);
            }
            Action::ReadRecoveredDescriptor if descriptors[watcher.bucket][0].is_recovered => {
                state.count_at_recovery.get_or_insert(watcher.heartbeat_count);
            }
            Action::DeleteRecords if state.is_bound => {
                let has_heartbeat = watcher.heartbeat_count > state.count_at_recovery?;
                (has_heartbeat || !self.has_rule(Rule::HeartbeatAfterRecovery)).then_some(())?;
                (state.has_observed_heartbeat || !self.has_rule(Rule::ObserveHeartbeatAfterBinding)).then_some(())?;
                state.are_records_deleted = true;
            }
            _ => return None,
        }
        (state != *previous_state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RECORDS_ARE_KEPT, |_, state| {
                !state.are_records_deleted || state.descriptors[ORIGINAL][0].is_recovered
            }),
            Property::<Self>::sometimes("the watcher deletes the records", |_, state| state.are_records_deleted),
        ]
    }
}
