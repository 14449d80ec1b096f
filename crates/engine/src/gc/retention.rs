//! What ends with time: the retention of soft-deleted disks, snapshots with an expiry, and abandoned creations.
//!
//! No wall clock decides a purge or an expiry. Collectors measure for how long a head has been deleted with the same retention.

use std::collections::BTreeSet;
use std::time::Duration;

use wakedisk_format::{DiskState, Head, Snapshot};
use wakedisk_store::{Class, ETag};

use super::timers::hash_version;
use super::{DiskOutcome, GcContext, PUT_COST, Scope};
use crate::bucket::{ClaimOutcome, HeadStore, StoredHead};
use crate::error::Result;
use crate::protocol;
use crate::protocol::expiry::{ExpiryEdit, has_lifetime_passed};

impl GcContext<'_> {
    /// Returns what has to change in the snapshots of `head` that are due. A soft-deleted disk keeps all of its own.
    pub(super) async fn find_due_expiry(self, head: &Head) -> Option<ExpiryEdit> {
        let now = self.collector.environment.get_unix_time().as_secs();
        let is_due = |snapshot: &&Snapshot| snapshot.name.is_some() && snapshot.expires_at.is_some_and(|at| at <= now);
        let due_snapshots: Vec<_> = head.snapshots.iter().filter(is_due).collect();
        if head.state != DiskState::Live || due_snapshots.is_empty() {
            return None;
        }
        let clock = self.collector.queue.clock.get_reading().await.get_current_clock();
        let mut edit = ExpiryEdit { clock, expired_ids: BTreeSet::new(), unmeasured_ids: BTreeSet::new() };
        for snapshot in due_snapshots {
            // The clock stands still while no host collects by itself, so requested passes measure too.
            let version_hash = hash_version("snapshot", &ETag(snapshot.id.to_string()));
            let observed_age = self.collector.state.timers.observe_version(version_hash, Duration::ZERO);
            if has_lifetime_passed(snapshot, &edit.clock) || Some(observed_age) >= snapshot.get_lifetime() {
                edit.expired_ids.insert(snapshot.id);
                continue;
            }
            edit.unmeasured_ids.extend((snapshot.expiry_clock_id != Some(edit.clock.id)).then_some(snapshot.id));
            self.update_follow_up(|follow_up| follow_up.is_pending = true);
        }
        (!edit.expired_ids.is_empty() || !edit.unmeasured_ids.is_empty()).then_some(edit)
    }

    /// Cancels `stored` if it has been `Creating` and unchanged for the grace period. Commits a linked reservation at once.
    pub(super) async fn end_abandoned_creation(self, stored: &mut StoredHead) -> Result<()> {
        let (collector, requester) = (self.collector, self.get_requester());
        if stored.head.state != DiskState::Creating || self.is_dry_run {
            return Ok(());
        }
        let creation = &*stored;
        *stored = if self.is_abandoned(&HeadStore::format_key(&stored.key), &stored.etag) {
            self.charge_writes(PUT_COST).await;
            self.retry_after_gaps(|| collector.heads.end_creation(requester, creation)).await?
        } else if creation.head.get_undelete_source().is_some() {
            self.retry_after_gaps(|| collector.heads.commit_if_linked(requester, creation.clone())).await?
        } else {
            return Ok(());
        };
        Ok(())
    }

    /// Advances a head that is `SoftDeleted` or `Moved`. Returns whether its packs are to be collected: those of a
    /// tombstone, and of a retained disk that has inherited the packs of a purged one.
    pub(super) async fn expire_disk(self, stored: &mut StoredHead, outcome: &mut DiskOutcome) -> Result<bool> {
        // Rules `PurgeOnlyWithoutDestination` and `RetainMovedDisk`.
        if let Some(destination) = &stored.head.destination {
            // The head at `destination` is known to exist only once this one is `Moved`.
            outcome.owner = (stored.head.state == DiskState::Moved).then(|| destination.clone());
            return self.complete_move(stored).await.map(|()| false);
        }
        if self.has_retention_ended(stored) {
            let mut head = stored.head.clone();
            protocol::head::delete_disk(&mut head);
            return self.swap_head(stored, head).await;
        }
        Ok(!self.find_inherited_disks(&stored.head).await?.is_empty())
    }

    /// Returns whether `stored` has been unchanged for the `reattach_timeout` of this host, and for that of its last holder.
    pub(super) async fn has_reattach_timeout_passed(self, StoredHead { key, head, etag, .. }: &StoredHead) -> bool {
        let has_passed = |timeout| self.has_expired(&HeadStore::format_key(key), etag, timeout);
        if !has_passed(self.collector.config.gc.reattach_timeout) {
            return false;
        }
        let Some(last) = protocol::head::find_interrupted_attachment(head) else { return true };
        self.charge_operations(1).await;
        // The holder of a damaged descriptor re-attaches no disk.
        let stored = self.collector.descriptors.read_descriptor(Class::Gc, last.holder.log_id).await;
        has_passed(Duration::from_millis(stored.map_or(0, |stored| stored.descriptor.reattach_timeout_milliseconds)))
    }

    /// Maintenance swaps a retained head too, so its ETag would restart the timer. A head is soft-deleted only once, and a
    /// collector of release 0.4.0 that deducts time changes `retention_millis`.
    fn has_retention_ended(self, stored: &StoredHead) -> bool {
        let Head { id, deleted_at, retention_millis, .. } = stored.head;
        let version = ETag(format!("{id}-{deleted_at}-{retention_millis}"));
        self.has_expired(&HeadStore::format_key(&stored.key), &version, Duration::from_millis(retention_millis))
    }

    /// Cancels a claim that has made no progress for the grace period, or lets listings skip a redirect.
    /// A disk whose claim has an unknown outcome is retained like any other.
    async fn complete_move(self, stored: &StoredHead) -> Result<()> {
        let (collector, requester) = (self.collector, self.get_requester());
        if self.is_dry_run {
            return Ok(());
        }
        if stored.head.state == DiskState::Moved {
            // A release before 0.6.0 may have moved it.
            if let Some(destination) = stored.head.destination.as_ref().filter(|_| self.scope == Scope::Scan) {
                self.charge_writes(2).await;
                collector.heads.write_head_references(requester, stored, destination).await;
            }
            self.remove_index_entries(stored, false).await?;
        } else if self.is_abandoned(&HeadStore::format_key(&stored.key), &stored.etag) {
            self.charge_writes(2 * PUT_COST).await;
            let tombstone = Head::new_final_tombstone(collector.environment.generate_id());
            if let ClaimOutcome::Unknown = collector.heads.decide_claim(requester, stored, tombstone).await?
                && self.has_retention_ended(stored)
            {
                collector.heads.reduce_to_redirect(requester, stored).await?;
            }
            // The head's next version has a retention or a destination to follow.
            self.update_follow_up(|follow_up| follow_up.has_failed = true);
        }
        Ok(())
    }
}
