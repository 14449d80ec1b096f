//! Removes the entries of disks that their host no longer has. Until then, each only costs a listing one read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_format::LogId;
use wakedisk_format::keys::HolderEntry;
use wakedisk_store::{Class, Environment};

use crate::bucket::{DescriptorStore, HeadIndex, HeadStore, RetiredEntry};
use crate::disk::OpenDisks;
use crate::log::OwnLogs;
use crate::protocol::head::get_responsible_holder;

/// An entry outlasts its disk's sleep by one to two intervals, in which another wake on this host writes none.
const RETIREMENT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// A batch is replaced by its entries at this age. The disks that have slept by then need none.
const EXPANSION_DELAY: Duration = Duration::from_secs(60);
/// Bounds the entries that are chosen long before their PUT.
const BATCHES_PER_EXPANSION: usize = 8;
/// Expansions take `put_budget` divided by this.
const EXPANSION_BUDGET_DIVISOR: u32 = 32;
/// By then, this host's previous process is recovered, and its disks are resumed.
const FIRST_SWEEP_DELAY: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(3600);
const CONCURRENT_HEAD_READS: usize = 32;

pub(crate) struct HolderSweep {
    pub host_name: String,
    pub put_budget: usize,
    pub environment: Arc<dyn Environment>,
    pub heads: Arc<HeadStore>,
    pub index: Arc<HeadIndex>,
    pub descriptors: Arc<DescriptorStore>,
    pub logs: Arc<OwnLogs>,
    pub disks: Arc<OpenDisks>,
}

impl HolderSweep {
    pub async fn run(self) {
        let kept_entries = &Mutex::default();
        futures::join!(
            self.remove_own_entries(kept_entries),
            self.expand_own_batches(kept_entries),
            self.remove_recovered_entries()
        );
    }

    fn is_open(&self, entry: &HolderEntry, log_id: LogId) -> bool {
        entry.log_id == log_id && self.disks.get(&entry.disk_name).is_some()
    }

    async fn expand_own_batches(&self, kept_entries: &Mutex<Vec<RetiredEntry>>) {
        let writer = &self.heads.index_writer;
        let admit_write =
            || sleep(Duration::from_secs(1) * EXPANSION_BUDGET_DIVISOR / self.put_budget.max(1).saturating_as());
        loop {
            sleep(RETIREMENT_INTERVAL).await;
            while writer.has_holder_batches() {
                let log_id = self.logs.wait_for_active().await.id;
                let batches = writer
                    .take_due_batches(EXPANSION_DELAY, BATCHES_PER_EXPANSION, |entry| self.is_open(entry, log_id));
                if batches.is_empty() {
                    break;
                }
                let retired_entries = self.index.expand_own_batches(batches, &admit_write).await;
                kept_entries.lock().extend(retired_entries);
            }
        }
    }

    /// Removes the entries of this process's current log. Those of other logs wait for their recovery.
    async fn remove_own_entries(&self, kept_entries: &Mutex<Vec<RetiredEntry>>) {
        let mut retried_at = Instant::now();
        loop {
            sleep(RETIREMENT_INTERVAL).await;
            let log_id = self.logs.wait_for_active().await.id;
            let is_open = |entry: &HolderEntry| self.is_open(entry, log_id);
            let mut entries = self.heads.index_writer.retire_holder_entries(RETIREMENT_INTERVAL, is_open);
            if retried_at.elapsed() >= RETRY_INTERVAL {
                entries.append(&mut kept_entries.lock());
                retried_at = Instant::now();
            }
            entries.retain(|retired| retired.entry.log_id == log_id);
            let needed_entries = self.index.remove_holder_entries(entries, None).await;
            kept_entries.lock().extend(needed_entries);
        }
    }

    /// Each host sweeps the entries of its earlier processes once. The host with the lowest log id sweeps all.
    async fn remove_recovered_entries(&self) {
        sleep(FIRST_SWEEP_DELAY).await;
        self.sweep_entries(Some(&self.host_name)).await;
        loop {
            sleep(self.environment.add_jitter(SWEEP_INTERVAL)).await;
            if self.has_lowest_log_id().await {
                self.sweep_entries(None).await;
            }
        }
    }

    /// A log that cannot be recovered stays listed, but its host sweeps nothing.
    async fn has_lowest_log_id(&self) -> bool {
        let own_log_id = self.logs.wait_for_active().await.id;
        for log_id in self.descriptors.list_logs(Class::Gc).await.into_iter().filter(|log_id| *log_id < own_log_id) {
            let log = self.descriptors.read_descriptor(Class::Gc, log_id).await;
            if log.is_ok_and(|log| log.descriptor.state == wakedisk_format::LogState::Active) {
                return false;
            }
        }
        true
    }

    async fn is_recovered(&self, log_id: LogId) -> bool {
        self.logs.get_newest().is_none_or(|log| log.id != log_id)
            && self.descriptors.read_descriptor(Class::Gc, log_id).await.is_ok_and(|log| log.is_recovered())
    }

    async fn sweep_entries(&self, host_name: Option<&str>) {
        self.index.expand_recovered_batches(host_name, |log_id| self.is_recovered(log_id)).await;
        let mut after = None;
        loop {
            let (entries, is_truncated) =
                self.index.list_holder_page(Class::Gc.into(), host_name, after.as_ref()).await;
            after = entries.last().cloned();
            let mut entries_by_log = BTreeMap::<LogId, Vec<HolderEntry>>::new();
            entries.into_iter().for_each(|entry| entries_by_log.entry(entry.log_id).or_default().push(entry));
            for (log_id, entries) in entries_by_log {
                if self.is_recovered(log_id).await {
                    let reads = stream::iter(entries).map(|entry| self.retire_if_unneeded(entry));
                    let unneeded = reads.buffered(CONCURRENT_HEAD_READS).concat().await;
                    self.index.remove_holder_entries(unneeded, Some(log_id)).await;
                }
            }
            if !is_truncated {
                return;
            }
        }
    }

    /// Returns nothing if the disk's head names the log of `entry`, or cannot be read.
    async fn retire_if_unneeded(&self, entry: HolderEntry) -> Vec<RetiredEntry> {
        let Ok(stored) = self.heads.read_newest_head(Class::Gc.into(), &entry.disk_name).await else {
            return Vec::new();
        };
        let holder = stored.as_ref().and_then(|stored| get_responsible_holder(&stored.head));
        if holder.is_some_and(|holder| holder.log_id == entry.log_id) {
            return Vec::new();
        }
        vec![RetiredEntry { entry, disk_keys: BTreeSet::from_iter(stored.map(|stored| stored.key)) }]
    }
}
