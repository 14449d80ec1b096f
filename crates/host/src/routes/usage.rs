//! `/v1/disks/{name}/usage`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, ContentUsage, DiskUsage, SnapshotUsage};

use super::Routes;
use super::extract::NamePath;
use crate::daemon::Daemon;
use crate::error::HostResult;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_disk_usage))
}

fn describe_usage(usage: wakedisk_engine::ContentUsage) -> ContentUsage {
    ContentUsage { exclusive_bytes: usage.exclusive_bytes, shared_bytes: usage.shared_bytes }
}

/// Report the bytes that a disk and each snapshot alone keep stored, and those that they share
#[utoipa::path(get, path = "/v1/disks/{name}/usage", tag = "disks", params(("name" = String, Path)),
    responses((status = OK, body = DiskUsage), (status = "default", body = ApiError)))]
async fn get_disk_usage(State(daemon): State<Arc<Daemon>>, NamePath(name): NamePath) -> HostResult<Json<DiskUsage>> {
    let usage = daemon.run_query(daemon.engine.get_disk_usage(&name)).await?;
    let snapshots = usage.snapshots.into_iter();
    Ok(Json(DiskUsage {
        name: name.to_string(),
        stored_bytes: usage.stored_bytes,
        total: describe_usage(usage.total),
        current: describe_usage(usage.current),
        snapshots: snapshots
            .map(|(name, usage)| SnapshotUsage { name: name.to_string(), usage: describe_usage(usage) })
            .collect(),
    }))
}
