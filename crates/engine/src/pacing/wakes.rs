//! Bounds the wakes that load their indexes at once while other guests flush. See `journal/mass-wake.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;

use super::window::Window;

const MAX_CONCURRENT_WAKES: usize = 4;
/// A disk whose index the store does not return delays the queue for at most this long.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct WakeAdmission {
    window: Arc<Window>,
    permits: Semaphore,
}

impl WakeAdmission {
    pub fn new(window: Arc<Window>) -> Self {
        Self { window, permits: Semaphore::new(MAX_CONCURRENT_WAKES) }
    }

    /// Starts `load` at once, or on a busy host when one of the earlier loads has ended or timed out.
    pub async fn run_load<T>(&self, load: impl Future<Output = T>) -> T {
        let mut load = pin!(load);
        if self.window.is_busy() {
            let _permit = self.permits.acquire().await;
            if let Ok(output) = tokio::time::timeout(PERMIT_TIMEOUT, &mut load).await {
                return output;
            }
        }
        load.await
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
        let wakes = (0..3 * MAX_CONCURRENT_WAKES).map(|_| {
            admission.run_load(async {
                let wait = start_time.elapsed();
                tokio::time::sleep(load_duration).await;
                wait
            })
        });
        let longest_wait = futures::future::join_all(wakes).await.into_iter().max();
        assert_eq!(longest_wait, Some(expected_wait), "commit_count={commit_count} load_duration={load_duration:?}");
    }
}
