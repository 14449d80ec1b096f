//! Disks that wait for their holder's log: the state of its takeover, and accepting the last checkpoint if it is lost.

use std::convert::Infallible;

use futures::FutureExt;
use futures::future::{OptionFuture, join, maybe_done, pending};
use wakedisk_format::{Claim, DiskName, Head, LogDescriptor, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use super::release::ReleaseOptions;
use crate::bucket::{HeadWrite, StoredHead};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol::descriptor::is_replacement_descriptor;
use crate::protocol::head::{clear_recovered_holder, end_attachment, record_discard};
use crate::takeover::{DamagePolicy, Goal, TakeoverRequest};
use crate::util::request_scope::{check_request_scope, run_until_request_end, wait_for_request_end};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TakeoverState {
    /// A descriptor that has replaced a lost one has no claim.
    Running(Option<Claim>),
    /// The takeover has ended without releasing the disk.
    Damaged,
    /// The same, while the disk's key is unavailable for this reason.
    KeyUnavailable(String),
}

/// What a disk loses by continuing from its checkpoint.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FlushLoss {
    /// Why the flushes since the checkpoint cannot be recovered.
    pub cause: String,
    /// The flushes that the rest of the log names. Later ones may have left no trace.
    pub known_flush_count: u64,
    /// After a discard, the other disks that the abandoned log still holds.
    pub other_disks: Vec<DiskName>,
}

impl DiskManager {
    /// Like [`Self::get_disk_info`], with the takeover that the disk waits for.
    pub async fn get_disk_and_takeover(&self, name: &DiskName) -> Result<(DiskInfo, Option<TakeoverState>)> {
        if let Some(disk) = self.get_open_disk(name) {
            return Ok((disk.get_info(), None));
        }
        let stored = self.heads.read_live_head(Class::Control.into(), name).await?;
        let read_takeover = async {
            let Some(holder) = &stored.head.holder else { return Ok(None) };
            let descriptor = self.descriptors.read_descriptor(Class::Control, holder.log_id).await?.descriptor;
            Ok(match descriptor.state {
                LogState::Sealing => Some(TakeoverState::Running(descriptor.claim)),
                LogState::Active => None,
                LogState::Recovered(_)
                    if descriptor.is_damaged(&stored.key)
                        || self.confirm_outdated_head(&stored, &descriptor).await? =>
                {
                    let key_error = self.packs.keys.load_disk_keys(&stored.head).await.err();
                    Some(
                        key_error
                            .map_or(TakeoverState::Damaged, |error| TakeoverState::KeyUnavailable(error.to_string())),
                    )
                }
                LogState::Recovered(_) => None,
            })
        };
        futures::try_join!(self.catalog.describe_disk(&stored), read_takeover)
    }

    /// Returns whether `stored` is older than `descriptor`, which was read after it, and is still the current head.
    async fn confirm_outdated_head(&self, stored: &StoredHead, descriptor: &LogDescriptor) -> Result<bool> {
        Ok(descriptor.is_head_outdated(&stored.head)
            && self.heads.read_existing_head(Class::Control.into(), &stored.key).await?.etag == stored.etag)
    }

    /// Tries to recover the disk, and returns no loss if that succeeds. Otherwise discards the flushes since its
    /// checkpoint, except the unbroken chain that the rest of the log has, if `is_loss_accepted`, which releases it.
    pub async fn accept_checkpoint(
        &self,
        name: &DiskName,
        is_loss_accepted: bool,
    ) -> Result<(DiskInfo, Option<FlushLoss>)> {
        self.run_exclusively(name, async move |manager, name| manager.recover_or_discard(&name, is_loss_accepted).await)
            .await
    }

    /// Ends the takeovers of `host_name` that cannot succeed now. Returns the disks that the abandoned logs still hold.
    pub async fn abandon_logs(&self, host_name: &str) -> Result<Vec<DiskName>> {
        self.recoverer.abandon_logs(host_name).await
    }

    async fn recover_or_discard(
        &self,
        name: &DiskName,
        is_loss_accepted: bool,
    ) -> Result<(DiskInfo, Option<FlushLoss>)> {
        let (requester, mut descriptor_cause) = (Class::Control.into(), None);
        loop {
            let stored = self.heads.read_live_head(requester, name).await?;
            let Some(log_id) = stored.head.holder.as_ref().map(|holder| holder.log_id) else {
                return Ok((self.catalog.describe_disk(&stored).await?, None));
            };
            // Rule `DiscardOnlyWithKey`. While they are held, this host's takeovers have the keys too.
            let _keys = self.packs.keys.load_disk_keys(&stored.head).await?;
            let options = ReleaseOptions { damage_policy: DamagePolicy::FailOnStall, ..ReleaseOptions::default() };
            let cause = match self.ensure_released(name, options).await {
                Ok(released) => return Ok((self.catalog.describe_disk(&released).await?, None)),
                Err(error) if error.is_log_unreadable() => error.to_string(),
                Err(error) => return Err(error),
            };
            if self.heads.read_live_head(requester, name).await?.etag != stored.etag {
                continue;
            }
            let descriptor = match self.descriptors.read_descriptor(Class::Control, log_id).await {
                Err(EngineError::Damaged(_)) if is_loss_accepted => {
                    self.recoverer.abandon_lost_descriptor(log_id).await?;
                    descriptor_cause = Some(cause);
                    continue;
                }
                Err(EngineError::Damaged(_)) => LogDescriptor { state: LogState::Sealing, ..LogDescriptor::default() },
                result => result?.descriptor,
            };
            let cause = descriptor_cause.clone().unwrap_or(cause);
            // Only the descriptor was unreadable, and only for a moment.
            if descriptor.state == LogState::Active {
                continue;
            }
            // Without a readable table, the head's own checkpoint is the newest.
            let head = match self.recoverer.slots.read_table(Class::Control, log_id, &descriptor, 1).await {
                Err(EngineError::Damaged(_)) => stored.head.clone(),
                table => table?.advance_head(&stored.head),
            };
            // `cause` may predate this request. A discard makes its own new attempt below.
            let is_retried = !is_loss_accepted && descriptor.state == LogState::Sealing;
            let retry = async {
                if !is_retried {
                    return Ok(false);
                }
                // A slow takeover is no evidence of a loss. It has its own task, and continues after the request.
                tokio::select! {
                    biased;
                    result = self.recoverer.run_new_takeover(log_id, Goal::Retry) => Ok(result.is_ok()),
                    () = wait_for_request_end() => Err(EngineError::Expired),
                }
            };
            let find_newest_generation = async {
                let parts = match descriptor.floors.is_empty() || is_replacement_descriptor(&descriptor) {
                    true => &self.recoverer.find_lost_parts(log_id, &descriptor).await,
                    false => &descriptor,
                };
                self.recoverer.find_newest_generation(log_id, parts, &head).await
            };
            // For the report. A salvage that stalls leaves the checkpoint, as the worst result of a discard.
            let salvage = (!is_loss_accepted).then(|| self.recoverer.salvage_disk(log_id, &descriptor, &stored));
            let mut salvage = Box::pin(maybe_done(OptionFuture::from(salvage)));
            let (newest_generation, is_recovered) = tokio::select! {
                biased;
                results = join(find_newest_generation.boxed(), retry) => results,
                never = salvage.as_mut().then(|()| pending::<Infallible>()) => match never {},
            };
            if is_recovered? || is_retried && self.heads.read_live_head(requester, name).await?.etag != stored.etag {
                continue;
            }
            let count_lost_flushes = |head: &Head| newest_generation.saturating_sub(head.generation);
            if !is_loss_accepted {
                let mut checkpoint = stored.clone();
                salvage.as_mut().await;
                checkpoint.head = match salvage.as_mut().take_output().flatten() {
                    Some(Err(EngineError::LogUnavailable(_))) | None => head,
                    Some(result) => result?.unwrap_or(head),
                };
                let loss = FlushLoss {
                    cause,
                    known_flush_count: count_lost_flushes(&checkpoint.head),
                    other_disks: Vec::new(),
                };
                return Ok((DiskInfo::from(&checkpoint), Some(loss)));
            }
            let takeover = self.recoverer.start_takeover(TakeoverRequest::new(log_id, Goal::Abandon));
            // The log stores may have returned, and a takeover succeeded, meanwhile.
            let recovered = run_until_request_end(takeover.wait_for_result()).await??;
            if recovered.is_listed_as_damaged(&stored.key) {
                // The failure above may predate this request. If this attempt releases the disk, the swap conflicts.
                match self.recoverer.repair_disk(log_id, &stored.key).await {
                    Err(error) if !error.is_log_unreadable() => return Err(error),
                    _ => {}
                }
            } else if !recovered.is_abandoned && !recovered.is_head_outdated(&stored.head) {
                continue;
            }
            let mut head = self.recoverer.salvage_disk(log_id, &recovered, &stored).await?.unwrap_or(head);
            let mut loss = FlushLoss { cause, known_flush_count: count_lost_flushes(&head), other_disks: Vec::new() };
            // Only the response reports the loss, and an abandonment can take longer than a request.
            check_request_scope(&*self.environment)?;
            record_discard(&mut head, &stored.head);
            clear_recovered_holder(&mut head);
            end_attachment(&mut head);
            if let HeadWrite::Written(written) = self.heads.swap_head(requester, &stored, head).await? {
                tracing::warn!(disk = %name, log = %log_id, ?loss, "discarded the flushes since the checkpoint");
                self.recoverer.start_clean_up(log_id);
                loss.other_disks = self.recoverer.list_held_disks(log_id, &recovered).await;
                return Ok((DiskInfo::from(&written), Some(loss)));
            }
        }
    }
}
