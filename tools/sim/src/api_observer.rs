//! Tells the oracle of each request that reaches a daemon, from an operator or a peer, and checks its result.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use axum::body::Body;
use axum::http::HeaderMap;
use bytes::Bytes;
use reqwest::{Request, Response};
use tokio::time::Instant;
use tower::ServiceExt;
use wakedisk_api::{
    AUTO_HOST, ApiError, CHECKS_PEERS_HEADER, DEADLINE_HEADER, ErrorKind, FORWARDED_HEADER, ForkRequest, HostTime,
    WakeRequest,
};
use wakedisk_engine::{AttachmentId, SnapshotName, WakeMode};

use crate::host::Host;
use crate::lifecycle::verify_snapshot;
use crate::oracle::Operation;
use crate::request_trace::RequestTrace;
use crate::sockets::OpenEdit;
use crate::tenants::{has_tenant_been_disabled, is_key_error_expected};
use crate::world::{DiskRecord, World};

/// A request about one disk.
pub enum DiskRequest {
    /// With `is_placed`, the daemon may pass the wake on to another host.
    Wake {
        mode: WakeMode,
        is_placed: bool,
    },
    Resume(AttachmentId),
    Sleep {
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
    },
    Resize,
    CreateSnapshot(SnapshotName),
    DeleteSnapshot,
    /// A create, fork, restore or delete.
    Replace(Operation),
}

/// Returns `None` for a request that changes no disk by name.
fn classify_request(
    world: &World,
    host: &Host,
    request: &Request,
    body: &[u8],
) -> Option<(Arc<DiskRecord>, DiskRequest)> {
    let path = request.url().path().strip_prefix("/v1/disks/")?.replace("%2D", "-");
    let segments: Vec<_> = path.split('/').collect();
    let find_disk = |name: &str| world.find_disk(&name.parse().ok()?);
    let find_image = |name: &str| {
        world
            .snapshots
            .lock()
            .iter()
            .find(|snapshot| snapshot.name.as_str() == name)
            .map(|snapshot| snapshot.image.clone())
    };
    let mut record = find_disk(segments[0])?;
    let kind = match (request.method().as_str(), &segments[1..]) {
        ("POST", ["wake"]) => {
            let WakeRequest { force, discard_unflushed, on, .. } = serde_json::from_slice(body).ok()?;
            let is_placed = on.as_deref() == Some(AUTO_HOST);
            if !is_placed && on.is_some_and(|name| name != host.name) {
                return None;
            }
            let unforced_mode = if discard_unflushed { WakeMode::Normal } else { WakeMode::Lossless };
            DiskRequest::Wake { mode: if force { WakeMode::Force } else { unforced_mode }, is_placed }
        }
        ("POST", ["sleep"]) => DiskRequest::Sleep {
            attachment_id: request.url().query_pairs().find_map(|(_, id)| id.parse().ok()),
            may_discard_unflushed: request.url().query_pairs().any(|(name, _)| name == "discard_unflushed"),
        },
        ("PUT", ["size"]) => DiskRequest::Resize,
        ("PUT", ["snapshots", name]) => DiskRequest::CreateSnapshot(name.parse().ok()?),
        ("DELETE", ["snapshots", _]) => DiskRequest::DeleteSnapshot,
        ("PUT", []) => DiskRequest::Replace(Operation::Create(vec![0; world.layout.get_cell_count()])),
        ("POST", ["undelete"]) => DiskRequest::Replace(Operation::Undelete),
        ("POST", ["delete" | "purge"]) => DiskRequest::Replace(Operation::Delete),
        ("POST", ["snapshots", name, "restore"]) => DiskRequest::Replace(Operation::Restore(find_image(name)?)),
        ("POST", ["snapshots", name, "forks"]) => {
            record = find_disk(&serde_json::from_slice::<ForkRequest>(body).ok()?.name)?;
            DiskRequest::Replace(Operation::Create(find_image(name)?))
        }
        _ => return None,
    };
    Some((record, kind))
}

/// A handler can return the same error after a local attempt, but only its response has [`CHECKS_PEERS_HEADER`].
fn is_binding_refusal(headers: &HeaderMap, error: Option<&ApiError>) -> bool {
    !headers.contains_key(CHECKS_PEERS_HEADER) && error.is_some_and(|error| error.message.contains("has been replaced"))
}

/// Runs `request` through the host's router. Returns `None` if the host crashes, or if `closed` completes first.
/// `is_late` means that the sender's timeout has expired.
pub async fn serve_request(
    world: &Arc<World>,
    host: &Host,
    request: Request,
    is_late: bool,
    closed: impl Future<Output = ()>,
) -> Option<Response> {
    let body = Bytes::copy_from_slice(request.body().and_then(reqwest::Body::as_bytes).unwrap_or_default());
    let (method, url, router) = (request.method().as_str(), request.url(), host.get_router());
    tracing::debug!("{method} {url} arrives");
    let disk_request = classify_request(world, host, &request, &body);
    let mut http_request = axum::http::Request::new(Body::from(body));
    *http_request.method_mut() = request.method().clone();
    *http_request.uri_mut() = url.as_str().parse().expect("a URL is a URI");
    *http_request.headers_mut() = request.headers().clone();
    let call_router = async move {
        let Ok(response) = router.oneshot(http_request).await;
        let (parts, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.expect("a body in memory can be read");
        let error = (!parts.status.is_success()).then(|| serde_json::from_slice(&body).expect("an error is JSON"));
        if let Some(trace) = RequestTrace::get_current() {
            trace.is_binding_refused.store(is_binding_refusal(&parts.headers, error.as_ref()), Relaxed);
        }
        (axum::http::Response::from_parts(parts, body), error)
    };
    let deadlines = request.headers().get_all(DEADLINE_HEADER).iter();
    let deadlines: Vec<HostTime> = deadlines.filter_map(|value| value.to_str().ok()?.parse().ok()).collect();
    let has_other_clock = method != "GET"
        && !deadlines.is_empty()
        && deadlines.iter().all(|deadline| deadline.clock_id != host.get_daemon().clock_id);
    let (response, error): (_, Option<ApiError>) = match (disk_request, method, url.path()) {
        // The oracle allows such a request no effect.
        _ if has_other_clock => host.run_request(Arc::default(), call_router, closed).await,
        (Some((record, kind)), ..) => observe_disk_request(world, host, &record, kind, call_router, closed).await,
        (None, "POST", "/v1/host/drain") => observe_drain(world, host, call_router, closed).await,
        (None, "DELETE", "/v1/host/drain") => {
            host.started_undo_count.fetch_add(1, Relaxed);
            let result = host.run_request(Arc::default(), call_router, closed).await;
            host.finished_undo_count.fetch_add(result.is_some().into(), Relaxed);
            result
        }
        _ => host.run_request(Arc::default(), call_router, closed).await,
    }?;

    let is_forwarded = request.headers().contains_key(FORWARDED_HEADER);
    let event = match &error {
        Some(error) if is_forwarded && error.message.contains("has been replaced") => "api.wrong_receiver",
        Some(error) if error.kind == ErrorKind::Timeout && is_late => "api.late_request_refused",
        Some(error) if error.kind == ErrorKind::Timeout => "api.timed_out",
        Some(_) => "api.failed",
        None if method == "GET" => "api.query",
        None if url.path() == "/v1/host/repack" => "api.repack",
        None if url.path() == "/v1/host/disk-updates" => "api.disk_updates",
        None if is_forwarded => "api.forwarded",
        None => "api.succeeded",
    };
    world.recorder.record_event(event, (method, url.as_str(), error.as_ref().map(|error| &error.message)));
    let is_expected = match error.as_ref().map(|error| error.kind) {
        None => !is_late || method == "GET",
        // Unlike those to the main bucket, requests to the key store time out.
        Some(ErrorKind::Store) => url.path().starts_with("/v1/tenants/"),
        Some(ErrorKind::Unauthorized | ErrorKind::UnknownRoute | ErrorKind::PeerRefused | ErrorKind::Internal) => false,
        Some(ErrorKind::InvalidArgument) if url.path().ends_with("/forks") => {
            error.as_ref().is_some_and(|error| error.message.starts_with("the parent's tenant shared is shared"))
        }
        // The log of a share is deleted once any host has recovered it.
        Some(ErrorKind::Damaged | ErrorKind::InvalidArgument) => url.path() == "/v1/host/repack",
        Some(ErrorKind::QuotaExceeded) => {
            world.recorder.add_count("quota.refused", 1);
            world.quota.is_some()
        }
        Some(_) => true,
    };
    if !is_expected {
        world.recorder.record_failure(format!("{method} {url} (is_late={is_late}) returned the error {error:?}"));
    }
    Some(response.into())
}

/// Runs `call`, which returns a value and the request's error, on `host`.
pub async fn observe_disk_request<T: Send + 'static>(
    world: &Arc<World>,
    host: &Host,
    record: &Arc<DiskRecord>,
    kind: DiskRequest,
    call: impl Future<Output = (T, Option<ApiError>)> + Send + 'static,
    closed: impl Future<Output = ()>,
) -> Option<(T, Option<ApiError>)> {
    let trace = Arc::new(begin_trace(host, record, &kind));
    let (started_at, start_time) = (record.oracle.lock().advance_time(), Instant::now());
    let sleep_count = u64::from(matches!(kind, DiskRequest::Sleep { may_discard_unflushed: true, .. }));
    record.pending_sleep_count.fetch_add(sleep_count, Relaxed);
    let wake_count = u64::from(matches!(kind, DiskRequest::Wake { .. } | DiskRequest::Resume(_)));
    record.sleep_count.fetch_add(u64::from(matches!(kind, DiskRequest::Sleep { .. })), Relaxed);
    *host.pending_wake_counts.lock().entry(record.name.clone()).or_default() += wake_count;
    let result = host.run_request(trace.clone(), call, closed).await;
    match &result {
        Some((_, error)) if error.as_ref().is_none_or(|error| error.kind != ErrorKind::Timeout) => {
            record.pending_sleep_count.fetch_sub(sleep_count, Relaxed);
            *host.pending_wake_counts.lock().entry(record.name.clone()).or_default() -= wake_count;
            let must_exist = record.oracle.lock().must_exist_since(started_at);
            let is_key_error =
                error.as_ref().is_some_and(|error| is_key_error_expected(world, record, error, start_time));
            let context = ResultContext { must_exist, is_key_error };
            if let Err(error) = check_result(world, host, record, kind, &trace, error.as_ref(), context) {
                world.report_failure(record, error);
            }
        }
        Some((_, Some(error))) if error.message.ends_with("was not run") => {
            trace.take_attempt().inspect(|attempt| record.oracle.lock().discard_attempt(*attempt));
        }
        _ => trace.abandon_attempt(record),
    }
    result
}

fn begin_trace(host: &Host, record: &Arc<DiskRecord>, kind: &DiskRequest) -> RequestTrace {
    let mut trace = RequestTrace::default();
    trace.record = Some(record.clone());
    let operation = match kind {
        DiskRequest::Wake { .. } | DiskRequest::Resume(_) | DiskRequest::Resize => Some(Operation::Seize),
        DiskRequest::Replace(operation) => Some(operation.clone()),
        _ => None,
    };
    *trace.attempt.lock() = operation.map(|operation| record.oracle.lock().begin_attempt(operation));
    match *kind {
        DiskRequest::Wake { mode: WakeMode::Lossless | WakeMode::Normal, .. } => trace.wake_event = Some("wake.normal"),
        DiskRequest::Wake { mode: WakeMode::Force, .. } => trace.wake_event = Some("wake.forced"),
        DiskRequest::Resume(_) => trace.wake_event = Some("wake.resumed"),
        // A repeated sleep also reports the result of an earlier one whose caller disconnected.
        DiskRequest::Sleep { attachment_id: None, .. } => {
            trace.closed_sockets.get_mut().extend(host.sockets.get_socket(record).filter(|socket| socket.is_closed()));
            trace.is_repeated_sleep = !trace.closed_sockets.get_mut().is_empty();
        }
        DiskRequest::Sleep { attachment_id, .. } => trace.attachment_id = attachment_id,
        DiskRequest::Resize | DiskRequest::CreateSnapshot(_) | DiskRequest::DeleteSnapshot => {
            *trace.edit.get_mut() = Some(host.sockets.begin_edit(record));
        }
        DiskRequest::Replace(_) => {}
    }
    trace
}

/// What has held while a request ran.
struct ResultContext {
    /// The disk existed throughout.
    must_exist: bool,
    /// A fault of the disk's key explains the request's error.
    is_key_error: bool,
}

/// Returns whether `attachment_id` has slept, and a sleep request, a drain or a disabled tenant explains that.
fn has_slept(world: &World, record: &DiskRecord, attachment_id: AttachmentId) -> bool {
    let has_cause = record.sleep_count.load(Relaxed) > 0
        || world.hosts.lock().iter().any(|host| host.has_drained.load(Relaxed))
        || has_tenant_been_disabled(world, record);
    has_cause && record.slept_attachment_ids.lock().contains(&attachment_id)
}

/// Checks a request that has finished.
fn check_result(
    world: &Arc<World>,
    host: &Host,
    record: &Arc<DiskRecord>,
    kind: DiskRequest,
    trace: &RequestTrace,
    error: Option<&ApiError>,
    ResultContext { must_exist, is_key_error }: ResultContext,
) -> anyhow::Result<()> {
    let edit = trace.edit.lock().take().map(OpenEdit::finish);
    let mut may_have_effect = !error.is_some_and(|error| {
        error.message.contains("is awake on")
            || matches!(error.kind, ErrorKind::QuotaExceeded | ErrorKind::UnflushedWrites)
    });
    match (kind, error, edit) {
        // A wake that opened the disk has ended its attempt by binding a socket.
        (DiskRequest::Wake { .. } | DiskRequest::Resume(_), None, _) => may_have_effect = false,
        (DiskRequest::Resume(attachment_id), Some(error), _) => {
            world.recorder.record_event("resumption.refused", (&record.name, &error.message));
            let attempt = trace.take_attempt().expect("only a socket ends the attempt of a resumption");
            let may_have_ended = record.oracle.lock().may_have_ended(attempt, attachment_id);
            let is_expected = may_have_ended
                || host.sockets.journals.is_impaired(attachment_id)
                || error.message.contains("lacks completed writes") && world.has_journal_overflowed(&host.name)
                || is_key_error
                || has_slept(world, record, attachment_id)
                || error.kind == ErrorKind::Busy && host.may_refuse_wakes.load(Relaxed);
            ensure!(is_expected, "the resumption of an intact journal and disk failed: {error:?}");
        }
        (DiskRequest::Wake { mode, is_placed }, Some(error), _) => {
            let is_expected = match error.kind {
                ErrorKind::HeldElsewhere | ErrorKind::Fenced => mode != WakeMode::Force,
                ErrorKind::UnflushedWrites => mode == WakeMode::Lossless,
                ErrorKind::Busy => mode != WakeMode::Force && error.message.contains("has yet to resume"),
                ErrorKind::Conflict | ErrorKind::NotFound => !must_exist,
                ErrorKind::HostUnavailable => is_placed || host.may_refuse_wakes.load(Relaxed),
                ErrorKind::HostUnreachable => is_placed || error.message.contains("has been replaced"),
                _ => is_key_error,
            };
            ensure!(is_expected, "{mode:?} wake failed: {error:?}");
            // If this wake ended an attachment, the wake or deletion that defeated it would have done so too. A key can
            // vanish after that step, though.
            may_have_effect = mode == WakeMode::Force && is_key_error;
        }
        (DiskRequest::Sleep { attachment_id, .. }, ..) => {
            world.recorder.record_event(if error.is_none() { "sleep.succeeded" } else { "sleep.failed" }, &record.name);
            // A sleep that was meant for an earlier process is not run, so it has no result for the earlier sleep's socket.
            let is_refused = trace.is_binding_refused.load(Relaxed);
            for socket in trace.closed_sockets.lock().drain(..).skip(usize::from(is_refused && trace.is_repeated_sleep))
            {
                ensure!(
                    attachment_id.is_none_or(|id| id == socket.get_attachment_id()),
                    "a sleep ended another attachment"
                );
                socket.check_sleep(error.map_or(Ok(()), |error| Err(&error.message)));
            }
        }
        (DiskRequest::CreateSnapshot(name), None, Some(edit)) => verify_snapshot(world, record, name, edit),
        _ => {}
    }
    match trace.take_attempt() {
        Some(attempt) if may_have_effect => record.oracle.lock().end_attempt(attempt, error.is_none()),
        Some(attempt) => record.oracle.lock().discard_attempt(attempt),
        None => {}
    }
    Ok(())
}

/// A successful drain has made every guest's writes durable, and leaves no disk awake unless it was undone.
async fn observe_drain<T: Send + 'static>(
    world: &World,
    host: &Host,
    call: impl Future<Output = (T, Option<ApiError>)> + Send + 'static,
    closed: impl Future<Output = ()>,
) -> Option<(T, Option<ApiError>)> {
    host.may_refuse_wakes.store(true, Relaxed);
    host.has_drained.store(true, Relaxed);
    let (trace, undo_count) = (Arc::<RequestTrace>::default(), host.finished_undo_count.load(Relaxed));
    let ended_counts: Vec<_> = world.get_disks().iter().map(|record| record.count_ended_attachments()).collect();
    let may_have_lost_writes = |error: &ApiError| {
        world.get_disks().iter().enumerate().any(|(index, record)| {
            error.message.contains(&format!("disk {} may lack writes", record.name))
                && world.may_have_lost_writes(&host.name, record, ended_counts.get(index).copied().unwrap_or(0))
        })
    };
    let start_time = Instant::now();
    let result = host.run_request(trace.clone(), call, closed).await?;
    let may_be_undone = host.started_undo_count.load(Relaxed) != undo_count;
    match &result.1 {
        None => {
            trace.closed_sockets.lock().iter().for_each(|socket| socket.check_sleep(Ok(())));
            world.recorder.add_count("drain.slept_disk", trace.closed_sockets.lock().len() as u64);
            for record in world.get_disks().iter().filter(|_| !may_be_undone) {
                if host.sockets.get_socket(record).is_some_and(|socket| socket.is_disk_open()) {
                    world.report_failure(record, format!("it is awake on {} after a drain", host.name));
                }
            }
        }
        Some(error) if error.kind == ErrorKind::Timeout => {}
        Some(error) if error.kind == ErrorKind::Conflict && may_be_undone => {}
        Some(error) if error.kind == ErrorKind::HostUnavailable && host.is_stopping.load(Relaxed) => {}
        Some(error) if error.kind == ErrorKind::UnflushedWrites && may_have_lost_writes(error) => {
            world.recorder.add_count("drain.unflushed_writes", 1);
        }
        Some(error)
            if world.get_disks().iter().any(|record| is_key_error_expected(world, record, error, start_time)) => {}
        Some(error) => world.recorder.record_failure(format!("the drain of {} failed: {error:?}", host.name)),
    }
    Some(result)
}
