//! The commit log, checkpoints, the leases, takeover, log switches, re-attachment and resume.
//!
//! Every process may pause forever between two steps, which subsumes crashes, partitions and lost requests.
//! Commits, checkpoints and heartbeats take three steps (send, apply, confirm), so their requests and responses
//! can be arbitrarily late. A swap that depends only on the value that it replaces, such as a wake, is one step:
//! its body is unique, so a late or duplicate request either acts on the value that was read or has no effect.

mod export;
mod log;
pub mod property;
mod recovery;
mod rule;
mod state;

use az::StrictAs;
use stateright::{Model, Property};

pub use self::export::ExportStep;
pub use self::log::{HeartbeatStep, LaneStep};
use self::property::Witness;
pub use self::recovery::RecoveryStep;
pub use self::rule::Rule;
use self::state::{ExportStatus, LogStatus};
pub use self::state::{RecordSet, State};

/// An optional group of actions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feature {
    Checkpoints,
    /// Raising floors, deleting slots of truncated and recovered logs, and duplicate PUTs that recreate them.
    Truncation,
    Sleep,
    /// Requests that publish nothing. Without a lease they are empty flushes; the engine uses a lease only for reads.
    EmptyFlushes,
    /// Something other than a host deletes seals.
    SealLoss,
    /// Something other than a host deletes commit objects whose lane's end has been published.
    CommitLoss,
    /// The lease is the commit lease, which commits renew too. A read needs both leases and a recoverer waits
    /// out either, so each must suffice alone.
    CommitLease,
    ForcedWake,
    Reattachment,
    /// Host 0 abandons its log at any time, and moves or releases each disk with one checkpoint.
    LogSwitch,
    /// Host 0 recovers a log that it has abandoned, without waiting for the lease.
    OwnRecovery,
    /// The daemon of host 0 crashes or restarts, and guests resume.
    Restart,
    /// Host 0 hands its disks and their guests to host 1, which is a later process on the same machine.
    Handover,
}

/// The bounds of one scenario. Initially host 0 holds every disk in epoch 0, and host `n` writes log `n`.
#[derive(Clone, Copy, Debug)]
pub struct TakeoverModel {
    pub disk_count: usize,
    pub host_count: usize,
    /// Logs beyond `host_count` are opened by host 0, when it restarts or is sealed.
    pub log_count: usize,
    /// Logs with an index below this count may be sealed at any time.
    pub sealable_log_count: u8,
    pub lane_count: usize,
    pub recoverer_count: usize,
    /// Total over all disks.
    pub write_count: usize,
    /// Total commit objects over all logs.
    pub commit_count: u8,
    /// At most 3.
    pub max_epoch: u8,
    /// Hosts that may perform an ordinary wake.
    pub waking_hosts: &'static [usize],
    /// Logs that send heartbeats, without a bound on their count.
    pub leased_logs: &'static [usize],
    pub features: &'static [Feature],
    pub witnesses: &'static [Witness],
    pub removed_rule: Option<Rule>,
}

/// A transition of [`TakeoverModel`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Export {
        host: usize,
        disk: usize,
        step: ExportStep,
    },
    Lane {
        log: usize,
        lane: usize,
        step: LaneStep,
    },
    Heartbeat {
        log: usize,
        step: HeartbeatStep,
    },
    Recovery {
        recoverer: usize,
        step: RecoveryStep,
    },
    /// Host 0 abandons its log and opens a new one. With `is_restart`, it loses its memory instead of abandoning.
    OpenLog {
        log: usize,
        is_restart: bool,
    },
    ExpireOldestTimer,
}

impl TakeoverModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn has_feature(&self, feature: Feature) -> bool {
        self.features.contains(&feature)
    }
}

impl Model for TakeoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for host in 0..self.host_count {
            state.host_logs[host] = host.strict_as::<u8>();
            state.logs[host].status = LogStatus::Active;
        }
        for disk in 0..self.disk_count {
            state.heads[disk].holder_log = Some(0);
            state.exports[0][disk].status = ExportStatus::Open;
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for host in 0..self.host_count {
            for disk in 0..self.disk_count {
                self.list_export_steps(state, host, disk, |step| actions.push(Action::Export { host, disk, step }));
            }
        }
        for log in 0..self.log_count {
            if state.logs[log].status == LogStatus::Absent {
                if self.has_feature(Feature::Restart) {
                    actions.push(Action::OpenLog { log, is_restart: true });
                }
                let is_sealed = state.get_log(state.host_logs[0]).status != LogStatus::Active;
                if self.has_feature(Feature::Reattachment) && is_sealed || self.has_feature(Feature::LogSwitch) {
                    actions.push(Action::OpenLog { log, is_restart: false });
                }
                break;
            }
            for lane in 0..self.lane_count {
                self.list_lane_steps(state, log, lane, |step| actions.push(Action::Lane { log, lane, step }));
            }
            actions.extend(self.get_heartbeat_step(state, log).map(|step| Action::Heartbeat { log, step }));
        }
        for recoverer in 0..self.recoverer_count {
            self.list_recovery_steps(state, recoverer, |step| actions.push(Action::Recovery { recoverer, step }));
        }
        if !self.leased_logs.is_empty() {
            actions.push(Action::ExpireOldestTimer);
        }
    }

    fn next_state(&self, previous_state: &State, action: Action) -> Option<State> {
        let mut state = *previous_state;
        match action {
            Action::Export { host, disk, step } => self.apply_export_step(&mut state, host, disk, step)?,
            Action::Lane { log, lane, step } => self.apply_lane_step(&mut state, log, lane, step)?,
            Action::Heartbeat { log, step } => self.apply_heartbeat_step(&mut state, log, step),
            Action::Recovery { recoverer, step } => self.apply_recovery_step(&mut state, recoverer, step)?,
            Action::OpenLog { log, is_restart } => {
                if !is_restart {
                    self.abandon_log(&mut state.logs[usize::from(state.host_logs[0])]);
                }
                state.logs[log].status = LogStatus::Active;
                state.host_logs[0] = log.strict_as::<u8>();
                for export in state.exports[0].iter_mut().filter(|export| is_restart && export.is_open()) {
                    export.disconnect();
                }
            }
            Action::ExpireOldestTimer => state.get_timers().for_each(|timer| *timer = timer.saturating_sub(1)),
        }
        self.acknowledge_flushes(&mut state);
        state.normalize();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = property::list_invariants();
        properties.extend(self.witnesses.iter().map(|witness| witness.build_property()));
        properties
    }
}
