//! `/v1/disks/{name}/usage`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, ContentUsage, DiskUsage, SnapshotUsage, UsageQuery};

use super::Routes;
use super::deletion::parse_disk_id;
use super::extract::{NamePath, QueryParameters};
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_disk_usage))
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
