//! Holds API requests while disks arrive in an upgrade. A disk that the predecessor still serves has no export here, so
//! a request would take it for a crashed process's.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wakedisk_api::{CHECKS_PEERS_HEADER, ErrorKind};

use crate::daemon::{Daemon, QUEUE_TIME};
use crate::error::{HostError, HostResult};

/// These depend on no disk.
const UNGATED_PATHS: [&str; 3] = ["/healthz", "/v1/host", "/v1/host/store"];

/// An extension of the requests that must wait.
#[derive(Clone, Default)]
pub struct RequestGate {
    /// Queries wait for this.
    pub is_ready: CancellationToken,
    /// Other requests wait for both.
    pub has_transfer_ended: CancellationToken,
}

/// The wait counts towards `--api-timeout` and the request's deadline.
pub async fn wait_for_disks(State(daemon): State<Arc<Daemon>>, request: Request, next: Next) -> HostResult<Response> {
    let is_query = request.method().is_safe();
    let probed_id = request.uri().path().strip_prefix("/v1/host/attachments/").and_then(|text| text.parse().ok());
    let is_starting = request.extensions().get().is_some_and(|gate: &RequestGate| !gate.is_ready.is_cancelled());
    let is_expected = |id| {
        let exports = &daemon.exports;
        [&exports.incoming_attachments, &exports.pending_resumptions].iter().any(|ids| ids.lock().contains(&id))
            || is_starting && exports.list_attachments().contains(&id)
    };
    if is_query && probed_id.is_some_and(is_expected) {
        // The predecessor re-attaches its disks after a takeover, or this process resumes them. The attachment's id
        // identifies this host, whichever of its processes the binding names.
        daemon.run_query(daemon.engine.probe_store()).await?;
        return Ok(([(CHECKS_PEERS_HEADER, "1")], StatusCode::NO_CONTENT).into_response());
    }
    let is_gated = |gate: &&RequestGate| match is_query {
        true => !gate.is_ready.is_cancelled() && !UNGATED_PATHS.contains(&request.uri().path()),
        false => !gate.is_ready.is_cancelled() || !gate.has_transfer_ended.is_cancelled(),
    };
    let Some(gate) = request.extensions().get().filter(is_gated).cloned() else { return Ok(next.run(request).await) };
    let wait = async {
        if !is_query {
            gate.has_transfer_ended.cancelled().await;
        }
        gate.is_ready.cancelled().await;
        HostResult::Ok(())
    };
    let start = Instant::now();
    if daemon.run_with_timeout(wait).await.is_err() {
        let message =
            format!("host {} is still receiving disks in an upgrade, and did not run the request", daemon.name);
        return Err(HostError::new(ErrorKind::Timeout, message));
    }
    Ok(QUEUE_TIME.scope(start.elapsed(), next.run(request)).await)
}
