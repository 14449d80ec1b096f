//! Lists the incarnations to check. The heads themselves decide, since the indexes are being checked too.

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_format::{DiskKey, DiskName, DiskState};

use super::{CONCURRENT_DISK_COUNT, Fsck, REQUESTER};
use crate::bucket::{AuditedKey, IndexPage, KeyRange};
use crate::error::{EngineError, Result};

impl Fsck {
    /// Returns the incarnations in the first page of `range`, except final tombstones, and that page.
    pub(super) async fn list_checked_page(&self, range: &KeyRange) -> (Vec<AuditedKey>, IndexPage) {
        let (mut rows, page) = self.index.list_audit_page(REQUESTER, range).await;
        // The page may end between two incarnations.
        if let Some(last) = rows.last_mut().filter(|last| last.is_unfinished && page.next_after.is_some()) {
            let next_key = DiskKey { incarnation: last.key.incarnation.wrapping_add(1), ..last.key.clone() };
            last.next_key = self.heads.read_head(REQUESTER, &next_key).await.transpose().map(|_| next_key);
        }
        rows.retain(AuditedKey::needs_read);
        (rows, page)
    }

    /// Fails if `name` has no live incarnation.
    pub(super) async fn list_live_incarnations(&self, name: &DiskName) -> Result<Vec<AuditedKey>> {
        let disk_keys = &self.heads.list_incarnations(REQUESTER, name).await?;
        let select_if_live = |index: usize| async move {
            let stored = self.heads.read_existing_head(REQUESTER, &disk_keys[index]).await?;
            let next_key = disk_keys.get(index + 1).cloned();
            let row = AuditedKey { key: stored.key, is_unfinished: true, listed_indexes: Vec::new(), next_key };
            Ok::<_, EngineError>(Vec::from_iter((stored.head.state == DiskState::Live).then_some(row)))
        };
        let reads = stream::iter(0..disk_keys.len()).map(select_if_live).buffered(CONCURRENT_DISK_COUNT);
        let live: Vec<AuditedKey> = reads.try_concat().await?;
        if live.is_empty() { Err(EngineError::from_missing_disk(name)) } else { Ok(live) }
    }
}
