//! Checks the entries of many heads in the indexes of labels and tenants, by LISTs where those are cheaper than GETs.

use std::collections::BTreeMap;

use futures::{FutureExt, StreamExt, stream};
use wakedisk_format::DiskKey;
use wakedisk_format::keys::{LabelEntry, TenantIndex};
use wakedisk_store::{MAX_KEYS_PER_REQUEST, Requester};

use super::HeadIndex;
use super::head_writes::needs_tenant_entry;
use super::labels::get_label_entries;
use crate::bucket::{MIN_HEADS_PER_LIST, StoredHead};

const CONCURRENT_REQUEST_COUNT: usize = 512;
/// A LIST asks for this many keys for each expected one, since those of other heads lie between them.
const LISTED_KEYS_PER_ENTRY: usize = 4;

/// The object key of an entry, and its head.
type ExpectedEntry = (String, DiskKey);

/// The entries that some heads need.
#[derive(Default)]
pub(crate) struct AttributeEntries {
    /// By the prefix of a label or a tenant.
    entries: BTreeMap<String, Vec<ExpectedEntry>>,
    entry_count: usize,
}

impl AttributeEntries {
    pub fn add_head(&mut self, StoredHead { key, head, .. }: &StoredHead) {
        let labels = get_label_entries(key, head).into_iter();
        let labels = labels.map(|entry| (LabelEntry::format_label_prefix(entry.label_hash), entry.format_key()));
        let tenant = head.get_tenant_name().filter(|_| needs_tenant_entry(head)).map(TenantIndex);
        for (prefix, object_key) in labels.chain(tenant.map(|index| (index.get_prefix(), index.format_entry_key(key))))
        {
            self.entries.entry(prefix).or_default().push((object_key, key.clone()));
            self.entry_count += 1;
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }
}

impl HeadIndex {
    /// Returns the heads of those of `expected` that are absent. They may have changed since, and no longer need them.
    pub async fn find_absent_entries(&self, requester: Requester, expected: AttributeEntries) -> Vec<DiskKey> {
        let listings = stream::iter(expected.entries).map(|group| self.select_unlisted_entries(requester, group));
        let unlisted = listings.buffer_unordered(CONCURRENT_REQUEST_COUNT).concat().boxed().await;
        let select_absent = |(object_key, key): ExpectedEntry| async move {
            self.store.get(requester, &object_key, None).await.is_none().then_some(key)
        };
        let reads = stream::iter(unlisted).map(select_absent).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        reads.filter_map(std::future::ready).collect().boxed().await
    }

    /// Returns those of `entries` that LISTs of `prefix` do not show. It stops at a LIST that covers too few of them.
    async fn select_unlisted_entries(
        &self,
        requester: Requester,
        (prefix, mut entries): (String, Vec<ExpectedEntry>),
    ) -> Vec<ExpectedEntry> {
        entries.sort_unstable();
        let (mut remaining, mut unlisted, mut covered_count) = (&entries[..], Vec::new(), entries.len());
        while remaining.len().min(covered_count) >= MIN_HEADS_PER_LIST {
            let (first_key, limit) =
                (&remaining[0].0, MAX_KEYS_PER_REQUEST.min(LISTED_KEYS_PER_ENTRY * remaining.len()));
            let page = self.store.list_page(requester, &prefix, Some(&first_key[..first_key.len() - 1]), limit).await;
            let end_key = page.objects.last().filter(|_| page.is_truncated).map(|object| &object.key);
            covered_count = remaining.partition_point(|(object_key, _)| end_key.is_none_or(|end| object_key <= end));
            let is_unlisted = |(object_key, _): &&ExpectedEntry| {
                page.objects.binary_search_by(|object| object.key.cmp(object_key)).is_err()
            };
            unlisted.extend(remaining[..covered_count].iter().filter(is_unlisted).cloned());
            remaining = &remaining[covered_count..];
        }
        unlisted.extend_from_slice(remaining);
        unlisted
    }
}
