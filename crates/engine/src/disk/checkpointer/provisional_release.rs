//! Releases a disk to a conditional forced wake, so that only the wake's own swap ends the guest.
//!
//! The holder pauses the disk and leaves the head as a takeover would, so other operations ask it whether it can
//! re-attach the disk. It does that unless the wake has taken the head in time. See `journal/bugs/k10-refused-wake-ends-guest.md`.

use std::time::Duration;

use tokio::time::timeout;
use wakedisk_format::Head;
use wakedisk_store::Class;

use super::checkpoint::CheckpointExtras;
use super::reattach::wait_for_head_change;
use super::{Checkpointer, Reply};
use crate::bucket::{ContentVersion, StoredHead};
use crate::disk::state::Access;
use crate::error::{EngineError, Result};
use crate::protocol;
use crate::util::request_scope::RequestScope;

/// How long the guest waits for the wake's swap.
const WAKE_TIMEOUT: Duration = Duration::from_secs(5);

impl Checkpointer {
    /// Serves [`super::Request::ReleaseProvisionally`]. Afterwards the disk is closed, or not paused.
    pub(super) async fn release_provisionally(
        &mut self,
        expected_version: ContentVersion,
        scope: RequestScope,
        reply: Reply<StoredHead>,
    ) {
        if let Err(error) = self.pause_disk(expected_version, &scope) {
            return drop(reply.send(Err(error)));
        }
        let release = |head: &mut Head| {
            protocol::head::clear_recovered_holder(head);
            Ok(())
        };
        let (requester, extras) = (self.disk.get_requester(Class::Control), &mut CheckpointExtras::default());
        extras.history = self.disk.take_final_history();
        let current = match self.attempt_checkpoint(requester, extras, &release).await {
            Ok(None) => {
                drop(reply.send(Ok(self.stored.clone())));
                let change = timeout(WAKE_TIMEOUT, wait_for_head_change(&self.services.heads, &self.stored)).await;
                change.unwrap_or_else(|_| self.stored.clone())
            }
            Ok(Some(conflicting)) => {
                drop(reply.send(Err(self.describe_change())));
                conflicting
            }
            // That has closed the disk.
            Err(error) => return drop(reply.send(Err(error))),
        };
        // Every error closes the disk, which reports it.
        drop(self.reattach_disk(current).await);
    }

    /// Pauses only a disk whose head has every completed write, so that no record is in flight.
    fn pause_disk(&self, expected_version: ContentVersion, scope: &RequestScope) -> Result<()> {
        scope.check_deadline(&*self.services.environment)?;
        let mut state = self.disk.lock_state_with_version(expected_version)?;
        if state.layers.generation != self.stored.head.generation {
            return Err(self.describe_change());
        }
        state.access = Access::Paused;
        Ok(())
    }

    fn describe_change(&self) -> EngineError {
        EngineError::Conflict(format!("the head of disk {} is changing; repeat the request", self.disk.name()))
    }
}
