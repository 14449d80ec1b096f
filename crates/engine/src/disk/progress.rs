//! Tracks which generations of a disk are durable.

use tokio::sync::watch;

use crate::error::{EngineError, Result};

struct ProgressState {
    durable_generation: u64,
    /// Once set, no further generation becomes durable.
    close_reason: Option<String>,
}

pub(crate) struct Progress(watch::Sender<ProgressState>);

impl Progress {
    pub fn new(durable_generation: u64) -> Self {
        Self(watch::Sender::new(ProgressState { durable_generation, close_reason: None }))
    }

    pub fn get_durable_generation(&self) -> u64 {
        self.0.borrow().durable_generation
    }

    pub fn get_close_reason(&self) -> Option<String> {
        self.0.borrow().close_reason.clone()
    }

    /// Records that the head has `generation`.
    pub fn record_checkpoint(&self, generation: u64) {
        self.0.send_modify(|state| state.durable_generation = state.durable_generation.max(generation));
    }

    pub fn close(&self, reason: String) {
        self.0.send_modify(|state| state.close_reason = state.close_reason.take().or(Some(reason)));
    }

    async fn wait_until<T>(&self, get_result: impl Fn(&ProgressState) -> Option<T>) -> T {
        let mut receiver = self.0.subscribe();
        loop {
            if let Some(result) = get_result(&receiver.borrow_and_update()) {
                return result;
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }

    pub async fn wait_until_durable(&self, generation: u64) -> Result<()> {
        self.wait_until(|state| match &state.close_reason {
            _ if state.durable_generation >= generation => Some(Ok(())),
            reason => reason.clone().map(|reason| Err(EngineError::Fenced(reason))),
        })
        .await
    }

    pub async fn wait_until_closed(&self) -> String {
        self.wait_until(|state| state.close_reason.clone()).await
    }
}
