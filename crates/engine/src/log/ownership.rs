//! Whether this host still owns its log: the leases, and the requests that confirm it without a clock.
//! See `journal/empty-flushes.md`.

use std::sync::Arc;
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
use wakedisk_format::LogState;
use wakedisk_store::{Class, Direction};

use super::confirmations::{Confirmations, RequestNumber};
use super::destination::{FALLBACK_DELAY, FastTier};
use super::{Log, LogWriter};
use crate::bucket::{SlotId, SwapHistory};
use crate::protocol::Lease;
use crate::util::token_bucket::TokenBucket;

/// Heartbeats that are further apart than this many intervals do not count as an unbroken run.
const MAX_HEARTBEAT_GAP: u32 = 4;
/// Bounds the GETs of one descriptor. A commit confirms ownership too and counts as one, so a busy host sends few.
const CONFIRMATIONS_PER_SECOND: f64 = 150.0;
const MAX_CONFIRMATION_BURST: f64 = 2400.0;
/// It delays a read by at most 60 ms.
const MAX_CONFIRMATION_DEBT: f64 = 8.0;
/// A read gets this many GETs, which cost half a PUT, for each PUT by which a flush with writes is hedged.
const GETS_PER_FLUSH_HEDGE: usize = 6;
/// Bounds the reads in flight during an outage.
const MAX_CONCURRENT_READS: usize = 32;
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

/// Times on the boot clock.
#[derive(Default)]
struct Heartbeats {
    lease: Lease,
    /// When the current unbroken run of heartbeats began, and when it ends unless there is another.
    run_start: Duration,
    run_end: Duration,
}

pub(super) struct Ownership {
    heartbeats: Mutex<Heartbeats>,
    lease_renewed: Notify,
    pub heartbeat_history: watch::Sender<SwapHistory>,
    pub confirmations: Confirmations,
    /// The first request after the latest waiter that has asked for a read of the descriptor.
    requested_read: watch::Sender<RequestNumber>,
    read_budget: Mutex<TokenBucket>,
}

impl Ownership {
    pub fn new() -> Self {
        Self {
            heartbeats: Mutex::default(),
            lease_renewed: Notify::new(),
            heartbeat_history: Default::default(),
            confirmations: Confirmations::default(),
            requested_read: Default::default(),
            read_budget: Mutex::new(TokenBucket::new(CONFIRMATIONS_PER_SECOND, MAX_CONFIRMATION_BURST)),
        }
    }

    pub fn revoke_lease(&self) {
        self.heartbeats.lock().lease = Lease::Revoked;
    }

    pub fn update_lease(&self, update: impl FnOnce(&mut Lease)) {
        update(&mut self.heartbeats.lock().lease);
    }

    /// At saturation the reads take each token as it appears, so a commit must be able to overdraw the budget.
    fn charge_commit(&self) {
        let mut budget = self.read_budget.lock();
        if budget.get_token_count() > -MAX_CONFIRMATION_DEBT {
            budget.take(1.0);
        }
    }

    fn request_read(&self, min_number: RequestNumber) {
        self.requested_read.send_modify(|number| *number = min_number.max(*number));
    }

    /// Waits for the budget of one read. Returns its number of identical requests, which falls with the budget.
    async fn acquire_copies(&self, max_extra_count: f64) -> usize {
        loop {
            let delay = {
                let mut budget = self.read_budget.lock();
                let Some(delay) = budget.get_wait(1.0) else {
                    let share = (budget.get_token_count() / (MAX_CONFIRMATION_BURST / 2.0)).min(1.0);
                    let copy_count = 1.0 + (max_extra_count * share).floor();
                    budget.take(copy_count);
                    return copy_count.saturating_as();
                };
                delay
            };
            sleep(delay).await;
        }
    }
}

impl Log {
    pub(super) fn has_valid_lease(&self) -> bool {
        self.ownership.heartbeats.lock().lease.is_valid(self.environment.get_boot_time())
    }

    /// Returns true if no recoverer can have released any of the log's disks yet.
    pub fn has_valid_leases(&self) -> bool {
        !self.get_remaining_lease_time().is_zero()
    }

    pub(super) fn get_remaining_lease_time(&self) -> Duration {
        let now = self.environment.get_boot_time();
        self.ownership.heartbeats.lock().lease.get_remaining_time(now)
    }

    pub(super) fn needs_lease_extension(&self) -> bool {
        self.ownership.heartbeats.lock().lease.needs_extension(self.environment.get_boot_time(), &self.config)
    }

    /// Records the durable commit `number`, of which no request was sent before the boot time `first_sent_at`.
    pub(super) fn record_commit(&self, number: RequestNumber, first_sent_at: Duration) {
        self.ownership.heartbeats.lock().lease.record_commit(first_sent_at, &self.config);
        self.ownership.charge_commit();
        self.ownership.confirmations.record_success(number);
    }

    pub(super) fn record_heartbeat(&self, first_sent_at: Duration) {
        let now = self.environment.get_boot_time();
        let mut heartbeats = self.ownership.heartbeats.lock();
        if now > heartbeats.run_end {
            heartbeats.run_start = now;
        }
        heartbeats.run_end = now + self.config.heartbeat_interval * MAX_HEARTBEAT_GAP;
        heartbeats.lease.record_heartbeat(first_sent_at, &self.config);
        self.ownership.lease_renewed.notify_waiters();
        self.ownership.heartbeat_history.send_modify(|history| history.record_swap(first_sent_at, now));
    }

    /// Waits for the success of a heartbeat that is sent after this call. Returns false if the log is sealed.
    pub async fn wait_for_new_heartbeat(&self) -> bool {
        let (started_at, mut history) =
            (self.environment.get_boot_time(), self.ownership.heartbeat_history.subscribe());
        self.sealed.run_until_cancelled(history.wait_for(|history| history.sent_at > started_at)).await.is_some()
    }

    /// Returns the `swap_count` of the last heartbeat that is known to have succeeded.
    pub fn get_heartbeat_number(&self) -> u64 {
        self.published.borrow().swap_count
    }

    /// Returns the boot time since which this host's heartbeats have succeeded without a gap.
    pub fn get_healthy_since(&self) -> Option<Duration> {
        let heartbeats = self.ownership.heartbeats.lock();
        (self.environment.get_boot_time() <= heartbeats.run_end).then_some(heartbeats.run_start)
    }

    /// Returns whether the latest successful heartbeat was sent over one and a half intervals ago.
    pub fn is_heartbeat_overdue(&self) -> bool {
        let sent_at = self.ownership.heartbeat_history.borrow().sent_at;
        self.environment.get_boot_time() > sent_at + self.config.heartbeat_interval * 3 / 2
    }

    /// Returns whether a seal shows a takeover that the descriptor may not show. If a store accepts a swap of an absent key, a
    /// late heartbeat makes a deleted descriptor `Active` again. Sends no request on other stores, or while the leases are valid.
    pub(super) async fn has_hidden_takeover(&self) -> bool {
        if !self.slots.get_store().capabilities().swaps_absent_keys || self.has_valid_leases() {
            return false;
        }
        let end = self.main.lanes.lock().get_first_lane_slot();
        let is_seal = |slot| self.slots.find_seal(Class::Heartbeat, self.id, SlotId { lane: 0, slot });
        // A commit may be in flight.
        Box::pin(futures::future::join(is_seal(end), is_seal(end + 1))).await != (false, false)
    }

    /// Rule `ReadDescriptorWithoutLease`. Returns true if no takeover had begun before this call.
    pub async fn confirm_active_descriptor(&self, copy_count: usize) -> bool {
        let read = self.descriptors.read_hedged_descriptor(Class::Commit, self.id, copy_count);
        let results = self.sealed.run_until_cancelled(futures::future::join(read, self.has_hidden_takeover())).await;
        let is_active = matches!(results, Some((Ok(stored), false)) if stored.descriptor.state == LogState::Active);
        if !is_active {
            self.mark_sealed();
        }
        is_active
    }

    /// Returns true if, at some moment since this call, no recoverer could have released any of the log's disks.
    /// Returns false if the log is sealed.
    pub async fn confirm_ownership(&self) -> bool {
        if self.is_sealed() {
            return false;
        }
        let renewal = async {
            loop {
                let renewed = self.ownership.lease_renewed.notified();
                if self.has_valid_leases() {
                    return;
                }
                renewed.await;
            }
        };
        // On a slow store, the heartbeat in flight is answered before a read that starts now.
        tokio::select! {
            biased;
            () = renewal => !self.is_sealed(),
            is_confirmed = self.wait_for_confirmation(None) => is_confirmed,
        }
    }

    /// Like [`Self::confirm_ownership`], but relies on no lease alone, which does not end while the clock is stopped.
    pub async fn confirm_ownership_by_request(&self) -> bool {
        // A write to the fast tier counts only while the heartbeat lease is valid.
        let fast_tier = self.fast_tier.as_deref().filter(|tier| self.has_valid_lease() && tier.is_writable());
        self.wait_for_confirmation(fast_tier).await
    }

    /// Waits for a commit or a read of the descriptor that begins after this call. Returns false if the log is sealed.
    async fn wait_for_confirmation(&self, fast_tier: Option<&dyn FastTier>) -> bool {
        let (min_number, mut confirmation) = self.ownership.confirmations.add_waiter();
        let confirm = async {
            if let Some(fast_tier) = fast_tier {
                self.queue.lock().request_empty_batch();
                fast_tier.dispatch_records();
                if timeout(FALLBACK_DELAY, &mut confirmation).await.is_ok() {
                    return;
                }
            }
            self.ownership.request_read(min_number);
            confirmation.await.expect("a sender is dropped only after its receiver");
        };
        self.sealed.run_until_cancelled(confirm).await;
        !self.is_sealed()
    }

    /// On a slow store, the commit lease ends before the commits that would renew it are answered. A read of the
    /// `Active` descriptor renews it as a heartbeat does, and beside the PUT it saves the round trip that would follow.
    pub(super) async fn renew_lease_of_slow_commit(&self) -> ! {
        let delay = self.config.get_commit_lease_duration() / 6;
        if !delay.is_zero() {
            sleep(delay).await;
            self.renew_lease_by_read(4 * delay).await;
        }
        std::future::pending().await
    }

    /// The commit lease of a host with log servers is shorter than its heartbeat interval. While they do not renew it,
    /// reads of the descriptor do.
    pub(super) async fn renew_expiring_leases(self: Arc<Self>) {
        let min_remaining_time = self.config.get_commit_lease_duration() / 2;
        loop {
            self.renew_lease_by_read(min_remaining_time).await;
            sleep(self.get_remaining_lease_time().saturating_sub(min_remaining_time).max(MIN_RENEWAL_INTERVAL)).await;
        }
    }

    async fn renew_lease_by_read(&self, min_remaining_time: Duration) {
        let (number, first_sent_at) = (self.ownership.confirmations.begin_request(), self.environment.get_boot_time());
        if self.get_remaining_lease_time() < min_remaining_time && self.confirm_active_descriptor(1).await {
            self.record_commit(number, first_sent_at);
            self.ownership.lease_renewed.notify_waiters();
        }
    }
}

/// Starts a read of the descriptor whenever one is requested by a waiter that arrived after the previous read began.
pub(super) async fn run_descriptor_reads(writer: &LogWriter, log: &Arc<Log>) {
    let Ownership { confirmations, requested_read, .. } = &log.ownership;
    let (mut requests, permits) = (requested_read.subscribe(), Arc::new(Semaphore::new(MAX_CONCURRENT_READS)));
    let mut number = 0;
    loop {
        if !confirmations.has_waiter_between(number, *requests.borrow_and_update()) {
            requests.changed().await.expect("the log holds the sender");
            continue;
        }
        let permit = permits.clone().acquire_owned().await;
        let throttle_factor = writer.store.get_throttle_factor(Direction::Read);
        // Reads that overlap hedge each other.
        let read_count = (MAX_CONCURRENT_READS - permits.available_permits()) as f64;
        let hedge_count = log.config.flush_hedge_count.saturating_sub(1) * GETS_PER_FLUSH_HEDGE;
        let max_extra_count = hedge_count as f64 / (throttle_factor * read_count);
        let (copy_count, log) = (log.ownership.acquire_copies(max_extra_count).await, log.clone());
        number = confirmations.begin_request();
        writer.supervisor.spawn_task("descriptor read", async move {
            if log.confirm_active_descriptor(copy_count).await {
                log.ownership.confirmations.record_success(number);
            }
            drop(permit);
        });
    }
}
