//! GC, fsck and the finalization: their bodies and client calls. They answer with one [`Progress`] a line.

use std::num::NonZeroU64;
use std::time::Duration;

use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ApiError, Client, ErrorKind};

pub const PROGRESS_CONTENT_TYPE: &str = "application/x-ndjson";
/// The client's timeout applies to each line instead of the whole response.
const STREAM_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Progress<T> {
    Running(T),
    Finished(T),
    Failed(ApiError),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct GcRequest {
    pub dry_run: bool,
    /// Hosts that are given the same `shard_count` and different indices divide the disks between them.
    pub shard_index: u64,
    #[schema(value_type = u64, minimum = 1)]
    pub shard_count: NonZeroU64,
}

impl Default for GcRequest {
    fn default() -> Self {
        Self { dry_run: false, shard_index: 0, shard_count: NonZeroU64::MIN }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GcReport {
    /// Disks examined, including deleted ones.
    pub disk_count: u64,
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
    /// Live bytes that compaction moved to new packs.
    pub moved_bytes: u64,
    /// Disks that were skipped because they are damaged, or because the store rejected a delete.
    pub error_count: u64,
    /// The first of those errors.
    pub errors: Vec<String>,
    /// Recovered logs that keep their records in log stores or on log servers until `--log-retention` has passed.
    #[serde(default)]
    pub retained_log_count: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct FsckRequest {
    /// Null for every disk.
    pub name: Option<String>,
    /// Reads all data and verifies its checksums.
    pub verify_data: bool,
    /// Before the check, deletes these pins, which an earlier check has reported as belonging to no head. GC then deletes
    /// the data of their forks. Fails with `conflict` if a disk may need one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub release_pins: Vec<String>,
    /// Also lists every name that was ever used, which finds the empty disks that the indexes lack.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub all_names: bool,
    /// Writes the missing entries of the indexes that listings use, instead of reporting them. Implies `all_names`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub repair_index: bool,
    /// Only for requests between hosts: the range of names to check.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub part: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FsckReport {
    pub disk_count: u64,
    pub snapshot_count: u64,
    pub pack_count: u64,
    /// The sum of `live_bytes`, `snapshot_bytes` and `garbage_bytes`.
    pub stored_bytes: u64,
    /// What the disks' current content has in their own packs, compressed.
    pub live_bytes: u64,
    /// Further bytes that snapshots need.
    pub snapshot_bytes: u64,
    /// Unreferenced packs, and overwritten data in referenced ones.
    pub garbage_bytes: u64,
    pub unreferenced_pack_count: u64,
    /// What forks use in their ancestors' packs, summed over the forks.
    pub shared_bytes: u64,
    /// Disks whose key is unavailable. That is no problem of their data, of which only the checksums are verified.
    #[serde(default)]
    pub keyless_disk_count: u64,
    pub problem_count: u64,
    /// The first of the problems.
    pub problems: Vec<String>,
    /// Only in the last line of a response to a request with `part`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub findings: Option<String>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalizeRequest {}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalizeReport {
    /// The bucket was finalized before this request, so nothing was examined.
    pub was_finalized: bool,
    /// The disks to examine, including deleted ones.
    pub disk_count: u64,
    pub examined_disk_count: u64,
    /// Disks that were skipped because they are damaged. `fsck` names them.
    pub damaged_disk_count: u64,
}

impl Client {
    /// Moves the bucket to format 5. Dropping the future interrupts that, and the next call resumes it.
    pub async fn finalize_bucket(&self, on_progress: impl FnMut(FinalizeReport)) -> Result<FinalizeReport, ApiError> {
        self.follow_progress("/v1/finalize", &FinalizeRequest {}, on_progress).await
    }

    /// Runs a GC pass on the host. Dropping the future stops the pass.
    pub async fn collect_garbage(
        &self,
        request: GcRequest,
        on_progress: impl FnMut(GcReport),
    ) -> Result<GcReport, ApiError> {
        self.follow_progress("/v1/gc", &request, on_progress).await
    }

    pub async fn check_disks(
        &self,
        request: &FsckRequest,
        on_progress: impl FnMut(FsckReport),
    ) -> Result<FsckReport, ApiError> {
        self.follow_progress("/v1/fsck", request, on_progress).await
    }

    pub(crate) async fn follow_progress<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        on_progress: impl FnMut(T),
    ) -> Result<T, ApiError> {
        self.follow_lines(self.build_request(Method::POST, path).json(body), on_progress).await
    }

    pub(crate) async fn follow_lines<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        mut on_progress: impl FnMut(T),
    ) -> Result<T, ApiError> {
        let describe_loss = |cause: &str| {
            ApiError::new(
                ErrorKind::HostUnreachable,
                format!("the host at {} {cause} before it finished", self.api_url()),
            )
        };
        let request = request.header(ACCEPT, PROGRESS_CONTENT_TYPE).timeout(STREAM_TIMEOUT);
        let response = tokio::time::timeout(self.timeout(), self.get_response(request)).await;
        let (mut response, mut buffer) = (response.map_err(|_| describe_loss("stopped answering"))??, Vec::new());
        // Release 0.5.0 answers a rewrap with its result alone.
        if response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "application/json") {
            return response.json().await.map_err(|error| describe_loss(&format!("sent an invalid body ({error})")));
        }
        loop {
            let chunk = tokio::time::timeout(self.timeout(), response.chunk()).await;
            let chunk = chunk.map_err(|_| describe_loss("stopped answering"))?;
            let chunk = chunk.ok().flatten().ok_or_else(|| describe_loss("closed the connection"))?;
            for piece in chunk.split_inclusive(|byte| *byte == b'\n') {
                buffer.extend_from_slice(piece);
                if !piece.ends_with(b"\n") {
                    continue;
                }
                match serde_json::from_slice(&std::mem::take(&mut buffer)) {
                    Ok(Progress::Running(report)) => on_progress(report),
                    Ok(Progress::Finished(report)) => return Ok(report),
                    Ok(Progress::Failed(error)) => return Err(error),
                    Err(error) => return Err(describe_loss(&format!("sent an invalid line ({error})"))),
                }
            }
        }
    }
}
