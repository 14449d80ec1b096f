//! Runs seeds, each on a runtime of its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::oneshot;

use crate::Outcome;
use crate::simulation::run_simulation;

thread_local! {
    /// Ends the seed that this thread is running with a panic's message. tokio would catch the panic and go on.
    static PANIC_SENDER: RefCell<Option<oneshot::Sender<String>>> = const { RefCell::new(None) };
}

pub fn run_seed(seed: u64) -> Outcome {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC_SENDER.take().map(|sender| sender.send(info.to_string()));
            previous_hook(info);
        }));
    });
    let (sender, mut panic_receiver) = oneshot::channel();
    PANIC_SENDER.set(Some(sender));
    let runtime = Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .build()
        .expect("a runtime without I/O needs no resources");
    let simulation = async {
        tokio::select! {
            biased;
            message = &mut panic_receiver => Outcome { failure: message.ok(), ..Outcome::default() },
            outcome = run_simulation(seed) => outcome,
        }
    };
    panic::catch_unwind(AssertUnwindSafe(|| runtime.block_on(simulation)))
        .unwrap_or_else(|_| Outcome { failure: panic_receiver.try_recv().ok(), ..Outcome::default() })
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
