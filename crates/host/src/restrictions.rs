//! What restricts the current API request besides its deadline. It must also hold on a host to which the request is
//! forwarded, although that host sees only this host's token.

use std::num::NonZeroU64;

use axum::http::HeaderMap;
use wakedisk_api::{CAPPED_LIMITS_HEADER, Client, Limits, VERSION_HEADER};

use crate::tokens::Principal;

tokio::task_local! {
    static CURRENT_RESTRICTIONS: Restrictions;
}

#[derive(Clone, Default)]
pub struct Restrictions {
    version: Option<String>,
    /// The default rate limits of the disk's holder are a ceiling.
    are_limits_capped: bool,
}

impl Restrictions {
    pub fn new(headers: &HeaderMap, principal: Option<&Principal>) -> Self {
        Self {
            version: headers.get(VERSION_HEADER).map(|value| String::from_utf8_lossy(value.as_bytes()).into_owned()),
            are_limits_capped: matches!(principal, Some(Principal::Disks { .. }))
                || headers.contains_key(CAPPED_LIMITS_HEADER),
        }
    }

    pub fn get_current() -> Self {
        CURRENT_RESTRICTIONS.try_with(Self::clone).unwrap_or_default()
    }

    pub fn version(&self) -> Option<&str> {
        self.version.as_deref()
    }

    pub async fn run_request<T>(self, request: impl Future<Output = T>) -> T {
        CURRENT_RESTRICTIONS.scope(self, request).await
    }

    pub fn restrict_client(&self, client: Client) -> Client {
        let client = if self.are_limits_capped { client.with_capped_limits() } else { client };
        if let Some(version) = &self.version { client.with_version(version) } else { client }
    }

    /// Returns the highest limits that the request may set on a host whose defaults are `default_limits`.
    pub fn get_limit_ceiling(&self, default_limits: Limits) -> Limits {
        if self.are_limits_capped { default_limits } else { Limits::default() }
    }
}

/// Lowers each limit that `limits` has to that in `ceiling`.
pub fn cap_limits(limits: Limits, ceiling: Limits) -> Limits {
    let cap = |limit: Option<NonZeroU64>, maximum: Option<_>| Some(limit?.min(maximum.unwrap_or(NonZeroU64::MAX)));
    Limits { iops: cap(limits.iops, ceiling.iops), bandwidth: cap(limits.bandwidth, ceiling.bandwidth) }
}
