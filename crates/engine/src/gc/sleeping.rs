//! Collecting one disk from its head in the store.

use std::collections::BTreeSet;
use std::time::Duration;

use wakedisk_format::{DiskKey, DiskState, Head, LogState, PackId, PinId, keys};
use wakedisk_store::{Class, ETag, ListedObject};

use super::Collection;
use super::compaction::{Victim, choose_victims};
use super::roots::get_own_runs;
use crate::bucket::{HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::index::{MergePolicy, PackSink, update_manifest};
use crate::packs::manifest::Manifest;
use crate::packs::rewrite::{Rewrite, move_fragments, select_unchanged};
use crate::packs::writer::PackWriter;
use crate::protocol;

/// A PUT costs about ten times as much as a GET, and competes with commits.
pub(super) const PUT_COST: usize = 10;
const MOVED_BYTES_PER_OPERATION: u64 = 256 << 10;
/// Leaves a wake enough time to read and swap the head between two steps.
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// What remains after this many rounds of maintenance is left to the next pass.
const MAX_ROUND_COUNT: usize = 4;

/// What collecting a disk leaves for later.
#[derive(Debug, Default)]
pub(super) struct Outcome {
    /// The version of the head, if there is nothing more to do for as long as it stays.
    pub settled: Option<ETag>,
    /// The parent whose snapshot lost a pin.
    pub unpinned_parent: Option<DiskKey>,
}

impl Collection<'_> {
    /// Collects the disk at `key`. A disk that is awake is left to its holder, unless `is_awake_swept`.
    pub(super) async fn collect_disk(self, key: &DiskKey, is_awake_swept: bool) -> Outcome {
        let mut version = None;
        let result = async {
            self.charge_operations(1).await;
            let stored = self.collector.heads.read_existing_head(self.get_requester(), key).await?;
            version = Some(stored.etag.clone());
            self.collect_head(stored, is_awake_swept, &mut version).await
        };
        let result = result.await;
        self.update_reports(|report| report.disk_count += 1);
        let error = match result {
            Ok(outcome) => return outcome,
            Err(error) => error,
        };
        // The pages of a head version that has been replaced are garbage, so their absence is no damage.
        let current = self.collector.heads.read_existing_head(self.get_requester(), key).await;
        if matches!(error, EngineError::Store(_)) || current.ok().is_none_or(|current| Some(current.etag) == version) {
            self.report_error(key, &error);
        }
        Outcome::default()
    }

    /// Keeps `version` at the newest version of the head that it works from.
    async fn collect_head(
        self,
        mut stored: StoredHead,
        is_awake_swept: bool,
        version: &mut Option<ETag>,
    ) -> Result<Outcome> {
        let config = &self.collector.config.gc;
        if stored.head.state == DiskState::Importing {
            if self.is_dry_run || !self.is_unchanged_for((&stored.key, &stored.etag), config.grace_period) {
                return Ok(Outcome::default());
            }
            let mut head = stored.head.clone();
            protocol::head::delete_disk(&mut head);
            if !self.swap_head(&mut stored, head).await? {
                return Ok(Outcome::default());
            }
        }
        if self.is_held(&stored).await? {
            if is_awake_swept {
                let (roots, mut inventory) =
                    futures::join!(self.load_roots(&stored.head), self.list_packs(stored.head.id));
                self.delete_objects(&roots?.extract_garbage(&stored.head, &mut inventory)).await?;
            }
            return Ok(Outcome::default());
        }

        let released = self.find_released_snapshots(&stored.head).await?;
        if !released.is_empty() {
            let mut head = stored.head.clone();
            protocol::head::drop_snapshots(&mut head, &released);
            if !self.swap_head(&mut stored, head).await? {
                return Ok(Outcome::default());
            }
        }
        for _ in 0..MAX_ROUND_COUNT {
            *version = Some(stored.etag.clone());
            let head = &stored.head;
            let (roots, mut inventory) = futures::join!(self.load_roots(head), self.list_packs(head.id));
            let roots = roots?;
            self.delete_objects(&roots.extract_garbage(head, &mut inventory)).await?;
            if head.state == DiskState::Deleted {
                return self.finalize_tombstone(stored).await;
            }

            // Until a merge that is due, much of what counts as live may have been overwritten. An unchanged fork keeps
            // sharing its runs.
            let is_merge_due = !get_own_runs(head.id, &head.manifest).is_empty()
                && MergePolicy::new(&self.collector.config.index).is_merge_due(&head.manifest.runs);
            // After a crash, the watermark is behind.
            let has_orphans = inventory.keys().any(|position| !roots.contains(*position));
            let victims =
                if is_merge_due { Vec::new() } else { choose_victims(self.collector, head, &roots, &inventory) };
            if victims.is_empty() && !is_merge_due && !has_orphans {
                let is_settled = head.snapshots.iter().all(|snapshot| snapshot.name.is_some());
                return Ok(Outcome { settled: is_settled.then_some(stored.etag), unpinned_parent: None });
            }
            if self.is_dry_run {
                self.estimate_compaction(&victims);
                break;
            }
            // A holder that did not sleep the disk may be alive, and maintenance would stop it from re-attaching.
            let is_released = head.watermark.epoch > head.epoch;
            let is_done = (is_released || self.is_unchanged_for((&stored.key, &stored.etag), config.reattach_timeout))
                && self.maintain_disk(&mut stored, victims, version).await?;
            if !is_done {
                break;
            }
        }
        Ok(Outcome::default())
    }

    async fn is_held(self, stored: &StoredHead) -> Result<bool> {
        let Some(holder) = &stored.head.holder else { return Ok(false) };
        self.charge_operations(1).await;
        match self.collector.descriptors.read_descriptor(Class::Gc, holder.log_id).await?.descriptor.state {
            LogState::Recovered(outcome) => Ok(outcome.damaged_disks.contains(&stored.key)),
            LogState::Active | LogState::Sealing => Ok(true),
        }
    }

    /// Replaces the head of a disk that nobody holds. Returns false if another swap preempted this one.
    async fn swap_head(self, stored: &mut StoredHead, mut head: Head) -> Result<bool> {
        protocol::head::clear_recovered_holder(&mut head);
        if self.is_dry_run {
            stored.head = head;
            return Ok(true);
        }
        self.charge_operations(PUT_COST).await;
        match self.collector.heads.swap_head(self.get_requester(), stored, head).await? {
            HeadWrite::Written(written) => *stored = written,
            HeadWrite::Conflict(_) => return Ok(false),
        }
        Ok(true)
    }

    /// Once a tombstone has no snapshot, releases its pin and reduces it to its final form.
    async fn finalize_tombstone(self, mut stored: StoredHead) -> Result<Outcome> {
        let head = stored.head.clone();
        if !head.snapshots.is_empty() {
            return Ok(Outcome::default());
        }
        // Pins that are still there were created too late to pass their confirmation.
        let mut pins = Vec::new();
        let add_pins = |objects: &[ListedObject]| {
            let own_objects = objects.iter().filter(|object| keys::parse_pin_key(&object.key).is_some());
            pins.extend(own_objects.map(|object| (object.key.clone(), object.size)));
        };
        self.list_objects(&keys::format_disk_pins_prefix(head.id), add_pins).await;
        if let Some(parent) = &head.parent {
            let pin = PinId { disk_id: parent.disk_id, snapshot_id: parent.snapshot_id, owner_id: head.id };
            pins.push((keys::format_pin_key(pin), 0));
        }
        self.delete_objects(&pins).await?;
        if !head.is_final_tombstone() {
            self.swap_head(&mut stored, Head::new_final_tombstone(head.id)).await?;
        }
        if !self.is_dry_run {
            self.charge_operations(if head.is_final_tombstone() { 2 } else { 2 + PUT_COST }).await;
            self.collector.heads.mark_final_tombstone(self.get_requester(), &stored.key).await?;
        }
        Ok(Outcome { settled: None, unpinned_parent: head.parent.map(|parent| parent.key) })
    }

    fn estimate_compaction(self, victims: &[Victim]) {
        self.update_reports(|report| {
            report.deleted_object_count += victims.len() as u64;
            report.deleted_bytes += victims.iter().map(|victim| victim.size).sum::<u64>();
            report.moved_bytes += victims.iter().map(|victim| victim.live_bytes).sum::<u64>();
        });
    }

    /// Merges the runs that are due, raises the watermark and empties `victims`. Returns false if it was preempted.
    async fn maintain_disk(
        self,
        stored: &mut StoredHead,
        victims: Vec<Victim>,
        version: &mut Option<ETag>,
    ) -> Result<bool> {
        let _permit = self.collector.state.sleeping_steps.acquire().await;
        if victims.is_empty() {
            return self.publish_rewrite(stored, Rewrite::default()).await;
        }
        let mut plan = self.plan_compaction(&stored.head, victims).await?;
        let (mut delay, mut evacuated_packs) = (Duration::ZERO, BTreeSet::new());
        while let Some(victims) = plan.take_step(self.collector.config.pack_size) {
            tokio::time::sleep(std::mem::replace(&mut delay, STEP_INTERVAL)).await;
            let live_bytes: u64 = victims.iter().map(|victim| victim.live_bytes).sum();
            self.charge_operations(victims.len() + (live_bytes / MOVED_BYTES_PER_OPERATION) as usize).await;
            let mut rewrite = self.prepare_rewrite(&stored.head.manifest, &victims).await?;
            // Releasing packs may take a merge of the whole manifest, so only the last step does it.
            evacuated_packs.append(&mut rewrite.evacuated_packs);
            if plan.is_empty() {
                rewrite.evacuated_packs.append(&mut evacuated_packs);
            }
            if !self.publish_rewrite(stored, rewrite).await? {
                return Ok(false);
            }
            *version = Some(stored.etag.clone());
            self.update_reports(|report| report.moved_bytes += live_bytes);
        }
        Ok(true)
    }

    /// A wake, a checkpoint and a sleep in one swap, so that the disk is never held and any other swap preempts it.
    async fn publish_rewrite(self, stored: &mut StoredHead, rewrite: Rewrite) -> Result<bool> {
        let (collector, requester, mut head) = (self.collector, self.get_requester(), stored.head.clone());
        let allocate_pack = || {
            let position =
                protocol::head::get_maintenance_position(&stored.head, collector.environment.generate_random());
            PackId { disk_id: stored.head.id, position }
        };

        let writer = PackWriter { packs: &collector.packs, requester, is_cached: false };
        let moved = move_fragments(writer, allocate_pack(), rewrite.fragments).await?;
        let base = Manifest::new(head.manifest.clone());
        let changes = select_unchanged(&collector.packs.pages, requester, &base, moved).await?;
        let mut sink = PackSink::new(writer, &allocate_pack);
        let mut manifest = update_manifest(&mut sink, &base.reference, &changes, &rewrite.evacuated_packs).await?;
        if let Some((_, history)) = &rewrite.history {
            manifest.history = Some(sink.append_payload(history));
        }
        if manifest != base.reference {
            self.charge_operations(2 * PUT_COST).await;
        }
        sink.finish().await;
        protocol::head::publish_maintenance(&mut head, manifest, collector.environment.generate_random());
        self.swap_head(stored, head).await
    }
}
