use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use tokio::time::sleep;

use super::*;
use crate::{Backend, Class, ETag, ListPage, Object, PutCondition, Store, SystemEnvironment};

const PACK_SIZE: usize = 16 << 20;
const POLL_DELAY: Duration = Duration::from_millis(10);

/// Answers each PUT or GET with the result of its function, which gets the number of earlier requests.
struct ScriptedBackend<F>(F, AtomicU32);

#[async_trait::async_trait]
impl<F, R> Backend for ScriptedBackend<F>
where
    F: Fn(u32) -> R + Send + Sync + 'static,
    R: Future<Output = Result<(), StoreError>> + Send,
{
    async fn get(&self, _: &str, _: Option<std::ops::Range<u64>>) -> Result<Object, StoreError> {
        self.0(self.1.fetch_add(1, Relaxed)).await.and(Err(StoreError::NotFound))
    }

    async fn put(&self, _: &str, _: Vec<Bytes>, _: PutCondition) -> Result<ETag, StoreError> {
        self.0(self.1.fetch_add(1, Relaxed)).await.map(|()| ETag(String::new()))
    }

    async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
        Ok(ListPage::default())
    }

    async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
        Ok(())
    }
}

fn create_store<R>(handle_put: impl Fn(u32) -> R + Send + Sync + 'static) -> Store
where
    R: Future<Output = Result<(), StoreError>> + Send,
{
    Store::new(Arc::new(ScriptedBackend(handle_put, AtomicU32::new(0))), Arc::new(SystemEnvironment::new()))
}

/// Uploads `byte_count` bytes for at most 60 s. Returns the tenths of a second at which a failure appears or ends.
async fn list_report_changes(store: &Store, byte_count: usize) -> Vec<u128> {
    let (started_at, mut changes) = (Instant::now(), Vec::new());
    let poll_health = async {
        while started_at.elapsed() < Duration::from_secs(60) {
            sleep(POLL_DELAY).await;
            if store.health().find_failure(|_| true).is_some() == changes.len().is_multiple_of(2) {
                changes.push(started_at.elapsed().as_millis() / 100);
            }
        }
    };
    tokio::select! {
        biased;
        () = store.put_immutable(Class::Stream.into(), "key", vec![0; byte_count].into()) => {}
        () = poll_health => {}
    }
    assert!(store.health().find_failure(|_| true).is_none());
    changes
}

async fn transfer_for(seconds: u64) {
    for step in 1..=seconds * 10 {
        sleep(Duration::from_millis(100)).await;
        ProgressTracker::get_current().unwrap().record_transfer(step << 15);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_throttling_after_8_seconds_whatever_the_backoff() {
    for _ in 0..10 {
        assert_eq!(list_report_changes(&create_store(async |_| Err(StoreError::Throttled)), 1).await, [80]);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_a_throttled_hedged_read_8_seconds_after_the_first_error_of_a_copy() {
    let store = Arc::new(create_store(async |request_count| {
        sleep(Duration::from_millis(if request_count == 0 { 0 } else { 500 })).await;
        Err(StoreError::Throttled)
    }));
    let started_at = Instant::now();
    let wait_for_failure = async {
        while store.health().find_failure(|_| true).is_none() {
            sleep(POLL_DELAY).await;
        }
    };
    tokio::select! {
        _ = store.get_hedged(Class::DemandRead.into(), "key", None, 2) => panic!("the throttled read returned"),
        () = wait_for_failure => assert_eq!(started_at.elapsed().as_millis() / 100, 80),
    }
}

#[tokio::test(start_paused = true)]
async fn reports_inactivity_after_8_seconds_whatever_the_timeout() {
    for byte_count in [1, 3 << 20, 4 << 20, PACK_SIZE] {
        let store = create_store(|_| std::future::pending());
        let changes = list_report_changes(&store, byte_count).await;
        assert_eq!(changes, [80], "byte_count={byte_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_slow_upload_that_makes_progress_after_one_error() {
    for error in [StoreError::Throttled, StoreError::Unavailable("connection reset".to_owned())] {
        let store = create_store(move |put_count| {
            let error = error.clone();
            async move {
                (put_count > 0).then_some(()).ok_or(error)?;
                transfer_for(30).await;
                Ok(())
            }
        });
        assert_eq!(list_report_changes(&store, PACK_SIZE).await, [0; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn report_of_inactivity_ends_with_progress() {
    let store = create_store(async |_| {
        sleep(Duration::from_secs(10)).await;
        transfer_for(20).await;
        Ok(())
    });
    assert_eq!(list_report_changes(&store, PACK_SIZE).await, [80, 101]);
}

#[tokio::test(start_paused = true)]
async fn reports_no_inactivity_that_recent_successes_have_shown_to_be_usual() {
    let store = create_store(async |_| {
        sleep(Duration::from_secs(9)).await;
        Ok(())
    });
    assert_eq!(list_report_changes(&store, PACK_SIZE).await, [80]);
    assert_eq!(list_report_changes(&store, PACK_SIZE).await, [0; 0]);
    sleep(INACTIVITY_RETENTION).await;
    assert_eq!(list_report_changes(&store, PACK_SIZE).await, [80]);
}

#[tokio::test(start_paused = true)]
async fn shorter_inactivity_still_counts_after_the_longest_has_expired() {
    let store = create_store(async |put_count| {
        sleep(Duration::from_secs(if put_count == 0 { 12 } else { 10 })).await;
        Ok(())
    });
    assert_eq!(list_report_changes(&store, PACK_SIZE).await, [80]);
    for put_index in 1..=3 {
        sleep(INACTIVITY_RETENTION / 2).await;
        assert_eq!(list_report_changes(&store, PACK_SIZE).await, [0; 0], "put_index={put_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn success_raises_the_inactivity_limit_of_requests_in_flight() {
    // The success after 6 s of inactivity raises the limit from 8 s to 12 s, before or after the first report.
    for (success_seconds, expected_changes) in [(7, vec![12]), (10, vec![8, 10, 12])] {
        let (health, progress, mut changes) = (Health::default(), ProgressTracker::start(), Vec::new());
        let start_operation = || health.start_operation(Class::Stream.into(), Method::Put, "key");
        let operation = start_operation();
        let poll_health = async {
            sleep(POLL_DELAY).await;
            for seconds in 1..20 {
                sleep(Duration::from_secs(1)).await;
                if seconds == success_seconds {
                    start_operation().record_success(Duration::from_secs(6));
                }
                if health.find_failure(|_| true).is_some() == changes.len().is_multiple_of(2) {
                    changes.push(seconds);
                }
            }
        };
        tokio::join!(operation.wait_for_timeout(&progress, Duration::from_secs(20)), poll_health);
        assert_eq!(changes, expected_changes, "success_seconds={success_seconds}");
    }
}
