//! Compaction in a chain of forks that are each purged before GC can swap their heads.
//!
//! The transfer of the ancestors' packs lags behind such a chain, but a copy needs no ownership. Every few forks, the first
//! holder therefore copies the live data of the sparse inherited packs, and the packs are freed once their transfer arrives.
//! It also empties the smallest ancestors, because each examination of the chain reads and lists all that have packs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use wakedisk_format::{DiskId, DiskState, Head, PackUsage};
use wakedisk_store::Class;

use super::compaction::{MAX_ANCESTOR_COUNT, Victim, sort_sparsest_first};
use super::{AWAKE_STEP_COUNT, Collector, GcContext};
use crate::bucket::{PinCursor, PinStore};
use crate::disk::Disk;
use crate::error::Result;
use crate::pacing::gc_rate::GcPriority;
use crate::packs::index::stream_usage_changes;

/// One fork in this many generations checks its inherited packs.
const GENERATION_INTERVAL: u64 = 4;
/// Above the ratio of ordinary compaction, so that a chain with which that keeps up is left to it.
const TRIGGER_RATIO: f64 = 1.5;
/// Each takes a LIST.
const MAX_LISTED_ANCESTOR_COUNT: usize = 64;

/// Starts the task that compacts the inherited packs of `disk`, if that is its turn. `head` is the version that has first
/// opened it. A sleep or a snapshot waits for the task, so that the next fork starts from its result.
pub(super) fn start_chain_compaction(collector: &Arc<Collector>, disk: &Arc<Disk>, head: &Head) {
    if head.fork_depth == 0 || !head.fork_depth.is_multiple_of(GENERATION_INTERVAL) {
        return;
    }
    let (supervisor, collector, disk, head) = (&collector.supervisor, collector.clone(), disk.clone(), head.clone());
    let guard = disk.begin_chain_compaction();
    supervisor.spawn_task("chain compaction", async move {
        let compaction = GcContext::new(&collector, GcPriority::Awake).compact_chain(&disk, &head);
        let result = tokio::select! {
            biased;
            _ = disk.wait_until_closed() => Ok(()),
            result = compaction => result,
        };
        // The examination of the ancestors reports damage.
        if let Err(error) = result {
            tracing::debug!(disk = %disk.name(), %error, "chain compaction abandoned");
        }
        drop(guard);
    });
}

/// Returns the ancestors in `live_bytes` to empty, smallest first. Their data is at most `max_bytes`. Beyond the first few,
/// none is larger than all previous ones together, so each byte is copied a logarithmic number of times.
fn select_surplus_ancestors(live_bytes: &BTreeMap<DiskId, u64>, max_bytes: u64) -> BTreeSet<DiskId> {
    let mut ancestors = Vec::from_iter(live_bytes.iter().filter(|_| live_bytes.len() > MAX_ANCESTOR_COUNT));
    ancestors.sort_by_key(|(_, bytes)| **bytes);
    let (mut selected_ids, mut total_bytes) = (BTreeSet::new(), 0);
    for (disk_id, bytes) in ancestors.into_iter().take(MAX_LISTED_ANCESTOR_COUNT) {
        if total_bytes + bytes > max_bytes
            || selected_ids.len() as u64 >= 2 * GENERATION_INTERVAL && *bytes > total_bytes
        {
            break;
        }
        total_bytes += bytes;
        selected_ids.insert(*disk_id);
    }
    // Emptying a single one would only move its data.
    if selected_ids.len() > 1 { selected_ids } else { BTreeSet::new() }
}

impl GcContext<'_> {
    async fn compact_chain(self, disk: &Disk, head: &Head) -> Result<()> {
        let checker = GcContext { is_rate_limited: false, ..self };
        let (is_parent_purged, victims) =
            futures::try_join!(checker.is_only_fork_of_tombstone(head), checker.select_chain_victims(head))?;
        if !is_parent_purged || victims.is_empty() {
            return Ok(());
        }
        let mut plan = self.plan_compaction(&head.manifest.runs, &[], victims).await?;
        let steps =
            Vec::from_iter((0..AWAKE_STEP_COUNT).map_while(|_| plan.take_step(self.collector.config.pack_size)));
        let upload_step = |victims: Vec<Victim>| async move {
            let moved_bytes = self.charge_step(&victims).await;
            let _permit = self.collector.state.awake_steps.acquire().await;
            let rewrite = disk.upload_rewrite(Class::Gc, self.prepare_rewrite(&head.manifest, &victims).await?).await?;
            self.update_reports(|report| report.moved_bytes += moved_bytes);
            Ok(rewrite)
        };
        let rewrites: Result<_> = try_join_all(steps.into_iter().map(upload_step)).await;
        disk.publish_rewrites(rewrites?).await
    }

    /// Returns whether the parent of `head` is purged and has no other fork, or else whether its own parent is. A parent is
    /// often purged only after its fork's wake. Otherwise a copy would probably free nothing.
    async fn is_only_fork_of_tombstone(self, head: &Head) -> Result<bool> {
        let (store, requester, mut link) = (&self.collector.store, self.get_requester(), head.parent.clone());
        for _ in 0..2 {
            let Some(parent) = link else { break };
            self.charge_operations(3).await;
            let (stored, (pins, _)) = futures::try_join!(
                self.collector.heads.resolve_disk(requester, &parent.key, parent.disk_id),
                PinStore { store, requester }.list_page(PinCursor::from_disk(parent.disk_id), 2)
            )?;
            let Some(stored) = stored.into_head() else { break };
            if pins.len() > 1 || stored.head.state == DiskState::Deleted {
                return Ok(pins.len() == 1);
            }
            link = stored.head.parent;
        }
        Ok(false)
    }

    /// Returns the sparse packs that `head` references, sparsest first, if they waste enough space, and those of surplus
    /// ancestors.
    async fn select_chain_victims(self, head: &Head) -> Result<Vec<Victim>> {
        let (collector, manifests) = (self.collector, vec![head.manifest.clone()]);
        let change =
            stream_usage_changes(&collector.packs.pages, self.get_requester(), manifests, 1).try_next().await?;
        let usage: PackUsage = change.map(|change| change.live_bytes).unwrap_or_default();
        let mut ancestor_bytes = BTreeMap::<DiskId, u64>::new();
        usage.iter().for_each(|(pack, bytes)| *ancestor_bytes.entry(pack.disk_id).or_default() += bytes);
        let surplus_ids =
            select_surplus_ancestors(&ancestor_bytes, AWAKE_STEP_COUNT as u64 * collector.config.pack_size / 2);
        let disk_ids = ancestor_bytes.into_keys().take(MAX_LISTED_ANCESTOR_COUNT).chain(surplus_ids.clone()).collect();
        let inventory = self.list_packs(&disk_ids).await.into_iter();
        let mut victims =
            Vec::from_iter(inventory.filter_map(|(pack, size)| Some(Victim::new(pack, size, *usage.get(&pack)?))));
        let live_bytes: u64 = victims.iter().map(|victim| victim.live_bytes).sum();
        let dead_bytes = victims.iter().map(|victim| victim.size).sum::<u64>() - live_bytes;
        let is_due = dead_bytes > collector.config.gc.min_compaction_bytes
            && dead_bytes as f64 > live_bytes as f64 * (TRIGGER_RATIO - 1.0);
        let is_sparse = |victim: &Victim| victim.size as f64 > victim.live_bytes as f64 * TRIGGER_RATIO;
        victims.retain(|victim| is_due && is_sparse(victim) || surplus_ids.contains(&victim.pack.disk_id));
        sort_sparsest_first(&mut victims);
        Ok(victims)
    }
}
