//! `/v1/disks`: resize and snapshots.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use utoipa_axum::routes;
use wakedisk_api::{ApiError, DiscardQuery, Disk, ResizeRequest, Snapshot, SnapshotList, SnapshotRequest};
use wakedisk_engine::{DiskName, SnapshotInfo};

use super::Routes;
use super::backup::refuse_used_replica;
use super::disks::describe_disk;
use super::extract::{JsonBody, NamePath, Origin, PathSegments, QueryParameters, parse_name};
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::HostResult;
use crate::operation_queue::OperationKind;

type SnapshotPath = PathSegments<(String, String)>;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(resize_disk))
        .routes(routes!(list_snapshots, create_expiring_snapshot))
        .routes(routes!(create_snapshot, delete_snapshot))
        .routes(routes!(restore_snapshot))
}

fn parse_snapshot_path(PathSegments((disk, snapshot)): SnapshotPath) -> HostResult<(DiskName, DiskName)> {
    Ok((parse_name(&disk)?, parse_name(&snapshot)?))
}

fn describe_snapshot(disk: &DiskName, info: SnapshotInfo) -> Snapshot {
    let SnapshotInfo { name, id, size, generation, created_at, expires_at, content_version } = info;
    let content_version = content_version.map(|version| version.to_string());
    Snapshot {
        disk: disk.to_string(),
        name: name.to_string(),
        version: id.to_string(),
        size,
        generation,
        created_at,
        expires_at,
        content_version,
    }
}

/// Grow a disk
#[utoipa::path(put, path = "/v1/disks/{name}/size", tag = "disks", params(("name" = String, Path)),
    request_body = ResizeRequest, responses((status = OK, body = Disk), (status = "default", body = ApiError)))]
async fn resize_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
    JsonBody(ResizeRequest { size }): JsonBody<ResizeRequest>,
) -> HostResult<Json<Disk>> {
    let result = daemon.run_with_timeout(daemon.exports.resize_disk(&name, size)).await.map(describe_disk);
    origin
        .forward_to_holder(&daemon, result, async |client| client.resize_disk(name.as_str(), size).await)
        .await
        .map(Json)
}

/// List a disk's snapshots
#[utoipa::path(get, path = "/v1/disks/{name}/snapshots", tag = "snapshots", params(("name" = String, Path)),
    responses((status = OK, body = SnapshotList), (status = "default", body = ApiError)))]
async fn list_snapshots(State(daemon): State<Arc<Daemon>>, NamePath(name): NamePath) -> HostResult<Json<SnapshotList>> {
    let snapshots = daemon.run_query(daemon.engine.list_snapshots(&name)).await?;
    Ok(Json(SnapshotList { snapshots: snapshots.into_iter().map(|info| describe_snapshot(&name, info)).collect() }))
}

/// Snapshot an awake or sleeping disk
///
/// The snapshot has every write that completed before the request.
#[utoipa::path(put, path = "/v1/disks/{name}/snapshots/{snapshot}", tag = "snapshots",
    params(("name" = String, Path), ("snapshot" = String, Path)),
    responses((status = OK, body = Snapshot), (status = "default", body = ApiError)))]
async fn create_snapshot(
    State(daemon): State<Arc<Daemon>>,
    path: SnapshotPath,
    origin: Origin,
    principal: Extension<Principal>,
) -> HostResult<Json<Snapshot>> {
    let (disk, snapshot) = parse_snapshot_path(path)?;
    let request = SnapshotRequest { name: snapshot.to_string(), ..SnapshotRequest::default() };
    create_expiring_snapshot(State(daemon), NamePath(disk), origin, principal, JsonBody(request)).await
}

/// Snapshot an awake or sleeping disk, with an optional expiry
///
/// The snapshot has every write that completed before the request. Its forks outlive it.
#[utoipa::path(post, path = "/v1/disks/{name}/snapshots", tag = "snapshots", params(("name" = String, Path)),
    request_body = SnapshotRequest, responses((status = OK, body = Snapshot), (status = "default", body = ApiError)))]
async fn create_expiring_snapshot(
    State(daemon): State<Arc<Daemon>>,
    NamePath(disk): NamePath,
    origin: Origin,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<SnapshotRequest>,
) -> HostResult<Json<Snapshot>> {
    let name = parse_name(&request.name)?;
    principal.check_snapshot_name(&name)?;
    let lifetime = request.expires_in_seconds.map(|seconds| Duration::from_secs(seconds.get().into()));
    let create = daemon.engine.create_snapshot_with(&disk, &name, lifetime, request.accept_last_flush);
    let result = daemon.run_admitted(OperationKind::Creation, create).await;
    let send_request =
        async |client: wakedisk_api::Client| client.create_expiring_snapshot(disk.as_str(), &request).await;
    origin.forward_to_holder(&daemon, result.map(|info| describe_snapshot(&disk, info)), send_request).await.map(Json)
}

/// Delete a snapshot
///
/// Its forks are not affected.
#[utoipa::path(delete, path = "/v1/disks/{name}/snapshots/{snapshot}", tag = "snapshots",
    params(("name" = String, Path), ("snapshot" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn delete_snapshot(
    State(daemon): State<Arc<Daemon>>,
    path: SnapshotPath,
    origin: Origin,
    Extension(principal): Extension<Principal>,
) -> HostResult<StatusCode> {
    let (disk, snapshot) = parse_snapshot_path(path)?;
    principal.check_snapshot_name(&snapshot)?;
    refuse_used_replica(&daemon, &disk).await?;
    let result = daemon.run_admitted(OperationKind::Deletion, daemon.engine.delete_snapshot(&disk, &snapshot)).await;
    let send_request =
        async |client: wakedisk_api::Client| client.delete_snapshot(disk.as_str(), snapshot.as_str()).await;
    origin.forward_to_holder(&daemon, result, send_request).await.map(|()| StatusCode::NO_CONTENT)
}

/// Give a sleeping disk the content and size of a snapshot
#[utoipa::path(post, path = "/v1/disks/{name}/snapshots/{snapshot}/restore", tag = "snapshots",
    params(("name" = String, Path), ("snapshot" = String, Path), DiscardQuery),
    responses((status = OK, body = Disk), (status = "default", body = ApiError)))]
async fn restore_snapshot(
    State(daemon): State<Arc<Daemon>>,
    path: SnapshotPath,
    QueryParameters(query): QueryParameters<DiscardQuery>,
) -> HostResult<Json<Disk>> {
    let (disk, snapshot) = parse_snapshot_path(path)?;
    let info =
        daemon.run_with_timeout(daemon.engine.restore_snapshot_with(&disk, &snapshot, query.discard_unflushed)).await?;
    tracing::info!(%disk, %snapshot, "disk was restored");
    Ok(Json(describe_disk(info)))
}
