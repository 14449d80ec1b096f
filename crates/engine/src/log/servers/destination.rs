//! The log servers as a destination of the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::Instant;
use wakedisk_format::LogDescriptor;
use wakedisk_log_protocol::MAX_BATCH_SIZE;

use super::sender::ServerLog;
use crate::log::destination::{Admission, FastTier, LogDestination};
use crate::log::queue::Sequence;
use crate::log::{Log, LogWriter};
use crate::pacing::commit::MAX_NEW_BYTES;
use crate::protocol;

/// The last record of a batch follows up to `MAX_NEW_BYTES` of others, and the index.
const MAX_RECORD_BYTES: usize = MAX_BATCH_SIZE - MAX_NEW_BYTES - (1 << 20);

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
        protocol::descriptor::publish_server_groups(descriptor, self.state.lock().prepare_heartbeat(oldest_needed))
    }

    fn record_heartbeat(&self, log: &Log, previous: &LogDescriptor, descriptor: &LogDescriptor) {
        let unused_streams = self.state.lock().record_heartbeat(&descriptor.server_groups);
        self.unused_streams.lock().extend(unused_streams);
        self.truncate_streams(log, &previous.server_groups, &descriptor.server_groups);
        self.delete_unused_streams(log);
    }
}

impl FastTier for ServerLog {
    fn admit_record(&self, log: &Log, byte_count: usize, is_large: bool, _disk_bytes: f64) -> Admission {
        // A record crosses the link once for each member. Uploads that hang in an outage do not use it.
        let is_link_full = || log.uploads.is_link_full() && log.get_healthy_since().is_some();
        if is_large && (byte_count > MAX_RECORD_BYTES || is_link_full()) {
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
        self.state.lock().get_retirement_time()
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
