//! What the successor of purged disks does with their packs, besides collecting them like its own.
//!
//! It erases the data in them that it does not use, and keeps the number of ancestors that it has to read bounded.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, Head, ManifestRef, PackId, Parent, RunRef, Successor};

use super::GcContext;
use super::roots::{Roots, STORED_EXTENT_SIZE, get_own_runs};
use crate::bucket::{StoredHead, has_confirmed_packs};
use crate::error::{EngineError, Result};
use crate::packs::inventory::Inventory;
use crate::protocol;

/// Each confirmed listing takes two round trips.
const CONCURRENT_LISTING_COUNT: usize = 4;
/// Merges that only serve the erasure leave a disk at most its inherited bytes divided by this in index pages.
const ERASURE_PAGE_DIVISOR: u64 = 16;

pub(super) fn has_packs(inventory: &Inventory, disk_id: DiskId) -> bool {
    let first_pack = PackId { disk_id, position: Default::default() };
    inventory.range(first_pack..).next().is_some_and(|(pack, _)| pack.disk_id == disk_id)
}

/// Returns the oldest runs of `manifest`, as far as purged ancestors of `head` have written them.
pub(super) fn get_inherited_runs<'a>(head: &Head, roots: &Roots, manifest: &'a ManifestRef) -> &'a [RunRef] {
    let is_inherited =
        |run: &&RunRef| run.directory.pack.disk_id != head.id && roots.disk_ids.contains(&run.directory.pack.disk_id);
    let own_runs = get_own_runs(&roots.disk_ids, manifest);
    &own_runs[..own_runs.iter().take_while(is_inherited).count()]
}

/// Returns the pack of the oldest inherited run of `head`, if newer runs may hide some of its data. That data counts
/// as live until a merge includes the run.
pub(super) fn find_unmerged_pack(head: &Head, roots: &Roots) -> Option<PackId> {
    let run = get_inherited_runs(head, roots, &head.manifest).first();
    run.filter(|run| head.manifest.runs.last() != Some(run)).map(|run| run.directory.pack)
}

/// Returns the runs of those manifests of `head` in which newer runs may hide inherited data from every manifest. That
/// data counts as live until they are merged. Omits a manifest that starts with another, whose merge it shares.
pub(super) fn find_erasure_merges<'a>(head: &'a Head, roots: &Roots) -> BTreeSet<&'a [RunRef]> {
    let inherited_bytes = roots.count_inherited_bytes(head.id);
    if inherited_bytes == 0 {
        return BTreeSet::new();
    }
    let manifests = head.snapshots.iter().map(|snapshot| &snapshot.manifest).chain([&head.manifest]);
    let manifests =
        Vec::from_iter(manifests.map(|manifest| (&manifest.runs[..], get_own_runs(&roots.disk_ids, manifest))));
    let all_runs = BTreeSet::from_iter(manifests.iter().map(|(runs, _)| *runs));
    let is_due = |(runs, own_runs): &(&[RunRef], &[RunRef])| {
        let mut prefix_lengths = runs.len() - own_runs.len() + 1..runs.len();
        own_runs.len() > 1 && !prefix_lengths.any(|length| all_runs.contains(&runs[..length]))
    };
    let merges = BTreeSet::from_iter(manifests.into_iter().filter(is_due).map(|(runs, _)| runs));
    // Each merged manifest gets pages of its own.
    let added_bytes: u64 = merges.iter().copied().flatten().map(|run| run.extent_count * STORED_EXTENT_SIZE).sum();
    let page_bytes = added_bytes + roots.snapshots.page_bytes;
    if page_bytes <= inherited_bytes / ERASURE_PAGE_DIVISOR { merges } else { BTreeSet::new() }
}

/// Returns a pack of the oldest run to merge, if the current manifest has such a merge that no snapshot shares.
pub(super) fn find_erasure_pack(head: &Head, roots: &Roots) -> Option<PackId> {
    let is_due = head.snapshots.iter().all(|snapshot| snapshot.manifest.runs != head.manifest.runs)
        && find_erasure_merges(head, roots).contains(&head.manifest.runs[..]);
    is_due.then(|| get_own_runs(&roots.disk_ids, &head.manifest)[0].directory.pack)
}

/// Returns a link of one of `inherited` to the ancestor `disk_id`.
fn find_link(inherited: &[StoredHead], disk_id: DiskId) -> Option<Parent> {
    let mut links = inherited.iter().flat_map(|stored| stored.head.shortcut.iter().chain(&stored.head.parent));
    links.find(|link| link.disk_id == disk_id).cloned()
}

impl GcContext<'_> {
    /// Returns the ancestors that have transferred their packs to `head`, nearest first.
    pub(super) async fn find_inherited_disks(self, head: &Head) -> Result<Vec<StoredHead>> {
        self.find_nearest_inherited_disks(head, usize::MAX).await
    }

    pub(super) async fn find_nearest_inherited_disks(self, head: &Head, max_count: usize) -> Result<Vec<StoredHead>> {
        let (heads, rate_limit) = (&self.collector.heads, Some(self.get_rate_limit()));
        let inherited = heads.find_inherited_disks(self.get_requester(), head, rate_limit, max_count).await?;
        self.charge_operations(inherited.len() + usize::from(head.parent.is_some())).await;
        Ok(inherited)
    }

    /// Returns whether [`Self::find_inherited_disks`] would have found any within the last `GcConfig::awake_interval`. The
    /// forks of one parent share that read.
    pub(super) async fn is_parent_transferred(self, head: &Head) -> Result<bool> {
        let Some(parent) = &head.parent else { return Ok(false) };
        let (collector, cache) = (self.collector, &self.collector.state.parent_successors);
        let cached = cache.lock().get(&parent.disk_id).copied();
        if let Some((_, successor_id)) =
            cached.filter(|(time, _)| time.elapsed() < collector.config.gc.awake_interval / 2)
        {
            return Ok(successor_id == Some(head.id));
        }
        self.charge_operations(1).await;
        let stored =
            collector.heads.resolve_ancestor(self.get_requester(), parent, Some(self.get_rate_limit())).await?;
        let successor_id = stored.and_then(|stored| stored.head.successor).map(|successor| successor.disk_id);
        cache.lock().insert(parent.disk_id, (Instant::now(), successor_id));
        Ok(successor_id == Some(head.id))
    }

    /// An inventory comes from one listing, which may be corrupted, and no pass lists a skipped ancestor again.
    async fn has_any_confirmed_packs(self, ancestors: &[StoredHead]) -> Result<bool> {
        for batch in ancestors.chunks(CONCURRENT_LISTING_COUNT) {
            self.charge_operations(2 * batch.len()).await;
            let (store, requester) = (&self.collector.store, self.get_requester());
            let checks = batch.iter().map(|ancestor| has_confirmed_packs(store, requester, ancestor.head.id));
            if try_join_all(checks).await?.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lets later reads of `inherited` skip those between the first and the last that have no packs in `inventory`, and
    /// removes these from the indexes. Keeps `inherited` at the versions that it writes.
    pub(super) async fn write_shortcuts(self, inherited: &mut [StoredHead], inventory: &Inventory) -> Result<()> {
        let is_needed =
            |index: &usize| [0, inherited.len() - 1].contains(index) || has_packs(inventory, inherited[*index].head.id);
        let indices: Vec<usize> = (0..inherited.len()).filter(is_needed).collect();
        // Whoever preempts one of these swaps is collecting the same chain.
        let context = GcContext { follow_up: None, ..self };
        for pair in indices.windows(2).filter(|pair| pair[1] > pair[0] + 1) {
            let skipped = pair[0] + 1..pair[1];
            if self.has_any_confirmed_packs(&inherited[skipped.clone()]).await? {
                continue;
            }
            let Some(link) = find_link(inherited, inherited[pair[1]].head.id) else { continue };
            // No later examination reaches them.
            for batch in inherited[skipped].chunks(CONCURRENT_LISTING_COUNT) {
                try_join_all(batch.iter().map(|stored| self.retire_tombstone(stored))).await?;
            }
            let (mut stored, mut head) = (inherited[pair[0]].clone(), inherited[pair[0]].head.clone());
            protocol::head::set_shortcut(&mut head, link);
            if head != stored.head && !context.swap_head(&mut stored, head).await? {
                continue;
            }
            let mut head = inherited[pair[1]].head.clone();
            protocol::head::confirm_shortcut(&mut head, Successor { key: stored.key.clone(), disk_id: stored.head.id });
            inherited[pair[0]] = stored;
            context.swap_head(&mut inherited[pair[1]], head).await?;
        }
        Ok(())
    }

    /// Another version of `stored` is that of a collector which removes the entries too.
    async fn retire_tombstone(self, stored: &StoredHead) -> Result<()> {
        match self.remove_index_entries(stored, true).await {
            Err(EngineError::Conflict(_)) => Ok(()),
            result => result,
        }
    }

    /// Returns the key of the oldest of `inherited` if it has no packs in `inventory`, and can therefore become final.
    pub(super) async fn find_releasable_ancestor(
        self,
        inherited: &[StoredHead],
        inventory: &Inventory,
    ) -> Result<Option<DiskKey>> {
        let Some(oldest) = inherited.last().filter(|oldest| !has_packs(inventory, oldest.head.id)) else {
            return Ok(None);
        };
        Ok((!self.has_ancestors(&oldest.head).await?).then(|| oldest.key.clone()))
    }
}
