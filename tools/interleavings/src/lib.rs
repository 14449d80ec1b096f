//! Each module includes a production module, as prepared by `build.rs`, and tests it under random thread schedules.
//! Shuttle reports a lost wake-up as a deadlock. The cache has such tests in its own crate.
#![cfg(test)]
#![allow(dead_code, reason = "the tests use only a part of each included module")]

mod budget;
mod durability;
mod in_flight;
mod memory;
mod name_locks;
mod scheduler;
mod transmission_lock;

mod admission {
    include!(concat!(env!("OUT_DIR"), "/admission.rs"));
}

mod class {
    include!(concat!(env!("OUT_DIR"), "/class.rs"));
}

mod request_window {
    include!(concat!(env!("OUT_DIR"), "/request_window.rs"));
}

mod throttle {
    include!(concat!(env!("OUT_DIR"), "/throttle.rs"));
}

mod waiter_queue {
    include!(concat!(env!("OUT_DIR"), "/waiter_queue.rs"));
}

mod error {
    pub use wakedisk_engine::EngineError;
    pub type Result<T> = std::result::Result<T, EngineError>;
}

mod sync {
    pub use shuttle_tokio_impl::sync::*;
    // Shuttle has no model of it, so each of its operations is one step.
    pub use tokio::sync::SetOnce;

    pub fn create_watch_sender<T>(value: T) -> watch::Sender<T> {
        watch::channel(value).0
    }
}

use futures::future::{Either, select};
use wakedisk_store::SaturatingDuration;

fn check_schedules(test: fn()) {
    shuttle::check_random(test, 5000);
}

/// Runs `task(index)` on each of `thread_count` threads, and returns the results.
fn run_threads<T: Send>(thread_count: usize, task: impl AsyncFn(usize) -> T + Sync) -> Vec<T> {
    let task = &task;
    shuttle::thread::scope(|scope| {
        let spawn_thread = |index| scope.spawn(move || shuttle::future::block_on(task(index)));
        let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Like `tokio::time::timeout`, but the schedule decides how far other threads get before it expires.
async fn run_with_timeout<T>(_duration: std::time::Duration, future: impl Future<Output = T>) -> Result<T, ()> {
    match select(std::pin::pin!(future), std::pin::pin!(shuttle::future::yield_now())).await {
        Either::Left((result, _)) => Ok(result),
        Either::Right(_) => Err(()),
    }
}
