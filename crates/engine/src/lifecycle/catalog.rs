//! Describing and listing disks.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use rustc_hash::FxBuildHasher;
use wakedisk_format::{DiskKey, DiskName, DiskState, LogId};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::DiskManager;
use crate::bucket::{HeadCursor, ListedHead, StoredHead};
use crate::disk::DiskInfo;
use crate::error::Result;

const HEAD_CACHE_CAPACITY: usize = 100_000;
/// A page of disks ends after this many LISTs, so that its latency does not grow with the number of tombstones.
const MAX_LISTS_PER_PAGE: usize = 4;
/// Only a read tells a tombstone that is not final from a live head, so even a short page reads this many at once.
const MIN_HEADS_PER_BATCH: usize = 100;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskPage {
    pub disks: Vec<DiskInfo>,
    /// Pass it as `after` for the next page; `None` on the last page.
    pub next_after: Option<DiskName>,
}

/// Heads from earlier listings. A listing shows ETags, so only changed heads are read again.
pub(crate) struct HeadCache(quick_cache::sync::Cache<DiskKey, StoredHead, quick_cache::UnitWeighter, FxBuildHasher>);

impl Default for HeadCache {
    fn default() -> Self {
        let capacity = HEAD_CACHE_CAPACITY as u64;
        Self(quick_cache::sync::Cache::with(
            1024,
            capacity,
            quick_cache::UnitWeighter,
            FxBuildHasher,
            Default::default(),
        ))
    }
}

impl DiskManager {
    /// Needs no store request for a disk that is awake here.
    pub async fn get_disk_info(&self, name: &DiskName) -> Result<DiskInfo> {
        if let Some(disk) = self.get_open_disk(name) {
            return Ok(disk.get_info());
        }
        self.describe_disk(&self.heads.read_live_head(Class::Control.into(), name).await?).await
    }

    pub(crate) async fn describe_disk(&self, stored: &StoredHead) -> Result<DiskInfo> {
        Ok(self.describe_disks(std::slice::from_ref(stored)).await?.remove(0))
    }

    async fn describe_disks(&self, heads: &[StoredHead]) -> Result<Vec<DiskInfo>> {
        let get_log_id = |stored: &StoredHead| stored.head.holder.as_ref().map(|holder| holder.log_id);
        let mut log_ids: BTreeSet<LogId> = heads.iter().filter_map(get_log_id).collect();
        let descriptors =
            try_join_all(log_ids.iter().map(|id| self.descriptors.read_descriptor(Class::Control, *id))).await?;
        // Recovery leaves the heads of idle disks as they are.
        descriptors.iter().filter(|stored| stored.is_recovered()).for_each(|stored| _ = log_ids.remove(&stored.log_id));
        let describe_head = |stored| match get_log_id(stored) {
            Some(log_id) if !log_ids.contains(&log_id) => {
                DiskInfo { holder: None, content_version: Some((&stored.head).into()), ..DiskInfo::from(stored) }
            }
            _ => DiskInfo::from(stored),
        };
        Ok(heads.iter().map(describe_head).collect())
    }

    /// Returns the version of a head that a listing showed, or a newer one.
    pub(super) async fn read_listed_head(
        &self,
        requester: Requester,
        ListedHead { key, etag, .. }: &ListedHead,
    ) -> Result<StoredHead> {
        if let Some(stored) = self.head_cache.0.get(key).filter(|stored| stored.etag == *etag) {
            return Ok(stored);
        }
        let stored = self.heads.read_existing_head(requester, key).await?;
        self.head_cache.0.insert(key.clone(), stored.clone());
        Ok(stored)
    }

    /// Lists up to `limit` disks in the order of their keys. A page can be short or empty without being the last.
    pub async fn list_disks(&self, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        let (requester, limit) = (Class::Control.into(), limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let mut cursor = after.map(HeadCursor::from_last_name).unwrap_or_default();
        let mut heads: Vec<StoredHead> = Vec::new();
        // A later LIST may return more incarnations of `last_name`, but none of `completed_name`.
        let (mut last_name, mut completed_name) = (None, None);
        let mut list_count = 0;
        let next_after = loop {
            let (page, next_cursor) = self.heads.list_page(requester, cursor).await;
            list_count += 1;
            let candidates: Vec<_> = page.iter().filter(|listed| !listed.is_final_tombstone).collect();
            let mut batches = candidates.chunks(limit.max(MIN_HEADS_PER_BATCH));
            while heads.len() < limit
                && let Some(batch) = batches.next()
            {
                let listed = try_join_all(batch.iter().map(|listed| self.read_listed_head(requester, listed))).await?;
                heads.extend(listed.into_iter().filter(|stored| stored.head.state == DiskState::Live));
            }
            if next_cursor.is_none() && batches.len() == 0 && heads.len() <= limit {
                break None;
            } else if heads.len() >= limit {
                heads.truncate(limit);
                break heads.last().map(|stored| stored.key.name.clone());
            }
            for ListedHead { key, .. } in page {
                if last_name.as_ref() != Some(&key.name) {
                    completed_name = last_name.replace(key.name);
                }
            }
            if list_count >= MAX_LISTS_PER_PAGE && completed_name.is_some() {
                // A live head is the last incarnation of its name.
                let is_last_name_live = heads.last().map(|stored| &stored.key.name) == last_name.as_ref();
                break if is_last_name_live { last_name } else { completed_name };
            }
            let Some(next_cursor) = next_cursor else { break None };
            cursor = next_cursor;
        };
        Ok(DiskPage { disks: self.describe_disks(&heads).await?, next_after })
    }
}
