//! Finds the purged ancestors whose packs a disk owns.

use wakedisk_format::{DiskId, Head};
use wakedisk_store::Requester;

use super::{HeadStore, StoredHead};
use crate::error::Result;
use crate::pacing::gc_rate::RateLimit;

impl HeadStore {
    /// Returns the ancestors that have transferred their packs to `head`, directly or through one another, nearest
    /// first. Those that a shortcut skips have no packs. Rule `CompareSuccessorId`. The result ends early once
    /// `max_read_count` heads have been read.
    ///
    /// GC passes a `rate_limit`, as to [`Self::resolve_ancestor`]. A shortcut may be left over from before a restore of
    /// the bucket, so each ancestor in the result then names the previous one. Rule `ConfirmShortcutAtAncestor`.
    pub async fn find_inherited_disks(
        &self,
        requester: Requester,
        head: &Head,
        rate_limit: Option<RateLimit<'_>>,
        max_read_count: usize,
    ) -> Result<Vec<StoredHead>> {
        let mut inherited: Vec<StoredHead> = Vec::new();
        while inherited.len() < max_read_count {
            let child = inherited.last().map_or(head, |stored| &stored.head);
            let Some(link) = child.shortcut.as_ref().or(child.parent.as_ref()) else { break };
            let Some(ancestor) = self.resolve_ancestor(requester, link, rate_limit).await? else { break };
            let Some(successor) = &ancestor.head.successor else { break };
            if successor.disk_id == child.id || child.shortcut.is_some() && rate_limit.is_none() {
                inherited.push(ancestor);
                continue;
            } else if child.shortcut.is_none() {
                break;
            }
            let known_ids = Vec::from_iter([head.id].into_iter().chain(inherited.iter().map(|stored| stored.head.id)));
            let max_length = max_read_count - inherited.len();
            let Some((index, path)) = self.trace_successors(requester, ancestor, &known_ids, max_length).await? else {
                break;
            };
            inherited.truncate(index);
            inherited.extend(path.into_iter().rev());
        }
        Ok(inherited)
    }

    /// Follows the successors from `ancestor` to one of `known_ids`. Returns its index, and the tombstones before it. That
    /// is only `ancestor`, unless another collector is moving the shortcut, or a release before 0.6.0 has written it.
    async fn trace_successors(
        &self,
        requester: Requester,
        ancestor: StoredHead,
        known_ids: &[DiskId],
        max_length: usize,
    ) -> Result<Option<(usize, Vec<StoredHead>)>> {
        let (mut path, mut next) = (Vec::new(), Some(ancestor));
        while let Some(stored) = next.filter(|_| path.len() < max_length)
            && let Some(successor) = stored.head.get_farthest_successor().cloned()
        {
            path.push(stored);
            if let Some(index) = known_ids.iter().position(|disk_id| *disk_id == successor.disk_id) {
                return Ok(Some((index, path)));
            }
            next = self.resolve_disk(requester, &successor.key, successor.disk_id).await?.into_head();
        }
        Ok(None)
    }
}
