//! The HTTP API. Each submodule returns its routes, and `ROUTER` merges them with their OpenAPI description.
//!
//! A released request never changes its meaning, because an older host would run it with the old one. A new meaning
//! needs a new path, which every release refuses, or a new field in a JSON body that the route has always had.

mod attempts;
mod audit;
mod authorization;
mod backup;
mod binding;
mod deadline;
mod deletion;
mod disks;
mod drain;
mod extract;
mod forks;
mod fsck;
mod hosts;
mod input;
mod lifecycle;
mod listing;
mod lost_log;
mod maintenance;
mod openapi;
mod preconditions;
mod redaction;
mod request_gate;
mod takeover;
mod tenants;
mod transfers;
mod usage;

use std::sync::{Arc, LazyLock};

use axum::http::{Method, StatusCode, Uri};
use axum::middleware;
use axum::{Extension, Router};
use utoipa_axum::router::OpenApiRouter;
use wakedisk_api::ErrorKind;

pub use self::audit::{AUDIT_TARGET, IS_AUDIT_LOG_FULL};
pub use self::authorization::{check_scope, check_token};
pub use self::lost_log::MAX_LEASE_WAIT;
pub use self::request_gate::RequestGate;
use crate::auth::tokens::AcceptedTokens;
use crate::daemon::Daemon;
use crate::error::HostError;

type Routes = OpenApiRouter<Arc<Daemon>>;

/// Built once, because the simulator starts many daemons.
static ROUTER: LazyLock<Router<Arc<Daemon>>> = LazyLock::new(|| {
    let (router, document) = openapi::build_routes()
        .merge(disks::build_routes())
        .merge(listing::build_routes())
        .merge(hosts::build_routes())
        .merge(drain::build_routes())
        .merge(backup::build_routes())
        .merge(deletion::build_routes())
        .merge(lifecycle::build_routes())
        .merge(forks::build_routes())
        .merge(lost_log::build_routes())
        .merge(fsck::build_routes())
        .merge(maintenance::build_routes())
        .merge(takeover::build_routes())
        .merge(tenants::build_routes())
        .merge(transfers::build_routes())
        .merge(usage::build_routes())
        .split_for_parts();
    let document = Arc::new(openapi::Document::new(document));
    router
        .route_layer(middleware::from_fn(preconditions::require_precondition))
        .route_layer(middleware::from_fn_with_state(document.clone(), input::refuse_undeclared_input))
        .route_layer(middleware::from_fn(authorization::check_scope))
        .layer(Extension(document))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
});

/// Also gives `daemon` the quotas of `tokens`.
pub fn build_router(daemon: Arc<Daemon>, tokens: Arc<AcceptedTokens>) -> Router {
    daemon.set_quotas(tokens.get_table().get_quotas());
    ROUTER
        .clone()
        .route_layer(middleware::from_fn_with_state(daemon.clone(), attempts::run_attempts))
        .layer(middleware::from_fn_with_state(binding::BindingVerifier::new(daemon.clone()), binding::check_binding))
        .layer(middleware::from_fn_with_state(daemon.clone(), request_gate::wait_for_disks))
        .layer(middleware::from_fn_with_state(daemon.clone(), deadline::enforce_deadline))
        .layer(middleware::from_fn(redaction::redact_response))
        .layer(middleware::from_fn_with_state(tokens, authorization::check_token))
        .layer(middleware::from_fn_with_state(audit::AuditLog::new(daemon.clone()), audit::audit_request))
        .with_state(daemon)
}

async fn reject_path(uri: Uri) -> HostError {
    HostError::new(
        ErrorKind::UnknownRoute,
        format!("no route has the path {}; /v1/openapi.json lists them", uri.path()),
    )
}

async fn reject_method(method: Method, uri: Uri) -> (StatusCode, HostError) {
    (StatusCode::METHOD_NOT_ALLOWED, HostError::invalid_argument(format!("{} does not support {method}", uri.path())))
}
