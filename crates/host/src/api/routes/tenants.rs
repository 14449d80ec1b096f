//! `/v1/tenants`, `/v1/master-key` and `/v1/key-store`. Their changes need a host that may write to the key store.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use utoipa_axum::routes;
use wakedisk_api::{
    AdoptKeyStoreRequest, AdoptionReport, ApiError, CreateTenantRequest, DestroyTenantRequest, Progress, RewrapReport,
    Tenant, TenantCreation, TenantListQuery, TenantPage, TenantState,
};
use wakedisk_engine::{self as engine, EngineError, TenantInfo};

use super::Routes;
use super::extract::{JsonBody, PathSegments, QueryParameters, parse_name, parse_new_name};
use super::maintenance::run_long_request;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

type TenantPath = PathSegments<String>;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_tenants))
        .routes(routes!(create_tenant, get_tenant))
        .routes(routes!(rotate_tenant_key))
        .routes(routes!(disable_tenant))
        .routes(routes!(enable_tenant))
        .routes(routes!(destroy_tenant))
        .routes(routes!(rewrap_tenants))
        .routes(routes!(adopt_key_store))
}

fn describe_tenant(info: TenantInfo) -> Tenant {
    Tenant {
        name: info.name.into(),
        id: info.id.to_string(),
        state: match info.state {
            engine::TenantState::Enabled => TenantState::Enabled,
            engine::TenantState::Disabled => TenantState::Disabled,
            engine::TenantState::Destroyed => TenantState::Destroyed,
        },
        shared: info.is_shared,
        created_at: info.created_at,
        disabled_at: info.disabled_at,
        destroyable_at: info.destroyable_at,
        key_version: info.key_version,
        master_key_id: info.master_key_id.map(|id| id.to_string()),
        source_id: info.source_id.map(|id| id.to_string()),
    }
}

/// Runs `command`, and logs the resulting state.
async fn change_tenant(
    daemon: &Daemon,
    command: impl Future<Output = Result<TenantInfo, EngineError>>,
) -> HostResult<Json<Tenant>> {
    let tenant = describe_tenant(daemon.run_with_timeout(command).await?);
    tracing::info!(tenant = tenant.name, state = %tenant.state, key_version = tenant.key_version, "tenant was changed");
    Ok(Json(tenant))
}

/// List one page of the tenants
#[utoipa::path(get, path = "/v1/tenants", tag = "tenants", params(TenantListQuery),
    responses((status = OK, body = TenantPage), (status = "default", body = ApiError)))]
async fn list_tenants(
    State(daemon): State<Arc<Daemon>>,
    QueryParameters(query): QueryParameters<TenantListQuery>,
) -> HostResult<Json<TenantPage>> {
    let after = query.after.as_deref().filter(|after| !after.is_empty()).map(parse_name).transpose()?;
    let page = daemon.run_with_timeout(daemon.engine.tenants.list_tenants(after.as_ref())).await?;
    Ok(Json(TenantPage {
        tenants: page.tenants.into_iter().map(describe_tenant).collect(),
        unreadable_names: page.unreadable_names.into_iter().map(String::from).collect(),
        next_after: page.next_after.map(String::from),
    }))
}

/// Get the state of a tenant
#[utoipa::path(get, path = "/v1/tenants/{tenant}", tag = "tenants", params(("tenant" = String, Path)),
    responses((status = OK, body = Tenant), (status = "default", body = ApiError)))]
async fn get_tenant(State(daemon): State<Arc<Daemon>>, PathSegments(name): TenantPath) -> HostResult<Json<Tenant>> {
    Ok(Json(describe_tenant(daemon.run_with_timeout(daemon.engine.tenants.get_tenant(&parse_name(&name)?)).await?)))
}

/// Create a tenant with a new key
///
/// Succeeds too if the tenant exists with the same `shared`.
#[utoipa::path(put, path = "/v1/tenants/{tenant}", tag = "tenants", params(("tenant" = String, Path)),
    request_body = CreateTenantRequest, responses((status = OK, body = TenantCreation), (status = "default", body = ApiError)))]
async fn create_tenant(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(name): TenantPath,
    JsonBody(request): JsonBody<CreateTenantRequest>,
) -> HostResult<Json<TenantCreation>> {
    parse_new_name(&name)?;
    let name = parse_name(&name)?;
    let (info, is_new) =
        daemon.run_with_timeout(daemon.engine.tenants.create_tenant(&name, request.shared, None)).await?;
    Ok(Json(TenantCreation { tenant: describe_tenant(info), already_existed: !is_new }))
}

/// Give a tenant a new key for new writes
///
/// Rewrites no data, and pauses no guest. Holders use the key within 30 s.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/rotate", tag = "tenants", params(("tenant" = String, Path)),
    responses((status = OK, body = Tenant), (status = "default", body = ApiError)))]
async fn rotate_tenant_key(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(name): TenantPath,
) -> HostResult<Json<Tenant>> {
    change_tenant(&daemon, daemon.engine.tenants.rotate_key(&parse_name(&name)?)).await
}

/// Make a tenant's data unreadable until it is enabled
///
/// Holders put its disks to sleep within 30 s, with every completed write. A shared tenant is refused.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/disable", tag = "tenants", params(("tenant" = String, Path)),
    responses((status = OK, body = Tenant), (status = "default", body = ApiError)))]
async fn disable_tenant(State(daemon): State<Arc<Daemon>>, PathSegments(name): TenantPath) -> HostResult<Json<Tenant>> {
    change_tenant(&daemon, daemon.engine.tenants.disable_tenant(&parse_name(&name)?)).await
}

/// Make a disabled tenant's data readable again
#[utoipa::path(post, path = "/v1/tenants/{tenant}/enable", tag = "tenants", params(("tenant" = String, Path)),
    responses((status = OK, body = Tenant), (status = "default", body = ApiError)))]
async fn enable_tenant(State(daemon): State<Arc<Daemon>>, PathSegments(name): TenantPath) -> HostResult<Json<Tenant>> {
    change_tenant(&daemon, daemon.engine.tenants.enable_tenant(&parse_name(&name)?)).await
}

/// Erase a tenant's keys, which makes all its data unreadable irreversibly
///
/// The tenant must have been disabled for the host's `--tenant-destroy-delay`. Succeeds too if it is destroyed.
#[utoipa::path(post, path = "/v1/tenants/{tenant}/destroy", tag = "tenants", params(("tenant" = String, Path)),
    request_body = DestroyTenantRequest, responses((status = OK, body = Tenant), (status = "default", body = ApiError)))]
async fn destroy_tenant(
    State(daemon): State<Arc<Daemon>>,
    PathSegments(name): TenantPath,
    JsonBody(request): JsonBody<DestroyTenantRequest>,
) -> HostResult<Json<Tenant>> {
    let id = request.id.parse().map_err(HostError::invalid_argument)?;
    change_tenant(&daemon, daemon.engine.tenants.destroy_tenant(&parse_name(&name)?, id)).await
}

/// Wrap all tenants' keys with this host's first master key
///
/// Every host needs both that key and the previous one until this has succeeded. A repetition continues the work. With
/// `Accept: application/x-ndjson`, it has no timeout, and the last line has the result.
#[utoipa::path(post, path = "/v1/master-key/rewrap", tag = "tenants",
    responses((status = OK, content((RewrapReport = "application/json"), (Progress<RewrapReport> = "application/x-ndjson"))),
        (status = "default", body = ApiError)))]
async fn rewrap_tenants(State(daemon): State<Arc<Daemon>>, headers: HeaderMap) -> HostResult<Response> {
    let engine = daemon.engine.clone();
    let rewrap = async move {
        let engine::RewrapReport { master_key_id, rewrapped_count } = engine.tenants.rewrap_tenants().await?;
        Ok(RewrapReport { master_key_id: master_key_id.to_string(), rewrapped_count })
    };
    run_long_request(daemon, &headers, rewrap).await
}

/// Make this host's key store the cluster's, after a move of either bucket
///
/// Fails unless it has every key that the cluster has used. From then on, only this cluster can change it. With
/// `Accept: application/x-ndjson`, it has no timeout, and the last line has the result.
#[utoipa::path(post, path = "/v1/key-store/adopt", tag = "tenants", request_body = AdoptKeyStoreRequest,
    responses((status = OK, content((AdoptionReport = "application/json"), (Progress<AdoptionReport> = "application/x-ndjson"))),
        (status = "default", body = ApiError)))]
async fn adopt_key_store(
    State(daemon): State<Arc<Daemon>>,
    headers: HeaderMap,
    JsonBody(request): JsonBody<AdoptKeyStoreRequest>,
) -> HostResult<Response> {
    let engine = daemon.engine.clone();
    let adopt = async move {
        let engine::AdoptionReport { key_store, store } = engine.adopt_key_store(request.from.as_deref()).await?;
        tracing::info!(key_store, store, "adopted the key store");
        Ok(AdoptionReport { key_store, store })
    };
    run_long_request(daemon, &headers, adopt).await
}
