//! Decides whether this host is known to have the bucket that a log's host used.
//!
//! A copy of the main bucket reaches the original's log servers, and may have its URL and all its objects. The original needs
//! a log's streams until its own takeover. Nothing stored tells the two apart, so only a *witness* deletes them at once.
//! See `journal/log-server-witnesses.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;
use wakedisk_format::{LogDescriptor, LogId, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::PeerBinding;

/// Bounds the reads for a host whose heartbeats stall. Their delay doubles.
const MAX_READ_COUNT: u32 = 8;

/// Maps the log of another host to the log of this host that it has found in its bucket.
pub(super) type WitnessedLogs = Mutex<BTreeMap<LogId, LogId>>;

impl Recoverer {
    /// Rule `ObserveHeartbeatAfterBinding`: a host that was moved to an outdated copy finds the logs there, but the
    /// heartbeats of its own fail. `descriptor` is the sender's, and was read after `binding` arrived.
    pub(super) fn start_witness(self: &Arc<Self>, binding: PeerBinding, descriptor: &LogDescriptor) {
        // A new log has no group yet.
        if descriptor.next_server_group_number == 0 && self.config.log_servers.is_empty() {
            return;
        }
        let (recoverer, first_swap_count) = (self.clone(), descriptor.swap_count);
        let PeerBinding { sender_log_id, receiver_log_id } = binding;
        self.supervisor.spawn_task("log witness", async move {
            for read_index in 0..MAX_READ_COUNT {
                sleep(recoverer.config.heartbeat_interval * (1 << read_index)).await;
                let Ok(stored) = recoverer.descriptors.read_descriptor(Class::Gc, sender_log_id).await else {
                    continue;
                };
                if stored.descriptor.state != LogState::Active {
                    return;
                } else if stored.descriptor.swap_count > first_swap_count {
                    recoverer.recoveries.witnessed_logs.lock().insert(sender_log_id, receiver_log_id);
                    return;
                }
            }
        });
    }

    /// Returns whether `descriptor`, which was read before this call, is from the bucket of the host of `log_id`. The
    /// process that continues that host's guests with the same store settings stands in for it.
    pub(super) async fn confirm_original_bucket(&self, log_id: LogId, descriptor: &LogDescriptor) -> bool {
        let has_same_url = descriptor.bucket_id == Some(self.config.bucket_id);
        if has_same_url && self.recoveries.exited_writers.lock().contains(&log_id) {
            return true;
        }
        let own_log_id = self.recoveries.witnessed_logs.lock().get(&log_id).copied();
        // Rule `HeartbeatAfterRecovery`: this host may have been moved to a copy since the binding.
        match self.logs.get_newest().filter(|log| Some(log.id) == own_log_id) {
            Some(own_log) => own_log.wait_for_new_heartbeat().await,
            None => false,
        }
    }
}
