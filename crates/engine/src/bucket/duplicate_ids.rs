//! Writes the references that the undeletes of releases before 0.6.0 lack.
//!
//! A restore of the bucket over later objects overwrites the redirect of an undelete, and leaves its destination. Only a
//! comparison of all ids then shows that two heads have the same packs.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wakedisk_format::{DiskId, DiskState};
use wakedisk_store::{Class, Requester};

use super::{AuditedKey, HeadIndex, HeadStore, KeyRange, StoredHead, scan_pages};
use crate::error::{EngineError, Result};
use crate::util::reread::read_until_confirmed;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 1 };
const CONCURRENT_PAGE_COUNT: usize = 4;
const CONCURRENT_HEAD_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct IdScan<'a> {
    pub heads: &'a HeadStore,
    pub index: &'a HeadIndex,
}

impl IdScan<'_> {
    /// Reads the heads that are unfinished, or else the others. `visit` returns whether a head gets a reference.
    async fn visit_heads(self, is_unfinished: bool, visit: &(dyn Fn(&StoredHead) -> bool + Sync)) -> Result<()> {
        let permits = &Semaphore::new(CONCURRENT_HEAD_COUNT);
        let visit_row = move |row: AuditedKey| async move {
            let _permit = permits.acquire().await;
            match read_until_confirmed(|| self.heads.read_head(REQUESTER, &row.key), Result::is_ok).await {
                Ok(Some(stored)) if visit(&stored) => {
                    let destination = stored.head.destination.as_ref().unwrap_or(&stored.key);
                    self.heads.write_head_references(REQUESTER, &stored, destination).await;
                }
                // GC deletes nothing on the evidence of such a head.
                Ok(_) | Err(EngineError::Damaged(_) | EngineError::UnsupportedFormat(_)) => {}
                Err(error) => return Err(error),
            }
            Ok(())
        };
        // No index has a redirect, or a tombstone that only links its successor to its ancestors.
        let visit_page = move |range: KeyRange| async move {
            let (mut rows, page) = self.index.list_audit_page(REQUESTER, &range, true).await;
            rows.retain(|row| row.needs_read() == is_unfinished);
            try_join_all(rows.into_iter().map(visit_row)).await.map(|_| page)
        };
        scan_pages(KeyRange::default(), CONCURRENT_PAGE_COUNT, visit_page).await
    }

    /// Writes a reference to each unfinished head that has one of `disk_ids`.
    pub async fn mark_heads(self, disk_ids: &BTreeSet<DiskId>) -> Result<()> {
        self.visit_heads(true, &|stored| disk_ids.contains(&stored.head.id) && !stored.head.is_final_tombstone()).await
    }

    /// Rule `CheckOtherHeads`: writes the references of each redirect, and of each unfinished head whose id another one has.
    /// With `are_final_tombstones_read`, that may be a final tombstone.
    pub async fn mark_duplicates(self, are_final_tombstones_read: bool) -> Result<()> {
        let (seen_ids, duplicate_ids) = (Mutex::new(BTreeSet::new()), Mutex::new(BTreeSet::new()));
        let visit_unfinished = |StoredHead { head, .. }: &StoredHead| {
            let is_moved = head.state == DiskState::Moved;
            if !is_moved && !seen_ids.lock().insert(head.id) {
                duplicate_ids.lock().insert(head.id);
            }
            is_moved
        };
        self.visit_heads(true, &visit_unfinished).await?;
        let visit_final = |StoredHead { head, .. }: &StoredHead| {
            duplicate_ids.lock().extend(seen_ids.lock().get(&head.id));
            false
        };
        if are_final_tombstones_read {
            self.visit_heads(false, &visit_final).await?;
        }
        let duplicate_ids = duplicate_ids.into_inner();
        if duplicate_ids.is_empty() { Ok(()) } else { self.mark_heads(&duplicate_ids).await }
    }
}
