//! `/v1/disks/{name}/accept-checkpoint`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use utoipa_axum::routes;
use wakedisk_api::{AcceptCheckpointRequest, ApiError, CheckpointReport, FlushLoss};

use super::Routes;
use super::disks::describe_disk;
use super::extract::{JsonBody, NamePath};
use crate::daemon::Daemon;
use crate::error::HostResult;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(accept_checkpoint))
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
    JsonBody(AcceptCheckpointRequest { discard_flushes }): JsonBody<AcceptCheckpointRequest>,
) -> HostResult<Json<CheckpointReport>> {
    let (info, loss) = daemon.run_with_timeout(daemon.engine.accept_checkpoint(&name, discard_flushes)).await?;
    let describe_loss = |wakedisk_engine::FlushLoss { cause, known_flush_count }| FlushLoss {
        cause,
        known_flush_count,
        is_discarded: discard_flushes,
    };
    Ok(Json(CheckpointReport { disk: describe_disk(info), loss: loss.map(describe_loss) }))
}
