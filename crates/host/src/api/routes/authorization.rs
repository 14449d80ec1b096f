//! Finds the principal of each request, and refuses the routes outside its scope.
//!
//! A route that is not named here needs the scope `admin`, or `read-only` if it is a `GET`. Within a token's prefix, the
//! engine checks a disk's tenant wherever it resolves a name.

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
use crate::api::connections::Connection;
use crate::auth::tokens::{AcceptedTokens, Principal};
use crate::error::{HostError, HostResult};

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
        "/v1/cluster" | "/v1/disks/{name}/tombstones/{id}" => method.is_safe(),
        "/v1/tenants" | "/v1/tenants/{tenant}" => method.is_safe(),
        _ => path.starts_with("/v1/exports"),
    }
}

/// What a `prefix=` or `tenant=` token needs for a route.
enum TenantAccess {
    /// The `{name}` in the path has the token's prefix.
    OwnDisk,
    /// That, or one of its `fork-from` prefixes.
    ForkSource,
    /// Nothing: the route concerns no disk, or its handler passes each name to [`Principal::check_disk_name`].
    CheckedByHandler,
}

/// Returns `None` for a route that such a token cannot use.
fn get_tenant_access(method: &Method, path: &str) -> Option<TenantAccess> {
    let method = if method == Method::HEAD { "GET" } else { method.as_str() };
    Some(match (method, path.strip_prefix("/v1/disks/{name}").unwrap_or(path)) {
        ("GET", "" | "/snapshots" | "/usage")
        | ("PUT", "" | "/size" | "/limits" | "/snapshots/{snapshot}")
        | ("PATCH", "/labels")
        | ("DELETE", "" | "/snapshots/{snapshot}")
        | ("POST", "/wake" | "/sleep" | "/delete" | "/purge" | "/undelete" | "/accept-checkpoint")
        | ("POST", "/forks" | "/snapshots" | "/snapshots/{snapshot}/restore") => TenantAccess::OwnDisk,
        ("POST", "/snapshots/{snapshot}/forks") => TenantAccess::ForkSource,
        ("GET", "/v1/host" | "/v1/hosts" | "/v1/openapi.json" | "/v1/disks" | "/v1/deleted-disks" | "/v1/usage")
        | ("POST", "/v1/imports" | "/v1/imports/{id}/data" | "/v1/imports/{id}/finish")
        | ("POST", "/v1/exports" | "/v1/exports/{id}/ranges" | "/v1/exports/{id}/renew")
        | ("GET", "/v1/exports/{id}/data" | "/v1/exports/{id}/changes" | "/v1/exports/{id}/digest")
        | ("DELETE", "/v1/imports/{id}" | "/v1/exports/{id}") => TenantAccess::CheckedByHandler,
        _ => return None,
    })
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
        Principal::Disks { source_prefixes, .. } => match get_tenant_access(method, path) {
            None => false,
            Some(TenantAccess::CheckedByHandler) => true,
            Some(access) => {
                let NamePath(name) = name?;
                let is_source = matches!(access, TenantAccess::ForkSource)
                    && source_prefixes.iter().any(|prefix| name.as_str().starts_with(prefix));
                is_source || principal.check_disk_name(&name).map(|()| true)?
            }
        },
    };
    if !is_allowed {
        return Err(principal.refuse_request(&format!("{method} {path}")));
    }
    if let Some(details) = request.extensions().get::<Arc<AuditDetails>>() {
        details.is_authorized.store(true, std::sync::atomic::Ordering::Relaxed);
    }
    Ok(next.run(request).await)
}
