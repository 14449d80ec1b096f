//! Bounds the wakes that load their indexes at once while other guests flush. See `journal/mass-wake.md`.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::window::Window;

const MAX_CONCURRENT_WAKES: usize = 4;
/// A disk whose index the store does not return delays the queue for at most this long.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct WakeAdmission {
    window: Arc<Window>,
    permits: Arc<Semaphore>,
}

/// The default value counts towards no limit.
#[derive(Default)]
pub(crate) struct WakePermit {
    _permit: Option<OwnedSemaphorePermit>,
}

impl WakeAdmission {
    pub fn new(window: Arc<Window>) -> Self {
        Self { window, permits: Arc::new(Semaphore::new(MAX_CONCURRENT_WAKES)) }
    }

    /// Returns at once unless the host is busy.
    pub async fn acquire_permit(&self) -> WakePermit {
        match self.window.is_busy() {
            true => WakePermit { _permit: self.permits.clone().acquire_owned().await.ok() },
            false => WakePermit::default(),
        }
    }
}

impl WakePermit {
    /// Releases the permit when `event` completes, or after `PERMIT_TIMEOUT`.
    pub async fn hold_until(self, event: impl Future) {
        _ = tokio::time::timeout(PERMIT_TIMEOUT, event).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queues_wakes_only_on_a_busy_host_and_bounds_each_permit() {
    let (short_load, endless_load) = (Duration::from_millis(200), Duration::from_secs(3600));
    for (commit_count, load_duration, expected_wait) in
        [(0, short_load, Duration::ZERO), (2000, short_load, 2 * short_load), (2000, endless_load, 2 * PERMIT_TIMEOUT)]
    {
        let window = Window::new();
        for _ in 0..commit_count {
            tokio::time::advance(Duration::from_millis(10)).await;
            window.record_commit(Duration::from_millis(100));
        }
        let (admission, start_time) = (WakeAdmission::new(window), tokio::time::Instant::now());
        let wakes = (0..3 * MAX_CONCURRENT_WAKES).map(async |_| {
            let (permit, wait) = (admission.acquire_permit().await, start_time.elapsed());
            permit.hold_until(tokio::time::sleep(load_duration)).await;
            wait
        });
        let longest_wait = futures::future::join_all(wakes).await.into_iter().max();
        assert_eq!(longest_wait, Some(expected_wait), "commit_count={commit_count} load_duration={load_duration:?}");
    }
}
