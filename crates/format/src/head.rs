//! Heads: the one mutable object of each disk.

use serde::{Deserialize, Serialize};

use crate::{AttachmentId, DiskId, LogId, ManifestRef, PackPosition};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Live,
    /// A tombstone. The name is free for its next incarnation.
    Deleted,
}

/// The host that has the disk open.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub log_id: LogId,
    pub host_name: String,
    pub api_url: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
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
}
