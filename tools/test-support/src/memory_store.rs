//! An in-memory object store behind a faulty network.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use az::StrictAs;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;
use wakedisk_store::{
    Backend, ETag, ListPage, ListedObject, MAX_KEYS_PER_REQUEST, Method, Object, PutCondition, StoreError,
};

use crate::{Network, NetworkProfile, Random};

/// The longest that [`FaultRates`] delays a request, a response or a duplicate.
pub const MAX_DELAY_MILLISECONDS: u64 = 30_000;

#[derive(Debug, Clone, Copy)]
pub struct Request<'a> {
    pub method: Method,
    /// The prefix of a listing, or the first key of a bulk delete.
    pub key: &'a str,
    pub is_conditional: bool,
    /// The start of the range of a GET, or else zero.
    pub offset: u64,
    /// The size of the body of a PUT, or else zero.
    pub body_size: usize,
}

/// What happens to one request.
#[derive(Debug, Clone)]
pub enum Fault {
    /// The request fails without effect.
    Refuse(StoreError),
    /// The request has no effect and no response.
    LoseRequest,
    /// The request takes effect and has no response.
    LoseResponse,
    /// The request fails at once, and takes effect after the delay.
    FailThenApply(Duration),
    DelayRequest(Duration),
    DelayResponse(Duration),
    /// The request is answered normally, and takes effect again after the delay.
    Duplicate(Duration),
    /// The request takes effect twice, and the second outcome is the response.
    AnswerDuplicate,
    /// The request takes effect once the token is cancelled.
    Hold(CancellationToken),
    /// The request reaches this store instead.
    Misroute(MemoryStore),
}

/// The probability of each kind of fault per request.
#[derive(Debug, Clone, Copy, Default)]
pub struct FaultRates {
    pub unavailable: f64,
    pub throttled: f64,
    /// A 409 for a conditional write whose condition may be true.
    pub conflict: f64,
    pub lost_request: f64,
    pub lost_response: f64,
    pub failed_but_applied: f64,
    pub delayed: f64,
    pub duplicate: f64,
}

impl FaultRates {
    fn draw_fault(&self, random: &Random, request: &Request<'_>) -> Option<Fault> {
        let draw_delay = || random.draw_duration(1..MAX_DELAY_MILLISECONDS);
        Some(if random.draw_bool(self.unavailable) {
            Fault::Refuse(StoreError::Unavailable("injected 500".to_owned()))
        } else if random.draw_bool(self.throttled) {
            Fault::Refuse(StoreError::Throttled)
        } else if request.is_conditional && random.draw_bool(self.conflict) {
            Fault::Refuse(StoreError::PreconditionFailed)
        } else if random.draw_bool(self.lost_request) {
            Fault::LoseRequest
        } else if random.draw_bool(self.lost_response) {
            Fault::LoseResponse
        } else if random.draw_bool(self.failed_but_applied) {
            Fault::FailThenApply(draw_delay())
        } else if random.draw_bool(self.delayed) {
            random.choose(&[Fault::DelayRequest(draw_delay()), Fault::DelayResponse(draw_delay())])
        } else if random.draw_bool(self.duplicate) {
            random.choose(&[Fault::Duplicate(draw_delay()), Fault::AnswerDuplicate])
        } else {
            return None;
        })
    }
}

type Objects = BTreeMap<String, Object>;
type Interceptor = Box<dyn FnMut(&Request<'_>) -> Option<Fault> + Send>;
type Observer = Box<dyn FnMut(&str, Option<&Bytes>, Option<&Bytes>) + Send>;

/// A strongly consistent bucket. Clones refer to the same objects.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Bucket>>);

impl std::fmt::Debug for MemoryStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("MemoryStore").finish_non_exhaustive()
    }
}

#[derive(Default)]
struct Bucket {
    objects: Objects,
    observer: Option<Observer>,
    /// Counts the uploads if each gets its own ETag.
    upload_count: Option<u64>,
    accepts_swap_of_absent_key: bool,
    is_versioned: bool,
}

impl Bucket {
    fn replace_object(&mut self, key: &str, object: Option<Object>) {
        if let Some(observer) = &mut self.observer {
            observer(key, self.objects.get(key).map(|old| &old.bytes), object.as_ref().map(|new| &new.bytes));
        }
        match object {
            Some(object) => self.objects.insert(key.to_owned(), object),
            None => self.objects.remove(key),
        };
    }
}

/// A CRC would not do as the ETag: it is the same for all equally long objects that end in their own CRC.
fn create_object(bytes: Bytes) -> Object {
    Object { etag: ETag(format!("{:016x}-{}", FxBuildHasher.hash_one(&bytes), bytes.len())), bytes }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::default()
    }

    /// Like a zonal bucket, the store gives equal bodies different ETags.
    pub fn with_unique_etags() -> Self {
        Self(Arc::new(Mutex::new(Bucket { upload_count: Some(0), ..Bucket::default() })))
    }

    /// Like MinIO of January 2025, the store then ignores `If-Match` for an absent key.
    pub fn accept_swaps_of_absent_keys(&self) {
        self.0.lock().accepts_swap_of_absent_key = true;
    }

    /// Makes the bucket report that it keeps previous versions.
    pub fn enable_versioning(&self) {
        self.0.lock().is_versioned = true;
    }

    /// Returns a client with a latency of 20 to 200 ms and no faults.
    pub fn connect(&self, seed: u64) -> Arc<Connection> {
        let settings =
            Settings { latency_milliseconds: 20..200, profile: None, rates: FaultRates::default(), interceptor: None };
        Arc::new(Connection {
            store: self.clone(),
            random: Random::new(seed),
            network: Network::new(seed),
            settings: Mutex::new(settings),
            fault_history: Mutex::default(),
        })
    }

    /// Returns an independent store with the objects that exist now.
    pub fn copy(&self) -> Self {
        let bucket = self.0.lock();
        Self(Arc::new(Mutex::new(Bucket {
            is_versioned: false,
            objects: bucket.objects.clone(),
            observer: None,
            upload_count: bucket.upload_count,
            accepts_swap_of_absent_key: bucket.accepts_swap_of_absent_key,
        })))
    }

    /// Exchanges the objects of two stores, as if each had moved to the other's address.
    pub fn exchange_objects(&self, other: &Self) {
        let (mut bucket, mut other) = (self.0.lock(), other.0.lock());
        std::mem::swap(&mut bucket.objects, &mut other.objects);
        let upload_count = bucket.upload_count.max(other.upload_count);
        (bucket.upload_count, other.upload_count) = (upload_count, upload_count);
    }

    pub fn list_keys(&self, prefix: &str) -> Vec<String> {
        self.0.lock().objects.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.0.lock().objects.get(key).map(|object| object.bytes.clone())
    }

    /// Overwrites or, with `None`, deletes an object directly.
    pub fn set_object(&self, key: &str, bytes: Option<Bytes>) {
        self.0.lock().replace_object(key, bytes.map(create_object));
    }

    /// Calls `observer` with the key, the old body and the new body of every change. It must not use the store.
    pub fn set_observer(&self, observer: impl FnMut(&str, Option<&Bytes>, Option<&Bytes>) + Send + 'static) {
        self.0.lock().observer = Some(Box::new(observer));
    }
}

/// One host's network path to a [`MemoryStore`].
pub struct Connection {
    store: MemoryStore,
    random: Random,
    network: Network,
    settings: Mutex<Settings>,
    fault_history: Mutex<FaultHistory>,
}

/// The requests that a fault has failed or delayed.
#[derive(Default)]
struct FaultHistory {
    in_flight_count: usize,
    last_ended_at: Option<Instant>,
}

/// Counts one request in `FaultHistory::in_flight_count` until it is answered or cancelled.
struct FaultedRequest<'a>(&'a Mutex<FaultHistory>);

impl<'a> FaultedRequest<'a> {
    fn new(history: &'a Mutex<FaultHistory>) -> Self {
        history.lock().in_flight_count += 1;
        Self(history)
    }
}

impl Drop for FaultedRequest<'_> {
    fn drop(&mut self) {
        let mut history = self.0.lock();
        history.in_flight_count -= 1;
        history.last_ended_at = Some(Instant::now());
    }
}

struct Settings {
    latency_milliseconds: Range<u64>,
    profile: Option<NetworkProfile>,
    rates: FaultRates,
    interceptor: Option<Interceptor>,
}

impl Connection {
    pub fn set_latency(&self, milliseconds: Range<u64>) {
        self.settings.lock().latency_milliseconds = milliseconds;
    }

    /// Takes precedence over `set_latency`.
    pub fn set_profile(&self, profile: NetworkProfile) {
        self.settings.lock().profile = Some(profile);
    }

    pub fn set_fault_rates(&self, rates: FaultRates) {
        self.settings.lock().rates = rates;
    }

    /// Calls `interceptor` as each request is sent. A fault that it returns takes precedence over the fault rates.
    pub fn set_interceptor(&self, interceptor: impl FnMut(&Request<'_>) -> Option<Fault> + Send + 'static) {
        self.settings.lock().interceptor = Some(Box::new(interceptor));
    }

    pub fn clear_interceptor(&self) {
        self.settings.lock().interceptor = None;
    }

    /// Returns whether a request that a fault failed or delayed was in flight at `start_time` or later.
    pub fn has_fault_since(&self, start_time: Instant) -> bool {
        let history = self.fault_history.lock();
        history.in_flight_count > 0 || history.last_ended_at >= Some(start_time)
    }

    /// Runs `apply` in a task of its own, so that a request takes effect even if its sender gives up or crashes.
    async fn send_request<T: Send + 'static>(
        &self,
        request: Request<'_>,
        body_size: usize,
        apply: impl Fn(&mut Bucket) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let (milliseconds, profile, fault) = {
            let mut settings = self.settings.lock();
            let fault = settings.interceptor.as_mut().and_then(|interceptor| interceptor(&request));
            let fault = fault.or_else(|| settings.rates.draw_fault(&self.random, &request));
            (self.random.draw(settings.latency_milliseconds.clone()), settings.profile, fault)
        };
        let is_faulted = !matches!(fault, None | Some(Fault::Duplicate(_)));
        let _faulted_request = is_faulted.then(|| FaultedRequest::new(&self.fault_history));
        let latency = match profile {
            // Rounded to the nearest millisecond, because the timer would always round up.
            Some(profile) => {
                (self.network.send_body(profile, body_size, &self.random).await.as_secs_f64() * 1e3).round().strict_as()
            }
            None => milliseconds,
        };
        tracing::trace!(method = ?request.method, key = request.key, latency, ?fault, "request sent");
        let mut request_delay = Duration::from_millis(self.random.draw(0..=latency));
        let mut response_delay = Duration::from_millis(latency) - request_delay;
        match &fault {
            Some(Fault::Refuse(error)) => {
                sleep(Duration::from_millis(latency)).await;
                return Err(error.clone());
            }
            Some(Fault::LoseRequest) => return std::future::pending().await,
            Some(Fault::DelayRequest(delay) | Fault::FailThenApply(delay)) => request_delay += *delay,
            Some(Fault::DelayResponse(delay)) => response_delay += *delay,
            _ => {}
        }
        let (sender, receiver) = oneshot::channel();
        let store = if let Some(Fault::Misroute(other)) = &fault { other } else { &self.store };
        let (store, server_fault) = (store.clone(), fault.clone());
        let serve_request = async move {
            sleep(request_delay).await;
            match &server_fault {
                Some(Fault::Hold(release)) => release.cancelled().await,
                Some(Fault::AnswerDuplicate) => drop(apply(&mut store.0.lock())),
                _ => {}
            }
            drop(sender.send(apply(&mut store.0.lock())));
            if let Some(Fault::Duplicate(delay)) = server_fault {
                sleep(delay).await;
                drop(apply(&mut store.0.lock()));
            }
        };
        tokio::spawn(serve_request.in_current_span());
        match fault {
            Some(Fault::LoseResponse) => std::future::pending().await,
            Some(Fault::FailThenApply(_)) => {
                sleep(Duration::from_millis(latency)).await;
                Err(StoreError::Unavailable("injected connection reset".to_owned()))
            }
            _ => {
                let Ok(result) = receiver.await else { return std::future::pending().await };
                sleep(response_delay).await;
                result
            }
        }
    }
}

#[async_trait]
impl Backend for Connection {
    async fn test_versioning(&self, key: &str) -> Result<bool, StoreError> {
        let request = Request { method: Method::Get, key, is_conditional: false, offset: 0, body_size: 0 };
        self.send_request(request, 0, |bucket| Ok(bucket.is_versioned)).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let offset = range.as_ref().map_or(0, |range| range.start);
        let request = Request { method: Method::Get, key, is_conditional: false, offset, body_size: 0 };
        let key = key.to_owned();
        let object = self
            .send_request(request, 0, move |bucket| {
                let mut object = bucket.objects.get(&key).ok_or(StoreError::NotFound)?.clone();
                if let Some(range) = &range {
                    assert!(!range.is_empty(), "range {range:?} of {key} is empty");
                    if range.start >= object.bytes.len() as u64 {
                        return Err(StoreError::InvalidRange);
                    }
                    object.bytes = object.bytes.slice(
                        range.start.strict_as::<usize>()..object.bytes.len().min(range.end.strict_as::<usize>()),
                    );
                }
                Ok(object)
            })
            .await?;
        let profile = self.settings.lock().profile;
        if let Some(profile) = profile {
            self.network.receive_body(profile, object.bytes.len()).await;
        }
        Ok(object)
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let (is_conditional, body_size) = (condition != PutCondition::None, body.iter().map(Bytes::len).sum());
        let request = Request { method: Method::Put, key, is_conditional, offset: 0, body_size };
        let key = key.to_owned();
        let object = create_object(if body.len() == 1 { body[0].clone() } else { body.concat().into() });
        self.send_request(request, object.bytes.len(), move |bucket| {
            let is_allowed = match (&condition, bucket.objects.get(&key)) {
                (PutCondition::None, _) | (PutCondition::Absent, None) => true,
                (PutCondition::Matches(etag), Some(current)) => current.etag == *etag,
                (PutCondition::Matches(_), None) => bucket.accepts_swap_of_absent_key,
                (PutCondition::Absent, Some(_)) => false,
            };
            if !is_allowed {
                return Err(StoreError::PreconditionFailed);
            }
            let mut object = object.clone();
            if let Some(count) = &mut bucket.upload_count {
                *count += 1;
                object.etag = ETag(count.to_string());
            }
            bucket.replace_object(&key, Some(object.clone()));
            Ok(object.etag)
        })
        .await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        let request = Request { method: Method::List, key: prefix, is_conditional: false, offset: 0, body_size: 0 };
        let start = match start_after {
            Some(key) if key >= prefix => Bound::Excluded(key.to_owned()),
            _ => Bound::Included(prefix.to_owned()),
        };
        let prefix = prefix.to_owned();
        self.send_request(request, 0, move |bucket| {
            let entries = bucket.objects.range((start.clone(), Bound::Unbounded));
            let mut listed = entries.take_while(|(key, _)| key.starts_with(&prefix)).map(|(key, object)| {
                ListedObject { key: key.clone(), size: object.bytes.len() as u64, etag: object.etag.clone() }
            });
            let objects = listed.by_ref().take(limit.min(MAX_KEYS_PER_REQUEST)).collect();
            Ok(ListPage { objects, is_truncated: listed.next().is_some() })
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        assert!((1..=MAX_KEYS_PER_REQUEST).contains(&keys.len()), "a bulk delete has {} keys", keys.len());
        let request = Request { method: Method::Delete, key: &keys[0], is_conditional: false, offset: 0, body_size: 0 };
        let keys = keys.to_vec();
        self.send_request(request, 0, move |bucket| {
            keys.iter().for_each(|key| bucket.replace_object(key, None));
            Ok(())
        })
        .await
    }
}
