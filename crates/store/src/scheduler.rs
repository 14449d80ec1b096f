//! Admission of store requests. Each passes the request window of its class, and then that class's concurrency limit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::SaturatingDuration;
use crate::admission::{Admission, WindowPermit};
use crate::class::{Class, Direction, Requester};
use crate::throttle::Throttle;
use crate::waiter_queue::WaiterQueue;

/// For each unit of the throttle factor above one.
const DELAY_PER_THROTTLE_FACTOR: Duration = Duration::from_millis(50);
/// A write of GC waits for the end of a run of 503s for at most this many delays.
const MAX_GC_DELAY_COUNT: usize = 21;
/// So many requests of one class in flight are a burst. Thirty starts a second have about half as many, with their copies.
const BURST_REQUEST_COUNT: usize = 384;
/// So many requests of recovery are a burst for all classes: the first reads of the recovered disks follow.
const RECOVERY_BURST_REQUEST_COUNT: usize = 160;

#[derive(Default)]
struct RequestQueue {
    /// As of the latest arrival.
    concurrency_limit: usize,
    running_count: usize,
    waiters: WaiterQueue<QueuePermit>,
}

type SharedQueue = Arc<Mutex<RequestQueue>>;

impl RequestQueue {
    /// `shared_queue` contains `self`.
    fn admit_waiters(&mut self, shared_queue: &SharedQueue) {
        while self.running_count < self.concurrency_limit
            && let Some(waiter) = self.waiters.pop()
        {
            match waiter.send(QueuePermit(Some(shared_queue.clone()))) {
                Ok(()) => self.running_count += 1,
                Err(mut undelivered) => undelivered.0 = None,
            }
        }
    }
}

/// Counts as running in its queue until it is dropped. `None` if it never reached its waiter.
struct QueuePermit(Option<SharedQueue>);

impl Drop for QueuePermit {
    fn drop(&mut self) {
        let Some(shared_queue) = self.0.take() else { return };
        let mut queue = shared_queue.lock();
        queue.running_count -= 1;
        queue.admit_waiters(&shared_queue);
    }
}

async fn enter_queue(shared_queue: &SharedQueue, owner: u128, concurrency_limit: usize) -> QueuePermit {
    let receiver = {
        let mut queue = shared_queue.lock();
        queue.concurrency_limit = concurrency_limit;
        queue.admit_waiters(shared_queue);
        if queue.running_count < concurrency_limit {
            queue.running_count += 1;
            return QueuePermit(Some(shared_queue.clone()));
        }
        queue.waiters.push(owner, false)
    };
    receiver.await.expect("the queue outlives its waiters")
}

/// The requests of one class.
#[derive(Debug, Clone, Copy)]
pub struct Backlog {
    pub running_count: usize,
    pub waiting_count: usize,
    /// Those that have failed many times in a row, and now run, wait or back off.
    pub failing_count: usize,
    /// Whether a request window limits those for ordinary directories.
    pub is_limited: bool,
}

/// The right to have one request in flight.
pub struct Permit {
    _queue_permit: QueuePermit,
    _window_permit: Option<WindowPermit>,
    pub(crate) class: Class,
}

pub(crate) struct Scheduler {
    get_descriptor_limit: Box<dyn Fn() -> usize + Send + Sync>,
    queues: [SharedQueue; Class::ALL.len()],
    /// The host's own heartbeats do not queue behind the reads of other hosts' descriptors.
    heartbeat_writes: SharedQueue,
    /// By class. Each failing request has a clone.
    failing_requests: [Arc<()>; Class::ALL.len()],
    /// By direction.
    admissions: [Arc<Admission>; 2],
    throttles: [Mutex<Throttle>; 2],
}

impl Scheduler {
    pub fn new(get_descriptor_limit: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        Self {
            get_descriptor_limit: Box::new(get_descriptor_limit),
            queues: Default::default(),
            heartbeat_writes: Arc::default(),
            failing_requests: Default::default(),
            admissions: Default::default(),
            throttles: std::array::from_fn(|_| Mutex::new(Throttle::new())),
        }
    }

    pub fn get_admission(&self, direction: Direction) -> &Arc<Admission> {
        &self.admissions[direction as usize]
    }

    pub fn get_throttle_factor(&self, direction: Direction) -> f64 {
        self.throttles[direction as usize].lock().update_factor()
    }

    pub fn get_commit_throttle_factor(&self) -> f64 {
        self.throttles[Direction::Write as usize].lock().update_commit_factor()
    }

    pub fn record_response(&self, direction: Direction, key: &str, is_throttled: bool) {
        self.throttles[direction as usize].lock().record_response(is_throttled);
        self.get_admission(direction).record_response(key, is_throttled);
    }

    pub fn set_checkpoints_urgent(&self, is_urgent: bool) {
        self.admissions.iter().for_each(|admission| admission.set_checkpoints_urgent(is_urgent));
    }

    pub fn get_backlog(&self, class: Class) -> Backlog {
        let window_count: usize = self.admissions.iter().map(|admission| admission.count_waiting_requests(class)).sum();
        let is_limited = self.admissions.iter().any(|admission| admission.is_class_limited(class));
        let queue = self.queues[class as usize].lock();
        let (waiting_count, failing_count) =
            (window_count + queue.waiters.len(), Arc::strong_count(&self.failing_requests[class as usize]) - 1);
        Backlog { running_count: queue.running_count, waiting_count, failing_count, is_limited }
    }

    /// Counts a request as failing until the result is dropped.
    pub fn count_failing_request(&self, class: Class) -> Arc<()> {
        self.failing_requests[class as usize].clone()
    }

    pub fn is_recovery_waiting(&self) -> bool {
        self.admissions.iter().any(|admission| admission.has_waiters(Class::Recovery))
    }

    /// Delays a write that can wait, before its window. Commits have no window: the throttle factor holds them at about 2%
    /// of 503s, which is too few to start the windows of other classes.
    pub async fn yield_to_commits(&self, class: Class) {
        let delay = DELAY_PER_THROTTLE_FACTOR.saturating_mul_f64(self.get_throttle_factor(Direction::Write) - 1.0);
        if delay.is_zero() || !self.get_admission(Direction::Write).is_deferrable(class) {
            return;
        }
        for _ in 0..if class == Class::Gc { MAX_GC_DELAY_COUNT } else { 1 } {
            tokio::time::sleep(delay).await;
            if !self.throttles[Direction::Write as usize].lock().is_in_run() {
                break;
            }
        }
    }

    /// Returns whether a request may be sent more than once. A burst waits for its last request, which the hedging budget
    /// does not reach, so its copies only take connections, CPU time and the store's burst allowance.
    pub fn is_hedging_allowed(&self, requester: Requester, direction: Direction, key: &str) -> bool {
        let admission = self.get_admission(direction);
        let count_recovery_requests =
            || self.admissions.iter().map(|admission| admission.count_running_requests(Class::Recovery)).sum::<usize>();
        !requester.has_window()
            || !admission.is_throttled(key)
                && admission.count_running_requests(requester.class) < BURST_REQUEST_COUNT
                && count_recovery_requests() < RECOVERY_BURST_REQUEST_COUNT
    }

    pub async fn acquire_permit(&self, requester: Requester, direction: Direction, key: &str) -> Permit {
        let window_permit = self.get_admission(direction).enter_window(requester, key, false).await;
        self.acquire_permit_in_window(requester, direction, window_permit).await
    }

    /// `window_permit` is the result of [`Admission::enter_window`].
    pub async fn acquire_permit_in_window(
        &self,
        Requester { class, owner }: Requester,
        direction: Direction,
        window_permit: Option<WindowPermit>,
    ) -> Permit {
        let shared_queue = match (class, direction) {
            (Class::Heartbeat, Direction::Write) => &self.heartbeat_writes,
            _ => &self.queues[class as usize],
        };
        let concurrency_limit = class.get_concurrency_limit((self.get_descriptor_limit)());
        Permit {
            _queue_permit: enter_queue(shared_queue, owner, concurrency_limit).await,
            _window_permit: window_permit,
            class,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::class::FULL_DESCRIPTOR_LIMIT;

    #[tokio::test]
    async fn leaves_half_of_a_low_descriptor_limit_free() {
        for descriptor_limit in [1024, 4096, FULL_DESCRIPTOR_LIMIT] {
            let (scheduler, mut permits) = (Scheduler::new(move || descriptor_limit), Vec::new());
            for class in Class::ALL.into_iter().filter(|class| !matches!(class, Class::Heartbeat | Class::Commit)) {
                let acquire_permit = || scheduler.acquire_permit(class.into(), Direction::Read, "key");
                permits.extend(std::iter::from_fn(|| tokio::task::unconstrained(acquire_permit()).now_or_never()));
            }
            let expected = descriptor_limit / 4..descriptor_limit / 2;
            assert!(expected.contains(&permits.len()), "{} permits, expected {expected:?}", permits.len());
        }
    }

    #[tokio::test]
    async fn concurrency_limit_follows_the_unreserved_descriptors() {
        let descriptor_limit = Arc::new(Mutex::new(2048));
        let shared_limit = descriptor_limit.clone();
        let scheduler = Scheduler::new(move || *shared_limit.lock());
        let acquire =
            || tokio::task::unconstrained(scheduler.acquire_permit(Class::Scan.into(), Direction::Read, "key"));
        let mut running = Vec::from_iter(std::iter::from_fn(|| acquire().now_or_never()));
        assert_eq!(running.len(), 128);
        *descriptor_limit.lock() = 1024;
        let mut waiting = Box::pin(acquire());
        assert!((&mut waiting).now_or_never().is_none());
        running.truncate(64);
        assert!((&mut waiting).now_or_never().is_none());
        *descriptor_limit.lock() = 2048;
        assert!(acquire().now_or_never().is_some() && waiting.now_or_never().is_some());
    }

    #[tokio::test]
    async fn admits_owners_round_robin_and_skips_cancelled_waiters() {
        let scheduler = Scheduler::new(|| usize::MAX);
        let acquire = |owner| {
            Box::pin(scheduler.acquire_permit(Requester { class: Class::Stream, owner }, Direction::Write, "key"))
        };
        let mut running = futures::future::join_all((0..64).map(|_| acquire(1))).await;
        let mut waiting = [acquire(3), acquire(1), acquire(1), acquire(2)];
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        let [cancelled, mut first, mut second, mut other_owner] = waiting;
        drop(cancelled);
        running.truncate(62);
        assert!((&mut second).now_or_never().is_none());
        running.extend([(&mut first).now_or_never().unwrap(), (&mut other_owner).now_or_never().unwrap()]);
        assert!(second.now_or_never().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn refused_writes_limit_no_reads_and_make_recovery_wait() {
        let scheduler = Scheduler::new(|| usize::MAX);
        (0..200).for_each(|index| scheduler.record_response(Direction::Write, &format!("{index}/key"), index % 2 == 1));
        let acquire =
            |direction| tokio::task::unconstrained(scheduler.acquire_permit(Class::Recovery.into(), direction, "key"));
        let acquire_all = |direction| Vec::from_iter(std::iter::from_fn(|| acquire(direction).now_or_never()));
        assert_eq!(acquire_all(Direction::Read).len(), Class::Recovery.get_concurrency_limit(usize::MAX));
        assert!(!scheduler.is_recovery_waiting());
        let (running, mut waiting) = (acquire_all(Direction::Write), Box::pin(acquire(Direction::Write)));
        assert!((&mut waiting).now_or_never().is_none() && scheduler.is_recovery_waiting());
        assert_eq!(running.len(), 8);
        drop(running);
        assert!(waiting.now_or_never().is_some() && !scheduler.is_recovery_waiting());
    }

    #[tokio::test]
    async fn heartbeat_does_not_wait_for_reads_of_its_class() {
        let scheduler = Scheduler::new(|| usize::MAX);
        let acquire = |direction| scheduler.acquire_permit(Class::Heartbeat.into(), direction, "key").now_or_never();
        let reads = Vec::from_iter(std::iter::from_fn(|| acquire(Direction::Read)));
        assert_eq!(reads.len(), Class::Heartbeat.get_concurrency_limit(usize::MAX));
        assert!(acquire(Direction::Write).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn throttles_reads_and_writes_separately() {
        let scheduler = Scheduler::new(|| usize::MAX);
        (0..100).for_each(|index| scheduler.record_response(Direction::Write, "key", index % 2 == 0));
        assert!(scheduler.get_throttle_factor(Direction::Write) > 2.0);
        assert_eq!(scheduler.get_throttle_factor(Direction::Read), 1.0);
    }
}
