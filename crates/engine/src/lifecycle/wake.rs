//! Waking disks and putting them to sleep.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_format::{AttachmentId, DiskKey, DiskName, FORMAT_VERSION, Holder, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use crate::bucket::{ContentVersion, HeadWrite, StoredDescriptor, StoredHead, check_content_version};
use crate::disk::{Disk, DiskInfo};
use crate::error::{EngineError, Result};
use crate::gc::run_awake_collection;
use crate::packs::manifest::Manifest;
use crate::prefetch::WakePrefetch;
use crate::protocol;
use crate::protocol::head::Attachment;
use crate::takeover::Peer;
use crate::util::request_scope::check_request_scope;

/// How long a forced wake waits for the holder to report its writes, and to put the disk to sleep.
const HOLDER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const POLL_DELAY: Duration = Duration::from_millis(100);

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
    /// Accepts a head that lacks flushed generations because their records are damaged.
    pub is_content_discarded: bool,
    /// Refuses any head with another version, before its holder is disturbed and again after the release.
    pub expected_version: Option<ContentVersion>,
}

fn refuse_held_disk(name: &DiskName, holder: &Holder) -> EngineError {
    EngineError::HeldElsewhere { name: name.clone(), holder: holder.clone().into() }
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
        self.run_exclusively(name, async move |manager, name| manager.open_disk(&name, mode, expected_version).await)
            .await
    }

    /// Makes every completed write durable and releases the disk. The caller drains the disk's export first.
    pub async fn sleep_disk(&self, name: &DiskName) -> Result<DiskInfo> {
        let stored = self.run_exclusively(name, async |manager, name| match manager.get_open_disk(&name) {
            Some(disk) => disk.sleep(protocol::head::sleep_disk).await,
            None => manager.ensure_released(&name, ReleaseOptions::default()).await,
        });
        self.describe_disk(&stored.await?).await
    }

    /// Finishes any takeover of the disk, or begins one if `options.is_forced`, and returns the head once nobody holds
    /// the disk. The head may still name a `Recovered` log.
    pub(crate) async fn ensure_released(&self, name: &DiskName, options: ReleaseOptions) -> Result<StoredHead> {
        let ReleaseOptions { is_forced, is_content_discarded, expected_version } = options;
        let mut recovered_log = None;
        loop {
            let stored = self.heads.read_live_head(Class::Control.into(), name).await?;
            check_content_version(name, expected_version, Some((&stored.head).into()))?;
            let holder = stored.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log);
            let Some(holder) = holder else { return Ok(stored) };
            let mut observed = self.descriptors.read_descriptor(Class::Control, holder.log_id).await?;
            // An eviction cannot be cancelled once it has begun.
            check_request_scope(&*self.environment)?;
            if observed.descriptor.state == LogState::Active {
                let is_own = self.logs.contains(holder.log_id);
                if !is_forced && !is_own {
                    return Err(refuse_held_disk(name, holder));
                } else if !is_forced {
                    return Err(EngineError::Conflict(format!("disk {name} is awake on this host")));
                }
                if let Some(version) = expected_version.filter(|_| !is_own)
                    && self.has_holder_written(holder, name, version).await
                {
                    check_content_version(name, expected_version, None)?;
                }
                check_request_scope(&*self.environment)?;
                if !is_own && self.request_sleep(holder, name, stored.head.attachment_id, &mut observed).await {
                    continue;
                } else if observed.descriptor.host_format_version < FORMAT_VERSION {
                    // The holder could not read its eviction, and would move the disk to its next log. A head that it
                    // cannot read either makes it close the disk instead.
                    let write = self.heads.swap_head(Class::Control.into(), &stored, stored.head.clone()).await?;
                    if let HeadWrite::Conflict(_) = write {
                        continue;
                    }
                }
            }
            let evicted_attachment = is_forced.then_some(stored.head.attachment_id);
            let release = async {
                if is_content_discarded {
                    return self.recoverer.recover_despite_damage(observed, evicted_attachment).await.map(drop);
                }
                self.recoverer
                    .release_from_log(&stored.key, holder.log_id, Some(observed), evicted_attachment)
                    .await
                    .map(drop)
            };
            tokio::select! {
                biased;
                result = release => {
                    result?;
                    recovered_log = Some(holder.log_id);
                }
                () = self.wait_for_local_release(&stored.key) => {}
                () = self.wait_for_holder_change(&stored) => {}
            }
        }
    }

    async fn wait_for_local_release(&self, key: &DiskKey) {
        let mut released_disks = self.recoverer.recoveries.released_disks.subscribe();
        while released_disks.recv().await.as_ref() != Ok(key) {}
    }

    /// A sealed host that is still alive releases the disk long before a recovery would. The polls are not hedged.
    async fn wait_for_holder_change(&self, stored: &StoredHead) {
        let _permit = self.recoverer.recoveries.polling_wakes.acquire().await;
        loop {
            tokio::time::sleep(POLL_DELAY).await;
            let current = self.heads.read_existing_head(Class::Heartbeat.into(), &stored.key).await;
            if current.is_ok_and(|current| current.head.holder != stored.head.holder) {
                return;
            }
        }
    }

    /// Keeps `observed` up to date, and never returns. The wait for the lease counts from the first read of the last
    /// heartbeat, which may have been in flight when the wake began.
    async fn poll_descriptor(&self, observed: &mut StoredDescriptor) -> ! {
        let _permit = self.recoverer.recoveries.polling_wakes.acquire().await;
        loop {
            tokio::time::sleep(POLL_DELAY).await;
            if let Ok(current) = self.descriptors.refresh_descriptor(Class::Heartbeat, observed.clone()).await {
                *observed = current;
            }
        }
    }

    /// Returns whether the holder promptly reports writes since `version`, which its head need not show yet.
    async fn has_holder_written(&self, holder: &Holder, name: &DiskName, version: ContentVersion) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &holder.api_url, holder.log_id) else { return false };
        let request = self.peers.has_writes_after(&peer, name, version.generation);
        tokio::time::timeout(HOLDER_REQUEST_TIMEOUT, request).await == Ok(true)
    }

    /// Returns whether the holder ended the attachment promptly. `observed` is the descriptor of its log.
    async fn request_sleep(
        &self,
        holder: &Holder,
        name: &DiskName,
        attachment_id: AttachmentId,
        observed: &mut StoredDescriptor,
    ) -> bool {
        let Some(peer) = Peer::bind(&self.logs, &holder.api_url, holder.log_id) else { return false };
        let request = self.peers.request_sleep(&peer, name, attachment_id);
        let result = tokio::select! {
            biased;
            result = tokio::time::timeout(HOLDER_REQUEST_TIMEOUT, request) => result,
            never = self.poll_descriptor(observed) => never,
        };
        if result != Ok(true) {
            return false;
        }
        // The answer may come from a later process at the holder's address, so only the head counts.
        let stored = self.heads.read_live_head(Class::Control.into(), name).await;
        stored.map_or(true, |StoredHead { head, .. }| {
            head.holder.as_ref() != Some(holder) || head.attachment_id != attachment_id
        })
    }

    async fn open_disk(
        &self,
        name: &DiskName,
        mode: WakeMode,
        expected_version: Option<ContentVersion>,
    ) -> Result<Arc<Disk>> {
        if let Some(disk) = self.get_owned_disk(name).await {
            check_content_version(name, expected_version, disk.get_content_version())?;
            return Ok(disk);
        }
        let options =
            ReleaseOptions { is_forced: mode == WakeMode::Force, expected_version, ..ReleaseOptions::default() };
        // A swap that landed has ended the previous attachment, so the wake can no longer be reported as refused.
        let mut may_have_landed = false;
        loop {
            let result = self.ensure_released(name, options).await.and_then(|stored| match mode {
                WakeMode::Normal => self.check_not_suspended_elsewhere(name, &stored.head).map(|()| stored),
                WakeMode::Force | WakeMode::Resume(_) => Ok(stored),
            });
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
            let prefetch = WakePrefetch::start(&self.prefetcher, stored.head.id, manifest.clone());

            let log = self.logs.wait_for_active().await;
            let mut head = stored.head.clone();
            protocol::head::wake_disk(&mut head, log.get_holder(), attachment);
            let (epoch, wake_nonce) = (head.epoch, head.wake_nonce);
            match self.heads.swap_head(Class::Control.into(), &stored, head).await? {
                HeadWrite::Written(stored) => {
                    let disk = Disk::open(
                        self.disk_services.clone(),
                        self.checkpointer_services.clone(),
                        stored,
                        manifest,
                        log,
                    );
                    self.supervisor.spawn_task("awake GC", run_awake_collection(self.collector.clone(), disk.clone()));
                    disk.adopt_prefetch(prefetch);
                    self.disks.insert(disk.clone());
                    return Ok(disk);
                }
                HeadWrite::Conflict(StoredHead { head, .. }) => {
                    may_have_landed |= head.epoch > epoch || head.wake_nonce == wake_nonce;
                }
            }
        }
    }
}
