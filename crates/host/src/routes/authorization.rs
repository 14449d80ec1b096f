//! Finds the principal of each request, and refuses the routes outside its scope.
//!
//! A route that is not named here needs the scope `admin`, unless it is a `GET` or has a disk's `{name}` in its path.
//! A handler that takes a disk's name from anywhere else passes it to [`Principal::check_disk_name`].

use std::sync::Arc;

use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tracing::Instrument;
use wakedisk_api::{ErrorKind, FORWARDED_HEADER};

use super::audit::AuditDetails;
use super::extract::NamePath;
use crate::api_connections::Connection;
use crate::error::{HostError, HostResult};
use crate::tokens::{AcceptedTokens, Principal};

/// Adds the [`Principal`] to every request but a health check.
pub async fn check_token(State(tokens): State<Arc<AcceptedTokens>>, mut request: Request, next: Next) -> Response {
    if request.uri().path() == "/healthz" && matches!(*request.method(), Method::GET | Method::HEAD) {
        return next.run(request).await;
    }
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
    let found = token.map(|token| tokens.find_principal(token));
    if let (Some(Some((name, _))), Some(details)) = (&found, request.extensions().get::<Arc<AuditDetails>>()) {
        details.token_name.get_or_init(|| name.clone());
    }
    let message = match found {
        Some(Some((_, principal)))
            if principal != Principal::Host && request.headers().contains_key(FORWARDED_HEADER) =>
        {
            return principal.refuse_request("requests between hosts").into_response();
        }
        Some(Some((name, principal))) => {
            let connection = request.extensions().get::<Connection>();
            if let Some(Err(error)) = connection.map(|connection| connection.assign_principal(&principal)) {
                return error.into_response();
            }
            request.extensions_mut().insert(principal);
            return next.run(request).instrument(tracing::info_span!("request", token = name)).await;
        }
        Some(None) => "the API token is wrong: WAKEDISK_TOKEN must equal one of the host's tokens",
        None => "the request has no `Authorization: Bearer TOKEN` header",
    };
    ([(WWW_AUTHENTICATE, "Bearer")], HostError::new(ErrorKind::Unauthorized, message)).into_response()
}

/// The handlers pass the name of a snapshot to [`Principal::check_snapshot_name`].
fn is_backup_route(method: &Method, path: &str) -> bool {
    match path {
        "/v1/host" | "/v1/openapi.json" | "/v1/disks" | "/v1/disks/{name}" => method.is_safe(),
        "/v1/disks/{name}/snapshots" | "/v1/disks/{name}/snapshots/{snapshot}" => true,
        "/v1/tenants" | "/v1/tenants/{tenant}" => method.is_safe(),
        _ => path.starts_with("/v1/exports"),
    }
}

pub async fn check_scope(
    principal: Option<Extension<Principal>>,
    path: MatchedPath,
    name: HostResult<NamePath>,
    request: Request,
    next: Next,
) -> HostResult<Response> {
    let (method, path) = (request.method(), path.as_str());
    let Some(Extension(principal)) = principal else { return Ok(next.run(request).await) };
    let is_allowed = match &principal {
        Principal::Host => true,
        Principal::Admin => !matches!(path, "/v1/host/repack" | "/v1/host/disk-updates" | "/v1/host/backup-jobs"),
        Principal::ReadOnly => method.is_safe() && !path.starts_with("/v1/exports"),
        Principal::Backup => is_backup_route(method, path),
        Principal::Metrics => path == "/metrics",
        Principal::Disks { source_prefixes, .. } if path.starts_with("/v1/disks/{name}") => {
            let NamePath(name) = name?;
            let is_source = path == "/v1/disks/{name}/snapshots/{snapshot}/forks"
                && source_prefixes.iter().any(|prefix| name.as_str().starts_with(prefix));
            is_source || principal.check_disk_name(&name).map(|()| true)?
        }
        Principal::Disks { .. } => match path {
            "/v1/host" | "/v1/hosts" | "/v1/openapi.json" | "/v1/disks" | "/v1/deleted-disks" => method.is_safe(),
            _ => path.starts_with("/v1/imports") || path.starts_with("/v1/exports"),
        },
    };
    if is_allowed { Ok(next.run(request).await) } else { Err(principal.refuse_request(&format!("{method} {path}"))) }
}
