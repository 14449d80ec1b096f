//! The state machine of a takeover.
//!
//! ```text
//! Claiming ──> Replaying or Abandoning ──> Finishing ──> Recovered ──> Done
//!  │  ^                     │                              ^   │        ^
//!  v  │                     └── another host finished ─────┤   v        │
//! Following ───────────────────────────────────────────────┘  Repairing ┘
//! ```
//!
//! Any number of hosts may run it for one log at once, at any speed. A recoverer that keeps swapping the `Sealing`
//! descriptor thereby claims the work, but that only saves the others from repeating it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::SaturatingAs;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use wakedisk_format::{AttachmentId, Claim, LogDescriptor, LogId, LogState, RecoveryOutcome};
use wakedisk_store::{Class, Direction, SaturatingDuration};

use super::archive::ReplayScope;
use super::attempt::{EarlyReads, release_disks};
use super::peers::Peer;
use super::progress::Takeover;
use super::{Goal, Recoverer, Role, TakeoverRequest, damage};
use crate::bucket::{DescriptorWrite, StoredDescriptor};
use crate::error::{EngineError, Result};
use crate::protocol::compute_lease_expiry;
use crate::protocol::descriptor::{claim_recovery, evict_other_attachments, finish_recovery, mark_abandoned};

/// A claim that has not been renewed for this many heartbeat intervals is taken over.
pub(super) const CLAIM_INTERVAL_COUNT: u32 = 4;
/// A follower that the claimant does not answer polls the descriptor, without hedging. The delay grows with the time waited.
const MIN_POLL_DELAY: Duration = Duration::from_millis(50);
const POLL_DELAY_DIVISOR: u32 = 32;
/// A claim waits this long, times the square root of the throttle factor, for each other log that the host has claimed. So the logs of a lost
/// zone go to different hosts.
const DELAY_PER_CLAIM: Duration = Duration::from_millis(400);
/// It also waits a random part of this for each other log that the host may claim, so that few hosts race for each.
const MAX_DELAY_PER_CANDIDATE: Duration = Duration::from_millis(100);
/// Bounds each of the two.
const MAX_CLAIM_DELAY: Duration = Duration::from_secs(4);

enum State {
    /// Swaps the descriptor to `Sealing` with this host's claim.
    Claiming(StoredDescriptor),
    /// Waits while another host renews its claim.
    Following(StoredDescriptor),
    /// Seals the lanes, and releases each disk with its records.
    Replaying(StoredDescriptor, EarlyReads),
    /// Seals the lanes, and lists every disk as damaged.
    Abandoning(StoredDescriptor),
    /// Swaps the descriptor to `Recovered`.
    Finishing(StoredDescriptor, RecoveryOutcome),
    Recovered(LogDescriptor),
    /// Replays a `Recovered` log again for its damaged disks.
    Repairing(LogDescriptor),
    Done(LogDescriptor),
}

struct Machine<'a> {
    recoverer: &'a Arc<Recoverer>,
    takeover: &'a Takeover,
    goal: Goal,
    evicted_attachment: Option<AttachmentId>,
}

/// Returns the `Recovered` descriptor, or `None` if the takeover was cancelled.
pub(super) async fn run_takeover(
    recoverer: &Arc<Recoverer>,
    takeover: &Takeover,
    TakeoverRequest { log_id, goal, observed, evicted_attachment }: TakeoverRequest,
) -> Result<Option<LogDescriptor>> {
    let is_own = recoverer.logs.revoke_if_own(log_id);
    let machine = Machine { recoverer, takeover, goal, evicted_attachment };
    let mut state = machine.choose_state(match observed {
        Some(observed) => observed,
        None => recoverer.descriptors.read_descriptor(Class::Recovery, log_id).await?,
    });
    loop {
        if matches!(state, State::Following(_) | State::Recovered(_)) {
            takeover.set_role(Role::Follower);
        }
        state = match state {
            State::Claiming(stored) => match machine.claim_log(stored).await? {
                State::Claiming(current)
                    if current.descriptor.state == LogState::Active
                        && !is_own
                        && recoverer.try_cancel_takeover(takeover) =>
                {
                    return Ok(None);
                }
                state => state,
            },
            State::Following(stored) => machine.follow_claim(stored).await?,
            State::Replaying(stored, early_reads) => {
                let (descriptor, lease_end) = (stored.descriptor.clone(), machine.get_lease_end(&stored));
                let scope = ReplayScope::default();
                let release = release_disks(recoverer, takeover, &descriptor, &scope, early_reads, lease_end);
                machine.hold_claim(stored, release).await?
            }
            State::Abandoning(stored) => {
                let (descriptor, lease_end) = (stored.descriptor.clone(), machine.get_lease_end(&stored));
                machine.hold_claim(stored, damage::abandon_disks(recoverer, takeover, &descriptor, lease_end)).await?
            }
            State::Finishing(stored, outcome) => machine.publish_outcome(stored, outcome).await?,
            State::Recovered(descriptor) if goal == Goal::Repair => State::Repairing(descriptor),
            State::Recovered(descriptor) => State::Done(descriptor),
            State::Repairing(descriptor) => {
                damage::release_repaired_disks(recoverer, takeover, &descriptor).await?;
                State::Done(descriptor)
            }
            State::Done(descriptor) => return Ok(Some(descriptor)),
        };
    }
}

impl Recoverer {
    /// A takeover of one of this process's own logs begins with the revocation of its lease.
    pub(super) fn is_lease_revoked(&self, log_id: LogId) -> bool {
        self.logs.contains(log_id) || self.recoveries.exited_writers.lock().contains(&log_id)
    }
}

impl Machine<'_> {
    /// Returns the state in which this host, without a claim, continues from `stored`.
    fn choose_state(&self, stored: StoredDescriptor) -> State {
        match stored.descriptor.state {
            // After a claim, this means that the bucket was restored, so nothing that was read or waited for counts.
            LogState::Active => {
                *self.takeover.lease_start.lock() = None;
                return State::Claiming(stored);
            }
            LogState::Recovered(_) => return State::Recovered(stored.descriptor),
            LogState::Sealing => _ = self.takeover.lease_start.lock().get_or_insert(stored.observed_at),
        }
        let claim_duration = self.recoverer.config.heartbeat_interval * CLAIM_INTERVAL_COUNT;
        let now = self.recoverer.environment.get_boot_time();
        let is_claim_over = now >= stored.observed_at + claim_duration
            || stored.descriptor.claim.as_ref().is_some_and(|claim| claim.is_stalled);
        // The log's own host, or its successor, has no lease to wait out, so it does not defer to a claim.
        if is_claim_over || self.is_lease_revoked() || self.goal == Goal::Abandon {
            State::Claiming(stored)
        } else {
            State::Following(stored)
        }
    }

    fn get_lease_end(&self, stored: &StoredDescriptor) -> Duration {
        let lease_start = self.takeover.lease_start.lock().unwrap_or(stored.observed_at);
        compute_lease_expiry(&stored.descriptor, lease_start, self.is_lease_revoked())
    }

    fn is_lease_revoked(&self) -> bool {
        self.recoverer.is_lease_revoked(self.takeover.log_id)
    }

    fn describe_claim(&self) -> Claim {
        self.takeover.describe_claim(&self.recoverer.config, self.recoverer.logs.get_newest().map(|log| log.id))
    }

    async fn swap_claim(&self, stored: &StoredDescriptor, claim: Claim) -> Result<DescriptorWrite> {
        let mut descriptor = claim_recovery(&stored.descriptor, self.evicted_attachment, claim);
        if let Some(first_id) = self.evicted_attachment.filter(|_| stored.descriptor.state == LogState::Active) {
            let ids = self.recoverer.recoveries.pending_evictions.list_others(&descriptor.host_name, first_id);
            descriptor = evict_other_attachments(descriptor, ids);
        }
        self.recoverer.descriptors.swap_descriptor(Class::Recovery, stored, descriptor).await
    }

    /// Leaves the claim to hosts with less work for a while. Returns whether it has waited.
    async fn defer_claim(&self) -> bool {
        let (recoverer, store, started_at) = (self.recoverer, self.recoverer.slots.get_store(), Instant::now());
        if self.goal != Goal::Recover || self.is_lease_revoked() || *self.takeover.role.borrow() == Role::Claimant {
            return false;
        }
        self.takeover.set_role(Role::Candidate);
        let (claim_count, candidate_count) = recoverer.count_other_claims(self.takeover);
        if claim_count + candidate_count == 0 {
            return false;
        }
        let fraction = (recoverer.environment.generate_random() % 1024) as f64 / 1024.0;
        let max_random_delay = MAX_DELAY_PER_CANDIDATE * (claim_count + candidate_count).saturating_as();
        let random_delay = max_random_delay.min(MAX_CLAIM_DELAY).saturating_mul_f64(fraction);
        loop {
            let throttle_factor =
                store.get_throttle_factor(Direction::Read).max(store.get_throttle_factor(Direction::Write));
            let claim_count = recoverer.count_other_claims(self.takeover).0;
            let claim_delay = DELAY_PER_CLAIM.saturating_mul_f64(claim_count as f64 * throttle_factor.sqrt());
            let deadline = started_at + random_delay + claim_delay.min(MAX_CLAIM_DELAY);
            if Instant::now() >= deadline {
                return true;
            }
            sleep_until(deadline.min(Instant::now() + MAX_DELAY_PER_CANDIDATE)).await;
        }
    }

    async fn claim_log(&self, stored: StoredDescriptor) -> Result<State> {
        let is_deferred = self.defer_claim().await;
        self.takeover.set_role(Role::Claimant);
        *self.takeover.claim_renewed_at.lock() = Instant::now();
        // The time as a follower or a candidate is no stall.
        self.takeover.work.record_queueing();
        if is_deferred {
            let current = self.recoverer.descriptors.refresh_descriptor(Class::Heartbeat, stored.clone()).await?;
            if current.etag != stored.etag {
                return Ok(self.choose_state(current));
            }
        }
        let early_reads = EarlyReads::new(self.recoverer, stored.log_id, &stored.descriptor);
        let write = tokio::select! {
            biased;
            write = self.swap_claim(&stored, self.describe_claim()) => write?,
            never = early_reads.poll_forever(self.recoverer, &stored.descriptor, self.is_lease_revoked()) => match never {},
        };
        let written = match write {
            DescriptorWrite::Written(written) => written,
            DescriptorWrite::Conflict(current) => return Ok(self.choose_state(current)),
        };
        self.takeover.lease_start.lock().get_or_insert(stored.observed_at);
        tracing::info!(log = %written.log_id, host = written.descriptor.host_name, "recovering log");
        Ok(if self.goal == Goal::Abandon { State::Abandoning(written) } else { State::Replaying(written, early_reads) })
    }

    /// Returns once the claim of `stored` has ended, or passed to another host.
    async fn follow_claim(&self, mut stored: StoredDescriptor) -> Result<State> {
        let bind_claimant = |stored: &StoredDescriptor| {
            let claim = stored.descriptor.claim.as_ref()?;
            Peer::bind(&self.recoverer.logs, &claim.api_url, claim.own_log_id?)
        };
        let (log_id, claimant) = (stored.log_id, bind_claimant(&stored));
        let trusted_until = watch::Sender::new(Instant::now());
        let poll_claim = async {
            loop {
                match self.poll_claim(stored, trusted_until.subscribe()).await? {
                    State::Following(current) if bind_claimant(&current) == claimant => stored = current,
                    state => return Ok(state),
                }
            }
        };
        tokio::select! {
            biased;
            state = poll_claim => state,
            never = self.takeover.disks.receive_updates(self.recoverer, log_id, claimant.clone(), &trusted_until) => match never {},
        }
    }

    /// Sends no read before `trusted_until`, so the store's load does not depend on the number of followers.
    async fn poll_claim(&self, stored: StoredDescriptor, mut trusted_until: watch::Receiver<Instant>) -> Result<State> {
        let (environment, max_delay) = (&self.recoverer.environment, self.recoverer.config.heartbeat_interval);
        let waited = environment.get_boot_time().saturating_sub(self.takeover.lease_start.lock().unwrap_or_default());
        sleep((waited / POLL_DELAY_DIVISOR).min(max_delay).max(MIN_POLL_DELAY)).await;
        loop {
            let deadline = *trusted_until.borrow_and_update();
            if Instant::now() >= deadline {
                break;
            }
            _ = timeout_at(deadline, trusted_until.changed()).await;
        }
        Ok(self.choose_state(self.recoverer.descriptors.refresh_descriptor(Class::Heartbeat, stored).await?))
    }

    /// Runs `work` unless another host finishes first.
    async fn hold_claim(
        &self,
        mut stored: StoredDescriptor,
        work: impl Future<Output = Result<RecoveryOutcome>>,
    ) -> Result<State> {
        let error = tokio::select! {
            biased;
            result = work => match result {
                Ok(outcome) => return Ok(State::Finishing(stored, outcome)),
                Err(error) => error,
            },
            cause = self.takeover.wait_for_stall(), if self.goal == Goal::Retry => cause,
            result = self.renew_claim(&mut stored) => return result.map(|()| self.choose_state(stored)),
        };
        self.release_claim(error).await
    }

    /// Returns once `stored` is no longer `Sealing`. A stalled claim is published once, and is not renewed. It never replaces
    /// the claim of another host, which would make one more follower race that.
    async fn renew_claim(&self, stored: &mut StoredDescriptor) -> Result<()> {
        while stored.descriptor.state == LogState::Sealing {
            sleep(self.recoverer.config.heartbeat_interval).await;
            // Another host would only add requests to a store that throttles.
            if self.recoverer.slots.get_store().is_recovery_waiting() {
                self.takeover.work.record_queueing();
            }
            let claim = self.describe_claim();
            let is_outdated = |current: &Claim| current.host_name == claim.host_name && *current != claim;
            *stored = if claim.is_stalled && !stored.descriptor.claim.as_ref().is_some_and(is_outdated) {
                self.recoverer.descriptors.read_descriptor(Class::Heartbeat, stored.log_id).await?
            } else {
                self.swap_claim(stored, claim).await?.into_current()
            };
            *self.takeover.claim_renewed_at.lock() = Instant::now();
        }
        Ok(())
    }

    async fn release_claim(&self, error: EngineError) -> Result<State> {
        let stored = self.recoverer.descriptors.read_descriptor(Class::Recovery, self.takeover.log_id).await?;
        // Slots are missing, without any damage, if another host has finished and cleaned up meanwhile.
        if stored.descriptor.state != LogState::Sealing {
            return Ok(self.choose_state(stored));
        }
        // A stall justifies discarding the log, which an intact object of a newer format does not.
        let _stall = error.is_log_unreadable().then(|| self.takeover.report_stall(error.clone()));
        let claim = Claim { is_stalled: true, status: error.to_string(), ..self.describe_claim() };
        self.swap_claim(&stored, claim).await?;
        Err(error)
    }

    async fn publish_outcome(&self, mut stored: StoredDescriptor, outcome: RecoveryOutcome) -> Result<State> {
        let (recoverer, log_id) = (self.recoverer, stored.log_id);
        // Only the first recoverer to finish may publish its seals: a later one may have found slots already deleted.
        while !stored.is_recovered() {
            if stored.descriptor.state == LogState::Active {
                return Ok(self.choose_state(stored));
            }
            let descriptor = finish_recovery(&stored.descriptor, outcome.clone());
            let descriptor = if self.goal == Goal::Abandon { mark_abandoned(descriptor) } else { descriptor };
            stored = recoverer.descriptors.swap_descriptor(Class::Recovery, &stored, descriptor).await?.into_current();
        }
        tracing::info!(log = %log_id, host = stored.descriptor.host_name, "recovered log");
        recoverer.counters.recovery_count.fetch_add(1, Relaxed);
        recoverer.start_clean_up(log_id);
        recoverer.heads.gc_queue.defer_recovered_log(log_id);
        Ok(State::Recovered(stored.descriptor))
    }
}
