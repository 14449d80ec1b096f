//! `/v1/disks`: create, wake, sleep, status, labels and limits.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, Attachment, CreateRequest, Creation, Disk, DiskState, DiskStatus, ErrorKind, LabelUpdate, LastHolder,
    Limits, Parent, ReleaseReason, SleepQuery, UPLOADING_HEADER, WakeRequest,
};
use wakedisk_engine::{
    self as engine, AttachmentId, Claim, DiskInfo, DiskName, DiskSpecification, ParentInfo, TakeoverState,
};

use super::Routes;
use super::extract::{JsonBody, NamePath, Origin, PathSegments, QueryParameters, parse_new_name, parse_tenant};
use crate::auth::tokens::Principal;
use crate::cluster::peers::PROBE_TIMEOUT;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::export::Phase;
use crate::export::exports::find_guest;
use crate::export::limiter::{cap_limits, merge_limits};
use crate::operation_queue::OperationKind;

/// How long a status waits for the confirmation that this host still holds the disk.
const OWNERSHIP_TIMEOUT: Duration = Duration::from_secs(1);

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(update_labels))
        .routes(routes!(create_disk, get_disk_status))
        .routes(routes!(wake_disk))
        .routes(routes!(sleep_disk))
        .routes(routes!(set_limits))
        .routes(routes!(probe_attachment))
}

fn parse_attachment_id(text: &str) -> HostResult<AttachmentId> {
    text.parse().map_err(|error| HostError::invalid_argument(format!("invalid attachment: {error}")))
}

pub fn get_disk_state(info: &DiskInfo) -> DiskState {
    match (&info.holder, &info.suspended_by) {
        (Some(_), _) => DiskState::Awake,
        (None, Some(_)) => DiskState::Suspended,
        (None, None) => DiskState::Asleep,
    }
}

fn describe_last_holder(last: engine::LastHolder) -> LastHolder {
    let reason = match last.reason {
        engine::ReleaseReason::Sleep => ReleaseReason::Sleep,
        engine::ReleaseReason::Suspension => ReleaseReason::Suspension,
        engine::ReleaseReason::Takeover => ReleaseReason::Takeover,
    };
    let (host, attachment) = (last.holder.host_name, last.attachment_id.to_string());
    LastHolder { host, attachment, reason, has_discarded_flushes: last.has_discarded_flushes }
}

fn describe_parent(ParentInfo { name, id, snapshot_name }: ParentInfo) -> Parent {
    Parent { disk: name.to_string(), id: id.to_string(), snapshot: snapshot_name.map(|name| name.to_string()) }
}

pub fn describe_disk(info: DiskInfo) -> Disk {
    let state = get_disk_state(&info);
    let (host, api_url) = info.holder.or(info.suspended_by).map(|holder| (holder.host_name, holder.api_url)).unzip();
    Disk {
        name: info.name.to_string(),
        id: info.id,
        version: info.version.to_string(),
        size: info.size,
        state,
        host,
        api_url,
        epoch: info.epoch,
        generation: info.generation,
        content_version: info.content_version.map(|version| version.to_string()),
        snapshots_version: Some(format!("{:016x}", info.details.snapshots_version)),
        created_at: info.created_at,
        labels: info.details.labels,
        tenant: info.details.tenant.map(String::from),
        parent: info.details.parent.map(describe_parent),
        last_holder: info.details.last_holder.map(describe_last_holder),
        may_lack_writes: info.details.interrupted_holder.is_some() && !info.details.is_quiesced,
        attachment_io: None,
    }
}

pub fn describe_creation(creation: wakedisk_engine::Creation) -> Creation {
    Creation { disk: describe_disk(creation.disk), already_existed: creation.already_existed, attachment: None }
}

fn describe_takeover(claim: Option<&Claim>) -> String {
    let Some(Claim { host_name, is_stalled, status, .. }) = claim else {
        return "its host is being taken over".to_owned();
    };
    format!("its host's takeover is {} on host {host_name}: {status}", if *is_stalled { "stalled" } else { "running" })
}

/// Returns the error for a request that needs an export which this host does not have.
fn describe_missing_export(info: &DiskInfo) -> HostError {
    match info.holder.clone() {
        Some(holder) => HostError::HeldElsewhere { name: info.name.clone(), holder },
        None => HostError::new(ErrorKind::Conflict, format!("disk {} is {}", info.name, get_disk_state(info))),
    }
}

/// Create an empty disk
///
/// Succeeds too if the disk exists with the same size and tenant.
#[utoipa::path(put, path = "/v1/disks/{name}", tag = "disks", params(("name" = String, Path)),
    request_body = CreateRequest, responses((status = OK, body = Creation), (status = "default", body = ApiError)))]
async fn create_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<CreateRequest>,
) -> HostResult<Json<Creation>> {
    let name = parse_new_name(name.as_str())?;
    let tenant = principal.resolve_tenant(parse_tenant(request.tenant.as_deref())?)?;
    let creation =
        daemon.engine.create_disk_with(&name, DiskSpecification { size: request.size, labels: request.labels, tenant });
    Ok(Json(describe_creation(daemon.run_admitted(OperationKind::Creation, creation).await?)))
}

/// Set and remove labels of an awake or sleeping disk
#[utoipa::path(patch, path = "/v1/disks/{name}/labels", tag = "disks", params(("name" = String, Path)),
    request_body = LabelUpdate, responses((status = OK, body = Disk), (status = "default", body = ApiError)))]
async fn update_labels(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
    JsonBody(update): JsonBody<LabelUpdate>,
) -> HostResult<Json<Disk>> {
    let result = daemon.run_with_timeout(daemon.engine.update_labels(&name, update.labels.clone())).await;
    let send_request = async |client: wakedisk_api::Client| client.update_labels(name.as_str(), &update).await;
    origin.forward_to_holder(&daemon, result.map(describe_disk), send_request).await.map(Json)
}

/// Get the state of a disk
///
/// The holder also answers during an outage, with a `stall_reason` since it cannot confirm that it still holds the disk.
#[utoipa::path(get, path = "/v1/disks/{name}", tag = "disks", params(("name" = String, Path)),
    responses((status = OK, body = DiskStatus), (status = "default", body = ApiError)))]
async fn get_disk_status(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
) -> HostResult<Json<DiskStatus>> {
    let is_confirmed = tokio::time::timeout(OWNERSHIP_TIMEOUT, daemon.engine.get_owned_disk(&name)).await.is_ok();
    let (info, takeover) = daemon.run_query(daemon.engine.get_disk_and_takeover(&name)).await?;
    let mut status = DiskStatus {
        disk: describe_disk(info.clone()),
        export: None,
        stall_reason: None,
        failure: None,
        cache_error: None,
    };
    if let Some(export) = daemon.exports.get_export(&name).filter(|export| !export.disk().is_fenced()) {
        let engine_status = export.disk().get_status();
        (status.disk.epoch, status.disk.generation) = (engine_status.epoch, engine_status.generation);
        status.export = Some(export.get_status());
        status.stall_reason = engine_status.stall_reason.or_else(|| export.get_stall_reason());
        if !is_confirmed && status.stall_reason.is_none() {
            let cause = daemon.engine.get_store_error().map_or(String::new(), |error| format!(": {error}"));
            status.stall_reason =
                Some(format!("host {} cannot confirm that it still holds the disk{cause}", daemon.name));
        }
        status.failure = export.disk().get_loss_reason();
        status.cache_error = daemon.engine.get_cache_error();
    } else if let Some(TakeoverState::Running(claim)) = &takeover {
        status.stall_reason = Some(describe_takeover(claim.as_ref()));
    } else if takeover == Some(TakeoverState::Damaged) {
        status.failure = Some(match info.details.tenant {
            Some(_) => "its flushes are in a log that the takeover could not read; a wake tries again".to_owned(),
            None => format!("its flushes are in a damaged log: see `wakedisk accept-checkpoint {name}`"),
        });
    } else if let Some(TakeoverState::KeyUnavailable(cause)) = &takeover {
        status.stall_reason = Some(format!("its flushes stay in its last holder's log until its key is back: {cause}"));
    } else if info.holder.is_some() && !origin.is_forwarded {
        let send_request = async |client: wakedisk_api::Client| client.get_disk_status(name.as_str()).await;
        match origin.forward_to_holder(&daemon, Err(describe_missing_export(&info)), send_request).await {
            Ok(holder_status) => status = holder_status,
            // The status of a disk whose head still names the refused process reports the refusal.
            Err(error @ HostError::HolderChanged(_))
                if daemon.run_query(daemon.engine.get_disk_info(&name)).await?.holder != info.holder =>
            {
                return Err(error);
            }
            Err(error) => status.stall_reason = Some(error.into_api_error().message),
        }
    }
    if status.export.is_none() && takeover.is_none() {
        status.stall_reason = describe_waiting_guest(&daemon, &info, origin).await.or(status.stall_reason);
    }
    Ok(Json(status))
}

/// Returns why the guest of an earlier process of this or another running host has not been resumed.
async fn describe_waiting_guest(daemon: &Daemon, info: &wakedisk_engine::DiskInfo, origin: Origin) -> Option<String> {
    if let Some(error) = daemon.exports.find_postponement(info) {
        return Some(error.message);
    }
    let (_, former) = find_guest(info).filter(|_| !origin.is_forwarded)?;
    let ask_host = async {
        let (host, log_id) = daemon.find_restarted_host(&former).await?;
        let client = daemon.get_forwarding_client(&host.api_url, log_id).ok()?;
        client.get_disk_status(info.name.as_str()).await.ok()?.stall_reason
    };
    tokio::time::timeout(PROBE_TIMEOUT, ask_host).await.ok()?
}

/// Open a disk and serve it on a Unix socket or as a file
///
/// Returns the existing attachment if the disk is already awake on the selected host.
#[utoipa::path(post, path = "/v1/disks/{name}/wake", tag = "disks", params(("name" = String, Path)),
    request_body = WakeRequest, responses((status = OK, body = Attachment), (status = "default", body = ApiError)))]
async fn wake_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    Extension(principal): Extension<Principal>,
    JsonBody(request): JsonBody<WakeRequest>,
) -> HostResult<Json<Attachment>> {
    if wakedisk_engine::is_replica_name(name.as_str()) {
        let message = format!("disk {name} holds restore points, and only backups write it: use `backup restore`");
        return Err(HostError::new(ErrorKind::Conflict, message));
    }
    daemon.exports.rate_quotas.check_limits(&name, principal.resolve_tenant(None)?.as_ref(), request.limits)?;
    daemon.wake_on_selected_host(&name, &request).await.map(Json)
}

/// Close a disk's export, make its completed writes durable and release it
///
/// Succeeds too if the disk is asleep. A suspended disk becomes asleep, and its guest cannot continue. Fails with
/// `unflushed_writes` if the holder was taken over and cannot re-attach the disk, and with `busy` if its file is open.
#[utoipa::path(post, path = "/v1/disks/{name}/sleep", tag = "disks", params(("name" = String, Path), SleepQuery),
    responses((status = OK, body = Disk), (status = "default", body = ApiError)))]
async fn sleep_disk(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
    QueryParameters(query): QueryParameters<SleepQuery>,
) -> HostResult<Json<Disk>> {
    let attachment_id = query.attachment.as_deref().map(parse_attachment_id).transpose()?;
    let expected_version = query.if_content_version.as_deref().map(str::parse).transpose()?;
    let sleep = async {
        // The request of a forced wake has one of these flags, and must not wait for a compaction.
        if let Some(disk) =
            daemon.engine.get_open_disk(&name).filter(|_| !query.discard_unflushed && !query.provisional)
        {
            disk.wait_for_chain_compaction().await;
        }
        match (query.provisional, expected_version) {
            (true, Some(version)) => daemon.exports.release_disk_provisionally(&name, attachment_id, version).await,
            (true, None) => Err(HostError::invalid_argument("`provisional` requires `if_content_version`")),
            (false, _) => {
                daemon.exports.sleep_disk(&name, attachment_id, query.discard_unflushed, expected_version).await
            }
        }
    };
    let describe_result = |info: DiskInfo| {
        let last_id =
            info.details.last_holder.as_ref().filter(|_| info.holder.is_none()).map(|last| last.attachment_id);
        Disk {
            attachment_io: daemon.exports.find_final_totals(name.as_str(), attachment_id.or(last_id)),
            ..describe_disk(info)
        }
    };
    let result = daemon.run_with_timeout(sleep).await.map(describe_result);
    let forward =
        origin.forward_to_holder(&daemon, result, async |client| client.sleep_attachment(name.as_str(), &query).await);
    let disk = forward.await?;
    // The current holder does not know the totals of an earlier attachment on this host.
    Ok(Json(Disk {
        attachment_io: disk.attachment_io.or(daemon.exports.find_final_totals(name.as_str(), attachment_id)),
        ..disk
    }))
}

/// Check that this host has an attachment open, and can write to the object store
///
/// The response has the header `wakedisk-uploading` while uploads of the disk are progressing.
#[utoipa::path(get, path = "/v1/host/attachments/{id}", tag = "hosts", params(("id" = String, Path)),
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn probe_attachment(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(id): PathSegments<String>,
) -> HostResult<impl IntoResponse> {
    let is_uploading = daemon.run_query(daemon.engine.probe_attachment(parse_attachment_id(&id)?)).await?;
    Ok((StatusCode::NO_CONTENT, is_uploading.then_some([(UPLOADING_HEADER, "1")]), ()))
}

/// Replace the limits of an awake disk until it sleeps
#[utoipa::path(put, path = "/v1/disks/{name}/limits", tag = "disks", params(("name" = String, Path)),
    request_body = Limits, responses((status = OK, body = Limits), (status = "default", body = ApiError)))]
async fn set_limits(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    origin: Origin,
    Extension(principal): Extension<Principal>,
    JsonBody(limits): JsonBody<Limits>,
) -> HostResult<Json<Limits>> {
    daemon.exports.rate_quotas.check_limits(&name, principal.resolve_tenant(None)?.as_ref(), limits)?;
    let ceiling = daemon.get_limit_ceiling();
    let result = apply_limits(&daemon, &name, merge_limits(cap_limits(limits, ceiling), ceiling)).await;
    origin
        .forward_to_holder(&daemon, result, async |client| client.set_limits(name.as_str(), limits).await)
        .await
        .map(Json)
}

async fn apply_limits(daemon: &Daemon, name: &DiskName, limits: Limits) -> HostResult<Limits> {
    let mut awaited_epoch = None;
    loop {
        let is_owned =
            daemon.run_query(async { HostResult::Ok(daemon.engine.get_unpurged_disk(name).await.is_some()) }).await?;
        daemon.engine.check_request_scope()?;
        match daemon.exports.get_export(name) {
            Some(export) if matches!(export.get_phase(), Phase::Closing | Phase::Suspending) => {
                return Err(HostError::new(ErrorKind::Conflict, format!("disk {name} is going to sleep")));
            }
            Some(export) if is_owned => {
                export.set_limits(limits);
                return Ok(export.device.limiter.get_effective_limits());
            }
            _ => {}
        }
        let info = daemon.run_query(daemon.engine.get_disk_info(name)).await?;
        let names_this_host = info.holder.as_ref().is_some_and(|holder| holder.api_url == daemon.api_url);
        if !names_this_host || awaited_epoch.replace(info.epoch) == Some(info.epoch) {
            return Err(describe_missing_export(&info));
        }
        // The head names this host before a wake has opened the export, which it does under the disk's lock.
        daemon.run_query(daemon.exports.run_exclusively(name, async |_, _| Ok(()))).await?;
    }
}
