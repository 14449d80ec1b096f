//! Presents several stores as one. It holds no state, so each client machine runs its own, and an object's bytes
//! cross the network once.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};

use crate::control_client::CONTROL_PREFIX;
use crate::listing::{ListQuery, Listing};
use crate::request::{Operation, S3Request, parse_path, receive_body};
use crate::response::{Body, add_request_id, create_body, create_control_response};
use crate::shard::{SECONDARY_HEADER, SHARD_HEADER, Shard, get_shard_index};
use crate::{ControlClient, Counters};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// For each shard. A shard has the idle connections of all routers, and accepts none while those use up its descriptors.
const MAX_IDLE_CONNECTION_COUNT: usize = 64;

pub(crate) struct Router {
    shards: Vec<Authority>,
    client: Client<HttpConnector, Body>,
}

impl Router {
    pub fn new(shards: Vec<Authority>) -> Result<Self> {
        for (index, shard) in shards.iter().enumerate() {
            ensure!(!shards[..index].contains(shard), "--shards names {shard} twice");
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Ok(Self {
            shards,
            client: Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
                .build(connector),
        })
    }

    /// An error closes the connection without a response, as the shard did.
    pub async fn handle_request(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<Body>> {
        let (parts, body) = request.into_parts();
        let control_path = parts.uri.path().strip_prefix(CONTROL_PREFIX).map(str::to_owned);
        if control_path.is_none()
            && let Ok((_, key)) = parse_path(&parts.uri)
            && !key.is_empty()
        {
            let index = get_shard_index(&key, self.shards.len());
            return Ok(self.forward_request(index, parts, body.boxed_unsync()).await?.map(BodyExt::boxed_unsync));
        }
        let response = match (receive_body(body).await, control_path) {
            (Ok(body), Some(path)) => create_control_response(self.broadcast_control(&parts.method, &path, body).await),
            (body, _) => match body.and_then(|body| S3Request::parse(parts, body)) {
                Ok(request) => self.broadcast_request(&request).await?,
                Err(error) => error.into_response(),
            },
        };
        Ok(response.map(create_body))
    }

    /// Keeps the Host header, which the client's signature covers.
    async fn forward_request(&self, index: usize, mut parts: Parts, body: Body) -> Result<Response<Incoming>> {
        let address = &self.shards[index];
        let path = parts.uri.path_and_query().map_or("/", |path| path.as_str());
        parts.uri = format!("http://{address}{path}").parse()?;
        parts.headers.insert(SHARD_HEADER, Shard { index, count: self.shards.len() }.to_string().parse()?);
        let result = self.client.request(Request::from_parts(parts, body)).await;
        result.with_context(|| format!("shard {address} did not respond"))
    }

    /// Sends a bucket-level request to a random shard, which models its latency and faults, and then to the others.
    /// Modelling it on every shard would make its latency the maximum of many samples.
    async fn broadcast_request(&self, request: &S3Request) -> Result<Response<Bytes>> {
        let primary_index = rand::random_range(0..self.shards.len());
        let exchange = async |index| {
            let mut parts = request.parts.clone();
            if index != primary_index {
                parts.headers.insert(SECONDARY_HEADER, HeaderValue::from_static("1"));
            }
            let response = self.forward_request(index, parts, create_body(request.body.clone())).await?;
            let (parts, body) = response.into_parts();
            anyhow::Ok(Response::from_parts(parts, body.collect().await?.to_bytes()))
        };
        let primary = exchange(primary_index).await?;
        // An injected fault's response has no request id.
        if !primary.status().is_success() || !primary.headers().contains_key("x-amz-request-id") {
            return Ok(primary);
        }
        let secondary_indexes = (0..self.shards.len()).filter(|&index| index != primary_index);
        let mut secondaries = try_join_all(secondary_indexes.map(exchange)).await?;
        if let Some(index) = secondaries.iter().position(|response| !response.status().is_success()) {
            return Ok(secondaries.swap_remove(index));
        }
        let (Operation::ListObjects, Ok(query)) = (request.operation, ListQuery::parse(request)) else {
            return Ok(primary);
        };
        let mut listing = Listing::default();
        for response in secondaries.iter().chain([&primary]) {
            listing.merge(serde_json::from_slice(response.body())?);
        }
        Ok(add_request_id(listing.into_response(request, &query)))
    }

    /// Returns, for each shard, the part of a bulk insertion whose keys it owns.
    fn divide_objects(&self, body: &[u8]) -> Result<Vec<Bytes>> {
        let mut parts = vec![Vec::new(); self.shards.len()];
        for (key, body) in serde_json::from_slice::<Vec<(String, String)>>(body)? {
            parts[get_shard_index(&key, self.shards.len())].push((key, body));
        }
        parts.iter().map(|objects| Ok(serde_json::to_vec(objects)?.into())).collect()
    }

    /// Reaches every live shard, even if another one fails.
    async fn broadcast_control(&self, method: &Method, path: &str, body: Bytes) -> Result<Bytes> {
        let bodies = match method == Method::POST && path.ends_with("/objects") {
            true => self.divide_objects(&body)?,
            false => vec![body; self.shards.len()],
        };
        let clients: Vec<_> =
            self.shards.iter().map(|address| ControlClient::new(&format!("http://{address}"))).collect();
        let requests = clients.iter().zip(bodies).map(|(client, body)| client.send_request(method.clone(), path, body));
        let results = join_all(requests).await;
        let mut bodies = results.into_iter().collect::<Result<Vec<_>>>()?;
        if (method, path) != (&Method::GET, "counters") {
            return Ok(bodies.swap_remove(0));
        }
        let mut counters = Counters::default();
        for body in bodies {
            counters.merge(serde_json::from_slice(&body)?);
        }
        Ok(serde_json::to_vec(&counters)?.into())
    }
}
