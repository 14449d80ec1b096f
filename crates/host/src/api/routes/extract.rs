//! Extractors whose rejections are typed errors, and forwarding to a disk's holder.

use std::convert::Infallible;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use wakedisk_api::{ApiError, Client, ErrorKind, FORWARDED_HEADER};
use wakedisk_engine::{DiskId, DiskName, HolderInfo, TenantName, is_replica_name};

use crate::cluster::peers::PROBE_TIMEOUT;
use crate::daemon::Daemon;
use crate::error::{HostError, HostResult};

pub fn parse_disk_id(text: String) -> HostResult<DiskId> {
    text.parse()
        .map_err(|_| HostError::invalid_argument(format!("invalid id {text:?}: expected the id of a deleted disk")))
}

pub fn parse_name(text: &str) -> HostResult<DiskName> {
    text.parse::<DiskName>().map_err(|error| HostError::invalid_argument(error.to_string()))
}

/// Like [`parse_name`], for a disk that is to be created.
pub fn parse_new_name(text: &str) -> HostResult<DiskName> {
    /// Each suffix, and the store that omits directories with it from listings. A disk can be copied to any store.
    const RESERVED_SUFFIXES: [(&str, &str); 2] = [("__XLDIR__", "MinIO"), (".versions", "SeaweedFS")];
    let name = parse_name(text)?;
    if let Some((suffix, store)) = RESERVED_SUFFIXES.iter().find(|(suffix, _)| text.ends_with(suffix)) {
        let message = format!("invalid name {text:?}: {store} does not list names that end in {suffix}");
        return Err(HostError::invalid_argument(message));
    }
    if is_replica_name(text) {
        return Err(HostError::invalid_argument(format!(
            "invalid name {text:?}: it is reserved for a backup's replica"
        )));
    }
    Ok(name)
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

/// A `T` whose input has no unknown field at any depth, whatever the attributes of `T`.
struct WithoutUnknownFields<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for WithoutUnknownFields<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut unknown_field = None;
        let value = serde_ignored::deserialize(deserializer, |path| unknown_field = Some(path.to_string()))?;
        unknown_field.map_or(Ok(Self(value)), |field| Err(D::Error::custom(format!("unknown field `{field}`"))))
    }
}

/// A JSON object without unknown fields, whatever its content type. An empty body equals `{}`.
pub struct JsonBody<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = HostError;

    async fn from_request(request: Request, state: &S) -> HostResult<Self> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| HostError::invalid_argument(error.body_text()))?;
        let text: &[u8] = match body.trim_ascii().first() {
            None => b"{}",
            Some(b'{') => &body,
            // Serde would assign the items of an array to the fields.
            Some(_) => return Err(HostError::invalid_argument("the body is not a JSON object")),
        };
        let value = axum::Json::from_bytes(text).map_err(|error| HostError::invalid_argument(error.body_text()));
        value.map(|axum::Json(WithoutUnknownFields(value))| Self(value))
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
                return Err(ApiError::from_replaced_process(&holder.api_url).into());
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
            ErrorKind::HeldElsewhere => HostError::HolderChanged(error),
            _ => error.into(),
        })
    }
}

pub fn parse_tenant(name: Option<&str>) -> HostResult<Option<TenantName>> {
    name.map(str::parse).transpose().map_err(|error| HostError::invalid_argument(format!("tenant: {error}")))
}
