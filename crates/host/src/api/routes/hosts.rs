//! `/healthz`, `/metrics`, `/v1/host` and `/v1/hosts`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, CLOCK_HEADER, Host, HostList, HostState};
use wakedisk_engine::Metric;

use super::Routes;
use crate::daemon::Daemon;
use crate::error::HostResult;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(check_health))
        .routes(routes!(get_metrics))
        .routes(routes!(get_host))
        .routes(routes!(probe_store))
        .routes(routes!(list_hosts))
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
    let (budget, exports) = (&daemon.exports.journal_budget, daemon.exports.list_exports());
    let unprotected_count = exports.iter().filter(|export| !export.is_protected()).count();
    let waiting_count = daemon.exports.pending_resumptions.lock().len();
    let gauges = [
        ("draining", "1 if the host is drained or shutting down", f64::from(host.state == HostState::Draining)),
        ("cordoned", "1 if the host is cordoned", f64::from(daemon.exports.cordon.is_set())),
        (
            "credential_reload_failing",
            "1 if the token file, the TLS files or the master keys have changed but are invalid",
            f64::from(daemon.credential_error.lock().is_some() || daemon.master_key_error.lock().is_some()),
        ),
        ("store_failing", "1 if requests to the object store are failing", f64::from(is_store_failing)),
        ("stalled_disks", "Awake disks whose status has a stall reason", stalled_count as f64),
        ("waiting_guests", "Guests of an earlier process that wait for their resumption", waiting_count as f64),
        ("journal_bytes", "The tmpfs space of the write journals", budget.get_used_bytes() as f64),
        (
            "unprotected_disks",
            "Awake disks whose write journal lacks writes or was deleted, so that a crash would end their guests",
            unprotected_count as f64,
        ),
    ];
    let mut samples = daemon.engine.get_metrics();
    samples.extend(daemon.backup.iter().flat_map(|backup| backup.get_metrics()));
    let overflow_count = budget.get_overflow_count();
    samples.push(Metric::from_count("journal_overflows", "Times that a write journal had no space", overflow_count));
    samples.extend(gauges.map(|(name, help, value)| Metric::from_gauge(name, help, value)));
    let text = daemon.metrics.encode_text(samples, daemon.engine.get_record_durations());
    ([(CONTENT_TYPE, crate::metrics::METRICS_CONTENT_TYPE)], text)
}

/// Describe this host
///
/// The `wakedisk-clock` header has the host's time, from which a caller computes a `wakedisk-deadline` header.
#[utoipa::path(get, path = "/v1/host", tag = "hosts",
    responses((status = OK, body = Host), (status = "default", body = ApiError)))]
async fn get_host(State(daemon): State<Arc<Daemon>>) -> impl IntoResponse {
    ([(CLOCK_HEADER, daemon.read_clock().to_string())], Json(daemon.get_host()))
}

/// Check that this host reaches the object store
#[utoipa::path(get, path = "/v1/host/store", tag = "hosts",
    responses((status = NO_CONTENT), (status = "default", body = ApiError)))]
async fn probe_store(State(daemon): State<Arc<Daemon>>) -> HostResult<StatusCode> {
    daemon.run_query(daemon.engine.probe_store()).await.map(|()| StatusCode::NO_CONTENT)
}

/// List and probe every host
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts",
    responses((status = OK, body = HostList), (status = "default", body = ApiError)))]
async fn list_hosts(State(daemon): State<Arc<Daemon>>) -> HostResult<Json<HostList>> {
    Ok(Json(HostList { hosts: daemon.list_hosts().await? }))
}
