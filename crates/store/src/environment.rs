//! The sources of nondeterminism, injected so that the simulator runs the production code.

mod worker_pool;

use std::pin::Pin;
use std::time::Duration;

use az::{SaturatingAs, StrictAs};
use tokio::sync::oneshot;

use self::worker_pool::WorkerPool;
use crate::SaturatingDuration;

/// The threads that run a blocking job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Pool {
    /// CPU-bound work.
    Compute,
    /// The CPU-bound work of takeovers, which takes seconds for one log. It has its own queue, so that no flush or read
    /// waits behind it, and the priority of `Background`. See `journal/zone-loss.md`.
    Recovery,
    /// CPU-bound work that no flush waits for. It has its own queue, and a lower priority than `Compute`.
    Background,
    /// File I/O, which may hang for any length of time, and so must not hold up CPU-bound work.
    Io,
    /// File I/O at the priority of `Background`. Most of its time goes to allocating the page cache.
    BackgroundIo,
}

/// Clock, randomness and task execution. Timers are `tokio::time`, which the simulator pauses.
pub trait Environment: Send + Sync + 'static {
    /// Monotonic time that keeps running while the process or machine is suspended. Leases use this clock.
    fn get_boot_time(&self) -> Duration;

    /// Wall-clock time since the Unix epoch. No protocol relies on it.
    fn get_unix_time(&self) -> Duration;

    /// Keys and salts come from it, so outside tests it is cryptographically secure.
    fn generate_random(&self) -> u64;

    /// The number of file descriptors that the process may have open, less those that its guests have reserved.
    fn get_descriptor_limit(&self) -> usize {
        usize::MAX
    }

    /// Is called for a write that is refused because it breaks the protocol. A restored object can cause that, so only the
    /// simulator and tests panic.
    fn report_violation(&self, description: &str) {
        tracing::error!("{description}");
    }

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>);

    /// Runs work that would block other tasks.
    fn spawn_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>);
}

impl dyn Environment {
    pub fn generate_id<T: From<u128>>(&self) -> T {
        (u128::from(self.generate_random()) << 64 | u128::from(self.generate_random())).into()
    }

    /// Returns a uniformly random duration between half of `duration` and all of it.
    pub fn add_jitter(&self, duration: Duration) -> Duration {
        duration.saturating_mul_f64(0.5 + (self.generate_random() % 1024) as f64 / 2048.0)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task(Box::pin(task));
    }

    /// Starts `task` now. It runs to completion even if the returned future is dropped.
    pub fn run_detached<T, F>(&self, task: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move { drop(sender.send(task.await)) });
        receive_result(receiver)
    }

    /// Starts `job` now. It runs to completion even if the returned future is dropped.
    pub fn run_job<T, F>(&self, pool: Pool, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.spawn_job(pool, Box::new(move || drop(sender.send(job()))));
        receive_result(receiver)
    }

    pub async fn run_blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        self.run_job(Pool::Compute, job).await
    }
}

/// A task is dropped unfinished only when its whole process ends, so its result then never arrives.
async fn receive_result<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(result) => result,
        Err(_) => std::future::pending().await,
    }
}

/// Added to the nice value of background threads. On a busy core, each gets a quarter of the time.
const BACKGROUND_NICE_INCREMENT: i32 = 5;

/// Each pool has one thread for this much of the memory limit. A thread's allocator heap keeps several MiB of free blocks,
/// which no other thread can use or release.
const MEMORY_PER_THREAD: u64 = 16 << 20;

fn count_pool_threads(core_count: usize, memory_limit: u64) -> usize {
    core_count.min((memory_limit / MEMORY_PER_THREAD).saturating_as()).clamp(4, 16)
}

/// The production environment: the system's clocks and the current tokio runtime.
pub struct SystemEnvironment {
    runtime: tokio::runtime::Handle,
    /// A fixed pool: every thread keeps an allocator heap, so threads beyond the cores only cost memory.
    workers: WorkerPool,
    recovery_workers: WorkerPool,
    background_workers: WorkerPool,
    background_io_workers: WorkerPool,
    get_descriptor_limit: fn() -> usize,
}

impl SystemEnvironment {
    /// Must be called within a tokio runtime.
    #[expect(clippy::new_without_default, reason = "it depends on the ambient runtime")]
    pub fn new() -> Self {
        Self::with_limits(u64::MAX, || usize::MAX)
    }

    /// Like [`Self::new`], for a host with this `--memory-limit` and [`Environment::get_descriptor_limit`].
    pub fn with_limits(memory_limit: u64, get_descriptor_limit: fn() -> usize) -> Self {
        let thread_count =
            count_pool_threads(std::thread::available_parallelism().map_or(1, usize::from), memory_limit);
        Self {
            runtime: tokio::runtime::Handle::current(),
            workers: WorkerPool::start("compute", thread_count, 0),
            recovery_workers: WorkerPool::start("recovery", thread_count, BACKGROUND_NICE_INCREMENT),
            background_workers: WorkerPool::start("background", thread_count, BACKGROUND_NICE_INCREMENT),
            background_io_workers: WorkerPool::start("background-io", thread_count, BACKGROUND_NICE_INCREMENT),
            get_descriptor_limit,
        }
    }
}

impl Environment for SystemEnvironment {
    fn get_descriptor_limit(&self) -> usize {
        (self.get_descriptor_limit)()
    }

    fn get_boot_time(&self) -> Duration {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
        Duration::new(time.tv_sec.strict_as::<u64>(), time.tv_nsec.strict_as::<u32>())
    }

    fn get_unix_time(&self) -> Duration {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        self.runtime.spawn(task);
    }

    fn spawn_job(&self, pool: Pool, job: Box<dyn FnOnce() + Send>) {
        match pool {
            Pool::Compute => self.workers.spawn_job(job),
            Pool::Recovery => self.recovery_workers.spawn_job(job),
            Pool::Background => self.background_workers.spawn_job(job),
            Pool::BackgroundIo => self.background_io_workers.spawn_job(job),
            Pool::Io => drop(self.runtime.spawn_blocking(job)),
        }
    }
}

#[tokio::test]
async fn background_jobs_have_a_lower_priority_and_delay_no_compute_job() {
    let environment: &dyn Environment = &SystemEnvironment::new();
    let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
    let lock = std::sync::Arc::new(tokio::sync::RwLock::new(()));
    let guard = lock.write().await;
    let start_blocked_job = |lock: std::sync::Arc<tokio::sync::RwLock<()>>| {
        environment.run_job(Pool::Background, move || {
            drop(lock.blocking_read());
            get_nice_value()
        })
    };
    let mut jobs: Vec<_> = std::iter::repeat_n(lock.clone(), 32).map(start_blocked_job).collect();
    assert_eq!(environment.run_blocking(get_nice_value).await, get_nice_value());
    let expected_value = (get_nice_value() + BACKGROUND_NICE_INCREMENT).min(19);
    assert_eq!(environment.run_job(Pool::BackgroundIo, get_nice_value).await, expected_value);
    assert_eq!(environment.run_job(Pool::Recovery, get_nice_value).await, expected_value);
    drop(guard);
    assert_eq!(jobs.pop().unwrap().await, expected_value);
}

#[test]
fn small_memory_limit_has_the_threads_of_a_small_machine() {
    assert_eq!([8, 64, 128, 1024].map(|mebibytes| count_pool_threads(32, mebibytes << 20)), [4, 4, 8, 16]);
}
