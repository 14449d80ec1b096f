//! Lists `heads/` itself, which grows with every name ever used. It serves a bucket that has no indexes yet, their checks,
//! and repairs that must rule out the existence of a head.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use wakedisk_format::{DiskKey, DiskName, FORMAT_1_FINAL_TOMBSTONE_SIZE, Head, keys};
use wakedisk_store::{Class, ETag, ListPage, ListedObject, MAX_KEYS_PER_REQUEST, Requester};

use super::incarnations::get_next_key;
use super::listing::{list_confirmed_page, list_merged_page};
use super::omitted_heads::add_omitted_heads;
use super::{HeadStore, KeyRange, compare_keys};
use crate::error::Result;

/// A LIST costs as much as this many GETs.
pub(crate) const MIN_HEADS_PER_LIST: usize = 12;

/// What a listing shows of a head.
pub(crate) struct ListedHead {
    pub key: DiskKey,
    pub etag: ETag,
    /// Not set for every final tombstone. A marker also sets it for a head that is `Moved`, and for a tombstone that has a
    /// successor and no packs.
    pub is_final_tombstone: bool,
    /// Set for every live head of version 5, and in a finalized bucket for no deleted head.
    pub is_live: bool,
    /// The same response shows that the name has no later incarnation.
    pub is_newest: bool,
}

/// A position in the listing of all heads. The default is its start.
#[derive(Default)]
pub(crate) struct HeadCursor {
    /// Only the names that start with it are listed.
    name_prefix: String,
    last_key: Option<String>,
    /// The listed markers of final tombstones whose heads are still to come.
    marker_keys: BTreeSet<String>,
    /// The keys of heads that are still to come and probably exist. See [`add_omitted_heads`].
    expected_keys: BTreeSet<String>,
    /// A name that may have heads after `last_key`, and whose incarnation markers this cursor has not seen.
    resumed_name: Option<DiskName>,
}

impl HeadCursor {
    pub fn from_last_key(key: &DiskKey) -> Self {
        let resumed_name = get_next_key(key).map(|key| key.name);
        Self { last_key: Some(keys::format_head_key(key)), resumed_name, ..Self::default() }
    }

    /// Returns the heads in `page`, which follows this position, and the position after it unless it is the last.
    fn advance(self, page: ListPage) -> (Vec<ListedHead>, Option<Self>) {
        let Self { name_prefix, last_key, mut marker_keys, expected_keys, resumed_name } = self;
        let last_key = page.objects.last().map(|object| object.key.clone()).or(last_key);
        let mut heads = Vec::<ListedHead>::new();
        for ListedObject { key: object_key, size, etag, .. } in page.objects {
            if let Some(key) = keys::parse_head_key(&object_key) {
                let is_final_tombstone = [FORMAT_1_FINAL_TOMBSTONE_SIZE, Head::FINAL_TOMBSTONE_SIZE].contains(&size)
                    || marker_keys.remove(&keys::format_final_marker_key(&key, &etag.0));
                if let Some(previous) = heads.last_mut() {
                    previous.is_newest = previous.key.name != key.name;
                }
                heads.push(ListedHead {
                    key,
                    etag,
                    is_final_tombstone,
                    is_live: !is_final_tombstone && Head::is_live_size(size),
                    is_newest: false,
                });
            } else if object_key.contains(keys::FINAL_MARKER_INFIX) {
                marker_keys.insert(object_key);
            }
        }
        (heads, page.is_truncated.then_some(Self { name_prefix, last_key, marker_keys, expected_keys, resumed_name }))
    }
}

impl HeadStore {
    /// Sends three LISTs. Returns the heads after `cursor`, and the next page's cursor unless this page is the last.
    pub async fn list_page(
        &self,
        requester: Requester,
        mut cursor: HeadCursor,
    ) -> (Vec<ListedHead>, Option<HeadCursor>) {
        let prefix = format!("{}{}", keys::HEADS_PREFIX, cursor.name_prefix);
        if let Some(name) = cursor.resumed_name.take()
            && let Ok(disk_keys) = self.list_incarnations(requester, &name).await
        {
            cursor.expected_keys.extend(disk_keys.iter().map(keys::format_head_key));
        }
        let after = cursor.last_key.as_deref();
        let mut page = list_merged_page(&self.store, requester, &prefix, after, MAX_KEYS_PER_REQUEST).await;
        add_omitted_heads(&self.store, requester, &prefix, after, &mut page, &mut cursor.expected_keys).await;
        cursor.advance(page)
    }

    /// Returns the heads in one LIST that starts at `name`, and whether it has reached the last. It may omit or corrupt any.
    async fn list_heads_from(&self, requester: Requester, name: &DiskName, limit: usize) -> (Vec<ListedHead>, bool) {
        // '.' precedes '/', and '~' follows every character of a name.
        let after = format!("{}{name}.~", keys::HEADS_PREFIX);
        let page = self.store.list_page(requester, keys::HEADS_PREFIX, Some(&after), limit).await;
        let (heads, next_cursor) = HeadCursor::default().advance(page);
        (heads, next_cursor.is_none())
    }

    /// Returns what LISTs show of `keys`, which are in the order of listings. It omits final tombstones, and keys that are cheaper to read, because
    /// tombstones lie between them, so it sends at most one LIST and one more for each [`MIN_HEADS_PER_LIST`] keys.
    pub async fn list_selected_heads(&self, requester: Requester, keys: &[&DiskKey]) -> BTreeMap<DiskKey, ListedHead> {
        let Some(first) = keys.first() else { return BTreeMap::new() };
        let select_heads = |mut heads: Vec<ListedHead>| {
            heads.retain(|listed| {
                !listed.is_final_tombstone && keys.binary_search_by(|key| compare_keys(key, &listed.key)).is_ok()
            });
            heads
        };
        let (heads, is_last) = self.list_heads_from(requester, &first.name, MAX_KEYS_PER_REQUEST).await;
        let is_covered =
            |key: &&DiskKey| is_last || heads.last().is_some_and(|last| compare_keys(key, &last.key).is_le());
        let covered_count = keys.partition_point(is_covered);
        let mut heads = select_heads(heads);
        // The listings overlap, since the share of tombstones varies.
        let step = covered_count * 7 / 8;
        if step >= MIN_HEADS_PER_LIST {
            let parts = keys[covered_count..].chunks(step).filter(|part| part.len() >= MIN_HEADS_PER_LIST);
            let list_part = async |part: &[&DiskKey]| {
                select_heads(
                    self.list_heads_from(requester, &part[0].name, part.len() * MAX_KEYS_PER_REQUEST / step).await.0,
                )
            };
            heads.extend(join_all(parts.map(&list_part)).await.into_iter().flatten());
        }
        heads.into_iter().map(|listed| (listed.key.clone(), listed)).collect()
    }

    /// Returns the first heads in `range`, and the position after them unless they are the last.
    pub async fn list_range(&self, requester: Requester, range: &KeyRange) -> (Vec<ListedHead>, Option<DiskKey>) {
        let start = range.after.as_ref().map(HeadCursor::from_last_key).unwrap_or_default();
        let (mut heads, mut next_cursor) =
            (Vec::new(), Some(HeadCursor { name_prefix: range.name_prefix.clone(), ..start }));
        while let Some(cursor) = next_cursor.take_if(|_| heads.is_empty()) {
            (heads, next_cursor) = self.list_page(requester, cursor).await;
        }
        let next_after = next_cursor.and(heads.last()).map(|listed| listed.key.clone());
        heads.retain(|listed| !range.ends_before(&listed.key));
        (heads, next_after.filter(|key| range.continues_after(key)))
    }

    /// Returns the key of every head that is not listed as a final tombstone. A corrupted listing omits none.
    pub async fn list_confirmed_heads(&self, requester: Requester) -> Result<Vec<DiskKey>> {
        let (mut next_cursor, mut disk_keys) = (Some(HeadCursor::default()), Vec::new());
        while let Some(mut cursor) = next_cursor {
            let (after, limit) = (cursor.last_key.as_deref(), MAX_KEYS_PER_REQUEST);
            let is_checked = |objects: &[ListedObject], index: usize| {
                let ListedObject { key, etag, .. } = &objects[index];
                let marker_key = keys::parse_head_key(key).map(|key| keys::format_final_marker_key(&key, &etag.0));
                let has_marker = marker_key.is_some_and(|key| objects.iter().any(|object| object.key == key));
                // The last key positions the next page.
                index + 1 == objects.len() || !(has_marker || key.contains(keys::FINAL_MARKER_INFIX))
            };
            let mut page =
                list_confirmed_page(&self.store, requester, keys::HEADS_PREFIX, after, limit, is_checked).await?;
            let expected_keys = &mut cursor.expected_keys;
            add_omitted_heads(&self.store, requester, keys::HEADS_PREFIX, after, &mut page, expected_keys).await;
            // Only the keys are confirmed, so no size may mark a final tombstone.
            page.objects.iter_mut().for_each(|object| object.size = 0);
            let heads;
            (heads, next_cursor) = cursor.advance(page);
            disk_keys.extend(heads.into_iter().filter(|head| !head.is_final_tombstone).map(|head| head.key));
        }
        Ok(disk_keys)
    }

    /// Lists every head, and awaits `wait_between_pages` before each LIST but the first.
    pub fn stream_heads<F: Future<Output = ()> + Send>(
        &self,
        class: Class,
        wait_between_pages: impl Fn() -> F + Copy + Send,
    ) -> impl Stream<Item = ListedHead> + Send {
        let list_page = move |cursor: Option<HeadCursor>| async move {
            let cursor = cursor?;
            if cursor.last_key.is_some() {
                wait_between_pages().await;
            }
            let (heads, next_cursor) = self.list_page(class.into(), cursor).await;
            Some((stream::iter(heads), next_cursor))
        };
        stream::unfold(Some(HeadCursor::default()), list_page).flatten()
    }
}
