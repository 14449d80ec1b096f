//! Bounds the bytes of packs in flight, and reports completed PUTs to the controller that chooses the bound.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use az::StrictAs;
use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::Class;

/// The permits that stand for the whole window, whatever its size.
const PERMIT_COUNT: u64 = 1 << 16;
/// Older samples that nobody has taken are dropped.
const MAX_SAMPLE_COUNT: usize = 1024;

/// One successful PUT request. Earlier attempts and waits for admission are not part of `latency`.
#[derive(Debug, Clone, Copy)]
pub struct PutSample {
    pub class: Class,
    pub byte_count: u64,
    pub sent_at: Instant,
    pub latency: Duration,
}

pub struct Uploads {
    window_bytes: AtomicU64,
    permits: Semaphore,
    /// One upload of each class at a time waits for `permits`, so classes are admitted round-robin.
    class_queues: [Queue<()>; Class::ALL.len()],
    samples: Mutex<VecDeque<PutSample>>,
}

impl Default for Uploads {
    fn default() -> Self {
        let (class_queues, samples) = Default::default();
        Self { window_bytes: u64::MAX.into(), permits: Semaphore::new(PERMIT_COUNT.strict_as()), class_queues, samples }
    }
}

impl Uploads {
    /// Sets the most bytes that unconditional PUTs may have in flight. Two requests are admitted whatever their size.
    pub fn set_window(&self, byte_count: u64) {
        self.window_bytes.store(byte_count.max(1), Relaxed);
    }

    /// Returns the PUTs that have completed since the previous call.
    pub fn take_samples(&self) -> Vec<PutSample> {
        self.samples.lock().drain(..).collect()
    }

    pub(crate) fn record_put(&self, sample: PutSample) {
        let mut samples = self.samples.lock();
        if samples.len() == MAX_SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(sample);
    }

    pub(crate) async fn acquire_permit(&self, class: Class, byte_count: u64) -> SemaphorePermit<'_> {
        let _turn = self.class_queues[class as usize].lock().await;
        let permit_count = (byte_count * PERMIT_COUNT / self.window_bytes.load(Relaxed)).min(PERMIT_COUNT / 2);
        self.permits.acquire_many(permit_count.strict_as()).await.expect("the semaphore is never closed")
    }
}

#[test]
fn admits_two_uploads_of_any_size_and_then_alternates_between_classes() {
    use futures::FutureExt;

    let uploads = Uploads::default();
    uploads.set_window(100);
    let acquire = |class| Box::pin(uploads.acquire_permit(class, 1000));
    let mut running = Vec::from([Class::Stream; 2].map(|class| acquire(class).now_or_never().unwrap()));
    let mut waiting = [Class::Stream, Class::Stream, Class::Checkpoint].map(acquire);
    assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
    running.clear();
    let permits = waiting.each_mut().map(FutureExt::now_or_never);
    assert_eq!(permits.each_ref().map(Option::is_some), [true, false, true]);
}
