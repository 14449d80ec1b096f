//! The description of a disk, awake or asleep.

use wakedisk_format::{AttachmentId, DiskId, DiskName, Head, Labels, LastHolder, SnapshotName, TenantName};
use xxhash_rust::xxh3::Xxh3;

use crate::bucket::{ContentVersion, StoredHead};
use crate::error::HolderInfo;
use crate::protocol::head::find_interrupted_attachment;
use crate::util::precondition::DiskVersion;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskInfo {
    pub name: DiskName,
    pub id: String,
    pub version: DiskVersion,
    pub size: u64,
    pub epoch: u64,
    /// The checkpointed generation. The holder may have acknowledged later ones.
    pub generation: u64,
    pub holder: Option<HolderInfo>,
    /// The attachment of `holder` or `suspended_by`.
    pub attachment_id: Option<AttachmentId>,
    /// The host whose restart the disk's guest waits for.
    pub suspended_by: Option<HolderInfo>,
    /// `None` while the disk is awake or suspended, or its flushes are in a damaged log.
    pub content_version: Option<ContentVersion>,
    /// Unix seconds.
    pub created_at: u64,
    pub details: DiskDetails,
}

/// The parts of a head that only describe the disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DiskDetails {
    pub labels: Labels,
    pub tenant: Option<TenantName>,
    pub last_holder: Option<LastHolder>,
    /// The `last_holder` of a sleeping disk, if it was taken over and nothing has ended its attachment since.
    pub interrupted_holder: Option<LastHolder>,
    /// `interrupted_holder`, if there is one, has completed no write that the disk lacks.
    pub is_quiesced: bool,
    /// The attachment whose completed writes are exactly the content of a sleeping disk, unless it has been ended since.
    pub slept_attachment_id: Option<AttachmentId>,
    pub parent: Option<ParentInfo>,
    /// Changes whenever a named snapshot is created or deleted, and at some other times.
    pub snapshots_version: u64,
    pub(crate) wake_nonce: u64,
}

/// The source of a fork, under the names that it had then.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ParentInfo {
    pub name: DiskName,
    pub id: DiskId,
    pub snapshot_name: Option<SnapshotName>,
}

fn hash_snapshots(head: &Head) -> u64 {
    let mut hasher = Xxh3::new();
    for snapshot in head.snapshots.iter().filter(|snapshot| snapshot.name.is_some()) {
        hasher.update(&u128::from(snapshot.id).to_le_bytes());
    }
    // Pages are immutable, so a change of their snapshots replaces the directory or lowers `named_count`.
    if let Some(paged) = &head.paged_snapshots {
        hasher.update([paged.directory.swap_count, paged.named_count].map(u64::to_le_bytes).as_flattened());
    }
    hasher.digest()
}

impl From<&Head> for DiskDetails {
    fn from(head: &Head) -> Self {
        let parent = head.parent.as_ref().map(|parent| ParentInfo {
            name: parent.key.name.clone(),
            id: parent.disk_id,
            snapshot_name: head.parent_snapshot_name.clone(),
        });
        let interrupted_holder = find_interrupted_attachment(head).filter(|_| head.holder.is_none());
        let slept_attachment_id = (head.is_resumable && interrupted_holder.is_none()).then_some(head.attachment_id);
        Self {
            labels: head.labels.clone(),
            tenant: head.get_tenant_name().cloned(),
            last_holder: head.last_holder.clone(),
            interrupted_holder,
            is_quiesced: head.is_quiesced,
            slept_attachment_id,
            parent,
            snapshots_version: hash_snapshots(head),
            wake_nonce: head.wake_nonce,
        }
    }
}

impl From<&StoredHead> for DiskInfo {
    fn from(StoredHead { key, head, .. }: &StoredHead) -> Self {
        Self {
            name: key.name.clone(),
            id: head.id.to_string(),
            version: DiskVersion::new(key, head),
            size: head.size,
            epoch: head.epoch,
            generation: head.generation,
            holder: head.holder.clone().map(HolderInfo::from),
            attachment_id: (head.holder.is_some() || head.suspended_by.is_some()).then_some(head.attachment_id),
            suspended_by: head.suspended_by.clone().map(HolderInfo::from),
            content_version: (head.holder.is_none() && head.suspended_by.is_none()).then(|| head.into()),
            created_at: head.created_at,
            details: head.into(),
        }
    }
}
