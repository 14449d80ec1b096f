//! The requests between the hosts that take part in a takeover.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::State;
use utoipa_axum::routes;
use wakedisk_api::ApiError;

use super::Routes;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

const MAX_REQUEST_SIZE: usize = 16 << 20;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(repack_share)).routes(routes!(get_disk_updates))
}

/// Copy a share of a sealed log into packs
///
/// Only for hosts: the encoding of both bodies may change between releases.
#[utoipa::path(post, path = "/v1/host/repack", tag = "hosts", request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream"), (status = "default", body = ApiError)))]
async fn repack_share(State(daemon): State<Arc<Daemon>>, body: Body) -> HostResult<Bytes> {
    let repack = async {
        let request = axum::body::to_bytes(body, MAX_REQUEST_SIZE).await.map_err(|error| {
            HostError::invalid_argument(format!("cannot read a body of at most {MAX_REQUEST_SIZE} bytes: {error}"))
        })?;
        Ok::<_, HostError>(daemon.engine.repack_share(&request).await?)
    };
    daemon.run_with_timeout(repack).await
}

/// Wait for this host's takeover of a log to release disks
///
/// Only for hosts: the encoding of both bodies may change between releases.
#[utoipa::path(post, path = "/v1/host/disk-updates", tag = "hosts", request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream"), (status = "default", body = ApiError)))]
async fn get_disk_updates(State(daemon): State<Arc<Daemon>>, request: Bytes) -> HostResult<Bytes> {
    Ok(daemon.engine.get_disk_updates(&request).await?)
}
