//! The imports that run on this host, and the bound on the memory of all transfers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use wakedisk_api::ErrorKind;
use wakedisk_engine::{Import, check_tenant};
use wakedisk_store::Environment;

use crate::auth::tokens::Principal;
use crate::error::{HostError, HostResult};

const MAX_IMPORT_COUNT: usize = 64;
/// Each holds up to three times `MAX_TRANSFER_SIZE` in memory.
const MAX_DATA_REQUEST_COUNT: usize = 16;
/// A principal that sends or reads slowly leaves the rest to the others.
const MAX_DATA_REQUEST_COUNT_PER_PRINCIPAL: usize = 12;
/// An import without a request for this long has lost its client.
const IMPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub struct ImportPermit {
    admitted_at: Instant,
    _host_permit: OwnedSemaphorePermit,
    /// All imports of a principal share this, which counts them.
    _principal: Arc<Principal>,
}

struct RunningImport {
    import: Arc<Import>,
    registered_at: Instant,
    /// When its latest request ended. Each running request has a reference.
    used_at: Arc<Mutex<Instant>>,
    _permit: ImportPermit,
}

impl RunningImport {
    fn get_idle_duration(&self) -> Duration {
        if Arc::strong_count(&self.used_at) > 1 { Duration::ZERO } else { self.used_at.lock().elapsed() }
    }
}

/// An import, which is not idle until this is dropped.
pub struct ImportGuard {
    import: Arc<Import>,
    used_at: Arc<Mutex<Instant>>,
}

impl Deref for ImportGuard {
    type Target = Import;

    fn deref(&self) -> &Import {
        &self.import
    }
}

impl Drop for ImportGuard {
    fn drop(&mut self) {
        *self.used_at.lock() = Instant::now();
    }
}

/// Must be held for as long as the data of a request or of its response is in memory.
pub struct DataPermit {
    _permits: [OwnedSemaphorePermit; 2],
}

pub struct Transfers {
    imports: Mutex<HashMap<String, RunningImport>>,
    import_permits: Arc<Semaphore>,
    importing_principals: Mutex<BTreeSet<Arc<Principal>>>,
    data_requests: Arc<Semaphore>,
    data_requests_by_principal: Mutex<BTreeMap<Principal, Arc<Semaphore>>>,
}

impl Default for Transfers {
    fn default() -> Self {
        Self {
            imports: Mutex::default(),
            import_permits: Semaphore::new(MAX_IMPORT_COUNT).into(),
            importing_principals: Mutex::default(),
            data_requests: Semaphore::new(MAX_DATA_REQUEST_COUNT).into(),
            data_requests_by_principal: Mutex::default(),
        }
    }
}

impl Transfers {
    pub async fn admit_data_request(&self, principal: &Principal) -> DataPermit {
        let own_requests = {
            let mut semaphores = self.data_requests_by_principal.lock();
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            let create_semaphore = || Semaphore::new(MAX_DATA_REQUEST_COUNT_PER_PRINCIPAL).into();
            semaphores.entry(principal.clone()).or_insert_with(create_semaphore).clone()
        };
        let permits = [own_requests.acquire_owned().await, self.data_requests.clone().acquire_owned().await];
        DataPermit { _permits: permits.map(|permit| permit.expect("the semaphore is never closed")) }
    }

    /// A principal with only some disks gets at most half of the imports that the others leave.
    pub fn admit_import(&self, principal: &Principal) -> HostResult<ImportPermit> {
        let mut principals = self.importing_principals.lock();
        principals.retain(|principal| Arc::strong_count(principal) > 1);
        let import_count = principals.get(principal).map_or(0, |principal| Arc::strong_count(principal) - 1);
        let free_count = self.import_permits.available_permits();
        if matches!(principal, Principal::Disks { .. }) && free_count > 0 && import_count >= free_count {
            let message = format!(
                "this token runs {import_count} imports on the host, which keeps the remaining {free_count} for others"
            );
            return Err(HostError::new(ErrorKind::HostUnavailable, message));
        }
        let host_permit = self.import_permits.clone().try_acquire_owned().map_err(|_| {
            let message = format!("the host has reached its limit of {MAX_IMPORT_COUNT} imports");
            HostError::new(ErrorKind::HostUnavailable, message)
        })?;
        let principal = principals.get(principal).cloned().unwrap_or_else(|| Arc::new(principal.clone()));
        principals.insert(principal.clone());
        Ok(ImportPermit { admitted_at: Instant::now(), _host_permit: host_permit, _principal: principal })
    }

    /// Fails unless the import's disk is within the scope of `principal`.
    pub fn get_import(&self, id: &str, principal: &Principal) -> HostResult<ImportGuard> {
        let imports = self.imports.lock();
        let RunningImport { import, used_at, .. } = imports.get(id).ok_or_else(|| {
            HostError::new(ErrorKind::NotFound, format!("import {id:?} has ended, or was begun on another host"))
        })?;
        // The caller knows only the id, so the error must not name the disk.
        let name = import.get_disk_name();
        if principal.check_disk_name(name).is_err() || check_tenant(name, import.get_tenant_name()).is_err() {
            return Err(principal.refuse_request("this import"));
        }
        Ok(ImportGuard { import: import.clone(), used_at: used_at.clone() })
    }

    pub fn find_import_name(&self, id: &str) -> Option<String> {
        self.imports.lock().get(id).map(|running| running.import.get_disk_name().to_string())
    }

    pub fn remove_import(&self, id: &str) {
        self.imports.lock().remove(id);
    }

    /// Keeps `import` until it ends, or cancels it once it is idle. Returns its id.
    pub fn register_import(
        self: &Arc<Self>,
        import: Import,
        permit: ImportPermit,
        environment: &Arc<dyn Environment>,
    ) -> String {
        let (transfers, id) = (self.clone(), import.get_disk_id());
        let used_at = Arc::new(Mutex::new(Instant::now()));
        {
            let mut imports = self.imports.lock();
            // It has cancelled the earlier imports of its name, but may have lost against a simultaneous one.
            imports.retain(|_, running| {
                running.import.get_disk_name() != import.get_disk_name() || running.registered_at >= permit.admitted_at
            });
            let registered_at = Instant::now();
            imports
                .insert(id.clone(), RunningImport { import: import.into(), registered_at, used_at, _permit: permit });
        }
        let task_id = id.clone();
        environment.spawn(async move {
            let get_entry = || {
                transfers.imports.lock().get(&task_id).map(|entry| (entry.import.clone(), entry.get_idle_duration()))
            };
            while let Some((import, idle_duration)) = get_entry() {
                if idle_duration >= IMPORT_IDLE_TIMEOUT {
                    transfers.remove_import(&task_id);
                    let error = import.cancel().await.err();
                    return tracing::warn!(id = task_id, ?error, "cancelled an idle import");
                }
                drop(import);
                tokio::time::sleep(IMPORT_IDLE_TIMEOUT.saturating_sub(idle_duration)).await;
            }
        });
        id
    }
}
