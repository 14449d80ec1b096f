//! Tracks which generations of a disk are durable.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::{SetOnce, watch};

struct DurabilityState {
    epoch: u64,
    /// This generation and all its ancestors are in the head or in slots that this host owns.
    durable_generation: u64,
    /// Later generations of `epoch` that became durable ahead of an ancestor.
    early_generations: BTreeSet<u64>,
    /// Set once their generation is durable. A busy disk has hundreds of waiting flushes, and a record wakes only its own.
    awaited_generations: BTreeMap<u64, Arc<SetOnce<()>>>,
}

impl DurabilityState {
    fn advance_to(&mut self, generation: u64) {
        self.durable_generation = self.durable_generation.max(generation);
        while let Some(first) = self.early_generations.first().filter(|first| **first <= self.durable_generation + 1) {
            self.durable_generation = self.durable_generation.max(*first);
            self.early_generations.pop_first();
        }
        for (_, is_durable) in self.awaited_generations.extract_if(..=self.durable_generation, |_, _| true) {
            is_durable.set(()).expect("only this sets it, and removes it too");
        }
    }
}

pub(crate) struct DurabilityTracker {
    state: watch::Sender<DurabilityState>,
}

impl DurabilityTracker {
    pub fn new(epoch: u64, durable_generation: u64) -> Self {
        let (early_generations, awaited_generations) = Default::default();
        let state = DurabilityState { epoch, durable_generation, early_generations, awaited_generations };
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
    pub fn record_durable(&self, epoch: u64, generation: u64) {
        self.state.send_if_modified(|state| {
            let is_next = epoch == state.epoch && generation == state.durable_generation + 1;
            if is_next {
                state.advance_to(generation);
            } else if epoch == state.epoch {
                state.early_generations.insert(generation);
            }
            is_next
        });
    }

    /// Records a re-attachment whose head has `generation`. Records of earlier epochs no longer count.
    pub fn begin_epoch(&self, epoch: u64, generation: u64) {
        self.state.send_modify(|state| {
            state.epoch = epoch;
            state.early_generations.clear();
            state.advance_to(generation);
        });
    }

    pub async fn wait_until_durable(&self, generation: u64) {
        let mut is_durable = None;
        self.state.send_if_modified(|state| {
            if generation > state.durable_generation {
                is_durable = Some(state.awaited_generations.entry(generation).or_default().clone());
            }
            false
        });
        if let Some(is_durable) = is_durable {
            is_durable.wait().await;
        }
    }

    pub async fn wait_for_epoch_after(&self, epoch: u64) {
        drop(self.state.subscribe().wait_for(|state| state.epoch > epoch).await.expect("self holds the sender"));
    }
}
