//! A simulated host process, whose tasks can be paused and crashed together.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tracing::Instrument;
use wakedisk_store::{Environment, Pool};

use crate::{Random, task_context};

/// More polls than this at one instant are a busy loop, which would stop the paused clock forever.
const MAX_POLLS_PER_INSTANT: u64 = 2_000_000;

#[derive(Debug, Clone, Copy)]
pub struct ProcessOptions {
    /// The rate of the boot clock relative to simulated time.
    pub clock_rate: f64,
    /// The probability that a runnable task yields to the other runnable tasks.
    pub yield_probability: f64,
    /// The probability that a new task or blocking job starts up to 50 ms late.
    pub start_delay_probability: f64,
    /// Whether an illegal transition panics. Only a test that replaces single objects of the store can expect one.
    pub is_violation_fatal: bool,
}

impl Default for ProcessOptions {
    fn default() -> Self {
        Self { clock_rate: 1.0, yield_probability: 0.0, start_delay_probability: 0.0, is_violation_fatal: true }
    }
}

/// An [`Environment`] on the current tokio runtime. Clones refer to the same process.
#[derive(Clone)]
pub struct Process(Arc<Shared>);

struct Shared {
    options: ProcessOptions,
    random: Random,
    started_at: Instant,
    boot_time_at_start: Duration,
    wall_clock_offset_seconds: Mutex<i64>,
    crash: CancellationToken,
    span: tracing::Span,
    scheduling: Mutex<Scheduling>,
    /// `None` while jobs take no time.
    job_queues: Mutex<Option<JobQueues>>,
}

struct JobQueues {
    job_duration: Duration,
    end_times: HashMap<Pool, Instant>,
}

impl JobQueues {
    /// Returns the time at which the job ends.
    fn add_job(&mut self, pool: Pool) -> Instant {
        let end_time = self.end_times.entry(pool).or_insert_with(Instant::now);
        *end_time = Instant::now().max(*end_time) + self.job_duration;
        *end_time
    }
}

struct Scheduling {
    is_paused: bool,
    /// The end of the latest pause.
    resumed_at: Option<Instant>,
    paused_wakers: Vec<Waker>,
    last_poll_at: Instant,
    poll_count: u64,
}

impl Process {
    pub fn new(seed: u64) -> Self {
        Self::with_options(seed, ProcessOptions::default())
    }

    pub fn set_wall_clock_offset(&self, seconds: i64) {
        *self.0.wall_clock_offset_seconds.lock() = seconds;
    }

    /// From now on each pool runs one job at a time, which takes `job_duration`.
    pub fn set_job_duration(&self, job_duration: Duration) {
        *self.0.job_queues.lock() = Some(JobQueues { job_duration, end_times: HashMap::new() });
    }

    /// The process's tasks run in the current tracing span.
    pub fn with_options(seed: u64, options: ProcessOptions) -> Self {
        let (random, now) = (Random::new(seed), Instant::now());
        Self(Arc::new(Shared {
            options,
            boot_time_at_start: random.draw_duration(0..1_000_000_000),
            wall_clock_offset_seconds: Mutex::default(),
            random,
            started_at: now,
            crash: CancellationToken::new(),
            span: tracing::Span::current(),
            job_queues: Mutex::default(),
            scheduling: Mutex::new(Scheduling {
                is_paused: false,
                resumed_at: None,
                paused_wakers: Vec::new(),
                last_poll_at: now,
                poll_count: 0,
            }),
        }))
    }

    /// Starts `task` as part of this process. The result is `None` if the process crashes first.
    pub fn run<T, F>(&self, task: F) -> impl Future<Output = Option<T>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_task(Box::pin(async move { drop(sender.send(task.await)) }));
        async move { receiver.await.ok() }
    }

    /// Freezes every task. The clocks keep running, and requests that were sent still take effect.
    pub fn pause(&self) {
        self.0.scheduling.lock().is_paused = true;
    }

    pub fn resume(&self) {
        let mut scheduling = self.0.scheduling.lock();
        if std::mem::take(&mut scheduling.is_paused) {
            scheduling.resumed_at = Some(Instant::now());
        }
        scheduling.paused_wakers.drain(..).for_each(Waker::wake);
    }

    pub fn has_pause_since(&self, start_time: Instant) -> bool {
        let scheduling = self.0.scheduling.lock();
        scheduling.is_paused || scheduling.resumed_at >= Some(start_time)
    }

    /// Drops every task without polling it again.
    pub fn crash(&self) {
        self.0.crash.cancel();
    }

    pub fn is_crashed(&self) -> bool {
        self.0.crash.is_cancelled()
    }

    pub async fn wait_until_crashed(&self) {
        self.0.crash.cancelled().await;
    }
}

impl Shared {
    fn poll_runnable(&self, context: &Context<'_>) -> Poll<()> {
        let mut scheduling = self.scheduling.lock();
        if scheduling.is_paused {
            scheduling.paused_wakers.push(context.waker().clone());
            return Poll::Pending;
        }
        let now = Instant::now();
        scheduling.poll_count = if now == scheduling.last_poll_at { scheduling.poll_count + 1 } else { 0 };
        scheduling.last_poll_at = now;
        assert!(scheduling.poll_count < MAX_POLLS_PER_INSTANT, "tasks are polled forever without time advancing");
        if self.random.draw_bool(self.options.yield_probability) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(())
    }
}

impl Environment for Process {
    fn get_boot_time(&self) -> Duration {
        self.0.boot_time_at_start + self.0.started_at.elapsed().mul_f64(self.0.options.clock_rate)
    }

    fn get_unix_time(&self) -> Duration {
        Duration::from_secs(1_800_000_000u64.strict_add_signed(*self.0.wall_clock_offset_seconds.lock()))
            + self.get_boot_time()
    }

    fn generate_random(&self) -> u64 {
        self.0.random.draw_u64()
    }

    fn report_violation(&self, description: &str) {
        assert!(!self.0.options.is_violation_fatal, "{description}");
    }

    fn spawn_task(&self, mut task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let shared = self.0.clone();
        let is_delayed = shared.random.draw_bool(shared.options.start_delay_probability);
        let delay = is_delayed.then(|| shared.random.draw_duration(1..50));
        let gated_task = async move {
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
            }
            let poll_task = poll_fn(|context| {
                std::task::ready!(shared.poll_runnable(context));
                task.as_mut().poll(context)
            });
            tokio::select! {
                biased;
                () = shared.crash.cancelled() => {}
                () = poll_task => {}
            }
        };
        tokio::spawn(task_context::attach_to(task_context::get_current(), gated_task).instrument(self.0.span.clone()));
    }

    fn spawn_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        let end_time = self.0.job_queues.lock().as_mut().map(|queues| queues.add_job(pool));
        self.spawn_task(Box::pin(async move {
            if let Some(end_time) = end_time {
                tokio::time::sleep_until(end_time).await;
            }
            job();
        }));
    }
}
