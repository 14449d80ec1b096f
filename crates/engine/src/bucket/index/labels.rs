//! The index of labels: the entries that a head needs, their listing and their removal.

use std::collections::BTreeSet;

use wakedisk_format::keys::LabelEntry;
use wakedisk_format::{DiskKey, DiskName, Head, Labels};
use wakedisk_store::{MAX_KEYS_PER_REQUEST, Requester};

use super::{HeadIndex, NamePage, list_entries};
use crate::bucket::{DeleteError, KeyGroup, StoredHead};
use crate::error::Result;
use crate::pacing::gc_rate::GcPriority;

pub(super) fn build_label_entries(key: &DiskKey, labels: &Labels, label_version: u64) -> BTreeSet<LabelEntry> {
    let hashes = labels.iter().map(|(key, value)| LabelEntry::hash_label(key, value));
    hashes.map(|label_hash| LabelEntry { label_hash, disk_key: key.clone(), label_version }).collect()
}

/// Returns the entries that the version `head` at `key` needs.
pub(super) fn get_label_entries(key: &DiskKey, head: &Head) -> BTreeSet<LabelEntry> {
    if head.state.is_name_free() { BTreeSet::new() } else { build_label_entries(key, &head.labels, head.label_version) }
}

impl HeadIndex {
    /// Returns the first disks after the name `after` that start with `name_prefix` and may have the label with `label_hash`.
    pub async fn list_label_page(
        &self,
        requester: Requester,
        label_hash: u64,
        name_prefix: &str,
        after: Option<&DiskName>,
    ) -> NamePage {
        let label_prefix = LabelEntry::format_label_prefix(label_hash);
        let start = (&*format!("{label_prefix}{name_prefix}"), after.map(|name| format!("{label_prefix}{name}/~")));
        let (entries, is_truncated) =
            list_entries(&self.store, requester, start, MAX_KEYS_PER_REQUEST, LabelEntry::parse_key).await;
        NamePage::new(entries.into_iter().map(|entry| entry.disk_key.name).collect(), is_truncated)
    }

    /// Returns the entries that `stored` needs and lacks.
    pub(super) async fn find_missing_label_entries(
        &self,
        requester: Requester,
        stored: &StoredHead,
    ) -> Vec<LabelEntry> {
        let select_missing = async |entry: LabelEntry| {
            self.store.get(requester, &entry.format_key(), None).await.is_none().then_some(entry)
        };
        let entries = get_label_entries(&stored.key, &stored.head).into_iter();
        futures::future::join_all(entries.map(&select_missing)).await.into_iter().flatten().collect()
    }

    /// Removes those of `entries`, which are of one head, that no version of it can need. Rule `RemoveOnlyPassedVersion`.
    pub async fn remove_label_entries(&self, requester: Requester, entries: &[LabelEntry]) -> Result<()> {
        let Some(LabelEntry { disk_key, .. }) = entries.first() else { return Ok(()) };
        let stored = self.heads.read_existing_head(requester, disk_key).await?;
        let needed_entries = get_label_entries(disk_key, &stored.head);
        let is_obsolete = |entry: &&LabelEntry| {
            // Rule `KeepUnversionedEntries`: release 0.4.0 can return a head to version 0.
            let is_passed =
                entry.label_version <= stored.head.swap_count && (entry.label_version > 0 || self.is_complete());
            entry.disk_key == *disk_key
                && (stored.head.state.is_name_free() || is_passed && !needed_entries.contains(entry))
        };
        let keys = Vec::from_iter(entries.iter().filter(is_obsolete).map(LabelEntry::format_key));
        let group = KeyGroup { keys: &keys, preconditions: &[stored.to_precondition()] };
        self.deleter
            .try_delete_keys(requester, GcPriority::Sleeping, group)
            .await
            .map_err(DeleteError::into_engine_error)
    }
}
