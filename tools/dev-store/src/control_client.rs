//! The client of the control endpoint.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::{Deserialize, Serialize};

use crate::operations::parse_bucket_name;
use crate::{Counters, Fault, FaultId, Settings};

/// No bucket name starts with an underscore.
pub(crate) const CONTROL_PREFIX: &str = "/_control/";
const CONTROL_TIMEOUT: Duration = Duration::from_secs(30);

/// Selects the objects that a bucket loses. The default selects all.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deletion {
    /// The probability for each object; 1 if `None`.
    pub probability: Option<f64>,
    /// Spares the keys that contain this substring.
    pub unless_key_contains: Option<String>,
}

impl Deletion {
    pub(crate) fn selects_key(&self, key: &str) -> bool {
        self.unless_key_contains.as_ref().is_none_or(|substring| !key.contains(substring))
            && self.probability.is_none_or(rand::random_bool)
    }
}

/// Controls one store, or every shard behind a router. Faults and latency do not apply to its requests.
#[derive(Debug, Clone)]
pub struct ControlClient {
    endpoint: String,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl ControlClient {
    /// `endpoint` is the S3 endpoint, such as `http://127.0.0.1:9000`.
    pub fn new(endpoint: &str) -> Self {
        let client = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Self { endpoint: endpoint.trim_end_matches('/').to_owned(), client }
    }

    pub async fn get_settings(&self) -> Result<Settings> {
        Ok(serde_json::from_slice(&self.send_request(Method::GET, "settings", Bytes::new()).await?)?)
    }

    pub async fn set_settings(&self, settings: &Settings) -> Result<()> {
        self.send_request(Method::PUT, "settings", serde_json::to_vec(settings)?.into()).await.map(drop)
    }

    /// Injects `fault` until it is removed. If several faults match a request, the oldest applies.
    pub async fn add_fault(&self, fault: &Fault) -> Result<FaultId> {
        let id = FaultId(rand::random());
        self.send_request(Method::PUT, &format!("faults/{}", id.0), serde_json::to_vec(fault)?.into()).await?;
        Ok(id)
    }

    pub async fn remove_fault(&self, id: FaultId) -> Result<()> {
        self.send_request(Method::DELETE, &format!("faults/{}", id.0), Bytes::new()).await.map(drop)
    }

    pub async fn clear_faults(&self) -> Result<()> {
        self.send_request(Method::DELETE, "faults", Bytes::new()).await.map(drop)
    }

    /// Deletes every object of `bucket`, as the loss of its zone would.
    pub async fn empty_bucket(&self, bucket: &str) -> Result<()> {
        self.delete_objects(bucket, &Deletion::default()).await
    }

    pub async fn delete_objects(&self, bucket: &str, deletion: &Deletion) -> Result<()> {
        let path = format!("buckets/{}/objects", parse_bucket_name(bucket).map_err(anyhow::Error::msg)?);
        self.send_request(Method::DELETE, &path, serde_json::to_vec(deletion)?.into()).await.map(drop)
    }

    /// Creates or replaces `objects`, without latency, limits or faults.
    pub async fn insert_objects(&self, bucket: &str, objects: &[(String, Bytes)]) -> Result<()> {
        let path = format!("buckets/{}/objects", parse_bucket_name(bucket).map_err(anyhow::Error::msg)?);
        let objects = Vec::from_iter(objects.iter().map(|(key, body)| (key, hex::encode(body))));
        self.send_request(Method::POST, &path, serde_json::to_vec(&objects)?.into()).await.map(drop)
    }

    /// Makes each bucket answer under the other's name, until the store restarts.
    pub async fn exchange_buckets(&self, bucket: &str, other: &str) -> Result<()> {
        let [bucket, other] = [bucket, other].map(|name| parse_bucket_name(name).map_err(anyhow::Error::msg));
        self.send_request(Method::POST, &format!("buckets/{}/exchange/{}", bucket?, other?), Bytes::new())
            .await
            .map(drop)
    }

    /// Creates or replaces `target` with the current objects of `bucket`. The store must be in memory.
    pub async fn copy_bucket(&self, bucket: &str, target: &str) -> Result<()> {
        self.send_request(Method::POST, &format!("buckets/{bucket}/copy/{target}"), Bytes::new()).await.map(drop)
    }

    /// Gives the access key id `client` its own copy of `bucket` under the same name. The store must be in memory.
    pub async fn copy_bucket_for_client(&self, bucket: &str, client: &str) -> Result<()> {
        self.send_request(Method::POST, &format!("buckets/{bucket}/copy-for/{client}"), Bytes::new()).await.map(drop)
    }

    pub async fn get_counters(&self) -> Result<Counters> {
        Ok(serde_json::from_slice(&self.send_request(Method::GET, "counters", Bytes::new()).await?)?)
    }

    pub async fn reset_counters(&self) -> Result<()> {
        self.send_request(Method::DELETE, "counters", Bytes::new()).await.map(drop)
    }

    pub(crate) async fn send_request(&self, method: Method, path: &str, body: Bytes) -> Result<Bytes> {
        let url = format!("{}{CONTROL_PREFIX}{path}", self.endpoint);
        let exchange = async {
            let request = Request::builder().method(&method).uri(&url).body(Full::new(body))?;
            let (parts, body) = self.client.request(request).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            ensure!(parts.status.is_success(), "{}: {}", parts.status, String::from_utf8_lossy(&body).trim());
            Ok(body)
        };
        let result = tokio::time::timeout(CONTROL_TIMEOUT, exchange).await.unwrap_or_else(|error| Err(error.into()));
        result.with_context(|| format!("{method} {url} failed"))
    }
}
