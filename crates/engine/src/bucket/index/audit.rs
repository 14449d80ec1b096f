//! Compares the indexes with the heads themselves, and rebuilds them.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::{OptionFuture, join_all};
use wakedisk_format::keys::{
    HOLDER_ENTRIES_PREFIX, IndexKind, LABEL_ENTRIES_PREFIX, LabelEntry, TENANT_ENTRIES_PREFIX,
};
use wakedisk_format::{DiskKey, DiskName, DiskState, TenantName};
use wakedisk_store::{MAX_KEYS_PER_REQUEST, Requester};

use super::HeadIndex;
use super::head_writes::{format_tenant_entry_key, get_required_index, needs_tenant_entry};
use crate::bucket::{DeleteError, DescriptorStore, IndexPage, KeyRange, StoredHead, compare_keys};
use crate::error::Result;
use crate::protocol::head::get_responsible_holder;

/// What the listings of the heads and of both indexes show at one key.
#[derive(Debug, Clone)]
pub(crate) struct AuditedKey {
    pub key: DiskKey,
    /// False if no head was listed, or one that is known to need no entry.
    pub is_unfinished: bool,
    pub listed_indexes: Vec<IndexKind>,
    /// The next listed incarnation of the name. It is not known for the last key of a page.
    pub next_key: Option<DiskKey>,
}

impl AuditedKey {
    pub fn needs_read(&self) -> bool {
        self.is_unfinished || !self.listed_indexes.is_empty()
    }
}

impl HeadIndex {
    /// Returns the first keys in `range` that have an entry, or with `are_heads_listed` a head, also as a page.
    pub async fn list_audit_page(
        &self,
        requester: Requester,
        range: &KeyRange,
        are_heads_listed: bool,
    ) -> (Vec<AuditedKey>, IndexPage) {
        let list_index = |kind| self.list_entry_page(requester, kind, range, MAX_KEYS_PER_REQUEST);
        let ((heads, heads_end), live, deleted) = futures::join!(
            OptionFuture::from(are_heads_listed.then(|| self.heads.list_range(requester, range)))
                .map(Option::unwrap_or_default),
            list_index(IndexKind::Live),
            list_index(IndexKind::Deleted)
        );
        let next_after = [heads_end, live.next_after, deleted.next_after].into_iter().flatten().min_by(compare_keys);
        let mut rows = BTreeMap::new();
        let create_row = |key: &DiskKey| AuditedKey {
            key: key.clone(),
            is_unfinished: false,
            listed_indexes: Vec::new(),
            next_key: None,
        };
        for listed in heads {
            rows.insert(
                listed.key.clone(),
                AuditedKey { is_unfinished: !listed.is_final_tombstone, ..create_row(&listed.key) },
            );
        }
        let head_keys = Vec::from_iter(rows.keys().cloned());
        for (row, next_key) in rows.values_mut().zip(head_keys.into_iter().skip(1)) {
            row.next_key = Some(next_key).filter(|next_key| next_key.name == row.key.name);
        }
        for (kind, keys) in [(IndexKind::Live, live.keys), (IndexKind::Deleted, deleted.keys)] {
            keys.into_iter().for_each(|key| rows.entry(key).or_insert_with_key(create_row).listed_indexes.push(kind));
        }
        let mut rows = Vec::from_iter(rows.into_values());
        rows.retain(|row| next_after.as_ref().is_none_or(|end| compare_keys(&row.key, end).is_le()));
        rows.sort_by(|left, right| compare_keys(&left.key, &right.key));
        let keys = rows.iter().map(|row| row.key.clone()).collect();
        (rows, IndexPage { keys, next_after })
    }

    /// Returns the incarnations of `name` that have an entry and no head.
    pub async fn list_lost_heads(&self, requester: Requester, name: &DiskName) -> BTreeSet<DiskKey> {
        let mut lost_keys = BTreeSet::new();
        for kind in [IndexKind::Live, IndexKind::Deleted] {
            let mut next_range = Some(KeyRange::from_prefix(&format!("{name}/")));
            while let Some(range) = next_range {
                let page = self.list_entry_page(requester, kind, &range, MAX_KEYS_PER_REQUEST).await;
                let heads = join_all(page.keys.iter().map(|key| self.heads.read_head(requester, key))).await;
                lost_keys
                    .extend(page.keys.into_iter().zip(heads).filter(|(_, head)| *head == Ok(None)).map(|(key, _)| key));
                next_range = page.next_after.map(|after| range.with_after(after));
            }
        }
        lost_keys
    }

    /// Writes the entries of `stored` that `row` lacks, and removes those of a finished head. `None` is a damaged head,
    /// which gets an entry so that listings report it.
    pub async fn rebuild_entries(&self, requester: Requester, row: &AuditedKey, stored: Option<&StoredHead>) {
        let writer = &self.heads.index_writer;
        let Some(stored) = stored else {
            if row.listed_indexes.is_empty() {
                writer.write_entry(requester, IndexKind::Live, &row.key, None).await;
            }
            return;
        };
        let write_head_entry = async {
            match get_required_index(&stored.head) {
                Some(kind) if !row.listed_indexes.contains(&kind) => {
                    writer.write_entry(requester, kind, &row.key, Some(stored.head.id)).await
                }
                // The entries only cost listings a read, so a failed removal is left to GC.
                None if !row.listed_indexes.is_empty() => {
                    drop(self.remove_entries(requester, stored, stored.head.get_tenant_name(), false).await)
                }
                _ => {}
            }
        };
        let write_holder_entry = async {
            if let Some(holder) = get_responsible_holder(&stored.head)
                && !self.has_holder_entry(requester, holder, &row.key.name).await
            {
                writer.write_holder_entry(requester, holder, &row.key.name).await;
            }
        };
        let write_label_entry =
            async |entry: LabelEntry| writer.write_object(requester, &entry.format_key(), false).await;
        let write_label_entries = async {
            join_all(self.find_missing_label_entries(requester, stored).await.into_iter().map(&write_label_entry))
                .await;
        };
        let write_tenant_entry = async {
            if let Some(object_key) = self.find_missing_tenant_entry(requester, stored).await {
                writer.write_object(requester, &object_key, false).await;
            }
        };
        futures::join!(write_head_entry, write_holder_entry, write_label_entries, write_tenant_entry);
    }

    /// Returns the key of the entry in its tenant's index that `stored` needs and lacks.
    async fn find_missing_tenant_entry(&self, requester: Requester, stored: &StoredHead) -> Option<String> {
        let object_key =
            format_tenant_entry_key(&stored.key, &stored.head).filter(|_| needs_tenant_entry(&stored.head))?;
        self.store.get(requester, &object_key, None).await.is_none().then_some(object_key)
    }

    /// Removes the entry of the head at `key` from the index of `tenant`, if a late PUT has created it again.
    pub async fn remove_tenant_entry(&self, requester: Requester, tenant: &TenantName, key: &DiskKey) -> Result<()> {
        let stored = self.heads.read_existing_head(requester, key).await?;
        if needs_tenant_entry(&stored.head) {
            return Ok(());
        }
        self.remove_entries(requester, &stored, Some(tenant), false).await.map_err(DeleteError::into_engine_error)
    }

    /// Returns the prefix of an index that lacks an entry of `stored`, which the caller has read after `row`. That is no
    /// problem if the head has changed since. It omits the indexes of labels and tenants unless `are_attributes_checked`.
    pub async fn find_missing_entry(
        &self,
        requester: Requester,
        row: &AuditedKey,
        stored: &StoredHead,
        descriptors: &DescriptorStore,
        are_attributes_checked: bool,
    ) -> Option<&'static str> {
        let is_optional = stored.head.state == DiskState::Creating || stored.head.successor.is_some();
        if let Some(kind) =
            get_required_index(&stored.head).filter(|kind| !is_optional && !row.listed_indexes.contains(kind))
            && self.store.get(requester, &kind.format_entry_key(&row.key), None).await.is_none()
        {
            return Some(kind.get_prefix());
        }
        if !is_optional && are_attributes_checked {
            let (label_entries, tenant_entry) = futures::join!(
                self.find_missing_label_entries(requester, stored),
                self.find_missing_tenant_entry(requester, stored)
            );
            if !label_entries.is_empty() {
                return Some(LABEL_ENTRIES_PREFIX);
            } else if tenant_entry.is_some() {
                return Some(TENANT_ENTRIES_PREFIX);
            }
        }
        let holder = get_responsible_holder(&stored.head)?;
        if self.has_holder_entry(requester, holder, &row.key.name).await {
            return None;
        }
        // A swap that landed after the recovery of its log has no entry, and has held nothing.
        let is_recovered = descriptors.read_descriptor(requester.class, holder.log_id).await.ok()?.is_recovered();
        (!is_recovered || stored.head.suspended_by.is_some()).then_some(HOLDER_ENTRIES_PREFIX)
    }
}
