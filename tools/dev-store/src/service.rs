//! Serves requests from a store, with modelled latency, throttling and faults.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};
use bytes::Bytes;
use futures::StreamExt;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::CONTENT_LENGTH;
use hyper::http::request::Parts;
use hyper::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wakedisk_store_model::{Link, RequestContext};

use crate::control_client::CONTROL_PREFIX;
use crate::control_client::Deletion;
use crate::error::S3Error;
use crate::fault::FaultTable;
use crate::operations::{Prepared, Store};
use crate::request::{Operation, S3Request, get_header, receive_body};
use crate::response::{Body, add_request_id, create_body, create_control_response};
use crate::settings::validate_fraction;
use crate::shard::{SECONDARY_HEADER, SHARD_HEADER, Shard};
use crate::throttle::{Demand, Throttle};
use crate::timer::sleep_until;
use crate::{
    CounterRow, Counters, Fault, FaultId, FaultKind, Latency, RequestKind, STATUS_NO_RESPONSE, Settings, Totals, proxy,
    signature, zonal,
};

const LATE_RESPONSE_THRESHOLD: Duration = Duration::from_millis(5);
/// A response body larger than this is sent in pieces, so that its real transfer overlaps its modelled transfer.
const MAX_UNPACED_BODY_SIZE: usize = 64 << 10;
const PACED_PIECE_SIZE: usize = 1 << 20;

pub(crate) struct Service {
    store: Store,
    settings: Mutex<Settings>,
    throttle: Mutex<Throttle>,
    faults: FaultTable,
    /// By access key id.
    clients: Mutex<HashMap<String, Arc<ClientState>>>,
    started_at: Instant,
    counters: Mutex<Counters>,
    /// Fixed by the first request. A request that assumes another role would miss objects, and is rejected.
    shard: OnceLock<Shard>,
}

struct ClientState {
    seed: u64,
    uplink: Link,
    downlink: Link,
}

/// An authenticated request that has been received completely.
struct Accepted {
    request: S3Request,
    client: String,
    /// Set if a router forwarded the request.
    shard: Option<Shard>,
    is_secondary: bool,
}

enum Outcome {
    Respond(Response<Bytes>),
    Disconnect,
    /// Disconnect once the token is cancelled.
    Stall(CancellationToken),
}

impl Service {
    pub fn new(store: Store, settings: Settings) -> Self {
        Self {
            store,
            settings: Mutex::new(settings),
            throttle: Mutex::default(),
            faults: FaultTable::default(),
            clients: Mutex::default(),
            started_at: Instant::now(),
            counters: Mutex::default(),
            shard: OnceLock::new(),
        }
    }

    /// An error closes the connection without a response.
    pub async fn handle_request(self: Arc<Self>, request: Request<Incoming>) -> anyhow::Result<Response<Body>> {
        let arrived_at = Instant::now();
        let (parts, body) = request.into_parts();
        let body = receive_body(body).await;
        if let (Some(path), Ok(body)) = (parts.uri.path().strip_prefix(CONTROL_PREFIX), &body) {
            return Ok(create_control_response(self.handle_control(&parts.method, path, body)).map(create_body));
        }
        if parts.uri.path() == proxy::PAGE_PATH {
            return Ok(proxy::create_web_page().map(create_body));
        }
        let accepted = match body.and_then(|body| self.accept_request(parts, body)) {
            Ok(accepted) => Arc::new(accepted),
            Err(error) => {
                let response = error.into_response();
                let totals = Totals { request_count: 1, ..Totals::default() };
                let status = response.status().as_u16();
                let row = CounterRow {
                    client: String::new(),
                    bucket: String::new(),
                    kind: RequestKind::Other,
                    status,
                    totals,
                };
                self.counters.lock().add_row(row);
                return Ok(response.map(create_body));
            }
        };

        let settings = if accepted.is_secondary { Settings::UNLIMITED } else { *self.settings.lock() };
        let (latency, client) =
            (settings.get_latency(&accepted.request.bucket), self.get_client_state(&accepted.client));
        let context = RequestContext {
            body_size: accepted.request.body.len(),
            client_seed: client.seed,
            start_time: arrived_at - self.started_at,
            is_cross_zone: zonal::is_cross_zone(&accepted.request.bucket),
        };
        let received_at = match settings.link_rate {
            Some(rate) => client.uplink.transfer_bytes(rate, context.body_size, arrived_at, sleep_until).await,
            None => arrived_at,
        };
        let duration = latency.draw_remaining_time(&context, received_at - arrived_at, &mut rand::rng());
        let effect_at = received_at + duration.mul_f64(rand::random());
        let respond_at = received_at + duration;
        // Its own task, because this future is dropped when the client disconnects.
        match tokio::spawn(self.clone().take_effect(accepted, effect_at)).await? {
            Outcome::Respond(response) => {
                let size = response.body().len();
                let Some(rate) = settings.link_rate.filter(|_| size > 0) else {
                    return Ok(self.pace_response(response, respond_at, latency).await);
                };
                sleep_until(respond_at).await;
                client.downlink.transfer_bytes(rate, size, respond_at, sleep_until).await;
                sleep_until(respond_at + latency.get_transfer_time(size)).await;
                Ok(response.map(create_body))
            }
            Outcome::Disconnect => {
                sleep_until(respond_at).await;
                bail!("injected disconnect")
            }
            Outcome::Stall(removal) => {
                removal.cancelled().await;
                bail!("injected network partition")
            }
        }
    }

    fn get_client_state(&self, access_key_id: &str) -> Arc<ClientState> {
        let create_state =
            || Arc::new(ClientState { seed: rand::random(), uplink: Link::default(), downlink: Link::default() });
        self.clients.lock().entry(access_key_id.to_owned()).or_insert_with(create_state).clone()
    }

    fn accept_request(&self, parts: Parts, body: Bytes) -> Result<Accepted, S3Error> {
        let reject = |message| S3Error::bad_request("InvalidRequest", message);
        let client = signature::authenticate(&parts)?.to_owned();
        let shard = get_header(&parts, SHARD_HEADER).map(str::parse).transpose().map_err(reject)?;
        let assumed = shard.unwrap_or(Shard::WHOLE);
        let actual = *self.shard.get_or_init(|| assumed);
        if assumed != actual {
            return Err(reject(format!(
                "this store is shard {actual}, not {assumed}: every client must use a router with the same --shards"
            )));
        }
        let is_secondary = parts.headers.contains_key(SECONDARY_HEADER);
        let request = S3Request::parse(parts, body)?;
        zonal::validate_session(request.get_header("x-amz-s3session-token"), &request.bucket, SystemTime::now())?;
        Ok(Accepted { request, client, shard, is_secondary })
    }

    async fn take_effect(self: Arc<Self>, accepted: Arc<Accepted>, effect_at: Instant) -> Outcome {
        let prepared = self.run_step(&accepted, |store, accepted| store.prepare(&accepted.request)).await;
        sleep_until(effect_at).await;

        let fail = |error: S3Error| Outcome::Respond(error.into_response());
        let create_injected_error = || S3Error::internal("injected fault");
        let outcome = match self.select_fault(&accepted) {
            None => Outcome::Respond(self.apply_request(&accepted, prepared).await),
            Some((FaultKind::InternalError, _)) => fail(create_injected_error()),
            Some((FaultKind::SlowDown, _)) => fail(S3Error::slow_down()),
            Some((FaultKind::Conflict, _)) => {
                fail(S3Error::new(StatusCode::CONFLICT, "ConditionalRequestConflict", "injected fault"))
            }
            Some((FaultKind::WebPage, _)) => Outcome::Respond(proxy::create_web_page()),
            Some((FaultKind::EmptySuccess, _)) => Outcome::Respond(proxy::create_empty_success()),
            Some((FaultKind::Redirect, _)) => Outcome::Respond(proxy::create_redirect()),
            Some((FaultKind::ForeignNotFound, _)) => Outcome::Respond(proxy::create_foreign_not_found()),
            Some((FaultKind::CorruptBody, _)) => {
                Outcome::Respond(proxy::corrupt_body(self.apply_request(&accepted, prepared).await))
            }
            Some((FaultKind::Disconnect, _)) => Outcome::Disconnect,
            Some((FaultKind::DropRequest, removal)) => Outcome::Stall(removal),
            Some((FaultKind::ErrorAfterApply, _)) => {
                self.apply_request(&accepted, prepared).await;
                fail(create_injected_error())
            }
            Some((FaultKind::LostResponse, _)) => {
                self.apply_request(&accepted, prepared).await;
                Outcome::Disconnect
            }
            Some((FaultKind::DropResponse, removal)) => {
                self.apply_request(&accepted, prepared).await;
                Outcome::Stall(removal)
            }
            Some((FaultKind::DelayedApply { delay_ms }, _)) => {
                let (service, accepted) = (self.clone(), accepted.clone());
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                    service.apply_request(&accepted, prepared).await;
                });
                Outcome::Disconnect
            }
        };
        if !accepted.is_secondary {
            self.count_request(&accepted, &outcome);
        }
        outcome
    }

    fn select_fault(&self, accepted: &Accepted) -> Option<(FaultKind, CancellationToken)> {
        const RANDOM_ERRORS: [FaultKind; 3] =
            [FaultKind::SlowDown, FaultKind::InternalError, FaultKind::ErrorAfterApply];
        if accepted.is_secondary {
            return None;
        }
        let partition_count = self.settings.lock().partition_count;
        self.faults.select_fault(&accepted.client, &accepted.request, partition_count).or_else(|| {
            let error_rate = self.settings.lock().error_rate;
            rand::random_bool(error_rate)
                .then(|| (RANDOM_ERRORS[rand::random_range(0..RANDOM_ERRORS.len())], CancellationToken::new()))
        })
    }

    async fn apply_request(
        self: &Arc<Self>,
        accepted: &Arc<Accepted>,
        prepared: Result<Prepared, S3Error>,
    ) -> Response<Bytes> {
        if !self.admit_request(accepted) {
            return S3Error::slow_down().into_response();
        }
        let step = |store: &Store, accepted: &Accepted| store.apply(&accepted.request, prepared?, accepted.shard);
        add_request_id(self.run_step(accepted, step).await.unwrap_or_else(S3Error::into_response))
    }

    fn admit_request(&self, accepted: &Accepted) -> bool {
        let (request, shard) = (&accepted.request, accepted.shard.unwrap_or(Shard::WHOLE));
        if zonal::is_zonal_bucket(&request.bucket) {
            return true;
        }
        // Every shard receives a whole bulk delete, and charges only its own keys.
        let keys = request.get_keys().iter().map(String::as_str).filter(|key| match request.operation {
            Operation::DeleteObjects => shard.owns_key(key),
            _ => !accepted.is_secondary,
        });
        let settings = *self.settings.lock();
        let demand = Demand::new(keys, request.is_write(), &settings, shard.count);
        self.throttle.lock().take_tokens(&demand, accepted.is_secondary, Instant::now())
    }

    async fn run_step<T: Send + 'static>(
        self: &Arc<Self>,
        accepted: &Arc<Accepted>,
        step: impl FnOnce(&Store, &Accepted) -> Result<T, S3Error> + Send + 'static,
    ) -> Result<T, S3Error> {
        if !self.store.may_block(&accepted.request) {
            return step(&self.store, accepted);
        }
        let (service, accepted) = (self.clone(), accepted.clone());
        let result = tokio::task::spawn_blocking(move || step(&service.store, &accepted)).await;
        result.map_err(|error| S3Error::internal(error.to_string()))?
    }

    fn count_request(&self, accepted: &Accepted, outcome: &Outcome) {
        let (status, sent_bytes) = match outcome {
            Outcome::Respond(response) if accepted.request.parts.method == Method::HEAD => {
                (response.status().as_u16(), 0)
            }
            Outcome::Respond(response) => (response.status().as_u16(), response.body().len() as u64),
            Outcome::Disconnect | Outcome::Stall(_) => (STATUS_NO_RESPONSE, 0),
        };
        let request = &accepted.request;
        let (key_count, received_bytes) = (request.get_keys().len() as u64, request.body.len() as u64);
        let totals = Totals { request_count: 1, key_count, received_bytes, sent_bytes };
        let row = CounterRow {
            client: accepted.client.clone(),
            bucket: request.bucket.clone(),
            kind: request.get_kind(),
            status,
            totals,
        };
        let mut counters = self.counters.lock();
        if row.kind == RequestKind::Put {
            counters.add_upload(request.get_key(), received_bytes);
        }
        counters.add_row(row);
    }

    /// Delivers the last byte of `response` at `respond_at` plus the transfer time of its body.
    async fn pace_response(
        &self,
        mut response: Response<Bytes>,
        respond_at: Instant,
        latency: Latency,
    ) -> Response<Body> {
        if latency == Latency::Zero {
            return response.map(create_body);
        }
        let size = response.body().len();
        let is_paced = size > MAX_UNPACED_BODY_SIZE;
        let start_at = if is_paced { respond_at } else { respond_at + latency.get_transfer_time(size) };
        sleep_until(start_at).await;
        if start_at.elapsed() > LATE_RESPONSE_THRESHOLD {
            self.counters.lock().late_response_count += 1;
        }
        if !is_paced {
            return response.map(create_body);
        }
        response.headers_mut().insert(CONTENT_LENGTH, size.into());
        response.map(|body| {
            // Each piece leaves when its modelled transfer starts, and the last byte when the whole transfer ends.
            let last = size - 1;
            let ranges =
                (0..last).step_by(PACED_PIECE_SIZE).map(move |start| start..last.min(start + PACED_PIECE_SIZE));
            let frames = futures::stream::iter(ranges.chain(std::iter::once(last..size))).then(move |range| {
                let send_at = respond_at + latency.get_transfer_time(range.start);
                let frame = Frame::data(body.slice(range));
                async move {
                    sleep_until(send_at).await;
                    Ok(frame)
                }
            });
            StreamBody::new(frames).boxed_unsync()
        })
    }

    fn handle_control(&self, method: &Method, path: &str, body: &[u8]) -> anyhow::Result<Bytes> {
        let parse_fault_id =
            |text: &str| text.parse().map(FaultId).with_context(|| format!("fault id {text:?} is not a number"));
        match (method, path.split('/').collect::<Vec<_>>().as_slice()) {
            (&Method::GET, ["settings"]) => return Ok(serde_json::to_vec(&*self.settings.lock())?.into()),
            (&Method::PUT, ["settings"]) => {
                let settings: Settings = serde_json::from_slice(body)?;
                settings.validate()?;
                *self.settings.lock() = settings;
                *self.throttle.lock() = Throttle::default();
            }
            (&Method::PUT, ["faults", id]) => {
                let fault: Fault = serde_json::from_slice(body)?;
                fault.validate()?;
                self.faults.insert(parse_fault_id(id)?, fault);
            }
            (&Method::DELETE, ["faults", id]) => self.faults.remove(parse_fault_id(id)?),
            (&Method::DELETE, ["faults"]) => self.faults.clear(),
            (&Method::DELETE, ["buckets", name, "objects"]) => {
                let deletion: Deletion =
                    if body.is_empty() { Deletion::default() } else { serde_json::from_slice(body)? };
                validate_fraction(deletion.probability.unwrap_or(1.0))?;
                self.store.delete_objects(name, &deletion)?;
            }
            (&Method::POST, ["buckets", name, "objects"]) => {
                self.store.insert_objects(name, serde_json::from_slice(body)?)?
            }
            (&Method::POST, ["buckets", name, "exchange", other_name]) => {
                self.store.exchange_buckets(name, other_name)?
            }
            (&Method::POST, ["buckets", name, "copy", target_name]) => self.store.copy_bucket(name, target_name)?,
            (&Method::POST, ["buckets", name, "copy-for", client]) => {
                self.store.copy_bucket_for_client(name, client)?
            }
            (&Method::GET, ["counters"]) => {
                let mut counters = self.counters.lock().clone();
                (counters.object_count, counters.stored_bytes) = self.store.get_usage();
                return Ok(serde_json::to_vec(&counters)?.into());
            }
            (&Method::DELETE, ["counters"]) => *self.counters.lock() = Counters::default(),
            _ => bail!("{method} {CONTROL_PREFIX}{path} is not a control request"),
        }
        Ok(Bytes::new())
    }
}
