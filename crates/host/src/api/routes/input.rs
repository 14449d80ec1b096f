//! Refuses any condition, query parameter or body that a route's OpenAPI operation does not declare, before its handler runs.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequest, MatchedPath, Request, State};
use axum::http::HeaderName;
use axum::middleware::Next;
use axum::response::Response;
use serde::Deserialize;
use wakedisk_api::{DEADLINE_HEADER, FORWARDED_HEADER, TENANT_SCOPE_HEADER, VERSION_HEADER};

use super::extract::{JsonBody, QueryParameters};
use super::openapi::Document;
use crate::error::{HostError, HostResult};

/// Many HTTP libraries send `{}` for a request without arguments.
#[derive(Deserialize)]
struct EmptyObject {}

/// Whether the sender of the header `name` expects it to restrict the request, while this host would ignore it.
fn is_unknown_condition(name: &HeaderName) -> bool {
    match name.as_str() {
        DEADLINE_HEADER | FORWARDED_HEADER | TENANT_SCOPE_HEADER | VERSION_HEADER => false,
        name => name.starts_with("wakedisk-") || name.starts_with("if-"),
    }
}

pub async fn refuse_undeclared_input(
    State(document): State<Arc<Document>>,
    path: MatchedPath,
    QueryParameters(query): QueryParameters<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> HostResult<Response> {
    let (method, path) = (request.method().clone(), path.as_str());
    // Without an operation there is no handler, and the router answers 405.
    let Some(operation) = document.find_operation(&method, path) else { return Ok(next.run(request).await) };
    if let Some(name) = request.headers().keys().find(|name| !method.is_safe() && is_unknown_condition(name)) {
        return Err(HostError::invalid_argument(format!("{method} {path} does not support the header {name}")));
    }
    let parameters = operation["parameters"].as_array().into_iter().flatten();
    let query_parameters = parameters.filter(|parameter| parameter["in"] == "query");
    let known_names: Vec<_> = query_parameters.filter_map(|parameter| parameter["name"].as_str()).collect();
    if let Some((name, _)) = query.iter().find(|(name, _)| !known_names.contains(&name.as_str())) {
        let expected = if known_names.is_empty() { "none".to_owned() } else { known_names.join(", ") };
        let message = format!("unknown query parameter {name:?}: {method} {path} takes {expected}");
        return Err(HostError::invalid_argument(message));
    }
    if operation.get("requestBody").is_some() {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    JsonBody::<EmptyObject>::from_request(Request::new(body), &()).await.map_err(|error| {
        HostError::invalid_argument(format!("{method} {path} takes no body: {}", error.into_api_error()))
    })?;
    Ok(next.run(Request::from_parts(parts, Body::empty())).await)
}
