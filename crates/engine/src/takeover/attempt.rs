//! Seals a log and replays it, in as many passes as its index needs, and as many attempts as failures of its parts need.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all, join5};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_format::{CheckpointTable, DiskKey, LogArchive, LogDescriptor, LogId, LogState, RecoveryOutcome};
use wakedisk_store::Class;

use super::archive::ReplayScope;
use super::delegate::{PeerSearch, create_peer_search};
use super::index::LogIndex;
use super::passes::PassSchedule;
use super::progress::skip_damage;
use super::progress::{Phase, Takeover};
use super::quorum::{Depth, Quorum, ZonalRecovery};
use super::replay::{HeadReads, SealedLog, replay_log, wait_for_boot_time};
use super::seal::{LaneListings, check_ends, list_seal_slots};
use super::selection::DiskSelection;
use super::servers::{FencedGroups, Wait};
use super::source::LogSources;
use super::stalled_reads::StalledReads;
use super::{Goal, Recoverer};
use crate::bucket::SlotId;
use crate::error::{EngineError, Result};
use crate::protocol::{compute_extension_expiry, shorten_lease_wait};

/// Doubles with each attempt, so that a recovery also finishes on slow log stores.
const FIRST_MARKER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MARKER_TIMEOUT: Duration = Duration::from_secs(60);
/// A read of records from a log store has stalled after this long without progress. Doubles when a store stalls again.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_READ_TIMEOUT: Duration = Duration::from_secs(300);
const TABLE_COPY_COUNT: usize = 4;
/// With more hosts than this, none sends [`EarlyReads`] before it has won the claim.
const MAX_EARLY_READER_COUNT: usize = 8;
const ADMISSION_POLL_DELAY: Duration = Duration::from_millis(50);
/// The delay before an attempt that follows a repeated failure to read from log servers.
const SERVER_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The reads that need not wait for the claim, since a swap that succeeds keeps the floors and the checkpoint table. Each
/// is sent when it is first polled.
pub(super) struct EarlyReads {
    listings: LaneListings,
    table: Shared<BoxFuture<'static, Result<Arc<CheckpointTable>>>>,
    peers: PeerSearch,
}

impl EarlyReads {
    pub fn new(recoverer: &Arc<Recoverer>, log_id: LogId, descriptor: &LogDescriptor) -> Self {
        let (slots, owned_descriptor) = (recoverer.slots.clone(), descriptor.clone());
        let copy_count = recoverer.choose_copy_count(TABLE_COPY_COUNT);
        let table =
            async move { slots.read_table(Class::Recovery, log_id, &owned_descriptor, copy_count).await.map(Arc::new) };
        Self {
            listings: recoverer.list_lanes(log_id, descriptor),
            table: table.boxed().shared(),
            peers: create_peer_search(recoverer.clone(), log_id),
        }
    }

    /// Every host with a forced wake races for the claim, so in a large cluster only the winner reads. A log with servers has
    /// next to nothing in its lanes, so only the winner lists them. Neither applies if `is_lease_revoked`: that host claims
    /// the log in any case.
    pub async fn poll_forever(
        &self,
        recoverer: &Recoverer,
        descriptor: &LogDescriptor,
        is_lease_revoked: bool,
    ) -> Infallible {
        if !is_lease_revoked && recoverer.heads.hedges.get_host_count() > MAX_EARLY_READER_COUNT {
            return std::future::pending().await;
        }
        let prepare_lanes = async {
            if is_lease_revoked || descriptor.server_groups.is_empty() {
                futures::join!(join_all(self.listings.clone()), self.peers.clone());
            }
        };
        drop(futures::join!(prepare_lanes, self.table.clone()));
        std::future::pending().await
    }
}

/// Seals every lane, and swaps the head of each disk with records to its newest generation with no holder. No head
/// is swapped while the log's host may have a lease, which ends at the boot time `lease_end` at the latest.
pub(super) async fn release_disks(
    recoverer: &Arc<Recoverer>,
    takeover: &Takeover,
    descriptor: &LogDescriptor,
    scope: &ReplayScope,
    early_reads: EarlyReads,
    lease_end: Duration,
) -> Result<RecoveryOutcome> {
    let zonal = &ZonalRecovery::new(recoverer, takeover, descriptor);
    let log = LogRecovery { recoverer, takeover, descriptor, scope, early_reads, lease_end, zonal };
    let mut schedule = PassSchedule::new(scope.excluded_disks.clone());
    let (mut damaged_disks, mut released_epochs, mut archive) = (Vec::new(), BTreeSet::new(), LogArchive::default());
    loop {
        let pass = log.run_pass(&schedule).await?;
        let selection = pass.selection.lock();
        let Some(outcome) = pass.outcome else {
            tracing::warn!(log = %takeover.log_id, "postponing the disks of a stalled pass of the takeover");
            schedule.record_pass(&selection, false);
            continue;
        };
        damaged_disks.extend(outcome.damaged_disks);
        released_epochs.extend(outcome.released_epochs);
        archive.append(outcome.archive);
        if schedule.is_last_pass(&selection) {
            let released_epochs = released_epochs.into_iter().collect();
            return Ok(RecoveryOutcome { seals: outcome.seals, damaged_disks, released_epochs, archive });
        }
        let deferred_count = selection.get_deferred_count();
        tracing::info!(log = %takeover.log_id, deferred_count, "reading the log again for disks that did not fit");
        schedule.record_pass(&selection, true);
        takeover.work.start_pass();
        takeover.record_progress();
    }
}

/// The result of a takeover of some of a log's disks.
struct Pass {
    /// `None` if the pass stalled, and was cancelled.
    outcome: Option<RecoveryOutcome>,
    selection: Arc<Mutex<DiskSelection>>,
}

/// What the failed attempts of one pass change for the next.
struct Retries {
    marker_timeout: Duration,
    read_timeout: Duration,
    server_wait: Wait,
    stall: Option<Arc<EngineError>>,
}

struct LogRecovery<'a> {
    recoverer: &'a Arc<Recoverer>,
    takeover: &'a Takeover,
    descriptor: &'a LogDescriptor,
    scope: &'a ReplayScope,
    early_reads: EarlyReads,
    lease_end: Duration,
    zonal: &'a ZonalRecovery<'a>,
}

impl<'a> LogRecovery<'a> {
    /// Releases as many of the disks that `schedule` does not exclude as one index holds.
    async fn run_pass(&self, schedule: &PassSchedule) -> Result<Pass> {
        let mut retries = Retries {
            marker_timeout: FIRST_MARKER_TIMEOUT,
            read_timeout: FIRST_READ_TIMEOUT,
            server_wait: Wait::ForQuorum,
            stall: None,
        };
        loop {
            if let Some(pass) = self.run_attempt(schedule, &mut retries).await? {
                return Ok(pass);
            }
            self.zonal.clear_silent_stores();
        }
    }

    /// Returns `None` if the pass must start again.
    async fn run_attempt(&self, schedule: &PassSchedule, retries: &mut Retries) -> Result<Option<Pass>> {
        let &Self { recoverer, takeover, descriptor, zonal, .. } = self;
        let log_id = takeover.log_id;
        takeover.set_phase(Phase::Sealing);
        takeover.work.start_attempt();
        let Some((quorum, servers, sealed)) = self.seal_log(schedule, retries.server_wait).await? else {
            tracing::info!(log = %log_id, "the takeover waits for the memory of another");
            while !recoverer.try_admit_large_index(takeover) {
                takeover.work.record_queueing();
                sleep(ADMISSION_POLL_DELAY).await;
            }
            return Ok(None);
        };
        if !quorum.apply_group_ends(&sealed.index.lock().group_ends) {
            tracing::warn!(log = %log_id, "a log store lacks a slot that a later commit lists, so the takeover starts again");
            return Ok(None);
        }
        sealed.index.lock().avoid_stores(&zonal.failed_stores.lock());
        let (selection, lease_end) = (sealed.index.lock().selection.clone(), sealed.lease_end);
        let stalled_reads = &StalledReads::new(retries.read_timeout);
        let sources =
            LogSources::new(recoverer, log_id, &descriptor.log_stores, servers.list_sources(), Some(stalled_reads));
        let wait_for_stalled_pass = async {
            wait_for_boot_time(recoverer, lease_end).await;
            schedule.wait_for_stall(recoverer, takeover, &selection).await;
        };
        tokio::select! {
            biased;
            () = quorum.watch_stores(lease_end, retries.marker_timeout) => {}
            () = self.watch_seals(sealed.trailing_seals.clone(), lease_end, sealed.seals_verified.clone()) => {}
            () = stalled_reads.wait_for_stall() => {}
            cause = servers.wait_for_failure() => {
                self.record_server_failure(&cause, retries).await;
                return Ok(None);
            }
            result = replay_log(recoverer, takeover, descriptor, &quorum, &sources, sealed) => {
                let is_intact = result.as_ref().is_ok_and(|outcome| {
                    let lacks_key = |key| takeover.check_disk_keys(key).is_err();
                    outcome.iter_unarchived_disks().next().is_none() && outcome.damaged_disks.iter().all(lacks_key)
                });
                let result = result.map(|outcome| Some(Pass { outcome: Some(outcome), selection: selection.clone() }));
                if !is_intact && !servers.has_all_answers() && retries.server_wait == Wait::ForQuorum {
                    retries.server_wait = Wait::ForAllMembers;
                    return Ok(None);
                } else if descriptor.lane_groups.is_empty() || is_intact {
                    return result;
                }
                // Records that vanished from a failing log store are not damaged.
                if quorum.check_stores(Depth::Slots, retries.marker_timeout).await {
                    return zonal.publish_ends().await.and(result);
                }
            }
            () = wait_for_stalled_pass => return Ok(Some(Pass { outcome: None, selection: selection.clone() })),
        }
        self.record_store_failure(stalled_reads.get_store_indices(), retries).await.map(|()| None)
    }

    /// The next attempt does without the record if the other servers show that it was never acknowledged.
    async fn record_server_failure(&self, cause: &str, retries: &mut Retries) {
        let log_id = self.takeover.log_id;
        tracing::warn!(log = %log_id, cause, "a log server failed during the takeover, which starts again");
        if std::mem::replace(&mut retries.server_wait, Wait::ForAllMembers) == Wait::ForAllMembers {
            let cause = format!("log {log_id} needs records that a log server does not return: {cause}");
            retries.stall = Some(self.takeover.report_stall(EngineError::LogUnavailable(cause)));
            sleep(SERVER_RETRY_DELAY).await;
        }
    }

    /// `stalled_stores` have not returned records. It is empty after any other failure of a log store or a seal.
    async fn record_store_failure(&self, stalled_stores: BTreeSet<usize>, retries: &mut Retries) -> Result<()> {
        let &Self { takeover, descriptor, zonal, .. } = self;
        let (log_id, failed_stores) = (takeover.log_id, zonal.failed_stores.lock().clone());
        // A store is read again only for records that have no other copy.
        let repeated_store = stalled_stores.intersection(&failed_stores).next();
        // A request waits for a retry, which therefore ends once every store has stalled.
        let is_awaited = takeover.goal == Goal::Retry || takeover.salvaged_disk.is_some();
        let is_retry_exhausted =
            is_awaited && stalled_stores.union(&failed_stores).count() == descriptor.log_stores.len();
        retries.stall = repeated_store.or(stalled_stores.first().filter(|_| is_retry_exhausted)).map(|store_index| {
            retries.read_timeout = (retries.read_timeout * 2).min(MAX_READ_TIMEOUT);
            let address = &descriptor.log_stores[*store_index];
            let cause = format!("log {log_id} needs records from {address}, which does not return them");
            takeover.report_stall(EngineError::LogUnavailable(cause))
        });
        zonal.failed_stores.lock().extend(&stalled_stores);
        *zonal.stalled_stores.lock() = stalled_stores;
        zonal.publish_ends().await?;
        tracing::warn!(log = %log_id, "a log store failed or a seal was lost during the takeover, which starts again");
        retries.marker_timeout = (retries.marker_timeout * 2).min(MAX_MARKER_TIMEOUT);
        Ok(())
    }

    /// Rules `CheckMainSealsAfterLease` and `CheckTrailingSeals`: until the boot time `lease_end`, the old host counts a commit that replaces a
    /// deleted seal. Returns if one of `seals` is gone after that, and otherwise cancels `verified`.
    async fn watch_seals(&self, seals: Vec<SlotId>, lease_end: Duration, verified: CancellationToken) {
        let (recoverer, log_id) = (self.recoverer, self.takeover.log_id);
        wait_for_boot_time(recoverer, lease_end).await;
        let is_salvage = self.takeover.salvaged_disk.is_some();
        if is_salvage || recoverer.logs.contains(log_id) || recoverer.has_seals(log_id, &seals).await {
            tracing::debug!(log = %log_id, "the lease has ended");
            verified.cancel();
            std::future::pending().await
        }
    }

    /// Returns `None` if the index became large, and was dropped because another takeover has a large one.
    async fn seal_log(
        &self,
        schedule: &PassSchedule,
        wait: Wait,
    ) -> Result<Option<(Quorum<'a>, FencedGroups, SealedLog)>> {
        let &Self { recoverer, takeover, descriptor, zonal, .. } = self;
        let selection = Arc::new(DiskSelection::new(recoverer, takeover, schedule.list_excluded_disks()).into());
        let (log_id, (index, new_disks)) = (takeover.log_id, LogIndex::new(&recoverer.memory, selection));
        let (is_large, index) = (index.is_large.clone(), Mutex::new(index));
        let is_admitted = is_large.cancelled().map(|()| recoverer.try_admit_large_index(takeover));
        let is_salvage = takeover.salvaged_disk.is_some();
        let lanes = recoverer.seal_lanes(takeover, descriptor, &self.early_reads.listings, &index);
        let quorum = async {
            let quorum = zonal.seal_groups(&index).await?;
            let is_fenced = quorum.is_writer_fenced();
            Result::Ok((quorum, is_fenced.then(|| recoverer.environment.get_boot_time())))
        };
        let servers = async {
            let servers = FencedGroups::fence(recoverer, takeover, descriptor, wait).await;
            // The error of an unreadable table is returned below.
            let table = self.early_reads.table.clone().await.unwrap_or_default();
            servers.index_batches(recoverer, &index, &table, is_salvage).await.map(|()| servers)
        };
        let table = self.early_reads.table.clone().inspect_ok(|table| {
            let index = index.lock();
            table.entries.iter().for_each(|entry| index.announce_disk(&entry.disk_key));
        });
        let (mut early_heads, peers) = (HeadReads::new(), self.early_reads.peers.clone());
        let archive = self.scope.index_archive(recoverer, log_id, &index, is_salvage);
        let (lanes, quorum, servers, table, archive) = tokio::select! {
            biased;
            never = read_early_heads(recoverer, takeover, new_disks, &mut early_heads) => never,
            false = is_admitted => return Ok(None),
            sealed = join5(lanes, quorum, servers, table, archive) => sealed,
        };
        tracing::debug!(log = %log_id, "sealed and indexed the lanes");
        let ((quorum, fenced_at), servers, (lanes, is_degraded), ()) = (quorum?, servers?, lanes?, archive?);
        index.lock().apply_selection();
        if is_large.is_cancelled() && !recoverer.try_admit_large_index(takeover) {
            return Ok(None);
        }
        // `fenced_at` is after the swap to `Sealing`, which ends the renewals by reads of the descriptor. It is `None` if a
        // log store may still accept a commit.
        let commit_times = lanes.iter().filter_map(|lane| lane.last_commit_at).chain([servers.fenced_at]);
        let last_commit_at = fenced_at.map(|time| commit_times.fold(time, Duration::max));
        let mut lease_end =
            last_commit_at.map_or(self.lease_end, |time| shorten_lease_wait(descriptor, self.lease_end, time));
        if is_degraded && descriptor.state == LogState::Sealing && !recoverer.is_lease_revoked(log_id) {
            lease_end = lease_end.max(compute_extension_expiry(descriptor, recoverer.environment.get_boot_time()));
        }
        skip_damage(is_salvage, check_ends(log_id, &lanes, &index.lock().main_ends))?;
        let (seals, seals_verified) = (lanes.iter().map(|lane| lane.slot).collect(), CancellationToken::new());
        let table = Arc::unwrap_or_clone(skip_damage(is_salvage, table)?.unwrap_or_default());
        let trailing_seals = list_seal_slots(lanes.iter().map(|lane| lane.slot..lane.seal_end));
        Ok(Some((
            quorum,
            servers,
            SealedLog { seals, trailing_seals, seals_verified, lease_end, index, table, early_heads, peers },
        )))
    }
}

/// Starts to read the head of each of `new_disks`, while the other slots are being read, unless a wake has read it.
async fn read_early_heads(
    recoverer: &Recoverer,
    takeover: &Takeover,
    mut new_disks: mpsc::UnboundedReceiver<DiskKey>,
    reads: &mut HeadReads,
) -> ! {
    loop {
        let key = new_disks.recv().await.expect("the index holds a sender");
        let (heads, wakes) = (recoverer.heads.clone(), takeover.disks.wakes.clone());
        // While the store throttles, the read is queued behind that of the wake.
        let read_head = |key| async move {
            tokio::select! {
                biased;
                stored = wakes.wait_for_reported_head(&key) => Ok(stored),
                result = heads.read_existing_head(Class::Recovery.into(), &key) => result,
            }
        };
        reads.entry(key).or_insert_with_key(|key| recoverer.environment.run_detached(read_head(key.clone())).boxed());
    }
}
