//! Waits until a disk has no holder. A forced wake first asks the holder, whether or not its log is sealed.

use wakedisk_format::{AttachmentId, DiskName, DiskState, Head, Holder, LastHolder, LogDescriptor, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use super::interruption::InterruptionPolicy;
use crate::bucket::{ContentVersion, StoredDescriptor, StoredHead, check_content_version};
use crate::error::{EngineError, Result};
use crate::protocol::head::find_interrupted_attachment;
use crate::takeover::{DamagePolicy, Release, SleepOutcome, WakeGuard};
use crate::util::precondition::{DiskVersion, check_attachment_version};
use crate::util::request_scope::{check_request_scope, run_until_request_end};

/// How [`DiskManager::ensure_released`] treats a disk whose head names a holder.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReleaseOptions {
    /// Begins a takeover if the holder does not release the disk.
    pub is_forced: bool,
    pub damage_policy: DamagePolicy,
    /// Refuses any head with another version, before its holder is disturbed and again after the release.
    pub expected_version: Option<ContentVersion>,
    pub interruption_policy: InterruptionPolicy,
    /// Limits `interruption_policy` to this attachment.
    pub attachment_id: Option<AttachmentId>,
    /// The edit cannot tell a head that never had it from one in which another request has undone it.
    pub is_repetition_unsafe: bool,
    /// Swaps the head even if the edit leaves it unchanged, so that the swap of a failed opposite request cannot land later.
    pub is_swap_required: bool,
    /// With [`DamagePolicy::Ignore`], also accepts a disk whose records only lack their key.
    pub is_purge: bool,
}

impl From<InterruptionPolicy> for ReleaseOptions {
    fn from(interruption_policy: InterruptionPolicy) -> Self {
        Self { interruption_policy, ..Self::default() }
    }
}

/// An operation that `is_forced` is how users recover a lost host's disks.
pub(super) fn choose_class(is_forced: bool) -> Class {
    if is_forced { Class::Recovery } else { Class::Control }
}

fn refuse_held_disk(name: &DiskName, holder: &Holder) -> EngineError {
    EngineError::HeldElsewhere { name: name.clone(), holder: holder.clone().into() }
}

/// What a forced wake has learned about the attachment that it tries to end.
#[derive(Default)]
pub(super) struct ReleaseProgress {
    /// The attachment whose holder was asked to release it.
    pub contested_attachment: Option<AttachmentId>,
    /// The epoch that its holder has released with every completed write.
    confirmed_epoch: Option<u64>,
    /// The attachment that is evicted, or whose holder has failed to answer or to re-attach it.
    forfeited_attachment: Option<AttachmentId>,
    /// The caller's next step is a swap of the result, which may therefore be a proposal. Cleared by the first.
    pub accepts_proposal: bool,
    /// Set if the result is a proposal.
    pub proposal_guard: Option<WakeGuard>,
}

impl ReleaseProgress {
    /// Returns whether the released `head` has every write that its contested attachment has completed.
    pub fn is_release_confirmed(&self, head: &Head) -> bool {
        (self.contested_attachment, self.confirmed_epoch) == (Some(head.attachment_id), Some(head.epoch))
    }

    /// Returns the interrupted attachment of `head`, if its holder may still have writes to add.
    fn find_unforfeited_attachment(&self, head: &Head) -> Option<LastHolder> {
        let last = find_interrupted_attachment(head)?;
        (self.forfeited_attachment != Some(last.attachment_id) && !self.is_release_confirmed(head)).then_some(last)
    }

    /// `descriptor` is that of the log which `head` names.
    fn record_descriptor(&mut self, head: &Head, descriptor: &LogDescriptor) {
        if descriptor.is_evicted(head.attachment_id) {
            self.forfeited_attachment = Some(head.attachment_id);
        }
    }

    pub fn check_version(&self, stored: &StoredHead, expected_version: Option<ContentVersion>) -> Result<()> {
        let has_ended = |id| id != stored.head.attachment_id || stored.head.is_resumable;
        let StoredHead { key, head, .. } = stored;
        let result = check_attachment_version(&key.name, DiskVersion::new(key, head));
        result.and(check_content_version(&key.name, expected_version, Some(head.into()))).map_err(|error| {
            match self.contested_attachment.is_some_and(has_ended) {
                true => EngineError::Fenced(format!("the previous attachment has ended, but now {error}")),
                false => error,
            }
        })
    }
}

impl DiskManager {
    /// Finishes any takeover of the disk, or begins one if `options.is_forced`, and returns the head once nobody holds
    /// the disk. The head may still name a `Recovered` log.
    pub(crate) async fn ensure_released(&self, name: &DiskName, options: ReleaseOptions) -> Result<StoredHead> {
        let mut stored = self.wait_for_release(name, options, &mut ReleaseProgress::default()).await?;
        while options.attachment_id.is_none_or(|id| id == stored.head.attachment_id)
            && let Err(error) = self.check_interruption(&stored, options.interruption_policy).await
        {
            // The holder may have re-attached and slept the disk before it was asked.
            let current = self.wait_for_release(name, options, &mut ReleaseProgress::default()).await?;
            if current.etag == stored.etag {
                return Err(error);
            }
            stored = current;
        }
        Ok(stored)
    }

    /// Like [`Self::ensure_released`], but ignores `options.interruption_policy`.
    pub(super) async fn wait_for_release(
        &self,
        name: &DiskName,
        options: ReleaseOptions,
        progress: &mut ReleaseProgress,
    ) -> Result<StoredHead> {
        let ReleaseOptions { is_forced, damage_policy, expected_version, .. } = options;
        let (mut recovered_log, mut changed_head, mut eviction) = (None, None::<StoredHead>, None);
        let mut has_attempted_takeover = false;
        loop {
            let stored = match changed_head.take().filter(|stored| stored.head.state == DiskState::Live) {
                Some(stored) => check_request_scope(&*self.environment).map(|()| stored)?,
                None => self.heads.read_live_head(choose_class(is_forced).into(), name).await?,
            };
            progress.check_version(&stored, expected_version)?;
            if is_forced && !has_attempted_takeover {
                // A wake that is bound to fail must not end the holder's attachment.
                self.packs.keys.load_disk_keys(&stored.head).await?;
            }
            let mut observed = None;
            if let Some(holder) = stored.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log) {
                let read = async {
                    match is_forced {
                        true => self.descriptors.read_shared_descriptor(holder.log_id).await,
                        false => self.descriptors.read_descriptor(Class::Control, holder.log_id).await,
                    }
                };
                let observed = observed.insert(run_until_request_end(read).await??);
                progress.record_descriptor(&stored.head, &observed.descriptor);
                // An eviction cannot be cancelled once it has begun.
                check_request_scope(&*self.environment)?;
            }
            if let Some(observed) = observed.as_mut().filter(|stored| stored.descriptor.state == LogState::Active) {
                if self.ask_holder(&stored, observed, options, progress).await? {
                    continue;
                }
            } else if is_forced && let Some(current) = self.wait_for_former_holder(&stored, progress).await? {
                (changed_head, eviction) = (Some(current), None);
                continue;
            }
            let Some(log_id) = observed.as_ref().map(|observed| observed.log_id) else { return Ok(stored) };
            // Until a first takeover has shown the holder's flushes, the wake may still be refused.
            let may_evict = expected_version.is_none() || has_attempted_takeover;
            let evicted_attachment = (is_forced && may_evict).then_some(stored.head.attachment_id);
            has_attempted_takeover = true;
            // A holder that is alive may move the disk to its next log first. Any seal of that log then evicts it.
            drop(eviction.take());
            if is_forced && expected_version.is_none() {
                eviction = self.recoverer.recoveries.pending_evictions.register_eviction(&stored.head);
            }
            let accepts_proposal = progress.accepts_proposal;
            match self
                .recoverer
                .release_disk(&stored, observed, evicted_attachment, damage_policy, accepts_proposal)
                .await?
            {
                Release::Proposed(proposal, guard) => {
                    progress.accepts_proposal = false;
                    if self.may_use_proposal(&proposal, progress).await {
                        progress.proposal_guard = Some(guard);
                        return check_request_scope(&*self.environment).map(|()| *proposal);
                    }
                }
                Release::LogRecovered(descriptor) => {
                    progress.record_descriptor(&stored.head, &descriptor);
                    recovered_log = Some(log_id);
                }
                Release::HeadChanged(current) => changed_head = Some(*current),
            }
        }
    }

    /// Asks the holder of `stored`, whose log has the `Active` descriptor `observed`, to release it. Returns true if the
    /// head has changed, and false if the log must be taken over. Fails unless `options.is_forced`.
    async fn ask_holder(
        &self,
        stored @ StoredHead { key, head, .. }: &StoredHead,
        observed: &mut StoredDescriptor,
        ReleaseOptions { is_forced, expected_version, .. }: ReleaseOptions,
        progress: &mut ReleaseProgress,
    ) -> Result<bool> {
        let (name, holder) = (&key.name, head.holder.as_ref().expect("the disk has a holder"));
        let is_own = self.logs.contains(holder.log_id);
        if !is_forced && !is_own {
            return Err(refuse_held_disk(name, holder));
        } else if !is_forced {
            return Err(EngineError::Conflict(format!("disk {name} is awake on this host")));
        }
        if expected_version.is_some()
            && !is_own
            && self.recoverer.has_holder_written(holder, name, head.generation).await
        {
            check_content_version(name, expected_version, None)?;
        }
        check_request_scope(&*self.environment)?;
        (progress.contested_attachment, progress.forfeited_attachment) = (Some(head.attachment_id), None);
        if is_own {
            return Ok(false);
        }
        match self.recoverer.request_sleep(stored, observed, expected_version).await? {
            SleepOutcome::Confirmed => progress.confirmed_epoch = Some(head.epoch),
            SleepOutcome::HeadChanged | SleepOutcome::HandingOver => {}
            SleepOutcome::Failed => return Ok(false),
            SleepOutcome::Unreachable => {
                progress.forfeited_attachment = Some(head.attachment_id);
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether a forced wake would swap `proposal` at once if that were the stored version.
    async fn may_use_proposal(&self, proposal: &StoredHead, progress: &mut ReleaseProgress) -> bool {
        if let Some(last) = progress.find_unforfeited_attachment(&proposal.head) {
            if self.recoverer.can_reattach_promptly(&last).await {
                return false;
            }
            progress.forfeited_attachment = Some(last.attachment_id);
        }
        progress.check_version(proposal, None).is_ok()
    }

    /// `stored` is released, or names a sealed log. If its last holder can re-attach it, and so may have completed writes
    /// that the store lacks, returns the next version of the head.
    async fn wait_for_former_holder(
        &self,
        stored: &StoredHead,
        progress: &mut ReleaseProgress,
    ) -> Result<Option<StoredHead>> {
        let Some(last) = progress.find_unforfeited_attachment(&stored.head) else { return Ok(None) };
        let current = run_until_request_end(self.recoverer.wait_for_reattachment(stored, &last)).await?;
        if current.is_none() {
            progress.forfeited_attachment = Some(last.attachment_id);
        }
        check_request_scope(&*self.environment).map(|()| current)
    }
}
