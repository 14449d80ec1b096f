//! Waking disks and putting them to sleep.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_format::{AttachmentId, DiskName, Head, Holder};
use wakedisk_store::{Class, Requester};

use crate::error::{EngineError, Result};
use crate::heads::{HeadWrite, StoredHead};
use crate::manifest::Manifest;
use crate::{Disk, DiskInfo, Engine};

/// How long a forced wake waits for the holder to put the disk to sleep.
const SLEEP_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeMode {
    /// Refuses a disk that another host holds.
    Normal,
    /// Takes the disk from its holder.
    Force,
    /// Continues an attachment after a graceful restart. Refuses if anything may have changed the disk since.
    Resume(AttachmentId),
}

fn refuse_held_disk(name: &DiskName, holder: &Holder) -> EngineError {
    EngineError::HeldElsewhere {
        name: name.clone(),
        host_name: holder.host_name.clone(),
        api_url: holder.api_url.clone(),
    }
}

impl Engine {
    /// Opens the disk on this host, or returns it if it is open here.
    pub async fn wake_disk(&self, name: &DiskName, mode: WakeMode) -> Result<Arc<Disk>> {
        self.run_exclusively(name, async move |engine, name| engine.open_disk(&name, mode).await).await
    }

    /// Makes every completed write durable and releases the disk. The caller drains the disk's export first.
    pub async fn sleep_disk(&self, name: &DiskName) -> Result<DiskInfo> {
        let stored = self.run_exclusively(name, async |engine, name| match engine.get_open_disk(&name) {
            Some(disk) => disk.sleep().await,
            None => engine.read_released_head(&name, false).await,
        });
        Ok(DiskInfo::from(&stored.await?))
    }

    /// Reads the head of a disk that nobody holds. With `is_forced`, takes the disk from its holder first.
    pub(crate) async fn read_released_head(&self, name: &DiskName, is_forced: bool) -> Result<StoredHead> {
        let stored = self.context.read_live_head(Class::Control.into(), name).await?;
        let Some(holder) = &stored.head.holder else { return Ok(stored) };
        if !is_forced {
            return Err(refuse_held_disk(name, holder));
        }
        // An unresponsive holder is fenced by the next swap of the head.
        drop(
            tokio::time::timeout(SLEEP_REQUEST_TIMEOUT, self.context.peers.request_sleep(&holder.api_url, name)).await,
        );
        self.context.read_live_head(Class::Control.into(), name).await
    }

    async fn open_disk(&self, name: &DiskName, mode: WakeMode) -> Result<Arc<Disk>> {
        if let Some(disk) = self.get_open_disk(name) {
            return Ok(disk);
        }
        let context = &self.context;
        loop {
            let stored = self.read_released_head(name, mode == WakeMode::Force).await?;
            let attachment_id = match mode {
                WakeMode::Resume(expected) if stored.head.is_resumable && expected == stored.head.attachment_id => {
                    expected
                }
                WakeMode::Resume(_) => {
                    return Err(EngineError::Conflict(format!("disk {name} was opened or changed since it slept")));
                }
                WakeMode::Normal | WakeMode::Force => context.environment.generate_id(),
            };
            let manifest = Manifest::new(stored.head.manifest.clone());
            let requester = Requester { class: Class::DemandRead, owner: stored.head.id.into() };
            let (task_context, task_manifest) = (context.clone(), manifest.clone());
            context.spawn_background(async move { drop(task_manifest.load_top(&task_context.pages, requester).await) });

            let holder = Holder {
                log_id: self.log_id,
                host_name: context.config.host_name.clone(),
                api_url: context.config.api_url.clone(),
            };
            let head = Head {
                epoch: stored.head.epoch + 1,
                holder: Some(holder),
                attachment_id,
                is_resumable: false,
                wake_nonce: context.environment.generate_random(),
                ..stored.head.clone()
            };
            if let HeadWrite::Written(stored) = context.swap_head(Class::Control.into(), &stored, head).await? {
                let disk = Disk::open(context.clone(), stored, manifest);
                self.register_disk(disk.clone());
                return Ok(disk);
            }
        }
    }
}
