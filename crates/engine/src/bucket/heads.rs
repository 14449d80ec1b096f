//! Reads and swaps heads.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use wakedisk_format::{
    DiskKey, DiskName, DiskState, FORMAT_1_FINAL_TOMBSTONE_SIZE, Head, Marker, Parent, encode_object, keys,
};
use wakedisk_store::{
    Class, ETag, Environment, ListedObject, MAX_KEYS_PER_REQUEST, Object, Requester, Store, WriteOutcome,
};

use crate::error::{EngineError, Result};
use crate::pacing::hedging::HedgeBudget;
use crate::protocol;
use crate::util::request_scope::check_request_scope;

/// One version of a head.
#[derive(Debug, Clone)]
pub(crate) struct StoredHead {
    pub key: DiskKey,
    pub head: Head,
    pub etag: ETag,
}

pub(crate) enum HeadWrite {
    Written(StoredHead),
    /// The current version. The attempted one may have been written before it.
    Conflict(StoredHead),
}

impl HeadWrite {
    pub fn into_current(self) -> StoredHead {
        let (Self::Written(current) | Self::Conflict(current)) = self;
        current
    }
}

impl StoredHead {
    fn decode(key: &DiskKey, object: Object) -> Result<Self> {
        let object_key = keys::format_head_key(key);
        let head = Head::decode(&object_key, &object.bytes)
            .map_err(|error| EngineError::from_format_error(&object_key, error))?;
        Ok(Self { key: key.clone(), head, etag: object.etag })
    }
}

/// What a listing shows of a head.
pub(crate) struct ListedHead {
    pub key: DiskKey,
    pub etag: ETag,
    pub is_final_tombstone: bool,
}

/// A position in the listing of all heads. The default is its start.
#[derive(Default)]
pub(crate) struct HeadCursor {
    last_key: Option<String>,
    /// The listed markers of final tombstones whose heads are still to come.
    marker_keys: BTreeSet<String>,
}

impl HeadCursor {
    /// Returns the position after all incarnations of `name`.
    pub fn from_last_name(name: &DiskName) -> Self {
        let last_key = Some(keys::format_head_key(&DiskKey { name: name.clone(), incarnation: u32::MAX }));
        Self { last_key, ..Self::default() }
    }
}

pub(crate) struct HeadStore {
    store: Arc<Store>,
    hedges: Arc<HedgeBudget>,
    environment: Arc<dyn Environment>,
}

impl HeadStore {
    pub fn new(store: Arc<Store>, hedges: Arc<HedgeBudget>, environment: Arc<dyn Environment>) -> Arc<Self> {
        Arc::new(Self { store, hedges, environment })
    }

    pub async fn read_head(&self, requester: Requester, key: &DiskKey) -> Result<Option<StoredHead>> {
        let copy_count = self.hedges.choose_copy_count(requester.class, 0);
        let object = self.store.get_hedged(requester, &keys::format_head_key(key), None, copy_count).await;
        object.map(|object| StoredHead::decode(key, object)).transpose()
    }

    /// Reads a head that is known to have been created. Heads are never deleted.
    pub async fn read_existing_head(&self, requester: Requester, key: &DiskKey) -> Result<StoredHead> {
        let stored = self.read_head(requester, key).await?;
        stored.ok_or_else(|| EngineError::from_missing_object(&keys::format_head_key(key)))
    }

    /// Reads the newest incarnation of `name`, which may be a tombstone. All older ones are tombstones.
    /// Fails if the request's scope has ended by then, because the head may be newer than the request.
    pub async fn read_newest_head(&self, requester: Requester, name: &DiskName) -> Result<Option<StoredHead>> {
        match self.read_head(requester, &DiskKey { name: name.clone(), incarnation: 0 }).await? {
            Some(first) if first.head.state != DiskState::Deleted => {
                check_request_scope(&*self.environment).map(|()| Some(first))
            }
            // An absent incarnation 0 may be a lost tombstone, so only a listing shows that no later one exists.
            _ => self.list_newest_head(requester, name).await,
        }
    }

    /// Like [`Self::read_newest_head`], but saves a round trip if `name` was never used, and adds one if it is live.
    pub async fn list_newest_head(&self, requester: Requester, name: &DiskName) -> Result<Option<StoredHead>> {
        let objects = self.store.list_all(requester, &keys::format_incarnations_prefix(name), None).await;
        let stored = match objects.iter().filter_map(|object| keys::parse_head_key(&object.key)).max() {
            Some(key) => Some(self.read_existing_head(requester, &key).await?),
            None => None,
        };
        check_request_scope(&*self.environment).map(|()| stored)
    }

    pub async fn read_live_head(&self, requester: Requester, name: &DiskName) -> Result<StoredHead> {
        let stored = self.read_newest_head(requester, name).await?;
        stored.filter(|stored| stored.head.state == DiskState::Live).ok_or_else(|| EngineError::from_missing_disk(name))
    }

    /// Returns the ancestors that have transferred their packs to `head`, directly or through one another, nearest
    /// first. Rule `CompareSuccessorId`.
    pub async fn find_inherited_disks(&self, requester: Requester, head: &Head) -> Result<Vec<Parent>> {
        let (mut inherited, mut child_id, mut next_parent) = (Vec::new(), head.id, head.parent.clone());
        while let Some(parent) = next_parent {
            let parent_head = self.read_existing_head(requester, &parent.key).await?.head;
            if parent_head.successor.is_none_or(|successor| successor.disk_id != child_id) {
                break;
            }
            (child_id, next_parent) = (parent.disk_id, parent_head.parent);
            inherited.push(parent);
        }
        Ok(inherited)
    }

    /// Sends one LIST. Returns the heads after `cursor`, and the next page's cursor unless this page is the last.
    pub async fn list_page(&self, requester: Requester, cursor: HeadCursor) -> (Vec<ListedHead>, Option<HeadCursor>) {
        let HeadCursor { last_key, mut marker_keys } = cursor;
        let page = self.store.list_page(requester, keys::HEADS_PREFIX, last_key.as_deref(), MAX_KEYS_PER_REQUEST).await;
        let last_key = page.objects.last().map(|object| object.key.clone()).or(last_key);
        let mut heads = Vec::new();
        for ListedObject { key: object_key, size, etag, .. } in page.objects {
            if let Some(key) = keys::parse_head_key(&object_key) {
                let is_final_tombstone = size == FORMAT_1_FINAL_TOMBSTONE_SIZE
                    || marker_keys.remove(&keys::format_final_marker_key(&key, &etag.0));
                heads.push(ListedHead { key, etag, is_final_tombstone });
            } else if object_key.contains(keys::FINAL_MARKER_INFIX) {
                marker_keys.insert(object_key);
            }
        }
        (heads, page.is_truncated.then_some(HeadCursor { last_key, marker_keys }))
    }

    /// If the head at `key` is a final tombstone, makes sure that listings show it as one.
    pub async fn mark_final_tombstone(&self, requester: Requester, key: &DiskKey) -> Result<()> {
        let object = self.store.get(requester, &keys::format_head_key(key), None).await;
        if let Some(object) = object.filter(|object| object.bytes.len() as u64 != FORMAT_1_FINAL_TOMBSTONE_SIZE) {
            let StoredHead { head, etag, .. } = StoredHead::decode(key, object)?;
            let marker_key = keys::format_final_marker_key(key, &etag.0);
            if head.is_final_tombstone() && self.store.get(requester, &marker_key, None).await.is_none() {
                self.store.put_immutable(requester, &marker_key, encode_object(&marker_key, &Marker)).await;
            }
        }
        Ok(())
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

    pub async fn create_head(&self, requester: Requester, key: DiskKey, head: Head) -> Result<HeadWrite> {
        let object_key = keys::format_head_key(&key);
        let outcome = self.store.create(requester, &object_key, vec![head.encode(&object_key)]).await;
        interpret_outcome(key, head, outcome)
    }

    /// Replaces the version `current` by `head`.
    pub async fn swap_head(&self, requester: Requester, current: &StoredHead, mut head: Head) -> Result<HeadWrite> {
        protocol::head::prepare_swap(&current.head, &mut head, self.environment.generate_random());
        let object_key = keys::format_head_key(&current.key);
        let outcome = self.store.swap(requester, &object_key, &current.etag, head.encode(&object_key)).await;
        interpret_outcome(current.key.clone(), head, outcome)
    }
}

fn interpret_outcome(key: DiskKey, head: Head, outcome: WriteOutcome) -> Result<HeadWrite> {
    match outcome {
        WriteOutcome::Written(etag) => Ok(HeadWrite::Written(StoredHead { key, head, etag })),
        WriteOutcome::Conflict(object) => Ok(HeadWrite::Conflict(StoredHead::decode(&key, object)?)),
        WriteOutcome::Missing => Err(EngineError::from_missing_object(&keys::format_head_key(&key))),
    }
}
