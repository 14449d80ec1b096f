//! Attachments that a takeover has interrupted. Their heads are released, but their holders may be about to re-attach.

use wakedisk_format::AttachmentId;

use super::DiskManager;
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};
use crate::protocol::head::find_interrupted_attachment;
use crate::util::request_scope::check_request_scope;

/// What an operation does about an interrupted attachment.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum InterruptionPolicy {
    /// The operation is forced, or neither ends the attachment nor depends on its writes.
    #[default]
    Ignore,
    /// The disk counts as awake if its holder can re-attach it. Otherwise the unflushed writes are discarded.
    DiscardWrites,
    /// Like `DiscardWrites`, but fails instead of discarding them, unless the head shows that there are none.
    RequireWrites,
    /// Like `RequireWrites`, but also fails if there are none. For operations that refuse an awake disk.
    RequireEnd,
}

impl InterruptionPolicy {
    /// Returns the policy of a delete or a restore. Neither silence nor a refused connection shows that a guest has ended.
    pub(super) fn for_replacement(may_discard_unflushed: bool) -> Self {
        if may_discard_unflushed { Self::DiscardWrites } else { Self::RequireEnd }
    }
}

impl DiskManager {
    /// Waits until this host has a log to which it can re-attach `attachment_id`, and returns whether uploads of its disk
    /// are progressing. Fails unless the attachment is open here.
    pub async fn probe_attachment(&self, attachment_id: AttachmentId) -> Result<bool> {
        while let Some(disk) = self.get_open_disks().into_iter().find(|disk| disk.attachment_id() == attachment_id) {
            if self.logs.wait_for_active().await.confirm_ownership().await {
                return Ok(self.packs.pending_uploads.is_progressing(disk.id(), self.disk_services.store.health()));
            }
        }
        Err(EngineError::NotFound(format!("attachment {attachment_id} is not open on this host")))
    }

    /// Applies `policy` to a released head.
    pub(super) async fn check_interruption(&self, stored: &StoredHead, policy: InterruptionPolicy) -> Result<()> {
        let interrupted = find_interrupted_attachment(&stored.head).filter(|_| policy != InterruptionPolicy::Ignore);
        let Some(last) = interrupted else { return Ok(()) };
        let name = stored.key.name.clone();
        if self.recoverer.can_reattach(&last).await {
            Err(EngineError::HeldElsewhere { name, holder: last.holder.into() })
        } else if policy != InterruptionPolicy::DiscardWrites && !stored.head.is_quiesced {
            Err(EngineError::UnflushedWrites { name, host_name: last.holder.host_name })
        } else if policy == InterruptionPolicy::RequireEnd {
            Err(EngineError::Conflict(format!(
                "disk {name} is awake on host {}, which was taken over and may still resume it; sleep it first",
                last.holder.host_name
            )))
        } else {
            check_request_scope(&*self.environment)
        }
    }
}
