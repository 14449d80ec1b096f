//! Lets the entries of concurrent wakes share one PUT. See `journal/holder-batches.md`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_format::keys::{HolderBatchKey, HolderEntry};
use wakedisk_format::{DiskName, Holder, HolderBatch, Marker, encode_object};
use wakedisk_store::{Class, Direction, Environment, SaturatingDuration, Store};

use super::FormatGate;
use crate::pacing::hedging::HedgeBudget;

/// The removal of a batch is validated by a read of up to this many heads.
const MAX_BATCH_SIZE: usize = 128;
/// How long a batch collects entries on a store that does not throttle.
const MIN_COLLECTION_DELAY: Duration = Duration::from_millis(5);
/// The same while it throttles, which is reached at a throttle factor of 1.2.
const MAX_COLLECTION_DELAY: Duration = Duration::from_millis(200);
/// A swap counts as queued once it takes this long, and this many times the store's usual latency.
const MIN_QUEUED_SWAP_DURATION: Duration = Duration::from_millis(250);
const QUEUED_SWAP_FACTOR: u32 = 2;
/// The weight of one swap in `queue_delay` is one in this many.
const MEAN_SWAP_COUNT: u32 = 8;
const QUEUE_DELAY_RETENTION: Duration = Duration::from_secs(2);

/// The PUT of an entry, which proceeds while nothing awaits it.
pub(crate) type EntryWrite = Shared<BoxFuture<'static, ()>>;

/// A batch that still accepts entries.
struct OpenBatch {
    class: Class,
    key: HolderBatchKey,
    disk_names: Arc<Mutex<Vec<DiskName>>>,
    write: EntryWrite,
}

/// A batch that this process has written, and has not begun to expand.
pub(super) struct WrittenBatch {
    pub key: HolderBatchKey,
    pub disk_names: Vec<DiskName>,
    written_at: Instant,
}

pub(super) struct HolderBatcher {
    store: Arc<Store>,
    hedges: Arc<HedgeBudget>,
    gate: Arc<FormatGate>,
    environment: Arc<dyn Environment>,
    max_unbatched_count: usize,
    /// Each unfinished write holds a clone.
    write_token: Arc<()>,
    /// The mean time that recent swaps were queued, and when the last one ended.
    queue_delay: Mutex<Option<(Duration, Instant)>>,
    open_batches: Mutex<Vec<OpenBatch>>,
    written_batches: Mutex<Vec<WrittenBatch>>,
}

impl HolderBatcher {
    pub fn new(
        store: Arc<Store>,
        hedges: Arc<HedgeBudget>,
        gate: Arc<FormatGate>,
        environment: Arc<dyn Environment>,
        max_unbatched_count: usize,
    ) -> Arc<Self> {
        let (write_token, queue_delay, open_batches, written_batches) = Default::default();
        Arc::new(Self {
            store,
            hedges,
            gate,
            environment,
            max_unbatched_count,
            write_token,
            queue_delay,
            open_batches,
            written_batches,
        })
    }

    /// Starts to write an entry of `holder` for the disk `name`, alone or in a batch.
    pub fn start_write(
        self: &Arc<Self>,
        class: Class,
        holder: &Holder,
        name: &DiskName,
        is_hedged: bool,
    ) -> (HolderEntry, EntryWrite) {
        let mut batches = self.open_batches.lock();
        let has_room = |batch: &&OpenBatch| {
            (batch.class, batch.key.log_id) == (class, holder.log_id) && batch.disk_names.lock().len() < MAX_BATCH_SIZE
        };
        if let Some(batch) = batches.iter().find(has_room) {
            batch.disk_names.lock().push(name.clone());
            return (batch.key.build_entry(name), batch.write.clone());
        }
        let nonce = self.environment.generate_random();
        let key = HolderBatchKey { host_name: holder.host_name.clone(), log_id: holder.log_id, nonce };
        let (delay, disk_names) = (self.choose_delay(), Arc::new(Mutex::new(vec![name.clone()])));
        let (batcher, token) = (self.clone(), self.write_token.clone());
        let (task_key, task_names) = (key.clone(), disk_names.clone());
        let write = self.environment.run_detached(async move {
            if !delay.is_zero() {
                sleep(delay).await;
                batcher.open_batches.lock().retain(|batch| batch.key != task_key);
            }
            let disk_names = std::mem::take(&mut *task_names.lock());
            batcher.write_entries(class, task_key, disk_names, is_hedged).await;
            drop(token);
        });
        let (entry, write) = (key.build_entry(name), write.boxed().shared());
        if !delay.is_zero() {
            batches.push(OpenBatch { class, key, disk_names, write: write.clone() });
        }
        (entry, write)
    }

    fn get_queue_delay(&self) -> Duration {
        let recent = self.queue_delay.lock().filter(|(_, ended_at)| ended_at.elapsed() < QUEUE_DELAY_RETENTION);
        recent.map_or(Duration::ZERO, |(delay, _)| delay)
    }

    /// A request window keeps refusals rare, so the `duration` of swaps shows the store's limit when the throttle factor does not.
    pub fn record_swap(&self, duration: Duration) {
        let usual =
            Duration::saturating_from_secs_f64(self.store.get_idle_latency()).saturating_mul(QUEUED_SWAP_FACTOR);
        let sample = duration.saturating_sub(usual.max(MIN_QUEUED_SWAP_DURATION)).min(2 * MAX_COLLECTION_DELAY);
        let mean = (self.get_queue_delay() * (MEAN_SWAP_COUNT - 1) + sample) / MEAN_SWAP_COUNT;
        *self.queue_delay.lock() = Some((mean, Instant::now()));
    }

    /// Returns how long a new write waits for further entries.
    fn choose_delay(&self) -> Duration {
        let write_count = Arc::strong_count(&self.write_token) - 1;
        // Rule `BatchOnlyWithoutOlderHosts`.
        if !self.gate.has_format_6() {
            return Duration::ZERO;
        }
        let excess = Duration::saturating_from_secs_f64(self.store.get_throttle_factor(Direction::Write) - 1.0);
        // One slow swap alone stays below the subtracted part.
        let queue_delay = self.get_queue_delay().saturating_sub(2 * MAX_COLLECTION_DELAY / MEAN_SWAP_COUNT);
        let delay = if write_count > 0 { excess.max(queue_delay) } else { queue_delay }.min(MAX_COLLECTION_DELAY);
        if write_count >= self.max_unbatched_count { delay.max(MIN_COLLECTION_DELAY) } else { delay }
    }

    async fn write_entries(&self, class: Class, key: HolderBatchKey, disk_names: Vec<DiskName>, is_hedged: bool) {
        let write_object = async |object_key: String, body: Bytes, is_hedged| {
            let copy_count = if is_hedged { self.hedges.choose_write_copy_count(class, &object_key, 0) } else { 1 };
            self.store.create_hedged(class.into(), &object_key, body, copy_count).await;
        };
        if let [name] = &disk_names[..] {
            let object_key = key.build_entry(name).format_key();
            let body = encode_object(&object_key, &Marker);
            return write_object(object_key, body, is_hedged).await;
        }
        let body = encode_object(&key.format(), &HolderBatch { disk_names: disk_names.clone() });
        write_object(key.format(), body, true).await;
        self.written_batches.lock().push(WrittenBatch { key, disk_names, written_at: Instant::now() });
    }

    pub fn has_written_batches(&self) -> bool {
        !self.written_batches.lock().is_empty()
    }

    /// Returns whether `entry` is in one of the batches that [`Self::take_batches`] has not returned.
    pub fn is_batched(&self, entry: &HolderEntry) -> bool {
        self.written_batches.lock().iter().any(|batch| batch.key.nonce == entry.nonce)
    }

    /// Removes up to `max_count` of the batches that were written at least `min_age` ago.
    pub fn take_batches(&self, min_age: Duration, max_count: usize) -> Vec<WrittenBatch> {
        let mut batches = self.written_batches.lock();
        batches.extract_if(.., |batch| batch.written_at.elapsed() >= min_age).take(max_count).collect()
    }
}
