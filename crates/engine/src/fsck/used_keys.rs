//! Compares a key store with the data itself, since release 0.5.0 records no key in the main bucket.
//!
//! Every pack is read. A host that already uses an incomplete copy writes with an earlier key again, so the newest packs
//! prove nothing about older ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, Features, KeyId, LogState, TenantName, get_section_key_id, keys};
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use super::lost_heads::CONCURRENT_SEARCHED_PAGE_COUNT;
use super::{Fsck, REQUESTER};
use crate::bucket::{KeyRange, StoredHead, scan_pages};
use crate::error::{EngineError, Result};
use crate::tenants::TenantAdmin;
use crate::util::reread::read_until_confirmed;

/// Includes the key id of a pack's first section.
const PREFIX_SIZE: u64 = 64;
const CONCURRENT_PACK_COUNT: usize = 8;

type KeyIds = Option<BTreeSet<KeyId>>;

struct UsedKeyCheck<'a> {
    fsck: &'a Fsck,
    tenants: &'a TenantAdmin,
    key_ids: Mutex<BTreeMap<TenantName, Arc<OnceCell<KeyIds>>>>,
}

impl Fsck {
    /// Fails if the key store of `tenants` lacks the key of any pack. Reads every unfinished head.
    pub(crate) async fn check_used_keys(&self, tenants: &TenantAdmin) -> Result<()> {
        let check = &UsedKeyCheck { fsck: self, tenants, key_ids: Mutex::default() };
        // Rule `ListLiveBeforeDeleted`.
        for kind in [IndexKind::Live, IndexKind::Deleted] {
            let check_page = async |range: KeyRange| {
                let page = self.index.list_page(REQUESTER, kind, &range, MAX_KEYS_PER_REQUEST).await;
                try_join_all(page.keys.iter().map(|key| check.check_disk(key))).await.map(|_| page)
            };
            scan_pages(KeyRange::default(), CONCURRENT_SEARCHED_PAGE_COUNT, &check_page).await?;
        }
        Ok(())
    }
}

impl UsedKeyCheck<'_> {
    async fn check_disk(&self, key: &DiskKey) -> Result<()> {
        let stored = match self.fsck.heads.read_existing_head(REQUESTER, key).await {
            // `fsck` reports it, and its tenant is unknown.
            Err(EngineError::Damaged(_)) => return Ok(()),
            result => result?,
        };
        let Some(tenant) = stored.head.get_tenant_name() else { return Ok(()) };
        let cell = self.key_ids.lock().entry(tenant.clone()).or_default().clone();
        let Some(key_ids) = cell.get_or_try_init(|| self.tenants.read_key_ids(tenant)).await? else { return Ok(()) };
        self.check_holder(&stored).await?;
        match self.find_missing_key(stored.head.id, key_ids).await {
            None => Ok(()),
            Some(id) => Err(EngineError::KeyUnavailable(format!(
                "--key-store lacks key {id} of tenant {tenant}, which disk {} uses. It is an incomplete copy of this \
                 cluster's key store, so copy that again, and do not delete it",
                key.name
            ))),
        }
    }

    /// Fails if `stored` may have records of release 0.5.0 that are in no pack.
    async fn check_holder(&self, StoredHead { key, head, .. }: &StoredHead) -> Result<()> {
        let Some(holder) = &head.holder else { return Ok(()) };
        let log = self.fsck.descriptors.read_descriptor(REQUESTER.class, holder.log_id).await?.descriptor;
        // The adoption itself refuses an active log of that release.
        let is_held = log.state == LogState::Sealing || log.is_damaged(key);
        if !is_held || log.features.contains(Features::WRITES_TENANT_MARKERS) {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "disk {} waits for the takeover of host {}, whose records may need a key that --key-store lacks; see \
             `wakedisk status {0}`",
            key.name, log.host_name
        )))
    }

    async fn find_missing_key(&self, disk_id: DiskId, key_ids: &BTreeSet<KeyId>) -> Option<KeyId> {
        let store = &self.fsck.store;
        let is_known = |id: &Option<KeyId>| id.is_some_and(|id| key_ids.contains(&id));
        let find_in_pack = |key: String| async move {
            let read_key_id =
                || async { get_section_key_id(&store.get(REQUESTER, &key, Some(0..PREFIX_SIZE)).await?.bytes) };
            // The prefix has no checksum.
            read_until_confirmed(read_key_id, is_known).await.filter(|id| !key_ids.contains(id))
        };
        let objects = store.list_all(REQUESTER, &keys::format_packs_prefix(disk_id), None).await;
        let pack_keys = objects.into_iter().map(|object| object.key).filter(|key| keys::parse_pack_key(key).is_some());
        let results = stream::iter(pack_keys).map(find_in_pack).buffer_unordered(CONCURRENT_PACK_COUNT);
        results.filter_map(std::future::ready).boxed().next().await
    }
}
