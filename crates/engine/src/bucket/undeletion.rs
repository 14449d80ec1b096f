//! Following and deciding undeletes, which move a disk's head to another key.

use wakedisk_format::{DiskKey, Head};
use wakedisk_store::Requester;

use super::{HeadStore, StoredHead};
use crate::error::Result;
use crate::protocol::soft_deletion;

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

    /// Creates `proposed` at the destination of `source` unless a head exists there, and records the outcome in
    /// `source`. Returns the head at the destination if it is that of the undeleted disk.
    pub async fn decide_undelete(
        &self,
        requester: Requester,
        source: &StoredHead,
        proposed: Head,
    ) -> Result<Option<StoredHead>> {
        let destination = source.head.destination.clone().expect("only a head with a destination is being undeleted");
        let occupant = self.create_head(requester, destination, proposed).await?.into_current();
        let mut head = source.head.clone();
        soft_deletion::end_undelete(&mut head, &occupant.head);
        // A conflicting swap has recorded the same outcome.
        self.swap_head(requester, source, head).await?;
        Ok(Some(occupant).filter(|occupant| occupant.head.id == source.head.id))
    }
}
