//! Runs seeds, each on a runtime of its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed, UnhandledPanic};

use crate::Outcome;
use crate::simulation::run_simulation;

thread_local! {
    /// The first panic of the seed that this thread is running. tokio does not pass on a task's message.
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub fn run_seed(seed: u64) -> Outcome {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            FIRST_PANIC.with_borrow_mut(|first| _ = first.get_or_insert_with(|| info.to_string()));
            previous_hook(info);
        }));
    });
    FIRST_PANIC.set(None);
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without I/O needs no resources");
    panic::catch_unwind(AssertUnwindSafe(|| runtime.block_on(run_simulation(seed))))
        .unwrap_or_else(|_| Outcome { failure: FIRST_PANIC.take(), ..Outcome::default() })
}

#[derive(Debug, Default)]
pub struct Summary {
    pub seed_count: u64,
    pub failures: BTreeMap<u64, String>,
    /// For each event, the number of seeds that reached it and its total count.
    pub coverage: BTreeMap<&'static str, (u64, u64)>,
}

/// Runs `seeds` on `thread_count` threads, and starts no further seed once `max_failure_count` have failed.
pub fn run_seeds(seeds: Range<u64>, thread_count: usize, max_failure_count: usize) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().next().filter(|_| summary.lock().failures.len() < max_failure_count);
    let run_thread = || {
        while let Some(seed) = take_seed() {
            let outcome = run_seed(seed);
            let mut summary = summary.lock();
            summary.seed_count += 1;
            summary.failures.extend(outcome.failure.map(|failure| (seed, failure)));
            for (name, count) in outcome.coverage {
                let (seed_count, total_count) = summary.coverage.entry(name).or_default();
                *seed_count += 1;
                *total_count += count;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_thread))));
    summary.into_inner()
}
