//! The space of a disk and its snapshots.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Client};

/// Compressed data and index pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ContentUsage {
    /// What nothing else keeps stored.
    pub exclusive_bytes: u64,
    /// What the disk, another snapshot, a fork or an ancestor also keeps stored.
    pub shared_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotUsage {
    pub name: String,
    #[serde(flatten)]
    pub usage: ContentUsage,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUsage {
    pub name: String,
    /// The size of the packs that the disk owns, including garbage. Each pack has one owner.
    pub stored_bytes: u64,
    /// The disk with all its snapshots. `exclusive_bytes` is the size of the packs that purging it would delete.
    pub total: ContentUsage,
    /// The content as of the last checkpoint.
    pub current: ContentUsage,
    /// Oldest first.
    pub snapshots: Vec<SnapshotUsage>,
}

impl Client {
    pub async fn get_disk_usage(&self, name: &str) -> Result<DiskUsage, ApiError> {
        self.send_request(self.build_disk_request(Method::GET, name, "/usage")?).await
    }
}
