//! Lists and removes the entries of the disks that each host holds, has suspended or has lost in a takeover.

use futures::StreamExt;
use futures::future::join_all;
use wakedisk_format::keys::{HOLDER_ENTRIES_PREFIX, HolderEntry};
use wakedisk_format::{DiskName, Holder, LogId};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::{HeadIndex, list_entries};
use crate::bucket::{KeyGroup, Precondition, RetiredEntry};
use crate::pacing::gc_rate::GcPriority;

/// The entries that one request removes. Each is validated by a read of its head.
const MAX_REMOVAL_BATCH_SIZE: usize = 128;

impl HeadIndex {
    /// Returns the first entries of `host_name` whose disk names start with `name_prefix` and follow `after`, and whether
    /// more may follow them.
    pub async fn list_host_page(
        &self,
        requester: Requester,
        host_name: &str,
        name_prefix: &str,
        after: Option<&DiskName>,
    ) -> (Vec<HolderEntry>, bool) {
        let host_prefix = HolderEntry::format_host_prefix(host_name);
        let start = (&*format!("{host_prefix}{name_prefix}"), after.map(|name| format!("{host_prefix}{name}/~")));
        list_entries(&self.store, requester, start, MAX_KEYS_PER_REQUEST, HolderEntry::parse_key).await
    }

    /// Returns the first entries after `after`, of `host_name` or else of all hosts, and whether more may follow them.
    pub async fn list_holder_page(
        &self,
        requester: Requester,
        host_name: Option<&str>,
        after: Option<&HolderEntry>,
    ) -> (Vec<HolderEntry>, bool) {
        let prefix = host_name.map_or(HOLDER_ENTRIES_PREFIX.to_owned(), HolderEntry::format_host_prefix);
        let start = (prefix.as_str(), after.map(HolderEntry::format_key));
        list_entries(&self.store, requester, start, MAX_KEYS_PER_REQUEST, HolderEntry::parse_key).await
    }

    /// Returns whether the disk `name` has an entry with the host and the log of `holder`.
    pub async fn has_holder_entry(&self, requester: Requester, holder: &Holder, name: &DiskName) -> bool {
        let prefix = format!("{}{name}/{}", HolderEntry::format_host_prefix(&holder.host_name), holder.log_id);
        !list_entries(&self.store, requester, (&prefix, None), 1, HolderEntry::parse_key).await.0.is_empty()
    }

    /// Removes each of `entries` unless one of its heads names its log, and returns the others. With `recovered_log_id`,
    /// all are of that log, which the caller has found recovered: rule `RemoveOnlyRecoveredEntry`.
    pub async fn remove_holder_entries(
        &self,
        entries: Vec<RetiredEntry>,
        recovered_log_id: Option<LogId>,
    ) -> Vec<RetiredEntry> {
        let build_group = |RetiredEntry { entry, disk_keys }: &RetiredEntry| {
            let preconditions = disk_keys.iter().map(|key| Precondition::require_unrelated_head(key, entry.log_id));
            let log_precondition = recovered_log_id.map(Precondition::require_recovered_log);
            ([entry.format_key()], Vec::from_iter(preconditions.chain(log_precondition)))
        };
        let groups = Vec::from_iter(entries.iter().map(build_group));
        let groups = Vec::from_iter(groups.iter().map(|(keys, preconditions)| KeyGroup { keys, preconditions }));
        let (mut batches, mut results) =
            (self.deleter.admit_batches(GcPriority::Sleeping, groups.len()).boxed(), Vec::new());
        while let Some(batch) = batches.next().await {
            let chunks = groups[batch].chunks(MAX_REMOVAL_BATCH_SIZE);
            let deletions = chunks.map(|chunk| self.deleter.try_delete_groups(Class::Gc.into(), chunk));
            results.extend(join_all(deletions).await.into_iter().flatten());
        }
        entries.into_iter().zip(results).filter(|(_, result)| result.is_err()).map(|(entry, _)| entry).collect()
    }
}
