//! Finds disks that have no head. A head is created before its disk has a pack, a pin or a redirect, and is never
//! deleted.

use std::collections::BTreeSet;
use std::future::ready;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskState, Pin, PinId, Successor, keys};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::parts::{CONCURRENT_PAGE_COUNT, hash_key};
use super::{CONCURRENT_DISK_COUNT, Fsck, REQUESTER};
use crate::bucket::{HeadStore, IndexPage, KeyRange, PinStore, StoredHead, has_confirmed_packs, scan_pages};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion::is_replacement_tombstone;

pub(super) const PACKS_PREFIX: &str = "packs/";
const MAX_SERIALLY_LISTED_PIN_COUNT: usize = 20_000;
const MAX_PACK_RANGE_COUNT: usize = 1024;
/// Each reads a page of heads at once.
pub(super) const CONCURRENT_SEARCHED_PAGE_COUNT: usize = 8;

/// Returns the disk of a pack or of a page of snapshots.
fn parse_disk_id(object_key: &str) -> Option<DiskId> {
    let is_known = keys::parse_pack_key(object_key).is_some() || keys::parse_snapshot_object_key(object_key).is_some();
    object_key.split('/').nth(1).filter(|_| is_known)?.parse().ok()
}

impl Fsck {
    /// Returns the disk id and a problem for each missing head in the chains that start at `successors`. `checked_ids` are known to have
    /// a head. A chain can pass through tombstones without packs, which listings skip.
    pub(super) async fn find_lost_successors(
        &self,
        successors: Vec<Successor>,
        checked_ids: &BTreeSet<DiskId>,
    ) -> Vec<(DiskId, String)> {
        let check_chain = |mut successor: Successor| async move {
            while !checked_ids.contains(&successor.disk_id) {
                // An unreadable head is reported by its own check.
                let mut stored = self.heads.read_head(REQUESTER, &successor.key).await.ok()?;
                let is_lost = |stored: &mut StoredHead| {
                    stored.head.id != successor.disk_id && !is_replacement_tombstone(&stored.head)
                };
                let state = if stored.take_if(is_lost).is_some() { "has been replaced" } else { "is missing" };
                let Some(stored) = stored else {
                    let (name, key) = (&successor.key.name, HeadStore::format_key(&successor.key));
                    return Some((
                        successor.disk_id,
                        format!(
                            "disk {name}: {key} {state}, but has inherited the packs of a purged disk, which \
                         pins/*/*/{} keeps",
                            successor.disk_id
                        ),
                    ));
                };
                let head = self.heads.follow_destinations(REQUESTER, stored).await.ok()?.head;
                successor = head.successor.filter(|_| head.id == successor.disk_id)?;
            }
            None
        };
        stream::iter(successors).map(check_chain).buffered(CONCURRENT_DISK_COUNT).filter_map(ready).collect().await
    }

    /// Returns the pins, or their copies, under `prefix` whose owners do not satisfy `is_known`. The bucket has about `disk_count` disks.
    pub(super) async fn list_unknown_pins(
        &self,
        prefix: &str,
        is_known: impl Fn(DiskId) -> bool + Sync,
        disk_count: usize,
    ) -> Vec<PinId> {
        let list_pins = async |prefix: String| {
            let (mut pins, mut after) = (Vec::new(), None);
            loop {
                let mut page = self.store.list_page(REQUESTER, &prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await;
                let listed = page.objects.iter().filter_map(|object| {
                    keys::parse_pin_key(&object.key).or_else(|| keys::parse_pin_copy_key(&object.key))
                });
                pins.extend(listed.filter(|pin| !is_known(pin.owner_id)));
                if !page.is_truncated {
                    return pins;
                }
                after = page.objects.pop().map(|object| object.key).or(after);
            }
        };
        let prefixes = match disk_count > MAX_SERIALLY_LISTED_PIN_COUNT {
            true => Vec::from_iter((0..=u8::MAX).map(|byte| format!("{prefix}{byte:02x}"))),
            false => vec![prefix.to_owned()],
        };
        stream::iter(prefixes).map(&list_pins).buffered(CONCURRENT_PAGE_COUNT).concat().await
    }

    /// Returns those of `pins` that GC keeps although they lead to no head of their owner, each with its body. Adds the
    /// heads that it finds to `found_keys`.
    async fn select_dangling_pins(&self, pins: Vec<PinId>, found_keys: &Mutex<Vec<DiskKey>>) -> Vec<(PinId, Pin)> {
        // A host of release 0.4.0 may be about to create the head of a pending pin.
        let are_pending_pins_reported = self.gate.confirm_format_5().await.unwrap_or(true);
        let select_pin = |pin: PinId| async move {
            let (body, _) = PinStore { store: &self.store, requester: REQUESTER }.read_pin(pin).await.ok()??;
            let key = body.get_fork_key()?;
            let is_dangling = match self.heads.read_head(REQUESTER, key).await.ok()? {
                Some(stored) if stored.head.id == pin.owner_id => {
                    let StoredHead { key, head, .. } = self.heads.follow_destinations(REQUESTER, stored).await.ok()?;
                    found_keys.lock().push(key);
                    head.state == DiskState::Moved
                }
                Some(stored) if is_replacement_tombstone(&stored.head) => true,
                _ => are_pending_pins_reported || !body.is_pending(),
            };
            is_dangling.then_some((pin, body))
        };
        stream::iter(pins).map(select_pin).buffered(CONCURRENT_DISK_COUNT).filter_map(ready).collect().await
    }

    /// Returns a problem for the packs and the pin of each disk that has no head. The heads with `checked_ids` and
    /// `key_hashes` have been read. The pins of `lost_successor_ids` have been reported. Adds the heads of the other
    /// owners, which may lack their entries, to `found_keys`.
    pub(super) async fn find_lost_heads(
        &self,
        checked_ids: &BTreeSet<DiskId>,
        key_hashes: &BTreeSet<u64>,
        lost_successor_ids: &BTreeSet<DiskId>,
        found_keys: &Mutex<Vec<DiskKey>>,
    ) -> Vec<String> {
        let is_known = |disk_id| checked_ids.contains(&disk_id) || lost_successor_ids.contains(&disk_id);
        let pins = self
            .select_dangling_pins(
                self.list_unknown_pins(keys::PINS_PREFIX, is_known, checked_ids.len()).await,
                found_keys,
            )
            .await;
        let unknown_ids = self.list_unknown_ids(PACKS_PREFIX, checked_ids).await;
        let mut unknown_ids = self.skip_new_disks(unknown_ids, key_hashes).await;
        unknown_ids.extend(pins.iter().map(|(pin, _)| pin.owner_id));
        let unknown_ids = Mutex::new(unknown_ids);
        let mut unreadable_heads = self.search_heads(&unknown_ids, found_keys).await;
        // An unreadable head may own the packs, and is a problem itself.
        if !unreadable_heads.is_empty() {
            unreadable_heads.retain(|(key, _)| !key_hashes.contains(&hash_key(key)));
            return unreadable_heads.iter().map(|(key, error)| format!("disk {}: {error}", key.name)).collect();
        }
        let unknown_ids = unknown_ids.into_inner();
        let lost_pins = pins.into_iter().filter(|(pin, _)| unknown_ids.contains(&pin.owner_id));
        let describe_pin = |(pin, body): (PinId, Pin)| {
            let (pin_key, head_key) = (PinStore::format_key(pin), HeadStore::format_key(body.get_fork_key()?));
            let cause = match body {
                Pin::Fork(_) => "is lost",
                _ => "is lost, or was never created because a release before 0.5.0 did not finish that fork",
            };
            Some(format!(
                "the pin {pin_key} belongs to no head; it names {head_key}, which {cause}. Restore that head, or give \
                 it up with `wakedisk fsck --release-pin {pin_key}`"
            ))
        };
        let mut problems = Vec::from_iter(lost_pins.filter_map(describe_pin));
        for disk_id in unknown_ids {
            if has_confirmed_packs(&self.store, REQUESTER, disk_id).await.unwrap_or(true) {
                problems.push(format!("the packs in {} belong to no head", keys::format_packs_prefix(disk_id)));
            }
        }
        problems
    }

    /// Returns the disks other than `known_ids` that have objects under `prefix`.
    pub(super) async fn list_unknown_ids(&self, prefix: &str, known_ids: &BTreeSet<DiskId>) -> BTreeSet<DiskId> {
        let inner_bounds = known_ids.iter().copied().step_by(1 + known_ids.len() / MAX_PACK_RANGE_COUNT);
        let bounds = Vec::from_iter([None].into_iter().chain(inner_bounds.map(Some)).chain([None]));
        let listings =
            stream::iter(1..bounds.len()).map(|index| self.list_disk_ids(prefix, bounds[index - 1], bounds[index]));
        listings.buffer_unordered(CONCURRENT_PAGE_COUNT).map(|disk_ids| &disk_ids - known_ids).concat().await
    }

    /// Removes from `disk_ids` the disks that were created during the check, which has read the heads with `key_hashes`.
    async fn skip_new_disks(&self, disk_ids: BTreeSet<DiskId>, key_hashes: &BTreeSet<u64>) -> BTreeSet<DiskId> {
        let disk_ids = Mutex::new(disk_ids);
        // Rule `ListLiveBeforeDeleted`.
        for kind in [IndexKind::Live, IndexKind::Deleted] {
            let read_new_heads = async |range: KeyRange| {
                if disk_ids.lock().is_empty() {
                    return Ok(IndexPage::default());
                }
                let page = self.index.list_page(REQUESTER, kind, &range, MAX_KEYS_PER_REQUEST).await;
                let new_keys = page.keys.iter().filter(|key| !key_hashes.contains(&hash_key(key)));
                let heads = try_join_all(new_keys.map(|key| self.read_disk_id(key))).await?;
                heads.into_iter().flatten().for_each(|(disk_id, _)| _ = disk_ids.lock().remove(&disk_id));
                Ok(page)
            };
            // The search of all heads decides what an unreadable one means.
            drop(scan_pages(KeyRange::default(), CONCURRENT_PAGE_COUNT, &read_new_heads).await);
        }
        let select_id = |disk_id| async move {
            has_confirmed_packs(&self.store, REQUESTER, disk_id).await.unwrap_or(true).then_some(disk_id)
        };
        stream::iter(disk_ids.into_inner())
            .map(select_id)
            .buffered(CONCURRENT_DISK_COUNT)
            .filter_map(ready)
            .collect()
            .await
    }

    /// Returns those of `disk_ids` that no head has, except redirects. Fails if a head is unreadable.
    pub(super) async fn retain_ids_without_head(&self, disk_ids: BTreeSet<DiskId>) -> Result<BTreeSet<DiskId>> {
        let disk_ids = Mutex::new(disk_ids);
        let unreadable_head = self.search_heads(&disk_ids, &Mutex::default()).await.pop();
        unreadable_head.map_or(Ok(disk_ids.into_inner()), |(_, error)| Err(error))
    }

    /// Reads heads, final tombstones too, until it has found all of `disk_ids`. Moves each from there to `found_keys`. Returns
    /// the heads that were unreadable.
    pub(super) async fn search_heads(
        &self,
        disk_ids: &Mutex<BTreeSet<DiskId>>,
        found_keys: &Mutex<Vec<DiskKey>>,
    ) -> Vec<(DiskKey, EngineError)> {
        let unreadable_heads = Mutex::new(Vec::new());
        let read_heads = async |range: KeyRange| {
            if disk_ids.lock().is_empty() {
                return Ok(IndexPage::default());
            }
            let (heads, next_after) = self.heads.list_range(REQUESTER, &range).await;
            let keys = Vec::from_iter(heads.into_iter().map(|listed| listed.key));
            for (listed_key, head) in keys.iter().zip(join_all(keys.iter().map(|key| self.read_disk_id(key))).await) {
                match head {
                    Ok(Some((disk_id, key))) if disk_ids.lock().remove(&disk_id) => found_keys.lock().push(key),
                    Ok(_) => {}
                    Err(error) => unreadable_heads.lock().push((listed_key.clone(), error)),
                }
            }
            Ok(IndexPage { keys, next_after })
        };
        scan_pages(KeyRange::default(), CONCURRENT_SEARCHED_PAGE_COUNT, &read_heads)
            .await
            .expect("read_heads never fails");
        unreadable_heads.into_inner()
    }

    /// Returns the disk that has or had its head at `key`, and the key of that head.
    pub(super) async fn read_disk_id(&self, key: &DiskKey) -> Result<Option<(DiskId, DiskKey)>> {
        let Some(mut stored) = self.heads.read_head(REQUESTER, key).await? else { return Ok(None) };
        // The packs belong to the head at its destination, which can be newer than the listing.
        if stored.head.state == DiskState::Moved {
            stored = self.heads.follow_destinations(REQUESTER, stored).await?;
        }
        Ok((stored.head.state != DiskState::Moved).then_some((stored.head.id, stored.key)))
    }

    /// Returns the disks that have objects under `prefix`, between the exclusive bounds `start` and `end`.
    async fn list_disk_ids(&self, prefix: &str, start: Option<DiskId>, end: Option<DiskId>) -> BTreeSet<DiskId> {
        let format_last_key = |disk_id| format!("{prefix}{disk_id}/~");
        let (mut disk_ids, mut after, end_key) =
            (BTreeSet::new(), start.map(format_last_key), end.map(|disk_id| format!("{prefix}{disk_id}/")));
        let mut limit = 1;
        loop {
            let page = self.store.list_page(REQUESTER, prefix, after.as_deref(), limit).await;
            for object in page.objects {
                if end_key.as_ref().is_some_and(|end_key| object.key >= *end_key) {
                    return disk_ids;
                }
                let disk_id = parse_disk_id(&object.key);
                disk_ids.extend(disk_id);
                after = disk_id.map(format_last_key).max(Some(object.key)).max(after);
            }
            if !page.is_truncated {
                return disk_ids;
            }
            limit = MAX_KEYS_PER_REQUEST.min(2 * limit);
        }
    }
}
