//! `/v1/backup`: the routes of a backup target, and those that a source has only for its targets.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use az::SaturatingAs;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, BackupAcceptRequest, BackupAcceptance, BackupListQuery, BackupNamePage, BackupReport,
    BackupRestoreRequest, BackupStatus, BackupVerifyReport, BackupVerifyRequest, ClusterInfo, ClusterQuery,
    DiskBackupList, ErrorKind, Progress, Restoration,
};
use wakedisk_backup::{Backup, BackupError, Catalog, JobRequest, JobResult, Restorer};
use wakedisk_engine::{DiskName, is_replica_name};

use super::Routes;
use super::disks::describe_creation;
use super::extract::{JsonBody, NamePath, PathSegments, QueryParameters, parse_disk_id, parse_name, parse_new_name};
use super::maintenance::stream_progress;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_backup_status))
        .routes(routes!(run_backup))
        .routes(routes!(verify_backup))
        .routes(routes!(list_backup_names))
        .routes(routes!(get_disk_backups))
        .routes(routes!(restore_backup))
        .routes(routes!(accept_backup_changes))
        .routes(routes!(run_backup_job))
        .routes(routes!(get_cluster))
        .routes(routes!(find_tombstone))
}

impl From<BackupError> for HostError {
    fn from(error: BackupError) -> Self {
        match error {
            BackupError::Target(error) => error.into(),
            // The source's own kind, such as `unauthorized`, would seem to concern the caller's request.
            BackupError::Source(_) => Self::new(ErrorKind::HostUnreachable, error.to_string()),
        }
    }
}

fn get_backup(daemon: &Daemon) -> HostResult<Arc<Backup>> {
    daemon.backup.clone().ok_or_else(|| {
        let message = format!("host {} has no --backup-source: send this request to the backup's target", daemon.name);
        HostError::new(ErrorKind::Conflict, message)
    })
}

fn create_restorer(daemon: &Daemon) -> Restorer<'_> {
    let retention = daemon.config.backup.as_ref().map(|config| &config.retention);
    Restorer { catalog: Catalog::new(&daemon.engine, daemon.environment.clone()), engine: &daemon.engine, retention }
}

/// Fails if this host runs backups, and `name` is a replica that one of them uses.
pub(super) async fn refuse_used_replica(daemon: &Daemon, name: &DiskName) -> HostResult<()> {
    if daemon.backup.is_none() || !is_replica_name(name.as_str()) {
        return Ok(());
    }
    let catalog = create_restorer(daemon).catalog;
    let Some(owner) = daemon.run_query(Box::pin(catalog.find_replica_owner(&daemon.engine, name))).await? else {
        return Ok(());
    };
    let message = format!(
        "disk {name} holds the restore points of disk {owner}, and only their expiry removes them: to retire this target, \
         first remove --backup-source"
    );
    Err(HostError::new(ErrorKind::Conflict, message))
}

/// Show how far the backup is behind its source, and why
#[utoipa::path(get, path = "/v1/backup", tag = "backup",
    responses((status = OK, body = BackupStatus), (status = "default", body = ApiError)))]
async fn get_backup_status(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<BackupStatus>> {
    daemon.run_query(create_restorer(&daemon).catalog.get_status(daemon.backup.as_deref())).await.map(Json)
}

/// Back up every disk of the source now
///
/// Finishes once each disk is current or has failed. Closing the connection stops the pass, and a later one resumes
/// its transfers.
#[utoipa::path(post, path = "/v1/backup/run", tag = "backup", responses(
    (status = OK, body = Progress<BackupReport>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn run_backup(State(daemon): State<Arc<Daemon>>) -> HostResult<Response> {
    let (backup, report) = (get_backup(&daemon)?, Arc::new(Mutex::default()));
    let (peers, job_report) = (daemon.clone(), report.clone());
    let job = async move { Ok(backup.run_pass(&*peers, &job_report).await?) };
    stream_progress(daemon, job, move || BackupReport::clone(&report.lock()))
}

/// Read all restore points, and compare those that the source still has with it
///
/// The next pass copies a disk with a damaged replica again. Closing the connection stops the verification.
#[utoipa::path(post, path = "/v1/backup/verify", tag = "backup", request_body = BackupVerifyRequest, responses(
    (status = OK, body = Progress<BackupVerifyReport>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn verify_backup(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(request): JsonBody<BackupVerifyRequest>,
) -> HostResult<Response> {
    let name = request.name.as_deref().map(parse_name).transpose()?;
    let (backup, report) = (get_backup(&daemon)?, Arc::new(Mutex::default()));
    let (peers, job_report) = (daemon.clone(), report.clone());
    let job = async move { Ok(backup.verify(&*peers, name.as_ref(), &job_report).await?) };
    stream_progress(daemon, job, move || BackupVerifyReport::clone(&report.lock()))
}

/// List one page of the names that have a backup
#[utoipa::path(get, path = "/v1/backup/disks", tag = "backup", params(BackupListQuery),
    responses((status = OK, body = BackupNamePage), (status = "default", body = ApiError)))]
async fn list_backup_names(
    State(daemon): State<Arc<Daemon>>,
    QueryParameters(query): QueryParameters<BackupListQuery>,
) -> HostResult<Json<BackupNamePage>> {
    let after = query.after.as_deref().filter(|after| !after.is_empty()).map(parse_name).transpose()?;
    let list = async { HostResult::Ok(create_restorer(&daemon).list_names(after.as_ref()).await) };
    daemon.run_query(list).await.map(Json)
}

/// List the restore points of a name
#[utoipa::path(get, path = "/v1/backup/disks/{name}", tag = "backup", params(("name" = String, Path)),
    responses((status = OK, body = DiskBackupList), (status = "default", body = ApiError)))]
async fn get_disk_backups(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
) -> HostResult<Json<DiskBackupList>> {
    Ok(Json(DiskBackupList { backups: daemon.run_query(create_restorer(&daemon).describe_backups(&name)).await? }))
}

/// Create a disk from a restore point
///
/// Copies no data, and needs no source. Never changes an existing disk, and succeeds too if that was created from the
/// same restore point.
#[utoipa::path(post, path = "/v1/backup/disks/{name}/restore", tag = "backup", params(("name" = String, Path)),
    request_body = BackupRestoreRequest, responses((status = OK, body = Restoration), (status = "default", body = ApiError)))]
async fn restore_backup(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    JsonBody(request): JsonBody<BackupRestoreRequest>,
) -> HostResult<Json<Restoration>> {
    let new_name = parse_new_name(request.new_name.as_deref().unwrap_or(name.as_str()))?;
    let restorer = create_restorer(&daemon);
    let (creation, restore_point) = daemon.run_with_timeout(restorer.restore_disk(&name, &new_name, &request)).await?;
    tracing::info!(disk = %new_name, source_name = %name, time = restore_point.time, "disk was restored from its backup");
    Ok(Json(Restoration { creation: describe_creation(creation), restore_point }))
}

/// Accept a change that may end in the loss of restore points
///
/// A target follows none of these by itself.
#[utoipa::path(post, path = "/v1/backup/accept", tag = "backup", request_body = BackupAcceptRequest,
    responses((status = OK, body = BackupAcceptance), (status = "default", body = ApiError)))]
async fn accept_backup_changes(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(request): JsonBody<BackupAcceptRequest>,
) -> HostResult<Json<BackupAcceptance>> {
    daemon.run_with_timeout(get_backup(&daemon)?.accept_changes(&request)).await.map(Json)
}

/// Identify this host's cluster
///
/// Reads the bucket, so an emptied one shows as another cluster.
#[utoipa::path(get, path = "/v1/cluster", tag = "backup", params(ClusterQuery),
    responses((status = OK, body = ClusterInfo), (status = "default", body = ApiError)))]
async fn get_cluster(
    State(daemon): State<Arc<Daemon>>,
    QueryParameters(query): QueryParameters<ClusterQuery>,
) -> HostResult<Json<ClusterInfo>> {
    let other_id = query.log_id.map(|text| text.parse()).transpose();
    let other_id = other_id.map_err(|error| HostError::invalid_argument(format!("log_id: {error}")))?;
    let read = async {
        let engine = &daemon.engine;
        let has_log = OptionFuture::from(other_id.map(|id| engine.has_heartbeat(id, query.heartbeat_number)));
        let (id, heartbeat, has_log) = futures::join!(engine.get_cluster_id(), engine.get_last_heartbeat(), has_log);
        id.map(|id| (id, heartbeat, has_log.unwrap_or(true)))
    };
    let (id, (log_id, heartbeat_number), has_log) = daemon.run_query(read).await?;
    Ok(Json(ClusterInfo {
        id: id.to_string(),
        store_url: daemon.config.get_store_url().to_owned(),
        log_id: log_id.to_string(),
        heartbeat_number,
        has_log,
        unix_milliseconds: daemon.environment.get_unix_time().as_millis().saturating_as(),
    }))
}

/// Confirm that a disk was deleted
///
/// Succeeds only if the bucket records that the disk with this `id` was deleted under this name. Fails with `not_found` if
/// it has no trace of the disk, and with `conflict` if the disk exists.
#[utoipa::path(get, path = "/v1/disks/{name}/tombstones/{id}", tag = "backup",
    params(("name" = String, Path), ("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn find_tombstone(
    State(daemon): State<Arc<Daemon>>,
    PathSegments((name, id)): PathSegments<(String, String)>,
) -> HostResult<StatusCode> {
    let (name, id) = (parse_name(&name)?, parse_disk_id(id)?);
    match daemon.run_query(daemon.engine.has_tombstone(&name, id)).await? {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(HostError::new(ErrorKind::NotFound, format!("disk {name} with id {id} has no tombstone"))),
    }
}

/// Run one job of another host's backup pass
///
/// Only for hosts: both bodies may change between releases.
#[utoipa::path(post, path = "/v1/host/backup-jobs", tag = "hosts", request_body = Object,
    responses((status = OK, body = Object), (status = "default", body = ApiError)))]
async fn run_backup_job(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(request): JsonBody<JobRequest>,
) -> HostResult<Json<JobResult>> {
    Ok(Json(get_backup(&daemon)?.run_job(request).await?))
}
