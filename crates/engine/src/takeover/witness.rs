//! Decides whether this host may delete a recovered log's records from the log stores.
//!
//! A copy of the main bucket shares the log stores with the original, and may have its URL, its endpoint and all its
//! objects. Nothing stored tells the two apart, and the original needs the records until its own takeover. Only a
//! *witness* knows that it serves the original: a host that passed a [`PeerBinding`] with the log's host, and then
//! saw one of its heartbeats.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::{BindingError, HostProbe, Peer, PeerBinding};

const READS_PER_HEARTBEAT: u32 = 4;

#[derive(Default)]
pub(super) struct WitnessedLogs {
    /// Maps the log of another host to this host's log in their newest verified binding.
    own_log_ids: Mutex<BTreeMap<LogId, LogId>>,
    /// The same for the bindings that a heartbeat of the other host has followed.
    confirmed_own_log_ids: Mutex<BTreeMap<LogId, LogId>>,
    pub has_new_sender: Notify,
}

impl Recoverer {
    /// Checks a request from another host.
    pub async fn verify_binding(self: &Arc<Self>, binding: PeerBinding) -> Result<(), BindingError> {
        let WitnessedLogs { own_log_ids, has_new_sender, .. } = &self.recoveries.witnessed_logs;
        // A host whose store requests fail must still answer probes.
        if own_log_ids.lock().get(&binding.sender_log_id) != Some(&binding.receiver_log_id) {
            binding.verify(&self.logs, &self.descriptors).await?;
            self.record_binding(binding.sender_log_id, binding.receiver_log_id);
            has_new_sender.notify_one();
        }
        Ok(())
    }

    /// Returns the host of `log_id` if a probe shows that it is alive. An accepted probe binds both hosts to each other.
    pub(super) async fn probe_host(self: &Arc<Self>, log_id: LogId, api_url: &str) -> Option<Peer> {
        let peer = Peer::bind(&self.logs, api_url, log_id)?;
        match self.peers.probe_host(&peer).await {
            HostProbe::Accepted => self.record_binding(log_id, peer.binding.sender_log_id),
            HostProbe::HandingOver => {}
            HostProbe::Failed => return None,
        }
        Some(peer)
    }

    fn record_binding(self: &Arc<Self>, log_id: LogId, own_log_id: LogId) {
        if self.recoveries.witnessed_logs.own_log_ids.lock().insert(log_id, own_log_id) != Some(own_log_id) {
            self.supervisor.spawn_task("binding confirmation", self.clone().confirm_binding(log_id, own_log_id));
        }
    }

    /// Rule `ObserveHeartbeatAfterBinding`. A host that was moved to an outdated copy passes bindings with the hosts there,
    /// but the heartbeats of its log fail.
    async fn confirm_binding(self: Arc<Self>, log_id: LogId, own_log_id: LogId) {
        let mut first_swap_count = None;
        while self.logs.get_newest().is_some_and(|log| log.id == own_log_id) {
            match self.descriptors.read_descriptor(Class::Heartbeat, log_id).await.map(|stored| stored.descriptor) {
                Ok(other) if other.state != LogState::Active || other.log_stores.is_empty() => break,
                Ok(other) if other.swap_count > *first_swap_count.get_or_insert(other.swap_count) => {
                    self.recoveries.witnessed_logs.confirmed_own_log_ids.lock().insert(log_id, own_log_id);
                    break;
                }
                Ok(_) => sleep(self.config.heartbeat_interval / READS_PER_HEARTBEAT).await,
                Err(_) => sleep(self.config.failure_timeout).await,
            }
        }
    }

    /// Returns whether the host of `log_id` has verified this host's newest log, and so answers without its store.
    pub(super) fn is_bound_to(&self, log_id: LogId) -> bool {
        let own_log_id = self.recoveries.witnessed_logs.own_log_ids.lock().get(&log_id).copied();
        self.logs.get_newest().is_some_and(|log| Some(log.id) == own_log_id)
    }

    /// Returns true only if the original bucket has recovered `log_id`. A witness records that for all hosts.
    pub(super) async fn confirm_same_bucket(&self, log_id: LogId) -> bool {
        if self.descriptors.has_witness_marker(Class::Gc, log_id).await {
            return true;
        }
        let is_witness = self.check_witness(log_id).await;
        if is_witness {
            self.descriptors.create_witness_marker(Class::Gc, log_id).await;
        }
        is_witness
    }

    /// Rule `HeartbeatAfterRecovery`. Returns true only if the host of `log_id` used the bucket that this host uses now.
    ///
    /// The bucket may have been replaced by a copy since the binding. This host's next heartbeat would then fail.
    async fn check_witness(&self, log_id: LogId) -> bool {
        let Some(own_log_id) = self.recoveries.witnessed_logs.confirmed_own_log_ids.lock().get(&log_id).copied() else {
            return false;
        };
        let mut first_swap_count = None;
        while self.logs.get_newest().is_some_and(|log| log.id == own_log_id) {
            match self.descriptors.read_descriptor(Class::Gc, own_log_id).await.map(|stored| stored.descriptor) {
                Ok(own) if own.state != LogState::Active => break,
                Ok(own) if own.swap_count > *first_swap_count.get_or_insert(own.swap_count) => return true,
                _ => sleep(self.config.heartbeat_interval).await,
            }
        }
        false
    }
}
