//! Logs one line for each request that changes or exports something, and for each refusal. See `journal/audit.md`.
//!
//! The host that receives a request from its client logs it. A host to which it is forwarded does not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use serde_json::{Map, Value};
use tokio::time::Instant;
use wakedisk_api::{ApiError, ErrorKind, FORWARDED_HEADER};
use wakedisk_engine::ExportId;

use super::extract::PathSegments;
use crate::api::connections::Connection;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

/// The `tracing` target of the lines.
pub const AUDIT_TARGET: &str = "audit";
/// Returns whether the output of this process could have no room for the line of a further request.
pub static IS_AUDIT_LOG_FULL: OnceLock<fn() -> bool> = OnceLock::new();
/// Each token gets this many lines of refusals at once, and then one in each [`REFUSAL_INTERVAL`]. So do all requests
/// without a valid token together.
const REFUSAL_BURST_COUNT: u32 = 1000;
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);
/// The refusals without a line are counted in one line after this long.
const SUMMARY_DELAY: Duration = Duration::from_secs(10);
/// Slows a client that exceeds its budget of refusals. It is far below the timeouts of probes between hosts.
const FLOOD_DELAY: Duration = Duration::from_millis(100);
/// These are in characters. A valid name is not truncated.
const MAX_VALUE_LENGTH: usize = 128;
const MAX_FIELD_LENGTH: usize = 768;

/// What inner layers learn about a request. It is an extension of each request.
#[derive(Default)]
pub struct AuditDetails {
    pub token_name: OnceLock<String>,
    pub json_body: OnceLock<Bytes>,
    /// The token's scope allows the request. From then on, no kind of error proves that it has had no effect.
    pub is_authorized: AtomicBool,
}

struct RefusalBudget {
    /// When the budget will be full again.
    refilled_at: Instant,
    suppressed_count: u64,
}

pub struct AuditLog {
    daemon: Arc<Daemon>,
    /// By the name of the token.
    budgets: Mutex<BTreeMap<Option<String>, RefusalBudget>>,
}

impl AuditLog {
    pub fn new(daemon: Arc<Daemon>) -> Arc<Self> {
        Arc::new(Self { daemon, budgets: Mutex::default() })
    }

    /// Counts a refusal, and returns whether it is within the budget of its token.
    fn admit_refusal(self: &Arc<Self>, token_name: Option<&String>, is_line_required: bool) -> bool {
        self.daemon.metrics.refused_requests.inc();
        let (now, mut budgets) = (Instant::now(), self.budgets.lock());
        let budget = budgets.entry(token_name.cloned());
        let budget = budget.or_insert(RefusalBudget { refilled_at: now, suppressed_count: 0 });
        if budget.refilled_at < now + REFUSAL_INTERVAL * REFUSAL_BURST_COUNT {
            budget.refilled_at = now.max(budget.refilled_at) + REFUSAL_INTERVAL;
            return true;
        }
        if is_line_required {
            return false;
        }
        self.daemon.metrics.suppressed_audit_lines.inc();
        budget.suppressed_count += 1;
        if budget.suppressed_count == 1 {
            self.daemon.environment.spawn(self.clone().write_summary(token_name.cloned()));
        }
        false
    }

    async fn write_summary(self: Arc<Self>, token_name: Option<String>) {
        tokio::time::sleep(SUMMARY_DELAY).await;
        let count = self.budgets.lock().get_mut(&token_name).map(|budget| std::mem::take(&mut budget.suppressed_count));
        tracing::info!(target: AUDIT_TARGET, token = token_name, suppressed_count = count, "refusals without a line");
    }
}

/// Returns whether a failure with `kind` counts against the budget of its token.
fn is_refusal(kind: ErrorKind) -> bool {
    use ErrorKind::{Conflict, Fenced, HostUnavailable, KeyUnavailable, PeerRefused};
    matches!(kind, HostUnavailable | KeyUnavailable | PeerRefused)
        || kind.get_http_status() < 500 && !matches!(kind, Conflict | Fenced)
}

/// Returns whether `kind` is about the sender of the request.
fn is_denial(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::Unauthorized | ErrorKind::Forbidden | ErrorKind::QuotaExceeded)
}

fn truncate_text(text: &str, max_length: usize) -> String {
    text.char_indices().nth(max_length).map_or_else(|| text.to_owned(), |(end, _)| format!("{}...", &text[..end]))
}

/// Removes what could push the other arguments out of a line.
fn shorten_arguments(arguments: &mut Map<String, Value>) {
    arguments.retain(|name, value| !value.is_null() && name != "labels" && name != "ranges");
    for value in arguments.values_mut() {
        match value {
            Value::String(text) => *text = truncate_text(text, MAX_VALUE_LENGTH),
            Value::Object(fields) => shorten_arguments(fields),
            _ => {}
        }
    }
}

/// Is logged as `disconnected` if it is dropped while `is_audited`, since such a request may still take effect.
struct AuditedRequest {
    log: Arc<AuditLog>,
    details: Arc<AuditDetails>,
    peer: Option<String>,
    method: Method,
    uri: Uri,
    route: Option<MatchedPath>,
    segments: BTreeMap<String, String>,
    /// The disk of the import or export that the path names.
    transfer_disk: Option<String>,
    /// Whether the request gets a line even if it is not denied.
    is_audited: bool,
}

impl AuditedRequest {
    /// Omits the query and the body of a request without a valid token, which may have a misplaced one.
    fn collect_arguments(&self) -> Map<String, Value> {
        let query = self.uri.query().filter(|_| self.details.token_name.get().is_some()).unwrap_or_default();
        let body = self.details.json_body.get().and_then(|body| serde_json::from_slice(body).ok());
        let mut arguments: Map<String, Value> = body.unwrap_or_default();
        let segments = self.segments.clone().into_iter().filter(|(name, _)| name != "name" && name != "id");
        let pairs = form_urlencoded::parse(query.as_bytes()).into_owned().chain(segments);
        arguments.extend(pairs.map(|(name, value)| (name, value.into())));
        shorten_arguments(&mut arguments);
        arguments
    }

    /// Every field is a string, which both log formats quote and escape.
    fn write_line(&self, outcome: &str, error: Option<&str>) {
        let mut arguments = self.collect_arguments();
        let disk = match self.segments.get("name").or(self.transfer_disk.as_ref()) {
            Some(name) => Some(truncate_text(name, MAX_VALUE_LENGTH)),
            None => arguments.remove("name").and_then(|name| name.as_str().map(str::to_owned)),
        };
        let path = self.route.as_ref().map_or(self.uri.path(), MatchedPath::as_str);
        let arguments = (!arguments.is_empty()).then(|| Value::Object(arguments).to_string());
        tracing::info!(
            target: AUDIT_TARGET,
            token = self.details.token_name.get(),
            peer = self.peer,
            operation = truncate_text(&format!("{} {path}", self.method), MAX_VALUE_LENGTH),
            disk,
            arguments = arguments.map(|text| truncate_text(&text, MAX_FIELD_LENGTH)),
            outcome,
            error = error.map(|text| truncate_text(text, MAX_FIELD_LENGTH)),
            "request"
        );
    }

    /// Returns whether the response must be delayed, because the failure exceeds the budget of its token.
    fn record_failure(&self, ApiError { kind, message, .. }: &ApiError) -> bool {
        let has_line = self.is_audited || matches!(kind, ErrorKind::Unauthorized | ErrorKind::Forbidden);
        let is_host_failure = kind.get_http_status() >= 500;
        let is_line_required = self.is_audited && self.details.is_authorized.load(Relaxed);
        let is_flood = (has_line || is_host_failure)
            && is_refusal(*kind)
            && !self.log.admit_refusal(self.details.token_name.get(), is_line_required);
        if is_flood && !is_line_required {
            return is_denial(*kind);
        }
        if is_host_failure {
            tracing::warn!(?kind, token = self.details.token_name.get(), error = message, "API request failed");
        }
        if has_line {
            self.write_line(serde_json::json!(kind).as_str().expect("a kind is a string"), Some(message));
        }
        is_flood
    }
}

impl Drop for AuditedRequest {
    fn drop(&mut self) {
        if self.is_audited {
            self.write_line("disconnected", None);
        }
    }
}

pub async fn audit_request(
    State(log): State<Arc<AuditLog>>,
    route: Option<MatchedPath>,
    segments: HostResult<PathSegments<BTreeMap<String, String>>>,
    mut request: Request,
    next: Next,
) -> Response {
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let segments = segments.map(|PathSegments(segments)| segments).unwrap_or_default();
    let is_export = uri.path().starts_with("/v1/exports");
    let transfer_disk = segments.get("id").and_then(|id| match is_export {
        true => Some(id.parse::<ExportId>().ok()?.get_disk_name().to_string()),
        false => log.daemon.transfers.find_import_name(id),
    });
    let details = Arc::<AuditDetails>::default();
    request.extensions_mut().insert(details.clone());
    // Any token but a host's is denied with this header.
    let is_audited = (is_export || !method.is_safe()) && !request.headers().contains_key(FORWARDED_HEADER);
    let peer = request.extensions().get::<Connection>().and_then(Connection::get_peer).map(|peer| peer.to_string());
    let mut audited = AuditedRequest { log, details, peer, method, uri, route, segments, transfer_disk, is_audited };

    let response = if is_audited && IS_AUDIT_LOG_FULL.get().is_some_and(|is_full| is_full()) {
        let message = "this host cannot write its audit log to standard error: send the request to another host";
        HostError::new(ErrorKind::HostUnavailable, message).into_response()
    } else {
        next.run(request).await
    };
    let error = response.extensions().get::<ApiError>();
    let is_flood = error.is_some_and(|error| audited.record_failure(error));
    if std::mem::take(&mut audited.is_audited) && error.is_none() {
        audited.write_line("ok", None);
    }
    if is_flood {
        tokio::time::sleep(FLOOD_DELAY).await;
    }
    response
}
