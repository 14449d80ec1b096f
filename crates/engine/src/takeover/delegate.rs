//! Divides the records of a sealed log among hosts, so that no one network link has to carry them all.
//!
//! Peers only save time: whatever one fails to repack, the recoverer repacks itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use wakedisk_format::{Location, LogId, LogState, PackId, PackPosition, decode_peer_message, encode_peer_message};
use wakedisk_store::{Class, Requester};

use super::Recoverer;
use super::peers::Peer;
use super::record_keys::{DiskTenants, RecordKeys};
use super::repack::{LoggedRecord, RepackShare, RepackedRecords, Repacker, group_by_read_unit, split_into_sequences};
use super::repack_results::RepackResults;
use super::servers::connect_groups;
use super::source::LogSources;
use super::uploads::PackUploads;
use crate::bucket::{ReadUnit, SlotId, compute_read_size};
use crate::error::{EngineError, Result};

/// Checksum contexts of the messages. A release that changes a message must change its context.
const REQUEST_CONTEXT: &str = "repack request 3";
/// The same request followed by its [`DiskTenants`], if there are any.
const TENANT_REQUEST_CONTEXT: &str = "repack request 4";
const RESPONSE_CONTEXT: &str = "repack response 1";

/// A log at its size target makes up to this many shares. Each costs one PUT per disk.
const SHARES_PER_LOG: usize = 20;
const MAX_SHARE_SIZE: u64 = 32 << 20;
/// A share of records on log servers is this many times as large, since it takes no request for each slot.
const SERVER_SHARE_FACTOR: u64 = 4;
/// Records count as at least this many bytes, which bounds the size of a message.
const MIN_RECORD_WEIGHT: u64 = 1 << 10;
/// A host repacks this many shares for others at once, and refuses more: its own flushes use the same link.
pub(super) const MAX_SHARES_PER_PEER: usize = 2;
const PEER_SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long, the recoverer races the peer.
const PEER_HEDGE_DELAY: Duration = Duration::from_millis(1500);

/// Starts when it is first polled, and then proceeds by itself.
pub(super) type PeerSearch = Shared<BoxFuture<'static, Vec<Peer>>>;

pub(super) fn create_peer_search(recoverer: Arc<Recoverer>, log_id: LogId) -> PeerSearch {
    let environment = recoverer.environment.clone();
    async move { environment.run_detached(async move { find_peers(&recoverer, log_id).await }).await }.boxed().shared()
}

/// Returns some random other hosts.
async fn find_peers(recoverer: &Recoverer, log_id: LogId) -> Vec<Peer> {
    // A host that retires its own log has checkpointed its disks.
    if recoverer.logs.contains(log_id) {
        return Vec::new();
    }
    let search = async {
        let mut log_ids = recoverer.descriptors.list_logs(Class::Recovery).await;
        log_ids.retain(|id| *id != log_id && !recoverer.logs.contains(*id));
        log_ids.sort_by_cached_key(|_| recoverer.environment.generate_random());
        let reads =
            log_ids.iter().take(SHARES_PER_LOG).map(|id| recoverer.descriptors.read_descriptor(Class::Recovery, *id));
        let descriptors = join_all(reads).await.into_iter().flatten();
        let active = descriptors.filter(|stored| stored.descriptor.state == LogState::Active);
        active.filter_map(|stored| Peer::bind(&recoverer.logs, &stored.descriptor.api_url, stored.log_id)).collect()
    };
    tokio::time::timeout(PEER_SEARCH_TIMEOUT, search).await.unwrap_or_default()
}

fn get_share_size(recoverer: &Recoverer) -> u64 {
    (recoverer.config.log_size_target / SHARES_PER_LOG as u64).min(MAX_SHARE_SIZE)
}

/// Returns the bytes that `records`, which have one [`ReadUnit`], add to a share.
fn compute_weight(records: &[&LoggedRecord]) -> u64 {
    compute_read_size(records.iter().map(|record| record.location)).max(records.len() as u64 * MIN_RECORD_WEIGHT)
}

pub(super) fn fits_in_one_share<'a>(recoverer: &Recoverer, records: impl Iterator<Item = &'a LoggedRecord>) -> bool {
    group_by_read_unit(records).values().map(|records| compute_weight(records)).sum::<u64>()
        <= get_share_size(recoverer)
}

/// Whole sequences that go to one share, and their weight.
type SharePart<'a> = (Vec<&'a LoggedRecord>, u64);

/// Returns the sequences of `records` in the order in which they are divided into shares, and those that no peer gets.
///
/// Records of similar age share a host, so that blocks which were written together stay together, and each batch of a share
/// is a dense range of the servers' journals. The recoverer keeps the newest `max_retained_size` of the records on servers: it
/// reads them in less time than the two further round trips of a peer take. See `journal/takeover-phases.md`.
fn list_share_parts<'a>(
    records: &[&'a LoggedRecord],
    max_retained_size: u64,
    get_age: impl Fn(SlotId) -> u64,
) -> (Vec<SharePart<'a>>, Vec<&'a LoggedRecord>) {
    let (mut sequences_by_first_slot, mut server_sequences) = (BTreeMap::<SlotId, Vec<_>>::new(), Vec::new());
    for sequence in split_into_sequences(records.iter().copied(), |record| record.dependency_count) {
        match sequence[0].location.get_read_unit() {
            ReadUnit::Slot(slot) => sequences_by_first_slot.entry(slot).or_default().extend(sequence),
            ReadUnit::ServerGroup(_) => server_sequences.push((compute_weight(&sequence), sequence)),
        }
    }
    let units = group_by_read_unit(records.iter().copied().filter(|record| !record.location.is_on_servers()));
    let mut slots = Vec::from_iter(units.into_values());
    slots.sort_by_key(|records| get_age(records[0].location.slot));
    let slot_parts = slots.into_iter().map(|records| {
        (sequences_by_first_slot.remove(&records[0].location.slot).unwrap_or_default(), compute_weight(&records))
    });
    server_sequences.sort_by_cached_key(|(_, sequence)| (sequence[0].location.source, sequence[0].location.slot));
    let mut retained_size = 0;
    let newest_excess = server_sequences.iter().rposition(|(weight, _)| {
        retained_size += weight;
        retained_size > max_retained_size
    });
    let retained = server_sequences.split_off(newest_excess.map_or(0, |index| index + 1));
    let server_parts = server_sequences.into_iter().map(|(weight, sequence)| (sequence, weight / SERVER_SHARE_FACTOR));
    (slot_parts.chain(server_parts).collect(), retained.into_iter().flat_map(|(_, sequence)| sequence).collect())
}

/// Repacks `records` on `peers` and on this host, into `results`. Damaged records are left out, with others of their disk. `get_age`
/// estimates the order in which the slots were written.
pub(super) async fn repack_records(
    repacker @ Repacker { recoverer, sources, .. }: Repacker<'_>,
    records: &[&LoggedRecord],
    max_retained_size: u64,
    peers: PeerSearch,
    get_age: impl Fn(SlotId) -> u64,
    results: &RepackResults,
) {
    let (share_size, (parts, retained_records)) =
        (get_share_size(recoverer), list_share_parts(records, max_retained_size, get_age));
    let has_several_shares = parts.iter().rev().skip(1).map(|(_, weight)| weight).sum::<u64>() >= share_size;
    let peers = &if has_several_shares { peers.await } else { Vec::new() };
    let delegated_count = peers.len() * MAX_SHARES_PER_PEER;
    let create_share =
        || RepackShare { log_id: sources.log_id, log_stores: sources.log_stores.clone(), records: Vec::new() };
    let (mut shares, mut last_size) = (vec![create_share()], 0);
    for (sequences, weight) in parts {
        // All that no peer is left for is one share, which takes the fewest PUTs.
        if last_size >= share_size && shares.len() <= delegated_count {
            shares.push(create_share());
            last_size = 0;
        }
        last_size += weight;
        shares.last_mut().expect("shares is not empty").records.extend(sequences.into_iter().cloned());
    }
    let delegated_count = delegated_count.min(shares.len());
    shares.resize_with(delegated_count + 1, create_share);
    shares[delegated_count].records.extend(retained_records.into_iter().cloned());

    let repack_share = async |(index, share): (usize, &RepackShare)| {
        let repack_locally = || async { share.repack(repacker).await.into_iter().flatten().flatten().collect() };
        if index >= delegated_count || share.records.is_empty() {
            return share.repack_each(repacker, |result| results.add_records(result.unwrap_or_default())).await;
        }
        let mut request = std::pin::pin!(request_repack(repacker, &peers[index % peers.len()], share));
        let repacked = match tokio::time::timeout(PEER_HEDGE_DELAY, &mut request).await {
            Ok(Some(repacked)) => repacked,
            Ok(None) => repack_locally().await,
            Err(_) => tokio::select! {
                biased;
                Some(repacked) = request => repacked,
                repacked = repack_locally() => repacked,
            },
        };
        results.add_records(repacked);
    };
    join_all(shares.iter().enumerate().map(repack_share)).await;
    results.finish();
}

/// Returns `None` unless the peer has repacked the whole share into this host's store.
async fn request_repack(
    Repacker { recoverer, keys, .. }: Repacker<'_>,
    peer: &Peer,
    share: &RepackShare,
) -> Option<RepackedRecords> {
    let tenants = keys.select_tenants(share.records.iter().map(|record| record.id.disk_id));
    let request = match tenants.is_empty() {
        true => encode_peer_message(REQUEST_CONTEXT, share),
        false => encode_peer_message(TENANT_REQUEST_CONTEXT, &(share, tenants)),
    };
    let response = recoverer.peers.request_repack(peer, request).await?;
    tracing::debug!(log = %share.log_id, peer.api_url, "a peer has repacked its share");
    let repacked: RepackedRecords = decode_peer_message(RESPONSE_CONTEXT, &response).ok()?;
    (repacked.len() == share.records.len() && are_packs_stored(recoverer, peer, &repacked).await).then_some(repacked)
}

/// Checks each pack that `peer` wrote for `repacked`.
async fn are_packs_stored(recoverer: &Recoverer, peer: &Peer, repacked: &RepackedRecords) -> bool {
    let locations = repacked.iter().flat_map(|(_, changes)| changes.fragments.iter()).map(|(_, location, _)| location);
    let result = check_packs(recoverer, locations.filter(is_repacked)).await;
    result.inspect_err(|error| tracing::warn!(peer = peer.api_url, %error, "ignoring a peer's share")).is_ok()
}

/// Returns whether a takeover wrote the pack of `location`, rather than the disk's holder.
pub(super) fn is_repacked(location: &Location) -> bool {
    location.pack.position.sequence >= PackPosition::FIRST_RECOVERY_SEQUENCE
}

/// Reads the last byte that `locations` name in each pack.
pub(super) fn check_packs(
    recoverer: &Recoverer,
    locations: impl Iterator<Item = Location>,
) -> BoxFuture<'_, Result<()>> {
    let mut pack_ends: BTreeMap<PackId, u64> = BTreeMap::new();
    for location in locations {
        let end = pack_ends.entry(location.pack).or_insert(1);
        *end = (*end).max(u64::from(location.offset) + u64::from(location.length));
    }
    let check_pack = |(pack, end): (PackId, u64)| {
        let requester = Requester { class: Class::Recovery, owner: pack.disk_id.into() };
        recoverer.packs.reader.check_pack_size(requester, pack, end)
    };
    try_join_all(pack_ends.into_iter().map(check_pack)).map_ok(drop).boxed()
}

impl Recoverer {
    /// Answers the `request` of [`Peers::request_repack`](crate::Peers::request_repack).
    pub async fn repack_share(self: &Arc<Self>, request: &[u8]) -> Result<Bytes> {
        let _permit = self.recoveries.peer_shares.try_acquire().map_err(|_| {
            EngineError::Conflict(format!("this host is at its limit of {MAX_SHARES_PER_PEER} concurrent shares"))
        })?;
        let (share, tenants): (RepackShare, _) = decode_peer_message(REQUEST_CONTEXT, request)
            .map(|share| (share, DiskTenants::new()))
            .or_else(|_| decode_peer_message(TENANT_REQUEST_CONTEXT, request))
            .map_err(|error| EngineError::InvalidArgument(format!("invalid repack request: {error}")))?;
        // Requests to log stores and log servers carry this host's credentials, so only the main bucket may name one.
        let mut server_groups = Vec::new();
        if !share.log_stores.is_empty() || share.records.iter().any(LoggedRecord::has_copy_on_servers) {
            let descriptor = self.descriptors.read_descriptor(Class::Recovery, share.log_id).await?.descriptor;
            if descriptor.log_stores != share.log_stores {
                let message = format!("the repack request's log_stores are not those of log {}", share.log_id);
                return Err(EngineError::InvalidArgument(message));
            }
            server_groups = connect_groups(self, share.log_id, &descriptor);
        }
        let sources = &LogSources::new(self, share.log_id, &share.log_stores, server_groups, None);
        let (keys, uploads) = (&Arc::<RecordKeys>::default(), &PackUploads::new(None));
        join_all(tenants.iter().map(|(disk_id, tenant)| keys.load_keys(&self.packs.keys, *disk_id, Some(tenant))))
            .await;
        let results = share.repack(Repacker { recoverer: self, sources, keys, uploads }).await;
        let repacked = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
        for disk_id in BTreeSet::from_iter(repacked.iter().map(|(id, _)| id.disk_id)) {
            uploads.wait_for_disk(disk_id).await?;
        }
        self.counters.peer_share_count.fetch_add(1, Relaxed);
        Ok(encode_peer_message(RESPONSE_CONTEXT, &repacked))
    }
}
