//! What a takeover has done for each disk, so that a wake can proceed before the other disks of the log are released.
//!
//! A host that follows the takeover gets the same updates from the recoverer. They only save time: without them, it reads
//! each head once the log is `Recovered`.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_format::{DiskKey, DiskState, LogId, ManifestRef, decode_peer_message, encode_peer_message};
use wakedisk_store::{ETag, Object};

use super::peers::Peer;
use super::{Goal, Recoverer};
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};

/// Checksum contexts of the messages. A release that changes a message must change its context.
const REQUEST_CONTEXT: &str = "disk updates request 1";
const RESPONSE_CONTEXT: &str = "disk updates response 1";
const MAX_UPDATES_PER_RESPONSE: usize = 512;
/// A request waits this long for an update, and is then answered without one.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay between two requests, in which further updates collect.
const REQUEST_DELAY: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct DiskEntry {
    /// The runs that the disk will probably have. They are only preloaded.
    manifest: watch::Sender<ManifestRef>,
    release: SetOnce<StoredHead>,
}

#[derive(Default)]
pub(super) struct DiskUpdates {
    entries: Mutex<BTreeMap<DiskKey, Arc<DiskEntry>>>,
    /// The disks that an operation has waited for.
    awaited_disks: Mutex<BTreeSet<DiskKey>>,
    /// Cancelled once there is one.
    is_awaited: CancellationToken,
    /// The disk of each update by this host, in order.
    published_keys: watch::Sender<Vec<DiskKey>>,
}

#[derive(Serialize, Deserialize)]
struct UpdateRequest {
    log_id: LogId,
    /// The number of updates that the sender has received.
    start_index: usize,
}

#[derive(Serialize, Deserialize)]
struct DiskUpdate {
    key: DiskKey,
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
        self.get_entry(key).set_manifest(manifest);
        self.published_keys.send_modify(|keys| keys.push(key.clone()));
    }

    /// Returns false if the disk has been released before.
    pub fn publish_release(&self, stored: StoredHead) -> bool {
        let key = stored.key.clone();
        let is_first = self.get_entry(&key).release.set(stored).is_ok();
        self.published_keys.send_modify(|keys| keys.push(key));
        is_first
    }

    /// Lists the unreleased disks that an operation has waited for.
    pub fn list_awaited_disks(&self) -> Vec<DiskKey> {
        let keys = self.awaited_disks.lock().clone().into_iter();
        keys.filter(|key| !self.get_entry(key).release.initialized()).collect()
    }

    pub async fn wait_for_release(&self, key: &DiskKey) -> StoredHead {
        self.awaited_disks.lock().insert(key.clone());
        self.is_awaited.cancel();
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

    /// Returns the updates from `start_index` on, once there are any.
    async fn wait_for_updates(&self, start_index: usize) -> Vec<DiskUpdate> {
        drop(self.published_keys.subscribe().wait_for(|keys| keys.len() > start_index).await);
        let describe_disk = |key: &DiskKey| {
            let entry = self.get_entry(key);
            let object =
                entry.release.get().filter(|stored| stored.head.state == DiskState::Live).map(StoredHead::encode);
            let released_head = object.map(|Object { etag, bytes }| (etag.0, bytes.into()));
            DiskUpdate { key: key.clone(), manifest: entry.manifest.borrow().clone(), released_head }
        };
        let keys =
            Vec::from_iter(self.published_keys.borrow()[start_index..].iter().take(MAX_UPDATES_PER_RESPONSE).cloned());
        keys.iter().map(describe_disk).collect()
    }

    /// Applies the updates of `peer`, which has claimed the takeover of `log_id`, once an operation waits for any disk.
    pub async fn receive_updates(&self, recoverer: &Recoverer, log_id: LogId, peer: Option<Peer>) -> Infallible {
        let Some(peer) = peer else { return std::future::pending().await };
        self.is_awaited.cancelled().await;
        let mut request = UpdateRequest { log_id, start_index: 0 };
        loop {
            let response =
                recoverer.peers.request_disk_updates(&peer, encode_peer_message(REQUEST_CONTEXT, &request)).await;
            let Some(updates) =
                response.and_then(|bytes| decode_peer_message::<Vec<DiskUpdate>>(RESPONSE_CONTEXT, &bytes).ok())
            else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            request.start_index += updates.len();
            updates.into_iter().for_each(|update| self.apply_update(update));
            sleep(REQUEST_DELAY).await;
        }
    }

    fn apply_update(&self, DiskUpdate { key, manifest, released_head }: DiskUpdate) {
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
        let UpdateRequest { log_id, start_index } = decode_peer_message(REQUEST_CONTEXT, request)
            .map_err(|error| EngineError::InvalidArgument(format!("invalid request for disk updates: {error}")))?;
        let takeover = self.recoveries.running.lock().get(&(log_id, Goal::Recover)).cloned();
        let takeover =
            takeover.ok_or_else(|| EngineError::Conflict(format!("this host runs no takeover of log {log_id}")))?;
        let updates = timeout(UPDATE_TIMEOUT, takeover.disks.wait_for_updates(start_index)).await;
        Ok(encode_peer_message(RESPONSE_CONTEXT, &updates.unwrap_or_default()))
    }
}
