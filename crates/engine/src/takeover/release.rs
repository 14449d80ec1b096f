//! What an operation on one disk does until its holder's log releases it.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::{Instant, sleep};
use wakedisk_format::{AttachmentId, BlockMask, Head, LogDescriptor, LogId, ManifestRef};
use wakedisk_store::{Class, Direction, Requester};

use super::{Goal, Recoverer, TakeoverRequest, WakeGuard};
use crate::bucket::{StoredDescriptor, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::fetcher::EntryKind;
use crate::packs::layer::ChunkView;
use crate::packs::manifest::Manifest;
use crate::protocol::head::is_held_by;
use crate::util::request_scope::wait_for_request_end;

pub(super) const POLL_DELAY: Duration = Duration::from_millis(100);
/// The delay between the polls of a head grows to the time waited divided by this.
const POLL_DELAY_DIVISOR: u32 = 8;
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);

/// What to do about a disk whose records cannot be read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum DamagePolicy {
    /// Waits for log stores that do not answer, and fails if records are damaged.
    #[default]
    Fail,
    /// Also fails instead of waiting.
    FailOnStall,
    /// Like `FailOnStall`, but accepts a disk that a `Recovered` log still holds, because the caller discards its content.
    Ignore,
}

pub(crate) enum Release {
    /// The log is `Recovered`, and holds the disk no longer, although the head may still name it.
    LogRecovered(Box<LogDescriptor>),
    /// A newer version of the head, which does not name the log.
    HeadChanged(Box<StoredHead>),
    /// The released version, which is not stored. The caller publishes it by its own swap, and then drops the guard.
    Proposed(Box<StoredHead>, WakeGuard),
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
        accepts_proposal: bool,
    ) -> Result<Release> {
        let log_id = stored.head.holder.as_ref().expect("the disk has a holder").log_id;
        tracing::trace!(log = %log_id, disk = %stored.key.name, "joined the takeover");
        // Most disks of a log with a checkpoint table have a later manifest than their head. A later preload takes fewer GETs.
        if observed.as_ref().is_none_or(|observed| observed.descriptor.checkpoint_table.is_none())
            && self.slots.get_store().get_throttle_factor(Direction::Read) <= 1.0
        {
            self.start_preload(Class::Prefetch, &stored.head, stored.head.manifest.clone());
        }
        // These reads are due within a few round trips, but on a host without log servers they would delay commits.
        let class = if self.config.log_servers.is_empty() { Class::Prefetch } else { Class::DemandRead };
        let preload_manifest = |manifest: ManifestRef| {
            if !manifest.runs.is_empty() {
                self.start_preload(class, &stored.head, manifest);
            }
        };
        // The takeover of a log that was abandoned meanwhile reports its stall until it next reads the descriptor.
        let is_recovered = observed.as_ref().is_some_and(StoredDescriptor::is_recovered);
        let mut request = TakeoverRequest { log_id, goal: Goal::Recover, observed, evicted_attachment };
        loop {
            let (goal, takeover) = (request.goal, self.start_takeover(request));
            let guard = (accepts_proposal && goal == Goal::Recover).then(|| takeover.disks.wakes.register_wake(stored));
            let wait_for_release = async {
                let released = takeover.disks.wait_for_release(&stored.key).await;
                // A wake that was in flight on the log's host can make a released head name the log again.
                if released.head.swap_count > stored.head.swap_count { released } else { pending().await }
            };
            let fails_on_stall = policy != DamagePolicy::Fail && !(is_recovered && goal == Goal::Recover);
            let result = tokio::select! {
                biased;
                released = wait_for_release => return Ok(Release::HeadChanged(released.into())),
                result = takeover.wait_for_result() => result,
                Some(proposal) = OptionFuture::from(guard.as_ref().map(|guard| guard.wait_for_proposal(stored))) => {
                    return Ok(Release::Proposed(proposal.into(), guard.expect("only a guard receives a proposal")));
                }
                cause = takeover.wait_for_stall(), if fails_on_stall => Err(cause),
                // The caller holds the disk's locks. The takeover has its own task, and continues.
                () = wait_for_request_end() => return Err(EngineError::Expired),
                current = self.poll_head(stored, log_id) => return Ok(Release::HeadChanged(current.into())),
                never = takeover.disks.watch_manifest(&stored.key, preload_manifest) => match never {},
            };
            let goal = match (goal, policy, result) {
                (Goal::Repair, _, result) => {
                    return self.check_repair(stored, log_id, takeover.check_disk_keys(&stored.key).and(result)).await;
                }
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

    /// The first read or checkpoint after the release needs the runs of `head`, and a guest starts with chunk 0.
    fn start_preload(&self, class: Class, head: &Head, manifest: ManifestRef) {
        let (packs, head, manifest) = (self.packs.clone(), head.clone(), Manifest::new(manifest));
        let requester = Requester { class, owner: head.id.into() };
        self.supervisor.spawn_task("disk", async move {
            let mut views = [ChunkView::new(0, BlockMask::MAX)];
            // Errors are left to the reads that need the data.
            drop(manifest.load_directories(&packs.pages, requester).await);
            drop(manifest.resolve_views(&packs.pages, requester, &mut views).await);
            let locations = views[0].fragments.iter().map(|fragment| fragment.location);
            let missing = Vec::from_iter(locations.filter(|location| packs.fetcher.is_missing(*location)));
            if class == Class::DemandRead
                && let Ok(keys) = packs.keys.load_disk_keys(&head).await
            {
                drop(packs.fetcher.fetch_with_neighbors(requester, &keys, EntryKind::Frame, &missing, &[]).await);
            }
        });
    }

    /// Takes over the log that holds `stored`, for the holder or its successor. Returns the next version of the head to
    /// examine, or `None` if the attachment is evicted. Sets `recovered_log` if that version may still name the log.
    pub async fn release_attachment(
        self: &Arc<Self>,
        stored: StoredHead,
        recovered_log: &mut Option<LogId>,
    ) -> Result<Option<StoredHead>> {
        match self.release_disk(&stored, None, None, DamagePolicy::Fail, false).await {
            // Each attempt has waited for the log stores.
            Err(EngineError::LogUnavailable(_)) => Ok(Some(stored)),
            Err(error) => Err(error),
            Ok(Release::Proposed(..)) => unreachable!("accepts_proposal is false"),
            Ok(Release::HeadChanged(changed)) => Ok(Some(*changed)),
            Ok(Release::LogRecovered(log)) if log.is_evicted(stored.head.attachment_id) => Ok(None),
            Ok(Release::LogRecovered(_)) => {
                *recovered_log = stored.head.holder.map(|holder| holder.log_id);
                self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await.map(Some)
            }
        }
    }

    /// Only the head counts: another host may have released the disk, and deleted the slots, meanwhile.
    async fn check_repair(&self, stored: &StoredHead, log_id: LogId, result: Result<LogDescriptor>) -> Result<Release> {
        let current = self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await?;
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
        let current = self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await?;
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
        let current = self.heads.read_existing_head(Class::Recovery.into(), &stored.key).await?;
        if !is_held_by(&current.head, log_id) {
            Ok(Release::HeadChanged(current.into()))
        } else if descriptor.is_head_outdated(&current.head) {
            Err(EngineError::from_outdated_head(&stored.key.name, log_id))
        } else {
            Ok(Release::LogRecovered(descriptor.into()))
        }
    }

    /// A sealed host that is still alive releases the disk long before a takeover would. The polls are not hedged.
    pub(super) async fn poll_head(&self, stored: &StoredHead, log_id: LogId) -> StoredHead {
        let started_at = Instant::now();
        let _permit = self.recoveries.polling_wakes.acquire().await;
        loop {
            sleep((started_at.elapsed() / POLL_DELAY_DIVISOR).clamp(POLL_DELAY, MAX_POLL_DELAY)).await;
            match self.heads.read_existing_head(Class::Heartbeat.into(), &stored.key).await {
                Ok(current) if !is_held_by(&current.head, log_id) => return current,
                _ => {}
            }
        }
    }
}
