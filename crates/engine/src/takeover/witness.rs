//! Decides whether this host may delete a recovered log's records from the log stores.
//!
//! A copy of the main bucket shares the log stores with the original, and may have its URL, its endpoint and all its
//! objects. Nothing stored tells the two apart, and the original needs the records until its own takeover. Only a
//! *witness* knows that it serves the original: a host that passed a [`PeerBinding`] with the log's host.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::sleep;
use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use super::Recoverer;
use super::peers::{BindingError, Peer, PeerBinding};
use crate::bucket::StoredDescriptor;

/// Maps the log of another host to this host's log in their newest verified binding.
#[derive(Default)]
pub(super) struct WitnessedLogs(Mutex<BTreeMap<LogId, LogId>>);

impl Recoverer {
    /// Checks a request from another host.
    pub async fn verify_binding(&self, binding: PeerBinding) -> Result<(), BindingError> {
        binding.verify(&self.logs, &self.descriptors).await?;
        self.recoveries.witnessed_logs.0.lock().insert(binding.sender_log_id, binding.receiver_log_id);
        Ok(())
    }

    /// Tries to make this host and that of the `Active` descriptor `stored` witnesses of each other, unless they are.
    pub(super) async fn become_witness(&self, stored: &StoredDescriptor) {
        let Some(peer) = Peer::bind(&self.logs, &stored.descriptor.api_url, stored.log_id) else { return };
        let (witnessed_logs, own_log_id) = (&self.recoveries.witnessed_logs.0, peer.binding.sender_log_id);
        let is_witness = witnessed_logs.lock().get(&stored.log_id) == Some(&own_log_id);
        if !is_witness && self.peers.probe_host(&peer).await {
            witnessed_logs.lock().insert(stored.log_id, own_log_id);
        }
    }

    /// Returns true only if the host of `log_id` used the bucket that this host uses now.
    ///
    /// The bucket may have been replaced by a copy since the binding. This host's next heartbeat would then fail.
    pub(super) async fn confirm_same_bucket(&self, log_id: LogId) -> bool {
        let Some(own_log_id) = self.recoveries.witnessed_logs.0.lock().get(&log_id).copied() else { return false };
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
