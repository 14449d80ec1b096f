//! Refuses a request that can destroy data, unless a deadline or a precondition keeps it from doing so late.
//!
//! A route that [`get_route_policy`] does not name needs a deadline. See `journal/preconditions.md`.

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequest, MatchedPath, Request};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;
use wakedisk_api::{DEADLINE_HEADER, ErrorKind, VERSION_HEADER};
use wakedisk_engine::{Precondition, RequestScope};

use super::extract::QueryParameters;
use crate::auth::restrictions::Restrictions;
use crate::auth::tokens::Principal;
use crate::error::{HostError, HostResult};

/// When a request can destroy data.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destruction {
    Never,
    /// Only with one of these query parameters or body fields.
    WithFlag(&'static [&'static str]),
    Always,
}

/// The precondition that a route's handler enforces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PreconditionKind {
    Unsupported,
    DiskVersion,
    SnapshotVersion,
    /// The query parameter `attachment`.
    Attachment,
}

/// `path` is a route's template.
pub fn get_route_policy(method: &Method, path: &str) -> (Destruction, PreconditionKind) {
    use Destruction::{Always, Never, WithFlag};
    use PreconditionKind::{Attachment, DiskVersion, SnapshotVersion, Unsupported};
    if method.is_safe() {
        return (Never, Unsupported);
    }
    match (method.as_str(), path.strip_prefix("/v1/disks/{name}").unwrap_or(path)) {
        ("DELETE", "") | ("POST", "/delete" | "/purge" | "/snapshots/{snapshot}/restore") => (Always, DiskVersion),
        ("DELETE", "/snapshots/{snapshot}") => (Always, SnapshotVersion),
        ("POST", "/wake") => (WithFlag(&["force", "discard_unflushed"]), DiskVersion),
        ("POST", "/sleep") => (WithFlag(&["discard_unflushed"]), Attachment),
        ("POST", "/accept-checkpoint") => (WithFlag(&["discard_flushes"]), Unsupported),
        ("POST", "/v1/hosts/{host}/drain") => (WithFlag(&["discard_unflushed"]), Unsupported),
        ("POST", "/v1/fsck") => (WithFlag(&["release_pins"]), Unsupported),
        // These add data, change only metadata, or delete only garbage.
        ("PUT", "" | "/size" | "/limits" | "/snapshots/{snapshot}" | "/v1/hosts/{host}/cordon")
        | ("PATCH", "/labels")
        | ("POST", "/snapshots" | "/forks" | "/snapshots/{snapshot}/forks" | "/undelete")
        | ("POST", "/v1/gc" | "/v1/host/drain" | "/v1/host/repack" | "/v1/host/disk-updates")
        | ("DELETE", "/v1/host/drain" | "/v1/hosts/{host}/drain" | "/v1/hosts/{host}/cordon") => (Never, Unsupported),
        ("POST", "/v1/backup/accept") => (Always, Unsupported),
        // These add restore points or disks, and remove only what retention allows.
        (_, path) if path.starts_with("/v1/backup") || path == "/v1/host/backup-jobs" => (Never, Unsupported),
        // These keep every key.
        (_, path) if path.starts_with("/v1/tenants") && !path.ends_with("/destroy") => (Never, Unsupported),
        ("POST", "/v1/master-key/rewrap" | "/v1/key-store/adopt") => (Never, Unsupported),
        // These begin a transfer, or name one by an id that is never reused.
        (_, path) if path.starts_with("/v1/imports") || path.starts_with("/v1/exports") => (Never, Unsupported),
        _ => (Always, Unsupported),
    }
}

/// Returns `request`, and whether it has one of `flags` with any value but false.
async fn read_flag(request: Request, query: &[(String, String)], flags: &[&str]) -> HostResult<(Request, bool)> {
    let (parts, body) = request.into_parts();
    let body = Bytes::from_request(Request::new(body), &()).await;
    let body = body.map_err(|error| HostError::invalid_argument(error.body_text()))?;
    // The handler refuses a body that is not JSON.
    let is_in_body = serde_json::from_slice::<Value>(&body)
        .is_ok_and(|json| flags.iter().filter_map(|flag| json.get(flag)).any(|value| value != false));
    let is_in_query = query.iter().any(|(name, value)| flags.contains(&name.as_str()) && value != "false");
    Ok((Request::from_parts(parts, Body::from(body)), is_in_body || is_in_query))
}

fn parse_precondition(request: &Request, version: &str, kind: PreconditionKind) -> HostResult<Precondition> {
    if request.headers().get_all(VERSION_HEADER).iter().count() > 1 {
        return Err(HostError::invalid_argument(format!("the header {VERSION_HEADER} is repeated")));
    }
    Ok(match kind {
        PreconditionKind::DiskVersion => Precondition::parse_disk_version(version)?,
        PreconditionKind::SnapshotVersion => Precondition::parse_snapshot_version(version)?,
        PreconditionKind::Unsupported | PreconditionKind::Attachment => {
            let (method, path) = (request.method(), request.uri().path());
            return Err(HostError::invalid_argument(format!(
                "{method} {path} does not support the header {VERSION_HEADER}"
            )));
        }
    })
}

fn refuse_unguarded_request(request: &Request, destruction: Destruction, kind: PreconditionKind) -> HostError {
    let flag = if let Destruction::WithFlag(flags) = destruction {
        format!(" with {}", flags.join(" or "))
    } else {
        String::new()
    };
    let precondition = match kind {
        PreconditionKind::Unsupported => String::new(),
        PreconditionKind::DiskVersion => format!("the disk's `version` in the header {VERSION_HEADER}, or "),
        PreconditionKind::SnapshotVersion => format!("the snapshot's `version` in the header {VERSION_HEADER}, or "),
        PreconditionKind::Attachment => "the query parameter `attachment`, or ".to_owned(),
    };
    let message = format!(
        "{} {}{flag} can destroy data if it arrives late, and was not run: send {precondition}the header {DEADLINE_HEADER}",
        request.method(),
        request.uri().path()
    );
    HostError::new(ErrorKind::PreconditionRequired, message)
}

/// An outer layer has verified any deadline.
pub async fn require_precondition(
    path: MatchedPath,
    principal: Option<Extension<Principal>>,
    QueryParameters(query): QueryParameters<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> HostResult<Response> {
    let (destruction, kind) = get_route_policy(request.method(), path.as_str());
    let restrictions = Restrictions::new(request.headers(), principal.as_deref())?;
    let version = restrictions.version().filter(|_| !request.method().is_safe());
    let precondition = version.map(|version| parse_precondition(&request, version, kind)).transpose()?;
    let is_guarded = precondition.is_some()
        || request.headers().contains_key(DEADLINE_HEADER)
        || kind == PreconditionKind::Attachment && query.iter().any(|(name, _)| name == "attachment");
    let (request, is_refused) = match destruction {
        Destruction::WithFlag(flags) if !is_guarded => read_flag(request, &query, flags).await?,
        _ => (request, destruction == Destruction::Always && !is_guarded),
    };
    if is_refused {
        return Err(refuse_unguarded_request(&request, destruction, kind));
    }
    Ok(restrictions.run_request(RequestScope::run_with_precondition(precondition, next.run(request))).await)
}

#[test]
fn unknown_route_needs_a_deadline() {
    for path in ["/v1/new", "/v1/disks/{name}/new"] {
        assert!(get_route_policy(&Method::POST, path) == (Destruction::Always, PreconditionKind::Unsupported));
    }
}
