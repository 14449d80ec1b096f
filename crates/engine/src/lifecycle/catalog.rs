//! Describing and listing disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, Head, LogId, ReleaseReason};
use wakedisk_store::{Class, ETag, MAX_KEYS_PER_REQUEST, Requester};

use crate::bucket::{DescriptorStore, HeadCursor, HeadStore, ListedHead, StoredDescriptor, StoredHead};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::util::precondition::DiskVersion;

const HEAD_CACHE_CAPACITY: usize = 100_000;
/// A page of disks starts no LIST beyond these, so that its latency does not grow with the heads that it skips.
const MAX_LISTS_PER_PAGE: usize = 4;
const MAX_PAGE_DURATION: Duration = Duration::from_millis(300);
/// Only a read tells a tombstone that is not final from a live head, so even a short page reads this many at once.
const MIN_HEADS_PER_BATCH: usize = 100;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskPage {
    pub disks: Vec<DiskInfo>,
    /// The names with a head that cannot be read, whatever the predicate. The next page can repeat them.
    pub damaged_names: BTreeSet<DiskName>,
    /// Pass it as `after` for the next page; `None` on the last page.
    pub next_after: Option<DiskName>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeletedDiskInfo {
    pub name: DiskName,
    pub id: DiskId,
    pub version: DiskVersion,
    pub size: u64,
    pub snapshot_count: u64,
    /// Unix seconds.
    pub deleted_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DeletedDiskPage {
    pub disks: Vec<DeletedDiskInfo>,
    /// The names with a head that cannot be read.
    pub damaged_names: BTreeSet<DiskName>,
    /// Pass it as `after` for the next page; `None` on the last page.
    pub next_after: Option<DiskKey>,
}

/// Selects the disks of a listing. The default selects all.
#[derive(Clone, Copy, Default)]
pub struct DiskFilter<'a> {
    /// Unlike `predicate`, it saves the requests for the other disks.
    pub name_prefix: &'a str,
    pub predicate: Option<&'a (dyn Fn(&DiskInfo) -> bool + Sync)>,
}

/// Lets the disks of one listing share the read of their log's descriptor.
type DescriptorReads = Mutex<BTreeMap<LogId, Arc<OnceCell<Result<StoredDescriptor>>>>>;

type KeyCache<V> = quick_cache::sync::Cache<DiskKey, V, quick_cache::UnitWeighter, FxBuildHasher>;

fn create_key_cache<V: Clone>() -> KeyCache<V> {
    KeyCache::with(1024, HEAD_CACHE_CAPACITY as u64, quick_cache::UnitWeighter, FxBuildHasher, Default::default())
}

/// Describes and lists disks, from their heads and their holders' descriptors.
pub struct Catalog {
    heads: Arc<HeadStore>,
    descriptors: Arc<DescriptorStore>,
    /// Heads from earlier listings. A listing shows ETags, so only changed heads are read again.
    listed_heads: KeyCache<StoredHead>,
    /// The versions that were still current after the log that they name was `Recovered`.
    recovered_versions: KeyCache<ETag>,
}

/// Returns the value of `result`, or adds `name` to `damaged_names` if its object is damaged.
fn skip_damaged<T>(result: Result<T>, name: &DiskName, damaged_names: &mut BTreeSet<DiskName>) -> Result<Option<T>> {
    match result {
        Err(EngineError::Damaged(_)) => {
            damaged_names.insert(name.clone());
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Catalog {
    pub(crate) fn new(heads: Arc<HeadStore>, descriptors: Arc<DescriptorStore>) -> Self {
        Self { heads, descriptors, listed_heads: create_key_cache(), recovered_versions: create_key_cache() }
    }

    /// May describe a newer version than `stored`.
    pub(crate) async fn describe_disk(&self, stored: &StoredHead) -> Result<DiskInfo> {
        let info = self.describe_head(stored.clone(), &DescriptorReads::default()).await?;
        info.ok_or_else(|| EngineError::from_missing_disk(&stored.key.name))
    }

    /// Returns `None` if the disk has been deleted since `stored`.
    async fn describe_head(&self, mut stored: StoredHead, reads: &DescriptorReads) -> Result<Option<DiskInfo>> {
        loop {
            let mut info = DiskInfo::from(&stored);
            let Some(log_id) = stored.head.holder.as_ref().map(|holder| holder.log_id) else { return Ok(Some(info)) };
            let read = reads.lock().entry(log_id).or_default().clone();
            let log = read.get_or_init(|| self.descriptors.read_descriptor(Class::Control, log_id)).await;
            let log = match log {
                Ok(log) if log.is_recovered() => log,
                // Without its descriptor, nothing shows that the log has released the disk.
                Ok(_) | Err(EngineError::Damaged(_)) => return Ok(Some(info)),
                Err(error) => return Err(error.clone()),
            };
            // Recovery leaves the heads of idle disks as they are. Any other head has changed before its descriptor.
            if self.recovered_versions.get(&stored.key).as_ref() != Some(&stored.etag) {
                let current = self.heads.read_existing_head(Class::Control.into(), &stored.key).await?;
                if current.head.state != DiskState::Live {
                    return Ok(None);
                } else if current.etag != stored.etag {
                    stored = current;
                    continue;
                }
                self.recovered_versions.insert(current.key, current.etag);
            }
            (info.holder, info.attachment_id) = (None, None);
            let is_damaged = log.descriptor.is_damaged(&stored.key) || log.descriptor.is_head_outdated(&stored.head);
            info.content_version = (!is_damaged).then(|| (&stored.head).into());
            info.details.last_holder = protocol::head::describe_release(&stored.head, ReleaseReason::Takeover);
            info.details.interrupted_holder = info.details.last_holder.clone();
            return Ok(Some(info));
        }
    }

    /// Returns the version of a head that a listing showed, or a newer one.
    async fn read_listed_head(
        &self,
        requester: Requester,
        ListedHead { key, etag, .. }: &ListedHead,
    ) -> Result<StoredHead> {
        if let Some(stored) = self.listed_heads.get(key).filter(|stored| stored.etag == *etag) {
            return Ok(stored);
        }
        let stored = self.heads.read_existing_head(requester, key).await?;
        self.listed_heads.insert(key.clone(), stored.clone());
        Ok(stored)
    }

    /// Lists up to `limit` disks in the order of their keys. A page can be short or empty without being the last.
    pub async fn list_disks(&self, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        self.find_disks(DiskFilter::default(), after, limit).await
    }

    /// Like [`Self::list_disks`] for the disks that match `filter`.
    pub async fn find_disks(&self, filter: DiskFilter<'_>, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        let (requester, limit) = (Class::Control.into(), limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let batch_size = if filter.predicate.is_some() { MAX_KEYS_PER_REQUEST } else { limit.max(MIN_HEADS_PER_BATCH) };
        let mut cursor = after.map(HeadCursor::from_last_name).unwrap_or_default().with_name_prefix(filter.name_prefix);
        let (mut disks, reads) = (Vec::<DiskInfo>::new(), DescriptorReads::default());
        // A later LIST may return more incarnations of `last_name`, but none of `completed_name`.
        let (mut last_name, mut completed_name, mut last_live_name) = (None, None, None);
        let (mut list_count, start, mut damaged_names) = (0, Instant::now(), BTreeSet::new());
        let next_after = loop {
            let (page, next_cursor) = self.heads.list_page(requester, cursor).await;
            // `list_page` lists the keys twice.
            list_count += 2;
            let candidates: Vec<_> = page.iter().filter(|listed| !listed.is_final_tombstone).collect();
            let mut batches = candidates.chunks(batch_size);
            while disks.len() < limit
                && let Some(batch) = batches.next()
            {
                let read_disk = async |listed: &ListedHead| match self
                    .heads
                    .commit_if_linked(requester, self.read_listed_head(requester, listed).await?)
                    .await?
                {
                    stored if stored.head.state == DiskState::Live => self.describe_head(stored, &reads).await,
                    _ => Ok(None),
                };
                let results = join_all(batch.iter().map(|listed| read_disk(listed))).await;
                for (listed, result) in batch.iter().zip(results) {
                    if let Some(info) = skip_damaged(result, &listed.key.name, &mut damaged_names)?.flatten() {
                        last_live_name = Some(info.name.clone());
                        disks.extend(Some(info).filter(|info| filter.predicate.is_none_or(|is_match| is_match(info))));
                    }
                }
            }
            if next_cursor.is_none() && batches.len() == 0 && disks.len() <= limit {
                break None;
            } else if disks.len() >= limit {
                disks.truncate(limit);
                break disks.last().map(|info| info.name.clone());
            }
            for ListedHead { key, .. } in page {
                if last_name.as_ref() != Some(&key.name) {
                    completed_name = last_name.replace(key.name);
                }
            }
            if (list_count >= MAX_LISTS_PER_PAGE || start.elapsed() >= MAX_PAGE_DURATION) && completed_name.is_some() {
                // A live head is the last incarnation of its name.
                break if last_live_name == last_name { last_name } else { completed_name };
            }
            let Some(next_cursor) = next_cursor else { break None };
            cursor = next_cursor;
        };
        Ok(DiskPage { disks, damaged_names, next_after })
    }

    /// Lists the soft-deleted disks among the heads of one LIST. A page can be empty without being the last.
    pub async fn list_deleted_disks(&self, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        self.find_deleted_disks("", after).await
    }

    /// Like [`Self::list_deleted_disks`] for the names that start with `name_prefix`.
    pub async fn find_deleted_disks(&self, name_prefix: &str, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        let requester = Class::Control.into();
        let cursor = after.map(HeadCursor::from_last_key).unwrap_or_default().with_name_prefix(name_prefix);
        let (mut page, mut next_cursor) = (Vec::new(), Some(cursor));
        while let Some(cursor) = next_cursor.take_if(|_| page.is_empty()) {
            (page, next_cursor) = self.heads.list_page(requester, cursor).await;
        }
        let candidates: Vec<_> = page.iter().filter(|listed| !listed.is_final_tombstone).collect();
        let (mut disks, mut damaged_names) = (Vec::new(), BTreeSet::new());
        let results = join_all(candidates.iter().map(|listed| self.read_listed_head(requester, listed))).await;
        for (listed, result) in candidates.iter().zip(results) {
            let Some(stored) = skip_damaged(result, &listed.key.name, &mut damaged_names)? else { continue };
            let (key, Head { id, size, deleted_at, state, .. }) = (stored.key.clone(), &stored.head);
            let snapshot_count = stored.head.count_named_snapshots();
            let info = DeletedDiskInfo {
                name: key.name.clone(),
                id: *id,
                version: DiskVersion::new(&key, &stored.head),
                size: *size,
                snapshot_count,
                deleted_at: *deleted_at,
            };
            if *state == DiskState::SoftDeleted {
                let result = self.heads.follow_destinations(requester, stored).await;
                let current = skip_damaged(result, &key.name, &mut damaged_names)?;
                disks.extend(current.filter(|current| current.key == key).map(|_| info));
            }
        }
        Ok(DeletedDiskPage { disks, damaged_names, next_after: next_cursor.and(page.pop()).map(|listed| listed.key) })
    }
}
