//! The entries that must precede a version of a head. [`crate::bucket::HeadStore`] calls this for every write.

use std::sync::Arc;

use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskState, Head};
use wakedisk_store::Requester;

use crate::bucket::{FormatStage, IndexWriter, StoredHead};

/// Returns the index that must have the entry of `head`. A reservation has none in the round trip after its creation.
pub(super) fn get_required_index(head: &Head) -> Option<IndexKind> {
    match head.state {
        DiskState::Live | DiskState::Creating => Some(IndexKind::Live),
        DiskState::Moved => None,
        DiskState::SoftDeleted | DiskState::Deleted => (!head.is_final_tombstone()).then_some(IndexKind::Deleted),
    }
}

impl IndexWriter {
    /// Adds the entry of `stored`, which has just been created. A reservation only has to await it before its commit.
    pub async fn record_creation(self: &Arc<Self>, requester: Requester, stored: &mut StoredHead) {
        if stored.head.state == DiskState::Creating {
            stored.entry_write = Some(self.start_write(requester, IndexKind::Live.format_entry_key(&stored.key), true));
            // GC finds the packs of an abandoned import through its entry.
            if stored.head.reservation.is_none() {
                self.ensure_live_entry(requester, stored).await;
            }
        }
    }

    /// Returns once the index of live heads has `stored`.
    pub async fn ensure_live_entry(&self, requester: Requester, stored: &StoredHead) {
        match &stored.entry_write {
            Some(write) => write.clone().await,
            None => self.write_entry(requester, IndexKind::Live, &stored.key).await,
        }
    }

    /// Returns once the indexes have the entries that `head` needs to replace `current`. Rules `IndexBeforeCommit` and
    /// `IndexBeforeDelete`.
    pub async fn prepare_swap(&self, requester: Requester, current: &StoredHead, head: &Head) {
        let previous = &current.head;
        // A host of release 0.4.0 that starts after the finalization writes no entries.
        let is_unindexed = !current.is_format_5 && self.gate.get_known_stage() == FormatStage::Finalized;
        if !head.state.is_name_free() {
            if is_unindexed || (previous.state, head.state) == (DiskState::Creating, DiskState::Live) {
                self.ensure_live_entry(requester, current).await;
            }
            return;
        }
        // GC removes the entry of a tombstone that has a successor and no packs.
        let is_released = previous.successor.is_some() && head.successor.is_none();
        let write_deleted_entry = async {
            if is_unindexed || is_released || !previous.state.is_name_free() {
                self.write_entry(requester, IndexKind::Deleted, &current.key).await;
            }
        };
        // Otherwise that PUT could arrive after GC has removed the entries.
        let finish_live_entry = futures::future::OptionFuture::from(current.entry_write.clone());
        futures::join!(write_deleted_entry, finish_live_entry);
    }
}
