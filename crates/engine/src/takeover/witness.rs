//! Decides whether this host may delete a recovered log's records from the log stores.
//!
//! A copy of the main bucket shares the log stores with the original, and may have its URL, its endpoint and all its
//! objects. Nothing stored tells the two apart, and the original needs the records until its own takeover. Only a
//! *witness* knows that it serves the original: a host that passed a [`PeerBinding`] with the log's host.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::{BindingError, Peer, PeerBinding};

#[derive(Default)]
pub(super) struct WitnessedLogs {
    /// Maps the log of another host to this host's log in their newest verified binding.
    own_log_ids: Mutex<BTreeMap<LogId, LogId>>,
    pub has_new_sender: Notify,
}

impl Recoverer {
    /// Checks a request from another host.
    pub async fn verify_binding(&self, binding: PeerBinding) -> Result<(), BindingError> {
        let WitnessedLogs { own_log_ids, has_new_sender } = &self.recoveries.witnessed_logs;
        // A host whose store requests fail must still answer probes.
        if own_log_ids.lock().get(&binding.sender_log_id) != Some(&binding.receiver_log_id) {
            binding.verify(&self.logs, &self.descriptors).await?;
            own_log_ids.lock().insert(binding.sender_log_id, binding.receiver_log_id);
            has_new_sender.notify_one();
        }
        Ok(())
    }

    /// Returns the host of `log_id` if it accepts a probe, which makes both hosts witnesses of each other.
    pub(super) async fn probe_host(&self, log_id: LogId, api_url: &str) -> Option<Peer> {
        let peer = Peer::bind(&self.logs, api_url, log_id)?;
        self.peers.probe_host(&peer).await.then_some(())?;
        self.recoveries.witnessed_logs.own_log_ids.lock().insert(log_id, peer.binding.sender_log_id);
        Some(peer)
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

    /// Returns true only if the host of `log_id` used the bucket that this host uses now.
    ///
    /// The bucket may have been replaced by a copy since the binding. This host's next heartbeat would then fail.
    async fn check_witness(&self, log_id: LogId) -> bool {
        let Some(own_log_id) = self.recoveries.witnessed_logs.own_log_ids.lock().get(&log_id).copied() else {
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
