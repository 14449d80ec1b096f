//! Finds the bucket's own record of a disk's deletion. A backup target expires nothing without it.

use futures::{StreamExt, stream};
use wakedisk_format::{DiskId, DiskName, DiskState};
use wakedisk_store::Class;

use super::DiskManager;
use crate::error::{EngineError, Result};

const CONCURRENT_READ_COUNT: usize = 8;

impl DiskManager {
    /// Returns whether a head of `name` records that the disk `id` was deleted, or undeleted under another name.
    /// Fails if the disk is live, or if a head that may have been its newest is unreadable.
    pub async fn has_tombstone(&self, name: &DiskName, id: DiskId) -> Result<bool> {
        let requester = Class::Control.into();
        let keys = self.heads.list_incarnations(requester, name).await?;
        let (newest_key, keys) = (keys.last().cloned(), keys.into_iter().rev());
        let reads = stream::iter(keys).map(|key| async move { self.heads.read_existing_head(requester, &key).await });
        let mut reads = reads.buffered(CONCURRENT_READ_COUNT).boxed();
        while let Some(stored) = reads.next().await {
            let head = stored?.head;
            match head.state {
                _ if head.id != id || head.was_never_live => {}
                DiskState::Creating => {}
                DiskState::Live => return Err(EngineError::Conflict(format!("disk {name} with id {id} exists"))),
                // After an undelete under the same name, only the head at `destination` has the disk's state.
                _ => match head.destination.filter(|destination| destination.name == *name) {
                    None => return Ok(true),
                    Some(key)
                        if Some(&key) > newest_key.as_ref()
                            && self.heads.read_head(requester, &key).await?.is_some() =>
                    {
                        return Err(EngineError::Conflict(format!("disk {name} with id {id} has just been undeleted")));
                    }
                    Some(_) => return Ok(false),
                },
            }
        }
        Ok(false)
    }
}
