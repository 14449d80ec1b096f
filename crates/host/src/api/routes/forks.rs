//! `/v1/disks`: forks, which can be woken in the same request.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use futures::FutureExt;
use utoipa_axum::routes;
use wakedisk_api::{AUTO_HOST, ApiError, Client, Creation, ErrorKind, ForkRequest, WakeRequest};
use wakedisk_engine::{ContentVersion, DiskName, ForkSpecification};

use super::Routes;
use super::disks::{describe_creation, describe_disk};
use super::extract::{JsonBody, NamePath, Origin, PathSegments, parse_name, parse_new_name, parse_tenant};
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::export::limiter::cap_limits;
use crate::operation_queue::OperationKind;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(create_fork)).routes(routes!(fork_current_content))
}

/// Create a disk from a snapshot
///
/// Succeeds too if the disk is already a fork of that snapshot.
#[utoipa::path(post, path = "/v1/disks/{name}/snapshots/{snapshot}/forks", tag = "snapshots",
    params(("name" = String, Path), ("snapshot" = String, Path)),
    request_body = ForkRequest, responses((status = OK, body = Creation), (status = "default", body = ApiError)))]
async fn create_fork(
    State(daemon): State<Arc<Daemon>>,
    PathSegments((disk, snapshot)): PathSegments<(String, String)>,
    Extension(principal): Extension<Principal>,
    JsonBody(mut request): JsonBody<ForkRequest>,
) -> HostResult<Json<Creation>> {
    let fork = parse_request(&daemon, &principal, parse_name(&disk)?, Some(parse_name(&snapshot)?), &mut request)?;
    match fork_on_selected_host(&daemon, &fork, &request).boxed().await? {
        Some(creation) => Ok(Json(creation)),
        None => fork_and_complete_wake(&daemon, &fork, request.wake.as_ref()).await.map(Json),
    }
}

/// Create a disk from the current content of an awake or sleeping disk
///
/// The fork has every write that completed before the request. If the name already is such a fork of that disk, the
/// request succeeds and leaves it unchanged.
#[utoipa::path(post, path = "/v1/disks/{name}/forks", tag = "snapshots", params(("name" = String, Path)),
    request_body = ForkRequest, responses((status = OK, body = Creation), (status = "default", body = ApiError)))]
async fn fork_current_content(
    State(daemon): State<Arc<Daemon>>,
    NamePath(disk): NamePath,
    origin: Origin,
    Extension(principal): Extension<Principal>,
    JsonBody(mut request): JsonBody<ForkRequest>,
) -> HostResult<Json<Creation>> {
    let fork = parse_request(&daemon, &principal, disk.clone(), None, &mut request)?;
    let result = fork_on_this_host(&daemon, &fork, request.wake.as_ref()).await;
    // The parent's holder only creates the fork.
    let forwarded_request = ForkRequest { wake: None, ..request.clone() };
    let send_request = async |client: Client| client.fork_disk(disk.as_str(), None, &forwarded_request).await;
    let creation = origin.forward_to_holder(&daemon, result, send_request).await?;
    complete_wake(&daemon, &fork.name, creation, request.wake.as_ref()).await.map(Json)
}

fn parse_request(
    daemon: &Daemon,
    principal: &Principal,
    parent_name: DiskName,
    snapshot_name: Option<DiskName>,
    request: &mut ForkRequest,
) -> HostResult<ForkSpecification> {
    let name = parse_new_name(&request.name)?;
    principal.check_disk_name(&name)?;
    let tenant = principal.resolve_tenant(parse_tenant(request.tenant.as_deref())?)?;
    // Another host sees only this host's token.
    request.tenant = tenant.as_ref().map(ToString::to_string);
    if let Some(wake) = &request.wake {
        daemon.exports.rate_quotas.check_limits(&name, tenant.as_ref(), wake.limits)?;
        wake.if_content_version.as_deref().map(str::parse::<ContentVersion>).transpose()?;
        if wake.force || wake.discard_unflushed {
            return Err(HostError::invalid_argument("the `wake` of a fork cannot have `force` or `discard_unflushed`"));
        }
    }
    Ok(ForkSpecification {
        name,
        parent_name,
        snapshot_name,
        labels: request.labels.clone(),
        tenant,
        inherited_snapshots: Vec::new(),
    })
}

/// Lets the host that `request.wake` selects create `fork`, so that its last swap also wakes it. Returns `None` if this host
/// must create it, or find the host on which it is awake.
async fn fork_on_selected_host(
    daemon: &Arc<Daemon>,
    fork: &ForkSpecification,
    request: &ForkRequest,
) -> HostResult<Option<Creation>> {
    let Some(wake @ WakeRequest { on: Some(host_name), .. }) = &request.wake else { return Ok(None) };
    if *host_name == daemon.name {
        return Ok(None);
    }
    let request = &ForkRequest { wake: Some(WakeRequest { on: None, ..wake.clone() }), ..request.clone() };
    let start_disk = |api_url: String, log_id| {
        let start = async move {
            if api_url == daemon.api_url {
                return fork_and_complete_wake(daemon, fork, request.wake.as_ref()).await;
            }
            let (client, snapshot_name) =
                (daemon.get_forwarding_client(&api_url, log_id)?, fork.snapshot_name.as_ref());
            let creation = client.fork_disk(fork.parent_name.as_str(), snapshot_name.map(DiskName::as_str), request);
            creation.await.map_err(HostError::from_listed_host)
        };
        start.boxed()
    };
    if host_name != AUTO_HOST {
        let (host, log_id) = daemon.find_named_host(host_name).await?;
        return start_disk(host.api_url, log_id).await.map(Some);
    }
    let parent = async { daemon.run_query(daemon.engine.catalog.locate_disk(&fork.parent_name)).await.ok() };
    match daemon.start_on_least_loaded_host(parent, &start_disk).await {
        Err(HostError::HeldElsewhere { .. }) => Ok(None),
        Err(HostError::Other(ApiError { kind: ErrorKind::HeldElsewhere | ErrorKind::HostUnavailable, .. })) => Ok(None),
        result => result.map(Some),
    }
}

async fn fork_and_complete_wake(
    daemon: &Arc<Daemon>,
    fork: &ForkSpecification,
    wake: Option<&WakeRequest>,
) -> HostResult<Creation> {
    let creation = fork_on_this_host(daemon, fork, wake).await?;
    complete_wake(daemon, &fork.name, creation, wake).await
}

/// Creates `fork`. Its last swap also wakes it, if `wake` selects this host and has no condition.
async fn fork_on_this_host(
    daemon: &Daemon,
    fork: &ForkSpecification,
    wake: Option<&WakeRequest>,
) -> HostResult<Creation> {
    let is_combined = |wake: &&WakeRequest| {
        wake.on.as_ref().is_none_or(|name| *name == daemon.name) && wake.if_content_version.is_none()
    };
    let Some(wake) = wake.filter(is_combined) else {
        return daemon
            .run_admitted(OperationKind::Creation, daemon.engine.fork_disk(fork.clone()))
            .await
            .map(describe_creation);
    };
    let wake = WakeRequest { limits: cap_limits(wake.limits, daemon.get_limit_ceiling()), ..wake.clone() };
    let (creation, attachment) =
        daemon.run_admitted(OperationKind::Creation, daemon.exports.fork_and_wake_disk(fork.clone(), &wake)).await?;
    Ok(Creation { attachment, ..describe_creation(creation) })
}

/// Wakes the fork `name` if `wake` is given, unless `creation` has done so.
async fn complete_wake(
    daemon: &Arc<Daemon>,
    name: &DiskName,
    creation: Creation,
    wake: Option<&WakeRequest>,
) -> HostResult<Creation> {
    let Some(wake) = wake.filter(|_| creation.attachment.is_none()) else { return Ok(creation) };
    let attachment = daemon.wake_on_selected_host(name, wake).await?;
    let disk = describe_disk(daemon.run_with_timeout(daemon.engine.get_disk_info(name)).await?);
    Ok(Creation { disk, attachment: Some(attachment), ..creation })
}
