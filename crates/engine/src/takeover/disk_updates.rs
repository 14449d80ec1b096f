//! What a takeover has done for each disk, so that a wake can proceed before the other disks of the log are released.
//!
//! A host that follows the takeover gets the updates of the disks that it waits for from the recoverer. They only save time
//! and requests: without them, it polls the descriptor, and reads each head once the log is `Recovered`.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};
use wakedisk_format::{DiskKey, DiskState, LogId, ManifestRef, decode_peer_message, encode_peer_message};
use wakedisk_store::{ETag, Object};

use super::peers::Peer;
use super::{Goal, Recoverer, Role};
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};

/// Checksum contexts of the messages. A release that changes a message must change its context.
const REQUEST_CONTEXT: &str = "disk updates request 2";
const RESPONSE_CONTEXT: &str = "disk updates response 2";
const MAX_UPDATES_PER_RESPONSE: usize = 512;
/// A request waits this long for an update, and is then answered without one.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower relies on the claim for this long after each answer, and at first.
const TRUST_DURATION: Duration = Duration::from_millis(1250);
/// A recoverer that has not renewed its claim for this many heartbeat intervals may have lost the store.
const RENEWAL_INTERVAL_COUNT: u32 = 2;
/// The delay between two requests, in which further updates collect.
const REQUEST_DELAY: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct DiskEntry {
    /// The runs that the disk will probably have. They are only preloaded.
    manifest: watch::Sender<ManifestRef>,
    release: SetOnce<StoredHead>,
    /// The number of updates by this host.
    revision: watch::Sender<u64>,
}

#[derive(Default)]
pub(super) struct DiskUpdates {
    entries: Mutex<BTreeMap<DiskKey, Arc<DiskEntry>>>,
    /// The disks that an operation has waited for.
    awaited_disks: watch::Sender<BTreeSet<DiskKey>>,
}

#[derive(Serialize, Deserialize)]
struct UpdateRequest {
    log_id: LogId,
    /// The disks that the sender waits for, each with the last revision that it has received.
    disks: Vec<(DiskKey, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct UpdateResponse {
    updates: Vec<DiskUpdate>,
    /// The recoverer still works on the takeover, renews its claim, and has not stalled.
    is_claim_active: bool,
}

#[derive(Serialize, Deserialize)]
struct DiskUpdate {
    key: DiskKey,
    revision: u64,
    manifest: ManifestRef,
    /// The ETag and the body of a version that the log does not hold.
    released_head: Option<(String, Vec<u8>)>,
}

impl DiskEntry {
    fn set_manifest(&self, manifest: ManifestRef) {
        self.manifest.send_if_modified(|current| std::mem::replace(current, manifest) != *current);
    }
}

impl DiskUpdates {
    fn get_entry(&self, key: &DiskKey) -> Arc<DiskEntry> {
        self.entries.lock().entry(key.clone()).or_default().clone()
    }

    pub fn publish_manifest(&self, key: &DiskKey, manifest: ManifestRef) {
        let entry = self.get_entry(key);
        entry.set_manifest(manifest);
        entry.revision.send_modify(|revision| *revision += 1);
    }

    /// Returns false if the disk has been released before.
    pub fn publish_release(&self, stored: StoredHead) -> bool {
        let entry = self.get_entry(&stored.key);
        let is_first = entry.release.set(stored).is_ok();
        entry.revision.send_modify(|revision| *revision += 1);
        is_first
    }

    /// Lists the unreleased disks that an operation has waited for.
    pub fn list_awaited_disks(&self) -> Vec<DiskKey> {
        let keys = self.awaited_disks.borrow().clone().into_iter();
        keys.filter(|key| !self.get_entry(key).release.initialized()).collect()
    }

    pub async fn wait_for_release(&self, key: &DiskKey) -> StoredHead {
        self.awaited_disks.send_if_modified(|keys| keys.insert(key.clone()));
        self.get_entry(key).release.wait().await.clone()
    }

    /// Passes the latest manifest of the disk to `handle_manifest`, and then each later one.
    pub async fn watch_manifest(&self, key: &DiskKey, handle_manifest: impl Fn(ManifestRef)) -> Infallible {
        let mut manifests = self.get_entry(key).manifest.subscribe();
        loop {
            handle_manifest(manifests.borrow_and_update().clone());
            manifests.changed().await.expect("self holds the sender");
        }
    }

    /// Returns once one of `disks` has a later revision than the given one.
    async fn wait_for_update(&self, disks: &[(DiskKey, u64)]) {
        let wait_for_disk = |(key, known_revision): &(DiskKey, u64)| {
            let (mut revisions, known_revision) = (self.get_entry(key).revision.subscribe(), *known_revision);
            async move { drop(revisions.wait_for(|revision| *revision > known_revision).await) }
        };
        if FuturesUnordered::from_iter(disks.iter().map(wait_for_disk)).next().await.is_none() {
            std::future::pending().await
        }
    }

    /// Describes those of `disks` that have a later revision than the given one.
    fn list_updates(&self, disks: Vec<(DiskKey, u64)>) -> Vec<DiskUpdate> {
        let describe_disk = |(key, known_revision): (DiskKey, u64)| {
            let entry = self.get_entry(&key);
            let revision = Some(*entry.revision.borrow()).filter(|revision| *revision > known_revision)?;
            let object =
                entry.release.get().filter(|stored| stored.head.state == DiskState::Live).map(StoredHead::encode);
            let released_head = object.map(|Object { etag, bytes }| (etag.0, bytes.into()));
            Some(DiskUpdate { key, revision, manifest: entry.manifest.borrow().clone(), released_head })
        };
        disks.into_iter().filter_map(describe_disk).take(MAX_UPDATES_PER_RESPONSE).collect()
    }

    /// Applies the updates of `peer`, which has claimed the takeover of `log_id`. Until `trusted_until`, this would report the
    /// end or the stall of that claim, by lowering it.
    pub async fn receive_updates(
        &self,
        recoverer: &Recoverer,
        log_id: LogId,
        peer: Option<Peer>,
        trusted_until: &watch::Sender<Instant>,
    ) -> Infallible {
        let Some(peer) = peer else { return std::future::pending().await };
        let (mut awaited_disks, mut revisions) = (self.awaited_disks.subscribe(), BTreeMap::new());
        trusted_until.send_replace(Instant::now() + TRUST_DURATION);
        loop {
            awaited_disks.mark_unchanged();
            let attach_revision = |key: DiskKey| (key.clone(), revisions.get(&key).copied().unwrap_or(0));
            let disks = self.list_awaited_disks().into_iter().map(attach_revision).collect();
            let request = encode_peer_message(REQUEST_CONTEXT, &UpdateRequest { log_id, disks });
            let response = tokio::select! {
                biased;
                response = recoverer.peers.request_disk_updates(&peer, request) => response,
                () = awaited_disks.changed().then(|_| sleep(REQUEST_DELAY)) => continue,
            };
            let UpdateResponse { updates, is_claim_active } =
                response.and_then(|bytes| decode_peer_message(RESPONSE_CONTEXT, &bytes).ok()).unwrap_or_default();
            for update in updates {
                revisions.insert(update.key.clone(), update.revision);
                self.apply_update(update);
            }
            trusted_until.send_replace(Instant::now() + if is_claim_active { TRUST_DURATION } else { Duration::ZERO });
            sleep(if is_claim_active { REQUEST_DELAY } else { RETRY_DELAY }).await;
        }
    }

    fn apply_update(&self, DiskUpdate { key, manifest, released_head, .. }: DiskUpdate) {
        let entry = self.get_entry(&key);
        entry.set_manifest(manifest);
        let object = released_head.map(|(etag, bytes)| Object { etag: ETag(etag), bytes: bytes.into() });
        if let Some(Ok(stored)) = object.map(|object| StoredHead::decode(&key, object)) {
            drop(entry.release.set(stored));
        }
    }
}

impl Recoverer {
    /// Answers the `request` of [`Peers::request_disk_updates`](crate::Peers::request_disk_updates).
    pub async fn get_disk_updates(&self, request: &[u8]) -> Result<Bytes> {
        let UpdateRequest { log_id, disks } = decode_peer_message(REQUEST_CONTEXT, request)
            .map_err(|error| EngineError::InvalidArgument(format!("invalid request for disk updates: {error}")))?;
        let takeover = self.recoveries.running.lock().get(&(log_id, Goal::Recover)).cloned();
        let takeover =
            takeover.ok_or_else(|| EngineError::Conflict(format!("this host runs no takeover of log {log_id}")))?;
        let mut roles = takeover.role.subscribe();
        tokio::select! {
            biased;
            _ = roles.wait_for(|role| *role != Role::Claimant) => {}
            _ = timeout(UPDATE_TIMEOUT, takeover.disks.wait_for_update(&disks)) => {}
        }
        let is_renewed =
            takeover.claim_renewed_at.lock().elapsed() < self.config.heartbeat_interval * RENEWAL_INTERVAL_COUNT;
        let (updates, is_claim_active) =
            (takeover.disks.list_updates(disks), is_renewed && takeover.is_active_claimant());
        Ok(encode_peer_message(RESPONSE_CONTEXT, &UpdateResponse { updates, is_claim_active }))
    }
}
