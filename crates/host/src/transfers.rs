//! The imports that run on this host, and the bound on the memory of all transfers.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use wakedisk_api::ErrorKind;
use wakedisk_engine::Import;
use wakedisk_store::Environment;

use crate::error::{HostError, HostResult};

const MAX_IMPORT_COUNT: usize = 64;
/// Each holds up to three times `MAX_TRANSFER_SIZE` in memory.
const MAX_DATA_REQUEST_COUNT: usize = 16;
/// An import without a request for this long has lost its client.
const IMPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Transfers {
    /// Each import with the time of its latest request.
    imports: Mutex<HashMap<String, (Arc<Import>, Instant)>>,
    data_requests: Semaphore,
}

impl Default for Transfers {
    fn default() -> Self {
        Self { imports: Mutex::default(), data_requests: Semaphore::new(MAX_DATA_REQUEST_COUNT) }
    }
}

impl Transfers {
    pub async fn admit_data_request(&self) -> SemaphorePermit<'_> {
        self.data_requests.acquire().await.expect("the semaphore is never closed")
    }

    pub fn check_import_count(&self) -> HostResult<()> {
        if self.imports.lock().len() < MAX_IMPORT_COUNT {
            return Ok(());
        }
        Err(HostError::new(
            ErrorKind::HostUnavailable,
            format!("the host has reached its limit of {MAX_IMPORT_COUNT} imports"),
        ))
    }

    pub fn get_import(&self, id: &str) -> HostResult<Arc<Import>> {
        let mut imports = self.imports.lock();
        let (import, used_at) = imports.get_mut(id).ok_or_else(|| {
            HostError::new(ErrorKind::NotFound, format!("import {id:?} has ended, or was begun on another host"))
        })?;
        *used_at = Instant::now();
        Ok(import.clone())
    }

    pub fn remove_import(&self, id: &str) {
        self.imports.lock().remove(id);
    }

    /// Keeps `import` until it ends, or cancels it once it is idle. Returns its id.
    pub fn register_import(self: &Arc<Self>, import: Import, environment: &Arc<dyn Environment>) -> String {
        let (transfers, id) = (self.clone(), import.get_disk_id());
        self.imports.lock().insert(id.clone(), (Arc::new(import), Instant::now()));
        let task_id = id.clone();
        environment.spawn(async move {
            let get_entry = || transfers.imports.lock().get(&task_id).cloned();
            while let Some((import, used_at)) = get_entry() {
                if used_at.elapsed() >= IMPORT_IDLE_TIMEOUT {
                    transfers.remove_import(&task_id);
                    let error = import.cancel().await.err();
                    return tracing::warn!(id = task_id, ?error, "cancelled an idle import");
                }
                drop(import);
                tokio::time::sleep_until(used_at + IMPORT_IDLE_TIMEOUT).await;
            }
        });
        id
    }
}
