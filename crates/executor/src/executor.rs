//! Runs the guests' tasks on as few threads as keep their wait short.
//!
//! Tokio's scheduler wakes another thread whenever two tasks are ready, which costs more than most of these tasks do.
//! Here the thread that receives an event also runs it, and wakes another only for a backlog or a long task. Tokio still
//! supplies the sockets and timers, as an event loop that idle threads take in turn.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use az::SaturatingAs;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::event_loop::{EventLoop, Unparker};
use tokio::runtime::{Builder, Handle};

use crate::interruption::{install_handler, interrupt_thread};
use crate::polling::BusyPolling;

/// Another thread is woken once each running one has more work than this ahead of it.
const MAX_BACKLOG: Duration = Duration::from_micros(150);
/// Busy threads look for new events this often.
const EVENT_INTERVAL: Duration = Duration::from_micros(200);
/// A thread that is blocked or preempted delays the other tasks by at most twice this.
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(1);
/// A thread is interrupted whenever one poll of a task has taken this long.
const INTERRUPTION_INTERVAL: Duration = Duration::from_millis(5);
/// The watchdog sleeps after this many intervals without a task.
const MAX_IDLE_INTERVAL_COUNT: u32 = 4;
/// The limit on the tasks from `tokio::spawn` that run in one turn of the event loop.
const MAX_TOKIO_TASKS_PER_TURN: usize = 16;

thread_local! {
    /// The thread looks at the queue as soon as it has queued all events.
    static IS_IN_EVENT_LOOP: Cell<bool> = const { Cell::new(false) };
}

/// The moving average of the durations of a task's polls, in nanoseconds. Only the thread that polls it changes this.
struct PollCost(AtomicU32);

impl PollCost {
    /// A new task is assumed to be long, since it is spawned to run in parallel.
    fn new() -> Arc<Self> {
        Arc::new(Self(AtomicU32::new((2 * MAX_BACKLOG.as_nanos()).saturating_as())))
    }

    fn get_duration(&self) -> Duration {
        Duration::from_nanos(self.0.load(Relaxed).into())
    }

    fn record_poll(&self, duration: Duration) {
        let mean = (self.get_duration() * 3 + duration.min(MAX_BACKLOG * 8)) / 4;
        self.0.store(mean.as_nanos().saturating_as(), Relaxed);
    }
}

type Runnable = async_task::Runnable<Arc<PollCost>>;

/// The sockets and timers of all tasks.
struct EventSource {
    event_loop: EventLoop,
    polling: BusyPolling,
}

/// Queues the tasks whose sockets or timers are ready.
fn queue_events(event_loop: &mut EventLoop, timeout: Option<Duration>) {
    IS_IN_EVENT_LOOP.set(true);
    event_loop.park_and_tick(timeout, MAX_TOKIO_TASKS_PER_TURN);
    IS_IN_EVENT_LOOP.set(false);
}

struct State {
    /// Each task with its expected duration.
    queue: VecDeque<(Runnable, Duration)>,
    /// The sum of those durations.
    queued_cost: Duration,
    /// `None` while a thread has taken it.
    event_source: Option<EventSource>,
    event_loop_returned_at: Instant,
    /// The thread that has the event loop may block in it, and has not been told to return.
    is_event_loop_blocked: bool,
    /// The threads that will look at `queue` without being woken.
    running_count: u32,
    /// The last one has the warmest caches.
    idle_threads: Vec<Thread>,
    /// Counts the tasks that were taken from `queue`.
    poll_count: u64,
    /// For each thread that polls a task, when it began or was last interrupted.
    poll_start_times: Vec<Option<Instant>>,
    is_watchdog_asleep: bool,
    is_polling_enabled: bool,
}

enum Wakeup {
    EventLoop,
    Thread(Thread),
}

impl State {
    /// Returns the current time.
    fn return_event_source(&mut self, source: EventSource) -> Instant {
        (self.event_source, self.event_loop_returned_at) = (Some(source), Instant::now());
        self.event_loop_returned_at
    }

    fn take_wakeup(&mut self) -> Option<Wakeup> {
        let is_blocked = !self.queue.is_empty() && std::mem::take(&mut self.is_event_loop_blocked);
        let wakeup = match is_blocked {
            true => Wakeup::EventLoop,
            false if self.queue.is_empty() && self.event_source.is_none() => return None,
            false => Wakeup::Thread(self.idle_threads.pop()?),
        };
        self.running_count += 1;
        Some(wakeup)
    }

    /// `own_cost` is the expected duration of the task that the caller is about to run.
    fn take_wakeup_for_backlog(&mut self, own_cost: Duration) -> Option<Wakeup> {
        let is_needed = self.running_count == 0 || self.queued_cost + own_cost > MAX_BACKLOG * self.running_count;
        is_needed.then(|| self.take_wakeup())?
    }
}

/// Its threads never end.
pub struct Executor {
    state: Mutex<State>,
    has_activity: Condvar,
    pub(crate) runtime: Handle,
    unparker: Unparker,
}

impl Executor {
    pub fn start(thread_name: &str, thread_count: usize) -> io::Result<&'static Self> {
        let event_loop = Builder::new_current_thread().enable_all().thread_name(thread_name).build_event_loop()?;
        let (runtime, unparker) = (event_loop.handle().clone(), event_loop.unparker());
        let state = State {
            queue: VecDeque::new(),
            queued_cost: Duration::ZERO,
            event_source: Some(EventSource { event_loop, polling: BusyPolling::default() }),
            event_loop_returned_at: Instant::now(),
            is_event_loop_blocked: false,
            running_count: thread_count.saturating_as(),
            idle_threads: Vec::with_capacity(thread_count),
            poll_count: 0,
            poll_start_times: vec![None; thread_count],
            is_watchdog_asleep: false,
            is_polling_enabled: false,
        };
        let executor: &Self =
            Box::leak(Box::new(Self { state: Mutex::new(state), has_activity: Condvar::new(), runtime, unparker }));
        install_handler()?;
        let start_worker =
            |index| thread::Builder::new().name(thread_name.into()).spawn(move || executor.run_worker(index));
        let workers: Vec<JoinHandle<()>> = (0..thread_count).map(start_worker).collect::<io::Result<_>>()?;
        thread::Builder::new()
            .name(format!("{thread_name}-watchdog"))
            .spawn(move || executor.run_watchdog(&workers))?;
        Ok(executor)
    }

    /// Lets one thread poll for events that are expected soon, which takes up to one core.
    pub fn enable_polling(&self) {
        self.state.lock().is_polling_enabled = true;
    }

    pub(crate) fn spawn_task(&'static self, task: impl Future<Output = ()> + Send + 'static) {
        let builder = async_task::Builder::new().metadata(PollCost::new());
        let (runnable, handle) = builder.spawn(|_| task, |runnable| self.schedule_task(runnable));
        handle.detach();
        runnable.schedule();
    }

    fn schedule_task(&self, runnable: Runnable) {
        let (cost, mut state) = (runnable.metadata().get_duration(), self.state.lock());
        state.queue.push_back((runnable, cost));
        state.queued_cost += cost;
        let wakeup = if IS_IN_EVENT_LOOP.get() { None } else { state.take_wakeup_for_backlog(Duration::ZERO) };
        drop(state);
        self.wake_thread(wakeup);
    }

    fn wake_thread(&self, wakeup: Option<Wakeup>) {
        match wakeup {
            Some(Wakeup::EventLoop) => self.unparker.unpark(),
            Some(Wakeup::Thread(thread)) => thread.unpark(),
            None => {}
        }
    }

    fn run_worker(&'static self, thread_index: usize) {
        let (_context, mut state) = (self.enter(), self.state.lock());
        let mut now = Instant::now();
        loop {
            let is_event_due = now - state.event_loop_returned_at > EVENT_INTERVAL && !state.queue.is_empty();
            if let Some(mut source) = state.event_source.take_if(|_| is_event_due) {
                MutexGuard::unlocked(&mut state, || queue_events(&mut source.event_loop, Some(Duration::ZERO)));
                now = state.return_event_source(source);
            } else if let Some((runnable, cost)) = state.queue.pop_front() {
                state.poll_start_times[thread_index] = Some(now);
                now = self.run_task(&mut state, runnable, cost, now);
                state.poll_start_times[thread_index] = None;
            } else if let Some(mut source) = state.event_source.take() {
                self.wait_for_task(&mut state, &mut source, now);
                now = state.return_event_source(source);
            } else {
                let (thread, thread_id) = (thread::current(), thread::current().id());
                state.running_count -= 1;
                state.idle_threads.push(thread);
                while state.idle_threads.iter().any(|thread| thread.id() == thread_id) {
                    MutexGuard::unlocked(&mut state, thread::park);
                }
                now = Instant::now();
            }
        }
    }

    /// Returns once the queue has a task. It polls only while no other thread runs, so a busy host spends little on that.
    fn wait_for_task(&self, state: &mut MutexGuard<State>, source: &mut EventSource, start: Instant) {
        let EventSource { event_loop, polling } = source;
        if state.is_polling_enabled && state.running_count == 1 {
            let poll_events = || {
                queue_events(event_loop, Some(Duration::ZERO));
                !self.state.lock().queue.is_empty()
            };
            MutexGuard::unlocked(state, || polling.poll_until(start, poll_events));
        }
        while state.queue.is_empty() {
            state.is_event_loop_blocked = true;
            state.running_count -= 1;
            MutexGuard::unlocked(state, || queue_events(event_loop, None));
            state.running_count += u32::from(std::mem::take(&mut state.is_event_loop_blocked));
        }
        polling.record_wait(start.elapsed());
    }

    /// Returns the time of its end.
    fn run_task(&self, state: &mut MutexGuard<State>, runnable: Runnable, cost: Duration, start: Instant) -> Instant {
        state.queued_cost -= cost;
        state.poll_count += 1;
        let wakeup = state.take_wakeup_for_backlog(cost);
        if std::mem::take(&mut state.is_watchdog_asleep) {
            self.has_activity.notify_one();
        }
        MutexGuard::unlocked(state, || {
            self.wake_thread(wakeup);
            let poll_cost = runnable.metadata().clone();
            runnable.run();
            let end = Instant::now();
            poll_cost.record_poll(end - start);
            end
        })
    }

    /// Wakes another thread if the running ones have neither started a task nor looked for events for a whole interval.
    fn run_watchdog(&self, workers: &[JoinHandle<()>]) -> ! {
        let (mut state, mut idle_count) = (self.state.lock(), 0);
        loop {
            let poll_count = state.poll_count;
            MutexGuard::unlocked(&mut state, || thread::sleep(WATCHDOG_INTERVAL));
            let now = Instant::now();
            for (start_time, worker) in state.poll_start_times.iter_mut().zip(workers) {
                if start_time.is_some_and(|time| now - time > INTERRUPTION_INTERVAL) {
                    *start_time = Some(now);
                    interrupt_thread(worker);
                }
            }
            idle_count = if state.poll_count == poll_count { idle_count + 1 } else { 0 };
            if idle_count > 0 && state.running_count > 0 {
                idle_count = 0;
                let wakeup = state.take_wakeup();
                MutexGuard::unlocked(&mut state, || self.wake_thread(wakeup));
            } else if idle_count >= MAX_IDLE_INTERVAL_COUNT {
                state.is_watchdog_asleep = true;
                self.has_activity.wait_while(&mut state, |state| state.is_watchdog_asleep);
            }
        }
    }
}
