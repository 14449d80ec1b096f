//! Resizing, snapshots and forks: their bodies and client calls.

use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::client::encode_name;
use crate::{ApiError, Client, Creation, Disk};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    pub disk: String,
    pub name: String,
    pub size: u64,
    pub generation: u64,
    /// In seconds since the Unix epoch.
    pub created_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotList {
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResizeRequest {
    pub size: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForkRequest {
    /// The name of the new disk.
    pub name: String,
}

impl Client {
    pub async fn resize_disk(&self, name: &str, size: u64) -> Result<Disk, ApiError> {
        self.send_request(self.build_disk_request(Method::PUT, name, "/size")?.json(&ResizeRequest { size })).await
    }

    pub async fn create_snapshot(&self, disk: &str, snapshot: &str) -> Result<Snapshot, ApiError> {
        self.send_request(self.build_snapshot_request(Method::PUT, disk, snapshot, "")?).await
    }

    pub async fn list_snapshots(&self, disk: &str) -> Result<SnapshotList, ApiError> {
        self.send_request(self.build_disk_request(Method::GET, disk, "/snapshots")?).await
    }

    pub async fn delete_snapshot(&self, disk: &str, snapshot: &str) -> Result<(), ApiError> {
        self.get_response(self.build_snapshot_request(Method::DELETE, disk, snapshot, "")?).await.map(drop)
    }

    pub async fn restore_snapshot(&self, disk: &str, snapshot: &str) -> Result<Disk, ApiError> {
        self.send_request(self.build_snapshot_request(Method::POST, disk, snapshot, "/restore")?).await
    }

    /// Creates the disk `name` from `disk@snapshot`. Succeeds too if it is already a fork of that snapshot.
    pub async fn create_fork(&self, name: &str, disk: &str, snapshot: &str) -> Result<Creation, ApiError> {
        let request = self.build_snapshot_request(Method::POST, disk, snapshot, "/forks")?;
        self.send_request(request.json(&ForkRequest { name: name.to_owned() })).await
    }

    fn build_snapshot_request(
        &self,
        method: Method,
        disk: &str,
        snapshot: &str,
        suffix: &str,
    ) -> Result<RequestBuilder, ApiError> {
        self.build_disk_request(method, disk, &format!("/snapshots/{}{suffix}", encode_name(snapshot)?))
    }
}
