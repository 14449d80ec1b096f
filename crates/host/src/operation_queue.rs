//! Starts operations on disks only as fast as the store serves them. See `journal/operation-queue.md`.
//!
//! Running operations share the store's requests, so with too many of them all reach their timeout. The excess waits
//! here instead, where it can still be refused without effect.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use wakedisk_store::{Backlog, Environment};

/// The store is behind while more requests of operations wait than one for this many in flight.
const WAITING_REQUEST_DIVISOR: usize = 4;
/// So many operations may always run, and so many of their requests may always wait.
const MIN_CONCURRENCY: usize = 16;
const DISPATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Each interval changes the limit on running operations by this fraction. Their writes follow their reads, so
/// the store's backlog responds only after several round trips.
const LIMIT_STEP: f64 = 1.0 / 32.0;

/// An owner's waiting operations start in this order, so that the disks that exist finish their lifetimes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OperationKind {
    Deletion,
    Wake,
    /// Of a disk, a fork or a snapshot.
    Creation,
}

struct Waiter {
    since: Instant,
    sender: oneshot::Sender<OperationPermit>,
}

/// Counts as a running operation until it is dropped.
pub struct OperationPermit {
    _running: Arc<()>,
}

#[derive(Default)]
struct State {
    /// By owner. No queue is empty.
    waiters: BTreeMap<Arc<str>, BTreeMap<OperationKind, VecDeque<Waiter>>>,
    /// The keys of `waiters`, in the order of their turns.
    owners: VecDeque<Arc<str>>,
    is_dispatching: bool,
}

impl State {
    fn pop_waiter(&mut self) -> Option<Waiter> {
        let owner = self.owners.pop_front()?;
        let queues = self.waiters.get_mut(&owner)?;
        let mut queue = queues.first_entry()?;
        let waiter = queue.get_mut().pop_front();
        if queue.get().is_empty() {
            queue.remove();
        }
        if queues.is_empty() {
            self.waiters.remove(&owner);
        } else {
            self.owners.push_back(owner);
        }
        waiter
    }

    /// Returns the age of the oldest such operation that still waits.
    fn get_wait_time(&mut self, owner: &str, kind: OperationKind) -> Option<Duration> {
        let queue = self.waiters.get_mut(owner)?.get_mut(&kind)?;
        while queue.len() > 1 && queue.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {}
        queue.front().filter(|waiter| !waiter.sender.is_closed()).map(|waiter| waiter.since.elapsed())
    }
}

pub struct OperationQueue {
    environment: Arc<dyn Environment>,
    get_backlog: Box<dyn Fn() -> Backlog + Send + Sync>,
    /// Each permit has a clone.
    running: Arc<()>,
    state: Mutex<State>,
}

impl OperationQueue {
    /// `get_backlog` describes the store requests of operations.
    pub fn new(environment: Arc<dyn Environment>, get_backlog: impl Fn() -> Backlog + Send + Sync + 'static) -> Self {
        Self { environment, get_backlog: Box::new(get_backlog), running: Arc::default(), state: Mutex::default() }
    }

    /// Waits for the turn of an operation that must end within `max_duration`. Fails at once if an earlier one like it
    /// has waited for a quarter of that, or itself after three quarters. The error is that time.
    pub async fn admit_operation(
        self: &Arc<Self>,
        owner: Arc<str>,
        kind: OperationKind,
        max_duration: Duration,
    ) -> Result<OperationPermit, Duration> {
        let (sender, receiver) = oneshot::channel();
        {
            let state = &mut *self.state.lock();
            // A burst would start before its first request waits, and a snapshot holds its disk's memory meanwhile.
            let has_spare_requests = || !(self.get_backlog)().is_limited && !self.is_store_behind();
            if state.owners.is_empty() && (self.count_running_operations() < MIN_CONCURRENCY || has_spare_requests()) {
                return Ok(OperationPermit { _running: self.running.clone() });
            }
            if let Some(wait_time) = state.get_wait_time(&owner, kind).filter(|time| *time > max_duration / 4) {
                return Err(wait_time);
            }
            let queues = state.waiters.entry(owner.clone()).or_default();
            state.owners.extend(queues.is_empty().then_some(owner));
            queues.entry(kind).or_default().push_back(Waiter { since: Instant::now(), sender });
            if !std::mem::replace(&mut state.is_dispatching, true) {
                self.environment.spawn(self.clone().dispatch_waiters());
            }
        }
        let max_wait_time = max_duration / 4 * 3;
        timeout(max_wait_time, receiver).await.ok().and_then(Result::ok).ok_or(max_wait_time)
    }

    /// Omits those whose keys the store keeps refusing. They end only at their timeout, whatever the load.
    fn count_running_operations(&self) -> usize {
        (Arc::strong_count(&self.running) - 1).saturating_sub((self.get_backlog)().failing_count)
    }

    fn is_store_behind(&self) -> bool {
        let Backlog { running_count, waiting_count, failing_count, .. } = (self.get_backlog)();
        waiting_count.saturating_sub(failing_count) > MIN_CONCURRENCY + running_count / WAITING_REQUEST_DIVISOR
    }

    /// Runs while operations wait. One that hangs takes no store requests, so the limit grows past it.
    async fn dispatch_waiters(self: Arc<Self>) {
        let mut limit = self.count_running_operations() as f64;
        loop {
            sleep(DISPATCH_INTERVAL).await;
            let running_count = self.count_running_operations() as f64;
            limit = match self.is_store_behind() {
                true => limit.min(running_count) * (1.0 - LIMIT_STEP),
                false => limit * (1.0 + LIMIT_STEP),
            };
            limit = limit.max(MIN_CONCURRENCY as f64);
            let (state, mut remaining_count) =
                (&mut *self.state.lock(), (limit - running_count).saturating_as::<usize>());
            while remaining_count > 0
                && let Some(waiter) = state.pop_waiter()
            {
                let permit = OperationPermit { _running: self.running.clone() };
                remaining_count -= usize::from(waiter.sender.send(permit).is_ok());
            }
            state.is_dispatching = !state.owners.is_empty();
            if !state.is_dispatching {
                return;
            }
        }
    }
}
