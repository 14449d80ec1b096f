//! Takeover: turns the crash of a host into a sleep of all its disks.
//!
//! `Recoverer::register_takeover` is the only way into the state machine, which is in [`machine`].

mod archive;
mod attempt;
mod clean_up;
mod damage;
mod delegate;
mod disk_groups;
mod disk_updates;
mod evictions;
mod holder;
mod index;
mod joint_swaps;
mod loss;
mod lost_descriptor;
mod machine;
mod neighbors;
mod open_packs;
mod outline;
mod passes;
mod peers;
mod progress;
mod quorum;
mod record_keys;
mod records;
mod release;
mod repack;
mod repack_results;
mod replay;
mod retention;
mod salvage;
mod seal;
mod selection;
mod servers;
mod source;
mod stalled_reads;
mod sweep;
mod uploads;
mod watcher;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wakedisk_format::{AttachmentId, BucketId, LogId};
use wakedisk_store::Environment;

pub(crate) use self::joint_swaps::WakeGuard;
pub use self::peers::{AttachmentState, BindingError, Peer, PeerBinding, Peers, SleepOutcome, TAKEOVER_PROBE_TIMEOUT};
use self::progress::Takeover;
pub(crate) use self::release::{DamagePolicy, Release};
pub(crate) use self::servers::{GroupView, fence_group_once};
pub(crate) use self::watcher::run_watcher;
use crate::bucket::{
    DescriptorStore, FormatGate, HeadIndex, HeadStore, LogServers, LogStores, SlotStore, StoredDescriptor,
};
use crate::config::EngineConfig;
use crate::log::{LogCleaner, OwnLogs};
use crate::metrics::Counters;
use crate::packs::PackStore;
use crate::util::memory::MemoryBudget;
use crate::util::supervisor::Supervisor;

/// Bounds the disks whose merged changes stay in memory while further records are read.
const MAX_STREAMED_DISKS: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Goal {
    /// Releases each disk with its flushes, unless they are damaged.
    Recover,
    /// Ends a takeover that cannot succeed: the log becomes `Recovered` with all its disks listed as damaged.
    Abandon,
    /// Releases those damaged disks of a `Recovered` log whose records can be read by now.
    Repair,
    /// Like `Recover`, but fails at its first stall. It runs beside a takeover whose stall may have outlasted its cause.
    Retry,
}

/// What this host does about the claim of a takeover.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Follower,
    /// It waits before it claims, so that a host with less work may be first.
    Candidate,
    /// It is writing its claim, or has written it.
    Claimant,
}

pub(crate) struct TakeoverRequest {
    pub log_id: LogId,
    pub goal: Goal,
    /// A version of the descriptor that was read earlier: time since then counts towards the lease.
    pub observed: Option<StoredDescriptor>,
    /// The attachment that a forced wake ends.
    pub evicted_attachment: Option<AttachmentId>,
}

impl TakeoverRequest {
    pub fn new(log_id: LogId, goal: Goal) -> Self {
        Self { log_id, goal, observed: None, evicted_attachment: None }
    }
}

pub(crate) struct Recoveries {
    running: Mutex<BTreeMap<(LogId, Goal), Arc<Takeover>>>,
    running_clean_ups: Mutex<BTreeSet<clean_up::CleanUpKey>>,
    known_hosts: watcher::KnownHosts,
    idle_holders: holder::IdleHolders,
    witnessed_logs: witness::WitnessedLogs,
    /// Those of other endpoints under which a log server has missed a deletion. Sweeps list them too.
    swept_bucket_ids: Mutex<BTreeSet<BucketId>>,
    /// The logs of earlier processes of this machine that are known to have exited.
    exited_writers: Mutex<BTreeSet<LogId>>,
    pub pending_evictions: evictions::PendingEvictions,
    /// The memory of the indexes of all takeovers.
    index_bytes: Arc<AtomicU64>,
    open_pack_usage: Arc<Mutex<open_packs::OpenPackUsage>>,
    peer_shares: Semaphore,
    streamed_disks: Semaphore,
    /// Bounds the wakes that poll their head or their holder's descriptor.
    polling_wakes: Semaphore,
}

impl Default for Recoveries {
    fn default() -> Self {
        Self {
            running: Mutex::default(),
            running_clean_ups: Mutex::default(),
            known_hosts: Default::default(),
            idle_holders: holder::IdleHolders::default(),
            witnessed_logs: Default::default(),
            swept_bucket_ids: Mutex::default(),
            exited_writers: Mutex::default(),
            pending_evictions: Default::default(),
            index_bytes: Arc::default(),
            open_pack_usage: Arc::default(),
            peer_shares: Semaphore::new(delegate::MAX_SHARES_PER_PEER),
            streamed_disks: Semaphore::new(MAX_STREAMED_DISKS),
            polling_wakes: Semaphore::new(4),
        }
    }
}

/// Seals logs, and releases their disks.
pub(crate) struct Recoverer {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub supervisor: Arc<Supervisor>,
    pub counters: Arc<Counters>,
    pub memory: Arc<MemoryBudget>,
    pub gate: Arc<FormatGate>,
    pub heads: Arc<HeadStore>,
    pub index: Arc<HeadIndex>,
    pub descriptors: Arc<DescriptorStore>,
    pub slots: Arc<SlotStore>,
    pub log_stores: Arc<LogStores>,
    pub log_servers: Arc<LogServers>,
    pub packs: Arc<PackStore>,
    pub logs: Arc<OwnLogs>,
    pub cleaner: Arc<LogCleaner>,
    pub peers: Arc<dyn Peers>,
    pub recoveries: Recoveries,
}

impl Recoverer {
    /// Starts a takeover, or joins the one that this host is running with the same log and goal.
    pub fn start_takeover(self: &Arc<Self>, request: TakeoverRequest) -> Arc<Takeover> {
        self.register_takeover(request, true)
    }

    /// Lets the takeovers of `log_id` skip the wait for its lease, which no process can use any more.
    pub fn record_exited_writer(&self, log_id: LogId) {
        self.recoveries.exited_writers.lock().insert(log_id);
    }

    /// Ends a takeover whose log has had another heartbeat. Returns false if more than failure detection requested it.
    fn try_cancel_takeover(&self, takeover: &Takeover) -> bool {
        let mut running = self.recoveries.running.lock();
        !takeover.is_required.load(Relaxed) && running.remove(&(takeover.log_id, Goal::Recover)).is_some()
    }

    /// Lets one takeover at a time build a large index. One that has stalled does not count, so it blocks no other.
    fn try_admit_large_index(&self, takeover: &Takeover) -> bool {
        let running = self.recoveries.running.lock();
        let is_blocking = |other: &Arc<Takeover>| other.has_large_index.load(Relaxed) && !other.is_stalled();
        if !running.values().any(is_blocking) && !takeover.has_large_index.swap(true, Relaxed) {
            takeover.record_progress();
        }
        takeover.has_large_index.load(Relaxed)
    }

    /// Returns how many other takeovers than `takeover` this host has claimed, and how many it may be about to claim.
    fn count_other_claims(&self, takeover: &Takeover) -> (usize, usize) {
        let running = self.recoveries.running.lock();
        let others = running.values().filter(|other| other.log_id != takeover.log_id);
        let candidate_count = others.clone().filter(|other| *other.role.borrow() == Role::Candidate).count();
        (others.filter(|other| other.is_active_claimant()).count(), candidate_count)
    }

    fn register_takeover(self: &Arc<Self>, request: TakeoverRequest, is_required: bool) -> Arc<Takeover> {
        let (key, mut running) = ((request.log_id, request.goal), self.recoveries.running.lock());
        let other = running.values().find(|other| other.log_id == request.log_id);
        let lease_start = other.map(|other| other.lease_start.clone()).unwrap_or_default();
        let spawn_takeover = || {
            let takeover = Arc::new(Takeover::new(request.log_id, request.goal, lease_start));
            let (recoverer, task_takeover) = (self.clone(), takeover.clone());
            self.supervisor.spawn_task("takeover", async move {
                let result = machine::run_takeover(&recoverer, &task_takeover, request).await;
                task_takeover.set_role(Role::Follower);
                let Some(result) = result.transpose() else {
                    return tracing::info!(log = %task_takeover.log_id, "the host's heartbeats have resumed");
                };
                if let Err(error) = &result {
                    tracing::error!(log = %task_takeover.log_id, %error, "recovery failed");
                }
                recoverer.recoveries.running.lock().remove(&key);
                drop(task_takeover.result.set(result));
            });
            takeover
        };
        let takeover = running.entry(key).or_insert_with(spawn_takeover);
        takeover.is_required.fetch_or(is_required, Relaxed);
        takeover.clone()
    }

    /// Returns why one of this host's takeovers makes no progress.
    pub fn get_stall_cause(&self) -> Option<String> {
        self.recoveries
            .running
            .lock()
            .values()
            .find_map(|takeover| takeover.get_stall_cause())
            .map(|cause| cause.to_string())
    }
}
