//! The state that the tasks of one simulation share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_api::{ApiError, Client, ErrorKind};
use wakedisk_engine::{AttachmentId, DiskName, LOG_STORE_COUNT, SnapshotName};

use crate::faults::{Network, ServerFleet};
use crate::host::Host;
use crate::layout::Layout;
use crate::lifecycle::SnapshotRecord;
use crate::oracle::DiskOracle;
use crate::quota::AccountQuota;
use crate::recorder::Recorder;
use crate::scenario::{Scenario, has_log_servers, has_tenants};
use crate::tenants::Tenants;
use crate::{MemoryStore, Random, Zones, store_observer};

/// What the simulator knows about one disk name.
pub struct DiskRecord {
    pub name: DiskName,
    pub oracle: Mutex<DiskOracle>,
    /// Notified when a wake returns.
    pub opened: Notify,
    /// Every attachment that a guest has had, oldest first.
    pub attachment_ids: Mutex<Vec<AttachmentId>>,
    /// The sleep requests with `discard_unflushed` that have reached a host and can still take effect.
    pub pending_sleep_count: AtomicU64,
    /// All sleep requests that have reached a host.
    pub sleep_count: AtomicU64,
    /// The attachments whose sleep or end a head has shown.
    pub slept_attachment_ids: Mutex<BTreeSet<AttachmentId>>,
}

impl DiskRecord {
    /// Returns the number of entries of `attachment_ids` that a later wake has replaced.
    pub fn count_ended_attachments(&self) -> usize {
        self.attachment_ids.lock().len().saturating_sub(1)
    }
}

pub struct World {
    pub random: Random,
    pub scenario: Scenario,
    pub layout: Layout,
    pub store: MemoryStore,
    pub zones: Zones,
    /// The faults of each zone, which affect all hosts.
    pub zone_networks: [Arc<Network>; LOG_STORE_COUNT],
    pub log_servers: Option<ServerFleet>,
    pub tenants: Option<Tenants>,
    pub quota: Option<AccountQuota>,
    pub recorder: Recorder,
    /// Every process that was ever started, oldest first.
    pub hosts: Mutex<Vec<Arc<Host>>>,
    pub disks: Mutex<Vec<Arc<DiskRecord>>>,
    pub snapshots: Mutex<Vec<Arc<SnapshotRecord>>>,
    /// Every snapshot whose creation a host has reported. It joins `snapshots` once it is verified.
    pub created_snapshot_names: Mutex<BTreeSet<SnapshotName>>,
    /// Operations and faults in progress. All of them must end once `faults_stopped` is cancelled.
    pub tasks: TaskTracker,
    pub faults_stopped: CancellationToken,
    /// Until then API messages are delayed but not lost: two lost ones cost a client all the time that this step has.
    pub first_wakes_finished: CancellationToken,
    next_id: AtomicU64,
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        let random = Random::new(seed);
        let (scenario, store) = (Scenario::generate(seed, &random), MemoryStore::new());
        let layout = Layout::generate(&random, scenario.has_large_records);
        let world = Arc::new(Self {
            quota: AccountQuota::generate(seed, &random, &scenario, &layout),
            layout,
            log_servers: has_log_servers(seed).then(|| ServerFleet::generate(&random)),
            tenants: has_tenants(seed).then(|| Tenants::generate(&random, &store)),
            scenario,
            random,
            store,
            zones: Zones::default(),
            zone_networks: Default::default(),
            recorder: Recorder::new(),
            hosts: Mutex::default(),
            disks: Mutex::default(),
            snapshots: Mutex::default(),
            created_snapshot_names: Mutex::default(),
            tasks: TaskTracker::new(),
            faults_stopped: CancellationToken::new(),
            first_wakes_finished: CancellationToken::new(),
            next_id: AtomicU64::new(1),
        });
        store_observer::observe_store(&world);
        world
    }

    /// Returns a positive number that no other call returns.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Relaxed)
    }

    pub fn add_disk(&self) -> Arc<DiskRecord> {
        let mut disks = self.disks.lock();
        let name = format!("disk-{}", disks.len()).parse().expect("the name is valid");
        let record = Arc::new(DiskRecord {
            name,
            oracle: Mutex::default(),
            opened: Notify::new(),
            attachment_ids: Mutex::default(),
            pending_sleep_count: 0.into(),
            sleep_count: 0.into(),
            slept_attachment_ids: Mutex::default(),
        });
        disks.push(record.clone());
        record
    }

    pub fn get_disks(&self) -> Vec<Arc<DiskRecord>> {
        self.disks.lock().clone()
    }

    /// Returns whether a request for the disk `record` may fail with `unflushed_writes` because of a process of the host
    /// `host_name`. `ended_count` is [`DiskRecord::count_ended_attachments`] at the start of the request.
    pub fn may_have_lost_writes(&self, host_name: &str, record: &DiskRecord, ended_count: usize) -> bool {
        self.hosts.lock().iter().any(|host| host.name == host_name && host.may_have_lost_writes(record, ended_count))
    }

    pub fn has_journal_overflowed(&self, host_name: &str) -> bool {
        self.hosts.lock().iter().any(|host| host.name == host_name && host.get_journal_overflow_count() > 0)
    }

    pub fn find_disk(&self, name: &DiskName) -> Option<Arc<DiskRecord>> {
        self.disks.lock().iter().find(|record| record.name == *name).cloned()
    }

    /// Prefers snapshots that still exist.
    pub fn choose_snapshot(&self) -> Option<Arc<SnapshotRecord>> {
        let mut snapshots = self.snapshots.lock().clone();
        snapshots.retain(|snapshot| snapshot.must_exist() || self.random.draw_bool(0.2));
        (!snapshots.is_empty()).then(|| self.random.choose(&snapshots))
    }

    pub fn get_running_hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().iter().filter(|host| host.is_running()).cloned().collect()
    }

    pub fn choose_host(&self) -> Option<Arc<Host>> {
        let hosts = self.get_running_hosts();
        (!hosts.is_empty()).then(|| self.random.choose(&hosts))
    }

    pub fn find_listening_host(&self, name: &str) -> Option<Arc<Host>> {
        self.hosts.lock().iter().rfind(|host| host.name == name && host.is_listening()).cloned()
    }

    /// Sends an operator's request to `host`. While there are faults, the operator may use a short timeout, or
    /// disconnect before its timeout.
    pub async fn call_api<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        host: &Host,
        call: impl FnOnce(Client) -> F,
    ) -> Result<T, ApiError> {
        if self.faults_stopped.is_cancelled() || !self.random.draw_bool(self.scenario.cancellation_probability) {
            return call(host.client.clone()).await;
        }
        let timeout = self.random.draw_duration(1..2000);
        if self.random.draw_bool(0.5) {
            return call(host.client.with_timeout(timeout)).await;
        }
        tokio::time::timeout(timeout, call(host.client.clone())).await.unwrap_or_else(|_| {
            self.recorder.record_event("operation.cancelled", ());
            Err(ApiError::new(ErrorKind::Timeout, "the operator disconnected"))
        })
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

#[cfg(test)]
mod tests {
    use wakedisk_api::WakeRequest;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn crash_excuses_unflushed_writes_only_for_a_disk_that_was_awake() {
        let world = World::new(0);
        world.faults_stopped.cancel();
        let host = Host::start(&world, "host").await;
        let records = [world.add_disk(), world.add_disk()];
        for record in &records {
            host.client.create_disk(record.name.as_str(), world.layout.get_initial_size()).await.unwrap();
            host.client.wake_disk(record.name.as_str(), &WakeRequest::default()).await.unwrap();
        }
        host.client.sleep_disk(records[1].name.as_str()).await.unwrap();
        let find_exemptions =
            |ended_count| records.each_ref().map(|record| world.may_have_lost_writes("host", record, ended_count));
        assert_eq!(find_exemptions(0), [false, false]);
        host.process.crash();
        assert_eq!(find_exemptions(0), [true, false]);
        assert_eq!(find_exemptions(1), [false, false]);
    }
}
