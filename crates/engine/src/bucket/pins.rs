//! Reads, writes and lists pins. That of a committed fork has a copy under `references/`, which GC treats as the pin itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use wakedisk_format::{DiskId, Head, Pin, PinId, SnapshotId, decode_object, encode_object, keys};
use wakedisk_store::{ETag, ListedObject, MAX_KEYS_PER_REQUEST, Requester, Store};

use super::listing::list_confirmed_page;
use crate::error::{EngineError, Result};
use crate::pacing::hedging::HedgeBudget;

/// The upper half of the `owner_id` of an export's pin, which identifies such a pin by its key.
const EXPORT_OWNER_PREFIX: u64 = u64::MAX;
/// Every key of a page that is no longer than this is checked by a GET.
const MAX_FULLY_CHECKED_PIN_COUNT: usize = 16;

/// A position in a listing of pins.
pub(crate) struct PinCursor {
    prefix: String,
    last_key: Option<String>,
    /// Snapshot ids are random, so no corruption turns the key of a pin into that of another of these.
    known_snapshot_ids: Arc<BTreeSet<SnapshotId>>,
}

impl PinCursor {
    fn from_prefix(prefix: String) -> Self {
        Self { prefix, last_key: None, known_snapshot_ids: Arc::default() }
    }

    pub fn from_bucket() -> Self {
        Self::from_prefix("pins/".to_owned())
    }

    pub fn from_disk(disk_id: DiskId) -> Self {
        Self::from_prefix(keys::format_disk_pins_prefix(disk_id))
    }

    pub fn from_snapshot(disk_id: DiskId, snapshot_id: SnapshotId) -> Self {
        Self::from_prefix(keys::format_snapshot_pins_prefix(disk_id, snapshot_id))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct PinStore<'a> {
    pub store: &'a Arc<Store>,
    pub requester: Requester,
}

impl PinStore<'_> {
    /// Sends one LIST, so the result may only schedule work.
    pub async fn has_listed_pin(&self, disk_id: DiskId, snapshot_id: SnapshotId) -> bool {
        let prefix = keys::format_snapshot_pins_prefix(disk_id, snapshot_id);
        !self.store.list_page(self.requester, &prefix, None, 1).await.objects.is_empty()
    }

    pub fn format_key(pin: PinId) -> String {
        keys::format_pin_key(pin)
    }

    pub fn build_export_owner_id(random: u64) -> DiskId {
        (u128::from(EXPORT_OWNER_PREFIX) << 64 | u128::from(random)).into()
    }

    pub async fn write_pin(self, pin: PinId, body: &Pin) {
        let key = keys::format_pin_key(pin);
        self.store.put_immutable(self.requester, &key, encode_object(&key, body)).await;
    }

    /// Unlike [`Self::write_pin`], a late duplicate of this PUT overwrites nothing, so no listing omits the pin.
    pub async fn create_pin(self, pin: PinId, body: &Pin, hedges: Option<&HedgeBudget>) {
        let key = keys::format_pin_key(pin);
        let copy_count = hedges.map_or(1, |hedges| hedges.choose_creation_copy_count(self.requester.class, &key, 0));
        self.store.create_hedged(self.requester, &key, encode_object(&key, body), copy_count).await;
    }

    /// The owner of `pin` has been committed.
    pub async fn create_pin_copy(self, pin: PinId, body: &Pin) {
        let key = keys::format_pin_copy_key(pin);
        self.store.create(self.requester, &key, vec![encode_object(&key, body)]).await;
    }

    pub async fn has_pin_copy(self, pin: PinId) -> bool {
        self.store.get(self.requester, &keys::format_pin_copy_key(pin), None).await.is_some()
    }

    /// Copies `pin`, whose fork has been committed, unless it has a copy.
    pub async fn ensure_pin_copy(self, pin: PinId) {
        if !self.has_pin_copy(pin).await
            && let Ok(Some((body, _))) = self.read_pin(pin).await
        {
            self.create_pin_copy(pin, &body).await;
        }
    }

    /// Like [`Self::read_pin`], but also returns whether only the copy exists.
    pub async fn read_pin_or_copy(self, pin: PinId) -> Result<Option<((Pin, ETag), bool)>> {
        match self.read_pin(pin).await? {
            None if !has_export_owner_id(pin) => {
                Ok(self.read_body(pin, keys::format_pin_copy_key(pin)).await?.map(|object| (object, true)))
            }
            object => Ok(object.map(|object| (object, false))),
        }
    }

    /// Returns the keys of `pin` and of its copy.
    pub fn list_object_keys(pin: PinId) -> Vec<String> {
        let copy_key = (!has_export_owner_id(pin)).then(|| keys::format_pin_copy_key(pin));
        [keys::format_pin_key(pin)].into_iter().chain(copy_key).collect()
    }

    /// Records that the fork `head` exists, if release 0.4.0 has left its pin pending. `fsck` can then tell the loss of
    /// that head from an unfinished fork.
    pub async fn complete_pending_pin(self, head: &Head) {
        if let Some(pin) = head.get_parent_pin()
            && let Ok(Some((Pin::PendingFork(fork_key), etag))) = self.read_pin(pin).await
        {
            let key = keys::format_pin_key(pin);
            self.store.swap(self.requester, &key, &etag, encode_object(&key, &Pin::Fork(fork_key))).await;
        }
    }

    pub async fn read_pin(self, pin: PinId) -> Result<Option<(Pin, ETag)>> {
        self.read_body(pin, keys::format_pin_key(pin)).await
    }

    async fn read_body(self, pin: PinId, key: String) -> Result<Option<(Pin, ETag)>> {
        let Some(object) = self.store.get(self.requester, &key, None).await else { return Ok(None) };
        let body = match decode_object(&key, &object.bytes).map_err(|error| EngineError::from_format_error(&key, error))
        {
            // Only the ETag of an export's pin matters.
            Err(EngineError::Damaged(_)) if has_export_owner_id(pin) => Pin::Export { nonce: 0 },
            result => result?,
        };
        Ok(Some((body, object.etag)))
    }

    pub async fn delete_pin(self, pin: PinId) {
        // GC deletes a pin that stays, and the store's health reports the rejection.
        _ = self.store.try_delete(self.requester, &Self::list_object_keys(pin)).await;
    }

    /// Returns the snapshots of the disk `disk_id` that have a pin or its copy. No snapshot takes more than one page, and
    /// those in `known_ids` take no GET.
    pub async fn list_pinned_snapshots(
        self,
        disk_id: DiskId,
        known_ids: &BTreeSet<SnapshotId>,
    ) -> Result<BTreeSet<SnapshotId>> {
        let cursor = PinCursor { known_snapshot_ids: Arc::new(known_ids.clone()), ..PinCursor::from_disk(disk_id) };
        let (mut ids, mut next_cursor) = (BTreeSet::new(), Some(cursor));
        while let Some(cursor) = next_cursor {
            let pins;
            (pins, next_cursor) = self.list_page_with_copies(cursor, MAX_KEYS_PER_REQUEST).await?;
            ids.extend(pins.iter().map(|pin| pin.snapshot_id));
            if let (Some(cursor), Some(pin)) = (&mut next_cursor, pins.last()) {
                let last_key = keys::format_pin_key(PinId { owner_id: u128::MAX.into(), ..*pin });
                cursor.last_key = cursor.last_key.take().max(Some(last_key));
            }
        }
        Ok(ids)
    }

    /// Returns at most `limit` pins, and the next page's cursor unless this page is the last.
    pub async fn list_page(self, cursor: PinCursor, limit: usize) -> Result<(Vec<PinId>, Option<PinCursor>)> {
        let PinCursor { prefix, last_key, known_snapshot_ids } = cursor;
        let is_checked = |objects: &[ListedObject], index| is_checked(objects, index, &known_snapshot_ids);
        let mut page =
            list_confirmed_page(self.store, self.requester, &prefix, last_key.as_deref(), limit, is_checked).await?;
        let pins = page.objects.iter().filter_map(|object| keys::parse_pin_key(&object.key)).collect();
        let last_key = page.objects.pop().map(|object| object.key).or(last_key);
        Ok((pins, page.is_truncated.then_some(PinCursor { prefix, last_key, known_snapshot_ids })))
    }

    /// Like [`Self::list_page`], but adds up to `limit` pins of which only the copy was listed. No GET has confirmed those.
    pub async fn list_page_with_copies(
        self,
        cursor: PinCursor,
        limit: usize,
    ) -> Result<(Vec<PinId>, Option<PinCursor>)> {
        let (prefix, after) = (cursor.prefix.clone(), cursor.last_key.clone());
        let known_snapshot_ids = cursor.known_snapshot_ids.clone();
        let (copy_prefix, copy_after) =
            (keys::convert_to_pin_copy_key(&prefix), after.as_deref().map(keys::convert_to_pin_copy_key));
        let list_copies = self.store.list_page(self.requester, &copy_prefix, copy_after.as_deref(), limit);
        let (page, copy_page) = futures::join!(self.list_page(cursor, limit), list_copies);
        let (mut pins, next_cursor) = page?;
        let is_in_range = |key: &String| key.starts_with(&prefix) && Some(key) > after.as_ref();
        let copies = copy_page.objects.iter().filter_map(|object| keys::parse_pin_copy_key(&object.key));
        let copies = Vec::from_iter(copies.filter(|pin| is_in_range(&keys::format_pin_key(*pin))));
        let copy_end = copies.last().filter(|_| copy_page.is_truncated).map(|pin| keys::format_pin_key(*pin));
        let end = next_cursor.map(|cursor| cursor.last_key).into_iter().chain(copy_end.map(Some)).min();
        pins.extend(copies);
        pins.retain(|pin| end.as_ref().is_none_or(|end| Some(keys::format_pin_key(*pin)) <= *end));
        pins.sort_by_cached_key(|pin| keys::format_pin_key(*pin));
        pins.dedup();
        Ok((pins, end.map(|last_key| PinCursor { prefix, last_key, known_snapshot_ids })))
    }

    /// Returns the pins of exports in one page of all pins, and the key after which the next page starts.
    pub async fn list_export_pins(self, after: Option<&str>) -> (Vec<PinId>, Option<String>) {
        let mut page = self.store.list_page(self.requester, "pins/", after, MAX_KEYS_PER_REQUEST).await;
        let pins = page.objects.iter().filter_map(|object| keys::parse_pin_key(&object.key));
        let pins = pins.filter(|pin| has_export_owner_id(*pin)).collect();
        (pins, page.objects.pop().map(|object| object.key).filter(|_| page.is_truncated))
    }
}

fn has_export_owner_id(pin: PinId) -> bool {
    u128::from(pin.owner_id) >> 64 == EXPORT_OWNER_PREFIX.into()
}

/// A long page only tells which snapshots have a pin, so it suffices to check the first key of each unknown one, and the
/// cursor.
fn is_checked(objects: &[ListedObject], index: usize, known_ids: &BTreeSet<SnapshotId>) -> bool {
    let get_directory = |index: usize| objects[index].key.rsplit_once('/').map(|(directory, _)| directory);
    objects.len() <= MAX_FULLY_CHECKED_PIN_COUNT
        || [0, objects.len() - 1].contains(&index)
        || get_directory(index) != get_directory(index - 1)
            && keys::parse_pin_key(&objects[index].key).is_none_or(|pin| !known_ids.contains(&pin.snapshot_id))
}
