//! Writes the indexes' entries, and tracks those that let this process hold a disk.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::keys::{HolderBatchKey, HolderEntry, IndexKind};
use wakedisk_format::{DiskId, DiskKey, DiskName, HeadEntry, Holder, LogId, encode_object};
use wakedisk_store::{Class, Environment, Requester, Store};

use super::FormatGate;
use super::holder_batcher::{EntryWrite, HolderBatcher, WrittenBatch};
use crate::pacing::hedging::HedgeBudget;

/// A disk is handed to a log only once.
const HANDOVER_NONCE: u64 = 0;

/// An entry that this process has written, and that its further swaps can rely on.
struct CachedEntry {
    entry: HolderEntry,
    write: EntryWrite,
    /// Each [`HolderEntryGuard`] has a clone.
    token: Arc<()>,
    /// The heads to which a swap that relies on the entry was sent.
    disk_keys: BTreeSet<DiskKey>,
    /// Those swaps that have not returned. One that was cancelled can still take effect.
    undecided_swap_count: usize,
    used_at: Instant,
}

impl CachedEntry {
    fn create_guard(&self) -> HolderEntryGuard {
        HolderEntryGuard { write: self.write.clone(), _token: self.token.clone() }
    }

    fn is_in_use(&self, is_open: impl Fn(&HolderEntry) -> bool) -> bool {
        Arc::strong_count(&self.token) > 1
            || self.undecided_swap_count > 0
            || self.write.clone().now_or_never().is_none()
            || is_open(&self.entry)
    }
}

/// Keeps this process from removing an entry.
pub(crate) struct HolderEntryGuard {
    write: EntryWrite,
    _token: Arc<()>,
}

impl HolderEntryGuard {
    pub async fn wait_until_written(&self) {
        self.write.clone().await;
    }
}

/// An entry that no further swap will rely on, and the heads that may still need it.
pub(crate) struct RetiredEntry {
    pub entry: HolderEntry,
    pub disk_keys: BTreeSet<DiskKey>,
}

impl From<CachedEntry> for RetiredEntry {
    fn from(CachedEntry { entry, disk_keys, .. }: CachedEntry) -> Self {
        Self { entry, disk_keys }
    }
}

/// A batch of this process that is to be replaced by its entries.
pub(crate) struct DueBatch {
    pub key: HolderBatchKey,
    pub used_entries: Vec<(HolderEntry, HolderEntryGuard)>,
    pub retired_entries: Vec<RetiredEntry>,
}

fn build_entry(holder: &Holder, name: &DiskName, nonce: u64) -> HolderEntry {
    HolderEntry { host_name: holder.host_name.clone(), disk_name: name.clone(), log_id: holder.log_id, nonce }
}

pub(crate) struct IndexWriter {
    store: Arc<Store>,
    pub(super) gate: Arc<FormatGate>,
    hedges: Arc<HedgeBudget>,
    environment: Arc<dyn Environment>,
    batcher: Arc<HolderBatcher>,
    holder_entries: Mutex<BTreeMap<(DiskName, LogId), CachedEntry>>,
}

impl IndexWriter {
    pub fn new(
        store: Arc<Store>,
        gate: Arc<FormatGate>,
        hedges: Arc<HedgeBudget>,
        environment: Arc<dyn Environment>,
        max_unbatched_count: usize,
    ) -> Arc<Self> {
        let batcher =
            HolderBatcher::new(store.clone(), hedges.clone(), gate.clone(), environment.clone(), max_unbatched_count);
        Arc::new(Self { store, gate, hedges, environment, batcher, holder_entries: Mutex::default() })
    }

    pub(super) async fn write_object(&self, requester: Requester, object_key: &str, is_hedged: bool) {
        self.write_head_entry(requester, object_key, None, is_hedged).await;
    }

    /// The condition keeps an entry from being overwritten, during which erasure-coded MinIO omits it from listings.
    pub(super) async fn write_head_entry(
        &self,
        requester: Requester,
        object_key: &str,
        disk_id: Option<DiskId>,
        is_hedged: bool,
    ) {
        let copy_count =
            if is_hedged { self.hedges.choose_write_copy_count(requester.class, object_key, 0) } else { 1 };
        self.store
            .create_hedged(requester, object_key, encode_object(object_key, &HeadEntry { disk_id }), copy_count)
            .await;
    }

    pub(super) fn start_write(
        self: &Arc<Self>,
        requester: Requester,
        object_key: String,
        disk_id: Option<DiskId>,
        is_hedged: bool,
    ) -> EntryWrite {
        let writer = self.clone();
        self.environment
            .run_detached(async move { writer.write_head_entry(requester, &object_key, disk_id, is_hedged).await })
            .boxed()
            .shared()
    }

    /// Rule `IndexOnlyExistingHead`: a head has been read or written at `key`.
    pub async fn write_entry(&self, requester: Requester, kind: IndexKind, key: &DiskKey, disk_id: Option<DiskId>) {
        self.write_head_entry(requester, &kind.format_entry_key(key), disk_id, false).await;
    }

    /// Starts writing the entry that lets `holder` open the disk `name`, unless it exists. A wake calls this first, so
    /// that its swap need not wait.
    pub fn prepare_holder_entry(
        self: &Arc<Self>,
        class: Class,
        holder: &Holder,
        name: &DiskName,
        is_hedged: bool,
    ) -> HolderEntryGuard {
        self.prepare_entry(holder, name, || self.batcher.start_write(class, holder, name, is_hedged))
    }

    /// Like [`Self::prepare_holder_entry`] for the `holder` of another process, which can derive the entry's key.
    pub fn prepare_handover_entry(self: &Arc<Self>, holder: &Holder, name: &DiskName) -> HolderEntryGuard {
        self.prepare_entry(holder, name, || {
            let entry = build_entry(holder, name, HANDOVER_NONCE);
            let write = self.start_write(Class::Control.into(), entry.format_key(), None, false);
            (entry, write)
        })
    }

    /// Makes this process remove the entry of a hand-over after use. It writes one under a nonce that it knows.
    pub fn adopt_holder_entry(self: &Arc<Self>, holder: &Holder, key: &DiskKey) {
        let _guard = self.prepare_handover_entry(holder, &key.name);
        self.update_entry(holder, key, |_| {});
    }

    fn prepare_entry(
        &self,
        holder: &Holder,
        name: &DiskName,
        start_write: impl FnOnce() -> (HolderEntry, EntryWrite),
    ) -> HolderEntryGuard {
        let mut entries = self.holder_entries.lock();
        let cached = entries.entry((name.clone(), holder.log_id)).or_insert_with(|| {
            let (entry, write) = start_write();
            let (token, disk_keys) = Default::default();
            CachedEntry { entry, write, token, disk_keys, undecided_swap_count: 0, used_at: Instant::now() }
        });
        cached.used_at = Instant::now();
        cached.create_guard()
    }

    /// Records that the head at `key` may name `holder`, and applies `update`. The caller has a guard of the entry.
    fn update_entry(&self, holder: &Holder, key: &DiskKey, update: impl FnOnce(&mut CachedEntry)) {
        let mut entries = self.holder_entries.lock();
        let cached = entries.get_mut(&(key.name.clone(), holder.log_id)).expect("a guard keeps its entry");
        cached.disk_keys.insert(key.clone());
        update(cached);
    }

    /// Writes an entry for a head that already names `holder`. It stays until that log is recovered.
    pub async fn write_holder_entry(&self, requester: Requester, holder: &Holder, name: &DiskName) {
        self.write_object(
            requester,
            &build_entry(holder, name, self.environment.generate_random()).format_key(),
            false,
        )
        .await;
    }

    /// Runs `swap`, which makes `holder` hold the head at `key`, once it has an entry. Rules `IndexBeforeHolder`,
    /// `IndexEachLog` and `KeepEntryDuringSwap`.
    pub async fn run_holder_swap<T>(
        self: &Arc<Self>,
        class: Class,
        holder: &Holder,
        key: &DiskKey,
        swap: impl Future<Output = T>,
    ) -> T {
        let guard = self.prepare_holder_entry(class, holder, &key.name, true);
        guard.wait_until_written().await;
        self.update_entry(holder, key, |cached| cached.undecided_swap_count += 1);
        let (started_at, output) = (Instant::now(), swap.await);
        self.batcher.record_swap(started_at.elapsed());
        self.update_entry(holder, key, |cached| cached.undecided_swap_count -= 1);
        output
    }

    /// Retires the entries that have been unused for `min_idle_duration`. Rule `ReplaceRemovedEntry`.
    pub fn retire_holder_entries(
        &self,
        min_idle_duration: Duration,
        is_open: impl Fn(&HolderEntry) -> bool,
    ) -> Vec<RetiredEntry> {
        let mut entries = self.holder_entries.lock();
        let retired = entries.extract_if(.., |_, cached| {
            if cached.is_in_use(&is_open) {
                cached.used_at = Instant::now();
                return false;
            }
            cached.used_at.elapsed() >= min_idle_duration && !self.batcher.is_batched(&cached.entry)
        });
        retired.map(|(_, cached)| cached.into()).collect()
    }

    pub fn has_holder_batches(&self) -> bool {
        self.batcher.has_written_batches()
    }

    /// Returns up to `max_count` of the batches that are older than `min_age`, and retires their unused entries.
    pub fn take_due_batches(
        &self,
        min_age: Duration,
        max_count: usize,
        is_open: impl Fn(&HolderEntry) -> bool,
    ) -> Vec<DueBatch> {
        let mut entries = self.holder_entries.lock();
        let split_batch = |WrittenBatch { key, disk_names, .. }| {
            let mut batch = DueBatch { key, used_entries: Vec::new(), retired_entries: Vec::new() };
            for name in disk_names {
                let Entry::Occupied(cached) = entries.entry((name, batch.key.log_id)) else {
                    unreachable!("a batched entry is not retired")
                };
                match cached.get().is_in_use(&is_open) {
                    true => batch.used_entries.push((cached.get().entry.clone(), cached.get().create_guard())),
                    false => batch.retired_entries.push(cached.remove().into()),
                }
            }
            batch
        };
        self.batcher.take_batches(min_age, max_count).into_iter().map(split_batch).collect()
    }
}
