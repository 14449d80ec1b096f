//! Writes the indexes' entries, and tracks those that let this process hold a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_format::keys::{HolderEntry, IndexKind};
use wakedisk_format::{DiskKey, DiskName, Holder, LogId, Marker, encode_object};
use wakedisk_store::{Class, Environment, Requester, Store};

use super::FormatGate;
use crate::pacing::hedging::HedgeBudget;

/// A disk is handed to a log only once.
const HANDOVER_NONCE: u64 = 0;

/// The PUT of an entry, which proceeds while nothing awaits it.
pub(crate) type EntryWrite = Shared<BoxFuture<'static, ()>>;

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

fn build_entry(holder: &Holder, name: &DiskName, nonce: u64) -> HolderEntry {
    HolderEntry { host_name: holder.host_name.clone(), disk_name: name.clone(), log_id: holder.log_id, nonce }
}

pub(crate) struct IndexWriter {
    store: Arc<Store>,
    pub(super) gate: Arc<FormatGate>,
    hedges: Arc<HedgeBudget>,
    environment: Arc<dyn Environment>,
    holder_entries: Mutex<BTreeMap<(DiskName, LogId), CachedEntry>>,
}

impl IndexWriter {
    pub fn new(
        store: Arc<Store>,
        gate: Arc<FormatGate>,
        hedges: Arc<HedgeBudget>,
        environment: Arc<dyn Environment>,
    ) -> Arc<Self> {
        Arc::new(Self { store, gate, hedges, environment, holder_entries: Mutex::default() })
    }

    /// The condition keeps an entry from being overwritten, during which erasure-coded MinIO omits it from listings.
    pub(super) async fn write_object(&self, requester: Requester, object_key: &str, is_hedged: bool) {
        let copy_count =
            if is_hedged { self.hedges.choose_write_copy_count(requester.class, object_key, 0) } else { 1 };
        self.store.create_hedged(requester, object_key, encode_object(object_key, &Marker), copy_count).await;
    }

    pub(super) fn start_write(
        self: &Arc<Self>,
        requester: Requester,
        object_key: String,
        is_hedged: bool,
    ) -> EntryWrite {
        let writer = self.clone();
        self.environment
            .run_detached(async move { writer.write_object(requester, &object_key, is_hedged).await })
            .boxed()
            .shared()
    }

    /// Rule `IndexOnlyExistingHead`: a head has been read or written at `key`.
    pub async fn write_entry(&self, requester: Requester, kind: IndexKind, key: &DiskKey) {
        self.write_object(requester, &kind.format_entry_key(key), false).await;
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
        self.prepare_entry(class, holder, name, is_hedged, || self.environment.generate_random())
    }

    /// Like [`Self::prepare_holder_entry`] for the `holder` of another process, which can derive the entry's key.
    pub fn prepare_handover_entry(self: &Arc<Self>, holder: &Holder, name: &DiskName) -> HolderEntryGuard {
        self.prepare_entry(Class::Control, holder, name, false, || HANDOVER_NONCE)
    }

    /// Makes this process remove the entry of a hand-over after use. It writes that too, since release 0.4.0 does not.
    pub fn adopt_holder_entry(self: &Arc<Self>, holder: &Holder, key: &DiskKey) {
        let _guard = self.prepare_handover_entry(holder, &key.name);
        self.update_entry(holder, key, |_| {});
    }

    fn prepare_entry(
        self: &Arc<Self>,
        class: Class,
        holder: &Holder,
        name: &DiskName,
        is_hedged: bool,
        get_nonce: impl Fn() -> u64,
    ) -> HolderEntryGuard {
        let mut entries = self.holder_entries.lock();
        let cached = entries.entry((name.clone(), holder.log_id)).or_insert_with(|| {
            let entry = build_entry(holder, name, get_nonce());
            let write = self.start_write(class.into(), entry.format_key(), is_hedged);
            let (token, disk_keys) = Default::default();
            CachedEntry { entry, write, token, disk_keys, undecided_swap_count: 0, used_at: Instant::now() }
        });
        cached.used_at = Instant::now();
        HolderEntryGuard { write: cached.write.clone(), _token: cached.token.clone() }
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
        let output = swap.await;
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
            let is_in_use = Arc::strong_count(&cached.token) > 1 || cached.undecided_swap_count > 0;
            if is_in_use || cached.write.clone().now_or_never().is_none() || is_open(&cached.entry) {
                cached.used_at = Instant::now();
                return false;
            }
            cached.used_at.elapsed() >= min_idle_duration
        });
        retired.map(|(_, CachedEntry { entry, disk_keys, .. })| RetiredEntry { entry, disk_keys }).collect()
    }
}
