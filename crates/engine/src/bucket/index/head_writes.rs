//! The entries that must precede a version of a head. [`crate::bucket::HeadStore`] calls this for every write.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use wakedisk_format::keys::{IndexKind, LabelEntry, TenantIndex, format_head_reference_keys};
use wakedisk_format::{DiskId, DiskKey, DiskState, Head, Labels, TenantName};
use wakedisk_store::Requester;

use super::labels::{build_label_entries, get_label_entries};
use crate::bucket::{IndexWriter, StoredHead};

/// Returns the index that must have the entry of `head`. A reservation has none in the round trip after its creation.
pub(super) fn get_required_index(head: &Head) -> Option<IndexKind> {
    match head.state {
        DiskState::Live | DiskState::Creating => Some(IndexKind::Live),
        DiskState::Moved => None,
        DiskState::SoftDeleted | DiskState::Deleted => (!head.is_final_tombstone()).then_some(IndexKind::Deleted),
    }
}

/// A head that no longer needs the entry in its tenant's index never needs it again.
pub(super) fn needs_tenant_entry(head: &Head) -> bool {
    !matches!(head.state, DiskState::Deleted | DiskState::Moved)
}

pub(super) fn format_tenant_entry_key(key: &DiskKey, head: &Head) -> Option<String> {
    head.get_tenant_name().map(|tenant| TenantIndex(tenant).format_entry_key(key))
}

/// Returns the references that must precede the link of `stored`, if it is the reservation of an undelete.
fn list_head_references(StoredHead { key, head, .. }: &StoredHead) -> Vec<String> {
    head.get_undelete_source().into_iter().flat_map(|source| format_head_reference_keys(head.id, source, key)).collect()
}

/// Returns the disk id in the body of `object_key`, which is an entry of `stored` in any index but `deleted/`.
fn get_entry_id(stored: &StoredHead, object_key: &str) -> Option<DiskId> {
    object_key.starts_with(IndexKind::Live.get_prefix()).then_some(stored.head.id)
}

impl IndexWriter {
    fn start_entry_write(self: &Arc<Self>, requester: Requester, stored: &mut StoredHead, object_key: String) {
        let write = self.start_write(requester, object_key.clone(), get_entry_id(stored, &object_key), true);
        stored.entry_writes.insert(object_key, write);
    }

    /// Returns once `object_keys`, which are entries of `stored`, are written.
    async fn ensure_entries(
        &self,
        requester: Requester,
        stored: &StoredHead,
        object_keys: impl Iterator<Item = String>,
    ) {
        let ensure_entry = async |object_key: String| match stored.entry_writes.get(&object_key) {
            Some(write) => write.clone().await,
            None => self.write_head_entry(requester, &object_key, get_entry_id(stored, &object_key), false).await,
        };
        join_all(object_keys.map(&ensure_entry)).await;
    }

    /// Adds the entry of `stored`, which has just been created. A reservation only has to await it before its commit.
    pub async fn record_creation(self: &Arc<Self>, requester: Requester, stored: &mut StoredHead) {
        if stored.head.state == DiskState::Creating {
            self.start_entry_write(requester, stored, IndexKind::Live.format_entry_key(&stored.key));
            self.start_tenant_entry(requester, stored, stored.head.get_tenant_name().cloned().as_ref());
            list_head_references(stored).into_iter().for_each(|key| self.start_entry_write(requester, stored, key));
            // GC finds the packs of an abandoned import through its entry.
            if stored.head.reservation.is_none() {
                self.ensure_live_entries(requester, stored).await;
            }
        }
    }

    /// Starts writing the entries that the next swap of `reservation` needs to set `labels`.
    pub fn prepare_labels(self: &Arc<Self>, requester: Requester, reservation: &mut StoredHead, labels: &Labels) {
        for entry in build_label_entries(&reservation.key, labels, reservation.head.swap_count + 1) {
            self.start_entry_write(requester, reservation, entry.format_key());
        }
    }

    /// Starts writing the entry that the commit of `reservation` as a disk of `tenant` needs.
    pub fn start_tenant_entry(
        self: &Arc<Self>,
        requester: Requester,
        reservation: &mut StoredHead,
        tenant: Option<&TenantName>,
    ) {
        if let Some(tenant) = tenant {
            self.start_entry_write(requester, reservation, TenantIndex(tenant).format_entry_key(&reservation.key));
        }
    }

    /// Returns once the indexes of live heads, of labels and of its tenant have `stored`, and an undelete has its references.
    pub async fn ensure_live_entries(&self, requester: Requester, stored: &StoredHead) {
        let label_entries = get_label_entries(&stored.key, &stored.head);
        let object_keys =
            label_entries.iter().map(LabelEntry::format_key).chain(format_tenant_entry_key(&stored.key, &stored.head));
        let object_keys = object_keys.chain(list_head_references(stored));
        self.ensure_entries(requester, stored, object_keys.chain([IndexKind::Live.format_entry_key(&stored.key)]))
            .await;
    }

    /// Returns once the indexes have the entries that `head` needs to replace `current`. Rules `IndexBeforeCommit`,
    /// `IndexBeforeLabel` and `IndexBeforeDelete`.
    pub async fn prepare_swap(&self, requester: Requester, current: &StoredHead, head: &Head) {
        let (key, previous) = (&current.key, &current.head);
        // A host of release 0.4.0 that starts after the finalization writes no entries.
        let is_unindexed = !current.is_format_5 && self.gate.has_format_5();
        if !head.state.is_name_free() {
            let is_commit = (previous.state, head.state) == (DiskState::Creating, DiskState::Live);
            let live_key = (is_unindexed || is_commit).then(|| IndexKind::Live.format_entry_key(key));
            let tenant_key = live_key.as_ref().and_then(|_| format_tenant_entry_key(key, head));
            let is_relabelled = is_unindexed || head.label_version != previous.label_version;
            let label_entries = if is_relabelled { get_label_entries(key, head) } else { BTreeSet::new() };
            let object_keys = label_entries.iter().map(LabelEntry::format_key).chain(live_key).chain(tenant_key);
            return self.ensure_entries(requester, current, object_keys).await;
        }
        // GC removes the entry of a tombstone that has a successor and no packs.
        let is_released = previous.successor.is_some() && head.successor.is_none();
        let write_deleted_entry = async {
            if is_unindexed || is_released || !previous.state.is_name_free() {
                self.write_entry(requester, IndexKind::Deleted, &current.key, Some(previous.id)).await;
            }
        };
        // Otherwise those PUTs could arrive after GC has removed the entries.
        futures::join!(write_deleted_entry, join_all(current.entry_writes.values().cloned()));
    }
}

impl StoredHead {
    /// Returns the label entries that may be obsolete once an attempt to replace this version by `head` has left `result`.
    pub(in crate::bucket) fn find_unused_label_entries(&self, head: &Head, result: &Head) -> Vec<LabelEntry> {
        let mut entries = &get_label_entries(&self.key, &self.head) | &get_label_entries(&self.key, head);
        entries.extend(self.entry_writes.keys().filter_map(|object_key| LabelEntry::parse_key(object_key)));
        Vec::from_iter(&entries - &get_label_entries(&self.key, result))
    }
}
