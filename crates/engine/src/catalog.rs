//! Creating and listing disks, and listing hosts.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use rustc_hash::FxBuildHasher;
use wakedisk_format::{
    DiskKey, DiskName, DiskState, FINAL_TOMBSTONE_SIZE, Head, Holder, LogId, LogState, MAX_DISK_SIZE, ManifestRef,
    PackPosition, keys,
};
use wakedisk_store::{Class, ListedObject, MAX_KEYS_PER_REQUEST, Requester};

use crate::Engine;
use crate::error::{EngineError, Result};
use crate::heads::{HeadWrite, StoredHead};

const SECTOR_SIZE: u64 = 512;
const HEAD_CACHE_CAPACITY: usize = 100_000;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HolderInfo {
    pub host_name: String,
    pub api_url: String,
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
    /// Unix seconds.
    pub created_at: u64,
}

impl From<Holder> for HolderInfo {
    fn from(holder: Holder) -> Self {
        Self { host_name: holder.host_name, api_url: holder.api_url }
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

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostInfo {
    pub name: String,
    pub api_url: String,
    pub log_id: String,
    pub awake_disk_count: u64,
    pub is_draining: bool,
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

pub(crate) fn check_disk_size(size: u64) -> Result<()> {
    let problem = match size {
        0 => "must be positive".to_owned(),
        _ if size > MAX_DISK_SIZE => format!("exceeds the limit of {} TiB", MAX_DISK_SIZE >> 40),
        _ if !size.is_multiple_of(SECTOR_SIZE) => format!("is not a multiple of {SECTOR_SIZE}"),
        _ => return Ok(()),
    };
    Err(EngineError::InvalidArgument(format!("size of {size} bytes {problem}")))
}

impl Engine {
    /// Creates an empty disk, or returns the existing one if it has the same size.
    pub async fn create_disk(&self, name: &DiskName, size: u64) -> Result<DiskInfo> {
        check_disk_size(size)?;
        let stored = self.claim_name(name, self.build_empty_head(size)).await?;
        if stored.head.size != size || stored.head.state != DiskState::Live {
            let message = format!("disk {name} already exists with a size of {} bytes", stored.head.size);
            return Err(EngineError::AlreadyExists(message));
        }
        self.describe_disk(&stored).await
    }

    pub(crate) fn build_empty_head(&self, size: u64) -> Head {
        let environment = &self.context.environment;
        Head {
            swap_count: 0,
            nonce: environment.generate_random(),
            id: environment.generate_id(),
            state: DiskState::Live,
            created_at: environment.get_unix_time().as_secs(),
            size,
            epoch: 0,
            holder: None,
            attachment_id: environment.generate_id(),
            is_resumable: false,
            wake_nonce: 0,
            generation: 0,
            manifest: ManifestRef::default(),
            watermark: PackPosition::default(),
            snapshots: Vec::new(),
            parent: None,
            restore_nonce: 0,
        }
    }

    /// Creates `head` as the next incarnation of `name` if the name is free. Returns the head that has the name.
    /// An unfinished import does not keep its name, so that an interrupted one is in nobody's way.
    pub(crate) async fn claim_name(&self, name: &DiskName, head: Head) -> Result<StoredHead> {
        let requester = Class::Control.into();
        let mut incarnation = 0;
        loop {
            match self.context.create_head(requester, DiskKey { name: name.clone(), incarnation }, head.clone()).await?
            {
                HeadWrite::Conflict(stored) if stored.head.state != DiskState::Live && stored.head.id != head.id => {
                    let newest = self.context.read_newest_head(requester, name).await?.unwrap_or(stored);
                    let newest = self.context.cancel_import(requester, newest).await?;
                    if newest.head.state != DiskState::Deleted {
                        return Ok(newest);
                    }
                    incarnation = newest.key.incarnation + 1;
                }
                HeadWrite::Written(stored) | HeadWrite::Conflict(stored) => return Ok(stored),
            }
        }
    }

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
        let describe_head = |stored| {
            let info = DiskInfo::from(stored);
            DiskInfo {
                holder: info.holder.filter(|_| get_log_id(stored).is_some_and(|id| log_ids.contains(&id))),
                ..info
            }
        };
        Ok(heads.iter().map(describe_head).collect())
    }

    /// Returns the version of a head that a listing showed, or a newer one. Final tombstones are skipped.
    pub(crate) async fn read_listed_head(
        &self,
        requester: Requester,
        object: &ListedObject,
    ) -> Result<Option<StoredHead>> {
        let key = keys::parse_head_key(&object.key).filter(|_| object.size != FINAL_TOMBSTONE_SIZE);
        let Some(key) = key else { return Ok(None) };
        if let Some(stored) = self.head_cache.0.get(&key).filter(|stored| stored.etag == object.etag) {
            return Ok(Some(stored));
        }
        let stored = self.context.read_existing_head(requester, &key).await?;
        self.head_cache.0.insert(key, stored.clone());
        Ok(Some(stored))
    }

    /// Lists up to `limit` disks in the order of their keys.
    pub async fn list_disks(&self, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        let (requester, limit) = (Class::Control.into(), limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let mut after_key =
            after.map(|name| keys::format_head_key(&DiskKey { name: name.clone(), incarnation: u32::MAX }));
        let mut heads: Vec<StoredHead> = Vec::new();
        let mut is_truncated = true;
        while is_truncated && heads.len() < limit {
            let page = self.context.store.list_page(requester, keys::HEADS_PREFIX, after_key.as_deref(), limit).await;
            let listed =
                try_join_all(page.objects.iter().map(|object| self.read_listed_head(requester, object))).await?;
            heads.extend(listed.into_iter().flatten().filter(|stored| stored.head.state == DiskState::Live));
            after_key = page.objects.last().map(|object| object.key.clone()).or(after_key);
            is_truncated = page.is_truncated || heads.len() > limit;
        }
        heads.truncate(limit);
        let next_after = heads.last().filter(|_| is_truncated).map(|stored| stored.key.name.clone());
        Ok(DiskPage { disks: self.describe_disks(&heads).await?, next_after })
    }

    /// Lists the registered hosts. One that was killed stays listed until it is taken over.
    ///
    /// A host in `known_hosts` costs no GET: it is returned unchanged for as long as its log is listed.
    pub async fn list_hosts(&self, known_hosts: &[HostInfo]) -> Result<Vec<HostInfo>> {
        let known_by_id: BTreeMap<&str, &HostInfo> = known_hosts.iter().map(|host| (&*host.log_id, host)).collect();
        let (mut log_ids, mut reused_hosts) = (Vec::new(), Vec::new());
        for log_id in self.context.list_logs(Class::Control).await {
            match known_by_id.get(&*log_id.to_string()) {
                Some(&host) => reused_hosts.push(host.clone()),
                None => log_ids.push(log_id),
            }
        }
        let descriptors =
            try_join_all(log_ids.iter().map(|id| self.context.read_descriptor(Class::Control, *id))).await?;
        let active = descriptors.into_iter().filter(|stored| stored.descriptor.state == LogState::Active);
        let mut hosts: Vec<HostInfo> = active
            .map(|stored| HostInfo {
                name: stored.descriptor.host_name,
                api_url: stored.descriptor.api_url,
                log_id: stored.log_id.to_string(),
                awake_disk_count: stored.descriptor.awake_disk_count,
                is_draining: stored.descriptor.is_draining,
            })
            .chain(reused_hosts)
            .collect();
        hosts.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(hosts)
    }
}
