//! Deleting, undeleting and purging disks.

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, Creation, DeleteQuery, DeletedDisk, DeletedDiskPage, DeletedDiskQuery, DiscardQuery, ErrorKind,
    PurgeRequest, UndeleteRequest,
};
use wakedisk_engine::{DeletedDiskInfo, DiskId, DiskKey, DiskName, EngineError, describe_missing_deleted_disk};

use super::Routes;
use super::backup::refuse_used_replica;
use super::disks::describe_creation;
use super::extract::{JsonBody, NamePath, Origin, QueryParameters, parse_disk_id, parse_new_name};
use crate::auth::restrictions::Restrictions;
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::operation_queue::OperationKind;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(delete_disk))
        .routes(routes!(purge_disk))
        .routes(routes!(delete_or_purge_disk))
        .routes(routes!(undelete_disk))
        .routes(routes!(list_deleted_disks))
}

pub(super) fn parse_cursor(text: String) -> HostResult<DiskKey> {
    let parse_key = |(name, incarnation): (&str, &str)| {
        Some(DiskKey { name: name.parse().ok()?, incarnation: incarnation.parse().ok()? })
    };
    let key = text.split_once(':').and_then(parse_key);
    key.ok_or_else(|| HostError::invalid_argument(format!("after is {text:?}: expected the `next_after` of a page")))
}

/// Gives a `prefix=` token `message` in place of that of an error of `kind`, which can name any disk.
fn redact_error(error: HostError, principal: &Principal, kind: ErrorKind, message: String) -> HostError {
    match (error, principal) {
        (HostError::Other(error), Principal::Disks { .. }) if error.kind == kind => HostError::new(kind, message),
        (error, _) => error,
    }
}

/// Delete a sleeping disk and its snapshots
///
/// The name is free at once. The disk can be undeleted for 24 hours by default. Its forks are not affected.
#[utoipa::path(post, path = "/v1/disks/{name}/delete", tag = "disks", params(("name" = String, Path), DiscardQuery),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn delete_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    QueryParameters(query): QueryParameters<DiscardQuery>,
) -> HostResult<StatusCode> {
    refuse_used_replica(&daemon, &name).await?;
    daemon
        .run_admitted(OperationKind::Deletion, daemon.engine.soft_delete_disk_with(&name, query.discard_unflushed))
        .await?;
    tracing::info!(disk = %name, "disk was deleted");
    Ok(StatusCode::NO_CONTENT)
}

/// Irreversibly delete a sleeping or deleted disk and its snapshots
///
/// Its forks are not affected.
#[utoipa::path(post, path = "/v1/disks/{name}/purge", tag = "disks", params(("name" = String, Path)),
    request_body = PurgeRequest, responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn purge_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
    Extension(principal): Extension<Principal>,
    JsonBody(PurgeRequest { id, damaged, discard_unflushed }): JsonBody<PurgeRequest>,
) -> HostResult<StatusCode> {
    refuse_used_replica(&daemon, &name).await?;
    match (id.map(parse_disk_id).transpose()?, damaged) {
        (id, false) => {
            daemon
                .run_admitted(OperationKind::Deletion, purge_or_forward(&daemon, &name, id, discard_unflushed, origin))
                .await?
        }
        (None, true) if Restrictions::get_current().version().is_some() => {
            return Err(HostError::invalid_argument(
                "a damaged head has no version: send a deadline with damaged=true",
            ));
        }
        (None, true) => daemon.run_with_timeout(daemon.engine.purge_damaged_heads(&name)).await.map_err(|error| {
            let message = format!(
                "cannot purge disk {name}: a fork or an unfinished undelete depends on a damaged head, or a head has \
                 changed; the same request with the scope `admin` gets the details, which can name other disks"
            );
            redact_error(error, &principal, ErrorKind::Conflict, message)
        })?,
        (Some(_), true) => return Err(HostError::invalid_argument("id is not valid with damaged=true")),
    }
    tracing::info!(disk = %name, "disk was purged");
    Ok(StatusCode::NO_CONTENT)
}

/// A disk whose guest waits for its key cannot be slept first. Only the host from which it was taken over can tell whether
/// it still serves that guest, or has restarted and waits to resume it.
async fn purge_or_forward(
    daemon: &Daemon,
    name: &DiskName,
    id: Option<DiskId>,
    discard_unflushed: bool,
    origin: Origin,
) -> HostResult<()> {
    let result = daemon.engine.purge_disk_with(name, id, discard_unflushed).await;
    if matches!(result, Err(EngineError::Conflict(_)))
        && !origin.is_forwarded
        && let Ok(info) = daemon.engine.get_disk_info(name).await
        && info.details.tenant.is_some()
        && let Some(holder) = info.details.interrupted_holder.map(|last| last.holder)
        && holder.host_name != daemon.name
        && let Ok((host, log_id)) = daemon.find_named_host(&holder.host_name).await
        && host.api_url == holder.api_url
    {
        let (client, id) = (daemon.get_forwarding_client(&host.api_url, log_id)?, id.map(|id| id.to_string()));
        let request = PurgeRequest { id, damaged: false, discard_unflushed };
        return client.purge_disk_with(name.as_str(), &request).await.map_err(HostError::from_listed_host);
    }
    Ok(result?)
}

/// Delete or purge a disk
///
/// The same as `POST /v1/disks/{name}/delete` and `/purge`.
#[utoipa::path(delete, path = "/v1/disks/{name}", tag = "disks", params(("name" = String, Path), DeleteQuery),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn delete_or_purge_disk(
    daemon: State<Arc<Daemon>>,
    name: NamePath,
    origin: Origin,
    principal: Extension<Principal>,
    QueryParameters(DeleteQuery { purge, id }): QueryParameters<DeleteQuery>,
) -> HostResult<StatusCode> {
    match (purge, id) {
        (true, id) => {
            purge_disk(daemon, name, origin, principal, JsonBody(PurgeRequest { id, ..PurgeRequest::default() })).await
        }
        (false, None) => delete_disk(daemon, name, QueryParameters(DiscardQuery::default())).await,
        (false, Some(_)) => Err(HostError::invalid_argument("id is valid only with purge=true")),
    }
}

/// Undelete a disk with its snapshots
///
/// Succeeds too if the disk has already been undeleted under that name.
#[utoipa::path(post, path = "/v1/disks/{name}/undelete", tag = "disks", params(("name" = String, Path)),
    request_body = UndeleteRequest, responses((status = OK, body = Creation), (status = "default", body = ApiError)))]
async fn undelete_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<UndeleteRequest>,
) -> HostResult<Json<Creation>> {
    let new_name = request.name.as_deref().map_or(Ok(name.clone()), parse_new_name)?;
    principal.check_disk_name(&new_name)?;
    let id = request.id.map(parse_disk_id).transpose()?;
    let creation =
        daemon.run_with_timeout(daemon.engine.undelete_disk(&name, id, &new_name)).await.map_err(|error| {
            redact_error(error, &principal, ErrorKind::NotFound, describe_missing_deleted_disk(&name, id))
        })?;
    tracing::info!(disk = %new_name, previous_name = %name, "disk was undeleted");
    Ok(Json(describe_creation(creation)))
}

/// List one page of the disks that can be undeleted
#[utoipa::path(get, path = "/v1/deleted-disks", tag = "disks", params(DeletedDiskQuery),
    responses((status = OK, body = DeletedDiskPage), (status = "default", body = ApiError)))]
async fn list_deleted_disks(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    QueryParameters(query): QueryParameters<DeletedDiskQuery>,
) -> HostResult<Json<DeletedDiskPage>> {
    let after = query.after.filter(|after| !after.is_empty()).map(parse_cursor).transpose()?;
    let page =
        daemon.run_query(daemon.engine.catalog.find_deleted_disks(principal.get_name_prefix(), after.as_ref())).await?;
    let describe_disk = |DeletedDiskInfo { name, id, version, size, snapshot_count, deleted_at }| DeletedDisk {
        name: name.to_string(),
        id: id.to_string(),
        version: version.to_string(),
        size,
        snapshot_count,
        deleted_at,
    };
    let next_after = page.next_after.map(|key| format!("{}:{}", key.name, key.incarnation));
    let damaged_names = page.damaged_names.iter().map(ToString::to_string).collect();
    Ok(Json(DeletedDiskPage { disks: page.disks.into_iter().map(describe_disk).collect(), damaged_names, next_after }))
}
