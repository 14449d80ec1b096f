//! `/v1/disks/{name}/usage` and `/v1/usage`.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use utoipa_axum::routes;
use wakedisk_api::{ApiError, ContentUsage, DiskUsage, SnapshotUsage, TotalUsage, TotalUsageQuery, UsageQuery};
use wakedisk_engine::{Account, UsageCursor, UsagePage, UsageScan};

use super::Routes;
use super::deletion::parse_cursor;
use super::extract::{NamePath, QueryParameters, parse_disk_id, parse_tenant};
use super::listing::resolve_prefix;
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_disk_usage)).routes(routes!(get_total_usage))
}

fn describe_usage(usage: wakedisk_engine::ContentUsage) -> ContentUsage {
    ContentUsage { exclusive_bytes: usage.exclusive_bytes, shared_bytes: usage.shared_bytes }
}

/// Report the bytes that a disk and each snapshot alone keep stored, and those that they share
#[utoipa::path(get, path = "/v1/disks/{name}/usage", tag = "disks", params(("name" = String, Path), UsageQuery),
    responses((status = OK, body = DiskUsage), (status = "default", body = ApiError)))]
async fn get_disk_usage(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    QueryParameters(query): QueryParameters<UsageQuery>,
) -> HostResult<Json<DiskUsage>> {
    let usage = match (query.deleted, query.id.map(parse_disk_id).transpose()?) {
        (true, id) => daemon.run_query(daemon.engine.get_deleted_disk_usage(&name, id)).await?,
        (false, None) => daemon.run_query(daemon.engine.get_disk_usage(&name)).await?,
        (false, Some(_)) => return Err(HostError::invalid_argument("id is valid only with deleted=true")),
    };
    let snapshots = usage.snapshots.into_iter();
    Ok(Json(DiskUsage {
        name: name.to_string(),
        stored_bytes: usage.stored_bytes,
        purged_ancestor_bytes: usage.purged_ancestor_bytes,
        total: describe_usage(usage.total),
        current: describe_usage(usage.current),
        snapshots: snapshots
            .map(|(name, usage)| SnapshotUsage { name: name.to_string(), usage: describe_usage(usage) })
            .collect(),
    }))
}

/// Starts a cursor in the index of deleted disks. No name starts with it.
const DELETED_MARKER: &str = "_";

fn parse_usage_cursor(text: &str) -> HostResult<UsageCursor> {
    let key = text.strip_prefix(DELETED_MARKER).unwrap_or(text);
    let after = (!key.is_empty()).then(|| parse_cursor(key.to_owned())).transpose()?;
    Ok(UsageCursor { is_in_deleted_index: key != text, after })
}

fn format_usage_cursor(UsageCursor { is_in_deleted_index, after }: UsageCursor) -> String {
    let key = after.map(|key| format!("{}:{}", key.name, key.incarnation)).unwrap_or_default();
    if is_in_deleted_index { format!("{DELETED_MARKER}{key}") } else { key }
}

/// Add up the usage of one page of disks
///
/// A disk must match every filter, and be within the token's scope. The pages are no snapshot of one moment.
#[utoipa::path(get, path = "/v1/usage", tag = "disks", params(TotalUsageQuery),
    responses((status = OK, body = TotalUsage), (status = "default", body = ApiError)))]
async fn get_total_usage(
    State(daemon): State<Arc<Daemon>>,
    Extension(principal): Extension<Principal>,
    QueryParameters(query): QueryParameters<TotalUsageQuery>,
) -> HostResult<Json<TotalUsage>> {
    let name_prefix = resolve_prefix(&principal, query.prefix.as_deref())?;
    let tenant = principal.resolve_tenant(parse_tenant(query.tenant.as_deref())?)?;
    let scan = UsageScan { manager: &daemon.engine, name_prefix, tenant: tenant.as_ref() };
    let page = scan.measure_page(parse_usage_cursor(query.after.as_deref().unwrap_or_default())?);
    let UsagePage {
        disk_count,
        size,
        stored_bytes,
        shared_bytes,
        deleted_disk_count,
        retained_bytes,
        damaged_names,
        next,
    } = daemon.run_query(page).await?;
    // A disk proves that its tenant exists, so a first page with one does not depend on the key store.
    if let Some(tenant) = tenant.as_ref().filter(|_| query.after.is_none() && disk_count == 0) {
        daemon.run_query(daemon.engine.tenants.get_tenant(tenant)).await?;
    }
    Ok(Json(TotalUsage {
        disk_count,
        size,
        stored_bytes,
        shared_bytes,
        deleted_disk_count,
        retained_bytes,
        quota: daemon.get_quota(&tenant.map_or_else(|| Account::Prefix(name_prefix.to_owned()), Account::Tenant)),
        damaged_names: damaged_names.into_iter().map(String::from).collect(),
        next_after: next.map(format_usage_cursor),
    }))
}
