//! Heads: the one mutable object of each disk.

use bytes::Bytes;

use crate::{
    AttachmentId, DiskId, DiskKey, FormatError, LogId, ManifestRef, PackPosition, SnapshotId, SnapshotName,
    decode_object, encode_object,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DiskState {
    Live,
    /// A tombstone. The name is free for its next incarnation.
    Deleted,
    /// An import is uploading packs. The disk does not exist yet.
    Importing,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Snapshot {
    pub id: SnapshotId,
    /// `None` marks the snapshot as deleted, irreversibly. It stays a GC root until no pin claims it.
    pub name: Option<SnapshotName>,
    /// Unix seconds; only displayed.
    pub created_at: u64,
    pub size: u64,
    pub generation: u64,
    pub manifest: ManifestRef,
}

/// The snapshot that a fork was created from, and pins.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Parent {
    pub key: DiskKey,
    pub disk_id: DiskId,
    pub snapshot_id: SnapshotId,
}

/// The body of a claim on a snapshot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Pin {
    /// Where the fork's head is, or will be.
    Fork(DiskKey),
    /// A running export rewrites its pin with a new `nonce`. GC releases a pin that stays unchanged.
    Export { nonce: u64 },
}

/// The host that has the disk open.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Holder {
    pub log_id: LogId,
    pub host_name: String,
    pub api_url: String,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Head {
    /// With `nonce`, makes each body and therefore each ETag unique.
    pub swap_count: u64,
    pub nonce: u64,
    pub id: DiskId,
    pub state: DiskState,
    /// Unix seconds; only displayed.
    pub created_at: u64,
    pub size: u64,
    /// Raised by every wake and re-attachment.
    pub epoch: u64,
    pub holder: Option<Holder>,
    /// The host that slept the disk for a graceful restart. The guest is still running there.
    pub suspended_by: Option<Holder>,
    pub attachment_id: AttachmentId,
    /// Set by a clean sleep, which loses no completed write, and cleared by every wake.
    pub is_resumable: bool,
    /// Drawn by each wake and kept by re-attachment. While it is unchanged, nobody else has opened the disk.
    pub wake_nonce: u64,
    /// The generation that `manifest` describes.
    pub generation: u64,
    pub manifest: ManifestRef,
    /// No pack below this that the head does not reference will ever be referenced.
    pub watermark: PackPosition,
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
    pub parent: Option<Parent>,
    /// Drawn by each restore, so that it can recognize its own swap.
    pub restore_nonce: u64,
}

impl Head {
    /// Returns the head of an empty disk that has never been awake.
    pub fn new(id: DiskId, size: u64) -> Self {
        Self {
            swap_count: 0,
            nonce: 0,
            id,
            state: DiskState::Live,
            created_at: 0,
            size,
            epoch: 0,
            holder: None,
            suspended_by: None,
            attachment_id: 0.into(),
            is_resumable: false,
            wake_nonce: 0,
            generation: 0,
            manifest: ManifestRef::default(),
            watermark: PackPosition::default(),
            snapshots: Vec::new(),
            parent: None,
            restore_nonce: 0,
        }
    }

    /// Returns the last version of a deleted disk's head, which has no packs, snapshots or pin left.
    pub fn new_final_tombstone(id: DiskId) -> Self {
        Self { state: DiskState::Deleted, watermark: PackPosition::MAX, ..Self::new(id, 0) }
    }

    pub fn is_final_tombstone(&self) -> bool {
        self.state == DiskState::Deleted && self.size == 0
    }

    pub fn find_snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.id == id)
    }

    pub fn encode(&self, key: &str) -> Bytes {
        encode_object(key, self)
    }

    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, FormatError> {
        decode_object(key, bytes)
    }
}
