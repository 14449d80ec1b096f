//! Attachments that a takeover has interrupted. Their heads are released, but their holders may be about to re-attach.

use std::time::Duration;

use tokio::time::sleep;
use wakedisk_format::AttachmentId;
use wakedisk_store::{Direction, SaturatingDuration, Store};

use super::DiskManager;
use crate::bucket::StoredHead;
use crate::disk::Disk;
use crate::error::{EngineError, Result};
use crate::log::Log;
use crate::protocol::head::find_interrupted_attachment;
use crate::util::request_scope::check_request_scope;

/// A holder that has nothing to lose waits at least this long for the bucket, and this many times its usual latency.
const MIN_BUCKET_TIMEOUT: Duration = Duration::from_millis(300);
const BUCKET_TIMEOUT_FACTOR: u32 = 3;

fn is_throttled(store: &Store) -> bool {
    [Direction::Read, Direction::Write].into_iter().any(|direction| store.get_throttle_factor(direction) > 1.0)
}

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
    /// Waits until this host reaches the bucket and has a log to which it can re-attach `attachment_id`, and returns whether
    /// uploads of its disk are progressing. Fails with [`EngineError::NotFound`] unless the attachment is open here, and with
    /// [`EngineError::Fenced`] if its sleep lacks only the bucket, so that a takeover loses no write.
    pub async fn probe_attachment(&self, attachment_id: AttachmentId) -> Result<bool> {
        while let Some(disk) = self.get_open_disks().into_iter().find(|disk| disk.attachment_id() == attachment_id) {
            let confirm_log = async {
                let log = self.logs.wait_for_active().await;
                log.confirm_ownership().await && self.confirm_bucket_access(&log).await
            };
            tokio::select! {
                biased;
                is_confirmed = confirm_log => if is_confirmed {
                    return Ok(self.packs.pending_uploads.is_progressing(disk.id(), self.disk_services.store.health()));
                },
                () = self.wait_until_evictable(&disk) => return Err(EngineError::Fenced(format!(
                    "attachment {attachment_id} has every write in its log, but this host does not reach the bucket"
                ))),
            }
        }
        Err(EngineError::NotFound(format!("attachment {attachment_id} is not open on this host")))
    }

    /// Log servers renew the lease without the bucket, which a sleep needs. Returns false if `log` is sealed.
    async fn confirm_bucket_access(&self, log: &Log) -> bool {
        let store = &self.disk_services.store;
        let has_failed = store.health().get_stall_cause().is_some() && !is_throttled(store);
        !has_failed && !log.is_heartbeat_overdue() || log.confirm_active_descriptor(1).await
    }

    /// Returns once the bucket has had time to answer, and `disk` is going to sleep with all its writes in the log. The seal
    /// would only add to the requests of a store that throttles.
    async fn wait_until_evictable(&self, disk: &Disk) {
        let store = &self.disk_services.store;
        loop {
            let latency = Duration::saturating_from_secs_f64(store.get_idle_latency());
            sleep(MIN_BUCKET_TIMEOUT.max(latency.saturating_mul(BUCKET_TIMEOUT_FACTOR))).await;
            if disk.is_closing_durably() && !is_throttled(store) {
                return;
            }
        }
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
