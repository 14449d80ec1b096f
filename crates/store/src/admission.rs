//! Admits a host's reads, or its writes, by priority while the store throttles. See `journal/admission.md`.
//!
//! Each class has a [`RequestWindow`], which sets its priority among all hosts. Within the host, a class whose requests
//! wait also preempts those of lower ranks. Nothing is limited unless the store throttles.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::class::{Class, Requester};
use crate::request_window::{Rank, RequestWindow};
use crate::waiter_queue::WaiterQueue;

/// The weight of one response in `WindowGroup::throttled_fraction`.
const RESPONSE_WEIGHT: f64 = 0.02;
/// A window ends this long after the last 503. One that has waiters first doubles in each round trip until they are
/// admitted, because a whole backlog at once would get the requests of all ranks refused.
const WINDOW_RETENTION: Duration = Duration::from_secs(2);
/// A directory is hot after this many 503s, until it has had none for `REFUSAL_RETENTION`.
const HOT_REFUSAL_COUNT: u32 = 16;
const REFUSAL_RETENTION: Duration = Duration::from_secs(5);
/// One request in flight would still take a twentieth of a host's share of the store, in each preempted class.
const PREEMPTED_DELAY: Duration = Duration::from_millis(300);
/// GC and scans rank with the foreground once their queue has not been empty for this long, so garbage stays bounded.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(10);

/// Stores limit each partition of their keys, and do not tell a key's partition. The directories that keep getting 503s
/// have windows of their own, so that other requests neither queue behind theirs nor slow down for their refusals.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Directories {
    Ordinary,
    Hot,
}

#[derive(Default)]
struct ClassQueue {
    window: RequestWindow,
    running_count: usize,
    waiters: WaiterQueue<WindowPermit>,
    /// Since when `waiters` has not been empty.
    waiting_since: Option<Instant>,
}

#[derive(Default)]
struct WindowGroup {
    queues: [ClassQueue; Class::ALL.len()],
    /// Among about the last `1 / RESPONSE_WEIGHT` responses.
    throttled_fraction: f64,
    /// The time of the last 503, for `WINDOW_RETENTION`.
    throttled_at: Option<Instant>,
}

#[derive(Default)]
struct State {
    /// By [`Directories`].
    groups: [WindowGroup; 2],
    /// By the hash of a directory: its 503s, and the time of the last.
    refusals: FxHashMap<u64, (u32, Instant)>,
    waiter_count: usize,
    are_checkpoints_urgent: bool,
}

fn hash_directory(key: &str) -> u64 {
    FxBuildHasher.hash_one(key.rsplit_once('/').map(|(directory, _)| directory))
}

impl State {
    fn classify_key(&self, key: &str) -> Directories {
        match self.refusals.get(&hash_directory(key)) {
            Some((HOT_REFUSAL_COUNT.., refused_at)) if refused_at.elapsed() < REFUSAL_RETENTION => Directories::Hot,
            _ => Directories::Ordinary,
        }
    }

    fn count_refusal(&mut self, key: &str) {
        let now = Instant::now();
        if self.refusals.len() == self.refusals.capacity() {
            self.refusals.retain(|_, (_, refused_at)| now - *refused_at < REFUSAL_RETENTION);
            self.refusals.reserve(self.refusals.len());
        }
        let (count, refused_at) = self.refusals.entry(hash_directory(key)).or_insert((0, now));
        *count = if now - *refused_at < REFUSAL_RETENTION { count.saturating_add(1) } else { 1 };
        *refused_at = now;
    }

    fn expire_windows(&mut self) {
        for group in &mut self.groups {
            group.throttled_at.take_if(|time| time.elapsed() >= WINDOW_RETENTION);
            if group.throttled_at.is_none() {
                let idle_queues = group.queues.iter_mut().filter(|queue| queue.waiters.is_empty());
                idle_queues.for_each(|queue| queue.window = RequestWindow::default());
            }
        }
    }

    fn get_queue(&self, directories: Directories, class: Class) -> &ClassQueue {
        &self.groups[directories as usize].queues[class as usize]
    }

    fn get_rank(&self, directories: Directories, class: Class) -> Option<Rank> {
        let waiting_since = self.get_queue(directories, class).waiting_since;
        match class {
            Class::Checkpoint if self.are_checkpoints_urgent => Some(Rank::Writeback),
            Class::Gc | Class::Scan if waiting_since.is_some_and(|time| time.elapsed() >= MAX_BACKLOG_AGE) => {
                Some(Rank::Foreground)
            }
            _ => class.get_rank(),
        }
    }

    /// An ordinary directory may lie in the partition of a hot one, so its waiters preempt in both groups.
    fn is_preempted(&self, directories: Directories, rank: Rank) -> bool {
        let has_higher_waiters = |directories| {
            Class::ALL.into_iter().any(|class| {
                !self.get_queue(directories, class).waiters.is_empty()
                    && self.get_rank(directories, class).is_some_and(|other| other.is_preempting(rank))
            })
        };
        self.waiter_count > 0 && [Directories::Ordinary, directories].into_iter().any(has_higher_waiters)
    }

    /// Returns the delay before a request that is admitted now, or `None` if it has to wait.
    fn check_room(&self, directories: Directories, class: Class) -> Option<Duration> {
        let (queue, rank) = (self.get_queue(directories, class), self.get_rank(directories, class)?);
        let (limit, delay) = match (self.is_preempted(directories, rank), class.get_preempted_limit()) {
            (true, Some(limit)) => (limit, Duration::ZERO),
            (true, None) => (1, PREEMPTED_DELAY),
            (false, _) => (queue.window.get_limit(rank), Duration::ZERO),
        };
        (queue.running_count < limit).then_some(delay)
    }
}

#[derive(Default)]
pub(crate) struct Admission(Mutex<State>);

/// Counts as running in its window until it is dropped.
pub(crate) struct WindowPermit {
    /// `None` if the permit never reached its waiter.
    admission: Option<Arc<Admission>>,
    directories: Directories,
    class: Class,
    delay: Duration,
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let Some(admission) = self.admission.take() else { return };
        let state = &mut admission.0.lock();
        let group = &mut state.groups[self.directories as usize];
        let queue = &mut group.queues[self.class as usize];
        queue.running_count -= 1;
        if group.throttled_at.is_none() {
            queue.window.widen();
        }
        admission.admit_waiters(state);
    }
}

impl Admission {
    /// Each class has room for one request, so the end of a request always follows a waiter's arrival.
    fn admit_waiters(self: &Arc<Self>, state: &mut State) {
        state.expire_windows();
        if state.waiter_count == 0 {
            return;
        }
        for directories in [Directories::Ordinary, Directories::Hot] {
            let mut classes = Class::ALL;
            classes.sort_by_key(|class| Reverse(state.get_rank(directories, *class)));
            for class in classes {
                while !state.get_queue(directories, class).waiters.is_empty()
                    && let Some(delay) = state.check_room(directories, class)
                {
                    let queue = &mut state.groups[directories as usize].queues[class as usize];
                    let waiter = queue.waiters.pop().expect("the queue is not empty");
                    queue.waiting_since.take_if(|_| queue.waiters.is_empty());
                    match waiter.send(WindowPermit { admission: Some(self.clone()), directories, class, delay }) {
                        Ok(()) => queue.running_count += 1,
                        Err(mut undelivered) => undelivered.admission = None,
                    }
                    state.waiter_count -= 1;
                }
            }
        }
    }

    /// Returns `None` if no window applies to `requester`. The caller must hold no upload permit: requests in the window
    /// wait for those, and a higher rank would wait for the uploads that it has preempted.
    pub async fn enter_window(
        self: &Arc<Self>,
        requester: Requester,
        key: &str,
        is_retry: bool,
    ) -> Option<WindowPermit> {
        let Requester { class, owner } = requester;
        if !requester.has_window() {
            return None;
        }
        let permit = match self.enter_or_enqueue(class, owner, key, is_retry) {
            Ok(permit) => permit,
            Err(receiver) => receiver.await.expect("the queue outlives its waiters"),
        };
        if !permit.delay.is_zero() {
            tokio::time::sleep(permit.delay).await;
        }
        Some(permit)
    }

    fn enter_or_enqueue(
        self: &Arc<Self>,
        class: Class,
        owner: u128,
        key: &str,
        is_retry: bool,
    ) -> Result<WindowPermit, oneshot::Receiver<WindowPermit>> {
        let state = &mut *self.0.lock();
        self.admit_waiters(state);
        let directories = state.classify_key(key);
        let delay = state.check_room(directories, class);
        let queue = &mut state.groups[directories as usize].queues[class as usize];
        if let Some(delay) = delay {
            queue.running_count += 1;
            return Ok(WindowPermit { admission: Some(self.clone()), directories, class, delay });
        }
        state.waiter_count += 1;
        queue.waiting_since.get_or_insert_with(Instant::now);
        Err(queue.waiters.push(owner, is_retry))
    }

    /// The responses to all classes update the windows of all classes.
    pub fn record_response(self: &Arc<Self>, key: &str, is_throttled: bool) {
        let state = &mut *self.0.lock();
        state.expire_windows();
        let directories = state.classify_key(key);
        let ranks = Class::ALL.map(|class| state.get_rank(directories, class));
        let group = &mut state.groups[directories as usize];
        group.throttled_fraction += RESPONSE_WEIGHT * (f64::from(is_throttled) - group.throttled_fraction);
        for (rank, queue) in ranks.into_iter().zip(&mut group.queues) {
            match rank {
                Some(rank) if is_throttled => {
                    queue.window.record_refusal(rank, queue.running_count, group.throttled_fraction)
                }
                Some(rank) => queue.window.record_success(rank),
                None => {}
            }
        }
        if is_throttled {
            group.throttled_at = Some(Instant::now());
            state.count_refusal(key);
        }
        self.admit_waiters(state);
    }

    pub fn set_checkpoints_urgent(self: &Arc<Self>, is_urgent: bool) {
        let state = &mut *self.0.lock();
        state.are_checkpoints_urgent = is_urgent;
        self.admit_waiters(state);
    }

    pub fn has_waiters(&self, class: Class) -> bool {
        self.0.lock().groups.iter().any(|group| !group.queues[class as usize].waiters.is_empty())
    }

    pub fn is_class_limited(&self, class: Class) -> bool {
        let state = &mut *self.0.lock();
        state.expire_windows();
        state.get_queue(Directories::Ordinary, class).window.is_limited()
    }

    pub fn count_waiting_requests(&self, class: Class) -> usize {
        self.0.lock().groups.iter().map(|group| group.queues[class as usize].waiters.len()).sum()
    }

    /// Returns whether no user or guest waits for the requests of `class`.
    pub fn is_deferrable(&self, class: Class) -> bool {
        class == Class::Gc || class == Class::Checkpoint && !self.0.lock().are_checkpoints_urgent
    }

    pub fn count_running_requests(&self, class: Class) -> usize {
        self.0.lock().groups.iter().map(|group| group.queues[class as usize].running_count).sum()
    }

    /// Returns whether a window limits the requests of any class for `key`.
    pub fn is_throttled(&self, key: &str) -> bool {
        let state = &mut *self.0.lock();
        state.expire_windows();
        state.groups[state.classify_key(key) as usize].queues.iter().any(|queue| queue.window.is_limited())
    }
}

#[cfg(test)]
mod tests;
