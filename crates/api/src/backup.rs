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
    /// The disks that are not current because their tenant is disabled or destroyed at the source, which refuses to read
    /// them. They count neither as behind nor in the lag.
    #[serde(default)]
    pub disabled_count: u64,
    /// The disks that a source of release 0.5.0 no longer has. It cannot confirm a deletion, so their backups are kept.
    #[serde(default)]
    pub unconfirmed_count: u64,
    /// What the target keeps although the source or a setting would remove it, at most 100.
    #[serde(default)]
    pub warnings: Vec<String>,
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
    /// The cluster that this target backs up. Null until a host of the source has reported it.
    pub source: Option<String>,
    /// The retention that applies, which is the longest that any host has had since it was last accepted.
    pub retention: Option<String>,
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
    /// It has no write that began after this time.
    pub time: u64,
    /// When the source began the snapshot. It has every write that completed before, unless `may_lack_writes`.
    #[serde(default)]
    pub started_at: u64,
    pub size: u64,
    #[schema(value_type = std::collections::BTreeMap<String, String>)]
    pub labels: Labels,
    /// The names of the snapshots that the disk had.
    pub snapshots: Vec<String>,
    /// When retention removes it, at the earliest. Null for the newest one of a disk that the source still has.
    pub expires_at: Option<u64>,
    /// Damage was found in the replica that holds its data, so it may be wrong or unreadable.
    pub damaged: bool,
    /// The disk's host had been taken over, so the point may have only the last flush.
    #[serde(default)]
    pub may_lack_writes: bool,
}

/// The backup of one disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskBackup {
    pub name: String,
    /// The disk's `id` at the source.
    pub id: String,
    /// When a pass first found the disk deleted.
    pub deleted_at: Option<u64>,
    /// Since when the source has neither the disk nor a record of its deletion. No restore point expires meanwhile.
    pub missing_since: Option<u64>,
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

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BackupAcceptRequest {
    /// Backs up the cluster to which `backup-source` leads now.
    pub source: bool,
    /// Applies this host's `backup-keep` and `backup-keep-deleted`, even if they are shorter than the stored ones.
    pub retention: bool,
    /// Makes the tenant with this name follow the one that has the name at the source now.
    pub tenant: Option<String>,
    /// Counts the missing disks with this name as deleted.
    pub deletion: Option<String>,
    /// Counts every missing disk as deleted.
    pub all_deletions: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BackupAcceptance {
    /// What applies now, as text.
    pub changes: Vec<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ClusterQuery {
    /// The `log_id` of an earlier answer, or of another host's.
    pub log_id: Option<String>,
    /// That of the same answer.
    #[serde(default)]
    pub heartbeat_number: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterInfo {
    /// A copy of the bucket has the same id.
    pub id: String,
    pub store_url: String,
    /// The host's log. A copy of the bucket that was made before the host started lacks it.
    pub log_id: String,
    /// That of the log's last heartbeat. A copy of the bucket that was made before it lacks it.
    pub heartbeat_number: u64,
    /// False if the bucket lacks the log or the heartbeat that the request names.
    pub has_log: bool,
    /// The host's wall clock.
    pub unix_milliseconds: u64,
}

impl Client {
    pub async fn get_cluster(&self, query: &ClusterQuery) -> Result<ClusterInfo, ApiError> {
        self.send_request(self.build_request(Method::GET, "/v1/cluster").query(query)).await
    }

    /// Fails with `not_found` unless the bucket records that the disk `id` was deleted under `name`.
    pub async fn find_tombstone(&self, name: &str, id: &str) -> Result<(), ApiError> {
        let path = format!("/v1/disks/{}/tombstones/{}", encode_name(name)?, encode_name(id)?);
        self.get_response(self.build_request(Method::GET, &path)).await.map(drop)
    }

    pub async fn accept_backup_changes(&self, request: &BackupAcceptRequest) -> Result<BackupAcceptance, ApiError> {
        self.send_request(self.build_request(Method::POST, "/v1/backup/accept").json(request)).await
    }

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
