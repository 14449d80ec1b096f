//! Limits the bytes of concurrent batches, so that each is answered within its timeout on a slow link too.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// This takes 45 s at 12 Mbit/s.
const MIN_WINDOW_BYTES: u64 = 64 << 20;
/// A larger window is what was transferred in this time, so a batch takes about as long.
const RATE_PERIOD: Duration = Duration::from_secs(15);

#[derive(Default)]
struct State {
    running_bytes: u64,
    /// When each recent batch ended, and its size.
    completions: VecDeque<(Instant, u64)>,
}

impl State {
    fn try_start_batch(&mut self, size: u64, now: Instant) -> bool {
        while self.completions.pop_front_if(|(ended_at, _)| *ended_at + RATE_PERIOD < now).is_some() {}
        let window = self.completions.iter().map(|(_, size)| size).sum::<u64>().max(MIN_WINDOW_BYTES);
        let is_admitted = self.running_bytes == 0 || self.running_bytes + size <= window;
        self.running_bytes += if is_admitted { size } else { 0 };
        is_admitted
    }

    fn finish_batch(&mut self, size: u64, transferred_bytes: u64, now: Instant) {
        self.running_bytes -= size;
        self.completions.push_back((now, transferred_bytes));
    }
}

#[derive(Default)]
pub struct BatchWindow {
    state: Mutex<State>,
    has_finished_batch: Notify,
}

impl BatchWindow {
    /// Runs `batch` once the window has room for `size` bytes. It returns how many it has transferred.
    pub async fn run_batch<E>(&self, size: u64, batch: impl Future<Output = Result<u64, E>>) -> Result<u64, E> {
        loop {
            let finished_batch = self.has_finished_batch.notified();
            if self.state.lock().try_start_batch(size, Instant::now()) {
                break;
            }
            finished_batch.await;
        }
        let result = batch.await;
        self.state.lock().finish_batch(size, *result.as_ref().unwrap_or(&0), Instant::now());
        self.has_finished_batch.notify_waiters();
        result
    }
}

#[test]
fn no_batch_waits_for_a_minute_on_a_slow_link_and_a_fast_one_gets_all_batches() {
    use super::{BATCH_SIZE, CONCURRENT_BATCH_COUNT};

    for (bytes_per_second, min_concurrency) in [(1.5e6, 4), (5e6, 4), (100e6, CONCURRENT_BATCH_COUNT)] {
        let (mut state, mut now, mut start_times) = (State::default(), Instant::now(), VecDeque::new());
        for _ in 0..100 {
            while start_times.len() < CONCURRENT_BATCH_COUNT && state.try_start_batch(BATCH_SIZE, now) {
                start_times.push_back(now);
            }
            now += Duration::from_secs_f64(BATCH_SIZE as f64 / bytes_per_second);
            state.finish_batch(BATCH_SIZE, BATCH_SIZE, now);
            assert!(now - start_times.pop_front().unwrap() < Duration::from_secs(54), "at {bytes_per_second} B/s");
        }
        assert!(start_times.len() + 1 >= min_concurrency, "at {bytes_per_second} B/s");
    }
}
