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
use wakedisk_format::{DiskKey, DiskState, Head, LogId, ManifestRef, decode_peer_message, encode_peer_message};
use wakedisk_store::{ETag, Object};

use super::joint_swaps::{JointSwaps, WakeState};
use super::peers::Peer;
use super::{Goal, Recoverer, Role};
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};

/// Checksum contexts of the messages. A release that changes a message must change its context.
const REQUEST_CONTEXT: &str = "disk updates request 2";
const RESPONSE_CONTEXT: &str = "disk updates response 2";
/// The same messages, followed by the [`WakeState`] of each disk and the heads that wakes have read, and by the proposals.
/// Release 0.5.0 refuses them.
const WAKE_REQUEST_CONTEXT: &str = "disk updates request 3";
const WAKE_RESPONSE_CONTEXT: &str = "disk updates response 3";
const MAX_UPDATES_PER_RESPONSE: usize = 512;
/// The heads in one request. The API takes a body of at most 64 KiB.
const MAX_REPORTED_BYTES: usize = 32 << 10;
/// A request waits this long for an update, and is then answered without one.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);
/// A follower relies on the claim for this long after each answer, and at first.
const TRUST_DURATION: Duration = Duration::from_millis(1250);
/// A recoverer that has not renewed its claim for this many heartbeat intervals may have lost the store.
const RENEWAL_INTERVAL_COUNT: u32 = 2;
/// The delay between two requests, in which further updates collect.
const REQUEST_DELAY: Duration = Duration::from_millis(10);
/// A request that has no answer this long after a wake has finished is replaced by one that reports it.
const REPORT_DELAY: Duration = Duration::from_millis(50);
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
    pub wakes: Arc<JointSwaps>,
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
    /// A version that the log does not hold.
    released_head: Option<EncodedHead>,
}

/// An ETag and a body.
type EncodedHead = (String, Vec<u8>);
type EncodedHeads = Vec<(DiskKey, EncodedHead)>;

/// What a follower knows about the claimant.
#[derive(Default)]
struct Claimant {
    /// It has answered only a request without the states of the wakes.
    is_older: bool,
    /// The disks whose heads were sent to it.
    reported_disks: BTreeSet<DiskKey>,
}

fn encode_head(stored: &StoredHead) -> EncodedHead {
    let Object { etag, bytes } = stored.encode();
    (etag.0, bytes.into())
}

fn decode_head(key: &DiskKey, (etag, bytes): EncodedHead) -> Option<StoredHead> {
    StoredHead::decode(key, Object { etag: ETag(etag), bytes: bytes.into() }).ok()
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

    /// See [`JointSwaps::try_propose`].
    pub fn try_propose(&self, recoverer: &Recoverer, stored: &StoredHead, head: &Head) -> bool {
        let is_proposed = self.wakes.try_propose(recoverer, stored, head);
        if is_proposed {
            self.get_entry(&stored.key).revision.send_modify(|revision| *revision += 1);
        }
        is_proposed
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
            let released_head =
                entry.release.get().filter(|stored| stored.head.state == DiskState::Live).map(encode_head);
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
        let (mut wake_finishes, mut report_delay, mut claimant) =
            (self.wakes.last_finish.subscribe(), REPORT_DELAY, Claimant::default());
        loop {
            awaited_disks.mark_unchanged();
            wake_finishes.mark_unchanged();
            let attach_revision = |key: DiskKey| (key.clone(), revisions.get(&key).copied().unwrap_or(0));
            let disks = self.list_awaited_disks().into_iter().map(attach_revision).collect();
            let request = UpdateRequest { log_id, disks };
            let response = tokio::select! {
                biased;
                response = self.request_updates(recoverer, &peer, &request, &mut claimant) => response,
                () = awaited_disks.changed().then(|_| sleep(REQUEST_DELAY)) => continue,
                () = wake_finishes.changed().then(|_| sleep(report_delay)) => {
                    // Otherwise no request to a peer with a longer round trip would be answered.
                    report_delay = UPDATE_TIMEOUT.min(2 * report_delay);
                    continue;
                }
            };
            let (UpdateResponse { updates, is_claim_active }, proposals) = response.unwrap_or_default();
            report_delay = REPORT_DELAY;
            let proposals = proposals.into_iter().filter_map(|(key, encoded)| decode_head(&key, encoded));
            proposals.for_each(|proposal| self.wakes.set_proposal(proposal));
            for update in updates {
                revisions.insert(update.key.clone(), update.revision);
                self.apply_update(update);
            }
            trusted_until.send_replace(Instant::now() + if is_claim_active { TRUST_DURATION } else { Duration::ZERO });
            sleep(if is_claim_active { REQUEST_DELAY } else { RETRY_DELAY }).await;
        }
    }

    async fn request_updates(
        &self,
        recoverer: &Recoverer,
        peer: &Peer,
        request: &UpdateRequest,
        claimant: &mut Claimant,
    ) -> Option<(UpdateResponse, EncodedHeads)> {
        let states = Vec::from_iter(request.disks.iter().map(|(key, _)| self.wakes.get_state(key)));
        let has_wakes = !claimant.is_older && states.iter().any(|state| *state != WakeState::Absent);
        if has_wakes {
            let heads = self.select_unreported_heads(request, &mut claimant.reported_disks);
            let (message, sent_at) =
                (encode_peer_message(WAKE_REQUEST_CONTEXT, &(request, states, heads)), Instant::now());
            match recoverer.peers.request_disk_updates(peer, message).await {
                Some(bytes) => return decode_peer_message(WAKE_RESPONSE_CONTEXT, &bytes).ok(),
                // A refusal is prompt.
                None if sent_at.elapsed() >= UPDATE_TIMEOUT => return None,
                None => {}
            }
        }
        let bytes = recoverer.peers.request_disk_updates(peer, encode_peer_message(REQUEST_CONTEXT, request)).await?;
        claimant.is_older |= has_wakes;
        Some((decode_peer_message(RESPONSE_CONTEXT, &bytes).ok()?, Vec::new()))
    }

    /// Returns the next heads that this host's wakes have read, and that the recoverer may still have to read.
    fn select_unreported_heads(&self, request: &UpdateRequest, reported_disks: &mut BTreeSet<DiskKey>) -> EncodedHeads {
        let (mut heads, mut byte_count) = (Vec::new(), 0);
        // A disk has a revision once the recoverer has its head.
        for (key, _) in request.disks.iter().filter(|(_, revision)| *revision == 0) {
            if byte_count < MAX_REPORTED_BYTES / 2
                && reported_disks.insert(key.clone())
                && let Some(encoded) = self.wakes.get_observed_head(key).as_ref().map(encode_head)
                && encoded.1.len() < MAX_REPORTED_BYTES / 2
            {
                byte_count += encoded.1.len();
                heads.push((key.clone(), encoded));
            }
        }
        heads
    }

    fn apply_update(&self, DiskUpdate { key, manifest, released_head, .. }: DiskUpdate) {
        let entry = self.get_entry(&key);
        entry.set_manifest(manifest);
        if let Some(stored) = released_head.and_then(|encoded| decode_head(&key, encoded)) {
            drop(entry.release.set(stored));
        }
    }
}

impl Recoverer {
    /// Answers the `request` of [`Peers::request_disk_updates`](crate::Peers::request_disk_updates).
    pub async fn get_disk_updates(&self, request: &[u8]) -> Result<Bytes> {
        let (UpdateRequest { log_id, disks }, states, heads): (_, Vec<WakeState>, EncodedHeads) =
            decode_peer_message(WAKE_REQUEST_CONTEXT, request)
                .or_else(|_| {
                    decode_peer_message(REQUEST_CONTEXT, request).map(|request| (request, Vec::new(), Vec::new()))
                })
                .map_err(|error| EngineError::InvalidArgument(format!("invalid request for disk updates: {error}")))?;
        let takeover = self.recoveries.running.lock().get(&(log_id, Goal::Recover)).cloned();
        let takeover =
            takeover.ok_or_else(|| EngineError::Conflict(format!("this host runs no takeover of log {log_id}")))?;
        let wakes = &takeover.disks.wakes;
        disks.iter().zip(&states).for_each(|((key, _), state)| wakes.set_state(key, *state));
        // The sender may have more heads to report.
        let update_timeout = if heads.is_empty() { UPDATE_TIMEOUT } else { Duration::ZERO };
        heads
            .into_iter()
            .filter_map(|(key, encoded)| decode_head(&key, encoded))
            .for_each(|stored| wakes.report_head(stored));
        let mut roles = takeover.role.subscribe();
        tokio::select! {
            biased;
            _ = roles.wait_for(|role| *role != Role::Claimant) => {}
            _ = timeout(update_timeout, takeover.disks.wait_for_update(&disks)) => {}
        }
        let is_renewed =
            takeover.claim_renewed_at.lock().elapsed() < self.config.heartbeat_interval * RENEWAL_INTERVAL_COUNT;
        let (updates, is_claim_active) =
            (takeover.disks.list_updates(disks), is_renewed && takeover.is_active_claimant());
        let response = UpdateResponse { updates, is_claim_active };
        if states.is_empty() {
            return Ok(encode_peer_message(RESPONSE_CONTEXT, &response));
        }
        let unreleased = response.updates.iter().filter(|update| update.released_head.is_none());
        let proposals = unreleased.filter_map(|update| wakes.get_proposal(&update.key));
        let proposals: EncodedHeads =
            proposals.map(|proposal| (proposal.key.clone(), encode_head(&proposal))).collect();
        Ok(encode_peer_message(WAKE_RESPONSE_CONTEXT, &(response, proposals)))
    }
}
