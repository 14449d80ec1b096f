//! Describing and listing disks.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use rustc_hash::FxBuildHasher;
use wakedisk_format::{DiskKey, DiskName, DiskState, FINAL_TOMBSTONE_SIZE, Holder, LogId, keys};
use wakedisk_store::{Class, ListedObject, MAX_KEYS_PER_REQUEST, Requester};

use crate::Engine;
use crate::error::Result;
use crate::heads::StoredHead;
use crate::lifecycle::ContentVersion;

const HEAD_CACHE_CAPACITY: usize = 100_000;
/// A page of disks ends after this many LISTs, so that its latency does not grow with the number of tombstones.
const MAX_LISTS_PER_PAGE: usize = 4;
/// Only a read tells a tombstone that is not final from a live head, so even a short page reads this many at once.
const MIN_HEADS_PER_BATCH: usize = 100;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HolderInfo {
    pub host_name: String,
    pub api_url: String,
    pub log_id: LogId,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskInfo {
    pub name: DiskName,
    pub id: String,
    pub size: u64,
    pub epoch: u64,
    /// The checkpointed generation. The holder may have acknowledged later ones.
    pub generation: u64,
    pub holder: Option<HolderInfo>,
    /// `None` while the disk is awake.
    pub content_version: Option<ContentVersion>,
    /// Unix seconds.
    pub created_at: u64,
}

impl From<Holder> for HolderInfo {
    fn from(holder: Holder) -> Self {
        Self { host_name: holder.host_name, api_url: holder.api_url, log_id: holder.log_id }
    }
}

impl From<&StoredHead> for DiskInfo {
    fn from(StoredHead { key, head, .. }: &StoredHead) -> Self {
        Self {
            name: key.name.clone(),
            id: head.id.to_string(),
            size: head.size,
            epoch: head.epoch,
            generation: head.generation,
            holder: head.holder.clone().map(HolderInfo::from),
            content_version: head.holder.is_none().then(|| head.into()),
            created_at: head.created_at,
        }
    }
}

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

/// Returns `None` for a final tombstone or a foreign key.
fn parse_listed_head(object: &ListedObject) -> Option<DiskKey> {
    keys::parse_head_key(&object.key).filter(|_| object.size != FINAL_TOMBSTONE_SIZE)
}

impl Engine {
    /// Needs no store request for a disk that is awake here.
    pub async fn get_disk_info(&self, name: &DiskName) -> Result<DiskInfo> {
        if let Some(disk) = self.get_open_disk(name) {
            return Ok(disk.get_info());
        }
        self.describe_disk(&self.context.read_live_head(Class::Control.into(), name).await?).await
    }

    pub(crate) async fn describe_disk(&self, stored: &StoredHead) -> Result<DiskInfo> {
        Ok(self.describe_disks(std::slice::from_ref(stored)).await?.remove(0))
    }

    async fn describe_disks(&self, heads: &[StoredHead]) -> Result<Vec<DiskInfo>> {
        let get_log_id = |stored: &StoredHead| stored.head.holder.as_ref().map(|holder| holder.log_id);
        let mut log_ids: BTreeSet<LogId> = heads.iter().filter_map(get_log_id).collect();
        let descriptors =
            try_join_all(log_ids.iter().map(|id| self.context.read_descriptor(Class::Control, *id))).await?;
        // Recovery leaves the heads of idle disks as they are.
        descriptors.iter().filter(|stored| stored.is_recovered()).for_each(|stored| _ = log_ids.remove(&stored.log_id));
        let describe_head = |stored| match get_log_id(stored) {
            Some(log_id) if log_ids.contains(&log_id) => DiskInfo::from(stored),
            _ => DiskInfo { holder: None, content_version: Some((&stored.head).into()), ..DiskInfo::from(stored) },
        };
        Ok(heads.iter().map(describe_head).collect())
    }

    /// Returns the version of a head that a listing showed, or a newer one. Final tombstones are skipped.
    pub(crate) async fn read_listed_head(
        &self,
        requester: Requester,
        object: &ListedObject,
    ) -> Result<Option<StoredHead>> {
        let Some(key) = parse_listed_head(object) else { return Ok(None) };
        if let Some(stored) = self.head_cache.0.get(&key).filter(|stored| stored.etag == object.etag) {
            return Ok(Some(stored));
        }
        let stored = self.context.read_existing_head(requester, &key).await?;
        self.head_cache.0.insert(key, stored.clone());
        Ok(Some(stored))
    }

    /// Lists up to `limit` disks in the order of their keys. A page can be short or empty without being the last.
    pub async fn list_disks(&self, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        let (requester, limit) = (Class::Control.into(), limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let mut after_key =
            after.map(|name| keys::format_head_key(&DiskKey { name: name.clone(), incarnation: u32::MAX }));
        let mut heads: Vec<StoredHead> = Vec::new();
        // A later LIST may return more incarnations of `last_name`, but none of `completed_name`.
        let (mut last_name, mut completed_name) = (None, None);
        let mut list_count = 0;
        let next_after = loop {
            let store = &self.context.store;
            let page = store.list_page(requester, keys::HEADS_PREFIX, after_key.as_deref(), MAX_KEYS_PER_REQUEST).await;
            list_count += 1;
            let candidates: Vec<_> = page.objects.iter().filter(|object| parse_listed_head(object).is_some()).collect();
            let mut batches = candidates.chunks(limit.max(MIN_HEADS_PER_BATCH));
            while heads.len() < limit
                && let Some(batch) = batches.next()
            {
                let listed = try_join_all(batch.iter().map(|object| self.read_listed_head(requester, object))).await?;
                heads.extend(listed.into_iter().flatten().filter(|stored| stored.head.state == DiskState::Live));
            }
            if !page.is_truncated && batches.len() == 0 && heads.len() <= limit {
                break None;
            } else if heads.len() >= limit {
                heads.truncate(limit);
                break heads.last().map(|stored| stored.key.name.clone());
            }
            for key in page.objects.iter().filter_map(|object| keys::parse_head_key(&object.key)) {
                if last_name.as_ref() != Some(&key.name) {
                    completed_name = last_name.replace(key.name);
                }
            }
            if list_count >= MAX_LISTS_PER_PAGE && completed_name.is_some() {
                // A live head is the last incarnation of its name.
                let is_last_name_live = heads.last().map(|stored| &stored.key.name) == last_name.as_ref();
                break if is_last_name_live { last_name } else { completed_name };
            }
            after_key = page.objects.last().map(|object| object.key.clone()).or(after_key);
        };
        Ok(DiskPage { disks: self.describe_disks(&heads).await?, next_after })
    }
}
