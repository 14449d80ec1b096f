//! This process's part of one account: its grant, and the task that keeps it in the ledger.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use wakedisk_format::{Account, QuotaAmount, QuotaLedger};

use super::QuotaServices;
use super::count::count_usage;
use super::ledger_store::{StoredLedger, SwapConflict, read_ledger, swap_ledger};
use super::round::{Plan, RETRY_INTERVAL, Request, Round, Sightings, UNDECIDED_DURATION, Verdict};
use crate::error::{EngineError, Result};
use crate::protocol::quota::{Count, Credit};

/// A surplus is used for this long, and a grant is renewed at this age.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// The owner of a grant looks for a recall at this interval.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A surplus is used for this long after a request has found its grant in the ledger. The first count of a ledger waits as
/// long, so that the grants of a lost one have ended or been stored again.
const SURPLUS_LEASE: Duration = Duration::from_secs(2);
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(10);

type Waiter = (Request, oneshot::Sender<Result<Permit>>);

#[derive(Default)]
struct State {
    limit: QuotaAmount,
    /// The latest version that this process has seen.
    stored: Option<StoredLedger>,
    sightings: Sightings,
    /// The grant is `surplus`, `in_flight` and `completed` together.
    surplus: QuotaAmount,
    in_flight: QuotaAmount,
    completed: QuotaAmount,
    /// The boot time before the latest swap, and before the latest request that has shown its result to be current.
    swapped_at: Duration,
    confirmed_at: Duration,
    /// The ledger's `id` and `recall_id` after that swap.
    swapped_ids: (u64, u64),
    credit: Credit,
    waiters: Vec<Waiter>,
    /// The latest count of this process, with its start.
    last_count: Option<(Instant, QuotaAmount)>,
    is_counting: bool,
    /// A count that the ledger lacks.
    count_result: Option<Result<(Instant, Count)>>,
    is_task_running: bool,
}

pub(super) struct Keeper {
    services: Arc<QuotaServices>,
    account: Account,
    owner_id: u64,
    /// Cancelled once the ledger reflects what this process has added without this quota.
    is_reset: CancellationToken,
    state: Mutex<State>,
    /// Signals a new waiter or a finished count.
    work_added: Notify,
}

/// A part of this process's grant. Dropping it refunds it, unless it is in use.
pub(super) struct Permit {
    keeper: Arc<Keeper>,
    amount: QuotaAmount,
    is_in_use: bool,
}

impl Permit {
    pub fn get_amount(&self, keeper: &Arc<Keeper>) -> QuotaAmount {
        if Arc::ptr_eq(&self.keeper, keeper) { self.amount } else { QuotaAmount::ZERO }
    }

    pub fn mark_in_use(mut self) -> Self {
        self.is_in_use = true;
        self
    }

    pub fn refund(mut self) {
        self.is_in_use = false;
    }

    pub fn settle(mut self) {
        self.keeper.complete_amount(std::mem::take(&mut self.amount));
        self.is_in_use = false;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (keeper, amount) = (self.keeper.clone(), self.amount);
        if self.is_in_use {
            self.keeper.services.environment.spawn(async move {
                sleep(UNDECIDED_DURATION).await;
                keeper.complete_amount(amount);
            });
        } else {
            let mut state = keeper.state.lock();
            state.in_flight = state.in_flight - amount;
        }
    }
}

impl Keeper {
    pub fn new(services: Arc<QuotaServices>, account: Account, is_reset: CancellationToken) -> Arc<Self> {
        let owner_id = services.environment.generate_random();
        Arc::new(Self { services, account, owner_id, is_reset, state: Mutex::default(), work_added: Notify::new() })
    }

    pub fn set_limit(&self, limit: QuotaAmount) {
        let mut state = self.state.lock();
        if state.limit != limit {
            (state.limit, state.surplus) = (limit, QuotaAmount::ZERO);
        }
    }

    pub fn get_known_count_id(&self) -> Option<u64> {
        self.state.lock().stored.as_ref().map(|stored| stored.ledger.count_id)
    }

    /// Returns whether both the ledger and this process's latest count, if any, are above the limit.
    pub fn is_exceeded(&self) -> bool {
        let state = self.state.lock();
        let usages =
            [state.stored.as_ref().map(|stored| stored.ledger.settled), state.last_count.map(|(_, usage)| usage)];
        usages[0].is_some() && usages.iter().flatten().all(|usage| !usage.is_within(state.limit))
    }

    pub fn add_credit(self: &Arc<Self>, credit: Credit) {
        let mut state = self.state.lock();
        if state.credit.count_id != credit.count_id {
            state.credit = Credit { count_id: credit.count_id, amount: QuotaAmount::ZERO };
        }
        state.credit.amount += credit.amount;
        self.start_task(&mut state);
    }

    fn complete_amount(&self, amount: QuotaAmount) {
        let mut state = self.state.lock();
        (state.in_flight, state.completed) = (state.in_flight - amount, state.completed + amount);
    }

    fn create_permit(self: &Arc<Self>, state: &mut State, amount: QuotaAmount) -> Permit {
        state.in_flight += amount;
        Permit { keeper: self.clone(), amount, is_in_use: false }
    }

    fn is_renewal_due(&self, state: &State) -> bool {
        self.services.environment.get_boot_time() >= state.swapped_at + RENEWAL_INTERVAL
    }

    /// With `needs_count`, a refusal follows a count, however large the account is.
    pub async fn acquire_permit(self: &Arc<Self>, amount: QuotaAmount, needs_count: bool) -> Result<Permit> {
        self.is_reset.cancelled().await;
        self.services.gate.require_format_5("a quota on disks or their size").await?;
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let is_confirmed = self.services.environment.get_boot_time() < state.confirmed_at + SURPLUS_LEASE;
            if amount.is_within(state.surplus) && is_confirmed && !self.is_renewal_due(&state) {
                state.surplus = state.surplus - amount;
                return Ok(self.create_permit(&mut state, amount));
            }
            state.waiters.push((Request { amount, needs_count, arrived_at: Instant::now() }, sender));
            self.start_task(&mut state);
        }
        self.work_added.notify_one();
        // The task ends early only with the engine.
        receiver.await.unwrap_or(Err(EngineError::Expired))
    }

    fn start_task(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_task_running, true) {
            self.services.supervisor.spawn_task("quota ledger", self.clone().run_task());
        }
    }

    /// Returns once this process has no grant and nothing to report.
    async fn run_task(self: Arc<Self>) {
        loop {
            let interval = if self.state.lock().waiters.is_empty() { POLL_INTERVAL } else { RETRY_INTERVAL };
            _ = timeout(interval, self.work_added.notified()).await;
            if self.is_swap_due().await {
                self.run_round().await;
            }
            let mut state = self.state.lock();
            let grants = state.stored.iter().flat_map(|stored| &stored.ledger.grants);
            let has_grant = grants.into_iter().any(|grant| grant.owner_id == self.owner_id);
            let has_report = state.in_flight + state.completed + state.credit.amount != QuotaAmount::ZERO;
            if !(has_grant || has_report || state.is_counting || state.count_result.is_some())
                && state.waiters.is_empty()
            {
                state.is_task_running = false;
                return;
            }
        }
    }

    /// A process with a surplus swaps only to renew it, or after a recall, reset or loss, which spares the ledger of a busy account.
    async fn is_swap_due(&self) -> bool {
        {
            let state = self.state.lock();
            let is_urgent = !state.waiters.is_empty() || state.count_result.is_some();
            if is_urgent || state.surplus == QuotaAmount::ZERO || self.is_renewal_due(&state) {
                return true;
            }
        }
        let sent_at = self.services.environment.get_boot_time();
        let stored = read_ledger(&self.services, &self.account.format_ledger_key()).await.ok();
        let mut state = self.state.lock();
        let is_current = stored.as_ref().is_some_and(|stored| {
            let QuotaLedger { id, recall_id, grants, .. } = &stored.ledger;
            (*id, *recall_id) == state.swapped_ids && grants.iter().any(|grant| grant.owner_id == self.owner_id)
        });
        state.stored = stored;
        if is_current {
            state.confirmed_at = sent_at;
        }
        !is_current
    }

    /// Takes all that the next swap reports. No surplus is used until it has returned.
    fn begin_round(&self, requests: Vec<Request>) -> Result<Round> {
        let mut state = self.state.lock();
        let count = state.count_result.take().transpose()?;
        state.last_count = count.as_ref().map(|(started_at, count)| (*started_at, count.usage)).or(state.last_count);
        state.surplus = QuotaAmount::ZERO;
        Ok(Round {
            owner_id: self.owner_id,
            limit: state.limit,
            in_flight: state.in_flight,
            completed: std::mem::take(&mut state.completed),
            credit: std::mem::take(&mut state.credit),
            count: count.map(|(_, count)| count),
            last_count: state.last_count,
            is_counting: state.is_counting,
            requests,
        })
    }

    async fn run_round(self: &Arc<Self>) {
        let mut waiters = std::mem::take(&mut self.state.lock().waiters);
        waiters.retain(|(_, sender)| !sender.is_closed());
        let requests = waiters.iter().map(|(request, _)| *request).collect();
        match async { self.store_round(self.begin_round(requests)?).await }.await {
            Ok(plan) => self.finish_round(waiters, plan),
            Err(error) => {
                // Nothing can be stored in a ledger of a later format, so the task must not wait for that.
                self.state.lock().stored = None;
                waiters.into_iter().for_each(|(_, sender)| drop(sender.send(Err(error.clone()))));
            }
        }
    }

    async fn store_round(&self, mut round: Round) -> Result<Plan> {
        let (environment, key) = (&self.services.environment, &self.account.format_ledger_key());
        let (mut cached, mut delay) = (self.state.lock().stored.clone(), Duration::ZERO);
        loop {
            let is_cached = cached.is_some();
            let stored = match cached.take() {
                Some(stored) => stored,
                None => read_ledger(&self.services, key).await?,
            };
            let (boot_time, random) = (environment.get_boot_time(), environment.generate_random());
            let plan = {
                let sightings = &mut self.state.lock().sightings;
                sightings.record_ledger(&stored.ledger);
                round.plan_swap(stored.ledger.clone(), sightings, random)
            };
            let written = match plan.ledger == stored.ledger {
                true if is_cached => continue,
                true => Ok(stored),
                false => swap_ledger(&self.services, key, &stored, plan.ledger.clone()).await,
            };
            match written {
                Ok(written) => {
                    let mut state = self.state.lock();
                    state.sightings.record_ledger(&written.ledger);
                    (state.stored, state.swapped_at, state.confirmed_at) = (Some(written), boot_time, boot_time);
                    state.swapped_ids = (plan.ledger.id, plan.ledger.recall_id);
                    return Ok(plan);
                }
                // Rule `CreditOnlyOnce`. A repeated settlement only raises the bound.
                Err(SwapConflict { may_have_landed: true }) => round.credit = Credit::default(),
                Err(_) => {}
            }
            sleep(environment.add_jitter(delay)).await;
            delay = (2 * delay).clamp(RETRY_INTERVAL / 8, 2 * RETRY_INTERVAL);
        }
    }

    fn finish_round(self: &Arc<Self>, waiters: Vec<Waiter>, plan: Plan) {
        let Plan { ledger, limit, verdicts, surplus, starts_count } = plan;
        let (mut state, mut answers, mut undecided) = (self.state.lock(), Vec::new(), Vec::new());
        for ((request, sender), verdict) in waiters.into_iter().zip(verdicts) {
            match verdict {
                Verdict::Admitted => answers.push((sender, Ok(self.create_permit(&mut state, request.amount)))),
                Verdict::Refused(usage) => {
                    answers.push((sender, Err(self.describe_refusal(usage, request.amount, limit))))
                }
                Verdict::Undecided => undecided.push((request, sender)),
            }
        }
        state.waiters.splice(0..0, undecided);
        if state.limit == limit {
            state.surplus = surplus;
        }
        if starts_count {
            state.is_counting = true;
            self.services.supervisor.spawn_task("quota count", self.clone().run_count(ledger));
        }
        // A permit that nobody receives takes the lock.
        drop(state);
        answers.into_iter().for_each(|(sender, answer)| drop(sender.send(answer)));
    }

    /// Returns once the ledger has no grant of this process.
    pub async fn return_grant(&self) {
        self.state.lock().surplus = QuotaAmount::ZERO;
        self.work_added.notify_one();
        while self.state.lock().is_task_running {
            sleep(SHUTDOWN_POLL_INTERVAL).await;
        }
    }

    async fn run_count(self: Arc<Self>, base: QuotaLedger) {
        if base.count_id == 0 {
            sleep(SURPLUS_LEASE).await;
        }
        let started_at = Instant::now();
        let result = count_usage(&self.services, &self.account).await;
        let mut state = self.state.lock();
        (state.is_counting, state.count_result) =
            (false, Some(result.map(|usage| (started_at, Count { base, usage }))));
        self.work_added.notify_one();
    }

    fn describe_refusal(&self, usage: QuotaAmount, amount: QuotaAmount, limit: QuotaAmount) -> EngineError {
        let (subject, get_value): (_, fn(QuotaAmount) -> u64) = match amount.disk_count > (limit - usage).disk_count {
            true => ("disks", |amount| amount.disk_count),
            false => ("total size, in bytes,", |amount| amount.size),
        };
        let [limit, usage, amount] = [limit, usage, amount].map(get_value);
        EngineError::QuotaExceeded(format!(
            "the quota of `{}` on {subject} is {limit}: {usage} in use or reserved, and the request needs {amount} more",
            self.account
        ))
    }
}
