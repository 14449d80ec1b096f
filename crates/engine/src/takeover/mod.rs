//! Takeover: turns the crash of a host into a sleep of all its disks.
//!
//! Any number of hosts may recover one log at once, at any speed. A recoverer that keeps swapping the `Sealing`
//! descriptor thereby claims the work, but that only saves the others from repeating it.

mod clean_up;
mod damage;
mod delegate;
mod index;
mod peers;
mod quorum;
mod repack;
mod replay;
mod seal;
mod watcher;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, broadcast};
use wakedisk_format::{AttachmentId, DiskKey, LogDescriptor, LogId, LogState, RecoveryOutcome};
use wakedisk_store::{Class, Environment};

pub use self::peers::{BindingError, Peer, PeerBinding, Peers};
pub(crate) use self::watcher::run_watcher;
use crate::bucket::{DescriptorStore, DescriptorWrite, HeadStore, LogStores, SlotStore, StoredDescriptor};
use crate::config::EngineConfig;
use crate::error::Result;
use crate::log::{LogCleaner, OwnLogs};
use crate::metrics::Counters;
use crate::packs::PackStore;
use crate::protocol::compute_lease_expiry;
use crate::protocol::descriptor::{claim_recovery, finish_recovery};
use crate::util::memory::MemoryBudget;
use crate::util::supervisor::Supervisor;

/// A claim that has not been renewed for this many heartbeat intervals is taken over.
const CLAIM_INTERVAL_COUNT: u32 = 4;
/// Every host that waits for a recovery polls the same key, so they must do it rarely, and without hedging.
const CLAIM_POLL_DELAY: Duration = Duration::from_millis(400);
/// Bounds the disks whose merged changes stay in memory while further records are read.
const MAX_STREAMED_DISKS: usize = 2;

type Recovery = Shared<BoxFuture<'static, Result<LogDescriptor>>>;

pub(crate) struct Recoveries {
    running: Mutex<BTreeMap<LogId, Recovery>>,
    running_clean_ups: Mutex<BTreeSet<clean_up::CleanUpKey>>,
    witnessed_logs: witness::WitnessedLogs,
    peer_shares: Semaphore,
    streamed_disks: Semaphore,
    /// Bounds the wakes that poll their head or their holder's descriptor.
    pub polling_wakes: Semaphore,
    /// Lets a wake proceed before the other disks of the log are released.
    pub released_disks: broadcast::Sender<DiskKey>,
}

impl Default for Recoveries {
    fn default() -> Self {
        Self {
            running: Mutex::default(),
            running_clean_ups: Mutex::default(),
            witnessed_logs: Default::default(),
            peer_shares: Semaphore::new(delegate::MAX_SHARES_PER_PEER),
            streamed_disks: Semaphore::new(MAX_STREAMED_DISKS),
            polling_wakes: Semaphore::new(4),
            released_disks: broadcast::Sender::new(256),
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
    pub heads: Arc<HeadStore>,
    pub descriptors: Arc<DescriptorStore>,
    pub slots: Arc<SlotStore>,
    pub log_stores: Arc<LogStores>,
    pub packs: Arc<PackStore>,
    pub logs: Arc<OwnLogs>,
    pub cleaner: Arc<LogCleaner>,
    pub peers: Arc<dyn Peers>,
    pub recoveries: Recoveries,
}

impl Recoverer {
    /// Starts recovering a log, unless this host is doing so already. The result is its `Recovered` descriptor.
    ///
    /// `observed` is a version of the descriptor that was read earlier: time since then counts towards the lease.
    /// `evicted_attachment` is the attachment that a forced wake ends.
    pub fn start_recovery(
        self: &Arc<Self>,
        log_id: LogId,
        observed: Option<StoredDescriptor>,
        evicted_attachment: Option<AttachmentId>,
    ) -> Recovery {
        let mut running = self.recoveries.running.lock();
        let recovery = running.entry(log_id).or_insert_with(|| {
            let recoverer = self.clone();
            let task = async move {
                let result = recover_log(&recoverer, log_id, observed, evicted_attachment).await;
                if let Err(error) = &result {
                    tracing::error!(log = %log_id, %error, "recovery failed");
                }
                recoverer.recoveries.running.lock().remove(&log_id);
                result
            };
            self.environment.run_detached(task).boxed().shared()
        });
        recovery.clone()
    }
}

async fn recover_log(
    recoverer: &Arc<Recoverer>,
    log_id: LogId,
    observed: Option<StoredDescriptor>,
    evicted_attachment: Option<AttachmentId>,
) -> Result<LogDescriptor> {
    let is_own = recoverer.logs.revoke_if_own(log_id);
    let observed = match observed {
        Some(observed) => observed,
        None => recoverer.descriptors.read_descriptor(Class::Control, log_id).await?,
    };
    let (mut stored, lease_start) = begin_sealing(recoverer, observed, evicted_attachment, is_own).await?;
    if stored.is_recovered() {
        return Ok(stored.descriptor);
    }
    tracing::info!(log = %log_id, host = stored.descriptor.host_name, "recovering log");
    let lease_end = compute_lease_expiry(&stored.descriptor, lease_start, is_own);
    let descriptor = stored.descriptor.clone();
    let result = tokio::select! {
        biased;
        result = replay::release_disks(recoverer, log_id, &descriptor, lease_end) => result,
        result = renew_claim(recoverer, &mut stored) => return result,
    };
    let outcome = match result {
        Ok(outcome) => outcome,
        Err(error) => {
            // Slots are missing, without any damage, if another host has finished and cleaned up meanwhile.
            let current = recoverer.descriptors.read_descriptor(Class::Control, log_id).await?;
            return if current.is_recovered() { Ok(current.descriptor) } else { Err(error) };
        }
    };
    publish_outcome(recoverer, stored, outcome).await
}

/// Marks the log `Recovered`, and starts its clean-up.
async fn publish_outcome(
    recoverer: &Arc<Recoverer>,
    mut stored: StoredDescriptor,
    outcome: RecoveryOutcome,
) -> Result<LogDescriptor> {
    let log_id = stored.log_id;
    // Only the first recoverer to finish may publish its seals: a later one may have found slots already deleted.
    while !stored.is_recovered() {
        let descriptor = finish_recovery(&stored.descriptor, outcome.clone());
        stored = recoverer.descriptors.swap_descriptor(Class::Control, &stored, descriptor).await?.into_current();
    }
    tracing::info!(log = %log_id, host = stored.descriptor.host_name, "recovered log");
    recoverer.counters.recovery_count.fetch_add(1, Relaxed);
    recoverer.start_clean_up(log_id);
    Ok(stored.descriptor)
}

/// Returns once the log is `Recovered`, or is `Sealing` with this host to do the work. Also returns a boot time that
/// is later than the sending of the last heartbeat that succeeded.
async fn begin_sealing(
    recoverer: &Recoverer,
    mut stored: StoredDescriptor,
    evicted_attachment: Option<AttachmentId>,
    is_own: bool,
) -> Result<(StoredDescriptor, Duration)> {
    let claim_duration = recoverer.config.heartbeat_interval * CLAIM_INTERVAL_COUNT;
    let mut lease_start = None;
    loop {
        match stored.descriptor.state {
            LogState::Recovered(_) => return Ok((stored, Duration::ZERO)),
            // The log's own host has no lease to wait out, so it does not defer to a claim.
            LogState::Sealing if is_own => return Ok((stored, Duration::ZERO)),
            LogState::Sealing => {
                lease_start.get_or_insert(stored.observed_at);
                if recoverer.environment.get_boot_time() < stored.observed_at + claim_duration {
                    tokio::time::sleep(recoverer.environment.add_jitter(CLAIM_POLL_DELAY)).await;
                    stored = recoverer.descriptors.refresh_descriptor(Class::Heartbeat, stored).await?;
                    continue;
                }
            }
            LogState::Active => {}
        }
        let descriptor = claim_recovery(&stored.descriptor, evicted_attachment);
        match recoverer.descriptors.swap_descriptor(Class::Control, &stored, descriptor).await? {
            DescriptorWrite::Written(written) => return Ok((written, lease_start.unwrap_or(stored.observed_at))),
            DescriptorWrite::Conflict(current) => stored = current,
        }
    }
}

/// Keeps swapping the descriptor, and returns it if another host marks it `Recovered`.
async fn renew_claim(recoverer: &Recoverer, stored: &mut StoredDescriptor) -> Result<LogDescriptor> {
    while !stored.is_recovered() {
        tokio::time::sleep(recoverer.config.heartbeat_interval).await;
        let descriptor = claim_recovery(&stored.descriptor, None);
        *stored = recoverer.descriptors.swap_descriptor(Class::Control, stored, descriptor).await?.into_current();
    }
    Ok(stored.descriptor.clone())
}
