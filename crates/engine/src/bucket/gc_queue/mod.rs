//! GC's queue of work. `docs/internals/garbage-collection.md` describes it.
//!
//! An entry only says which head to read and when. The head decides what is deleted, and the audit finds the work of a lost
//! entry.

mod audit;
mod batches;
mod clock;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, maybe_done, select};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, Notify};
use tokio::time::timeout;
use wakedisk_format::keys::LabelEntry;
use wakedisk_format::{DiskKey, GcBatchKey, GcEntry, Head, LogId, StoredObject, decode_object};
use wakedisk_store::{Class, ETag, Environment, Store};

pub(crate) use self::audit::parse_gc_entry;
pub(crate) use self::batches::StoredBatch;
use self::clock::SharedClock;
use crate::config::GcConfig;
use crate::error::{EngineError, Result};
use crate::pacing::hedging::HedgeBudget;
pub(crate) use crate::protocol::expiry::add_duration;
use crate::util::reread::read_until_confirmed;

pub(crate) const MAX_ENTRIES_PER_BATCH: usize = 128;
const POLLS_PER_PASS: u32 = 5;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A delete is acknowledged without its entry if the store takes this much longer for that than for the head.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the memory of the entries that wait for the store. Further ones are left to the audit.
const MAX_PENDING_COUNT: usize = 1 << 16;
const CONCURRENT_BATCH_COUNT: usize = 16;

/// Returns the object at `key` and its ETag. An error is not that of one corrupted response.
pub(crate) async fn read_object<T: StoredObject>(store: &Store, key: &str) -> Option<(Result<T>, ETag)> {
    let read = || async { store.get(Class::Control.into(), key, None).await.map(|object| (object.bytes, object.etag)) };
    let is_intact = |object: &Option<(Bytes, ETag)>| {
        object.as_ref().is_none_or(|(bytes, _)| decode_object::<T>(key, bytes).is_ok())
    };
    let (bytes, etag) = read_until_confirmed(read, is_intact).await?;
    Some((decode_object(key, &bytes).map_err(|error| EngineError::from_format_error(key, error)), etag))
}

/// The work that the swap of a head leaves for GC.
#[derive(PartialEq, Eq)]
enum SwapWork {
    /// The user expects data to be erased.
    Deletion,
    Examination,
}

/// The collector of an awake disk finds its own work, including what its sleep leaves.
fn find_swap_work(old: &Head, new: &Head) -> Option<SwapWork> {
    let is_deletion = new.state != old.state && new.state.is_name_free()
        || new.count_named_snapshots() < old.count_named_snapshots()
        || new.restore_nonce != old.restore_nonce;
    let is_taken_over = old.holder.is_some() && !new.is_resumable;
    let has_new_expiry =
        new.snapshots.iter().any(|snapshot| snapshot.expires_at.is_some() && old.find_snapshot(snapshot.id).is_none());
    match new.holder {
        Some(_) => None,
        None if is_deletion => Some(SwapWork::Deletion),
        None => (is_taken_over || has_new_expiry).then_some(SwapWork::Examination),
    }
}

/// The work that this host does itself after `GcConfig::awake_interval`.
#[derive(Default)]
pub(crate) struct Requests {
    /// Each disk with its `GcEntry::epoch`.
    epochs: BTreeMap<DiskKey, Option<u64>>,
    /// These give the work to another host if this one fails.
    pub batches: Vec<StoredBatch>,
}

impl Requests {
    pub fn list_entries(&self) -> Vec<GcEntry> {
        self.epochs.iter().map(|(key, epoch)| GcEntry { epoch: *epoch, ..GcEntry::from_key(key) }).collect()
    }
}

struct DeferredEntry {
    entry: GcEntry,
    delay: Duration,
    recipient: Option<LogId>,
}

pub(crate) struct GcQueue {
    store: Arc<Store>,
    hedges: Arc<HedgeBudget>,
    environment: Arc<dyn Environment>,
    pub clock: SharedClock,
    pub poll_interval: Duration,
    pass_interval: Duration,
    request_delay: Duration,
    requests: Mutex<Requests>,
    request_added: Notify,
    deferred_entries: Mutex<Vec<DeferredEntry>>,
    entry_deferred: Notify,
    /// Held from the removal of `deferred_entries` until they are stored.
    store_lock: AsyncMutex<()>,
}

impl GcQueue {
    pub fn new(
        config: &GcConfig,
        store: Arc<Store>,
        hedges: Arc<HedgeBudget>,
        environment: Arc<dyn Environment>,
    ) -> Arc<Self> {
        let poll_interval = MIN_POLL_INTERVAL.max(config.pass_interval / POLLS_PER_PASS);
        Arc::new(Self {
            clock: SharedClock::new(store.clone(), environment.clone(), poll_interval),
            store,
            hedges,
            environment,
            poll_interval,
            pass_interval: config.pass_interval,
            request_delay: config.awake_interval,
            requests: Mutex::default(),
            request_added: Notify::new(),
            deferred_entries: Mutex::default(),
            entry_deferred: Notify::new(),
            store_lock: AsyncMutex::default(),
        })
    }

    pub fn get_claim_duration(&self) -> Duration {
        self.poll_interval.saturating_mul(POLLS_PER_PASS)
    }

    /// Prepares to enqueue the work that replacing `old` by `new` at `key` leaves. A collector follows up its own swaps.
    pub fn prepare_swap<'a>(&'a self, class: Class, key: &'a DiskKey, old: &Head, new: &Head) -> SwapRecorder<'a> {
        SwapRecorder {
            queue: self,
            key,
            work: find_swap_work(old, new).filter(|_| class != Class::Gc),
            epoch: new.epoch,
            is_hedged: !new.state.is_name_free(),
        }
    }

    /// Stores `entry` as work that this host is about to do, and that any other does if the batch stays.
    pub async fn store_intent(&self, entry: GcEntry, is_hedged: bool) -> Option<StoredBatch> {
        let delay = self.poll_interval.saturating_add(self.request_delay).saturating_mul(2);
        let due_at = add_duration(self.clock.get_reading().await.get_time(), delay);
        let key = GcBatchKey { due_at, nonce: self.environment.generate_random(), recipient: None };
        self.create_batch(Class::Control, key, vec![entry], is_hedged).await
    }

    /// Has this host examine the disk soon. `epoch` is that of [`GcEntry`].
    pub fn request_collection(&self, key: &DiskKey, epoch: Option<u64>) {
        let epochs = &mut self.requests.lock().epochs;
        if epochs.len() < MAX_PENDING_COUNT {
            epochs.entry(key.clone()).and_modify(|previous| *previous = previous.and(epoch)).or_insert(epoch);
            self.request_added.notify_one();
        }
    }

    /// Like [`Self::request_collection`], but another host examines the disk if this one fails.
    pub async fn request_stored_collection(&self, key: &DiskKey) {
        let batch = self.store_intent(GcEntry::from_key(key), false).await;
        self.request_collection(key, None);
        self.requests.lock().batches.extend(batch);
    }

    /// Waits until there have been requests for `GcConfig::awake_interval`, and removes them.
    pub async fn wait_for_requests(&self) -> Requests {
        self.request_added.notified().await;
        tokio::time::sleep(self.request_delay).await;
        self.take_requests()
    }

    pub fn take_requests(&self) -> Requests {
        std::mem::take(&mut self.requests.lock())
    }

    /// Has any host examine the disk after `GcConfig::pass_interval`.
    pub fn defer_collection(&self, key: &DiskKey) {
        self.defer_entry(GcEntry::from_key(key), self.pass_interval);
    }

    /// Has any host examine the disks that are left without a holder by the recovery of `log_id`.
    pub fn defer_recovered_log(&self, log_id: LogId) {
        self.defer_entry(GcEntry { recovered_log: Some(log_id), ..GcEntry::default() }, self.pass_interval);
    }

    /// Has any host remove those of `label_entries` that their head no longer needs.
    pub fn defer_label_entries(&self, label_entries: Vec<LabelEntry>) {
        if !label_entries.is_empty() {
            self.defer_entry(GcEntry { label_entries, ..GcEntry::default() }, Duration::ZERO);
        }
    }

    /// Has any host process `entry` after `delay`. It is stored within `GcConfig::awake_interval`.
    pub fn defer_entry(&self, entry: GcEntry, delay: Duration) {
        self.push_entry(DeferredEntry { entry, delay, recipient: None });
    }

    /// Tells the holder of `head` that its pins or its ancestors have changed.
    pub fn notify_holder(&self, key: &DiskKey, head: &Head) {
        let entry = GcEntry { epoch: Some(head.epoch), ..GcEntry::from_key(key) };
        let recipient = head.holder.as_ref().map(|holder| holder.log_id);
        self.push_entry(DeferredEntry { entry, delay: Duration::ZERO, recipient });
    }

    fn push_entry(&self, entry: DeferredEntry) {
        let mut entries = self.deferred_entries.lock();
        if entries.len() < MAX_PENDING_COUNT {
            entries.push(entry);
            self.entry_deferred.notify_one();
        }
    }

    pub async fn run_writer(self: Arc<Self>) {
        loop {
            self.entry_deferred.notified().await;
            tokio::time::sleep(self.request_delay).await;
            self.store_deferred_entries().await;
        }
    }

    /// Returns once every entry that was deferred before the call is stored. Those with similar delays share a batch.
    pub async fn store_deferred_entries(&self) {
        let _guard = self.store_lock.lock().await;
        if self.deferred_entries.lock().is_empty() {
            return;
        }
        let now = self.clock.get_reading().await.get_time();
        let (resolution, mut groups) = (add_duration(0, self.poll_interval / 4), BTreeMap::<_, Vec<GcEntry>>::new());
        let mut deferred_entries = std::mem::take(&mut *self.deferred_entries.lock());
        deferred_entries.sort_by(|left, right| left.entry.key.cmp(&right.entry.key));
        for DeferredEntry { entry, delay, recipient } in deferred_entries {
            let delay = add_duration(0, delay).div_ceil(resolution).saturating_mul(resolution);
            let group = groups.entry((now.saturating_add(delay), recipient)).or_default();
            group.extend((group.last() != Some(&entry)).then_some(entry));
        }
        let mut writes = Vec::new();
        for (&(due_at, recipient), entries) in &groups {
            for entries in entries.chunks(MAX_ENTRIES_PER_BATCH) {
                let key = GcBatchKey { due_at, nonce: self.environment.generate_random(), recipient };
                writes.push(self.create_batch(Class::Gc, key, entries.to_vec(), false));
            }
        }
        stream::iter(writes).buffer_unordered(CONCURRENT_BATCH_COUNT).count().await;
    }
}

/// See [`GcQueue::prepare_swap`].
pub(crate) struct SwapRecorder<'a> {
    queue: &'a GcQueue,
    key: &'a DiskKey,
    work: Option<SwapWork>,
    epoch: u64,
    /// The swap is hedged, so a single PUT of the entry would usually finish last.
    is_hedged: bool,
}

impl SwapRecorder<'_> {
    /// Enqueues the work whatever the outcome, because a swap that reports a conflict may have taken effect. Only a
    /// deletion sends a request, concurrently with `swap`. Rule `EnqueueBeforeAcknowledging`.
    pub async fn run_swap<T>(self, swap: impl Future<Output = T>) -> T {
        let Self { queue, key, work, epoch, is_hedged } = self;
        let mut intent = pin!(maybe_done(Box::pin(async {
            if work == Some(SwapWork::Deletion) {
                queue.store_intent(GcEntry::from_key(key), is_hedged).await
            } else {
                None
            }
        })));
        let mut swap = pin!(swap);
        let output = match select(swap.as_mut(), intent.as_mut()).await {
            Either::Left((output, _)) => output,
            Either::Right(((), swap)) => swap.await,
        };
        _ = timeout(ENTRY_TIMEOUT, intent.as_mut()).await;
        match work {
            Some(SwapWork::Deletion) => {
                queue.request_collection(key, None);
                queue.requests.lock().batches.extend(intent.take_output().flatten());
            }
            Some(SwapWork::Examination) => {
                queue.defer_entry(GcEntry { epoch: Some(epoch), ..GcEntry::from_key(key) }, queue.pass_interval);
            }
            None => {}
        }
        output
    }
}
