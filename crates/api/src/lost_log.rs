//! Accepting the last checkpoint of a disk whose log is lost.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Client, Disk};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptCheckpointRequest {
    /// Irreversibly discards the flushes since the checkpoint. Otherwise they are only reported.
    #[serde(default)]
    pub discard_flushes: bool,
}

/// The flushes since a disk's checkpoint, which cannot be recovered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FlushLoss {
    pub cause: String,
    /// The flushes that the rest of the log names. Later ones may have left no trace.
    pub known_flush_count: u64,
    /// Whether this request has discarded them.
    pub is_discarded: bool,
    /// After a discard, the other disks in the token's scope that the abandoned log still holds.
    #[serde(default)]
    pub other_disks: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AbandonmentReport {
    /// Each wakes with all its flushes if its log returns, and otherwise needs `accept-checkpoint`.
    pub held_disks: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointReport {
    /// With a loss, its `generation` is that of the checkpoint.
    #[serde(flatten)]
    pub disk: Disk,
    /// Null if the disk needs nothing from a lost log.
    pub loss: Option<FlushLoss>,
}

impl Client {
    pub async fn abandon_log(&self, host_name: &str) -> Result<AbandonmentReport, ApiError> {
        self.send_request(self.build_host_request(Method::POST, host_name, "abandon-log")?).await
    }

    pub async fn accept_checkpoint(
        &self,
        name: &str,
        request: AcceptCheckpointRequest,
    ) -> Result<CheckpointReport, ApiError> {
        self.send_request(self.build_disk_request(Method::POST, name, "/accept-checkpoint")?.json(&request)).await
    }
}
