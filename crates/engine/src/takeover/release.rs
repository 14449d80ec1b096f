//! What an operation on one disk does until its holder's log releases it.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use wakedisk_format::{AttachmentId, BlockMask, DiskName, FORMAT_VERSION, Holder, LastHolder, LogDescriptor, LogId};
use wakedisk_store::{Class, Requester};

use super::peers::{AttachmentProbe, Peer, SleepOutcome};
use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::{ContentVersion, HeadWrite, StoredDescriptor, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::layer::ChunkView;
use crate::packs::manifest::Manifest;
use crate::protocol::head::is_held_by;
use crate::util::request_scope::wait_for_request_end;

/// How long a forced wake waits for the holder to report its writes, and to put the disk to sleep.
const HOLDER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
/// Replaces that for a holder that has shown that it can write, whose eviction would skip the comparison of versions.
const HEALTHY_HOLDER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a restore or purge waits for a stalled takeover, whose end would spare the log's other disks a repair.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_DELAY: Duration = Duration::from_millis(100);

/// What to do about a disk whose records cannot be read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum DamagePolicy {
    /// Waits for log stores that do not answer, and fails if records are damaged.
    #[default]
    Fail,
    /// Also fails instead of waiting.
    FailOnStall,
    /// Succeeds, because the caller discards the disk's content.
    Ignore,
}

/// What a forced wake asks of the holder.
#[derive(Clone, Copy)]
pub(crate) struct SleepRequest {
    pub expected_version: Option<ContentVersion>,
    /// The disk has a holder again after this wake has sealed a log.
    pub has_survived_takeover: bool,
}

pub(crate) enum Release {
    /// The log is `Recovered`, and holds the disk no longer, although the head may still name it.
    LogRecovered(Box<LogDescriptor>),
    /// A newer version of the head, which does not name the log.
    HeadChanged(Box<StoredHead>),
}

impl Recoverer {
    /// Takes over the log that holds `stored`, and returns as soon as this disk is released. `observed` and
    /// `evicted_attachment` are those of [`TakeoverRequest`].
    pub async fn release_disk(
        self: &Arc<Self>,
        stored: &StoredHead,
        observed: Option<StoredDescriptor>,
        evicted_attachment: Option<AttachmentId>,
        policy: DamagePolicy,
    ) -> Result<Release> {
        let log_id = stored.head.holder.as_ref().expect("the disk has a holder").log_id;
        // The caller's first read or checkpoint needs these runs too, and a guest starts with chunk 0.
        let (packs, manifest) = (self.packs.clone(), Manifest::new(stored.head.manifest.clone()));
        let requester = Requester { class: Class::Prefetch, owner: stored.head.id.into() };
        let preload = async move {
            drop(manifest.load_directories(&packs.pages, requester).await);
            drop(manifest.resolve_views(&packs.pages, requester, &mut [ChunkView::new(0, BlockMask::MAX)]).await);
        };
        self.supervisor.spawn_task("disk", preload);
        let mut request = TakeoverRequest { log_id, goal: Goal::Recover, observed, evicted_attachment };
        loop {
            let (goal, takeover) = (request.goal, self.start_takeover(request));
            let wait_for_release = async {
                let released = takeover.wait_for_release(&stored.key).await;
                // A wake that was in flight on the log's host can make a released head name the log again.
                if released.head.swap_count > stored.head.swap_count { released } else { pending().await }
            };
            let wait_for_stall_timeout = async {
                loop {
                    takeover.wait_for_stall().await;
                    sleep(STALL_TIMEOUT).await;
                    if let Some(cause) = takeover.get_stall_cause() {
                        return cause;
                    }
                }
            };
            let result = tokio::select! {
                biased;
                released = wait_for_release => return Ok(Release::HeadChanged(released.into())),
                result = takeover.wait_for_result() => result,
                cause = takeover.wait_for_stall(), if policy == DamagePolicy::FailOnStall => {
                    Err(EngineError::Damaged(cause))
                }
                // The caller holds the disk's locks. The takeover has its own task, and continues.
                () = wait_for_request_end() => return Err(EngineError::Expired),
                cause = wait_for_stall_timeout, if policy == DamagePolicy::Ignore && goal == Goal::Recover => {
                    Err(EngineError::Damaged(cause))
                }
                current = self.poll_head(stored, log_id) => return Ok(Release::HeadChanged(current.into())),
            };
            let goal = match (goal, policy, result) {
                (Goal::Repair, _, result) => return self.check_repair(stored, log_id, result).await,
                (Goal::Recover, DamagePolicy::Ignore, Err(EngineError::Damaged(_))) => Goal::Abandon,
                (_, _, Err(error)) => return Err(error),
                (_, _, Ok(descriptor))
                    if policy != DamagePolicy::Ignore && descriptor.is_listed_as_damaged(&stored.key) =>
                {
                    Goal::Repair
                }
                (_, _, Ok(descriptor)) if policy != DamagePolicy::Ignore && descriptor.is_abandoned => {
                    return self.recheck_unlisted_head(stored, log_id).await;
                }
                (_, _, Ok(descriptor))
                    if policy != DamagePolicy::Ignore && descriptor.is_head_outdated(&stored.head) =>
                {
                    return self.recheck_outdated_head(stored, log_id, descriptor).await;
                }
                (_, _, Ok(descriptor)) => return Ok(Release::LogRecovered(descriptor.into())),
            };
            request = TakeoverRequest::new(log_id, goal);
        }
    }

    /// Only the head counts: another host may have released the disk, and deleted the slots, meanwhile.
    async fn check_repair(&self, stored: &StoredHead, log_id: LogId, result: Result<LogDescriptor>) -> Result<Release> {
        let current = self.heads.read_existing_head(Class::Control.into(), &stored.key).await?;
        if !is_held_by(&current.head, log_id) {
            return Ok(Release::HeadChanged(current.into()));
        } else if result?.is_head_outdated(&current.head) {
            return Err(EngineError::from_outdated_head(&stored.key.name, log_id));
        }
        let message =
            format!("flushed data of disk {} in log {log_id} is damaged; see the host's log", stored.key.name);
        Err(EngineError::Damaged(message))
    }

    /// Rule `HoldUnlistedDisks`. No repair is tried: the clean-up may have deleted last slots, which no end covers.
    async fn recheck_unlisted_head(&self, stored: &StoredHead, log_id: LogId) -> Result<Release> {
        let current = self.heads.read_existing_head(Class::Control.into(), &stored.key).await?;
        if is_held_by(&current.head, log_id) {
            return Err(EngineError::from_unlisted_head(&stored.key.name, log_id));
        }
        Ok(Release::HeadChanged(current.into()))
    }

    /// Rule `RereadOutdatedHead`: `stored` was read before the `Recovered` `descriptor`.
    async fn recheck_outdated_head(
        &self,
        stored: &StoredHead,
        log_id: LogId,
        descriptor: LogDescriptor,
    ) -> Result<Release> {
        let current = self.heads.read_existing_head(Class::Control.into(), &stored.key).await?;
        if !is_held_by(&current.head, log_id) {
            Ok(Release::HeadChanged(current.into()))
        } else if descriptor.is_head_outdated(&current.head) {
            Err(EngineError::from_outdated_head(&stored.key.name, log_id))
        } else {
            Ok(Release::LogRecovered(descriptor.into()))
        }
    }

    /// A sealed host that is still alive releases the disk long before a takeover would. The polls are not hedged.
    async fn poll_head(&self, stored: &StoredHead, log_id: LogId) -> StoredHead {
        let _permit = self.recoveries.polling_wakes.acquire().await;
        loop {
            sleep(POLL_DELAY).await;
            match self.heads.read_existing_head(Class::Heartbeat.into(), &stored.key).await {
                Ok(current) if !is_held_by(&current.head, log_id) => return current,
                _ => {}
            }
        }
    }

    /// Asks `last`, which was taken over, about its attachment.
    pub async fn probe_former_holder(&self, last: &LastHolder, name: &DiskName) -> AttachmentProbe {
        let Some(peer) = Peer::bind(&self.logs, &last.holder.api_url, last.holder.log_id) else {
            return AttachmentProbe::Failed;
        };
        self.peers.probe_attachment(&peer, name, last.attachment_id).await
    }

    /// Returns whether the holder promptly reports writes since `generation`, which its head need not show yet.
    pub async fn has_holder_written(&self, holder: &Holder, name: &DiskName, generation: u64) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &holder.api_url, holder.log_id) else { return false };
        timeout(HOLDER_REQUEST_TIMEOUT, self.peers.has_writes_after(&peer, name, generation)).await == Ok(true)
    }

    /// Precedes the takeover of a forced wake, which must follow only [`SleepOutcome::Failed`]. `observed` is the
    /// `Active` descriptor of the holder's log. Fails if the holder answers that it does not have the expected version.
    pub async fn prepare_eviction(
        &self,
        stored: &StoredHead,
        observed: &mut StoredDescriptor,
        request: SleepRequest,
    ) -> Result<SleepOutcome> {
        let outcome = match self.logs.contains(observed.log_id) {
            true => SleepOutcome::Failed,
            false => self.request_sleep(stored, observed, request).await?,
        };
        if outcome != SleepOutcome::Failed || observed.descriptor.host_format_version >= FORMAT_VERSION {
            return Ok(outcome);
        }
        // The holder could not read its eviction, and would move the disk to its next log. A head that it cannot read
        // either makes it close the disk instead.
        let write = self.heads.swap_head(Class::Control.into(), stored, stored.head.clone()).await?;
        Ok(if matches!(write, HeadWrite::Written(_)) { SleepOutcome::Failed } else { SleepOutcome::HeadChanged })
    }

    /// Returns [`SleepOutcome::Failed`] unless the holder promptly released the disk, or handed it over.
    async fn request_sleep(
        &self,
        stored @ StoredHead { key, head, .. }: &StoredHead,
        observed: &mut StoredDescriptor,
        SleepRequest { expected_version, has_survived_takeover }: SleepRequest,
    ) -> Result<SleepOutcome> {
        let log_id = observed.log_id;
        let Some(peer) = Peer::bind(&self.logs, &observed.descriptor.api_url, log_id) else {
            return Ok(SleepOutcome::Failed);
        };
        let request = async {
            let outcome = self.peers.request_release(&peer, &key.name, head.attachment_id, expected_version).await?;
            if outcome == SleepOutcome::HandingOver {
                self.poll_head(stored, log_id).await;
            }
            Ok(outcome)
        };
        let is_healthy = has_survived_takeover && expected_version.is_some();
        let result = tokio::select! {
            biased;
            result = timeout(if is_healthy { HEALTHY_HOLDER_TIMEOUT } else { HOLDER_REQUEST_TIMEOUT }, request) => result,
            () = wait_for_request_end() => return Err(EngineError::Expired),
            never = self.poll_descriptor(observed) => match never {},
        };
        let outcome = result.unwrap_or(Ok::<_, EngineError>(SleepOutcome::Failed))?;
        if outcome == SleepOutcome::Failed {
            return Ok(outcome);
        }
        // The answer may come from a later process at the holder's address, so only the head counts.
        let current = self.heads.read_live_head(Class::Control.into(), &key.name).await;
        let is_unchanged = current.is_ok_and(|current| {
            current.head.holder == head.holder && current.head.attachment_id == head.attachment_id
        });
        Ok(if is_unchanged { SleepOutcome::Failed } else { outcome })
    }

    /// Keeps `observed` up to date. The wait for the lease counts from the first read of the last heartbeat, which may
    /// have been in flight when the wake began.
    async fn poll_descriptor(&self, observed: &mut StoredDescriptor) -> Infallible {
        let _permit = self.recoveries.polling_wakes.acquire().await;
        loop {
            sleep(POLL_DELAY).await;
            if let Ok(current) = self.descriptors.refresh_descriptor(Class::Heartbeat, observed.clone()).await {
                *observed = current;
            }
        }
    }
}
