//! Lists the incarnations to check.

use std::collections::BTreeSet;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use wakedisk_format::keys::IndexKind;
use wakedisk_format::{DiskId, DiskKey, DiskName, DiskState};

use super::{CONCURRENT_DISK_COUNT, Fsck, REQUESTER};
use crate::bucket::{AuditedKey, IndexPage, KeyRange};
use crate::error::{EngineError, Result};

impl Fsck {
    /// Returns the incarnations in the first page of `range`, except final tombstones, and that page. Unless
    /// `are_all_names_listed`, they are those of the indexes, and purged names add at most one request for each.
    pub(super) async fn list_checked_page(
        &self,
        range: &KeyRange,
        are_all_names_listed: bool,
    ) -> (Vec<AuditedKey>, IndexPage) {
        let (mut rows, page) = self.index.list_audit_page(REQUESTER, range, are_all_names_listed).await;
        if !are_all_names_listed {
            let is_live = |row: &AuditedKey| row.listed_indexes.contains(&IndexKind::Live);
            let live_keys = Vec::from_iter(rows.iter().filter(|row| is_live(row)).map(|row| &row.key));
            let listed = self.heads.list_selected_heads(REQUESTER, &live_keys).await;
            let may_have_next =
                |row: &&mut AuditedKey| is_live(row) && listed.get(&row.key).is_none_or(|head| !head.is_newest);
            join_all(rows.iter_mut().filter(may_have_next).map(|row| self.read_next_key(row))).await;
        } else if let Some(last) = rows.last_mut().filter(|last| last.is_unfinished && page.next_after.is_some()) {
            // The page may end between two incarnations.
            self.read_next_key(last).await;
        }
        rows.retain(AuditedKey::needs_read);
        (rows, page)
    }

    async fn read_next_key(&self, row: &mut AuditedKey) {
        let next_key = DiskKey { incarnation: row.key.incarnation.wrapping_add(1), ..row.key.clone() };
        row.next_key = self.heads.read_head(REQUESTER, &next_key).boxed().await.transpose().map(|_| next_key);
    }

    /// Returns a problem for each disk that has several heads. `disk_ids` has the id of each checked head.
    pub(super) async fn find_duplicate_heads(&self, mut disk_ids: Vec<DiskId>) -> Vec<String> {
        disk_ids.sort_unstable();
        let mut problems = Vec::new();
        for ids in disk_ids.chunk_by(DiskId::eq).filter(|ids| ids.len() > 1) {
            let head_keys = self.heads.list_references(REQUESTER, ids[0], &BTreeSet::new()).await.head_keys;
            let result = self.heads.find_owning_head(REQUESTER, ids[0], head_keys).await;
            problems.extend(result.err().map(|error| error.to_string()));
        }
        problems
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
