//! Describing and listing disks.

mod head_cache;
mod page_builder;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, mpsc};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState, LogId, ReleaseReason};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use self::head_cache::HeadCache;
use self::page_builder::PageBuilder;
use crate::bucket::{
    DescriptorStore, HeadIndex, HeadStore, KeyRange, MIN_HEADS_PER_LIST, StoredDescriptor, StoredHead, scan_pages,
};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::util::precondition::DiskVersion;
use crate::util::supervisor::Supervisor;
use crate::util::tenant_scope::check_head_tenant;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 0 };
const CONCURRENT_PAGE_COUNT: usize = 128;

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
    /// Promises that `predicate` only selects disks that this host holds, has suspended or has lost in a takeover, which
    /// saves the requests for the others.
    pub host_name: Option<&'a str>,
    /// Promises that `predicate` only selects disks that are awake or suspended.
    pub is_held: bool,
    /// Promises that `predicate` only selects disks with all of these keys and values.
    pub labels: &'a [(String, String)],
    pub predicate: Option<&'a (dyn Fn(&DiskInfo) -> bool + Sync)>,
}

/// Lets the disks of one listing share the read of their log's descriptor.
#[derive(Default)]
struct DescriptorReads {
    reads: Mutex<BTreeMap<LogId, Arc<OnceCell<Result<StoredDescriptor>>>>>,
    /// The logs that were `Recovered` before the heads were read.
    recovered_log_ids: BTreeSet<LogId>,
}

/// Describes and lists disks, from their heads and their holders' descriptors.
pub struct Catalog {
    pub(super) heads: Arc<HeadStore>,
    descriptors: Arc<DescriptorStore>,
    index: Arc<HeadIndex>,
    supervisor: Arc<Supervisor>,
    head_cache: HeadCache,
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

/// Returns the names of those `keys` whose heads are live, damaged or lost. Rule `ConfirmEntryByHead`: a late PUT can
/// create the entry of any deleted head again.
async fn select_live_names(heads: Arc<HeadStore>, keys: Vec<DiskKey>, is_finalized: bool) -> Result<Vec<DiskName>> {
    let listed = match is_finalized && keys.len() >= MIN_HEADS_PER_LIST {
        true => heads.list_selected_heads(REQUESTER, &Vec::from_iter(&keys)).await,
        false => BTreeMap::new(),
    };
    let (live_keys, other_keys): (Vec<_>, Vec<_>) =
        keys.into_iter().partition(|key| listed.get(key).is_some_and(|listed| listed.is_live));
    let read_head =
        async |key: &DiskKey| heads.commit_if_linked(REQUESTER, heads.read_existing_head(REQUESTER, key).await?).await;
    let select_name = async |key: DiskKey| match Box::pin(read_head(&key)).await {
        Ok(stored) => Ok((stored.head.state == DiskState::Live).then_some(stored.key.name)),
        Err(EngineError::Damaged(_)) => Ok(Some(key.name)),
        Err(error) => Err(error),
    };
    let other_names = try_join_all(other_keys.into_iter().map(&select_name)).await?;
    Ok(live_keys.into_iter().map(|key| key.name).chain(other_names.into_iter().flatten()).collect())
}

impl Catalog {
    pub(crate) fn new(
        heads: Arc<HeadStore>,
        descriptors: Arc<DescriptorStore>,
        index: Arc<HeadIndex>,
        supervisor: Arc<Supervisor>,
    ) -> Self {
        Self { heads, descriptors, index, supervisor, head_cache: HeadCache::new() }
    }

    async fn read_descriptor(&self, log_id: LogId, reads: &DescriptorReads) -> Result<StoredDescriptor> {
        let read = reads.reads.lock().entry(log_id).or_default().clone();
        read.get_or_init(|| self.descriptors.read_descriptor(Class::Control, log_id)).await.clone()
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
            let log = match self.read_descriptor(log_id, reads).await {
                Ok(log) if log.is_recovered() => log,
                // Without its descriptor, nothing shows that the log has released the disk.
                Ok(_) | Err(EngineError::Damaged(_)) => return Ok(Some(info)),
                Err(error) => return Err(error),
            };
            // Recovery leaves the heads of idle disks as they are. Any other head has changed before its descriptor.
            if !reads.recovered_log_ids.contains(&log_id) {
                let current = self.heads.read_existing_head(Class::Control.into(), &stored.key).await?;
                if current.head.state != DiskState::Live {
                    return Ok(None);
                } else if current.etag != stored.etag {
                    stored = current;
                    continue;
                }
            }
            (info.holder, info.attachment_id) = (None, None);
            let is_damaged = log.descriptor.is_damaged(&stored.key) || log.descriptor.is_head_outdated(&stored.head);
            info.content_version = (!is_damaged).then(|| (&stored.head).into());
            info.details.last_holder = protocol::head::describe_release(&stored.head, ReleaseReason::Takeover);
            info.details.interrupted_holder = info.details.last_holder.clone();
            return Ok(Some(info));
        }
    }

    /// Lists up to `limit` disks in the order of their keys. A page can be short or empty without being the last.
    pub async fn list_disks(&self, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        self.find_disks(DiskFilter::default(), after, limit).await
    }

    /// Like [`Self::list_disks`] for the disks that match `filter`.
    pub async fn find_disks(&self, filter: DiskFilter<'_>, after: Option<&DiskName>, limit: usize) -> Result<DiskPage> {
        let mut listing = PageBuilder::new(self, filter, limit.clamp(1, MAX_KEYS_PER_REQUEST));
        let next_after = match filter.host_name {
            _ if !self.index.is_complete() => listing.add_disks_in_order(after).await?,
            Some(host_name) => listing.add_disks_of_host(host_name, after).await?,
            None => listing.add_disks_of_sparsest_index(after).await?,
        };
        Ok(listing.finish(next_after))
    }

    /// Passes the names of the disks that start with `name_prefix` to `consume`, in batches and in no particular order. A name
    /// can be repeated.
    pub async fn scan_names<F: Future<Output = ()>>(
        &self,
        name_prefix: &str,
        consume: impl Fn(Vec<DiskName>) -> F,
    ) -> Result<()> {
        // The scan of the index does not wait for the confirmations, and those run on several threads.
        let (sender, mut receiver) = mpsc::channel(CONCURRENT_PAGE_COUNT);
        let scan_index = async move {
            let process_page = async |range: KeyRange| {
                let page = self.index.list_page(REQUESTER, IndexKind::Live, &range, MAX_KEYS_PER_REQUEST).await;
                drop(sender.send(page.keys.clone()).await);
                Ok(page)
            };
            scan_pages(KeyRange::from_prefix(name_prefix), CONCURRENT_PAGE_COUNT, &process_page).await
        };
        let confirm_page = |keys: Vec<DiskKey>| {
            self.supervisor
                .run_in_task("name scan", select_live_names(self.heads.clone(), keys, self.index.is_complete()))
        };
        let pages = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut batches = pages.map(confirm_page).buffer_unordered(CONCURRENT_PAGE_COUNT).boxed();
        let consume_batches = async move {
            while let Some(names) = batches.try_next().await? {
                consume(names).await;
            }
            Ok(())
        };
        futures::try_join!(scan_index.boxed(), consume_batches).map(drop)
    }

    /// Lists the soft-deleted disks among the heads of one LIST. A page can be empty without being the last.
    pub async fn list_deleted_disks(&self, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        self.find_deleted_disks("", after).await
    }

    /// Like [`Self::list_deleted_disks`] for the names that start with `name_prefix`.
    pub async fn find_deleted_disks(&self, name_prefix: &str, after: Option<&DiskKey>) -> Result<DeletedDiskPage> {
        let range = KeyRange { after: after.cloned(), ..KeyRange::from_prefix(name_prefix) };
        let page = self.index.list_page(REQUESTER, IndexKind::Deleted, &range, MAX_KEYS_PER_REQUEST).await;
        let (mut disks, mut damaged_names) = (Vec::new(), BTreeSet::new());
        let results = join_all(page.keys.iter().map(|key| self.describe_deleted_disk(key))).await;
        for (key, result) in page.keys.iter().zip(results) {
            disks.extend(skip_damaged(result, &key.name, &mut damaged_names)?.flatten());
        }
        Ok(DeletedDiskPage { disks, damaged_names, next_after: page.next_after })
    }

    /// Returns `None` unless the head at `key` is that of a retained disk.
    async fn describe_deleted_disk(&self, key: &DiskKey) -> Result<Option<DeletedDiskInfo>> {
        let stored = self.heads.read_existing_head(REQUESTER, key).await?;
        if stored.head.state != DiskState::SoftDeleted || check_head_tenant(key, &stored.head).is_err() {
            return Ok(None);
        }
        let StoredHead { key: current_key, head, .. } = self.heads.follow_destinations(REQUESTER, stored).await?;
        Ok((current_key == *key).then(|| DeletedDiskInfo {
            name: key.name.clone(),
            id: head.id,
            version: DiskVersion::new(key, &head),
            size: head.size,
            snapshot_count: head.count_named_snapshots(),
            deleted_at: head.deleted_at,
        }))
    }
}
