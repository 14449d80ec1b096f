//! What the layers above and below a [`Backend`](crate::Backend) know of one request: its priority and its progress.
//!
//! Both are task-local, so they reach the socket through any backend and any library in between.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Class;

/// Fewer bytes are no progress, so a peer that trickles bytes cannot hold a request forever.
const PROGRESS_STEP_BYTES: u64 = 16 << 10;

/// The order in which uploads get a full link, most urgent first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    SmallCommit,
    LargeCommit,
    Pack,
    /// Compaction, and whatever else no guest waits for.
    Background,
}

impl Priority {
    pub const ALL: [Self; 4] = [Self::SmallCommit, Self::LargeCommit, Self::Pack, Self::Background];

    pub fn as_str(self) -> &'static str {
        ["small_commit", "large_commit", "pack", "background"][self as usize]
    }

    pub fn for_class(class: Class) -> Self {
        match class {
            Class::Heartbeat | Class::Commit => Self::SmallCommit,
            Class::Recovery | Class::Control | Class::DemandRead => Self::LargeCommit,
            Class::Stream | Class::Checkpoint => Self::Pack,
            Class::Prefetch | Class::Gc | Class::Scan => Self::Background,
        }
    }

    /// Makes this the current priority while `request` is polled.
    pub fn scope<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        PRIORITY.scope(self, request)
    }

    pub fn get_current() -> Option<Self> {
        PRIORITY.try_get().ok()
    }
}

tokio::task_local! {
    static PRIORITY: Priority;
    static PROGRESS: ProgressTracker;
}

/// When the requests of one operation last made progress.
#[derive(Clone)]
pub struct ProgressTracker(Arc<ProgressState>);

struct ProgressState {
    /// The operation that this one is part of.
    parent: Option<ProgressTracker>,
    /// The most bytes that any one request has transferred, and when it got there.
    furthest: Mutex<(u64, Instant)>,
}

impl ProgressTracker {
    /// Starts an operation, as part of the current one if there is any.
    pub fn start() -> Self {
        Self(Arc::new(ProgressState { parent: Self::get_current(), furthest: Mutex::new((0, Instant::now())) }))
    }

    pub fn get_current() -> Option<Self> {
        PROGRESS.try_get().ok()
    }

    /// Makes this the current operation while `requests` is polled.
    pub fn scope<F: Future>(&self, requests: F) -> impl Future<Output = F::Output> + use<F> {
        PROGRESS.scope(self.clone(), requests)
    }

    /// Records that one request has sent and received `byte_count` bytes in all. A retry makes progress only beyond the
    /// point where an earlier attempt failed.
    pub fn record_transfer(&self, byte_count: u64) {
        self.advance(byte_count, |furthest_bytes| byte_count >= furthest_bytes + PROGRESS_STEP_BYTES);
    }

    /// Records that this host holds a request back after `byte_count` bytes, which is no fault of the store.
    pub fn record_wait(&self, byte_count: u64) {
        self.advance(byte_count, |furthest_bytes| byte_count >= furthest_bytes);
    }

    /// Records that a listing has reached its next page. An enclosing operation may be repeating the whole listing.
    pub(crate) fn record_page(&self) {
        *self.0.furthest.lock() = (0, Instant::now());
    }

    fn advance(&self, byte_count: u64, is_progress: impl Fn(u64) -> bool) {
        for operation in std::iter::successors(Some(self), |operation| operation.0.parent.as_ref()) {
            let mut furthest = operation.0.furthest.lock();
            if is_progress(furthest.0) {
                *furthest = (byte_count, Instant::now());
            }
        }
    }

    pub fn get_progress_time(&self) -> Instant {
        self.0.furthest.lock().1
    }

    /// Returns once the operation has made no progress for `duration`.
    pub async fn wait_for_stall(&self, duration: Duration) {
        loop {
            let progress_time = self.get_progress_time();
            sleep_until(progress_time + duration).await;
            if self.get_progress_time() == progress_time {
                return;
            }
        }
    }
}

/// Like `tokio::time::timeout`, but `timeout` starts again whenever one of `requests` makes progress.
pub async fn run_until_stalled<F: Future>(timeout: Duration, requests: F) -> Option<F::Output> {
    let progress = ProgressTracker::start();
    let requests = pin!(progress.scope(requests));
    tokio::select! {
        biased;
        output = requests => Some(output),
        () = progress.wait_for_stall(timeout) => None,
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tokio::time::sleep;

    use super::*;
    use crate::{Backend, ETag, ListPage, Method, Object, PutCondition, Store, StoreError, SystemEnvironment};

    const TIMEOUT: Duration = Duration::from_millis(2500);

    /// Transfers `step_bytes` each second, ten times.
    async fn transfer_slowly(step_bytes: u64) {
        for step in 1..=10 {
            sleep(Duration::from_secs(1)).await;
            ProgressTracker::get_current().unwrap().record_transfer(step * step_bytes);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_request_outlives_nested_timeouts_but_a_trickle_does_not() {
        let run = |step_bytes| run_until_stalled(TIMEOUT, run_until_stalled(TIMEOUT, transfer_slowly(step_bytes)));
        assert_eq!(run(PROGRESS_STEP_BYTES).await, Some(Some(())));
        assert_eq!(run(PROGRESS_STEP_BYTES / 4).await.flatten(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn retries_that_fail_at_the_same_point_are_no_progress() {
        let started_at = Instant::now();
        let retries = async {
            for _ in 0..3 {
                ProgressTracker::get_current().unwrap().record_wait(0);
                transfer_slowly(PROGRESS_STEP_BYTES).await;
            }
        };
        assert_eq!(run_until_stalled(TIMEOUT, retries).await, None);
        assert_eq!(started_at.elapsed(), Duration::from_secs(10) + TIMEOUT);
    }

    struct SlowBackend;

    #[async_trait::async_trait]
    impl Backend for SlowBackend {
        async fn get(&self, _: &str, _: Option<std::ops::Range<u64>>) -> Result<Object, StoreError> {
            transfer_slowly(PROGRESS_STEP_BYTES).await;
            Err(StoreError::NotFound)
        }

        async fn put(&self, _: &str, _: Vec<Bytes>, _: PutCondition) -> Result<ETag, StoreError> {
            assert_eq!(Priority::get_current(), Some(Priority::Pack));
            for step in 1..=100 {
                sleep(Duration::from_millis(100)).await;
                ProgressTracker::get_current().unwrap().record_transfer(step * PROGRESS_STEP_BYTES);
            }
            Ok(ETag(String::new()))
        }

        async fn list(&self, _: &str, _: Option<&str>, _: usize) -> Result<ListPage, StoreError> {
            Ok(ListPage::default())
        }

        async fn delete(&self, _: &[String]) -> Result<(), StoreError> {
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn store_neither_repeats_nor_duplicates_a_request_that_makes_progress() {
        let store = Store::new(Arc::new(SlowBackend), Arc::new(SystemEnvironment::new()));
        store.put_immutable(Class::Checkpoint.into(), "key", Bytes::new()).await;
        store.get(Class::Checkpoint.into(), "key", None).await;
        for method in [Method::Put, Method::Get] {
            let request_count = &store.get_counters(Class::Checkpoint, method).request_count;
            assert_eq!(request_count.load(std::sync::atomic::Ordering::Relaxed), 1, "{method:?}");
        }
    }
}
