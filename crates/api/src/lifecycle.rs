//! Resizing, snapshots and forks: their bodies and client calls.

use std::num::NonZeroU32;

use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::client::encode_name;
use crate::{ApiError, Client, Creation, DiscardQuery, Disk, Labels, WakeRequest};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Snapshot {
    pub disk: String,
    pub name: String,
    /// Opaque text for the header `wakedisk-if-version`. Empty if the host runs release 0.4.0.
    #[serde(default)]
    pub version: String,
    pub size: u64,
    pub generation: u64,
    /// In seconds since the Unix epoch.
    pub created_at: u64,
    /// When garbage collection deletes the snapshot, in seconds since the Unix epoch. Null means never.
    pub expires_at: Option<u64>,
    /// For the `if_content_version` of a fork or restore. Null if a release before 0.3.0 created the snapshot.
    pub content_version: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotRequest {
    /// The name of the snapshot.
    pub name: String,
    /// Null means never.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub expires_in_seconds: Option<NonZeroU32>,
    /// Snapshots the last flush of a holder that was taken over, instead of failing with `unflushed_writes`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accept_last_flush: bool,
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
    /// A fork inherits no label. A disk that already exists keeps its own.
    #[serde(default, skip_serializing_if = "Labels::is_empty")]
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// By default, the parent's. Required if that is shared. Another needs a parent with a shared tenant, or with none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant: Option<String>,
    /// Also wakes the disk, like a request with this body, which must not have `force` or `discard_unflushed`. If only the wake fails, the disk
    /// exists, and the request can be repeated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wake: Option<WakeRequest>,
}

impl ForkRequest {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), labels: Labels::new(), tenant: None, wake: None }
    }
}

impl Client {
    pub async fn resize_disk(&self, name: &str, size: u64) -> Result<Disk, ApiError> {
        self.send_request(self.build_disk_request(Method::PUT, name, "/size")?.json(&ResizeRequest { size })).await
    }

    pub async fn create_snapshot(&self, disk: &str, snapshot: &str) -> Result<Snapshot, ApiError> {
        self.send_request(self.build_snapshot_request(Method::PUT, disk, snapshot, "")?).await
    }

    pub async fn create_expiring_snapshot(&self, disk: &str, request: &SnapshotRequest) -> Result<Snapshot, ApiError> {
        if request.expires_in_seconds.is_none() && !request.accept_last_flush {
            return self.create_snapshot(disk, &request.name).await;
        }
        self.send_request(self.build_disk_request(Method::POST, disk, "/snapshots")?.json(request)).await
    }

    pub async fn list_snapshots(&self, disk: &str) -> Result<SnapshotList, ApiError> {
        self.send_request(self.build_disk_request(Method::GET, disk, "/snapshots")?).await
    }

    pub async fn delete_snapshot(&self, disk: &str, snapshot: &str) -> Result<(), ApiError> {
        self.get_response(self.build_snapshot_request(Method::DELETE, disk, snapshot, "")?).await.map(drop)
    }

    pub async fn restore_snapshot(&self, disk: &str, snapshot: &str) -> Result<Disk, ApiError> {
        self.restore_snapshot_with(disk, snapshot, DiscardQuery::default()).await
    }

    pub async fn restore_snapshot_with(
        &self,
        disk: &str,
        snapshot: &str,
        query: DiscardQuery,
    ) -> Result<Disk, ApiError> {
        self.send_request(self.build_snapshot_request(Method::POST, disk, snapshot, "/restore")?.query(&query)).await
    }

    /// Creates the disk `name` from `disk@snapshot`. Succeeds too if it is already a fork of that snapshot.
    pub async fn create_fork(&self, name: &str, disk: &str, snapshot: &str) -> Result<Creation, ApiError> {
        self.fork_disk(disk, Some(snapshot), &ForkRequest::new(name)).await
    }

    /// Forks `disk@snapshot`, or else the current content of `disk`.
    pub async fn fork_disk(
        &self,
        disk: &str,
        snapshot: Option<&str>,
        request: &ForkRequest,
    ) -> Result<Creation, ApiError> {
        let builder = match snapshot {
            Some(snapshot) => self.build_snapshot_request(Method::POST, disk, snapshot, "/forks")?,
            None => self.build_disk_request(Method::POST, disk, "/forks")?,
        };
        self.send_request(builder.json(request)).await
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
