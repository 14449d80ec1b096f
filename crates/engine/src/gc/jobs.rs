//! Runs the entries of the queue: this host's own requests, and the batches that it claims.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use az::{SaturatingAs, StrictAs};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wakedisk_format::{DiskKey, GcBatchKey, GcEntry, LogId};
use wakedisk_store::Class;

use super::{Collector, GcContext, Scope, compute_hash};
use crate::bucket::{KeyGroup, MAX_ENTRIES_PER_BATCH, Requests, StoredBatch, add_duration};
use crate::pacing::gc_rate::GcPriority;

/// Requests beyond this many unfinished ones are left to the hosts that have capacity.
const MAX_REQUEST_BACKLOG: usize = 512;
const MAX_CLAIMED_BACKLOG: usize = 2 * MAX_ENTRIES_PER_BATCH;
const CONCURRENT_CLAIM_COUNT: usize = 16;
const MAX_MAINTAINED_DISK_COUNT: usize = 64;

/// The work of one group of entries, and the batches that have it until it is done.
#[derive(Default)]
pub(super) struct Job {
    batches: Mutex<Vec<StoredBatch>>,
    /// The disks for which [`GcContext::store_intent`] has added a batch.
    intent_keys: Mutex<BTreeSet<DiskKey>>,
    pub operation_count: AtomicUsize,
}

pub(super) async fn run_clock(collector: Arc<Collector>) {
    let queue = &collector.queue;
    loop {
        queue.clock.advance_clock().await;
        collector.remove_idle_timers(Duration::ZERO);
        tokio::time::sleep(queue.poll_interval).await;
    }
}

pub(super) async fn run_requests(collector: Arc<Collector>) {
    let backlog = Arc::new(Semaphore::new(if collector.config.gc.is_enabled { MAX_REQUEST_BACKLOG } else { 0 }));
    loop {
        let requests = collector.queue.wait_for_requests().await;
        let entries = requests.list_entries();
        match backlog.clone().try_acquire_many_owned(entries.len().saturating_as()) {
            Ok(mut permit) => {
                collector.start_job(entries, requests.batches, Scope::Entry, move |_| drop(permit.split(1)))
            }
            Err(_) => collector.defer_requests(requests).await,
        }
    }
}

/// Claims batches for as long as some are due. A host that is busy claims fewer, so the work goes to those that have time.
pub(super) async fn run_polls(collector: Arc<Collector>) {
    let (queue, backlog) = (&collector.queue, Arc::new(Semaphore::new(MAX_CLAIMED_BACKLOG)));
    let mut after = None;
    loop {
        if after.is_none() {
            tokio::time::sleep(collector.environment.add_jitter(queue.poll_interval.saturating_mul(4) / 3)).await;
        }
        let mut batch_keys;
        (batch_keys, after) = queue.list_due_batches(after.as_deref()).await;
        // Hosts that poll at the same time then try different batches.
        let seed = collector.environment.generate_random();
        batch_keys.sort_by_key(|key| compute_hash((seed, key.nonce)));
        let take_batch = |key: GcBatchKey| collector.take_batch(key, &backlog);
        stream::iter(batch_keys).for_each_concurrent(CONCURRENT_CLAIM_COUNT, take_batch).await;
    }
}

pub(super) async fn acquire_permits(backlog: &Arc<Semaphore>, entry_count: usize) -> OwnedSemaphorePermit {
    let permit_count = entry_count.clamp(1, MAX_ENTRIES_PER_BATCH).strict_as();
    backlog.clone().acquire_many_owned(permit_count).await.expect("the semaphore is never closed")
}

impl Collector {
    /// Starts the job of the batch at `key` once `backlog` has room for it, unless another host has claimed it by then.
    async fn take_batch(self: &Arc<Self>, key: GcBatchKey, backlog: &Arc<Semaphore>) {
        if let Some(recipient) = key.recipient {
            return self.take_notice(key, recipient).await;
        }
        let Some(batch) = self.queue.read_unclaimed_batch(key).await else { return };
        let mut permit = acquire_permits(backlog, batch.entries.len()).await;
        if let Some(mut batch) = self.queue.read_unclaimed_batch(key).await
            && self.queue.renew_claim(&mut batch).await
        {
            self.start_job(batch.entries.clone(), vec![batch], Scope::Entry, move |_| drop(permit.split(1)));
        }
    }

    /// Any host deletes a notice that is overdue. Its disks have been released by then, which has its own entry.
    async fn take_notice(self: &Arc<Self>, key: GcBatchKey, recipient: LogId) {
        let now = self.queue.clock.get_reading().await.get_time();
        if (self.logs.contains(recipient) || add_duration(key.due_at, self.queue.get_claim_duration()) < now)
            && let Some((batch, _)) = self.queue.read_batch(key).await
        {
            batch
                .entries
                .iter()
                .flat_map(|entry| &entry.key)
                .for_each(|key| self.state.awake_disks.deliver_notice(key));
            self.start_job(Vec::new(), vec![batch], Scope::Entry, drop);
        }
    }

    /// Leaves `requests` to any host.
    async fn defer_requests(&self, requests: Requests) {
        requests.list_entries().into_iter().for_each(|entry| self.queue.defer_entry(entry, Duration::ZERO));
        self.finish_batches(requests.batches).await;
    }

    /// Stores the work that only this process knows of, before it exits.
    pub async fn store_pending_work(&self) {
        let store_entries = async {
            self.defer_requests(self.queue.take_requests()).await;
            self.queue.store_deferred_entries().await;
        };
        futures::join!(store_entries, super::purge_notices::store_notice(self));
    }

    /// Processes `entries`, and then deletes `batches`. No entry waits for another, except in a scan. After each entry or
    /// scan, calls `on_examined` with the number of operations so far, before the merges and compactions, which can take minutes.
    pub(super) fn start_job(
        self: &Arc<Self>,
        entries: Vec<GcEntry>,
        batches: Vec<StoredBatch>,
        scope: Scope,
        on_examined: impl FnMut(usize) + Send + 'static,
    ) {
        let collector = self.clone();
        self.supervisor.spawn_task("GC job", async move {
            let job = Job { batches: batches.into(), ..Job::default() };
            let context = GcContext { job: Some(&job), scope, ..GcContext::new(&collector, GcPriority::Sleeping) };
            let process_entries = context.process_job(entries, on_examined).boxed();
            tokio::select! {
                biased;
                () = process_entries => {}
                () = collector.renew_claims(&job) => {}
            }
            collector.finish_batches(job.batches.into_inner()).await;
        });
    }

    /// Deletes `batches`, whose work is done or deferred. That needs no precondition, because a lost entry only delays a
    /// collection until the audit.
    pub(super) async fn finish_batches(&self, batches: Vec<StoredBatch>) {
        if batches.is_empty() {
            return;
        }
        // Rule `RequeueBeforeDeletingBatch`.
        self.queue.store_deferred_entries().await;
        let keys = Vec::from_iter(batches.iter().map(|batch| batch.key.clone()));
        let group = KeyGroup { keys: &keys, preconditions: &[] };
        if self.deleter.try_delete_keys(Class::Gc.into(), GcPriority::Awake, group).await.is_err() {
            // Otherwise each later claim would defer their entries again.
            for mut batch in batches {
                if !std::mem::take(&mut batch.entries).is_empty() {
                    self.queue.renew_claim(&mut batch).await;
                }
            }
        }
    }

    async fn renew_claims(&self, job: &Job) {
        loop {
            tokio::time::sleep(self.queue.poll_interval).await;
            let mut batches = job.batches.lock().clone();
            join_all(batches.iter_mut().map(|batch| self.queue.renew_claim(batch))).await;
            job.batches.lock().iter_mut().zip(batches).for_each(|(previous, renewed)| *previous = renewed);
        }
    }
}

impl GcContext<'_> {
    /// See [`Collector::start_job`].
    async fn process_job(self, entries: Vec<GcEntry>, on_examined: impl FnMut(usize) + Send) {
        self.collector.restore_timers(&entries).await;
        let groups = match self.scope {
            Scope::Entry => entries.into_iter().map(|entry| vec![entry]).collect(),
            Scope::Scan | Scope::Request => vec![entries],
        };
        let (context, on_examined) = (GcContext { is_maintenance_deferred: true, ..self }, &Mutex::new(on_examined));
        let process_group = move |entries: Vec<GcEntry>| async move {
            let maintenance_entries = context.process_entries(stream::iter(entries).boxed()).boxed().await;
            on_examined.lock()(self.job.map_or(0, |job| job.operation_count.load(Relaxed)));
            join_all(maintenance_entries.into_iter().map(|entry| context.maintain_entry(entry))).await;
        };
        join_all(groups.into_iter().map(process_group)).await;
    }

    /// Makes sure that some host examines the disk at `key` if this one fails before the end of its job.
    pub(super) async fn store_intent(self, key: &DiskKey) {
        if let Some(job) = self.job.filter(|job| job.intent_keys.lock().insert(key.clone())) {
            self.charge_writes(1).await;
            let batch = self.collector.queue.store_intent(GcEntry::from_key(key), false).await;
            job.batches.lock().extend(batch);
        }
    }

    /// Runs the merges and compactions of the disk of `entry`, or defers them if this host has no capacity.
    async fn maintain_entry(self, entry: GcEntry) {
        let maintained_keys = &self.collector.state.maintained_keys;
        let is_admitted = {
            let mut keys = maintained_keys.lock();
            keys.len() < MAX_MAINTAINED_DISK_COUNT && keys.insert(entry.key.clone())
        };
        if !is_admitted {
            return self.collector.queue.defer_entry(entry, self.collector.config.gc.pass_interval);
        }
        let (context, key) = (GcContext { is_maintenance_deferred: false, ..self }, entry.key.clone());
        context.process_entries(stream::iter([entry]).boxed()).await;
        maintained_keys.lock().remove(&key);
    }
}
