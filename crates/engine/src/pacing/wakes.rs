//! Bounds the wakes that load their indexes at once while other guests flush. See `journal/mass-wake.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wakedisk_format::ManifestRef;

use super::window::PrefetchWindow;

/// Of those with the greatest weight.
const MAX_CONCURRENT_WAKES: u32 = 4;
const MAX_WEIGHT: u32 = 16;
/// A wake weighs one for each run, and one more for this much of either.
const EXTENTS_PER_WEIGHT: u64 = 4096;
const HISTORY_BYTES_PER_WEIGHT: u64 = 512;
/// A disk whose index the store does not return delays the queue for at most this long.
pub(crate) const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

fn compute_weight(manifest: &ManifestRef) -> u32 {
    let run_weights = manifest.runs.iter().map(|run| 1 + run.extent_count / EXTENTS_PER_WEIGHT);
    let history_weight = manifest.history.map_or(0, |location| u64::from(location.length) / HISTORY_BYTES_PER_WEIGHT);
    run_weights.fold(history_weight, u64::saturating_add).saturating_as::<u32>().min(MAX_WEIGHT)
}

pub(crate) struct WakeAdmission {
    window: Arc<PrefetchWindow>,
    permits: Arc<Semaphore>,
}

impl WakeAdmission {
    pub fn new(window: Arc<PrefetchWindow>) -> Self {
        Self { window, permits: Arc::new(Semaphore::new((MAX_CONCURRENT_WAKES * MAX_WEIGHT) as usize)) }
    }

    /// Starts `load`, which reads the index of `manifest`, at once, or on a busy host when enough earlier loads have ended or
    /// timed out.
    pub async fn run_load<T>(&self, manifest: &ManifestRef, load: impl Future<Output = T>) -> T {
        let mut load = pin!(load);
        if self.window.is_busy() {
            let _permit = self.permits.acquire_many(compute_weight(manifest)).await;
            if let Ok(output) = tokio::time::timeout(PERMIT_TIMEOUT, &mut load).await {
                return output;
            }
        }
        load.await
    }

    /// Admits an optional load of one page of each run of `manifest`, unless it would have to wait.
    pub fn try_admit(&self, manifest: &ManifestRef) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().try_acquire_many_owned(manifest.runs.len().saturating_as::<u32>().min(MAX_WEIGHT)).ok()
    }
}

#[tokio::test(start_paused = true)]
async fn queues_wakes_only_on_a_busy_host_and_bounds_each_permit() {
    let (short_load, endless_load) = (Duration::from_millis(200), Duration::from_secs(3600));
    for (commit_count, history_size, load_duration, expected_wait) in [
        (0, 1 << 20, short_load, Duration::ZERO),
        (2000, 1 << 20, short_load, 2 * short_load),
        (2000, 1 << 20, endless_load, 2 * PERMIT_TIMEOUT),
        (2000, 2 << 10, short_load, Duration::ZERO),
    ] {
        let pack = wakedisk_format::PackId { disk_id: 0.into(), position: Default::default() };
        let history = Some(wakedisk_format::Location { pack, offset: 0, length: history_size });
        let manifest = ManifestRef { history, ..ManifestRef::default() };
        let window = PrefetchWindow::new();
        for _ in 0..commit_count {
            tokio::time::advance(Duration::from_millis(10)).await;
            window.record_commit(Duration::from_millis(100));
        }
        let (admission, start_time) = (WakeAdmission::new(window), tokio::time::Instant::now());
        let wakes = (0..3 * MAX_CONCURRENT_WAKES).map(|_| {
            admission.run_load(&manifest, async {
                let wait = start_time.elapsed();
                tokio::time::sleep(load_duration).await;
                wait
            })
        });
        let longest_wait = futures::future::join_all(wakes).await.into_iter().max();
        assert_eq!(longest_wait, Some(expected_wait), "commit_count={commit_count} load_duration={load_duration:?}");
    }
}
