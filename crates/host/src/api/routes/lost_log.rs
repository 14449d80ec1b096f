//! `/v1/disks/{name}/accept-checkpoint` and `/v1/hosts/{host}/abandon-log`.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use utoipa_axum::routes;
use wakedisk_api::{AbandonmentReport, AcceptCheckpointRequest, ApiError, CheckpointReport, FlushLoss};
use wakedisk_engine::SERVER_LEASE_DURATION;

use super::Routes;
use super::disks::describe_disk;
use super::extract::{JsonBody, NamePath, PathSegments};
use crate::auth::tokens::Principal;
use crate::daemon::Daemon;
use crate::error::HostResult;

/// An abandonment waits out the lease of the log, which with log servers exceeds the default API timeout.
pub const MAX_LEASE_WAIT: Duration = SERVER_LEASE_DURATION.saturating_add(Duration::from_secs(7));

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(accept_checkpoint)).routes(routes!(abandon_log))
}

/// Report or discard the flushes of a disk whose log is lost
///
/// First tries to recover the disk, and discards nothing if that succeeds. A log also counts as lost while too many of
/// its log stores do not answer.
#[utoipa::path(post, path = "/v1/disks/{name}/accept-checkpoint", tag = "disks", params(("name" = String, Path)),
    request_body = AcceptCheckpointRequest,
    responses((status = OK, body = CheckpointReport), (status = "default", body = ApiError)))]
async fn accept_checkpoint(
    State(daemon): State<Arc<Daemon>>,
    NamePath(name): NamePath,
    Extension(principal): Extension<Principal>,
    JsonBody(AcceptCheckpointRequest { discard_flushes }): JsonBody<AcceptCheckpointRequest>,
) -> HostResult<Json<CheckpointReport>> {
    let lease_wait = if discard_flushes { MAX_LEASE_WAIT } else { Duration::ZERO };
    let (info, loss) =
        daemon.run_with_longer_timeout(lease_wait, daemon.engine.accept_checkpoint(&name, discard_flushes)).await?;
    let describe_loss = |wakedisk_engine::FlushLoss { cause, known_flush_count, other_disks }| FlushLoss {
        cause,
        known_flush_count,
        is_discarded: discard_flushes,
        other_disks: other_disks
            .iter()
            .filter(|name| principal.check_disk_name(name).is_ok())
            .map(ToString::to_string)
            .collect(),
    };
    Ok(Json(CheckpointReport { disk: describe_disk(info), loss: loss.map(describe_loss) }))
}

/// End the takeover of a host whose log is lost
///
/// First tries the takeover again. A disk that the log holds keeps its claim on it, unless its head is missing.
#[utoipa::path(post, path = "/v1/hosts/{host}/abandon-log", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = AbandonmentReport), (status = "default", body = ApiError)))]
async fn abandon_log(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(host_name): PathSegments<String>,
) -> HostResult<Json<AbandonmentReport>> {
    let names = daemon.run_with_longer_timeout(MAX_LEASE_WAIT, daemon.engine.abandon_logs(&host_name)).await?;
    Ok(Json(AbandonmentReport { held_disks: names.iter().map(ToString::to_string).collect() }))
}
