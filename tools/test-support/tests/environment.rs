//! The simulated store and process behave as the simulator assumes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use wakedisk_store::{Backend, Environment, PutCondition, StoreError};
use wakedisk_test_support::{Fault, MemoryStore, Process, ProcessOptions};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn enforces_conditions_ranges_and_page_limits() {
    let connection = MemoryStore::new().connect(0);
    let put = |key, body, condition| connection.put(key, vec![Bytes::from_static(body)], condition);
    let etag = put("a/1", b"first", PutCondition::Absent).await.unwrap();
    assert_eq!(put("a/1", b"other", PutCondition::Absent).await, Err(StoreError::PreconditionFailed));
    put("a/1", b"second", PutCondition::Matches(etag.clone())).await.unwrap();
    assert_eq!(put("a/1", b"other", PutCondition::Matches(etag)).await, Err(StoreError::PreconditionFailed));
    assert_eq!(connection.get("a/1", Some(3..100)).await.unwrap().bytes, "ond");
    assert_eq!(connection.get("a/1", Some(6..7)).await.unwrap_err(), StoreError::InvalidRange);

    put("a/2", b"", PutCondition::None).await.unwrap();
    put("b/1", b"", PutCondition::None).await.unwrap();
    assert!(connection.list("a/", None, 1).await.unwrap().is_truncated);
    let page = connection.list("a/", Some("a/1"), 1).await.unwrap();
    assert_eq!((page.objects[0].key.as_str(), page.is_truncated), ("a/2", false));
}

#[tokio::test(start_paused = true)]
async fn applies_a_late_request_after_its_sender_timed_out() {
    let store = MemoryStore::new();
    let connection = store.connect(0);
    connection.set_interceptor(|_| Some(Fault::DelayRequest(5 * SECOND)));
    assert!(timeout(SECOND, connection.put("key", vec![], PutCondition::Absent)).await.is_err());
    assert!(store.get_object("key").is_none());
    sleep(5 * SECOND).await;
    assert!(store.get_object("key").is_some());
}

#[tokio::test(start_paused = true)]
async fn pauses_tasks_but_not_the_boot_clock() {
    let process = Process::with_options(0, ProcessOptions { clock_rate: 1.5, ..ProcessOptions::default() });
    let tick_count = Arc::new(AtomicU64::new(0));
    let counter = tick_count.clone();
    let result = process.run(async move {
        loop {
            counter.fetch_add(1, Relaxed);
            sleep(2 * SECOND).await;
        }
    });
    sleep(SECOND).await;
    process.pause();
    let paused_at = process.get_boot_time();
    sleep(10 * SECOND).await;
    assert_eq!((tick_count.load(Relaxed), process.get_boot_time() - paused_at), (1, 15 * SECOND));
    process.resume();
    sleep(SECOND).await;
    process.crash();
    assert!(result.await.is_none());
    assert_eq!(tick_count.load(Relaxed), 2);
}
