//! Decides whether an idle thread polls for its next event instead of sleeping.
//!
//! A thread that sleeps takes 30 to 50 µs to wake in a virtual machine, and then runs with cold caches.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

/// A wait begins with up to this much polling. It covers a round trip within a data centre, with one synced write.
const POLLING_PERIOD: Duration = Duration::from_micros(500);
const CORES_PER_POLLING_THREAD: usize = 4;
/// A thread polls once this fraction of its recent waits were shorter than `POLLING_PERIOD`.
const MIN_HIT_RATE: f32 = 0.5;
const HIT_RATE_WEIGHT: f32 = 1.0 / 8.0;
/// A longer yield shows that other threads need the core. A polling thread then waits for their whole time slices,
/// whereas a thread that wakes preempts them.
const MAX_YIELD_DURATION: Duration = Duration::from_micros(500);
/// Polling then stops for this many times the duration of that yield.
const SUSPENSION_FACTOR: u32 = 300;
const MAX_SUSPENSION: Duration = Duration::from_secs(5);

/// Has a permit for each thread of this process that may poll at once.
static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(0, |count| count.get() / CORES_PER_POLLING_THREAD))
});

/// Keeps all threads of this process from polling.
pub fn disable_polling() {
    PERMITS.close();
}

#[derive(Default)]
pub struct BusyPolling {
    hit_rate: f32,
    suspended_until: Option<Instant>,
}

impl BusyPolling {
    /// Must be called at the end of each wait, with or without polling.
    pub fn record_wait(&mut self, duration: Duration) {
        self.hit_rate += (f32::from(duration < POLLING_PERIOD) - self.hit_rate) * HIT_RATE_WEIGHT;
    }

    /// Calls `poll_event` until it returns true, or until the thread should sleep instead.
    pub fn poll_until(&mut self, wait_start: Instant, mut poll_event: impl FnMut() -> bool) {
        let mut now = Instant::now();
        let Some(Ok(_permit)) = self.is_useful(wait_start, now).then(|| PERMITS.try_acquire()) else { return };
        while self.is_useful(wait_start, now) && !poll_event() {
            // The kernel may have queued the sender of the event on this core.
            let yielded_at = Instant::now();
            std::thread::yield_now();
            now = Instant::now();
            self.record_yield(yielded_at, now);
        }
    }

    fn is_useful(&self, wait_start: Instant, now: Instant) -> bool {
        self.hit_rate >= MIN_HIT_RATE
            && now - wait_start < POLLING_PERIOD
            && self.suspended_until.is_none_or(|time| now >= time)
    }

    fn record_yield(&mut self, start: Instant, end: Instant) {
        if end - start > MAX_YIELD_DURATION {
            self.suspended_until = Some(end + ((end - start) * SUSPENSION_FACTOR).min(MAX_SUSPENSION));
        }
    }
}

#[test]
fn polls_only_while_waits_are_short_and_the_core_is_free() {
    let (period, start) = (POLLING_PERIOD, Instant::now());
    let mut polling = BusyPolling::default();
    assert!(!polling.is_useful(start, start));
    (0..30).for_each(|index| polling.record_wait(if index % 4 == 0 { period * 10 } else { period / 4 }));
    assert_eq!([period / 2, period].map(|time| polling.is_useful(start, start + time)), [true, false]);

    polling.record_yield(start, start + MAX_YIELD_DURATION / 2);
    assert!(polling.is_useful(start, start));
    polling.record_yield(start, start + Duration::from_secs(1));
    let is_useful_after = |seconds| {
        let now = start + Duration::from_secs(seconds);
        polling.is_useful(now, now)
    };
    assert_eq!([5, 6].map(is_useful_after), [false, true]);

    (0..8).for_each(|_| polling.record_wait(period));
    assert!(!polling.is_useful(start + MAX_SUSPENSION * 2, start + MAX_SUSPENSION * 2));
}
