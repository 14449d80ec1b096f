//! Following and deciding undeletes, which move a disk's head to another key.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::{StreamExt, stream};
use wakedisk_format::{DiskId, DiskKey, DiskState, Head, Parent};
use wakedisk_store::Requester;

use super::{HeadStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::protocol::soft_deletion;
use crate::util::reread::read_until_confirmed;

const CONCURRENT_HEAD_READS: usize = 256;

pub(crate) enum UndeleteOutcome {
    /// The head of the undeleted disk.
    Moved(Box<StoredHead>),
    Cancelled,
    /// The destination has a replacement tombstone. The source is unchanged.
    Unknown,
}

impl HeadStore {
    /// Returns the head that undeletes have moved `stored` to, or else `stored`.
    pub async fn follow_destinations(&self, requester: Requester, mut stored: StoredHead) -> Result<StoredHead> {
        while let Some(destination) = &stored.head.destination
            && let Some(next) = self.read_head(requester, destination).await?
            && next.head.id == stored.head.id
        {
            stored = next;
        }
        Ok(stored)
    }

    /// Reads the current head of the disk that has or had a head at `key`.
    pub async fn resolve_head(&self, requester: Requester, key: &DiskKey) -> Result<StoredHead> {
        self.follow_destinations(requester, self.read_existing_head(requester, key).await?).await
    }

    /// Reads the current head of the disk that `link` names. If the purge of a damaged head has ended its redirects, this
    /// searches the bucket, and returns `None` unless an intact head has `link.disk_id`.
    pub async fn resolve_ancestor(&self, requester: Requester, link: &Parent) -> Result<Option<StoredHead>> {
        let is_unresolved =
            |head: &Head| soft_deletion::is_replacement_tombstone(head) || head.state == DiskState::Moved;
        let is_ancestor = |stored: &StoredHead| stored.head.id == link.disk_id && !is_unresolved(&stored.head);
        let stored = self.resolve_head(requester, &link.key).await?;
        if !is_unresolved(&stored.head) {
            return Ok(Some(stored));
        }
        let cached_key = self.ancestor_keys.lock().get(&link.disk_id).cloned();
        if let Some(key) = cached_key
            && let Some(stored) = self.resolve_head(requester, &key).await.ok().filter(is_ancestor)
        {
            return Ok(Some(stored));
        }
        // A head with a destination may be the source of an undelete that has taken effect.
        let heads = self.search_heads(requester, link.disk_id).await?;
        let Some((key, _)) = heads.into_iter().min_by_key(|(_, head)| head.destination.is_some()) else {
            return Ok(None);
        };
        self.ancestor_keys.lock().insert(link.disk_id, key.clone());
        Ok(Some(self.resolve_head(requester, &key).await?).filter(is_ancestor))
    }

    /// Reads every head in the bucket to find the intact ones of `disk_id` that are no redirect and lead to no other. No
    /// redirect leads past a replacement tombstone.
    pub async fn search_heads(&self, requester: Requester, disk_id: DiskId) -> Result<BTreeMap<DiskKey, Head>> {
        // One listing may be corrupted in transit.
        let list_heads = || self.stream_heads(requester.class, || ready(())).map(|listed| listed.key);
        let keys: BTreeSet<_> = list_heads().chain(list_heads()).collect().await;
        let resolve_key = |key: DiskKey| async move {
            let read_head =
                || async { self.resolve_head(requester, &key).await.map(|stored| (stored.key, stored.head)) };
            read_until_confirmed(read_head, Result::is_ok).await
        };
        let mut results = stream::iter(keys).map(resolve_key).buffered(CONCURRENT_HEAD_READS).boxed();
        let mut heads = BTreeMap::new();
        while let Some(result) = results.next().await {
            match result {
                Ok((key, head)) if head.id == disk_id && head.state != DiskState::Moved => {
                    heads.insert(key, head);
                }
                Ok(_) | Err(EngineError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(heads)
    }

    /// Creates `proposed` at the destination of `source` unless a head exists there, and records a known outcome in
    /// `source`.
    pub async fn decide_undelete(
        &self,
        requester: Requester,
        source: &StoredHead,
        proposed: Head,
    ) -> Result<UndeleteOutcome> {
        let destination = source.head.destination.clone().expect("only a head with a destination is being undeleted");
        let occupant = self.create_head(requester, destination, proposed).await?.into_current();
        if soft_deletion::is_replacement_tombstone(&occupant.head) {
            return Ok(UndeleteOutcome::Unknown);
        }
        let mut head = source.head.clone();
        soft_deletion::end_undelete(&mut head, &occupant.head);
        // A conflicting swap has recorded the same outcome.
        let current = self.swap_head(requester, source, head).await?.into_current();
        // A fork's pin names its first key. If that head is lost, the marker keeps a pin that is still pending.
        if current.head.state == DiskState::Moved && source.head.parent.is_some() {
            self.write_marker(requester, &current.key, &current.etag).await;
        }
        Ok(match occupant.head.id == source.head.id {
            true => UndeleteOutcome::Moved(occupant.into()),
            false => UndeleteOutcome::Cancelled,
        })
    }

    /// Gives up the disk `source`, whose undelete has an unknown outcome. Its packs and its pin stay stored, because
    /// another head may own them. Returns the newest known version of `source`.
    pub async fn reduce_to_redirect(&self, requester: Requester, source: &StoredHead) -> Result<StoredHead> {
        let mut head = source.head.clone();
        soft_deletion::reduce_to_redirect(&mut head);
        Ok(self.swap_head(requester, source, head).await?.into_current())
    }
}
