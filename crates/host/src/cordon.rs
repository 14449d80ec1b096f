//! The flag that makes a host refuse wakes of further disks. The bucket has a copy, which outlasts the process.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Mutex;
use wakedisk_engine::{Engine, EngineError};

#[derive(Default)]
pub struct Cordon {
    is_set: AtomicBool,
    /// Keeps the order of the copy's writes equal to that of `is_set`.
    write_lock: Mutex<()>,
}

impl Cordon {
    pub fn is_set(&self) -> bool {
        self.is_set.load(Relaxed)
    }

    pub async fn load(&self, engine: &Engine) {
        self.is_set.store(engine.read_cordon().await, Relaxed);
    }

    /// Takes effect before the bucket's copy is written, so that a host whose store fails can be cordoned.
    pub async fn store(&self, engine: &Engine, is_set: bool) -> Result<(), EngineError> {
        let _guard = self.write_lock.lock().await;
        engine.check_request_scope()?;
        self.is_set.store(is_set, Relaxed);
        tracing::info!(is_cordoned = is_set, "cordon changed");
        engine.write_cordon(is_set).await;
        Ok(())
    }
}
