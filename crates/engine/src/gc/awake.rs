//! The holder's collection of its awake disks. It knows their heads and uploads, so it rarely has to read or list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, timeout};
use wakedisk_format::{DiskId, GcEntry, Head, ManifestRef, PackId, PackPosition, RunRef, SnapshotId, SnapshotObjectId};
use wakedisk_store::{Class, Direction, SaturatingDuration};

use super::compaction::{Victim, is_relocation_needed, measure_usage};
use super::follow_up::FollowUp;
use super::fork_chains::start_chain_compaction;
use super::inheritance::{find_erasure_pack, find_unmerged_pack};
use super::pins::get_pending_releases;
use super::roots::{Roots, get_own_runs};
use super::snapshot_merges::MergeCriterion;
use super::unflushed::extract_unflushed_garbage;
use super::{AWAKE_STEP_COUNT, Collector, GcContext};
use crate::config::GcConfig;
use crate::disk::{Disk, PendingRewrite};
use crate::error::{EngineError, Result};
use crate::pacing::compaction::DiskExcess;
use crate::pacing::gc_rate::GcPriority;
use crate::packs::index::PackSink;
use crate::packs::inventory::Inventory;
use crate::packs::writer::PackWriter;
use crate::protocol;
use crate::protocol::head::{Release, Substitution};

/// The least time between two compactions of a disk, per unit of throttle factor above one.
const COMPACTION_PAUSE: Duration = Duration::from_secs(20);
const MAX_COMPACTION_PAUSE_FACTOR: f64 = 3.0;
/// References to a victim that remain after this many rounds are left to the next compaction.
const MAX_SUBSTITUTION_COUNT: usize = 4;
/// A requested pass waits this long for an awake disk's checkpoint before it skips the disk's expired snapshots.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(20);

struct AwakeDiskCollector<'a> {
    context: GcContext<'a>,
    disk: &'a Arc<Disk>,
    roots: Roots,
    inventory: Arc<Mutex<Inventory>>,
    /// The disks whose references have been checked in this wake. A head that is restored later fails every precondition.
    checked_ids: BTreeSet<DiskId>,
    /// When the ancestors were last read, which happens once in each pass interval.
    ancestors_read_at: Option<Instant>,
    /// The snapshots that compaction has found pinned since then.
    pinned_ids: BTreeSet<SnapshotId>,
    /// When the packs were last listed, and in which epoch.
    listing: Option<(Instant, u64)>,
    /// When pins were last checked, and the releases that they prevented.
    pin_check: Option<(Instant, BTreeMap<SnapshotId, Release>)>,
    compacted_at: Instant,
    excess: DiskExcess<'a>,
    /// The last collection has postponed its compaction. An idle disk has no later checkpoint that would start another.
    is_compaction_pending: bool,
    /// The last collection found no permit for a relocation or a merge of snapshots.
    is_relocation_pending: bool,
    /// The disk has inherited packs since the last merge for their erasure. Each checkpoint would make another one due.
    is_erasure_pending: bool,
    /// The oldest input of the merge that compaction is waiting for.
    awaited_run: Option<RunRef>,
    /// When the disk woke, and when its parent is next checked for a purge.
    parent_check: (Instant, Instant),
    /// The directory of snapshots whose predecessors are collected.
    collected_directory: Option<SnapshotObjectId>,
}

/// Returns the task that collects `disk` after each of its checkpoints, and enqueues the work that its close leaves. `head`
/// is the version that has opened it. The call must precede the disk's first upload.
pub(crate) fn run_awake_collection(
    collector: Arc<Collector>,
    disk: Arc<Disk>,
    head: &Head,
) -> impl Future<Output = ()> + use<> {
    let is_enabled = collector.config.gc.is_enabled;
    let inventory = is_enabled.then(|| collector.packs.inventories.register_inventory(disk.id()));
    // No import, holder or maintenance has published a pack of such a disk.
    let is_new = head.epoch == 1 && head.watermark == PackPosition::default();
    if is_enabled && is_new {
        start_chain_compaction(&collector, &disk, head);
    }
    async move {
        let packs = match inventory {
            Some(inventory) => collect_until_closed(&collector, &disk, inventory, is_new).await,
            None => disk.wait_until_closed().map(|_| None).await,
        };
        let (queue, key, epoch) = (&collector.queue, disk.key(), disk.get_info().epoch);
        if disk.get_loss_reason().is_some() {
            // An upload of this host may have followed the collection by whoever has taken the disk.
            queue.defer_collection(key);
        } else if packs.is_some_and(|packs| collector.state.awake_disks.keep_slept_inventory(key, epoch, packs)) {
            queue.request_collection(key, Some(epoch));
        } else {
            queue.defer_entry(
                GcEntry { epoch: Some(epoch), ..GcEntry::from_key(key) },
                collector.config.gc.pass_interval,
            );
        }
    }
}

/// Returns the packs that the disk has at its close, if they are known.
async fn collect_until_closed(
    collector: &Arc<Collector>,
    disk: &Arc<Disk>,
    inventory: Arc<Mutex<Inventory>>,
    is_new: bool,
) -> Option<Inventory> {
    let follow_up = Mutex::default();
    let mut state = AwakeDiskCollector {
        context: GcContext { follow_up: Some(&follow_up), ..GcContext::new(collector, GcPriority::Awake) },
        disk,
        roots: Roots::from_disk_id(disk.id()),
        inventory,
        checked_ids: BTreeSet::new(),
        ancestors_read_at: None,
        pinned_ids: BTreeSet::new(),
        listing: is_new.then(|| (Instant::now(), 1)),
        pin_check: None,
        compacted_at: Instant::now(),
        excess: DiskExcess::new(&collector.state.excess, collector.store.uploads(), collector.config.pack_size),
        is_compaction_pending: false,
        is_relocation_pending: false,
        is_erasure_pending: false,
        awaited_run: None,
        parent_check: (Instant::now(), Instant::now()),
        collected_directory: None,
    };
    let has_notice = collector.state.awake_disks.register_disk(disk.key());
    tokio::select! {
        biased;
        _ = disk.wait_until_closed() => {}
        _ = state.collect_periodically(&has_notice) => drop(disk.wait_until_closed().await),
    }
    collector.state.awake_disks.unregister_disk(disk.key(), &has_notice);
    collector.packs.inventories.unregister_inventory(disk.id(), &state.inventory);
    let is_complete = state.listing.is_some_and(|(_, epoch)| epoch == disk.get_info().epoch);
    is_complete.then(|| state.with_inventory(std::mem::take))
}

impl<'a> AwakeDiskCollector<'a> {
    /// Ends only by failing, once the disk is closed.
    async fn collect_periodically(&mut self, has_notice: &AtomicBool) -> Result<()> {
        let collector = self.context.collector;
        let config = &collector.config.gc;
        let (mut collected_etag, mut collected_at) = (self.disk.get_head().await?.etag, Instant::now());
        let (mut collected_limit, mut idle_interval) = (None, config.pass_interval);
        loop {
            tokio::time::sleep(collector.environment.add_jitter(config.awake_interval)).await;
            let stored = self.disk.get_head().await?;
            let is_notified = has_notice.swap(false, Relaxed);
            if is_notified {
                (self.ancestors_read_at, self.pin_check) = (None, None);
            }
            let has_changed =
                self.detect_inheritance(&stored.head).await || is_notified || stored.etag != collected_etag;
            let is_head_due = has_changed
                || self.is_compaction_pending && !self.is_compaction_postponed()
                || self.is_relocation_pending && collector.state.awake_relocations.available_permits() > 0
                || collected_at.elapsed() >= idle_interval;
            let limit = self.disk.get_unflushed_limit();
            let is_unflushed_due = limit.is_some() && std::mem::replace(&mut collected_limit, limit) != limit;
            let (mut head, mut result) = (stored.head, Ok(()));
            if is_unflushed_due {
                result = self.collect_unflushed_writes(&mut head).await;
            }
            if is_head_due && result.is_ok() {
                (collected_etag, collected_at, self.is_compaction_pending) = (stored.etag, Instant::now(), false);
                self.is_relocation_pending = false;
                result = self.collect_head(&mut head).await;
                idle_interval = self.choose_idle_interval(&head, has_changed || result.is_err());
            }
            if let Err(error @ (EngineError::Damaged(_) | EngineError::UnsupportedFormat(_))) = result
                // The pages of a head version that has been replaced are garbage, so their absence is no damage.
                && self.is_head_current(&head).await
            {
                self.context.report_error(&stored.key, &error);
                self.excess.clear_excess();
                tokio::time::sleep(config.pass_interval).await;
            }
        }
    }

    /// Returns the time after which `head` is collected again if it stays unchanged. Notices announce the changes of its
    /// pins and ancestors, so an idle disk needs only the audit.
    fn choose_idle_interval(&self, head: &Head, may_have_work: bool) -> Duration {
        let (collector, mut follow_up) = (self.context.collector, FollowUp::default());
        self.context.update_follow_up(|current| std::mem::swap(current, &mut follow_up));
        let GcConfig { pass_interval, audit_interval, .. } = collector.config.gc;
        let now = collector.environment.get_unix_time();
        let expiry_delay =
            protocol::head::find_next_expiry(head).map(|time| Duration::from_secs(time).saturating_sub(now));
        // A snapshot can become due after the collection has looked for expired ones.
        let has_work = may_have_work || !follow_up.is_empty() || expiry_delay == Some(Duration::ZERO);
        let is_idle = !has_work && collector.is_queue_complete();
        let interval = if is_idle { audit_interval.max(pass_interval) } else { pass_interval };
        expiry_delay.filter(|delay| !delay.is_zero()).map_or(interval, |delay| delay.min(interval))
    }

    /// Returns whether the parent has transferred its packs since the ancestors were last read. A fork's parent tends
    /// to be purged soon or never, so the checks come at doubling intervals until a notice is as fast.
    async fn detect_inheritance(&mut self, head: &Head) -> bool {
        let (started_at, due_at) = self.parent_check;
        let is_due = due_at <= Instant::now() && due_at - started_at < self.context.collector.config.gc.pass_interval;
        if !is_due || self.roots.disk_ids.len() > 1 {
            return false;
        }
        self.parent_check.1 = Instant::now() + started_at.elapsed();
        // `refresh_inventory` reports a damaged parent.
        let is_successor = self.context.is_parent_transferred(head).await.unwrap_or(false);
        self.ancestors_read_at.take_if(|_| is_successor);
        is_successor
    }

    /// Returns the disk's head with all its snapshots, and queues the pages of snapshots that are garbage.
    async fn load_head(&mut self) -> Result<Head> {
        let stored = self.context.load_all_snapshots(self.disk.get_head().await?).await?;
        let directory = stored.head.paged_snapshots.as_ref().map(|paged| paged.directory);
        if directory != self.collected_directory {
            let garbage = self.context.list_garbage_pages(&stored).await?;
            self.queue_deletions(&stored.head, garbage).await?;
            self.collected_directory = directory;
        }
        Ok(stored.head)
    }

    /// Returns whether `head` is still the version in the store.
    async fn is_head_current(&self, head: &Head) -> bool {
        let current =
            self.context.collector.heads.read_existing_head(self.context.get_requester(), self.disk.key()).await;
        current
            .ok()
            .is_none_or(|current| (current.head.swap_count, current.head.nonce) == (head.swap_count, head.nonce))
    }

    /// Finds the packs that the disk owns, unless they are known.
    async fn refresh_inventory(&mut self, head: &Head) -> Result<()> {
        let (context, config) = (self.context.restart(), &self.context.collector.config.gc);
        let mut inherited = Vec::new();
        if self.ancestors_read_at.is_none_or(|time| time.elapsed() >= config.pass_interval) {
            inherited = context.find_inherited_disks(head).await?;
            let roots = Roots::new(head, &inherited);
            if roots.disk_ids != self.roots.disk_ids {
                (self.roots, self.listing, self.is_erasure_pending) = (roots, None, true);
            }
            self.ancestors_read_at = Some(Instant::now());
            self.pinned_ids.clear();
        }
        // Recovery, which a new epoch follows, writes packs that this host has not recorded.
        if self.listing.is_none_or(|(time, epoch)| epoch != head.epoch || time.elapsed() >= config.audit_interval) {
            self.listing = None;
            self.with_inventory(Inventory::clear);
            let listed = context.list_packs(&self.roots.disk_ids).await;
            self.with_inventory(|inventory| inventory.extend(listed));
            self.listing = Some((Instant::now(), head.epoch));
        }
        if inherited.is_empty() {
            return Ok(());
        }
        let inventory = self.with_inventory(|inventory| inventory.clone());
        let result = context.write_shortcuts(&mut inherited, &inventory).await;
        self.roots.ancestor_preconditions = context.create_preconditions(&inherited);
        result?;
        if let Some(key) = context.find_releasable_ancestor(&inherited, &inventory).await? {
            context.collector.request_collection(&key);
        }
        Ok(())
    }

    /// Frees what the guest has overwritten since its last flush. Sets `head` to the version that it works from.
    async fn collect_unflushed_writes(&mut self, head: &mut Head) -> Result<()> {
        let (context, collector) = (self.context, self.context.collector);
        self.refresh_inventory(head).await?;
        let Some(extents) = self.disk.get_unflushed_extents().await? else { return Ok(()) };
        head.clone_from(&extents.stored.head);
        self.queue_garbage(&context.load_all_snapshots(extents.stored.clone()).await?.head).await?;
        let usage = context.load_unflushed_usage(&extents).await?;
        let (garbage, inventory) = self.with_inventory(|inventory| {
            (extract_unflushed_garbage(&extents, &self.roots, &usage, inventory), inventory.clone())
        });
        self.queue_deletions(head, garbage).await?;
        let mut plan = context.plan_unflushed_compaction(&extents, &usage, &inventory).await?;
        let steps: Vec<_> = (0..AWAKE_STEP_COUNT).map_while(|_| plan.take_step(collector.config.pack_size)).collect();
        let manifest = ManifestRef::default();
        let uploads: Vec<_> = steps.iter().map(|victims| self.upload_step(&manifest, victims)).collect();
        for rewrite in try_join_all(uploads).await? {
            self.disk.move_unflushed_extents(head.generation, rewrite).await?;
        }
        Ok(())
    }

    /// Keeps `head` at the newest version that it works from.
    async fn collect_head(&mut self, head: &mut Head) -> Result<()> {
        let (context, collector) = (self.context, self.context.collector);
        *head = self.load_head().await?;
        if let Some(expiry) = context.find_due_expiry(head).await {
            self.disk.edit_roots(move |head| expiry.apply_to(head)).await?;
            *head = self.load_head().await?;
        }
        self.drop_released_snapshots(head).await?;
        self.refresh_inventory(head).await?;
        self.queue_garbage(head).await?;
        // Until a merge that is due, much of what counts as live may have been overwritten.
        let erasure_pack = std::mem::take(&mut self.is_erasure_pending).then(|| find_erasure_pack(head, &self.roots));
        if let Some(pack) = find_unmerged_pack(head, &self.roots).or(erasure_pack.flatten()) {
            return self.request_merge([pack].into()).await;
        }
        if let Some(run) = self.roots.find_due_run(&collector.config.index, &head.manifest) {
            self.request_merge(BTreeSet::new()).await?;
            // Under heavy writes the next merge is always due, so compaction waits for only one.
            if head.manifest.runs.contains(self.awaited_run.get_or_insert(run)) {
                return Ok(());
            }
        }
        self.awaited_run = None;
        if self.is_compaction_postponed() {
            self.is_compaction_pending = true;
            return Ok(());
        }
        self.pinned_ids.extend(self.pin_check.iter().flat_map(|(_, pinned)| pinned.keys()));
        self.merge_snapshots(head, MergeCriterion::Blocks).await?;
        let inventory = self.with_inventory(|inventory| inventory.clone());
        let victims = context.select_victims(head, &mut self.roots, &inventory, &mut self.pinned_ids).await?;
        if victims.is_empty() {
            self.excess.clear_excess();
            // These merges may find no garbage, and a compaction's own merges often replace them, so they come last.
            return match self.roots.find_outweighed_pack(&collector.config, &head.manifest) {
                Some(pack) => self.request_merge([pack].into()).await,
                None => self.merge_snapshots(head, MergeCriterion::BlocksOrBytes).await,
            };
        }
        self.compacted_at = Instant::now();
        if is_relocation_needed(&victims, &self.roots) {
            return self.relocate_victims(head, victims).await;
        }
        let freed_bytes: u64 = victims.iter().map(|victim| victim.size - victim.live_bytes).sum();
        let mut plan =
            context.plan_compaction(get_own_runs(&self.roots.disk_ids, &head.manifest), &[], victims).await?;
        // The copies take space until they are published, so they are made just before a checkpoint that is due anyway.
        // Freeing several packs is worth a checkpoint of its own.
        if freed_bytes <= 2 * collector.config.pack_size {
            self.disk.defer_next_checkpoint().await?;
        }
        loop {
            *head = self.load_head().await?;
            self.queue_garbage(head).await?;
            plan.retain_referenced(&self.roots);
            let steps: Vec<_> =
                (0..AWAKE_STEP_COUNT).map_while(|_| plan.take_step(collector.config.pack_size)).collect();
            if steps.is_empty() {
                return Ok(());
            }
            let uploads: Vec<_> = steps.iter().map(|victims| self.upload_step(&head.manifest, victims)).collect();
            let rewrites = try_join_all(uploads).await?;
            self.disk.publish_rewrites(rewrites).await?;
        }
    }

    /// A merge that fails leaves the head unchanged, and is requested again in the next pass interval.
    async fn request_merge(&self, packs: BTreeSet<PackId>) -> Result<()> {
        self.context.update_follow_up(|follow_up| follow_up.is_pending = true);
        self.disk.request_merge(packs).await
    }

    /// While the store throttles, compaction runs less often and moves more each time, which takes fewer requests.
    /// So it does on an overloaded link, where that takes fewer bytes, and while other disks need compaction more.
    fn is_compaction_postponed(&self) -> bool {
        let store = &self.context.collector.store;
        let throttle_excess = store.get_throttle_factor(Direction::Write) - 1.0;
        let uploads = store.uploads();
        let yields =
            if uploads.is_compaction_lagging() { !self.excess.has_excess() } else { uploads.is_link_overloaded() };
        let excess = if yields { MAX_COMPACTION_PAUSE_FACTOR } else { throttle_excess };
        self.compacted_at.elapsed() < COMPACTION_PAUSE.saturating_mul_f64(excess.min(MAX_COMPACTION_PAUSE_FACTOR))
    }

    async fn upload_step(&self, manifest: &ManifestRef, victims: &[Victim]) -> Result<PendingRewrite> {
        // The disk's writes do not pace the erasure of a purged ancestor's data.
        if victims.iter().any(|victim| victim.pack.disk_id != self.disk.id()) {
            self.context.charge_step(victims).await;
        }
        let _permit = self.context.collector.state.awake_steps.acquire().await;
        let rewrite = self.context.prepare_rewrite(manifest, victims).await?;
        let moved_bytes: u64 = rewrite.fragments.iter().map(|(_, fragment)| fragment.get_live_bytes()).sum();
        let pending_rewrite = self.disk.upload_rewrite(Class::Gc, rewrite).await?;
        self.context.update_reports(|report| report.moved_bytes += moved_bytes);
        Ok(pending_rewrite)
    }

    fn with_inventory<T>(&self, access: impl FnOnce(&mut Inventory) -> T) -> T {
        access(&mut self.inventory.lock())
    }

    async fn drop_released_snapshots(&mut self, head: &mut Head) -> Result<()> {
        let pending = get_pending_releases(&head.snapshots);
        let interval = self.context.collector.config.gc.pass_interval;
        if self.pin_check.as_ref().is_some_and(|(time, pinned)| *pinned == pending && time.elapsed() < interval) {
            self.context.update_follow_up(|follow_up| follow_up.is_pending |= !pending.is_empty());
            return Ok(());
        }
        let releases = self.context.find_released_snapshots(head).await?;
        self.pin_check =
            Some((Instant::now(), pending.into_iter().filter(|(id, _)| !releases.contains_key(id)).collect()));
        if !releases.is_empty() {
            self.disk.edit_roots(move |head| protocol::head::release_snapshots(head, &releases)).await?;
            *head = self.load_head().await?;
        }
        Ok(())
    }

    fn get_writer(&self) -> PackWriter<'a> {
        PackWriter {
            packs: &self.context.collector.packs,
            requester: self.disk.get_requester(Class::Gc),
            is_cached: true,
        }
    }

    /// Does not wait for other disks, because this task also collects the disk's garbage.
    fn try_begin_relocation(&mut self) -> Option<SemaphorePermit<'a>> {
        let permit = self.context.collector.state.awake_relocations.try_acquire().ok();
        self.is_relocation_pending |= permit.is_none();
        permit
    }

    async fn merge_snapshots(&mut self, head: &mut Head, criterion: MergeCriterion) -> Result<()> {
        let (context, disk) = (self.context, self.disk);
        let prefixes = context.find_snapshot_merges(head, &self.roots, criterion, &mut self.pinned_ids).await?;
        if prefixes.is_empty() {
            return Ok(());
        }
        let Some(_permit) = self.try_begin_relocation() else { return Ok(()) };
        let (_reservation, allocate_pack) = (disk.reserve_pack()?, || disk.allocate_pack());
        let sink = PackSink::new(PackWriter { is_cached: false, ..self.get_writer() }, &allocate_pack);
        let substitution = context.merge_prefixes(sink, prefixes, self.pinned_ids.clone()).await?;
        self.publish_substitution(head, substitution).await?;
        self.queue_garbage(head).await
    }

    async fn publish_substitution(&mut self, head: &mut Head, substitution: Substitution) -> Result<()> {
        self.disk.edit_roots(move |head| protocol::head::substitute_runs(head, &substitution)).await?;
        *head = self.load_head().await?;
        self.drop_released_snapshots(head).await
    }

    /// Empties `victims`, which snapshots may reference.
    async fn relocate_victims(&mut self, head: &mut Head, victims: Vec<Victim>) -> Result<()> {
        let (context, disk) = (self.context, self.disk);
        let Some(_permit) = self.try_begin_relocation() else { return Ok(()) };
        // Rule `ProtectMovedPacks`: any round may be the first to reference a new pack.
        let reservation = disk.reserve_pack()?;
        let (writer, allocate_pack) = (self.get_writer(), || disk.allocate_pack());
        let sink = PackSink::new(writer, &allocate_pack);
        let relocation =
            context.relocate_blocks(&sink, disk.keys(), head, &self.roots, victims, self.pinned_ids.clone()).await?;
        context.update_reports(|report| report.moved_bytes += relocation.get_moved_bytes());
        // A run that is merged during one round passes its references on to a run that the next round substitutes.
        for _ in 0..MAX_SUBSTITUTION_COUNT {
            *head = self.load_head().await?;
            let mut sink = PackSink::new(writer, &allocate_pack);
            let substitution = context.prepare_substitution(&mut sink, head, &self.roots, &relocation).await?;
            sink.finish().await;
            if substitution.is_empty() {
                break;
            }
            self.publish_substitution(head, substitution).await?;
        }
        drop(reservation);
        self.queue_garbage(head).await
    }

    async fn queue_deletions(&mut self, head: &Head, garbage: Vec<(String, u64)>) -> Result<()> {
        // The inventory lacks `garbage`, so it is incomplete if this fails or the disk closes.
        let listing = self.listing.take();
        self.context
            .check_garbage(&mut self.checked_ids, self.disk.key(), head, &self.roots.ancestor_keys, &garbage)
            .await?;
        self.listing = listing;
        let head_precondition = self.context.create_precondition(self.disk.key(), head);
        let preconditions = self.roots.list_preconditions(head, head_precondition, &garbage);
        self.context.collector.state.pending_notice.add_ancestors(head, &garbage);
        self.context.collector.queue_deletions(self.disk.key(), garbage, preconditions);
        Ok(())
    }

    async fn queue_garbage(&mut self, head: &Head) -> Result<()> {
        self.context.update_roots(&mut self.roots, head).await?;
        let garbage = self.with_inventory(|inventory| self.roots.extract_garbage(head, inventory));
        self.queue_deletions(head, garbage).await?;
        let (stored_bytes, live_bytes) = self.with_inventory(|inventory| measure_usage(&self.roots, inventory));
        self.excess.record_usage(stored_bytes, live_bytes);
        Ok(())
    }
}

impl GcContext<'_> {
    /// Deletes the expired snapshots of a disk that is awake on this host, whose own collection may be turned off.
    pub(super) async fn expire_awake_snapshots(self, disk: &Disk) {
        // A stall leaves the pass incomplete, but it is no damage, so it stays out of the host's totals.
        let report_timeout = || {
            let message = format!("disk {}: its head was not swapped within {EXPIRY_TIMEOUT:?}", disk.key().name);
            tracing::warn!("GC skips {message}");
            self.report.inspect(|report| report.lock().add_error(message));
            Ok(())
        };
        let expire_snapshots = async {
            // The disk returns its head only between checkpoints.
            self.charge_operations(1).await;
            let stored = self.collector.heads.read_existing_head(self.get_requester(), disk.key()).await?;
            let mut head = self.load_all_snapshots(stored).await?.head;
            if let Some(expiry) = self.find_due_expiry(&head).await {
                let edit = disk.edit_roots(move |head| expiry.apply_to(head));
                let Ok(stored) = timeout(EXPIRY_TIMEOUT, edit).await else { return report_timeout() };
                head = self.load_all_snapshots(stored?).await?.head;
            }
            let mut releases = self.find_released_snapshots(&head).await?;
            releases.retain(|_, release| *release == Release::MarkedSnapshot);
            if !releases.is_empty() {
                let edit = disk.edit_roots(move |head| protocol::head::release_snapshots(head, &releases));
                let Ok(result) = timeout(EXPIRY_TIMEOUT, edit).await else { return report_timeout() };
                result?;
            }
            Ok(())
        };
        if let Err(error @ (EngineError::Damaged(_) | EngineError::UnsupportedFormat(_) | EngineError::Store(_))) =
            expire_snapshots.await
        {
            self.report_error(disk.key(), &error);
        }
    }
}
