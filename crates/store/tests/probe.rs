//! The start-up check on simulated stores, in virtual time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use wakedisk_store::{
    Backend, Capabilities, Class, Direction, ETag, ListPage, Object, ProbeError, PutCondition, Store, StoreError,
    SystemEnvironment, WriteOutcome, probe_store,
};
use wakedisk_test_support::{Connection, FaultRates, MemoryStore};

const LATENCY: Duration = Duration::from_millis(100);
const KEY_WRITE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Deviation {
    NonAtomicCreate,
    NonAtomicSwap,
    CaseInsensitiveKeys,
    KeyWriteLimit,
    CachedObjects,
    CachedAbsence,
}

struct DeviatingBackend {
    connection: Arc<Connection>,
    deviation: Deviation,
    write_times: Mutex<BTreeMap<String, Instant>>,
    cached_reads: Mutex<BTreeMap<String, Result<Object, StoreError>>>,
}

fn connect_with_fixed_latency(store: &MemoryStore) -> Arc<Connection> {
    let connection = store.connect(0);
    connection.set_latency(100..101);
    connection
}

fn create_backend(store: &MemoryStore, deviation: Deviation) -> Arc<DeviatingBackend> {
    Arc::new(DeviatingBackend {
        connection: connect_with_fixed_latency(store),
        deviation,
        write_times: Mutex::default(),
        cached_reads: Mutex::default(),
    })
}

async fn run_probe(backend: &dyn Backend) -> Result<Capabilities, ProbeError> {
    probe_store(backend, &SystemEnvironment::new()).await
}

#[async_trait]
impl Backend for DeviatingBackend {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Object, StoreError> {
        let key = if self.deviation == Deviation::CaseInsensitiveKeys { &key.to_lowercase() } else { key };
        if let Some(result) = self.cached_reads.lock().get(key) {
            return result.clone();
        }
        let result = self.connection.get(key, range.clone()).await;
        let caching_deviation = if result.is_ok() { Deviation::CachedObjects } else { Deviation::CachedAbsence };
        if self.deviation == caching_deviation && range.is_none() {
            self.cached_reads.lock().insert(key.to_owned(), result.clone());
        }
        result
    }

    async fn put(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> Result<ETag, StoreError> {
        let expected_etag = match (self.deviation, &condition) {
            (Deviation::NonAtomicCreate, PutCondition::Absent) => None,
            (Deviation::NonAtomicSwap, PutCondition::Matches(etag)) => Some(etag),
            (Deviation::KeyWriteLimit, _) => {
                if self.write_times.lock().get(key).is_some_and(|time| time.elapsed() < KEY_WRITE_INTERVAL) {
                    sleep(LATENCY).await;
                    return Err(StoreError::Throttled);
                }
                let etag = self.connection.put(key, body, condition).await?;
                self.write_times.lock().insert(key.to_owned(), Instant::now());
                return Ok(etag);
            }
            _ => return self.connection.put(key, body, condition).await,
        };
        if self.get(key, None).await.ok().map(|object| object.etag).as_ref() != expected_etag {
            return Err(StoreError::PreconditionFailed);
        }
        self.connection.put(key, body, PutCondition::None).await
    }

    async fn list(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Result<ListPage, StoreError> {
        self.connection.list(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.connection.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn takes_six_round_trips_and_leaves_no_key() {
    let (store, started_at) = (MemoryStore::new(), Instant::now());
    assert_eq!(run_probe(&*connect_with_fixed_latency(&store)).await.unwrap(), Capabilities::default());
    assert_eq!(started_at.elapsed().as_millis() / LATENCY.as_millis(), 6);
    assert_eq!(store.list_keys(""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn refuses_a_store_that_evaluates_a_condition_before_its_write() {
    for (deviation, expected_header) in
        [(Deviation::NonAtomicCreate, "If-None-Match"), (Deviation::NonAtomicSwap, "If-Match")]
    {
        let store = MemoryStore::new();
        let result = run_probe(&*create_backend(&store, deviation)).await;
        assert!(
            matches!(result, Err(ProbeError::ConditionNotAtomic { header, .. }) if header == expected_header),
            "deviation={deviation:?} result={result:?}"
        );
        assert_eq!(store.list_keys(""), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_store_whose_keys_are_case_insensitive() {
    let error = run_probe(&*create_backend(&MemoryStore::new(), Deviation::CaseInsensitiveKeys)).await.unwrap_err();
    assert!(error.to_string().contains("case-sensitive") && !error.is_outage(), "error={error}");
}

#[tokio::test(start_paused = true)]
async fn refuses_a_store_that_answers_a_read_from_an_earlier_one() {
    for deviation in [Deviation::CachedObjects, Deviation::CachedAbsence] {
        let store = MemoryStore::new();
        let result = run_probe(&*create_backend(&store, deviation)).await;
        assert!(
            matches!(&result, Err(ProbeError::Incompatible { mismatch, .. }) if mismatch.starts_with("GET")),
            "deviation={deviation:?} result={result:?}"
        );
        assert_eq!(store.list_keys(""), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_store_that_swaps_absent_keys() {
    let store = MemoryStore::new();
    store.accept_swaps_of_absent_keys();
    assert!(run_probe(&*store.connect(0)).await.unwrap().swaps_absent_keys);
    assert_eq!(store.list_keys(""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn faults_do_not_make_a_correct_store_incompatible() {
    let rates = FaultRates {
        unavailable: 0.05,
        throttled: 0.05,
        conflict: 0.05,
        lost_request: 0.01,
        lost_response: 0.01,
        failed_but_applied: 0.03,
        delayed: 0.02,
        duplicate: 0.05,
    };
    for seed in 0..2000 {
        let connection = MemoryStore::new().connect(seed);
        connection.set_fault_rates(rates);
        assert_eq!(
            run_probe(&*connection).await.map_err(|error| error.to_string()),
            Ok(Capabilities::default()),
            "seed={seed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn write_limit_of_one_key_is_measured_and_slows_no_other_write() {
    let backend = create_backend(&MemoryStore::new(), Deviation::KeyWriteLimit);
    let capabilities = run_probe(&*backend).await.unwrap();
    assert_eq!(capabilities.key_write_interval, KEY_WRITE_INTERVAL);
    let store = Store::new(backend, Arc::new(SystemEnvironment::new())).with_capabilities(capabilities);
    let mut outcome = store.create(Class::Control.into(), "head", vec!["created".into()]).await;
    for index in 0..10 {
        let WriteOutcome::Written(etag) = outcome else { panic!("outcome={outcome:?}") };
        outcome = store.swap(Class::Control.into(), "head", &etag, index.to_string().into()).await;
    }
    assert_eq!(store.get_throttle_factor(Direction::Write), 1.0);
}
