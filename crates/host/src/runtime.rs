//! The threads that run a host's tasks.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use wakedisk_executor::Executor;

/// A runtime has this many threads, or one for each `CORES_PER_THREAD` cores if that is more.
const BASE_THREAD_COUNT: usize = 8;
const CORES_PER_THREAD: usize = 4;

/// Serves guests' requests, and nothing else. An upload needs a poll for each write to its socket, so in a run queue
/// behind a thousand busy guests, commits and heartbeats would take seconds. See `journal/flush-cpu.md`.
pub static GUEST_EXECUTOR: LazyLock<&Executor> =
    LazyLock::new(|| Executor::start("guest", count_threads()).expect("threads can be created at start"));

/// A thread for every core would spread short tasks over idle threads with cold caches, which takes a quarter more CPU
/// time. Long computations have threads of their own. See `journal/flush-cpu.md`.
fn count_threads() -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (core_count / CORES_PER_THREAD).max(BASE_THREAD_COUNT).min(core_count)
}

pub fn build_engine_runtime() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(count_threads()).thread_name("engine").enable_all().build()
}
