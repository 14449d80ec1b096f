//! `/healthz`, `/metrics`, `/v1/host` and `/v1/hosts`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, CLOCK_HEADER, DrainReport, ErrorKind, Host, HostList, HostState};
use wakedisk_engine::Metric;

use super::Routes;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::export::Export;
use crate::exports::Exports;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(check_health))
        .routes(routes!(get_metrics))
        .routes(routes!(get_host))
        .routes(routes!(list_hosts))
        .routes(routes!(drain_host, cancel_drain))
}

/// Check that the process is serving
///
/// Succeeds during a store outage too, when a restart would only lose writes that were not flushed.
#[utoipa::path(get, path = "/healthz", tag = "hosts", security(()), responses((status = OK, body = str)))]
async fn check_health() -> &'static str {
    "ok\n"
}

/// Get this host's metrics in the OpenMetrics text format
#[utoipa::path(get, path = "/metrics", tag = "hosts",
    responses((status = OK, body = str), (status = "default", body = ApiError)))]
async fn get_metrics(State(daemon): State<Arc<Daemon>>) -> impl IntoResponse {
    let host = daemon.get_host();
    let stalled_count =
        daemon.engine.get_open_disks().iter().filter(|disk| disk.get_status().stall_reason.is_some()).count();
    let is_store_failing = daemon.engine.get_store_error().is_some();
    let gauges = [
        ("draining", "1 if the host refuses wakes", f64::from(host.state == HostState::Draining)),
        ("store_failing", "1 if requests to the object store are failing", f64::from(is_store_failing)),
        ("stalled_disks", "Awake disks whose status has a stall reason", stalled_count as f64),
    ];
    let mut samples = daemon.engine.get_metrics();
    samples.extend(gauges.map(|(name, help, value)| Metric::from_gauge(name, help, value)));
    (
        [(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")],
        daemon.metrics.encode_text(samples),
    )
}

/// Describe this host
///
/// The `wakedisk-clock` header has the host's time, from which a caller computes a `wakedisk-deadline` header.
#[utoipa::path(get, path = "/v1/host", tag = "hosts",
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn get_host(State(daemon): State<Arc<Daemon>>) -> impl IntoResponse {
    ([(CLOCK_HEADER, daemon.read_clock().to_string())], Json(daemon.get_host()))
}

/// List and probe every host
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts",
    responses((status = OK, body = HostList), (status = "default", body = ApiError)))]
async fn list_hosts(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<HostList>> {
    Ok(Json(HostList { hosts: daemon.list_hosts().await? }))
}

/// Make this host refuse wakes, and put all its disks to sleep
#[utoipa::path(post, path = "/v1/host/drain", tag = "hosts",
    responses((status = OK, body = DrainReport), (status = "default", body = ApiError)))]
async fn drain_host(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<DrainReport>> {
    daemon.exports.set_draining(true);
    let exports = daemon.exports.clone();
    let drain =
        daemon.environment.run_detached(async move { HostResult::Ok(exports.run_on_exports(drain_export).await) });
    let mut slept_disks = Vec::new();
    for (name, result) in daemon.run_with_timeout(drain).await? {
        match result {
            Ok(is_asleep) => slept_disks.extend(is_asleep.then(|| name.to_string())),
            Err(error) => {
                let ApiError { kind, message } = error.into_api_error();
                return Err(HostError::new(kind, format!("cannot put disk {name} to sleep: {message}")));
            }
        }
    }
    Ok(Json(DrainReport { host: daemon.name.clone(), slept_disks }))
}

/// Returns false if another host has taken the disk, which leaves nothing to drain.
async fn drain_export(exports: Arc<Exports>, export: Arc<Export>) -> HostResult<bool> {
    // The drain may have waited for an earlier operation on the disk.
    if !exports.engine.is_draining() {
        return Err(HostError::new(ErrorKind::Conflict, "the drain was undone"));
    }
    match exports.sleep_export(&export).await {
        Err(_) if export.disk().is_fenced() => Ok(false),
        result => result.map(|info| info.holder.is_none()),
    }
}

/// Make this host accept wakes again
#[utoipa::path(delete, path = "/v1/host/drain", tag = "hosts",
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn cancel_drain(State(daemon): State<Arc<Daemon>>) -> Json<Host> {
    daemon.exports.set_draining(false);
    Json(daemon.get_host())
}
