//! The log servers as a destination of the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::Instant;
use wakedisk_format::{LogDescriptor, ServerGroup};

use super::sender::{ServerLog, must_spill};
use crate::log::destination::{Admission, FastTier, LogDestination};
use crate::log::queue::Sequence;
use crate::log::{Log, LogWriter};
use crate::protocol;

impl LogDestination for ServerLog {
    fn start_tasks(self: Arc<Self>, writer: &Arc<LogWriter>, log: &Arc<Log>) {
        writer.spawn_log_task("server ticks", log, self.clone().run_ticks(log.clone()));
        writer.spawn_log_task("server groups", log, self.maintain_groups(log.clone()));
        writer.spawn_log_task("lease renewal", log, log.clone().renew_expiring_leases());
    }

    fn dispatch_records(&self) {
        self.log.upgrade().inspect(|log| self.send_requests(log));
    }

    fn prepare_heartbeat(&self, descriptor: LogDescriptor, oldest_needed: Sequence) -> LogDescriptor {
        let mut state = self.state.lock();
        let groups = state.prepare_heartbeat(oldest_needed, |member| self.is_server_lost(member));
        protocol::descriptor::publish_server_groups(descriptor, groups, state.abandoned_number)
    }

    fn record_heartbeat(&self, log: &Log, previous: &LogDescriptor, descriptor: &LogDescriptor) {
        let unused_streams = self.state.lock().record_heartbeat(&descriptor.server_groups);
        self.unused_streams.lock().extend(unused_streams);
        let has_shrunk = |group: &&ServerGroup| {
            previous.server_groups.iter().any(|old| old.number == group.number && old.members != group.members)
        };
        let removed_count = descriptor.server_groups.iter().filter(has_shrunk).count();
        log.counters.server_removed_member_count.fetch_add(removed_count as u64, Relaxed);
        self.truncate_streams(log, &previous.server_groups, &descriptor.server_groups);
        self.delete_unused_streams(log);
    }
}

impl FastTier for ServerLog {
    fn admit_record(&self, log: &Log, byte_count: usize, is_large: bool, _disk_bytes: f64) -> Admission {
        if must_spill(log, byte_count, is_large) {
            log.counters.server_spilled_record_count.fetch_add(1, Relaxed);
            Admission::Spilled
        } else if self.state.lock().is_writable(is_large) && log.has_valid_lease() {
            Admission::Admitted
        } else {
            Admission::Unavailable
        }
    }

    fn is_writable(&self) -> bool {
        self.state.lock().is_writable(false)
    }

    fn get_retirement_time(&self) -> Option<Instant> {
        self.state.lock().get_retirement_time(|member| self.is_server_lost(member))
    }

    fn get_server_space(&self) -> u64 {
        self.state.lock().get_space()
    }

    fn close(&self) {
        self.state.lock().close();
    }

    fn list_working_members(&self) -> Vec<usize> {
        let state = self.state.lock();
        let members = state.get_active_group().into_iter().flat_map(|group| group.iter_working_members());
        members.map(|member| member.server_index).collect()
    }
}
