//! Tenants and their keys.

use std::fmt;

use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::client::encode_name;
use crate::{ApiError, Client};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TenantState {
    Enabled,
    /// Its disks sleep, and their data cannot be read until it is enabled.
    Disabled,
    /// Its keys are erased, and its name cannot be used again.
    Destroyed,
}

impl fmt::Display for TenantState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Enabled => "enabled",
            Self::Disabled => "disabled",
            Self::Destroyed => "destroyed",
        })
    }
}

/// Times are in seconds since the Unix epoch. No id reveals anything about a key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Tenant {
    pub name: String,
    pub id: String,
    pub state: TenantState,
    /// Other tenants may fork its disks.
    pub shared: bool,
    pub created_at: u64,
    pub disabled_at: Option<u64>,
    /// When a disabled tenant can be destroyed.
    pub destroyable_at: Option<u64>,
    /// Counts from 1, and rises with each rotation. It is 0 for a destroyed tenant.
    pub key_version: u32,
    /// The id of the master key that wraps its keys.
    pub master_key_id: Option<String>,
    /// On a backup target, the `id` of the source's tenant, whose state this one follows.
    pub source_id: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantCreation {
    #[serde(flatten)]
    pub tenant: Tenant,
    pub already_existed: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantPage {
    /// In order of name.
    pub tenants: Vec<Tenant>,
    /// The tenants whose records in the key store are missing or outdated, or fail verification.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreadable_names: Vec<String>,
    /// The `after` parameter of the next page, or null on the last page.
    pub next_after: Option<String>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TenantListQuery {
    /// The `next_after` of the previous page.
    pub after: Option<String>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTenantRequest {
    /// Lets other tenants fork its disks. Such a tenant can be neither disabled nor destroyed.
    #[serde(default)]
    pub shared: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DestroyTenantRequest {
    /// The tenant's `id`, so that a wrong name destroys nothing.
    pub id: String,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RewrapReport {
    /// The only master key that the key store needs from now on.
    pub master_key_id: String,
    /// The tenants that had another one.
    pub rewrapped_count: u64,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdoptKeyStoreRequest {
    /// The `--store` of the cluster that owns the key store, if that is another. It loses the right to change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AdoptionReport {
    /// The only copy of the key store that commands write from now on.
    pub key_store: String,
    /// The main bucket of the only cluster that may write it.
    pub store: String,
}

impl Client {
    fn build_tenant_request(&self, method: Method, name: &str, suffix: &str) -> Result<RequestBuilder, ApiError> {
        Ok(self.build_request(method, &format!("/v1/tenants/{}{suffix}", encode_name(name)?)))
    }

    /// Succeeds too if the tenant exists with the same `shared`.
    pub async fn create_tenant(&self, name: &str, shared: bool) -> Result<TenantCreation, ApiError> {
        self.send_request(self.build_tenant_request(Method::PUT, name, "")?.json(&CreateTenantRequest { shared })).await
    }

    pub async fn get_tenant(&self, name: &str) -> Result<Tenant, ApiError> {
        self.send_request(self.build_tenant_request(Method::GET, name, "")?).await
    }

    /// Returns all pages as one.
    pub async fn list_tenants(&self) -> Result<TenantPage, ApiError> {
        let mut all = TenantPage::default();
        loop {
            let query = TenantListQuery { after: all.next_after.take() };
            let page: TenantPage =
                self.send_request(self.build_request(Method::GET, "/v1/tenants").query(&query)).await?;
            all.tenants.extend(page.tenants);
            all.unreadable_names.extend(page.unreadable_names);
            let Some(next_after) = page.next_after else { return Ok(all) };
            all.next_after = Some(next_after);
        }
    }

    pub async fn rotate_tenant_key(&self, name: &str) -> Result<Tenant, ApiError> {
        self.send_request(self.build_tenant_request(Method::POST, name, "/rotate")?).await
    }

    pub async fn disable_tenant(&self, name: &str) -> Result<Tenant, ApiError> {
        self.send_request(self.build_tenant_request(Method::POST, name, "/disable")?).await
    }

    pub async fn enable_tenant(&self, name: &str) -> Result<Tenant, ApiError> {
        self.send_request(self.build_tenant_request(Method::POST, name, "/enable")?).await
    }

    pub async fn destroy_tenant(&self, name: &str, id: &str) -> Result<Tenant, ApiError> {
        let request = DestroyTenantRequest { id: id.to_owned() };
        self.send_request(self.build_tenant_request(Method::POST, name, "/destroy")?.json(&request)).await
    }

    pub async fn rewrap_tenants(&self) -> Result<RewrapReport, ApiError> {
        self.follow_lines(self.build_request(Method::POST, "/v1/master-key/rewrap"), drop).await
    }

    pub async fn adopt_key_store(&self, request: &AdoptKeyStoreRequest) -> Result<AdoptionReport, ApiError> {
        self.follow_lines(self.build_request(Method::POST, "/v1/key-store/adopt").json(request), drop).await
    }
}
