//! `GET /v1/disks` with its filters, and `GET /v1/disk-names`.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, DiskPage, DiskState, ListQuery, MAX_PAGE_SIZE, NameBatch, NameQuery, Progress, parse_label,
};
use wakedisk_engine::{DiskFilter, DiskInfo, DiskName, ReleaseReason};

use super::Routes;
use super::disks::{describe_disk, get_disk_state};
use super::extract::{QueryParameters, parse_name};
use super::maintenance::{acquire_job_permit, stream_job};
use crate::auth::tokens::Principal;
use crate::daemon::{Daemon, MAX_NAME_SCAN_COUNT};
use crate::error::{HostError, HostResult};

/// The pages of names that wait for the next line of a response.
const MAX_BUFFERED_PAGE_COUNT: usize = 256;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_disks)).routes(routes!(list_disk_names))
}

/// Returns the host that holds the disk or has suspended it, or else the one from which it was taken over.
fn get_responsible_host(info: &DiskInfo) -> Option<&str> {
    let current = info.holder.as_ref().or(info.suspended_by.as_ref());
    let last = info.details.last_holder.as_ref().filter(|last| last.reason == ReleaseReason::Takeover);
    current.map(|holder| holder.host_name.as_str()).or(last.map(|last| last.holder.host_name.as_str()))
}

fn matches_query(info: &DiskInfo, query: &ListQuery) -> bool {
    query.host.as_deref().is_none_or(|host| get_responsible_host(info) == Some(host))
        && query.state.is_none_or(|state: DiskState| get_disk_state(info) == state)
        && query.labels.iter().all(|(key, value)| info.details.labels.get(key) == Some(value))
}

/// Returns the start of the names that both `prefix` and the scope of `principal` select.
pub(super) fn resolve_prefix<'a>(principal: &'a Principal, prefix: Option<&'a str>) -> HostResult<&'a str> {
    let Some(prefix) = prefix.filter(|prefix| !principal.get_name_prefix().starts_with(prefix)) else {
        return Ok(principal.get_name_prefix());
    };
    let shortest_name = prefix.parse().map_err(|_| {
        HostError::invalid_argument(format!(
            "prefix is {prefix:?}: expected the start of a disk name, without wildcards"
        ))
    })?;
    principal.check_disk_name(&shortest_name).map(|()| prefix)
}

/// List one page of disks
///
/// A disk must match every filter, and be within the token's scope.
#[utoipa::path(get, path = "/v1/disks", tag = "disks",
    params(ListQuery, ("label" = Option<Vec<String>>, Query, description = "Selects the disks with this `KEY=VALUE`.")),
    responses((status = OK, body = DiskPage), (status = "default", body = ApiError)))]
async fn list_disks(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    QueryParameters(mut query): QueryParameters<ListQuery>,
    QueryParameters(pairs): QueryParameters<Vec<(String, String)>>,
) -> HostResult<Json<DiskPage>> {
    let labels = pairs.iter().filter(|(name, _)| name == "label");
    query.labels = labels.map(|(_, label)| parse_label(label)).collect::<Result<_, _>>()?;
    let limit = query.limit.unwrap_or(MAX_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(HostError::invalid_argument(format!("limit is {limit}: expected 1 to {MAX_PAGE_SIZE}")));
    }
    let after = query.after.as_deref().filter(|after| !after.is_empty()).map(parse_name).transpose()?;
    let name_prefix = resolve_prefix(&principal, query.prefix.as_deref())?;
    let predicate = |info: &DiskInfo| matches_query(info, &query);
    let has_predicate = query.host.is_some() || query.state.is_some() || !query.labels.is_empty();
    let filter = DiskFilter {
        name_prefix,
        host_name: query.host.as_deref(),
        is_held: query.state.is_some_and(|state| state != DiskState::Asleep),
        labels: &query.labels,
        predicate: has_predicate.then_some(&predicate),
    };
    let page = daemon.run_query(daemon.engine.catalog.find_disks(filter, after.as_ref(), limit)).await?;
    let next_after = page.next_after.as_ref().map(DiskName::to_string);
    let damaged_names = page.damaged_names.iter().map(ToString::to_string).collect();
    Ok(Json(DiskPage { disks: page.disks.into_iter().map(describe_disk).collect(), damaged_names, next_after }))
}

/// List the names of all disks
///
/// This describes no disk, so it is faster than `/v1/disks`.
/// Each line has further names, and the list is complete only if the last is `finished`. A name can be repeated.
#[utoipa::path(get, path = "/v1/disk-names", tag = "disks", params(NameQuery), responses(
    (status = OK, body = Progress<NameBatch>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn list_disk_names(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    QueryParameters(query): QueryParameters<NameQuery>,
) -> HostResult<Response> {
    let name_prefix = resolve_prefix(&principal, query.prefix.as_deref())?.to_owned();
    let (engine, (sender, receiver)) = (daemon.engine.clone(), mpsc::channel(MAX_BUFFERED_PAGE_COUNT));
    let job = async move {
        let send_names = |names| async { drop(sender.send(names).await) };
        Ok(engine.catalog.scan_names(&name_prefix, send_names).await?)
    };
    let receiver = Mutex::new(receiver);
    let permit = acquire_job_permit(&daemon.name_scan_permits, MAX_NAME_SCAN_COUNT, "list-names")?;
    Ok(stream_job(daemon, permit, job, move || {
        let mut receiver = receiver.lock();
        let pages = std::iter::from_fn(|| receiver.try_recv().ok());
        NameBatch { names: pages.flatten().map(String::from).collect() }
    }))
}
