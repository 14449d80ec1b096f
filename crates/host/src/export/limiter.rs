//! Limits on IOPS and bandwidth, by the generic cell rate algorithm.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use wakedisk_api::Limits;
use wakedisk_block::{BlockError, MAX_PAYLOAD_SIZE};
use wakedisk_store::SaturatingDuration;

/// An idle disk may use this much time's worth of its limits at once.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// Only a bypass can put a horizon this far beyond the time of the largest request.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(5);

/// Delays requests. Without limits, a request costs one atomic load.
///
/// A request is charged when it starts, so one that is cancelled while it waits delays no other.
pub struct Limiter {
    is_limited: AtomicBool,
    bypass_count: AtomicUsize,
    state: Mutex<State>,
    /// Held by the request that starts next. The others wait for it in their order of arrival.
    queue: tokio::sync::Mutex<()>,
    limits_changed: Notify,
}

#[must_use]
pub struct BypassGuard<'a>(&'a Limiter);

impl Drop for BypassGuard<'_> {
    fn drop(&mut self) {
        self.0.bypass_count.fetch_sub(1, Ordering::SeqCst);
        let mut state = self.0.state.lock();
        let parent_horizons = state.parents.iter().map(|parent| parent.state.lock().get_horizon());
        state.next_bypass_at = parent_horizons.fold(state.get_horizon(), Instant::max);
    }
}

/// What an attachment that has ended still owes.
#[derive(Clone)]
pub struct Debt(State);

/// The part of a horizon that was charged before the latest change of its limit.
#[derive(Clone)]
struct CarriedDebt {
    end: Instant,
    /// The rate at which it is paid, which is the highest since it was charged.
    rate: f64,
}

impl CarriedDebt {
    fn change_rate(&mut self, now: Instant, horizon: &mut Instant, old: Option<NonZeroU64>, new: Option<NonZeroU64>) {
        let [old_rate, new_rate] = [old, new].map(|rate| rate.map_or(0.0, |rate| rate.get() as f64));
        let carried_amount = self.end.saturating_duration_since(now).as_secs_f64() * self.rate;
        let later_amount = horizon.saturating_duration_since(self.end.max(now)).as_secs_f64() * old_rate;
        let amount = if new.is_some() { carried_amount + later_amount } else { 0.0 };
        self.rate = old_rate.max(new_rate).max(if carried_amount > 0.0 { self.rate } else { 0.0 });
        self.end = now + Duration::saturating_from_secs_f64(amount / self.rate);
        *horizon = self.end;
    }
}

#[derive(Clone)]
struct State {
    limits: Limits,
    /// When the requests charged so far would have finished at exactly the IOPS limit.
    iops_horizon: Instant,
    /// The same for the bandwidth limit.
    bandwidth_horizon: Instant,
    carried_iops: CarriedDebt,
    carried_bandwidth: CarriedDebt,
    /// When the limits would have admitted the requests of the latest temporary bypass.
    next_bypass_at: Instant,
    /// Until then, the limits pay for the bypasses of other attachments, and have admitted no request of this one.
    inherited_debt_end: Instant,
    has_admitted_request: bool,
    /// The delayed requests fail instead of starting.
    is_closed: bool,
    /// The limiters that this one shares with other disks. Each request passes them too.
    parents: Arc<[Arc<Limiter>]>,
}

impl State {
    fn new(limits: Limits) -> Self {
        let now = Instant::now();
        Self {
            limits,
            iops_horizon: now,
            bandwidth_horizon: now,
            carried_iops: CarriedDebt { end: now, rate: 0.0 },
            carried_bandwidth: CarriedDebt { end: now, rate: 0.0 },
            next_bypass_at: now,
            inherited_debt_end: now,
            has_admitted_request: false,
            is_closed: false,
            parents: Arc::default(),
        }
    }

    fn get_horizon(&self) -> Instant {
        self.iops_horizon.max(self.bandwidth_horizon)
    }

    /// Returns when this limiter will owe no more than requests that it has admitted can cause, if it pays at `rates`.
    fn get_excess_debt_end(&self, now: Instant, rates: Limits) -> Instant {
        let mut limit = State::new(rates);
        limit.charge_request(now + MAX_DEBT_DURATION, MAX_PAYLOAD_SIZE);
        now + self.get_horizon().saturating_duration_since(limit.get_horizon())
    }

    /// No change forgives a request, and none makes one that has started more expensive.
    fn change_limits(&mut self, now: Instant, limits: Limits) {
        self.carried_iops.change_rate(now, &mut self.iops_horizon, self.limits.iops, limits.iops);
        self.carried_bandwidth.change_rate(now, &mut self.bandwidth_horizon, self.limits.bandwidth, limits.bandwidth);
        self.limits = limits;
    }

    /// How long a request must wait at `now`. A request's own cost delays only its successors.
    fn get_delay(&self, now: Instant) -> Duration {
        self.get_horizon().saturating_duration_since(now + BURST_DURATION)
    }

    fn charge_request(&mut self, now: Instant, byte_count: usize) {
        let advance_horizon = |horizon: &mut Instant, amount: usize, rate: Option<NonZeroU64>| {
            if let Some(rate) = rate {
                *horizon = now.max(*horizon) + Duration::saturating_from_secs_f64(amount as f64 / rate.get() as f64);
            }
        };
        self.has_admitted_request = true;
        advance_horizon(&mut self.iops_horizon, 1, self.limits.iops);
        advance_horizon(&mut self.bandwidth_horizon, byte_count, self.limits.bandwidth);
    }
}

impl Limiter {
    pub fn new(limits: Limits) -> Self {
        Self {
            is_limited: AtomicBool::new(limits != Limits::default()),
            bypass_count: 0.into(),
            state: Mutex::new(State::new(limits)),
            queue: tokio::sync::Mutex::default(),
            limits_changed: Notify::new(),
        }
    }

    pub fn get_limits(&self) -> Limits {
        self.state.lock().limits
    }

    /// Waiting requests are scheduled again under the new `limits`.
    pub fn set_limits(&self, limits: Limits) {
        let mut state = self.state.lock();
        if state.limits != limits {
            state.change_limits(Instant::now(), limits);
            self.publish_change(&state);
        }
    }

    pub fn set_parents(&self, parents: Arc<[Arc<Limiter>]>) {
        let mut state = self.state.lock();
        if !state.parents.iter().map(Arc::as_ptr).eq(parents.iter().map(Arc::as_ptr)) {
            if !state.has_admitted_request {
                let now = Instant::now();
                let debt_ends = parents.iter().map(|parent| {
                    let parent = parent.state.lock();
                    parent.get_excess_debt_end(now, parent.limits)
                });
                state.inherited_debt_end = debt_ends.fold(state.inherited_debt_end, Instant::max);
                state.next_bypass_at = state.inherited_debt_end;
            }
            state.parents = parents;
            self.publish_change(&state);
        }
    }

    pub fn get_debt(&self) -> Option<Debt> {
        let state = self.state.lock();
        (!state.get_delay(Instant::now()).is_zero()).then(|| Debt(State { parents: Arc::default(), ..state.clone() }))
    }

    /// Makes this new limiter pay the `debt` of the disk's previous attachment, or repeated wakes would lift the limits.
    pub fn inherit_debt(&self, Debt(mut previous): Debt) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        previous.change_limits(now, state.limits);
        // A lower limit would make a larger debt look like that of one request.
        let get_rate = |debt: &CarriedDebt| NonZeroU64::new(debt.rate.saturating_as());
        let rates = Limits { iops: get_rate(&previous.carried_iops), bandwidth: get_rate(&previous.carried_bandwidth) };
        let debt_end = previous.get_excess_debt_end(now, rates);
        *state = State {
            next_bypass_at: debt_end,
            inherited_debt_end: debt_end,
            has_admitted_request: false,
            is_closed: false,
            ..previous
        };
    }

    fn publish_change(&self, state: &State) {
        self.is_limited.store(state.limits != Limits::default() || !state.parents.is_empty(), Ordering::Relaxed);
        self.limits_changed.notify_waiters();
    }

    /// Returns the lowest of this limiter's limits and its parents'.
    pub fn get_effective_limits(&self) -> Limits {
        let state = self.state.lock();
        let lower = |limits, ceiling| merge_limits(cap_limits(limits, ceiling), ceiling);
        state.parents.iter().map(|parent| parent.get_limits()).fold(state.limits, lower)
    }

    /// Until the result is dropped, [`Self::acquire`] delays no request, but charges each. Returns `None` until the limits
    /// have caught up with the previous bypass, or repeated ones would lift them.
    pub fn begin_bypass(&self) -> Option<BypassGuard<'_>> {
        let is_allowed = self.state.lock().next_bypass_at <= Instant::now() + BURST_DURATION;
        is_allowed.then(|| {
            self.bypass_permanently();
            BypassGuard(self)
        })
    }

    /// Precedes the last bypass of an attachment that ends. If that began while its disk or account was paying for the
    /// bypasses of others, its requests fail, or repeated sleeps would lift the limits. It has then completed none.
    pub fn end_attachment(&self) {
        let mut state = self.state.lock();
        state.is_closed |= !state.has_admitted_request && Instant::now() < state.inherited_debt_end;
    }

    pub fn bypass_permanently(&self) {
        self.bypass_count.fetch_add(1, Ordering::SeqCst);
        self.limits_changed.notify_waiters();
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.is_limited.load(Ordering::Relaxed)
    }

    /// Whether a request that arrived now would wait.
    #[inline]
    pub fn is_throttling(&self) -> bool {
        self.is_limited() && {
            let state = self.state.lock();
            !state.get_delay(Instant::now()).is_zero() || state.parents.iter().any(|parent| parent.is_throttling())
        }
    }

    /// Accounts for a request that ran without [`Self::acquire`].
    #[inline]
    pub fn charge_request(&self, byte_count: usize) {
        if self.is_limited() {
            let mut state = self.state.lock();
            state.charge_request(Instant::now(), byte_count);
            state.parents.iter().for_each(|parent| parent.charge_request(byte_count));
        }
    }

    /// Waits until a request of `byte_count` bytes may start. Returns whether it had to wait.
    pub async fn acquire(&self, byte_count: usize) -> Result<bool, BlockError> {
        if !self.is_limited() {
            return Ok(false);
        }
        // Holding the queue lets only one request of each disk wait for a parent, so the disks share that equally.
        let (_queue_guard, mut has_waited) = self.wait_for_turn().await;
        self.check_open()?;
        let parents = self.state.lock().parents.clone();
        for parent in parents.iter() {
            let turn = tokio::select! {
                biased;
                turn = parent.wait_for_turn() => Some(turn),
                () = self.wait_for_bypass() => None,
            };
            self.check_open()?;
            has_waited |= turn.as_ref().is_none_or(|(_, has_waited)| *has_waited);
            // A bypassed request counts too, or repeated sleeps would lift a quota.
            parent.charge_request(byte_count);
        }
        self.state.lock().charge_request(Instant::now(), byte_count);
        Ok(has_waited)
    }

    fn check_open(&self) -> Result<(), BlockError> {
        let message = "the disk went to sleep while earlier sleeps still exceeded its rate limit or quota";
        if self.state.lock().is_closed { Err(BlockError::Closed(message.to_owned())) } else { Ok(()) }
    }

    fn is_bypassed(&self) -> bool {
        self.bypass_count.load(Ordering::SeqCst) > 0
    }

    async fn wait_for_bypass(&self) {
        loop {
            let limits_changed = self.limits_changed.notified();
            if self.is_bypassed() {
                return;
            }
            limits_changed.await;
        }
    }

    /// Waits until this limiter's own limits admit the next request. Also returns whether it had to wait.
    async fn wait_for_turn(&self) -> (tokio::sync::MutexGuard<'_, ()>, bool) {
        let (queue_guard, mut has_waited) = match self.queue.try_lock() {
            Ok(guard) => (guard, false),
            Err(_) => (self.queue.lock().await, true),
        };
        loop {
            let limits_changed = self.limits_changed.notified();
            let delay = if self.is_bypassed() { Duration::ZERO } else { self.state.lock().get_delay(Instant::now()) };
            has_waited |= !delay.is_zero();
            if delay.is_zero() || tokio::time::timeout(delay, limits_changed).await.is_err() {
                return (queue_guard, has_waited);
            }
        }
    }
}

pub fn merge_limits(limits: Limits, fallback: Limits) -> Limits {
    Limits { iops: limits.iops.or(fallback.iops), bandwidth: limits.bandwidth.or(fallback.bandwidth) }
}

/// Lowers each limit that `limits` has to that in `ceiling`.
pub fn cap_limits(limits: Limits, ceiling: Limits) -> Limits {
    let cap = |limit: Option<NonZeroU64>, maximum: Option<_>| Some(limit?.min(maximum.unwrap_or(NonZeroU64::MAX)));
    Limits { iops: cap(limits.iops, ceiling.iops), bandwidth: cap(limits.bandwidth, ceiling.bandwidth) }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;

    use super::*;

    fn create_limiter(iops: u64, bandwidth: u64) -> Limiter {
        Limiter::new(Limits { iops: NonZeroU64::new(iops), bandwidth: NonZeroU64::new(bandwidth) })
    }

    async fn measure_milliseconds(limiter: &Limiter, request_count: usize, byte_count: usize) -> u128 {
        let start = Instant::now();
        try_join_all((0..request_count).map(|_| limiter.acquire(byte_count))).await.unwrap();
        start.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn stricter_limit_sets_the_rate() {
        assert_eq!(measure_milliseconds(&create_limiter(0, 0), 1001, 4000).await, 0);
        assert_eq!(measure_milliseconds(&create_limiter(100, 4_000_000), 1001, 4000).await, 9900);
        assert_eq!(measure_milliseconds(&create_limiter(100, 200_000), 1001, 4000).await, 19_900);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_time_earns_only_one_burst() {
        let limiter = create_limiter(100, 0);
        tokio::time::sleep(Duration::from_secs(3600)).await;
        assert_eq!(measure_milliseconds(&limiter, 101, 0).await, 900);
    }

    #[tokio::test(start_paused = true)]
    async fn inline_requests_count() {
        let limiter = create_limiter(0, 1000);
        assert!(!limiter.is_throttling());
        limiter.charge_request(2000);
        assert!(limiter.is_throttling());
        assert_eq!(measure_milliseconds(&limiter, 1, 1).await, 1900);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_requests_are_not_charged() {
        let limiter = create_limiter(0, 1000);
        let requests = measure_milliseconds(&limiter, 100, 1000);
        tokio::time::timeout(Duration::from_millis(500), requests).await.unwrap_err();
        assert_eq!(measure_milliseconds(&limiter, 1, 1).await, 400);
    }

    #[tokio::test(start_paused = true)]
    async fn bypass_releases_waiting_requests_and_keeps_the_limits() {
        let limiter = create_limiter(1, 0);
        let start_bypass = async {
            tokio::time::sleep(Duration::from_millis(5)).await;
            limiter.begin_bypass()
        };
        let (milliseconds, bypass) = tokio::join!(measure_milliseconds(&limiter, 100, 0), start_bypass);
        assert_eq!(milliseconds, 5);
        drop(bypass);
        assert!(limiter.begin_bypass().is_none());
        assert_eq!(measure_milliseconds(&limiter, 1, 0).await, 99_895);
        assert!(limiter.begin_bypass().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn disks_share_a_parent_equally_and_no_bypass_lifts_it() {
        let (parent, disks) = (Arc::new(create_limiter(100, 0)), [create_limiter(0, 0), create_limiter(1000, 0)]);
        disks.iter().for_each(|disk| disk.set_parents([parent.clone()].into()));
        let milliseconds =
            tokio::join!(measure_milliseconds(&disks[0], 900, 0), measure_milliseconds(&disks[1], 101, 0));
        assert!(milliseconds.0 == 9900 && milliseconds.1 <= 2020, "milliseconds={milliseconds:?}");
        disks[0].bypass_permanently();
        assert_eq!(measure_milliseconds(&disks[0], 100, 0).await, 0);
        assert_eq!(measure_milliseconds(&disks[1], 1, 0).await, 1010);
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_sleeps_do_not_lift_a_quota() {
        let parent = Arc::new(create_limiter(0, 1 << 20));
        let wake_and_sleep = async || {
            let limiter = create_limiter(0, 0);
            limiter.set_parents([parent.clone()].into());
            drop(limiter.begin_bypass());
            limiter.end_attachment();
            limiter.bypass_permanently();
            try_join_all((0..16).map(|_| limiter.acquire(4 << 20))).await.is_ok()
        };
        assert_eq!([wake_and_sleep().await, wake_and_sleep().await], [true, false]);
        tokio::time::sleep(Duration::from_secs(64)).await;
        assert!(wake_and_sleep().await);
    }

    #[tokio::test(start_paused = true)]
    async fn change_of_limits_keeps_the_amount_that_is_owed() {
        let limiter = create_limiter(0, 1000);
        limiter.charge_request(10_000);
        for bandwidth in [999, 1000, 2000] {
            limiter.set_limits(Limits { iops: NonZeroU64::new(bandwidth), bandwidth: NonZeroU64::new(bandwidth) });
        }
        assert_eq!((measure_milliseconds(&limiter, 1, 1).await + 5) / 10, 490);
    }

    #[tokio::test(start_paused = true)]
    async fn lower_limit_neither_raises_nor_forgives_what_is_owed() {
        let limiter = create_limiter(0, 1000);
        for bandwidth in [1, 1000, 1, 1000, 1] {
            limiter.charge_request(1000);
            limiter.set_limits(Limits { iops: None, bandwidth: NonZeroU64::new(bandwidth) });
        }
        assert_eq!((measure_milliseconds(&limiter, 1, 1).await + 5) / 10, 490);
    }

    #[tokio::test(start_paused = true)]
    async fn removing_limits_releases_waiting_requests() {
        let limiter = create_limiter(1, 1);
        let remove_limits = async {
            tokio::time::sleep(Duration::from_millis(5)).await;
            limiter.set_limits(Limits::default());
        };
        assert_eq!(tokio::join!(measure_milliseconds(&limiter, 100, 32 << 20), remove_limits).0, 5);
    }
}
