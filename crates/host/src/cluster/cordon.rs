//! The flag that makes a host refuse wakes of further disks. The bucket has a copy, which outlasts the process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use wakedisk_engine::{Engine, EngineError};
use wakedisk_store::Environment;

/// How long a stop or a hand-over waits for the bucket's copy. Guests or API clients wait meanwhile.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default)]
struct State {
    is_set: bool,
    /// The number of calls of [`Cordon::store`].
    change_count: u64,
}

#[derive(Default)]
pub struct Cordon {
    state: Mutex<State>,
    /// The `change_count` of the bucket's copy. It is locked while that is written.
    stored_change_count: tokio::sync::Mutex<u64>,
}

impl Cordon {
    pub fn is_set(&self) -> bool {
        self.state.lock().is_set
    }

    /// Has no effect once this process has changed the flag.
    pub async fn load(&self, engine: &Engine) {
        let is_set = engine.read_cordon().await;
        if let state @ State { change_count: 0, .. } = &mut *self.state.lock() {
            state.is_set = is_set;
        }
    }

    /// Takes effect at once, so that a host whose store fails can be cordoned. The bucket's copy follows even if this
    /// future is dropped.
    pub async fn store(
        self: &Arc<Self>,
        engine: &Arc<Engine>,
        environment: &Arc<dyn Environment>,
        is_set: bool,
    ) -> Result<(), EngineError> {
        {
            let mut state = self.state.lock();
            engine.check_request_scope()?;
            *state = State { is_set, change_count: state.change_count + 1 };
        }
        tracing::info!(is_cordoned = is_set, "cordon changed");
        let (cordon, engine) = (self.clone(), engine.clone());
        environment.run_detached(async move { cordon.flush_changes(&engine).await }).await;
        Ok(())
    }

    /// Fails unless the bucket has every earlier change within [`FLUSH_TIMEOUT`].
    pub async fn flush_with_timeout(&self, engine: &Engine) -> anyhow::Result<()> {
        tokio::time::timeout(FLUSH_TIMEOUT, self.flush_changes(engine)).await.ok().with_context(|| {
            format!("the store did not accept the latest cordon or uncordon of this host within {FLUSH_TIMEOUT:?}")
        })
    }

    /// Returns once the bucket has every earlier change.
    async fn flush_changes(&self, engine: &Engine) {
        let mut stored_change_count = self.stored_change_count.lock().await;
        let State { is_set, change_count } = *self.state.lock();
        if *stored_change_count != change_count {
            engine.write_cordon(is_set).await;
            *stored_change_count = change_count;
        }
    }
}
