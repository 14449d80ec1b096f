//! The sum of the usage of an account's disks, one page of an index at a time.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskKey, DiskName, DiskState, Head, TenantName};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::DiskUsage;
use crate::bucket::KeyRange;
use crate::error::{EngineError, Result};
use crate::lifecycle::DiskManager;
use crate::util::tenant_scope::check_head_tenant;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 0 };
const CONCURRENT_DISK_COUNT: usize = 128;

/// Where a scan continues. The default is its start.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct UsageCursor {
    /// The scan of a prefix lists the live disks, and then the deleted ones.
    pub is_in_deleted_index: bool,
    pub after: Option<DiskKey>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct UsagePage {
    pub disk_count: u64,
    /// The sum of the live disks' sizes.
    pub size: u64,
    /// The sum of the live disks' [`DiskUsage::stored_bytes`].
    pub stored_bytes: u64,
    /// The sum of the `shared_bytes` in the live disks' [`DiskUsage::total`].
    pub shared_bytes: u64,
    pub deleted_disk_count: u64,
    /// The sum of the retained disks' [`DiskUsage::stored_bytes`].
    pub retained_bytes: u64,
    /// The sums lack these.
    pub damaged_names: BTreeSet<DiskName>,
    /// `None` on the last page.
    pub next: Option<UsageCursor>,
}

/// Selects the disks whose names start with `name_prefix`, and that belong to `tenant` if it is given.
pub struct UsageScan<'a> {
    pub manager: &'a DiskManager,
    pub name_prefix: &'a str,
    pub tenant: Option<&'a TenantName>,
}

impl UsageScan<'_> {
    pub async fn measure_page(&self, cursor: UsageCursor) -> Result<UsagePage> {
        let UsageCursor { is_in_deleted_index, after } = cursor;
        let (index, range) = (&self.manager.index, KeyRange { after, ..KeyRange::from_prefix(self.name_prefix) });
        let list_page = |kind| index.list_page(REQUESTER, kind, &range, MAX_KEYS_PER_REQUEST);
        let (listed, states): (_, &[_]) = match (self.tenant, is_in_deleted_index) {
            (Some(tenant), _) => {
                (index.list_tenant_page(REQUESTER, tenant, &range).await, &[DiskState::Live, DiskState::SoftDeleted])
            }
            (None, false) => (list_page(IndexKind::Live).await, &[DiskState::Live]),
            (None, true) => (list_page(IndexKind::Deleted).await, &[DiskState::SoftDeleted]),
        };
        let has_next_index = self.tenant.is_none() && !is_in_deleted_index;
        let next = match listed.next_after {
            Some(key) => Some(UsageCursor { is_in_deleted_index, after: Some(key) }),
            None => has_next_index.then_some(UsageCursor { is_in_deleted_index: true, after: None }),
        };
        let mut page = UsagePage { next, ..UsagePage::default() };
        let measure_disk = |key: DiskKey| async move { (self.measure_disk(&key, states).await, key) };
        let mut results = stream::iter(listed.keys).map(measure_disk).buffer_unordered(CONCURRENT_DISK_COUNT).boxed();
        while let Some((result, key)) = results.next().await {
            match result {
                Ok((head, usage)) if head.state == DiskState::Live => {
                    page.disk_count += 1;
                    page.size = page.size.saturating_add(head.size);
                    page.stored_bytes += usage.stored_bytes;
                    page.shared_bytes += usage.total.shared_bytes;
                }
                Ok((_, usage)) => {
                    page.deleted_disk_count += 1;
                    page.retained_bytes += usage.stored_bytes;
                }
                Err(EngineError::NotFound(_)) => {}
                Err(EngineError::Damaged(_)) => _ = page.damaged_names.insert(key.name),
                Err(error) => return Err(error),
            }
        }
        Ok(page)
    }

    /// Fails with `NotFound` unless the head at `key` is selected, and has one of `states`.
    async fn measure_disk(&self, key: &DiskKey, states: &[DiskState]) -> Result<(Head, DiskUsage)> {
        let read_head = || async {
            let heads = &self.manager.heads;
            let stored = heads.commit_if_linked(REQUESTER, heads.resolve_head(REQUESTER, key).await?).await?;
            let is_selected = stored.key == *key
                && states.contains(&stored.head.state)
                && self.tenant.is_none_or(|tenant| stored.head.get_tenant_name() == Some(tenant))
                && check_head_tenant(key, &stored.head).is_ok();
            if is_selected { Ok(stored) } else { Err(EngineError::from_missing_disk(&key.name)) }
        };
        self.manager.measure_usage(read_head).await
    }
}
