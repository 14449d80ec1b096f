//! The description of a disk, awake or asleep.

use wakedisk_format::DiskName;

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
    /// The host whose restart the disk's guest waits for.
    pub suspended_by: Option<HolderInfo>,
    /// `None` while the disk is awake or suspended.
    pub content_version: Option<ContentVersion>,
    /// Unix seconds.
    pub created_at: u64,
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
            suspended_by: head.suspended_by.clone().map(HolderInfo::from),
            content_version: (head.holder.is_none() && head.suspended_by.is_none()).then(|| head.into()),
            created_at: head.created_at,
        }
    }
}
