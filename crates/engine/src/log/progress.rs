//! Tracks which generations of a disk are durable.

use std::collections::BTreeSet;

use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::error::{EngineError, Result};

struct ProgressState {
    epoch: u64,
    /// This generation and all its ancestors are in the head or in slots that this host owns.
    durable_generation: u64,
    /// Later generations of `epoch` that have landed ahead of an ancestor.
    landed_generations: BTreeSet<u64>,
    close_reason: Option<String>,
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
    /// Separate from `state`, so that a flush does not wake the disk's background tasks.
    closed: CancellationToken,
}

impl Progress {
    pub fn new(epoch: u64, durable_generation: u64) -> Self {
        let landed_generations = BTreeSet::new();
        let state = ProgressState { epoch, durable_generation, landed_generations, close_reason: None };
        Self { state: watch::Sender::new(state), closed: CancellationToken::new() }
    }

    pub fn get_durable_generation(&self) -> u64 {
        self.state.borrow().durable_generation
    }

    pub fn get_close_reason(&self) -> Option<String> {
        self.state.borrow().close_reason.clone()
    }

    pub fn is_closed(&self) -> bool {
        self.state.borrow().close_reason.is_some()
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

    pub fn close(&self, reason: String) {
        self.state.send_modify(|state| state.close_reason = state.close_reason.take().or(Some(reason)));
        self.closed.cancel();
    }

    /// Waits until `is_reached`. Fails if the disk is closed first.
    async fn wait_until(&self, is_reached: impl Fn(&ProgressState) -> bool) -> Result<()> {
        let mut receiver = self.state.subscribe();
        let state = receiver.wait_for(|state| is_reached(state) || state.close_reason.is_some()).await;
        let state = state.expect("self holds the sender");
        match &state.close_reason {
            Some(reason) if !is_reached(&state) => Err(EngineError::Fenced(reason.clone())),
            _ => Ok(()),
        }
    }

    pub async fn wait_until_durable(&self, generation: u64) -> Result<()> {
        self.wait_until(|state| state.durable_generation >= generation).await
    }

    pub async fn wait_for_epoch_after(&self, epoch: u64) -> Result<()> {
        self.wait_until(|state| state.epoch > epoch).await
    }

    pub async fn wait_until_closed(&self) -> String {
        self.closed.cancelled().await;
        self.wait_until(|_| false).await.expect_err("only closing ends the wait").to_string()
    }
}
