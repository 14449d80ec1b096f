//! What restricts the current API request besides its deadline. It must also hold on a host to which the request is
//! forwarded, although that host sees only this host's token.

use std::sync::Arc;

use axum::http::{HeaderMap, HeaderValue};
use wakedisk_api::{CAPPED_LIMITS_HEADER, Client, Limits, TENANT_SCOPE_HEADER, VERSION_HEADER};
use wakedisk_engine::{RequestScope, TenantScope};

use crate::auth::tokens::Principal;
use crate::error::{HostError, HostResult};

tokio::task_local! {
    static CURRENT_RESTRICTIONS: Restrictions;
}

#[derive(Clone, Default)]
pub struct Restrictions {
    version: Option<String>,
    /// The default rate limits of the disk's holder are a ceiling.
    are_limits_capped: bool,
    tenant: Option<Arc<TenantScope>>,
    /// That of a `prefix=` token. It is not forwarded.
    name_prefix: Option<Arc<str>>,
}

fn parse_tenant_scope(header: &HeaderValue) -> HostResult<TenantScope> {
    let parse_header = || {
        let (tenant, name_prefix) = header.to_str().ok()?.split_once(' ')?;
        Some(TenantScope { tenant: tenant.parse().ok()?, name_prefix: name_prefix.to_owned() })
    };
    parse_header().ok_or_else(|| HostError::invalid_argument(format!("{TENANT_SCOPE_HEADER} is not `TENANT PREFIX`")))
}

impl Restrictions {
    pub fn new(headers: &HeaderMap, principal: Option<&Principal>) -> HostResult<Self> {
        let forwarded_tenant = headers.get(TENANT_SCOPE_HEADER).map(parse_tenant_scope).transpose()?;
        Ok(Self {
            tenant: principal.and_then(Principal::get_tenant_scope).or(forwarded_tenant).map(Arc::new),
            name_prefix: match principal {
                Some(Principal::Disks { prefix, .. }) => Some(prefix.as_str().into()),
                _ => None,
            },
            version: headers.get(VERSION_HEADER).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned()),
            are_limits_capped: matches!(principal, Some(Principal::Disks { .. }))
                || headers.contains_key(CAPPED_LIMITS_HEADER),
        })
    }

    pub fn get_current() -> Self {
        CURRENT_RESTRICTIONS.try_with(Self::clone).unwrap_or_default()
    }

    /// Returns the name under which the request takes turns with others on an overloaded host.
    pub fn get_owner(&self) -> Arc<str> {
        let tenant_name = self.tenant.as_ref().map(|scope| scope.tenant.as_str().into());
        tenant_name.or_else(|| self.name_prefix.clone()).unwrap_or_default()
    }

    pub fn version(&self) -> Option<&str> {
        self.version.as_deref()
    }

    pub async fn run_request<T>(self, request: impl Future<Output = T>) -> T {
        RequestScope::run_for_tenant(self.tenant.clone(), CURRENT_RESTRICTIONS.scope(self, request)).await
    }

    pub fn restrict_client(&self, client: Client) -> Client {
        let client = if self.are_limits_capped { client.with_capped_limits() } else { client };
        let client = match &self.tenant {
            Some(scope) => client.with_tenant_scope(scope.tenant.as_str(), &scope.name_prefix),
            None => client,
        };
        if let Some(version) = &self.version { client.with_version(version) } else { client }
    }

    /// Returns the highest limits that the request may set on a host whose defaults are `default_limits`.
    pub fn get_limit_ceiling(&self, default_limits: Limits) -> Limits {
        if self.are_limits_capped { default_limits } else { Limits::default() }
    }
}
