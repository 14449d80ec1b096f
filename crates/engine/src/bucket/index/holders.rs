//! Lists and removes the entries of the disks that each host holds, has suspended or has lost in a takeover.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use wakedisk_format::keys::{HOLDER_ENTRIES_PREFIX, HolderEntry};
use wakedisk_format::{DiskName, Holder, LogId};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::holder_batches::LIST_COPY_COUNT;
use super::{HeadIndex, NamePage, list_entries};
use crate::bucket::{KeyGroup, Precondition, RetiredEntry, compare_names};
use crate::error::Result;
use crate::pacing::gc_rate::GcPriority;
use crate::util::race::race_copies;

/// The entries that one request removes. Each is validated by a read of its head.
const MAX_REMOVAL_BATCH_SIZE: usize = 128;
/// The keys that all hosts together contribute to a page, whose end is that of the host with the lowest names.
const HELD_KEYS_PER_PAGE: usize = 4000;
const MIN_HELD_KEYS_PER_HOST: usize = 32;
const LISTS_PER_HOST_PAGE: usize = 2;

/// Returns the disks of `entries` that start with `name_prefix` and follow `after`.
fn select_names(entries: Vec<HolderEntry>, name_prefix: &str, after: Option<&DiskName>) -> NamePage {
    let is_selected = |name: &DiskName| {
        name.as_str().starts_with(name_prefix) && after.is_none_or(|after| compare_names(name, after).is_gt())
    };
    let mut names = Vec::from_iter(entries.into_iter().map(|entry| entry.disk_name).filter(is_selected));
    names.sort_by(compare_names);
    NamePage::new(names, false)
}

impl HeadIndex {
    /// Returns the first disks after the name `after` that start with `name_prefix` and that `host_name` has an entry for,
    /// and the logs of those entries. Fails if a batch is unreadable.
    pub async fn list_host_names(
        &self,
        requester: Requester,
        host_name: &str,
        name_prefix: &str,
        after: Option<&DiskName>,
    ) -> Result<(NamePage, BTreeSet<LogId>)> {
        let batched = self.list_batched_entries(requester, Some(host_name)).await?;
        let (mut entries, mut is_truncated) = (Vec::<HolderEntry>::new(), false);
        for _ in 0..LISTS_PER_HOST_PAGE {
            let start = entries.last().map(|entry| &entry.disk_name).or(after);
            let list_page = || self.list_host_page(requester, host_name, name_prefix, start, MAX_KEYS_PER_REQUEST);
            let page;
            (page, is_truncated) = race_copies(LIST_COPY_COUNT, list_page).await;
            entries.extend(page);
            if !is_truncated {
                break;
            }
        }
        let log_ids = entries.iter().chain(&batched).map(|entry| entry.log_id).collect();
        let listed = NamePage::new(entries.into_iter().map(|entry| entry.disk_name).collect(), is_truncated);
        Ok((NamePage::unite(vec![listed, select_names(batched, name_prefix, after)]), log_ids))
    }

    /// Returns the first entries of `host_name` whose disk names start with `name_prefix` and follow `after`, and whether
    /// more may follow them.
    async fn list_host_page(
        &self,
        requester: Requester,
        host_name: &str,
        name_prefix: &str,
        after: Option<&DiskName>,
        limit: usize,
    ) -> (Vec<HolderEntry>, bool) {
        let host_prefix = HolderEntry::format_host_prefix(host_name);
        let start = (&*format!("{host_prefix}{name_prefix}"), after.map(|name| format!("{host_prefix}{name}/~")));
        list_entries(&self.store, requester, start, limit, HolderEntry::parse_key).await
    }

    /// Returns the first disks after the name `after` that start with `name_prefix`, and that any host has an entry for.
    /// `list_probable_hosts` only lets the hosts be listed concurrently: the keys between theirs are searched for others.
    pub async fn list_held_names(
        &self,
        requester: Requester,
        name_prefix: &str,
        after: Option<&DiskName>,
        list_probable_hosts: impl Future<Output = Vec<String>>,
    ) -> Result<NamePage> {
        let (mut host_names, batched) = futures::join!(list_probable_hosts, self.list_batched_entries(requester, None));
        let batched = select_names(batched?, name_prefix, after);
        host_names.sort_by_cached_key(|host_name| HolderEntry::format_host_prefix(host_name));
        host_names.dedup();
        let limit = (HELD_KEYS_PER_PAGE / host_names.len().max(1)).max(MIN_HELD_KEYS_PER_HOST);
        let list_host = async |host_name: &str| {
            let (entries, is_truncated) = self.list_host_page(requester, host_name, name_prefix, after, limit).await;
            NamePage::new(entries.into_iter().map(|entry| entry.disk_name).collect(), is_truncated)
        };
        let list_other_hosts = async |index: usize| {
            let (previous, next) =
                (index.checked_sub(1).map(|index| host_names[index].as_str()), host_names.get(index));
            let other_names = self.find_hosts_between(requester, previous, next.map(String::as_str)).await;
            join_all(other_names.iter().map(|host_name| list_host(host_name))).await
        };
        let (pages, other_pages) = futures::join!(
            join_all(host_names.iter().map(|host_name| list_host(host_name))),
            join_all((0..=host_names.len()).map(&list_other_hosts))
        );
        Ok(NamePage::unite(pages.into_iter().chain(other_pages.into_iter().flatten()).chain([batched]).collect()))
    }

    /// Returns the hosts that have an entry, between the exclusive bounds `start` and `end`. Each takes at most one LIST.
    async fn find_hosts_between(&self, requester: Requester, start: Option<&str>, end: Option<&str>) -> Vec<String> {
        let (mut host_names, end_prefix) = (Vec::<String>::new(), end.map(HolderEntry::format_host_prefix));
        let is_inside = |host_name: &String| {
            end_prefix.as_ref().is_none_or(|end| HolderEntry::format_host_prefix(host_name) < *end)
        };
        loop {
            let last_name = host_names.last().map(String::as_str).or(start);
            let position =
                (HOLDER_ENTRIES_PREFIX, last_name.map(|host_name| HolderEntry::format_host_prefix(host_name) + "~"));
            let limit = if host_names.is_empty() { 1 } else { MAX_KEYS_PER_REQUEST };
            let (entries, is_truncated) =
                list_entries(&self.store, requester, position, limit, HolderEntry::parse_key).await;
            let is_last = !is_truncated || entries.last().is_none_or(|entry| !is_inside(&entry.host_name));
            host_names.extend(entries.into_iter().map(|entry| entry.host_name).filter(is_inside));
            host_names.dedup();
            if is_last {
                return host_names;
            }
        }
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
        let is_listed = async || {
            !list_entries(&self.store, requester, (&prefix, None), 1, HolderEntry::parse_key).await.0.is_empty()
        };
        let is_batched = async {
            let entries = self.list_batched_entries(requester, Some(&holder.host_name)).await.unwrap_or_default();
            entries.iter().any(|entry| (&entry.disk_name, entry.log_id) == (name, holder.log_id))
        };
        // Rule `ListBatchesFirst`.
        is_listed().await || is_batched.await || is_listed().await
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
