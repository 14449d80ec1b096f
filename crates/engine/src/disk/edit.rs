//! Changes to the head of an awake disk: snapshots and resizing.

use wakedisk_format::{Head, SnapshotId};
use wakedisk_store::Class;

use super::Disk;
use super::checkpoint::CheckpointExtras;
use crate::bucket::StoredHead;
use crate::error::Result;
use crate::util::request_scope::check_request_scope;

/// Changes a head, or refuses to. A swap can land and still report a conflict, so an edit must leave a head that
/// already has it unchanged.
pub(crate) trait HeadEdit: Fn(&mut Head) -> Result<()> + Send + Sync + 'static {}

impl<T: Fn(&mut Head) -> Result<()> + Send + Sync + 'static> HeadEdit for T {}

impl Disk {
    /// Returns the last version of the head that this host wrote, once no checkpoint is running.
    pub(crate) async fn get_head(&self) -> StoredHead {
        self.head.lock().await.clone()
    }

    /// Returns whether `head` is still the version in the store.
    pub(crate) async fn is_head_current(&self, head: &Head) -> bool {
        let current = self.services.heads.read_existing_head(self.get_requester(Class::Gc), &self.key).await;
        current.ok().is_none_or(|current| current.head == *head)
    }

    /// Checkpoints every completed write, and applies `edit` in the same swap. Must not be cancelled.
    pub(crate) async fn edit_head(&self, edit: impl HeadEdit) -> Result<StoredHead> {
        drop(self.lock_open_state()?);
        let mut head = self.get_head().await.head;
        check_request_scope(&*self.services.environment)?;
        // An edit that is refused from the start publishes nothing.
        edit(&mut head)?;
        let epoch = head.epoch;
        let edit = |head: &mut Head| {
            // Before a re-attachment, other hosts may have changed the snapshots.
            if head.epoch != epoch {
                check_request_scope(&*self.services.environment)?;
            }
            edit(head)
        };
        self.commit_completed_writes().await?;
        let mut stored = self.head.lock().await;
        self.write_checkpoint(&mut stored, Class::Control, CheckpointExtras::default(), edit).await?;
        Ok(stored.clone())
    }

    /// Removes marked snapshots that have no pin. Unlike [`Self::edit_head`], it cuts no generation.
    pub(crate) async fn drop_snapshots(&self, ids: Vec<SnapshotId>) -> Result<StoredHead> {
        let disk = self.to_arc();
        let remove = move |head: &mut Head| {
            head.snapshots.retain(|snapshot| !ids.contains(&snapshot.id));
            Ok(())
        };
        let checkpoint = async move {
            let mut stored = disk.head.lock().await;
            disk.write_checkpoint(&mut stored, Class::Checkpoint, CheckpointExtras::default(), remove).await?;
            Ok(stored.clone())
        };
        self.services.environment.run_detached(checkpoint).await
    }
}
