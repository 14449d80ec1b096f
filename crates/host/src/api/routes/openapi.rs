//! `/v1/openapi.json`, and the parts of that document which all routes share.

use std::sync::Arc;

use axum::http::Method;
use axum::{Extension, Json};
use serde_json::{Value, json};
use utoipa::OpenApi;
use utoipa_axum::routes;
use wakedisk_api::{ApiError, CLOCK_HEADER, DEADLINE_HEADER, VERSION_HEADER};

use super::Routes;
use super::preconditions::{Destruction, PreconditionKind, get_route_policy};

#[derive(OpenApi)]
#[openapi(
    info(title = "wakedisk", description = "Any host accepts any request. Every failure has an `ApiError` body."),
    security(("token" = []))
)]
struct Description;

pub fn build_routes() -> Routes {
    Routes::with_openapi(Description::openapi()).routes(routes!(get_openapi_document))
}

pub struct Document(Value);

impl Document {
    pub fn new(routes: utoipa::openapi::OpenApi) -> Self {
        let mut document = json!(routes);
        let time_schema = json!({"type": "string", "pattern": "^[0-9]+:[0-9]+$"});
        document["components"]["securitySchemes"]["token"] = json!({"type": "http", "scheme": "bearer"});
        document["components"]["parameters"]["Deadline"] = json!({
            "name": DEADLINE_HEADER,
            "in": "header",
            "description": format!(
                "`CLOCK_ID:MILLISECONDS` after which the host does not start the request. Add the time limit to the \
                 `{CLOCK_HEADER}` header of `GET /v1/host`. A host with another `CLOCK_ID` answers `host_unavailable` \
                 with its own `{CLOCK_HEADER}`: repeat the request with one more such header, for that clock."
            ),
            "schema": time_schema,
        });
        document["paths"]["/v1/host"]["get"]["responses"]["200"]["headers"][CLOCK_HEADER] =
            json!({"description": "The host's time, as `CLOCK_ID:MILLISECONDS`.", "schema": time_schema});
        for (path, operations) in document["paths"].as_object_mut().into_iter().flatten() {
            for (method, operation) in operations.as_object_mut().into_iter().flatten() {
                let method = method.to_uppercase().parse().expect("a path has only operations");
                complete_operation(operation, get_route_policy(&method, path));
            }
        }
        Self(document)
    }

    /// `path` is a route's template, such as `/v1/disks/{name}`.
    pub fn find_operation(&self, method: &Method, path: &str) -> Option<&Value> {
        let method = if method == Method::HEAD { &Method::GET } else { method };
        self.0["paths"][path].get(method.as_str().to_ascii_lowercase())
    }
}

fn complete_operation(operation: &mut Value, (destruction, kind): (Destruction, PreconditionKind)) {
    let mut parameters = operation["parameters"].as_array().cloned().unwrap_or_default();
    parameters.push(json!({"$ref": "#/components/parameters/Deadline"}));
    if matches!(kind, PreconditionKind::DiskVersion | PreconditionKind::SnapshotVersion) {
        let object = if kind == PreconditionKind::DiskVersion { "disk" } else { "snapshot" };
        let description = format!("Fails with `precondition_failed` unless the {object} has this `version`.");
        parameters.push(
            json!({"name": VERSION_HEADER, "in": "header", "description": description, "schema": {"type": "string"}}),
        );
    }
    operation["parameters"] = parameters.into();
    if destruction != Destruction::Never {
        operation["responses"]["428"] = operation["responses"]["default"].clone();
        operation["responses"]["428"]["description"] =
            "It can destroy data, and has no precondition or deadline".into();
    }
    // OpenAPI 3.1 requires a description of each response.
    for (status, response) in operation["responses"].as_object_mut().into_iter().flatten() {
        if response.get("description").is_none() {
            response["description"] = if status.starts_with('2') { "Success" } else { "Failure" }.into();
        }
    }
}

/// Get this document
#[utoipa::path(get, path = "/v1/openapi.json", tag = "hosts",
    responses((status = OK, body = Object), (status = "default", body = ApiError)))]
async fn get_openapi_document(Extension(document): Extension<Arc<Document>>) -> Json<Value> {
    Json(document.0.clone())
}
