//! Waking disks and putting them to sleep.

use std::sync::Arc;

use wakedisk_format::{AttachmentId, DiskName, DiskState, Holder, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use super::interruption::InterruptionPolicy;
use crate::bucket::{ContentVersion, HeadWrite, StoredHead, check_content_version};
use crate::disk::{Disk, DiskInfo};
use crate::error::{EngineError, Result};
use crate::gc::run_awake_collection;
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::prefetch::{Admission, WakePrefetch};
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::takeover::{DamagePolicy, Release, SleepOutcome, SleepRequest};
use crate::util::request_scope::{check_request_scope, run_until_request_end};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeMode {
    /// Refuses a disk that another host holds.
    Normal,
    /// Takes the disk from its holder.
    Force,
    /// Continues an attachment after a graceful restart. Refuses if anything may have changed the disk since.
    Resume(AttachmentId),
}

/// How [`Engine::ensure_released`] treats a disk whose head names a holder.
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
}

impl From<InterruptionPolicy> for ReleaseOptions {
    fn from(interruption_policy: InterruptionPolicy) -> Self {
        Self { interruption_policy, ..Self::default() }
    }
}

fn refuse_held_disk(name: &DiskName, holder: &Holder) -> EngineError {
    EngineError::HeldElsewhere { name: name.clone(), holder: holder.clone().into() }
}

/// Awaits `finish_requests` only if `disk` has `expected_version`.
async fn finish_requests_if(
    disk: &Disk,
    expected_version: ContentVersion,
    finish_requests: impl Future<Output = ()>,
) -> Result<()> {
    disk.wait_until_unpaused().await;
    disk.check_open_version(expected_version)?;
    finish_requests.await;
    Ok(())
}

/// What a forced wake has learned about the attachment that it tries to end.
#[derive(Default)]
struct ReleaseProgress {
    contested_attachment: Option<AttachmentId>,
    /// The epoch that its holder has released with every completed write.
    confirmed_epoch: Option<u64>,
}

impl DiskManager {
    /// Opens the disk on this host, or returns it if it is open here.
    pub async fn wake_disk(&self, name: &DiskName, mode: WakeMode) -> Result<Arc<Disk>> {
        self.wake_disk_if(name, mode, None).await
    }

    /// Like [`Self::wake_disk`], but refuses a disk whose content is not exactly `expected_version`, if that is given.
    pub async fn wake_disk_if(
        &self,
        name: &DiskName,
        mode: WakeMode,
        expected_version: Option<ContentVersion>,
    ) -> Result<Arc<Disk>> {
        self.try_run_exclusively(name, async move |manager, name| {
            manager.open_disk(&name, mode, expected_version).await
        })
        .await
    }

    /// Like [`Self::wake_disk_if`], but returns `None` instead of opening the disk.
    pub async fn repeat_wake(
        &self,
        name: &DiskName,
        expected_version: Option<ContentVersion>,
    ) -> Result<Option<Arc<Disk>>> {
        self.run_exclusively(name, async move |manager, name| manager.confirm_open_disk(&name, expected_version).await)
            .await
    }

    async fn confirm_open_disk(
        &self,
        name: &DiskName,
        expected_version: Option<ContentVersion>,
    ) -> Result<Option<Arc<Disk>>> {
        self.close_purged_disk(name).await?;
        let Some(disk) = self.get_owned_disk(name).await else { return Ok(None) };
        check_content_version(name, expected_version, disk.get_content_version())?;
        Ok(Some(disk))
    }

    /// Makes every completed write durable and releases the disk. The caller drains the disk's export first.
    pub async fn sleep_disk(&self, name: &DiskName) -> Result<DiskInfo> {
        let stored = self.run_exclusively(name, async |manager, name| match manager.get_open_disk(&name) {
            Some(disk) => disk.sleep(protocol::head::sleep_disk).await,
            None => manager.ensure_released(&name, InterruptionPolicy::RequireWrites.into()).await,
        });
        self.describe_disk(&stored.await?).await
    }

    /// Fails unless `disk` has `expected_version` before and after `finish_requests`. Otherwise refuses its writes,
    /// awaits `drain_export`, and sleeps it. Holds the name lock throughout, so that no edit changes the version.
    pub async fn sleep_disk_conditionally(
        &self,
        disk: &Arc<Disk>,
        expected_version: ContentVersion,
        finish_requests: impl Future<Output = ()> + Send + 'static,
        drain_export: impl Future<Output = ()> + Send + 'static,
    ) -> Result<DiskInfo> {
        let (name, disk) = (disk.name(), disk.clone());
        let stored = self.run_exclusively(name, async move |manager, _| {
            finish_requests_if(&disk, expected_version, finish_requests).await?;
            check_request_scope(&*manager.environment)?;
            disk.begin_conditional_sleep(expected_version)?;
            drain_export.await;
            match disk.is_closed() {
                false => disk.sleep(protocol::head::sleep_disk).await,
                true => manager.ensure_released(disk.name(), InterruptionPolicy::RequireWrites.into()).await,
            }
        });
        self.describe_disk(&stored.await?).await
    }

    /// Like [`Self::sleep_disk_conditionally`], but the guest only pauses, and continues unless a forced wake takes
    /// the disk within seconds.
    pub async fn release_disk_provisionally(
        &self,
        disk: &Arc<Disk>,
        expected_version: ContentVersion,
        finish_requests: impl Future<Output = ()> + Send + 'static,
    ) -> Result<DiskInfo> {
        let (name, disk) = (disk.name(), disk.clone());
        let stored = self.run_exclusively(name, async move |_, _| {
            finish_requests_if(&disk, expected_version, finish_requests).await?;
            disk.release_provisionally(expected_version).await
        });
        Ok(DiskInfo::from(&stored.await?))
    }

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

    async fn wait_for_release(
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
                None => self.heads.read_live_head(Class::Control.into(), name).await?,
            };
            if let Err(error) = check_content_version(name, expected_version, Some((&stored.head).into())) {
                let has_ended = |id| id != stored.head.attachment_id || stored.head.is_resumable;
                return Err(match progress.contested_attachment.is_some_and(has_ended) {
                    true => EngineError::Fenced(format!("the previous attachment has ended, but now {error}")),
                    false => error,
                });
            }
            let holder = stored.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log);
            let Some(holder) = holder else { return Ok(stored) };
            let mut observed =
                run_until_request_end(self.descriptors.read_descriptor(Class::Control, holder.log_id)).await??;
            // An eviction cannot be cancelled once it has begun.
            check_request_scope(&*self.environment)?;
            if observed.descriptor.state == LogState::Active {
                let is_own = self.logs.contains(holder.log_id);
                if !is_forced && !is_own {
                    return Err(refuse_held_disk(name, holder));
                } else if !is_forced {
                    return Err(EngineError::Conflict(format!("disk {name} is awake on this host")));
                }
                if expected_version.is_some()
                    && !is_own
                    && self.recoverer.has_holder_written(holder, name, stored.head.generation).await
                {
                    check_content_version(name, expected_version, None)?;
                }
                check_request_scope(&*self.environment)?;
                progress.contested_attachment = Some(stored.head.attachment_id);
                let request = SleepRequest { expected_version, has_survived_takeover: has_attempted_takeover };
                match self.recoverer.prepare_eviction(&stored, &mut observed, request).await? {
                    SleepOutcome::Confirmed => {
                        progress.confirmed_epoch = Some(stored.head.epoch);
                        continue;
                    }
                    SleepOutcome::HeadChanged | SleepOutcome::HandingOver => continue,
                    SleepOutcome::Failed => {}
                }
            }
            // Until a first takeover has shown the holder's flushes, the wake may still be refused.
            let may_evict = expected_version.is_none() || has_attempted_takeover;
            let evicted_attachment = (is_forced && may_evict).then_some(stored.head.attachment_id);
            has_attempted_takeover = true;
            // A holder that is alive may move the disk to its next log first. Any seal of that log then evicts it.
            drop(eviction.take());
            if is_forced && expected_version.is_none() {
                eviction = self.recoverer.recoveries.pending_evictions.register_eviction(&stored.head);
            }
            match self.recoverer.release_disk(&stored, Some(observed), evicted_attachment, damage_policy).await? {
                Release::LogRecovered(_) => recovered_log = Some(holder.log_id),
                Release::HeadChanged(current) => changed_head = Some(*current),
            }
        }
    }

    /// `stored` names `log` as the holder, and `manifest` is its manifest.
    pub(super) fn start_disk(
        &self,
        stored: StoredHead,
        manifest: Arc<Manifest>,
        log: Arc<Log>,
        prefetch: WakePrefetch,
    ) -> Arc<Disk> {
        let disk = Disk::open(self.disk_services.clone(), self.checkpointer_services.clone(), stored, manifest, log);
        self.supervisor.spawn_task("awake GC", run_awake_collection(self.collector.clone(), disk.clone()));
        disk.adopt_prefetch(prefetch);
        self.disks.insert(disk.clone());
        disk
    }

    async fn open_disk(
        &self,
        name: &DiskName,
        mode: WakeMode,
        expected_version: Option<ContentVersion>,
    ) -> Result<Arc<Disk>> {
        if let Some(disk) = self.confirm_open_disk(name, expected_version).await? {
            return Ok(disk);
        }
        let policy = InterruptionPolicy::DiscardWrites;
        let options = ReleaseOptions { is_forced: mode == WakeMode::Force, expected_version, ..policy.into() };
        // A swap that landed has ended the previous attachment, so the wake can no longer be reported as refused.
        let (mut may_have_landed, mut progress) = (false, ReleaseProgress::default());
        loop {
            let result = match mode {
                WakeMode::Normal => {
                    let result = self.ensure_released(name, options).await;
                    result.and_then(|stored| self.check_not_suspended_elsewhere(name, &stored.head).map(|()| stored))
                }
                WakeMode::Force | WakeMode::Resume(_) => self.wait_for_release(name, options, &mut progress).await,
            };
            let stored = match result {
                Err(error @ (EngineError::HeldElsewhere { .. } | EngineError::Suspended(_))) if may_have_landed => {
                    return Err(EngineError::Fenced(format!(
                        "this host may have held the disk briefly, but now {error}"
                    )));
                }
                result => result?,
            };
            let attachment = match mode {
                WakeMode::Resume(id) if protocol::head::can_resume(&stored.head, id) => {
                    Attachment { id, ..self.generate_attachment() }
                }
                WakeMode::Resume(_) => {
                    return Err(EngineError::Conflict(format!("disk {name} was opened or changed since it slept")));
                }
                WakeMode::Normal | WakeMode::Force => self.generate_attachment(),
            };
            // This host may not have noticed that it lost the disk under the name that it had before an undelete.
            if let Some(previous) = self.disks.get_all().into_iter().find(|disk| disk.id() == stored.head.id) {
                drop(previous.confirm_ownership().await);
            }
            let manifest = Manifest::new(stored.head.manifest.clone());
            let prefetch = WakePrefetch::start(&self.prefetcher, stored.head.id, manifest.clone(), Admission::Queued);
            // The guest of a resumption is waiting, and that of a contested attachment has already lost the disk.
            let is_pin_deferred = matches!(mode, WakeMode::Resume(_)) || progress.contested_attachment.is_some();
            if !is_pin_deferred {
                self.complete_pin_before_swap(&stored.head).await?;
            }

            let log = self.logs.wait_for_active().await;
            let (mut head, holder) = (stored.head.clone(), log.allocate_holder());
            if (progress.contested_attachment, progress.confirmed_epoch) == (Some(head.attachment_id), Some(head.epoch))
            {
                protocol::head::confirm_release(&mut head);
            }
            if !is_pin_deferred {
                protocol::head::record_pin_completion(&mut head);
            }
            protocol::head::wake_disk(&mut head, holder.clone(), attachment);
            let (epoch, wake_nonce) = (head.epoch, head.wake_nonce);
            match self.heads.swap_head(Class::Control.into(), &stored, head).await? {
                HeadWrite::Written(stored) => {
                    self.start_pin_completion(&stored.head);
                    return Ok(self.start_disk(stored, manifest, log, prefetch));
                }
                HeadWrite::Conflict(StoredHead { head, .. }) => {
                    log.record_swap_conflict(&holder, &head);
                    may_have_landed |= head.epoch > epoch || head.wake_nonce == wake_nonce;
                }
            }
        }
    }
}
