//! Collects the result of one seed.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The first violation.
    pub failure: Option<String>,
    /// A hash of every event and store change, with its time.
    pub trace_digest: u64,
    /// How often each event occurred.
    pub coverage: BTreeMap<&'static str, u64>,
}

pub(crate) struct Recorder {
    started_at: Instant,
    outcome: Mutex<Outcome>,
    failed: CancellationToken,
}

impl Recorder {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), outcome: Mutex::default(), failed: CancellationToken::new() }
    }

    pub fn record_event(&self, name: &'static str, detail: impl Hash + std::fmt::Debug) {
        tracing::debug!("{name} {detail:?}");
        let mut outcome = self.outcome.lock();
        outcome.trace_digest = FxBuildHasher.hash_one((outcome.trace_digest, self.started_at.elapsed(), name, detail));
        *outcome.coverage.entry(name).or_default() += 1;
    }

    pub fn add_count(&self, name: &'static str, count: u64) {
        if count > 0 {
            *self.outcome.lock().coverage.entry(name).or_default() += count;
        }
    }

    /// Ends the simulation.
    pub fn record_failure(&self, message: String) {
        tracing::error!("{message}");
        self.outcome.lock().failure.get_or_insert_with(|| format!("at {:.3?}: {message}", self.started_at.elapsed()));
        self.failed.cancel();
    }

    pub async fn wait_until_failed(&self) {
        self.failed.cancelled().await;
    }

    pub fn get_outcome(&self) -> Outcome {
        self.outcome.lock().clone()
    }
}
