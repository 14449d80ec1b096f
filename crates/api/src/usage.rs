//! The space of a disk and its snapshots.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, Client};

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UsageQuery {
    /// Reports the last deleted disk with this name instead of the live one.
    #[serde(default)]
    pub deleted: bool,
    /// With `deleted`, the `id` of the deleted disk to report instead.
    pub id: Option<String>,
}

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
    /// The size of the packs that count for the disk, including garbage. A pack counts for one live or deleted disk.
    pub stored_bytes: u64,
    /// The part of `stored_bytes` in purged ancestors that have several forks, of which it counts for one.
    #[serde(default)]
    pub purged_ancestor_bytes: u64,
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

    /// Reports the deleted disk with `name` and `id`, or else the last one to have had `name`.
    pub async fn get_deleted_disk_usage(&self, name: &str, id: Option<&str>) -> Result<DiskUsage, ApiError> {
        let query = UsageQuery { deleted: true, id: id.map(str::to_owned) };
        self.send_request(self.build_disk_request(Method::GET, name, "/usage")?.query(&query)).await
    }
}
