//! Counts an account's disks from their heads.

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{Account, DiskKey, DiskState, QuotaAmount, Reservation};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST, Requester};

use super::QuotaServices;
use crate::bucket::{KeyRange, scan_pages};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion::LinkState;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 1 };
const CONCURRENT_PAGE_COUNT: usize = 4;
const CONCURRENT_READ_COUNT: usize = 256;

/// An import counts from its start, and an undelete from its link. A grant covers any other reservation.
async fn measure_head(services: &QuotaServices, account: &Account, key: DiskKey) -> Result<QuotaAmount> {
    let stored = match services.heads.read_existing_head(REQUESTER, &key).await {
        Err(EngineError::Damaged(_)) => return Ok(QuotaAmount::from_disk(0)),
        stored => stored?,
    };
    let head = &stored.head;
    let is_counted = match (head.state, &head.reservation) {
        (DiskState::Creating, Some(Reservation::Undelete { .. })) => {
            match Box::pin(services.heads.read_link(REQUESTER, &stored)).await {
                Err(EngineError::Damaged(_)) => true,
                link => matches!(link?, Some((_, LinkState::Linked))),
            }
        }
        (DiskState::Creating, reservation) => reservation.is_none(),
        (state, _) => state == DiskState::Live,
    };
    let is_counted = is_counted && account.contains(&key.name, head.get_tenant_name());
    Ok(if is_counted { QuotaAmount::from_disk(head.size) } else { QuotaAmount::ZERO })
}

pub(super) async fn count_usage(services: &QuotaServices, account: &Account) -> Result<QuotaAmount> {
    let usage = &Mutex::new(QuotaAmount::ZERO);
    let process_page = |range: KeyRange| async move {
        let page = match account {
            Account::Prefix(_) => {
                services.index.list_page(REQUESTER, IndexKind::Live, &range, MAX_KEYS_PER_REQUEST).await
            }
            Account::Tenant(tenant) => services.index.list_tenant_page(REQUESTER, tenant, &range).await,
        };
        let amounts = stream::iter(page.keys.clone()).map(|key| measure_head(services, account, key));
        let amounts: Vec<_> = amounts.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await?;
        *usage.lock() += amounts.into_iter().sum();
        Ok(page)
    };
    let name_prefix = if let Account::Prefix(prefix) = account { prefix } else { "" };
    scan_pages(KeyRange::from_prefix(name_prefix), CONCURRENT_PAGE_COUNT, process_page).await?;
    Ok(*usage.lock())
}
