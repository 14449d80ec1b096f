//! A fixed set of threads that run jobs in FIFO order.
//!
//! Jobs arrive one at a time, so a work-stealing pool spends as long in `sched_yield` as in them. Here an idle thread
//! parks at once, and the one that parked last is woken first: its caches and its allocator heap are warm.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};

use parking_lot::{Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

/// Its threads end once it is dropped and no job is left.
pub(super) struct WorkerPool(Arc<Mutex<State>>);

impl WorkerPool {
    pub fn start(name: &str, thread_count: usize, nice_increment: i32) -> Self {
        let state = Arc::<Mutex<State>>::default();
        for _ in 0..thread_count {
            let (state, runtime) = (state.clone(), tokio::runtime::Handle::current());
            let run_thread = move || {
                // On Linux, the nice value belongs to the thread.
                _ = rustix::process::nice(nice_increment);
                let _context = runtime.enter();
                run_jobs(&state);
            };
            thread::Builder::new().name(name.to_owned()).spawn(run_thread).expect("threads can be created at start");
        }
        Self(state)
    }

    pub fn spawn_job(&self, job: Job) {
        let mut state = self.0.lock();
        state.jobs.push_back(job);
        let idle_thread = state.idle_threads.pop();
        drop(state);
        idle_thread.inspect(Thread::unpark);
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.idle_threads.iter().for_each(Thread::unpark);
    }
}

fn run_jobs(state: &Mutex<State>) {
    let (mut state, current) = (state.lock(), thread::current());
    loop {
        if let Some(job) = state.jobs.pop_front() {
            MutexGuard::unlocked(&mut state, job);
        } else if state.is_closed {
            return;
        } else {
            state.idle_threads.push(current.clone());
            MutexGuard::unlocked(&mut state, thread::park);
            // After a spurious wake-up, this thread is still listed.
            state.idle_threads.retain(|thread| thread.id() != current.id());
        }
    }
}
