//! `/v1/backup`: the routes of a backup target.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use parking_lot::Mutex;
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, BackupListQuery, BackupNamePage, BackupReport, BackupRestoreRequest, BackupStatus, BackupVerifyReport,
    BackupVerifyRequest, DiskBackupList, ErrorKind, Progress, Restoration,
};
use wakedisk_backup::{Backup, BackupError, Catalog, JobRequest, JobResult, Restorer};

use super::Routes;
use super::disks::describe_creation;
use super::extract::{JsonBody, NamePath, QueryParameters, parse_name, parse_new_name};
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
        .routes(routes!(run_backup_job))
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

/// Show how far the backup is behind its source, and why
#[utoipa::path(get, path = "/v1/backup", tag = "backup",
    responses((status = OK, body = BackupStatus), (status = "default", body = ApiError)))]
async fn get_backup_status(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<BackupStatus>> {
    daemon.run_query(create_restorer(&daemon).catalog.get_status()).await.map(Json)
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
