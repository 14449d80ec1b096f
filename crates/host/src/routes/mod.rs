//! The HTTP API. Each submodule returns its routes, and `ROUTER` merges them with their OpenAPI description.
//!
//! A released request never changes its meaning, because an older host would run it with the old one. A new meaning
//! needs a new path, which every release refuses, or a new field in a JSON body that the route has always had.

mod binding;
mod deadline;
mod deletion;
mod disks;
mod extract;
mod hosts;
mod input;
mod lifecycle;
mod lost_log;
mod maintenance;
mod openapi;
mod repack;
mod transfers;
mod usage;

use std::sync::{Arc, LazyLock};

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use utoipa_axum::router::OpenApiRouter;
use wakedisk_api::{ApiError, ErrorKind};

use crate::credentials::AcceptedTokens;
use crate::daemon::Daemon;
use crate::error::HostError;

type Routes = OpenApiRouter<Arc<Daemon>>;

/// Built once, because the simulator starts many daemons.
static ROUTER: LazyLock<Router<Arc<Daemon>>> = LazyLock::new(|| {
    let (router, document) = openapi::build_routes()
        .merge(disks::build_routes())
        .merge(hosts::build_routes())
        .merge(deletion::build_routes())
        .merge(lifecycle::build_routes())
        .merge(lost_log::build_routes())
        .merge(maintenance::build_routes())
        .merge(repack::build_routes())
        .merge(transfers::build_routes())
        .merge(usage::build_routes())
        .split_for_parts();
    let document = Arc::new(openapi::Document::new(document));
    router
        .route_layer(middleware::from_fn_with_state(document.clone(), input::refuse_undeclared_input))
        .layer(Extension(document))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
});

pub fn build_router(daemon: Arc<Daemon>, tokens: Arc<AcceptedTokens>) -> Router {
    ROUTER
        .clone()
        .layer(middleware::from_fn_with_state(binding::BindingVerifier::new(daemon.clone()), binding::check_binding))
        .layer(middleware::from_fn_with_state(daemon.clone(), deadline::enforce_deadline))
        .layer(middleware::from_fn_with_state(tokens, check_token))
        .with_state(daemon)
}

async fn check_token(State(tokens): State<Arc<AcceptedTokens>>, request: Request, next: Next) -> Response {
    let is_public = request.uri().path() == "/healthz" && matches!(*request.method(), Method::GET | Method::HEAD);
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
    let message = match token {
        _ if is_public => return next.run(request).await,
        Some(token) if tokens.contains(token) => return next.run(request).await,
        Some(_) => "the API token is wrong: WAKEDISK_TOKEN must equal the host's token",
        None => "the request has no `Authorization: Bearer TOKEN` header",
    };
    ([(WWW_AUTHENTICATE, "Bearer")], HostError::new(ErrorKind::Unauthorized, message)).into_response()
}

async fn reject_path(uri: Uri) -> HostError {
    HostError::new(
        ErrorKind::UnknownRoute,
        format!("no route has the path {}; /v1/openapi.json lists them", uri.path()),
    )
}

async fn reject_method(method: Method, uri: Uri) -> (StatusCode, Json<ApiError>) {
    let error = ApiError::invalid_argument(format!("{} does not support {method}", uri.path()));
    (StatusCode::METHOD_NOT_ALLOWED, Json(error))
}
