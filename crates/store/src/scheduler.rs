//! Admission of store requests: by class, fairly between owners, and with backoff when the store throttles.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::SaturatingDuration;
use crate::request_window::{CONTROL_INCREASE, RECOVERY_INCREASE, RequestWindow};
use crate::throttle::Throttle;

/// A write of GC waits for the end of a run of 503s for at most this many further throttle delays.
const MAX_GC_DELAY_COUNT: usize = 20;
/// From this `RLIMIT_NOFILE` on, every class has its full concurrency limit. Their sum is under half of it.
const FULL_DESCRIPTOR_LIMIT: usize = 16384;
const MIN_CONCURRENCY_LIMIT: usize = 16;
/// That of [`Class::Control`] while requests of [`Class::Recovery`] wait for their window.
const PREEMPTED_CONCURRENCY_LIMIT: usize = 1;

/// What a request is for. Each class has its own concurrency limit, so no class queues behind another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    Heartbeat,
    Commit,
    /// Takeovers, forced wakes, resumptions and re-attachments. While the store throttles, they go ahead of `Control`.
    Recovery,
    /// Forks, wakes, sleeps, purges and the other operations that a user waits for.
    Control,
    DemandRead,
    /// Bulk writes on their way to packs.
    Stream,
    Checkpoint,
    Prefetch,
    Gc,
    /// Listings and checks of many disks' metadata.
    Scan,
}

impl Class {
    pub const ALL: [Self; 10] = [
        Self::Heartbeat,
        Self::Commit,
        Self::Recovery,
        Self::Control,
        Self::DemandRead,
        Self::Stream,
        Self::Checkpoint,
        Self::Prefetch,
        Self::Gc,
        Self::Scan,
    ];

    pub fn as_str(self) -> &'static str {
        ["heartbeat", "commit", "recovery", "control", "demand_read", "stream", "checkpoint", "prefetch", "gc", "scan"]
            [self as usize]
    }

    /// Whether the request is a step of an operation that a user waits for.
    pub fn is_operation(self) -> bool {
        matches!(self, Self::Recovery | Self::Control)
    }

    /// Each request needs a connection, so the limits shrink with `descriptor_limit`, and leave most of it to guests.
    fn get_concurrency_limit(self, descriptor_limit: usize) -> usize {
        let full_limit = match self {
            Self::Heartbeat | Self::Stream => 64,
            Self::Commit | Self::Checkpoint | Self::Gc => 256,
            Self::DemandRead | Self::Scan => 1024,
            // A takeover reads all slots of a full log in one round trip.
            Self::Recovery | Self::Control => 2048,
            Self::Prefetch => 192,
        };
        match self {
            // Their pacers keep them far below the limit, and a flush must not wait for it.
            Self::Heartbeat | Self::Commit => full_limit,
            _ => (full_limit * descriptor_limit.min(FULL_DESCRIPTOR_LIMIT) / FULL_DESCRIPTOR_LIMIT)
                .max(MIN_CONCURRENCY_LIMIT),
        }
    }

    /// Whether an overdue PUT is duplicated. Until it is answered it blocks the lease, a lane, or the log's
    /// truncation. Bulk uploads are left alone: they are slow whenever they fill the network link.
    pub(crate) fn is_resent_early(self) -> bool {
        matches!(self, Self::Heartbeat | Self::Commit | Self::Checkpoint | Self::Gc)
    }

    /// The delay before each request, per unit of throttle factor above one.
    fn get_throttle_delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::Heartbeat | Self::Commit | Self::Recovery | Self::Control | Self::DemandRead => 0,
            Self::Stream | Self::Checkpoint | Self::Prefetch | Self::Gc | Self::Scan => 50,
        })
    }
}

/// Who a request is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Requester {
    pub class: Class,
    /// Requests of one class are admitted round-robin between owners. A disk's owner value is its id.
    pub owner: u128,
}

impl Requester {
    /// For the few writes of operations that are on a deadline: a takeover's claim, or what a log's truncation
    /// needs. They do not queue behind a burst while the store throttles.
    pub const LOG_METADATA: Self = Self { class: Class::Control, owner: u128::MAX };
}

impl From<Class> for Requester {
    fn from(class: Class) -> Self {
        Self { class, owner: 0 }
    }
}

struct RequestQueue {
    concurrency_limit: usize,
    /// Limits only the queues in [`Windows`].
    window: RequestWindow,
    running_count: usize,
    /// Are admitted before `waiters`.
    retries: VecDeque<oneshot::Sender<Admission>>,
    owners: VecDeque<u128>,
    waiters: FxHashMap<u128, VecDeque<oneshot::Sender<Admission>>>,
}

type SharedQueue = Arc<Mutex<RequestQueue>>;

impl RequestQueue {
    fn create_shared(concurrency_limit: usize) -> SharedQueue {
        let (window, running_count, retries, owners, waiters) = Default::default();
        Arc::new(Mutex::new(Self { concurrency_limit, window, running_count, retries, owners, waiters }))
    }

    fn has_waiters(&self) -> bool {
        !self.retries.is_empty() || !self.owners.is_empty()
    }

    fn pop_waiter(&mut self) -> Option<oneshot::Sender<Admission>> {
        self.retries.pop_front().or_else(|| {
            let owner = self.owners.pop_front()?;
            let waiters = self.waiters.get_mut(&owner).expect("a queued owner has waiters");
            let waiter = waiters.pop_front();
            if waiters.is_empty() {
                self.waiters.remove(&owner);
            } else {
                self.owners.push_back(owner);
            }
            waiter
        })
    }

    fn has_room(&self) -> bool {
        self.running_count < self.concurrency_limit.min(self.window.get_limit())
    }

    /// `shared_queue` contains `self`.
    fn admit_waiters(&mut self, shared_queue: &SharedQueue) {
        while self.has_room()
            && let Some(waiter) = self.pop_waiter()
        {
            match waiter.send(Admission(Some(shared_queue.clone()))) {
                Ok(()) => self.running_count += 1,
                Err(mut undelivered) => undelivered.0 = None,
            }
        }
    }
}

/// Counts as running in its queue until it is dropped. `None` if it never reached its waiter.
pub(crate) struct Admission(Option<SharedQueue>);

impl Drop for Admission {
    fn drop(&mut self) {
        let Some(shared_queue) = self.0.take() else { return };
        let mut queue = shared_queue.lock();
        queue.running_count -= 1;
        queue.admit_waiters(&shared_queue);
    }
}

/// A request that `is_retry` goes ahead of all owners' other requests.
async fn wait_for_admission(shared_queue: &SharedQueue, owner: u128, is_retry: bool) -> Admission {
    let receiver = {
        let mut queue = shared_queue.lock();
        // The window may have ended since the last admission.
        queue.admit_waiters(shared_queue);
        if queue.has_room() {
            queue.running_count += 1;
            return Admission(Some(shared_queue.clone()));
        }
        let (sender, receiver) = oneshot::channel();
        if is_retry {
            queue.retries.push_back(sender);
        } else {
            let waiters = queue.waiters.entry(owner).or_default();
            waiters.push_back(sender);
            if waiters.len() == 1 {
                queue.owners.push_back(owner);
            }
        }
        receiver
    };
    receiver.await.expect("the queue outlives its waiters")
}

/// The right to have one request in flight.
pub struct Permit {
    _admission: Admission,
    _window_admission: Option<Admission>,
    pub(crate) class: Class,
}

/// Stores limit reads and writes separately.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write,
}

/// The queues that operations pass first, for one direction. They limit nothing unless the store throttles.
struct Windows {
    recovery: SharedQueue,
    control: SharedQueue,
}

impl Windows {
    fn new() -> Self {
        Self { recovery: RequestQueue::create_shared(usize::MAX), control: RequestQueue::create_shared(usize::MAX) }
    }

    fn record_response(&self, is_throttled: bool, throttled_fraction: f64) {
        let update_queue = |shared_queue: &SharedQueue, increase, concurrency_limit| {
            let queue = &mut *shared_queue.lock();
            match is_throttled {
                true => queue.window.record_refusal(queue.running_count, throttled_fraction),
                false => queue.window.record_success(increase),
            }
            queue.concurrency_limit = concurrency_limit;
            queue.admit_waiters(shared_queue);
            queue.has_waiters()
        };
        let is_recovery_waiting = update_queue(&self.recovery, RECOVERY_INCREASE, usize::MAX);
        let control_limit = if is_recovery_waiting { PREEMPTED_CONCURRENCY_LIMIT } else { usize::MAX };
        update_queue(&self.control, CONTROL_INCREASE, control_limit);
    }
}

pub(crate) struct Scheduler {
    queues: [SharedQueue; Class::ALL.len()],
    /// The host's own heartbeats do not queue behind the reads of other hosts' descriptors.
    heartbeat_writes: SharedQueue,
    /// By direction.
    windows: [Windows; 2],
    throttles: [Mutex<Throttle>; 2],
    write_throttled_at: Mutex<Instant>,
}

impl Scheduler {
    pub fn new(descriptor_limit: usize) -> Self {
        let create_queue = |class: Class| RequestQueue::create_shared(class.get_concurrency_limit(descriptor_limit));
        Self {
            queues: Class::ALL.map(create_queue),
            heartbeat_writes: create_queue(Class::Heartbeat),
            windows: std::array::from_fn(|_| Windows::new()),
            throttles: std::array::from_fn(|_| Mutex::new(Throttle::new())),
            write_throttled_at: Instant::now().into(),
        }
    }

    pub fn get_throttle_factor(&self, direction: Direction) -> f64 {
        self.throttles[direction as usize].lock().update_factor()
    }

    pub fn get_commit_throttle_factor(&self) -> f64 {
        self.throttles[Direction::Write as usize].lock().update_commit_factor()
    }

    pub fn record_response(&self, direction: Direction, is_throttled: bool) {
        let throttled_fraction = {
            let mut throttle = self.throttles[direction as usize].lock();
            throttle.record_response(is_throttled);
            throttle.get_throttled_fraction()
        };
        self.windows[direction as usize].record_response(is_throttled, throttled_fraction);
        if is_throttled && direction == Direction::Write {
            *self.write_throttled_at.lock() = Instant::now();
        }
    }

    pub fn is_recovery_waiting(&self) -> bool {
        self.windows.iter().any(|windows| windows.recovery.lock().has_waiters())
    }

    /// Returns `None` if no window applies to `requester`. The caller must hold no upload permit: requests in the window
    /// wait for those, and recovery would wait for the uploads that it has preempted.
    pub async fn enter_window(&self, requester: Requester, direction: Direction, is_retry: bool) -> Option<Admission> {
        let windows = &self.windows[direction as usize];
        let shared_queue = match requester.class {
            _ if requester == Requester::LOG_METADATA => return None,
            Class::Recovery => &windows.recovery,
            Class::Control => &windows.control,
            _ => return None,
        };
        Some(wait_for_admission(shared_queue, requester.owner, is_retry).await)
    }

    pub async fn acquire_permit(&self, requester: Requester, direction: Direction) -> Permit {
        let window_admission = self.enter_window(requester, direction, false).await;
        self.acquire_permit_in_window(requester, direction, window_admission).await
    }

    /// `window_admission` is the result of [`Self::enter_window`].
    pub async fn acquire_permit_in_window(
        &self,
        Requester { class, owner }: Requester,
        direction: Direction,
        window_admission: Option<Admission>,
    ) -> Permit {
        let shared_queue = match (class, direction) {
            (Class::Heartbeat, Direction::Write) => &self.heartbeat_writes,
            _ => &self.queues[class as usize],
        };
        let admission = wait_for_admission(shared_queue, owner, false).await;
        let permit = Permit { _admission: admission, _window_admission: window_admission, class };
        // Holding the permit during the delay lowers the class's request rate, not only its latency.
        let factor = self.get_throttle_factor(direction);
        let delay = class.get_throttle_delay().saturating_mul_f64(factor - 1.0);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
            // A recent 503 extends the delay once, which leaves the store's next admissions to commits.
            let resume_at = *self.write_throttled_at.lock() + delay / 2;
            if direction == Direction::Write {
                tokio::time::sleep_until(resume_at).await;
                // Deletions otherwise take half of the admissions, and the commits' retries never drain.
                for _ in 0..if class == Class::Gc { MAX_GC_DELAY_COUNT } else { 0 } {
                    if !self.throttles[direction as usize].lock().is_in_run() {
                        break;
                    }
                    tokio::time::sleep(delay).await;
                }
            }
        }
        permit
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn leaves_half_of_a_low_descriptor_limit_free() {
        for descriptor_limit in [1024, 4096, FULL_DESCRIPTOR_LIMIT] {
            let (scheduler, mut permits) = (Scheduler::new(descriptor_limit), Vec::new());
            for class in Class::ALL.into_iter().filter(|class| !matches!(class, Class::Heartbeat | Class::Commit)) {
                let acquire_permit = || scheduler.acquire_permit(class.into(), Direction::Read);
                permits.extend(std::iter::from_fn(|| tokio::task::unconstrained(acquire_permit()).now_or_never()));
            }
            let expected = descriptor_limit / 4..descriptor_limit / 2;
            assert!(expected.contains(&permits.len()), "{} permits, expected {expected:?}", permits.len());
        }
    }

    #[tokio::test]
    async fn admits_owners_round_robin_and_skips_cancelled_waiters() {
        let scheduler = Scheduler::new(usize::MAX);
        let acquire =
            |owner| Box::pin(scheduler.acquire_permit(Requester { class: Class::Stream, owner }, Direction::Write));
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

    #[tokio::test]
    async fn heartbeat_does_not_wait_for_reads_of_its_class() {
        let scheduler = Scheduler::new(usize::MAX);
        let acquire = |direction| scheduler.acquire_permit(Class::Heartbeat.into(), direction).now_or_never();
        let reads = Vec::from_iter(std::iter::from_fn(|| acquire(Direction::Read)));
        assert_eq!(reads.len(), Class::Heartbeat.get_concurrency_limit(usize::MAX));
        assert!(acquire(Direction::Write).is_some());
    }

    /// Returns the permits that `requester` gets without waiting.
    fn acquire_all(scheduler: &Scheduler, requester: Requester, direction: Direction) -> Vec<Permit> {
        std::iter::from_fn(|| scheduler.acquire_permit(requester, direction).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_run_of_refusals_limits_control_requests_and_only_while_it_lasts() {
        let (scheduler, limit) = (Scheduler::new(usize::MAX), Class::Control.get_concurrency_limit(usize::MAX));
        let count_permits = |requester, direction| acquire_all(&scheduler, requester, direction).len();
        (0..1000).for_each(|index| scheduler.record_response(Direction::Write, index % 20 == 0));
        assert_eq!(count_permits(Class::Control.into(), Direction::Write), limit);
        (0..100).for_each(|index| scheduler.record_response(Direction::Write, index % 2 == 1));
        assert_eq!(count_permits(Class::Control.into(), Direction::Read), limit);
        let running = acquire_all(&scheduler, Class::Control.into(), Direction::Write);
        assert_eq!((running.len(), count_permits(Requester::LOG_METADATA, Direction::Write)), (8, limit - 8));

        let mut waiter = Box::pin(scheduler.acquire_permit(Class::Control.into(), Direction::Write));
        assert!((&mut waiter).now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(2)).await;
        scheduler.record_response(Direction::Write, false);
        assert!(waiter.now_or_never().is_some());
        assert_eq!(count_permits(Class::Control.into(), Direction::Write), limit - running.len());
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_recovery_leaves_one_control_request_in_flight_and_retries_go_first() {
        let scheduler = Scheduler::new(usize::MAX);
        (0..100).for_each(|index| scheduler.record_response(Direction::Write, index % 2 == 1));
        let count_control_permits = || acquire_all(&scheduler, Class::Control.into(), Direction::Write).len();
        assert_eq!(count_control_permits(), 8);
        let mut running = acquire_all(&scheduler, Class::Recovery.into(), Direction::Write);
        let [mut first_attempt, mut retry] = [false, true]
            .map(|is_retry| Box::pin(scheduler.enter_window(Class::Recovery.into(), Direction::Write, is_retry)));
        assert!((&mut first_attempt).now_or_never().is_none() && (&mut retry).now_or_never().is_none());
        scheduler.record_response(Direction::Write, true);
        assert_eq!((scheduler.is_recovery_waiting(), count_control_permits()), (true, 1));

        running.pop();
        let _admission = retry.now_or_never().unwrap();
        assert!((&mut first_attempt).now_or_never().is_none());
        running.clear();
        scheduler.record_response(Direction::Write, true);
        assert_eq!((scheduler.is_recovery_waiting(), count_control_permits()), (false, 8));
    }

    #[tokio::test(start_paused = true)]
    async fn throttles_reads_and_writes_separately() {
        let scheduler = Scheduler::new(usize::MAX);
        (0..100).for_each(|index| scheduler.record_response(Direction::Write, index % 2 == 0));
        assert!(scheduler.get_throttle_factor(Direction::Write) > 2.0);
        assert_eq!(scheduler.get_throttle_factor(Direction::Read), 1.0);
    }
}
