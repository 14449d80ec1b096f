//! Waking disks and putting them to sleep.

use std::sync::Arc;

use wakedisk_format::{AttachmentId, DiskName, Head};
use wakedisk_store::Class;

use super::DiskManager;
use super::interruption::InterruptionPolicy;
use super::release::{ReleaseOptions, ReleaseProgress};
use crate::bucket::{ContentVersion, HeadWrite, StoredHead, check_content_version};
use crate::disk::{Disk, DiskInfo};
use crate::error::{EngineError, Result};
use crate::gc::run_awake_collection;
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::prefetch::{Admission, WakePrefetch};
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::util::precondition::check_attachment_version;
use crate::util::request_scope::check_request_scope;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeMode {
    /// Refuses a disk that another host holds.
    Normal,
    /// Takes the disk from its holder.
    Force,
    /// Continues an attachment after a graceful restart. Refuses if anything may have changed the disk since.
    Resume(AttachmentId),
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
        check_attachment_version(name, disk.get_info().version)?;
        check_content_version(name, expected_version, disk.get_content_version())?;
        Ok(Some(disk))
    }

    /// Makes every completed write durable and releases the disk. The caller drains the disk's export first.
    pub async fn sleep_disk(&self, name: &DiskName) -> Result<DiskInfo> {
        let stored = self.run_exclusively(name, async |manager, name| match manager.get_open_disk(&name) {
            Some(disk) => disk.sleep(protocol::head::sleep_disk).await,
            None => manager.ensure_released(&name, InterruptionPolicy::RequireWrites.into()).await,
        });
        self.catalog.describe_disk(&stored.await?).await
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
        self.catalog.describe_disk(&stored.await?).await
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

    /// Swaps `reservation` to the live `head`, with this host as its holder. Returns the head's next version, and the open
    /// disk unless another swap has preceded or followed that one.
    pub(super) async fn commit_and_open_disk(
        &self,
        reservation: &StoredHead,
        mut head: Head,
    ) -> Result<(StoredHead, Option<Arc<Disk>>)> {
        let (name, reservation) = (&reservation.key.name, reservation.clone());
        self.try_run_exclusively(name, async move |manager, name| {
            // This host may not have noticed that it lost the previous disk of that name.
            let is_name_open = manager.confirm_open_disk(&name, None).await?.is_some();
            let manifest = Manifest::new(head.manifest.clone());
            let prefetch = WakePrefetch::start(&manager.prefetcher, head.id, manifest.clone(), Admission::Queued);
            let log = manager.logs.wait_for_active().await;
            if is_name_open {
                let write = manager.heads.swap_head(Class::Control.into(), &reservation, head).await?;
                return Ok((write.into_current(), None));
            }
            let holder = log.allocate_holder();
            protocol::head::wake_disk(&mut head, holder.clone(), manager.generate_attachment());
            Ok(match manager.heads.swap_head(Class::Control.into(), &reservation, head).await? {
                HeadWrite::Written(stored) => {
                    (stored.clone(), Some(manager.start_disk(stored, manifest, log, prefetch)))
                }
                HeadWrite::Conflict(current) => {
                    log.record_swap_conflict(&holder, &current.head);
                    (current, None)
                }
            })
        })
        .await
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
        let _entry = self.prepare_wake(name);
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
                Err(
                    error @ (EngineError::HeldElsewhere { .. }
                    | EngineError::Suspended(_)
                    | EngineError::PreconditionFailed(_)),
                ) if may_have_landed => {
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

            let log = self.logs.wait_for_active().await;
            let (mut head, holder) = (stored.head.clone(), log.allocate_holder());
            if progress.is_release_confirmed(&head) {
                protocol::head::confirm_release(&mut head);
            }
            protocol::head::wake_disk(&mut head, holder.clone(), attachment);
            let (epoch, wake_nonce) = (head.epoch, head.wake_nonce);
            match self.heads.swap_head(Class::Control.into(), &stored, head).await? {
                HeadWrite::Written(stored) => return Ok(self.start_disk(stored, manifest, log, prefetch)),
                HeadWrite::Conflict(StoredHead { head, .. }) => {
                    log.record_swap_conflict(&holder, &head);
                    may_have_landed |= head.epoch > epoch || head.wake_nonce == wake_nonce;
                }
            }
        }
    }
}
