//! Congestion control for prefetch. While guests flush, it bounds the bytes in flight so that commits are not delayed.
//!
//! The signal is the latency of commit PUTs, compared with their latency while nothing is prefetched. It covers every
//! resource that the two share: the link, memory, processors and the store. See `journal/prefetch-isolation.md`.

use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, Notify};
use tokio::time::Instant;

const MIN_LIMIT: f64 = (8 << 20) as f64;
const INITIAL_LIMIT: f64 = (32 << 20) as f64;
const MAX_LIMIT: f64 = (1 << 30) as f64;
/// The limit settles where commits take this multiple of their base latency on average.
const TARGET_LATENCY_RATIO: f64 = 1.05;
/// No single commit counts as slower than this multiple, so an outage distorts neither the base nor the limit.
const MAX_LATENCY_RATIO: f64 = 2.0;
/// The relative change of the limit for each commit, per unit of latency ratio.
const GAIN: f64 = 0.1;
/// The base latency is the mean of about this many commits.
const BASE_SAMPLE_COUNT: f64 = 1024.0;
/// The limit applies from this commit rate, that of one serial guest without hedges. Less is too weak a signal.
const MIN_COMMITS_PER_SECOND: f64 = 8.0;
/// That rate must have lasted this long. The guests of a mass wake flush as they mount, and would limit themselves.
const MIN_BUSY_DURATION: Duration = Duration::from_secs(10);
/// It then applies down to this rate. Congestion and throttling slow the commits just when the limit is needed most.
const MIN_BUSY_COMMITS_PER_SECOND: f64 = 3.0;

struct State {
    in_flight_bytes: u64,
    limit: f64,
    base_seconds: f64,
    base_sample_count: f64,
    /// Decays with a time constant of one second from `last_commit_at`.
    commits_per_second: f64,
    last_commit_at: Instant,
    /// The last commit that found the host not busy, and the rate below `MIN_COMMITS_PER_SECOND`.
    busy_since: Instant,
}

impl State {
    fn get_commit_rate(&self) -> f64 {
        self.commits_per_second * (-self.last_commit_at.elapsed().as_secs_f64()).exp()
    }

    fn is_busy(&self) -> bool {
        self.get_commit_rate() >= MIN_BUSY_COMMITS_PER_SECOND
            && self.last_commit_at - self.busy_since >= MIN_BUSY_DURATION
    }

    fn get_limit(&self) -> u64 {
        (if self.is_busy() { self.limit } else { MAX_LIMIT }).saturating_as::<u64>()
    }

    fn try_admit(&mut self, byte_count: u64) -> bool {
        let is_admitted = self.in_flight_bytes == 0 || self.in_flight_bytes + byte_count <= self.get_limit();
        self.in_flight_bytes += if is_admitted { byte_count } else { 0 };
        is_admitted
    }

    fn record_commit(&mut self, mut seconds: f64) {
        let was_busy = self.is_busy();
        (self.commits_per_second, self.last_commit_at) = (self.get_commit_rate() + 1.0, Instant::now());
        if !was_busy && self.commits_per_second < MIN_COMMITS_PER_SECOND {
            self.busy_since = self.last_commit_at;
        }
        if self.base_seconds > 0.0 {
            seconds = seconds.min(self.base_seconds * MAX_LATENCY_RATIO);
            // Latency says nothing about a limit that is not used, or not applied.
            if self.in_flight_bytes > self.get_limit() / 4 && self.is_busy() {
                let error = TARGET_LATENCY_RATIO - seconds / self.base_seconds;
                self.limit = (self.limit * (GAIN * error).exp()).clamp(MIN_LIMIT, MAX_LIMIT);
            }
        }
        // Delay that remains near the lowest limit is not due to prefetch.
        if (self.in_flight_bytes as f64) < 1.5 * MIN_LIMIT {
            self.base_sample_count = (self.base_sample_count + 1.0).min(BASE_SAMPLE_COUNT);
            self.base_seconds += (seconds - self.base_seconds) / self.base_sample_count;
        }
    }
}

pub(crate) struct PrefetchWindow {
    state: Mutex<State>,
    released: Notify,
    /// A FIFO queue, whose first request waits for `released`.
    queue: Queue<()>,
    /// Lets only one request that no read waits for into `queue` at a time.
    speculative_queue: Queue<()>,
}

/// Counts bytes as in flight until it is dropped.
pub(crate) struct WindowPermit(Arc<PrefetchWindow>, u64);

impl Drop for WindowPermit {
    fn drop(&mut self) {
        self.0.state.lock().in_flight_bytes -= self.1;
        self.0.released.notify_waiters();
    }
}

impl PrefetchWindow {
    pub fn new() -> Arc<Self> {
        let state = State {
            in_flight_bytes: 0,
            limit: INITIAL_LIMIT,
            base_seconds: 0.0,
            base_sample_count: 0.0,
            commits_per_second: 0.0,
            last_commit_at: Instant::now(),
            busy_since: Instant::now(),
        };
        let (released, queue, speculative_queue) = Default::default();
        Arc::new(Self { state: Mutex::new(state), released, queue, speculative_queue })
    }

    /// Returns the most bytes that may be in flight now.
    pub fn get_limit(&self) -> u64 {
        self.state.lock().get_limit()
    }

    /// Returns whether guests flush steadily, so that the limit applies.
    pub fn is_busy(&self) -> bool {
        self.state.lock().is_busy()
    }

    pub fn record_commit(&self, latency: Duration) {
        self.state.lock().record_commit(latency.as_secs_f64());
    }

    /// Waits until `byte_count` more bytes may be in flight. `is_demanded` says that a read waits for them.
    pub async fn acquire_permit(self: &Arc<Self>, byte_count: u64, is_demanded: bool) -> WindowPermit {
        let _speculative_turn = if is_demanded { None } else { Some(self.speculative_queue.lock().await) };
        let _turn = self.queue.lock().await;
        loop {
            let released = self.released.notified();
            if self.state.lock().try_admit(byte_count) {
                return WindowPermit(self.clone(), byte_count);
            }
            released.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// Records commits that take 20 to 200 ms, plus `get_delay_ms` of the MiB in flight. Returns the final limit in MiB.
    async fn run_commits(window: &Arc<PrefetchWindow>, is_prefetching: bool, get_delay_ms: impl Fn(u64) -> u64) -> u64 {
        for index in 0..6000 {
            let byte_count = if is_prefetching { window.get_limit() } else { 0 };
            let _permit = window.acquire_permit(byte_count, false).await;
            tokio::time::advance(Duration::from_millis(10)).await;
            window.record_commit(Duration::from_millis(20 + index * 71 % 181 + get_delay_ms(byte_count / MIB)));
        }
        window.get_limit() / MIB
    }

    #[tokio::test(start_paused = true)]
    async fn settles_at_the_spare_capacity() {
        for capacity in [16, 100, 400] {
            let window = PrefetchWindow::new();
            assert_eq!(run_commits(&window, false, |_| 0).await, 32);
            let limit =
                run_commits(&window, true, |mebibytes| mebibytes.saturating_sub(capacity) * 110 / capacity).await;
            assert!((capacity * 8 / 10..capacity * 13 / 10).contains(&limit), "capacity={capacity} limit={limit}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn recovers_from_delay_that_prefetch_does_not_cause() {
        let window = PrefetchWindow::new();
        run_commits(&window, false, |_| 0).await;
        run_commits(&window, true, |_| 50).await;
        let limit = run_commits(&window, true, |_| 50).await;
        assert!(limit > 64, "limit={limit}");
    }

    #[tokio::test(start_paused = true)]
    async fn applies_to_slow_commits_only_after_a_busy_period() {
        for (was_busy, expected_limit) in [(true, INITIAL_LIMIT), (false, MAX_LIMIT)] {
            let window = PrefetchWindow::new();
            if was_busy {
                run_commits(&window, false, |_| 0).await;
            }
            for _ in 0..100 {
                tokio::time::advance(Duration::from_millis(150)).await;
                window.record_commit(Duration::from_millis(110));
            }
            assert_eq!(window.get_limit(), expected_limit.saturating_as::<u64>());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn admits_demanded_requests_first_and_limits_only_while_guests_flush() {
        let window = PrefetchWindow::new();
        run_commits(&window, false, |_| 0).await;
        let acquire = |is_demanded| Box::pin(window.acquire_permit(16 * MIB, is_demanded));
        let running = futures::join!(acquire(false), acquire(false));
        let mut waiting = [acquire(false), acquire(false), acquire(true)];
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(running);
        let permits = waiting.each_mut().map(FutureExt::now_or_never);
        assert_eq!(permits.each_ref().map(Option::is_some), [true, false, true]);
        tokio::time::advance(Duration::from_secs(10)).await;
        assert_eq!(window.get_limit(), MAX_LIMIT.saturating_as::<u64>());
    }
}
