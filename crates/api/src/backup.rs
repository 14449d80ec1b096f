//! The routes of a backup target: their bodies and client calls. Times are in seconds since the Unix epoch.

use reqwest::Method;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::client::encode_name;
use crate::{ApiError, Client, Creation, Labels};

/// A disk of the source that a pass did not make current, or whose verification failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupProblem {
    pub name: String,
    /// The backup has every write that completed before this time.
    pub current_at: u64,
    pub reason: String,
}

/// The progress or result of one pass over the source's disks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupReport {
    /// The disks that the source has listed so far.
    pub disk_count: u64,
    /// Those whose backup has every write that completed before the pass began.
    pub current_count: u64,
    /// The data that was copied, before compression.
    pub changed_bytes: u64,
    /// The same after compression.
    pub received_bytes: u64,
    pub behind_count: u64,
    /// The disks that are furthest behind, at most 1000.
    pub behind: Vec<BackupProblem>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupPass {
    pub started_at: u64,
    pub finished_at: u64,
    pub report: BackupReport,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupStatus {
    /// Every disk's backup has the writes that completed this long ago. Before the first pass has finished, the time
    /// since it began.
    pub lag_seconds: u64,
    /// The host that runs the scheduled passes.
    pub coordinator: String,
    /// The progress of the scheduled pass, if one is running.
    pub running: Option<BackupReport>,
    /// The newest pass that has listed all of the source.
    pub last_pass: Option<BackupPass>,
    /// Why a later pass could not.
    pub error: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct BackupListQuery {
    /// The `next_after` of the previous page.
    pub after: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupNamePage {
    /// The names that disks have or had at the source.
    pub names: Vec<String>,
    /// Null on the last page.
    pub next_after: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RestorePoint {
    /// When the source created the snapshot.
    pub time: u64,
    pub size: u64,
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// The names of the snapshots that the disk had.
    pub snapshots: Vec<String>,
    /// When retention removes it. Null for the newest one of a disk that the source still has.
    pub expires_at: Option<u64>,
    /// Damage was found in the replica that holds its data, so it may be wrong or unreadable.
    pub damaged: bool,
}

/// The backup of one disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskBackup {
    pub name: String,
    /// The disk's `id` at the source.
    pub id: String,
    /// When the source first answered that the disk does not exist.
    pub deleted_at: Option<u64>,
    /// Oldest first.
    pub restore_points: Vec<RestorePoint>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskBackupList {
    /// One for each disk that has had the name.
    pub backups: Vec<DiskBackup>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BackupRestoreRequest {
    /// Selects the newest restore point up to this time. The default is the newest of all.
    pub at: Option<u64>,
    /// Selects one of several disks that have had the name.
    pub id: Option<String>,
    /// The name of the new disk. The default is the name at the source.
    pub new_name: Option<String>,
    /// Answers `not_found` for a disk that had been deleted at the source by `at`, or else by now.
    pub skip_deleted: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Restoration {
    #[serde(flatten)]
    pub creation: Creation,
    pub restore_point: RestorePoint,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BackupVerifyRequest {
    /// Null for every disk.
    pub name: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupVerifyReport {
    /// The disks whose restore points have been read.
    pub disk_count: u64,
    /// The restore points and snapshots that the source still has, and that equal it.
    pub compared_count: u64,
    pub compared_bytes: u64,
    pub problem_count: u64,
    /// The first of the problems.
    pub problems: Vec<String>,
}

impl Client {
    /// Backs up every disk of the source. Dropping the future stops the pass, and a later one resumes its transfers.
    pub async fn run_backup(&self, on_progress: impl FnMut(BackupReport)) -> Result<BackupReport, ApiError> {
        self.follow_progress("/v1/backup/run", &serde_json::Map::new(), on_progress).await
    }

    pub async fn verify_backup(
        &self,
        request: &BackupVerifyRequest,
        on_progress: impl FnMut(BackupVerifyReport),
    ) -> Result<BackupVerifyReport, ApiError> {
        self.follow_progress("/v1/backup/verify", request, on_progress).await
    }

    pub async fn get_backup_status(&self) -> Result<BackupStatus, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/backup")).await
    }

    pub async fn list_backup_names(&self, query: &BackupListQuery) -> Result<BackupNamePage, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/backup/disks").query(query)).await
    }

    pub async fn get_disk_backups(&self, name: &str) -> Result<DiskBackupList, ApiError> {
        self.send_request(self.build_request(Method::GET, &format!("/v1/backup/disks/{}", encode_name(name)?))).await
    }

    pub async fn restore_backup(&self, name: &str, request: &BackupRestoreRequest) -> Result<Restoration, ApiError> {
        let path = format!("/v1/backup/disks/{}/restore", encode_name(name)?);
        self.send_request(self.build_request(Method::POST, &path).json(request)).await
    }

    /// Makes the host run a job of another host's pass. The `backup` crate defines both bodies.
    pub async fn run_backup_job<T: serde::de::DeserializeOwned>(&self, job: &impl Serialize) -> Result<T, ApiError> {
        self.send_request(self.build_request(Method::POST, "/v1/host/backup-jobs").json(job)).await
    }
}
