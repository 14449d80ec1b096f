//! Tracks which generations of a disk are durable.

use std::collections::BTreeSet;

use tokio::sync::watch;

struct ProgressState {
    epoch: u64,
    /// This generation and all its ancestors are in the head or in slots that this host owns.
    durable_generation: u64,
    /// Later generations of `epoch` that have landed ahead of an ancestor.
    landed_generations: BTreeSet<u64>,
}

impl ProgressState {
    fn advance_to(&mut self, generation: u64) {
        self.durable_generation = self.durable_generation.max(generation);
        while let Some(first) = self.landed_generations.first().filter(|first| **first <= self.durable_generation + 1) {
            self.durable_generation = self.durable_generation.max(*first);
            self.landed_generations.pop_first();
        }
    }
}

pub(crate) struct Progress {
    state: watch::Sender<ProgressState>,
}

impl Progress {
    pub fn new(epoch: u64, durable_generation: u64) -> Self {
        let landed_generations = BTreeSet::new();
        let state = ProgressState { epoch, durable_generation, landed_generations };
        Self { state: watch::Sender::new(state) }
    }

    pub fn get_durable_generation(&self) -> u64 {
        self.state.borrow().durable_generation
    }

    /// Records that the head has `generation`.
    pub fn record_checkpoint(&self, generation: u64) {
        self.state.send_modify(|state| state.advance_to(generation));
    }

    /// Records that a slot which this host owns has the record of `generation`.
    pub fn record_landed(&self, epoch: u64, generation: u64) {
        self.state.send_if_modified(|state| {
            let is_next = epoch == state.epoch && generation == state.durable_generation + 1;
            if is_next {
                state.advance_to(generation);
            } else if epoch == state.epoch {
                state.landed_generations.insert(generation);
            }
            is_next
        });
    }

    /// Records a re-attachment whose head has `generation`. Records of earlier epochs no longer count.
    pub fn begin_epoch(&self, epoch: u64, generation: u64) {
        self.state.send_modify(|state| {
            state.epoch = epoch;
            state.landed_generations.clear();
            state.advance_to(generation);
        });
    }

    async fn wait_until(&self, is_reached: impl Fn(&ProgressState) -> bool) {
        drop(self.state.subscribe().wait_for(is_reached).await.expect("self holds the sender"));
    }

    pub async fn wait_until_durable(&self, generation: u64) {
        self.wait_until(|state| state.durable_generation >= generation).await;
    }

    pub async fn wait_for_epoch_after(&self, epoch: u64) {
        self.wait_until(|state| state.epoch > epoch).await;
    }
}
