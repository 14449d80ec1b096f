//! The state that the tasks of one simulation share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_engine::{AttachmentId, DiskName};

use crate::host::Host;
use crate::layout::Layout;
use crate::oracle::DiskOracle;
use crate::recorder::Recorder;
use crate::scenario::Scenario;
use crate::{MemoryStore, Random, store_observer};

/// What the simulator knows about one disk name.
pub struct DiskRecord {
    pub name: DiskName,
    pub oracle: Mutex<DiskOracle>,
    /// Every attachment that a guest has had, oldest first.
    pub attachment_ids: Mutex<Vec<AttachmentId>>,
}

pub struct World {
    pub random: Random,
    pub scenario: Scenario,
    pub layout: Layout,
    pub store: MemoryStore,
    pub recorder: Arc<Recorder>,
    /// Every process that was ever started, oldest first.
    pub hosts: Mutex<Vec<Arc<Host>>>,
    pub disks: Mutex<Vec<Arc<DiskRecord>>>,
    /// Operations and faults in progress. All of them must end once `faults_stopped` is cancelled.
    pub tasks: TaskTracker,
    pub faults_stopped: CancellationToken,
    next_id: AtomicU64,
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        let (random, store, recorder) = (Random::new(seed), MemoryStore::new(), Arc::new(Recorder::new()));
        store_observer::observe_store(&store, recorder.clone());
        Arc::new(Self {
            scenario: Scenario::generate(&random),
            layout: Layout::generate(&random),
            random,
            store,
            recorder,
            hosts: Mutex::default(),
            disks: Mutex::default(),
            tasks: TaskTracker::new(),
            faults_stopped: CancellationToken::new(),
            next_id: AtomicU64::new(1),
        })
    }

    /// Returns a positive number that no other call returns.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    pub fn add_disk(&self) -> Arc<DiskRecord> {
        let mut disks = self.disks.lock();
        let name = format!("disk-{}", disks.len()).parse().expect("the name is valid");
        let record = Arc::new(DiskRecord { name, oracle: Mutex::default(), attachment_ids: Mutex::default() });
        disks.push(record.clone());
        record
    }

    pub fn get_disks(&self) -> Vec<Arc<DiskRecord>> {
        self.disks.lock().clone()
    }

    pub fn get_running_hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().iter().filter(|host| host.is_running()).cloned().collect()
    }

    pub fn choose_host(&self) -> Option<Arc<Host>> {
        let hosts = self.get_running_hosts();
        (!hosts.is_empty()).then(|| self.random.choose(&hosts))
    }

    pub fn find_host(&self, name: &str) -> Option<Arc<Host>> {
        self.get_running_hosts().into_iter().rfind(|host| host.name == name)
    }

    pub fn report_failure(&self, record: &DiskRecord, message: impl std::fmt::Display) {
        self.recorder.record_failure(format!("{}: {message}", record.name));
    }

    /// Reports the violation in `result`, if there is one.
    pub fn check_result<T>(&self, record: &DiskRecord, result: Result<T, String>) -> Option<T> {
        result.inspect_err(|message| self.report_failure(record, message)).ok()
    }

    /// Waits for `duration`, or until faults stop.
    pub async fn wait_during_faults(&self, duration: Duration) {
        self.faults_stopped.run_until_cancelled(tokio::time::sleep(duration)).await;
    }
}
