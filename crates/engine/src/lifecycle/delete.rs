//! Deleting disks and cancelling imports, both of which leave a tombstone.

use wakedisk_format::{DiskName, DiskState, Head};
use wakedisk_store::Class;

use super::DiskManager;
use crate::bucket::SnapshotQuery;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::util::precondition::check_disk_version;

impl DiskManager {
    /// Irreversibly deletes a sleeping disk and its snapshots, or cancels an import. Forks keep the data that they need.
    /// Ends an interrupted attachment whose holder is silent, and so is for disks without guests.
    pub async fn delete_disk(&self, name: &DiskName) -> Result<()> {
        self.delete_disk_with(name, true).await
    }

    pub(super) async fn delete_disk_with(&self, name: &DiskName, may_discard_unflushed: bool) -> Result<()> {
        match self.delete_live_disk(name, may_discard_unflushed).await {
            Err(EngineError::NotFound(_)) => self.delete_import(name).await,
            result => result,
        }
    }

    pub(super) async fn delete_live_disk(&self, name: &DiskName, may_discard_unflushed: bool) -> Result<()> {
        let delete = |head: &mut Head| {
            protocol::head::delete_disk(head);
            Ok(())
        };
        self.replace_content(name, true, may_discard_unflushed, SnapshotQuery::NONE, delete).await.map(drop)
    }

    pub(super) async fn delete_import(&self, name: &DiskName) -> Result<()> {
        let requester = Class::Control.into();
        let stored = self.heads.read_newest_head(requester, name).await?;
        let import =
            stored.filter(|stored| stored.head.state == DiskState::Creating && stored.head.reservation.is_none());
        let import = import.ok_or_else(|| EngineError::from_missing_disk(name))?;
        check_disk_version(&import.key, &import.head)?;
        if self.creator.cancel_creation(import).await?.head.state == DiskState::Live {
            return Err(EngineError::Conflict(format!("the import of {name} just finished; delete it again")));
        }
        Ok(())
    }
}
