//! Following undeletes, which move a disk's head to another key, and deciding their claims.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::Instant;
use wakedisk_format::{DiskId, DiskKey, DiskState, Head, Parent};
use wakedisk_store::Requester;

use super::listing::repair_missing_object;
use super::{HeadStore, StoredHead};
use crate::error::{EngineError, Result};
use crate::pacing::gc_rate::{HEAD_PAGE_COST, RateLimit};
use crate::protocol::soft_deletion;
use crate::util::reread::read_until_confirmed;

const CONCURRENT_HEAD_READS: usize = 256;
/// For this long, GC does not repeat a search that found no head. That only postpones the collection of inherited packs.
const MISSING_ANCESTOR_TTL: Duration = Duration::from_secs(3600);

pub(crate) enum ClaimOutcome {
    /// The head of the undeleted disk.
    Moved(Box<StoredHead>),
    Cancelled,
    /// The destination has a replacement tombstone. The source is unchanged.
    Unknown,
}

/// Where the key in a link to a disk leads.
pub(crate) enum ResolvedDisk {
    /// The disk's current head.
    Found(Box<StoredHead>),
    /// This key has no head.
    Lost(DiskKey),
    /// A head with another disk id has the key of a lost or damaged one. That shows nothing about the disk.
    Replaced,
}

impl ResolvedDisk {
    pub fn into_head(self) -> Option<StoredHead> {
        match self {
            Self::Found(stored) => Some(*stored),
            Self::Lost(_) | Self::Replaced => None,
        }
    }
}

impl HeadStore {
    /// Returns the head that undeletes have moved `stored` to, or else `stored`.
    pub async fn follow_destinations(&self, requester: Requester, mut stored: StoredHead) -> Result<StoredHead> {
        let mut visited_keys = BTreeSet::new();
        while let Some(destination) = &stored.head.destination
            && let Some(next) = self.read_head(requester, destination).await?
            && soft_deletion::has_moved_to(&stored.head, &next.head)
        {
            if !visited_keys.insert(next.key.clone()) {
                return Err(EngineError::from_damaged_object(&Self::format_key(&next.key), "it redirects to itself"));
            }
            stored = next;
        }
        Ok(stored)
    }

    /// Reads the current head of whichever disk has or had a head at `key`. A link has an id, and takes [`Self::resolve_disk`].
    pub async fn resolve_head(&self, requester: Requester, key: &DiskKey) -> Result<StoredHead> {
        self.follow_destinations(requester, self.read_existing_head(requester, key).await?).await
    }

    /// Reads the current head of the disk `disk_id`, which has or had a head at `key`.
    pub async fn resolve_disk(&self, requester: Requester, key: &DiskKey, disk_id: DiskId) -> Result<ResolvedDisk> {
        let stored = match self.read_head(requester, key).await? {
            None => return Ok(ResolvedDisk::Lost(key.clone())),
            Some(stored) if stored.head.id != disk_id => return Ok(ResolvedDisk::Replaced),
            Some(stored) => self.follow_destinations(requester, stored).await?,
        };
        Ok(match stored.head.destination.as_ref().filter(|_| stored.head.state == DiskState::Moved) {
            None => ResolvedDisk::Found(stored.into()),
            Some(key) if self.read_head(requester, key).await?.is_some() => ResolvedDisk::Replaced,
            Some(key) => ResolvedDisk::Lost(key.clone()),
        })
    }

    /// Reads the current head of the disk that `link` names. If its redirects end before that head, this
    /// searches the bucket, and returns `None` unless an intact head has `link.disk_id`.
    ///
    /// With a `rate_limit`, the search is charged to it, and `None` may be as old as [`MISSING_ANCESTOR_TTL`].
    pub async fn resolve_ancestor(
        &self,
        requester: Requester,
        link: &Parent,
        rate_limit: Option<RateLimit<'_>>,
    ) -> Result<Option<StoredHead>> {
        match self.resolve_disk(requester, &link.key, link.disk_id).await? {
            ResolvedDisk::Found(stored) => return Ok(Some(*stored)),
            ResolvedDisk::Lost(key) if key == link.key => {
                repair_missing_object(&self.store, requester, &Self::format_key(&key), 0).await?;
            }
            ResolvedDisk::Lost(_) | ResolvedDisk::Replaced => {}
        }
        let mut search_guard = None;
        loop {
            let cached_key = self.ancestor_keys.lock().get(&link.disk_id).cloned();
            if let Some(key) = cached_key
                && let Ok(ResolvedDisk::Found(stored)) = self.resolve_disk(requester, &key, link.disk_id).await
            {
                return Ok(Some(*stored));
            }
            let searched_at = self.missing_ancestors.lock().get(&link.disk_id).copied();
            if rate_limit.is_some() && searched_at.is_some_and(|time| time.elapsed() < MISSING_ANCESTOR_TTL) {
                return Ok(None);
            } else if rate_limit.is_none() || search_guard.is_some() {
                break;
            }
            // The lock's previous holder may have searched for the same ancestor.
            search_guard = Some(self.search_lock.lock().await);
        }
        // A head with a destination may be the source of an undelete that has taken effect.
        let heads = self.search_heads(requester, link.disk_id, rate_limit).await?;
        let mut ancestor = None;
        if let Some((key, _)) = heads.into_iter().min_by_key(|(_, head)| head.destination.is_some()) {
            self.ancestor_keys.lock().insert(link.disk_id, key.clone());
            ancestor = self.resolve_disk(requester, &key, link.disk_id).await?.into_head();
        }
        if ancestor.is_none() && rate_limit.is_some() {
            self.missing_ancestors.lock().insert(link.disk_id, Instant::now());
        }
        Ok(ancestor)
    }

    /// Makes [`Self::resolve_ancestor`] search again for the ancestors that had no head.
    pub fn clear_missing_ancestors(&self) {
        self.missing_ancestors.lock().clear();
    }

    /// Reads every head in the bucket to find the intact ones of `disk_id` that are no redirect or reservation, and lead to no other. No
    /// redirect leads past a replacement tombstone.
    pub async fn search_heads(
        &self,
        requester: Requester,
        disk_id: DiskId,
        rate_limit: Option<RateLimit<'_>>,
    ) -> Result<BTreeMap<DiskKey, Head>> {
        let charge_operations = move |count: usize| async move {
            if let Some(RateLimit { limiter, priority }) = rate_limit {
                limiter.take_tokens(priority, count).await;
            }
        };
        // One listing may be corrupted in transit.
        let list_heads =
            || self.stream_heads(requester.class, move || charge_operations(HEAD_PAGE_COST)).map(|listed| listed.key);
        let keys: BTreeSet<_> = list_heads().chain(list_heads()).collect().await;
        let resolve_key = |key: DiskKey| async move {
            let read_head =
                || async { self.resolve_head(requester, &key).await.map(|stored| (stored.key, stored.head)) };
            read_until_confirmed(read_head, Result::is_ok).await
        };
        let charge_read = move |key: DiskKey| async move {
            charge_operations(1).await;
            key
        };
        let mut results = stream::iter(keys).then(charge_read).map(resolve_key).buffered(CONCURRENT_HEAD_READS).boxed();
        let mut heads = BTreeMap::new();
        while let Some(result) = results.next().await {
            match result {
                Ok((key, head))
                    if head.id == disk_id && !matches!(head.state, DiskState::Moved | DiskState::Creating) =>
                {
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
    pub async fn decide_claim(
        &self,
        requester: Requester,
        source: &StoredHead,
        proposed: Head,
    ) -> Result<ClaimOutcome> {
        let destination = source.head.destination.clone().expect("a claim has a destination");
        let occupant = self.create_head(requester, destination, proposed).await?.into_current();
        if soft_deletion::is_replacement_tombstone(&occupant.head) {
            return Ok(ClaimOutcome::Unknown);
        }
        // Until the claim ends, the entry of `source` leads to `occupant`.
        if occupant.head.state == DiskState::Live {
            self.index_writer.ensure_live_entries(requester, &occupant).await;
        }
        let mut head = source.head.clone();
        soft_deletion::end_claim(&mut head, &occupant.head);
        // A conflicting swap has recorded the same outcome.
        self.swap_head(requester, source, head).await?;
        Ok(match soft_deletion::has_moved_to(&source.head, &occupant.head) {
            true => ClaimOutcome::Moved(occupant.into()),
            false => ClaimOutcome::Cancelled,
        })
    }

    /// Gives up the disk `source`, whose claim has an unknown outcome. Its packs and its pin stay stored, because
    /// another head may own them. Returns the newest known version of `source`.
    pub async fn reduce_to_redirect(&self, requester: Requester, source: &StoredHead) -> Result<StoredHead> {
        let mut head = source.head.clone();
        soft_deletion::reduce_to_redirect(&mut head);
        Ok(self.swap_head(requester, source, head).await?.into_current())
    }
}
