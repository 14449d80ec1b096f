//! The outcome of a write of which several copies are in flight.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use wakedisk_store::{Capabilities, Class, ETag, Store, StoreError, WriteOutcome};
use wakedisk_test_support::{Connection, Fault, MemoryStore, Method, Process};

const COPY_COUNT: usize = 3;
const DELAY: Duration = Duration::from_secs(2);

fn connect_store(bucket: &MemoryStore) -> (Arc<Store>, Arc<Connection>) {
    let connection = bucket.connect(0);
    (Arc::new(Store::new(connection.clone(), Arc::new(Process::new(0)))), connection)
}

async fn create_old_version(store: &Store) -> ETag {
    match store.create(Class::Control.into(), "key", vec!["old".into()]).await {
        WriteOutcome::Written(etag) => etag,
        outcome => panic!("outcome={outcome:?}"),
    }
}

/// The first PUT gets `fault`, and takes effect before the other copies.
fn inject_into_first_copy(connection: &Connection, fault: Fault) {
    let mut fault = Some(fault);
    connection.set_latency(10..11);
    connection.set_interceptor(move |request| {
        (request.method == Method::Put).then(|| fault.take().unwrap_or(Fault::DelayRequest(Duration::from_millis(100))))
    });
}

#[tokio::test(start_paused = true)]
async fn refused_copy_does_not_wait_for_the_response_of_the_successful_one() {
    let bucket = MemoryStore::with_unique_etags();
    let (store, connection) = connect_store(&bucket);
    let etag = create_old_version(&store).await;
    inject_into_first_copy(&connection, Fault::LoseResponse);
    let start_time = Instant::now();
    let (outcome, _) = store.swap_hedged(Class::Control.into(), "key", &etag, "new".into(), COPY_COUNT).await;
    assert!(start_time.elapsed() < DELAY, "the swap waited for a timeout");
    let current = store.get(Class::Control.into(), "key", None).await.unwrap();
    assert!(matches!(&outcome, WriteOutcome::Written(etag) if *etag == current.etag), "outcome={outcome:?}");
    assert_eq!(current.bytes, "new");
}

#[tokio::test(start_paused = true)]
async fn swap_that_a_rival_has_followed_is_never_reported_as_refused() {
    for (fault, is_answered) in [(Fault::DelayResponse(DELAY), true), (Fault::LoseResponse, false)] {
        let bucket = MemoryStore::with_unique_etags();
        let (store, connection) = connect_store(&bucket);
        let etag = create_old_version(&store).await;
        inject_into_first_copy(&connection, fault);
        let swap = store.swap_hedged(Class::Control.into(), "key", &etag, "new".into(), COPY_COUNT);
        let ((outcome, is_resent), ()) = tokio::join!(swap, async {
            sleep(Duration::from_millis(50)).await;
            assert_eq!(bucket.get_object("key"), Some("new".into()));
            bucket.set_object("key", Some("rival".into()));
        });
        match outcome {
            WriteOutcome::Written(_) => assert!(is_answered),
            outcome => assert!(!is_answered && is_resent, "outcome={outcome:?} is_resent={is_resent}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn swap_whose_copies_are_all_refused_has_a_definite_conflict() {
    let bucket = MemoryStore::new();
    let (store, _) = connect_store(&bucket);
    let etag = create_old_version(&store).await;
    bucket.set_object("key", Some("rival".into()));
    let result = store.swap_hedged(Class::Control.into(), "key", &etag, "new".into(), COPY_COUNT).await;
    assert!(matches!(&result, (WriteOutcome::Conflict(object), false) if object.bytes == "rival"), "{result:?}");
    bucket.set_object("key", None);
    let result = store.swap_hedged(Class::Control.into(), "key", &etag, "new".into(), COPY_COUNT).await;
    assert!(matches!(result, (WriteOutcome::Missing, false)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn write_is_repeated_after_all_copies_have_failed() {
    // S3 answers 409 to a conditional write that overlaps another, although the condition may still hold.
    for error in [StoreError::PreconditionFailed, StoreError::Throttled] {
        let bucket = MemoryStore::new();
        let (store, connection) = connect_store(&bucket);
        for key in ["created", "immutable"] {
            let (mut errors, requester) = (vec![error.clone(); COPY_COUNT], Class::Control.into());
            connection
                .set_interceptor(move |request| errors.pop_if(|_| request.method == Method::Put).map(Fault::Refuse));
            match key {
                "created" => drop(store.create_hedged(requester, key, "new".into(), COPY_COUNT).await),
                _ => store.put_immutable_hedged(requester, key, "new".into(), COPY_COUNT).await,
            }
            assert_eq!(bucket.get_object(key), Some("new".into()), "key={key} error={error:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn hedging_is_useful_only_on_a_slow_store_with_spread_latencies_and_no_limit_per_key() {
    let cases = [(20..200, 0, true), (100..110, 0, false), (1..30, 0, false), (20..200, 1, false)];
    for (milliseconds, key_write_seconds, expected) in cases {
        let connection = MemoryStore::new().connect(0);
        connection.set_latency(milliseconds.clone());
        let capabilities =
            Capabilities { key_write_interval: Duration::from_secs(key_write_seconds), ..Capabilities::default() };
        let store = Store::new(connection, Arc::new(Process::new(0))).with_capabilities(capabilities);
        for index in 0..64 {
            store.put_immutable(Class::Control.into(), &format!("key-{index}"), Bytes::from("body")).await;
        }
        assert_eq!(store.is_write_hedging_useful(), expected, "milliseconds={milliseconds:?}");
    }
}
