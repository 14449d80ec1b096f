//! Reads and swaps heads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{
    DiskId, DiskKey, DiskName, DiskState, Head, SnapshotId, SnapshotName, SnapshotObjectId, is_finalized_object, keys,
};
use wakedisk_store::{ETag, Environment, Object, Requester, Store, WriteOutcome};

use super::format_gate::{FormatGate, FormatStage};
use super::gc_queue::GcQueue;
use super::holder_batcher::EntryWrite;
use super::index_writer::IndexWriter;
use super::listing::repair_missing_object;
use super::snapshot_pages::{SnapshotPageStore, SnapshotQuery};
use crate::error::{EngineError, Result};
use crate::pacing::hedging::{HedgeBudget, MAX_METADATA_COPY_COUNT};
use crate::protocol;
use crate::protocol::snapshot_pages::{IdentifiedPage, extract_pages, inline_pages, restore_unchanged_pages};
use crate::util::bounded_map::{BoundedMap, create_bounded_map};
use crate::util::request_scope::check_request_scope;
use crate::util::reread::read_until_confirmed;

/// A proxy may have sent a refused PUT twice. That matters only if other hosts had the time to see and undo its effect.
pub(crate) const MAX_PROMPT_REFUSAL_DURATION: Duration = Duration::from_secs(1);
const MAX_ANCESTOR_KEY_COUNT: u64 = 1024;
const MAX_RECENT_HEAD_COUNT: u64 = 1024;
const MAX_MARKED_KEY_COUNT: u64 = 16_384;

/// One version of a head.
#[derive(Debug, Clone)]
pub(crate) struct StoredHead {
    pub key: DiskKey,
    pub head: Head,
    pub etag: ETag,
    /// Release 0.4.0 refuses this version.
    pub is_format_5: bool,
    /// Set in a [`HeadWrite::Conflict`] if the attempted version may have been written before this one.
    pub may_follow_own_swap: bool,
    /// The PUTs of index entries that the creator of a reservation has started, by their keys.
    pub(super) entry_writes: BTreeMap<String, EntryWrite>,
    /// Whether an index has the key for another head. Only the creator of a reservation with `is_key_unchecked` has it.
    pub(super) is_key_lost: Option<Shared<BoxFuture<'static, bool>>>,
    /// The pages of snapshots that are inlined in `head`, but not in the stored object.
    loaded_pages: Arc<Vec<IdentifiedPage>>,
}

/// Compares the versions.
impl PartialEq for StoredHead {
    fn eq(&self, other: &Self) -> bool {
        (&self.key, &self.etag) == (&other.key, &other.etag)
    }
}

pub(crate) enum SnapshotLoad {
    Loaded(StoredHead),
    /// The current version of the head. The pages of the requested one may have been collected.
    Superseded(StoredHead),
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
    /// Returns an object for which [`Self::decode`] yields this version, which has no snapshots loaded.
    pub fn encode(&self) -> Object {
        let object_key = keys::format_head_key(&self.key);
        let bytes =
            if self.is_format_5 { self.head.encode_finalized(&object_key) } else { self.head.encode(&object_key) };
        Object { bytes, etag: self.etag.clone() }
    }

    pub fn decode(key: &DiskKey, object: Object) -> Result<Self> {
        let object_key = keys::format_head_key(key);
        let head = Head::decode(&object_key, &object.bytes)
            .map_err(|error| EngineError::from_format_error(&object_key, error))?;
        Ok(Self {
            key: key.clone(),
            head,
            is_format_5: is_finalized_object(&object.bytes),
            etag: object.etag,
            may_follow_own_swap: false,
            entry_writes: BTreeMap::new(),
            is_key_lost: None,
            loaded_pages: Arc::default(),
        })
    }
}

pub(crate) struct HeadStore {
    pub(super) store: Arc<Store>,
    pub(super) gate: Arc<FormatGate>,
    pub index_writer: Arc<IndexWriter>,
    pub gc_queue: Arc<GcQueue>,
    pub hedges: Arc<HedgeBudget>,
    pub(super) environment: Arc<dyn Environment>,
    snapshot_pages: SnapshotPageStore,
    snapshots_per_page: usize,
    /// Heads that are known to have an incarnation marker.
    pub(super) marked_keys: BoundedMap<DiskKey, ()>,
    pub(super) swapped_keys: BoundedMap<DiskId, DiskKey>,
    /// With the time of its swap, if a wake may start from that version.
    pub(super) recent_heads: BoundedMap<DiskName, (StoredHead, Option<Instant>)>,
    /// The keys that [`Self::resolve_ancestor`] has found by a search.
    pub(super) ancestor_keys: BoundedMap<DiskId, DiskKey>,
    /// When a search of GC last found no head of each ancestor.
    pub(super) missing_ancestors: BoundedMap<DiskId, Instant>,
    /// Held during a search of GC, so that the forks of one ancestor share its result.
    pub(super) search_lock: AsyncMutex<()>,
}

impl HeadStore {
    pub fn format_key(key: &DiskKey) -> String {
        keys::format_head_key(key)
    }

    pub fn new(
        store: Arc<Store>,
        gate: Arc<FormatGate>,
        index_writer: Arc<IndexWriter>,
        gc_queue: Arc<GcQueue>,
        hedges: Arc<HedgeBudget>,
        environment: Arc<dyn Environment>,
        snapshots_per_page: usize,
    ) -> Arc<Self> {
        let snapshot_pages = SnapshotPageStore::new(store.clone());
        Arc::new(Self {
            store,
            gate,
            index_writer,
            gc_queue,
            hedges,
            environment,
            snapshot_pages,
            snapshots_per_page,
            marked_keys: create_bounded_map(MAX_MARKED_KEY_COUNT),
            swapped_keys: create_bounded_map(MAX_MARKED_KEY_COUNT),
            recent_heads: create_bounded_map(MAX_RECENT_HEAD_COUNT),
            ancestor_keys: create_bounded_map(MAX_ANCESTOR_KEY_COUNT),
            missing_ancestors: create_bounded_map(MAX_ANCESTOR_KEY_COUNT),
            search_lock: AsyncMutex::default(),
        })
    }

    /// Returns a copy that has no page of snapshots cached.
    pub fn clone_without_cache(&self) -> Arc<Self> {
        Self::new(
            self.store.clone(),
            self.gate.clone(),
            self.index_writer.clone(),
            self.gc_queue.clone(),
            self.hedges.clone(),
            self.environment.clone(),
            self.snapshots_per_page,
        )
    }

    /// Adds the snapshots that match `query` to `stored.head.snapshots`.
    pub async fn try_load_snapshots(
        &self,
        requester: Requester,
        mut stored: StoredHead,
        query: &SnapshotQuery,
    ) -> Result<SnapshotLoad> {
        match self.snapshot_pages.read_pages(requester, &stored.head, query).await {
            Ok(pages) if pages.is_empty() => {}
            Ok(mut pages) => {
                if stored.head.state == DiskState::Deleted {
                    pages
                        .iter_mut()
                        .flat_map(|(_, page)| &mut page.snapshots)
                        .for_each(|snapshot| snapshot.name = None);
                }
                inline_pages(&mut stored.head, &pages);
                Arc::make_mut(&mut stored.loaded_pages).extend(pages);
            }
            Err(error) => return self.read_newer_head(requester, &stored, error).await.map(SnapshotLoad::Superseded),
        }
        Ok(SnapshotLoad::Loaded(stored))
    }

    /// Like [`Self::try_load_snapshots`], but continues with the current version of a superseded head.
    pub async fn load_snapshots(
        &self,
        requester: Requester,
        mut stored: StoredHead,
        query: &SnapshotQuery,
    ) -> Result<StoredHead> {
        loop {
            match self.try_load_snapshots(requester, stored, query).await? {
                SnapshotLoad::Loaded(loaded) => return Ok(loaded),
                SnapshotLoad::Superseded(current) => stored = current,
            }
        }
    }

    /// Loads all snapshots of the live head `stored`. Fails if a version that is not live has replaced its pages.
    pub async fn load_live_snapshots(&self, requester: Requester, stored: StoredHead) -> Result<StoredHead> {
        let stored = self.load_snapshots(requester, stored, &SnapshotQuery::All).await?;
        match stored.head.state {
            DiskState::Live => Ok(stored),
            _ => Err(EngineError::from_missing_disk(&stored.key.name)),
        }
    }

    /// Like [`Self::load_snapshots`], but reads nothing if the snapshot is in the head.
    pub async fn load_snapshot_by_id(
        &self,
        requester: Requester,
        stored: StoredHead,
        id: SnapshotId,
    ) -> Result<StoredHead> {
        if stored.head.find_snapshot(id).is_some() {
            return Ok(stored);
        }
        self.load_snapshots(requester, stored, &SnapshotQuery::from_id(id)).await
    }

    /// Like [`Self::load_snapshots`], but reads nothing if the snapshot is in the head.
    pub async fn load_snapshot_by_name(
        &self,
        requester: Requester,
        stored: StoredHead,
        name: &SnapshotName,
    ) -> Result<StoredHead> {
        if stored.head.snapshots.iter().any(|snapshot| snapshot.name.as_ref() == Some(name)) {
            return Ok(stored);
        }
        let stored = self.load_snapshots(requester, stored, &SnapshotQuery::from_name(name)).await?;
        check_request_scope(&*self.environment).map(|()| stored)
    }

    /// Fails with `error`, which reading a page of `stored` caused, if that version is still current.
    async fn read_newer_head(
        &self,
        requester: Requester,
        stored: &StoredHead,
        error: EngineError,
    ) -> Result<StoredHead> {
        let current = self.read_existing_head(requester, &stored.key).await?;
        if current.etag == stored.etag { Err(error) } else { Ok(current) }
    }

    /// Returns the directories and the pages that `stored` references. No version of the head will reference any other
    /// object whose `swap_count` is at most that of `stored`.
    pub async fn list_snapshot_objects(
        &self,
        requester: Requester,
        stored: &StoredHead,
    ) -> Result<BTreeSet<SnapshotObjectId>> {
        let mut head = stored.head.clone();
        restore_unchanged_pages(&mut head, &stored.loaded_pages);
        let directory = self.snapshot_pages.read_directory(requester, &head).await?;
        let mut ids: BTreeSet<_> = directory.entries.iter().map(|entry| entry.id).chain(directory.base).collect();
        ids.extend(stored.loaded_pages.iter().map(|(id, _)| id));
        if !ids.is_empty() {
            ids.extend(head.paged_snapshots.iter().map(|paged| paged.directory));
        }
        Ok(ids)
    }

    pub async fn read_head(&self, requester: Requester, key: &DiskKey) -> Result<Option<StoredHead>> {
        self.read_hedged_head(requester, key, MAX_METADATA_COPY_COUNT).await
    }

    /// Like [`Self::read_head`], with at most `max_copy_count` requests.
    pub async fn read_hedged_head(
        &self,
        requester: Requester,
        key: &DiskKey,
        max_copy_count: usize,
    ) -> Result<Option<StoredHead>> {
        let object_key = keys::format_head_key(key);
        let copy_count = self.hedges.choose_shared_copy_count(requester.class, &object_key, max_copy_count);
        match self.store.get_hedged(requester, &object_key, None, copy_count).await {
            Some(object) => self.decode_checked_head(requester, key, object).await.map(Some),
            None => Ok(None),
        }
    }

    /// Reads a head that is known to have been created. Heads are never deleted.
    pub async fn read_existing_head(&self, requester: Requester, key: &DiskKey) -> Result<StoredHead> {
        loop {
            match self.read_head(requester, key).await? {
                Some(stored) => return Ok(stored),
                None => repair_missing_object(&self.store, requester, &keys::format_head_key(key), 0).await?,
            }
        }
    }

    pub fn encode_head(&self, object_key: &str, head: &Head) -> Bytes {
        match self.gate.get_known_stage() {
            FormatStage::Compatible => head.encode(object_key),
            _ => head.encode_finalized(object_key),
        }
    }

    /// Replaces `current`, which has no snapshots loaded, by the same head with version 5. No earlier version has had
    /// that body, so `swap_count` stays.
    pub async fn rewrite_head(&self, requester: Requester, current: &StoredHead) -> Result<HeadWrite> {
        self.write_incarnation_markers(requester, current).await;
        let object_key = keys::format_head_key(&current.key);
        let body = current.head.encode_finalized(&object_key);
        let outcome = self.store.swap(requester, &object_key, &current.etag, body.clone()).await;
        self.interpret_outcome(requester, current.key.clone(), current.head.clone(), &body, outcome).await
    }

    /// See [`Store::complete_version`]. `stored` has no snapshots loaded.
    pub async fn complete_head(&self, requester: Requester, stored: &StoredHead) -> bool {
        self.write_incarnation_markers(requester, stored).await;
        self.store.complete_version(requester, &Self::format_key(&stored.key), stored.encode()).await
    }

    /// Replaces the version `current` by `head`. The result has no snapshots loaded.
    pub async fn swap_head(&self, requester: Requester, current: &StoredHead, head: Head) -> Result<HeadWrite> {
        let recorder = self.gc_queue.prepare_swap(requester.class, &current.key, &current.head, &head);
        recorder.run_swap(self.write_next_version(requester, current, head).boxed()).await
    }

    async fn write_next_version(
        &self,
        requester: Requester,
        current: &StoredHead,
        mut head: Head,
    ) -> Result<HeadWrite> {
        Self::check_reserved_key(current).await?;
        protocol::head::prepare_swap(&current.head, &mut head, self.environment.generate_random());
        if let Err(violation) = protocol::head::check_transition(&current.head, &head) {
            return Err(violation.report(&*self.environment, &Self::format_key(&current.key), &current.head, &head));
        }
        if let Err(error) = self.page_out_snapshots(requester, current, &mut head).await {
            return self.read_newer_head(requester, current, error).await.map(HeadWrite::Conflict);
        }
        // The references of a link are written with the entries of its reservation, and those of a claim here.
        let destination = head.destination.as_ref().filter(|_| head.state == DiskState::SoftDeleted);
        futures::join!(
            OptionFuture::from(destination.map(|key| self.write_head_references(requester, current, key).boxed())),
            self.write_incarnation_markers(requester, current).boxed(),
            self.index_writer.prepare_swap(requester, current, &head).boxed()
        );
        let object_key = keys::format_head_key(&current.key);
        let (body, swap_count, start_time) =
            (self.encode_head(&object_key, &head), head.swap_count, self.environment.get_boot_time());
        let copy_count = match head.state {
            // No guest waits for a deletion.
            DiskState::Deleted | DiskState::SoftDeleted => 1,
            DiskState::Live if current.head.state == DiskState::Creating => {
                self.hedges.choose_creation_copy_count(requester.class, &object_key, body.len() as u64)
            }
            _ => self.hedges.choose_write_copy_count(requester.class, &object_key, body.len() as u64),
        };
        let swap = self.store.swap_hedged(requester, &object_key, &current.etag, body.clone(), copy_count);
        let (outcome, is_resent) = match head.holder.as_ref().filter(|_| head.holder != current.head.holder) {
            Some(holder) => {
                self.index_writer.run_holder_swap(requester.class, holder, &current.key, swap).boxed().await
            }
            None => swap.await,
        };
        let mut write = self.interpret_outcome(requester, current.key.clone(), head.clone(), &body, outcome).await?;
        let (HeadWrite::Written(result) | HeadWrite::Conflict(result)) = &write;
        self.gc_queue.defer_label_entries(current.find_unused_label_entries(&head, &result.head));
        if let HeadWrite::Conflict(conflicting) = &mut write {
            let is_slow = self.environment.get_boot_time().saturating_sub(start_time) > MAX_PROMPT_REFUSAL_DURATION;
            conflicting.may_follow_own_swap = conflicting.head.swap_count > swap_count && (is_resent || is_slow);
        }
        self.record_recent_head(requester.class, &write);
        Ok(write)
    }

    /// Returns the ETag of the head at `key` if it is damaged in the store, and not only in a response. That includes
    /// the reservation of an undelete whose source is lost.
    pub async fn find_damaged_version(&self, requester: Requester, key: &DiskKey) -> Option<ETag> {
        let read_version = || async {
            let object = self.store.get(requester, &keys::format_head_key(key), None).await?;
            let version = (object.etag.clone(), object.bytes.clone());
            let result =
                async { self.read_link(requester, &self.decode_checked_head(requester, key, object).await?).await }
                    .await;
            matches!(result, Err(EngineError::Damaged(_))).then_some(version)
        };
        read_until_confirmed(read_version, Option::is_none).await.map(|(etag, _)| etag)
    }

    /// Replaces the damaged version `etag` of the head at `key`, or else the lost head, by a final tombstone.
    /// Returns false if it has changed.
    pub async fn replace_damaged_head(&self, requester: Requester, key: &DiskKey, etag: Option<&ETag>) -> bool {
        let object_key = keys::format_head_key(key);
        let tombstone = protocol::soft_deletion::create_replacement_tombstone(self.environment.generate_random());
        self.index_writer.write_entry(requester, IndexKind::Deleted, key, None).await;
        let body = self.encode_head(&object_key, &tombstone);
        let outcome = match etag {
            Some(etag) => self.store.swap(requester, &object_key, etag, body).await,
            None => self.store.create(requester, &object_key, vec![body]).await,
        };
        matches!(outcome, WriteOutcome::Written(_))
    }

    /// Moves the snapshots for which `head`, the version after `current`, has no room to pages.
    async fn page_out_snapshots(&self, requester: Requester, current: &StoredHead, head: &mut Head) -> Result<()> {
        restore_unchanged_pages(head, &current.loaded_pages);
        let (unpaged, swap_count) = (head.clone(), head.swap_count);
        let generate_id = || SnapshotObjectId { swap_count, nonce: self.environment.generate_random() };
        let pages = extract_pages(head, self.snapshots_per_page, generate_id);
        if let Some(paged) = head.paged_snapshots.as_ref().filter(|_| !pages.is_empty()) {
            let previous = self.snapshot_pages.read_directory(requester, &unpaged).await?;
            self.snapshot_pages.write_pages(requester, head.id, paged.directory, previous, pages).await;
        }
        Ok(())
    }

    pub(super) async fn interpret_outcome(
        &self,
        requester: Requester,
        key: DiskKey,
        head: Head,
        body: &[u8],
        outcome: WriteOutcome,
    ) -> Result<HeadWrite> {
        match outcome {
            WriteOutcome::Written(etag) => Ok(HeadWrite::Written(StoredHead {
                key,
                head,
                etag,
                is_format_5: is_finalized_object(body),
                may_follow_own_swap: false,
                entry_writes: BTreeMap::new(),
                is_key_lost: None,
                loaded_pages: Arc::default(),
            })),
            WriteOutcome::Conflict(object) => {
                self.decode_checked_head(requester, &key, object).await.map(HeadWrite::Conflict)
            }
            WriteOutcome::Missing => Err(EngineError::from_missing_object(&keys::format_head_key(&key))),
        }
    }
}
