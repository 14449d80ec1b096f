//! Deleting, undeleting and purging disks: their bodies and client calls.

use std::collections::BTreeSet;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::types::deserialize_non_null;
use crate::{ApiError, Client, Creation};

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteQuery {
    /// Deletes the data too, irreversibly. If the last disk with this name is already deleted, purges that one.
    #[serde(default)]
    pub purge: bool,
    /// With `purge`, the `id` of the deleted disk to purge instead.
    pub id: Option<String>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiscardQuery {
    /// Ends the guest of a holder that was taken over and does not answer, instead of failing with `unflushed_writes`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unflushed: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PurgeRequest {
    /// The `id` of the deleted disk. The default is the last disk, live or deleted, to have had this name.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_non_null")]
    #[schema(nullable = false)]
    pub id: Option<String>,
    /// Purges the disks of this name whose heads are damaged, and no other.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub damaged: bool,
    /// Ends the guest of a holder that was taken over and does not answer, instead of failing with `unflushed_writes`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unflushed: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UndeleteRequest {
    /// The name that the disk gets. The default is its previous name.
    pub name: Option<String>,
    /// The `id` of the deleted disk. The default is the last one that had this name.
    pub id: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeletedDiskQuery {
    /// The `next_after` of the previous page.
    pub after: Option<String>,
}

/// A disk that can be undeleted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletedDisk {
    pub name: String,
    pub id: String,
    /// Opaque text for the header `wakedisk-if-version`. Empty if the host runs release 0.4.0.
    #[serde(default)]
    pub version: String,
    pub size: u64,
    pub snapshot_count: u64,
    /// In seconds since the Unix epoch.
    pub deleted_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeletedDiskPage {
    /// Can be empty on any page.
    pub disks: Vec<DeletedDisk>,
    /// The names with a damaged head, whose disks this page omits.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub damaged_names: BTreeSet<String>,
    /// Null on the last page.
    pub next_after: Option<String>,
}

impl Client {
    /// Frees the name of a sleeping disk. The disk can be undeleted until its retention has passed.
    pub async fn delete_disk(&self, name: &str) -> Result<(), ApiError> {
        self.delete_disk_with(name, DiscardQuery::default()).await
    }

    pub async fn delete_disk_with(&self, name: &str, query: DiscardQuery) -> Result<(), ApiError> {
        self.get_response(self.build_disk_request(Method::POST, name, "/delete")?.query(&query)).await.map(drop)
    }

    /// Irreversibly deletes the deleted disk with `name` and `id`, or else the last disk to have had `name`.
    pub async fn purge_disk(&self, name: &str, id: Option<&str>) -> Result<(), ApiError> {
        self.purge_disk_with(name, &PurgeRequest { id: id.map(str::to_owned), ..PurgeRequest::default() }).await
    }

    pub async fn purge_damaged_heads(&self, name: &str) -> Result<(), ApiError> {
        self.purge_disk_with(name, &PurgeRequest { damaged: true, ..PurgeRequest::default() }).await
    }

    pub async fn purge_disk_with(&self, name: &str, request: &PurgeRequest) -> Result<(), ApiError> {
        self.get_response(self.build_disk_request(Method::POST, name, "/purge")?.json(request)).await.map(drop)
    }

    pub async fn undelete_disk(&self, name: &str, request: &UndeleteRequest) -> Result<Creation, ApiError> {
        self.send_request(self.build_disk_request(Method::POST, name, "/undelete")?.json(request)).await
    }

    pub async fn list_deleted_disks(&self) -> Result<Vec<DeletedDisk>, ApiError> {
        Ok(self.merge_deleted_disk_pages().await?.disks)
    }

    pub async fn merge_deleted_disk_pages(&self) -> Result<DeletedDiskPage, ApiError> {
        let (mut disks, mut damaged_names, mut query) = (Vec::new(), BTreeSet::new(), DeletedDiskQuery::default());
        loop {
            let page: DeletedDiskPage =
                self.send_request(self.build_request(Method::GET, "/v1/deleted-disks").query(&query)).await?;
            disks.extend(page.disks);
            damaged_names.extend(page.damaged_names);
            query.after = page.next_after;
            if query.after.is_none() {
                return Ok(DeletedDiskPage { disks, damaged_names, next_after: None });
            }
        }
    }
}
