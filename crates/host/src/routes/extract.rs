//! Extractors whose rejections are typed errors, and forwarding to a disk's holder.

use std::convert::Infallible;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use wakedisk_api::{ApiError, Client, ErrorKind, FORWARDED_HEADER};
use wakedisk_engine::{DiskName, HolderInfo};

use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};
use crate::peers::describe_replaced_process;
use crate::placement::PROBE_TIMEOUT;

pub fn parse_name(text: &str) -> HostResult<DiskName> {
    text.parse::<DiskName>().map_err(|error| HostError::invalid_argument(error.to_string()))
}

/// The `{name}` segment of the path.
pub struct NamePath(pub DiskName);

impl<S: Send + Sync> FromRequestParts<S> for NamePath {
    type Rejection = HostError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HostResult<Self> {
        #[derive(Deserialize)]
        struct Segments {
            name: String,
        }
        parse_name(&PathSegments::<Segments>::from_request_parts(parts, state).await?.0.name).map(Self)
    }
}

/// All variable segments of the path.
pub struct PathSegments<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathSegments<T> {
    type Rejection = HostError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> HostResult<Self> {
        let segments = Path::from_request_parts(parts, state).await;
        Ok(Self(segments.map_err(|error| HostError::invalid_argument(error.body_text()))?.0))
    }
}

pub struct QueryParameters<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = HostError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> HostResult<Self> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(|error| HostError::invalid_argument(error.body_text()))?.0))
    }
}

/// A JSON body, whatever its content type. An empty body equals `{}`.
pub struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = HostError;

    async fn from_request(request: Request, state: &S) -> HostResult<Self> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| HostError::invalid_argument(error.body_text()))?;
        let value = axum::Json::from_bytes(if body.is_empty() { b"{}" } else { &body });
        Ok(Self(value.map_err(|error| HostError::invalid_argument(error.body_text()))?.0))
    }
}

/// Whether the request came from another host. Such a request is never forwarded again, so there are no loops.
#[derive(Clone, Copy)]
pub struct Origin {
    pub is_forwarded: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for Origin {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(Self { is_forwarded: parts.headers.contains_key(FORWARDED_HEADER) })
    }
}

impl Origin {
    /// Returns `local_result`, unless it says that another host holds the disk. Then `send_request` asks that host.
    pub async fn forward_to_holder<T, F: Future<Output = Result<T, ApiError>>>(
        self,
        daemon: &Daemon,
        local_result: HostResult<T>,
        send_request: impl FnOnce(Client) -> F,
    ) -> HostResult<T> {
        let (name, HolderInfo { host_name, api_url, log_id }) = match local_result {
            Err(HostError::HeldElsewhere { name, holder }) if !self.is_forwarded => (name, holder),
            Err(HostError::HeldElsewhere { holder, .. }) if holder.api_url == daemon.api_url => {
                return Err(describe_replaced_process(&holder.api_url).into());
            }
            result => return result,
        };
        let forwarding = async {
            send_request(daemon.get_forwarding_client(&api_url, log_id)?.with_probe_timeout(PROBE_TIMEOUT)).await
        };
        forwarding.await.map_err(|error| match error.kind {
            ErrorKind::HostUnreachable => {
                let hint = "`wake --force` takes it over";
                HostError::new(error.kind, format!("disk {name} is held by host {host_name}, but {error}; {hint}"))
            }
            ErrorKind::PeerRefused => {
                HostError::new(error.kind, format!("disk {name} is held by host {host_name}, but {error}"))
            }
            _ => error.into(),
        })
    }
}
