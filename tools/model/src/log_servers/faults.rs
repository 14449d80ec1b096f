//! What happens to servers, and to the main bucket as a whole.

use super::state::{Host, LogState, SERVER_COUNT, State, Stream};
use super::{LogServerModel, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Restart {
        server: usize,
    },
    /// Restarts all servers at once, and stops the host.
    LosePower,
    Erase {
        server: usize,
    },
    /// Restarts without any batch, and without a trace of the loss.
    RollBack {
        server: usize,
    },
    /// Restarts without any batch, and notices that its file is a copy.
    RestoreFile {
        server: usize,
    },
    /// Restarts without any batch, and notices the loss.
    Damage {
        server: usize,
    },
    /// A late duplicate of the host's `Open` creates a stream that was erased or deleted.
    RepeatOpen {
        group: usize,
        server: usize,
    },
    ExchangeAddresses,
    CopyBucket,
    /// The log's host continues on an outdated copy, where its heartbeats fail, and sends a request to a host there.
    MoveHostToCopy,
    /// A witness continues on an outdated copy, where its heartbeats fail.
    MoveWitnessToCopy,
    /// Stops the host, and replaces the bucket by its copy.
    RestoreBucket,
}

impl LogServerModel {
    pub(super) fn list_faults(&self) -> Vec<Fault> {
        use Fault::*;
        let mut faults = vec![LosePower];
        let bucket_faults = [CopyBucket, RestoreBucket, MoveHostToCopy, MoveWitnessToCopy];
        faults.extend(bucket_faults.into_iter().filter(|_| self.has_bucket_copy));
        faults.extend(self.has_moved_servers.then_some(ExchangeAddresses));
        for server in 0..SERVER_COUNT {
            faults.extend([Restart { server }, Erase { server }, RollBack { server }, Damage { server }]);
            faults.extend(self.has_moved_servers.then_some(RestoreFile { server }));
            faults.extend((0..self.member_counts.len()).map(|group| RepeatOpen { group, server }));
        }
        faults
    }

    fn record_fault(&self, state: &mut State, servers: u8) -> Option<()> {
        (state.fault_count, state.faulty_servers) = (state.fault_count + 1, state.faulty_servers | servers);
        (state.fault_count <= self.max_fault_count).then_some(())
    }

    pub(super) fn record_rollback(&self, state: &mut State, server: usize) -> Option<()> {
        state.rolled_back_servers |= 1 << server;
        (state.rolled_back_servers.count_ones() <= self.max_rolled_back_server_count).then_some(())?;
        self.record_fault(state, 1 << server)
    }

    pub(super) fn apply_fault(&self, state: &mut State, fault: Fault) -> Option<()> {
        match fault {
            Fault::Restart { server } | Fault::Erase { server } | Fault::Damage { server } => {
                self.record_fault(state, 1 << server)?;
                restart_server(state, server, fault);
            }
            Fault::RollBack { server } => {
                self.record_rollback(state, server)?;
                restart_server(state, server, fault);
            }
            Fault::RestoreFile { server } => {
                self.record_fault(state, 1 << server)?;
                state.copied_servers |= 1 << server;
                restart_server(state, server, fault);
            }
            Fault::ExchangeAddresses => state.has_exchanged_addresses = true,
            Fault::MoveHostToCopy if state.backup.is_some() && !state.host.is_stopped => {
                state.has_witness_in_copy |= !self.has_rule(Rule::ObserveHeartbeatAfterBinding);
                stop_host(state, state.host.acknowledged_count);
            }
            Fault::MoveWitnessToCopy if state.backup.is_some() => {
                state.has_witness_in_copy |= !self.has_rule(Rule::HeartbeatAfterRecovery);
            }
            Fault::LosePower => {
                self.record_fault(state, (1 << SERVER_COUNT) - 1)?;
                (0..SERVER_COUNT).for_each(|server| restart_server(state, server, fault));
                stop_host(state, state.host.acknowledged_count);
            }
            Fault::RepeatOpen { group, server } => {
                let is_member = group < state.host.opened_group_count && server < self.member_counts[group];
                (is_member && state.streams[group][server].incarnation == 0).then_some(())?;
                state.streams[group][server] = Stream::create(2);
            }
            Fault::CopyBucket if state.backup.is_none() && state.bucket.log_state == LogState::Active => {
                state.backup = Some((state.bucket, state.host.acknowledged_count));
            }
            Fault::RestoreBucket if state.bucket.log_state == LogState::Active && !state.host.is_stopped => {
                let (bucket, acknowledged_count) = state.backup?;
                // The restored descriptor may need batches that have been truncated or deleted since.
                (state.bucket, state.faulty_servers) = (bucket, (1 << SERVER_COUNT) - 1);
                stop_host(state, acknowledged_count);
            }
            _ => return None,
        }
        Some(())
    }
}

fn stop_host(state: &mut State, acknowledged_count: u8) {
    let opened_group_count = state.host.opened_group_count;
    state.host = Host { is_stopped: true, acknowledged_count, opened_group_count, ..Host::default() };
}

fn restart_server(state: &mut State, server: usize, fault: Fault) {
    for stream in state.streams.iter_mut().map(|streams| &mut streams[server]).filter(|stream| stream.incarnation != 0)
    {
        (stream.is_continuous, stream.is_fenced) = (false, false);
        match fault {
            Fault::Erase { .. } => *stream = Stream::default(),
            Fault::RollBack { .. } => (stream.records, stream.floor, stream.is_damaged) = (0, 0, false),
            Fault::RestoreFile { .. } => {
                *stream = Stream { incarnation: stream.incarnation, is_copied: true, ..Stream::default() };
            }
            Fault::Damage { .. } => (stream.records, stream.is_damaged) = (0, true),
            _ => {}
        }
    }
}
