//! The description of a disk, awake or asleep.

use wakedisk_format::DiskName;

use super::Disk;
use super::state::{CloseCause, Phase};
use crate::bucket::{ContentVersion, StoredHead};
use crate::error::HolderInfo;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskInfo {
    pub name: DiskName,
    pub id: String,
    pub size: u64,
    pub epoch: u64,
    /// The checkpointed generation. The holder may have acknowledged later ones.
    pub generation: u64,
    pub holder: Option<HolderInfo>,
    /// `None` while the disk is awake.
    pub content_version: Option<ContentVersion>,
    /// Unix seconds.
    pub created_at: u64,
}

impl Disk {
    /// Whether this host has released the disk with every completed write in its head.
    pub fn is_released(&self) -> bool {
        self.state.lock().phase == Phase::Closed(CloseCause::Released)
    }
}

impl From<&StoredHead> for DiskInfo {
    fn from(StoredHead { key, head, .. }: &StoredHead) -> Self {
        Self {
            name: key.name.clone(),
            id: head.id.to_string(),
            size: head.size,
            epoch: head.epoch,
            generation: head.generation,
            holder: head.holder.clone().map(HolderInfo::from),
            content_version: head.holder.is_none().then(|| head.into()),
            created_at: head.created_at,
        }
    }
}
