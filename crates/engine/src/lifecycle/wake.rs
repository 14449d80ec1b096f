//! Waking disks and putting them to sleep.

use std::sync::Arc;

use wakedisk_format::{DiskId, DiskName, Head, ManifestRef};
use wakedisk_store::Class;

use super::DiskManager;
use super::interruption::InterruptionPolicy;
use super::release::{ReleaseOptions, ReleaseProgress, choose_class};
use crate::bucket::{ContentVersion, HeadWrite, StoredHead, check_content_version};
use crate::disk::{Disk, DiskInfo, Replay};
use crate::error::{EngineError, Result};
use crate::gc::run_awake_collection;
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::prefetch::{Admission, WakePrefetch};
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::tenants::DiskKeys;
use crate::util::precondition::check_attachment_version;
use crate::util::request_scope::check_request_scope;
use crate::util::tenant_scope::check_head_tenant;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeMode {
    /// Refuses a disk that another host holds, or whose former holder may have writes that the store lacks.
    Lossless,
    /// Refuses a disk that another host holds or can re-attach. Discards the unflushed writes of a silent former holder.
    Normal,
    /// Takes the disk from its holder.
    Force,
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
            let (manager, name, mut progress) = (&*manager, &name, ReleaseProgress::default());
            progress.accepts_proposal = mode == WakeMode::Force && expected_version.is_none();
            Wake { manager, name, mode, expected_version, progress, may_have_landed: false }.open_disk().await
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

    pub(super) async fn confirm_open_disk(
        &self,
        name: &DiskName,
        expected_version: Option<ContentVersion>,
    ) -> Result<Option<Arc<Disk>>> {
        if let Some(disk) = self.get_open_disk(name) {
            self.close_if_purged(&disk).await?;
        }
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

    /// `stored` names `log` as the holder, and `prefetch` has its manifest.
    pub(super) fn start_disk(
        &self,
        stored: StoredHead,
        log: Arc<Log>,
        prefetch: WakePrefetch,
        replay: Option<Replay>,
    ) -> Arc<Disk> {
        let (services, manifest) = (self.disk_services.clone(), prefetch.manifest.clone());
        let head = stored.head.clone();
        let (checkpointer_services, keys) = (self.checkpointer_services.clone(), prefetch.keys.clone());
        let disk = Disk::open(services, checkpointer_services, stored, keys, manifest, log, replay);
        self.supervisor.spawn_task("awake GC", run_awake_collection(self.collector.clone(), disk.clone(), &head));
        disk.adopt_prefetch(prefetch);
        self.disks.insert(disk.clone());
        disk
    }
}

/// The swap that makes this host the holder of a head.
pub(super) struct Opening<'a> {
    pub manager: &'a DiskManager,
    pub class: Class,
    pub attachment: Attachment,
    pub keys: DiskKeys,
    /// Is replaced if it has another manifest than the head.
    pub prefetch: Option<WakePrefetch>,
}

impl Opening<'_> {
    pub fn start_prefetch(
        manager: &DiskManager,
        disk_id: DiskId,
        keys: &DiskKeys,
        manifest: &ManifestRef,
    ) -> WakePrefetch {
        WakePrefetch::start(
            &manager.prefetcher,
            disk_id,
            keys.clone(),
            Manifest::new(manifest.clone()),
            Admission::Queued,
        )
    }

    /// Replaces `current` by `head` with this host as its holder. Returns the open disk unless the swap has conflicted.
    pub async fn swap_head(self, current: &StoredHead, mut head: Head) -> Result<(HeadWrite, Option<Arc<Disk>>)> {
        let Self { manager, class, attachment, keys, prefetch } = self;
        let prefetch = prefetch.filter(|prefetch| prefetch.manifest.reference == head.manifest);
        let prefetch = prefetch.unwrap_or_else(|| Self::start_prefetch(manager, head.id, &keys, &head.manifest));
        let log = manager.logs.wait_for_active().await;
        let holder = log.allocate_holder();
        protocol::head::wake_disk(&mut head, holder.clone(), attachment);
        let write = manager.heads.swap_head(class.into(), current, head).await?;
        let disk = match &write {
            HeadWrite::Written(stored) => Some(manager.start_disk(stored.clone(), log, prefetch, None)),
            HeadWrite::Conflict(current) => {
                log.record_swap_conflict(&holder, &current.head);
                None
            }
        };
        Ok((write, disk))
    }
}

/// One request for a wake.
struct Wake<'a> {
    manager: &'a DiskManager,
    name: &'a DiskName,
    mode: WakeMode,
    expected_version: Option<ContentVersion>,
    progress: ReleaseProgress,
    /// A swap that landed has ended the previous attachment, so the wake can no longer be reported as refused.
    may_have_landed: bool,
}

impl Wake<'_> {
    fn get_class(&self) -> Class {
        choose_class(self.mode == WakeMode::Force)
    }

    async fn open_disk(mut self) -> Result<Arc<Disk>> {
        let (manager, name) = (self.manager, self.name);
        if let Some(disk) = manager.confirm_open_disk(name, self.expected_version).await? {
            return Ok(disk);
        }
        tracing::trace!(disk = %name, "began the wake");
        let _entry = manager.prepare_wake(self.get_class(), name, true);
        // Only the success of its swap shows that this version is current, so an error waits for a read of the head.
        if let Some(stored) = manager.heads.take_released_head(name)
            && check_head_tenant(&stored.key, &stored.head).is_ok()
            && self.progress.check_version(&stored, self.expected_version).is_ok()
            && check_request_scope(&*manager.environment).is_ok()
            && let Ok(Some(disk)) = self.try_open_head(&stored, false).await
        {
            return Ok(disk);
        }
        loop {
            let stored = self.wait_for_release().await?;
            tracing::trace!(disk = %name, "found the disk released");
            if let Some(disk) = self.try_open_head(&stored, true).await? {
                return Ok(disk);
            }
        }
    }

    async fn wait_for_release(&mut self) -> Result<StoredHead> {
        let Self { manager, name, mode, expected_version, .. } = *self;
        let policy = if mode == WakeMode::Lossless {
            InterruptionPolicy::RequireWrites
        } else {
            InterruptionPolicy::DiscardWrites
        };
        let options = ReleaseOptions { is_forced: mode == WakeMode::Force, expected_version, ..policy.into() };
        let result = match mode {
            WakeMode::Lossless | WakeMode::Normal => {
                let result = manager.ensure_released(name, options).await;
                result.and_then(|stored| manager.check_not_suspended_elsewhere(name, &stored.head).map(|()| stored))
            }
            WakeMode::Force => manager.wait_for_release(name, options, &mut self.progress).await,
        };
        result.map_err(|error| match error {
            EngineError::HeldElsewhere { .. }
            | EngineError::Suspended(_)
            | EngineError::PreconditionFailed(_)
            | EngineError::UnflushedWrites { .. }
                if self.may_have_landed =>
            {
                EngineError::Fenced(format!("this host may have held the disk briefly, but now {error}"))
            }
            error => error,
        })
    }

    /// Returns `None` if the released version `stored` has been replaced. It `is_read` if this request has read it.
    async fn try_open_head(&mut self, stored: &StoredHead, is_read: bool) -> Result<Option<Arc<Disk>>> {
        let (manager, mut head) = (self.manager, stored.head.clone());
        let attachment = manager.generate_attachment();
        // This host may not have noticed that it lost the disk under the name that it had before an undelete.
        if let Some(previous) = manager.disks.get_all().into_iter().find(|disk| disk.id() == head.id) {
            drop(previous.confirm_ownership().await);
        }
        if self.progress.is_release_confirmed(&head) {
            protocol::head::confirm_release(&mut head);
        }
        let keys = manager.packs.keys.load_disk_keys(&head).await?;
        let opening = Opening { manager, class: self.get_class(), attachment, keys, prefetch: None };
        let (write, disk) = opening.swap_head(stored, head).await?;
        let (HeadWrite::Written(current) | HeadWrite::Conflict(current)) = &write;
        self.progress.proposal_guard.take().inspect(|guard| guard.record_head(current));
        if let HeadWrite::Conflict(current) = write {
            let is_followed = current.head.epoch > stored.head.epoch + 1 && (is_read || current.may_follow_own_swap);
            self.may_have_landed |= is_followed || current.head.wake_nonce == attachment.wake_nonce;
        }
        Ok(disk)
    }
}
