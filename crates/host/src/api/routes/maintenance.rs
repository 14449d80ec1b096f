//! `/v1/gc` and `/v1/finalize`, and the streaming of their progress.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;
use utoipa_axum::routes;
use wakedisk_api::{
    ApiError, ErrorKind, FinalizeReport, FinalizeRequest, GcReport, GcRequest, PROGRESS_CONTENT_TYPE, Progress,
};
use wakedisk_engine::{self as engine, GcOptions};

use super::Routes;
use super::extract::JsonBody;
use crate::daemon::{Daemon, MAX_MAINTENANCE_JOB_COUNT};
use crate::error::{HostError, HostResult};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(collect_garbage)).routes(routes!(finalize_bucket))
}

/// Takes one of the `max_count` `permits` for the requests `request_names`.
pub(super) fn acquire_job_permit(
    permits: &Arc<Semaphore>,
    max_count: usize,
    request_names: &str,
) -> HostResult<OwnedSemaphorePermit> {
    let message = format!("the host already runs {max_count} {request_names} requests");
    permits.clone().try_acquire_owned().map_err(|_| HostError::new(ErrorKind::HostUnavailable, message))
}

/// Like [`stream_job`], as one of the host's maintenance jobs.
pub(super) fn stream_progress<T: Serialize + Send + 'static>(
    daemon: Arc<Daemon>,
    job: impl Future<Output = HostResult<()>> + Send + 'static,
    get_report: impl Fn() -> T + Send + Sync + 'static,
) -> HostResult<Response> {
    let permit =
        acquire_job_permit(&daemon.maintenance_permits, MAX_MAINTENANCE_JOB_COUNT, "gc, fsck, finalize and backup")?;
    Ok(stream_job(daemon, permit, job, get_report))
}

/// Returns the result of `job` within `--api-timeout`. If `headers` accept lines of progress, it runs as a maintenance job
/// instead, whose reports are empty until it has finished.
pub(super) async fn run_long_request<T: Serialize + Clone + Default + Send + 'static>(
    daemon: Arc<Daemon>,
    headers: &HeaderMap,
    job: impl Future<Output = HostResult<T>> + Send + 'static,
) -> HostResult<Response> {
    if headers.get(ACCEPT).is_none_or(|value| value != PROGRESS_CONTENT_TYPE) {
        return daemon.run_with_timeout(job).await.map(|report| Json(report).into_response());
    }
    let report = Arc::new(Mutex::new(T::default()));
    let job_report = report.clone();
    let job = async move { job.await.map(|result| *job_report.lock() = result) };
    stream_progress(daemon, job, move || report.lock().clone())
}

/// Runs `job` for as long as the client stays connected, and sends it each result of `get_report` as it goes.
pub(super) fn stream_job<T: Serialize + Send + 'static>(
    daemon: Arc<Daemon>,
    permit: OwnedSemaphorePermit,
    job: impl Future<Output = HostResult<()>> + Send + 'static,
    get_report: impl Fn() -> T + Send + Sync + 'static,
) -> Response {
    let (sender, mut receiver) = mpsc::channel(1);
    let format_line =
        |progress: Progress<T>| serde_json::to_string(&progress).expect("reports always serialize") + "\n";
    daemon.environment.clone().spawn(async move {
        let report_progress = async {
            let mut healthy_at = Instant::now();
            loop {
                if let Ok(slot) = sender.try_reserve() {
                    slot.send(format_line(Progress::Running(get_report())));
                }
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                match daemon.engine.get_store_error() {
                    None => healthy_at = Instant::now(),
                    Some(_) if healthy_at.elapsed() < daemon.config.api_timeout => {}
                    Some(error) => {
                        return HostError::new(ErrorKind::Timeout, format!("host {} gave up: {error}", daemon.name));
                    }
                }
            }
        };
        let result = tokio::select! {
            result = job => result,
            error = report_progress => Err(error),
            () = sender.closed() => return,
        };
        drop(permit);
        let last =
            result.map_or_else(|error| Progress::Failed(error.into_api_error()), |()| Progress::Finished(get_report()));
        let line = format_line(last);
        drop(sender.send(line).await);
    });
    let lines =
        futures::stream::poll_fn(move |context| receiver.poll_recv(context).map(|line| line.map(Ok::<_, Infallible>)));
    ([(CONTENT_TYPE, PROGRESS_CONTENT_TYPE)], Body::from_stream(lines)).into_response()
}

/// Examine every disk and collect its garbage now, within the host's rate limit
///
/// Closing the connection stops the pass.
#[utoipa::path(post, path = "/v1/gc", tag = "maintenance", request_body = GcRequest, responses(
    (status = OK, body = Progress<GcReport>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn collect_garbage(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(request): JsonBody<GcRequest>,
) -> HostResult<Response> {
    let GcRequest { dry_run, shard_index, shard_count } = request;
    if shard_index >= shard_count.get() {
        return Err(HostError::invalid_argument(format!(
            "shard_index {shard_index} is not below shard_count {shard_count}"
        )));
    }
    let (engine, report) = (daemon.engine.clone(), Arc::new(Mutex::default()));
    let retained_count = Arc::new(Mutex::new(0));
    let (job_report, job_count) = (report.clone(), retained_count.clone());
    let job = async move {
        engine.collect_garbage(GcOptions { is_dry_run: dry_run, shard_index, shard_count }, &job_report).await;
        if !dry_run && shard_index == 0 {
            let log_count = engine.sweep_logs().await;
            *job_count.lock() = log_count;
        }
        Ok(())
    };
    stream_progress(daemon, job, move || {
        let engine::GcReport { disk_count, deleted_object_count, deleted_bytes, moved_bytes, error_count, errors } =
            report.lock().clone();
        let retained_log_count = *retained_count.lock();
        GcReport {
            disk_count,
            deleted_object_count,
            deleted_bytes,
            moved_bytes,
            error_count,
            errors,
            retained_log_count,
        }
    })
}

/// Move the bucket to format 6, after which no host of an earlier release can start
///
/// Fails with `conflict` while such a host runs. Closing the connection interrupts the work, and a repetition resumes it.
#[utoipa::path(post, path = "/v1/finalize", tag = "maintenance", request_body = FinalizeRequest, responses(
    (status = OK, body = Progress<FinalizeReport>, content_type = "application/x-ndjson"), (status = "default", body = ApiError)))]
async fn finalize_bucket(
    State(daemon): State<Arc<Daemon>>,
    JsonBody(FinalizeRequest {}): JsonBody<FinalizeRequest>,
) -> HostResult<Response> {
    let (engine, report) = (daemon.engine.clone(), Arc::new(Mutex::default()));
    let job_report = report.clone();
    let job = async move { Ok(engine.finalize_bucket(&job_report).await?) };
    stream_progress(daemon, job, move || {
        let engine::FinalizeReport { was_finalized, disk_count, examined_disk_count, damaged_disk_count } =
            report.lock().clone();
        FinalizeReport { was_finalized, disk_count, examined_disk_count, damaged_disk_count }
    })
}
