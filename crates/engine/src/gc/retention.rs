//! What ends with time: the retention of soft-deleted disks, snapshots with an expiry, and abandoned creations.
//!
//! No wall clock decides a purge. Collectors measure for how long a head has been deleted with the same retention.

use std::time::Duration;

use wakedisk_format::{DiskState, Head};
use wakedisk_store::ETag;

use super::{DiskOutcome, GcContext, PUT_COST};
use crate::bucket::{ClaimOutcome, HeadStore, StoredHead};
use crate::error::Result;
use crate::protocol;

impl GcContext<'_> {
    /// Returns the current Unix second if a snapshot of `head` has expired. A soft-deleted disk keeps all of its own.
    pub(super) fn find_due_expiry(self, head: &Head) -> Option<u64> {
        let now = self.collector.environment.get_unix_time().as_secs();
        let is_due = protocol::head::find_next_expiry(head).is_some_and(|expires_at| expires_at <= now);
        (is_due && head.state == DiskState::Live).then_some(now)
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
