//! The sources of nondeterminism, injected so that the simulator runs the production code.

use std::pin::Pin;
use std::time::Duration;

/// Clock, randomness and task execution. Timers are `tokio::time`, which the simulator pauses.
pub trait Environment: Send + Sync + 'static {
    /// Monotonic time that keeps running while the process or machine is suspended. Leases use this clock.
    fn get_boot_time(&self) -> Duration;

    /// Wall-clock time since the Unix epoch. It is only ever displayed.
    fn get_unix_time(&self) -> Duration;

    fn generate_random(&self) -> u64;

    fn spawn_task(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>);

    /// Runs CPU-bound work or file I/O without blocking other tasks.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);
}
