//! Decides one swap of a ledger, without I/O: which requests fit, what to keep as a surplus, and when to count.

use std::collections::BTreeMap;
use std::time::Duration;

use az::SaturatingAs;
use tokio::time::Instant;
use wakedisk_format::{QuotaAmount, QuotaGrant, QuotaLedger};

use crate::protocol::quota::{self, Count, Credit, get_upper_bound, has_room};

/// A grant includes this fraction of the free quota as a surplus, so that most operations need no swap of the ledger.
const SURPLUS_DIVISOR: u64 = 64;
/// Keeps sums far from saturation where one limit is absent.
const MAX_SURPLUS: QuotaAmount = QuotaAmount { disk_count: 1 << 20, size: 1 << 50 };
/// Another process's grant is settled once it has been seen unchanged for this long.
const GRANT_LIFETIME: Duration = Duration::from_secs(60);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A swap whose operation was abandoned may land for this long.
pub(super) const UNDECIDED_DURATION: Duration = Duration::from_secs(15);
/// A request that only running operations keep from fitting is refused after this long. It outlasts the permit of an
/// abandoned one, which it may repeat.
const RECALL_TIMEOUT: Duration = UNDECIDED_DURATION.saturating_add(Duration::from_secs(5));
/// A grant that is unchanged for this long during recalls has a silent owner. Requests wait for its expiry.
const SILENT_GRANT_AGE: Duration = Duration::from_secs(10);
/// An account of at most this many disks is counted before each refusal.
const MAX_SMALL_DISK_COUNT: u64 = 1000;
/// The time between two counts, for each disk of the account: while requests do not fit, and while they do.
const URGENT_COUNT_INTERVAL: Duration = Duration::from_millis(1);
const ROUTINE_COUNT_INTERVAL: Duration = Duration::from_millis(30);
const MIN_ROUTINE_COUNT_AGE: Duration = Duration::from_secs(60);
/// Other hosts leave the first count of a ledger to the host that has begun it for this long.
const FIRST_COUNT_TIMEOUT: Duration = Duration::from_secs(20);

/// When this process first saw each current grant, and the start of the latest count. No wall clock is involved.
#[derive(Default)]
pub(super) struct Sightings {
    /// By nonce.
    grants: BTreeMap<u64, Instant>,
    count_start: Option<(u64, Instant)>,
}

impl Sightings {
    pub fn record_ledger(&mut self, ledger: &QuotaLedger) {
        let get_entry = |nonce: u64| (nonce, self.grants.get(&nonce).copied().unwrap_or_else(Instant::now));
        self.grants = ledger.grants.iter().map(|grant| get_entry(grant.nonce)).collect();
        self.count_start.take_if(|(id, _)| *id != ledger.count_start_id);
        self.count_start.get_or_insert_with(|| (ledger.count_start_id, Instant::now()));
    }

    fn get_grant_age(&self, grant: &QuotaGrant) -> Duration {
        self.grants.get(&grant.nonce).map_or(Duration::ZERO, Instant::elapsed)
    }

    fn get_count_age(&self) -> Duration {
        self.count_start.map_or(Duration::ZERO, |(_, seen_at)| seen_at.elapsed())
    }
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub amount: QuotaAmount,
    pub needs_count: bool,
    pub arrived_at: Instant,
}

/// What one swap of the ledger reports and requests.
pub(super) struct Round {
    pub owner_id: u64,
    pub limit: QuotaAmount,
    pub in_flight: QuotaAmount,
    pub completed: QuotaAmount,
    pub credit: Credit,
    /// A count that the ledger lacks.
    pub count: Option<Count>,
    /// The start and the result of this process's latest count.
    pub last_count: Option<(Instant, QuotaAmount)>,
    pub is_counting: bool,
    pub requests: Vec<Request>,
}

#[derive(PartialEq, Eq)]
pub(super) enum Verdict {
    Admitted,
    /// With the usage to report.
    Refused(QuotaAmount),
    Undecided,
}

/// The next version of the ledger, and what follows once it is stored.
pub(super) struct Plan {
    pub ledger: QuotaLedger,
    pub limit: QuotaAmount,
    /// One for each request.
    pub verdicts: Vec<Verdict>,
    pub surplus: QuotaAmount,
    pub starts_count: bool,
}

fn is_small(ledger: &QuotaLedger) -> bool {
    ledger.settled.disk_count <= MAX_SMALL_DISK_COUNT
}

fn scale_interval(interval: Duration, ledger: &QuotaLedger) -> Duration {
    interval.saturating_mul(ledger.settled.disk_count.saturating_as())
}

impl Round {
    /// `bound` is the upper bound with the requests that were admitted before `request`. It includes `silent`, the grants
    /// of silent owners.
    fn decide_request(
        &self,
        request: &Request,
        ledger: &QuotaLedger,
        bound: QuotaAmount,
        silent: QuotaAmount,
        may_count: bool,
    ) -> Verdict {
        let fits = |usage| has_room(usage, request.amount, self.limit);
        // Disks may have been added while this process, or every host, had no such quota.
        if ledger.count_id == 0 || is_small(ledger) && self.last_count.is_none() {
            return Verdict::Undecided;
        }
        let fresh_count = self.last_count.filter(|(started_at, _)| *started_at >= request.arrived_at);
        let needs_count = request.needs_count || is_small(ledger);
        let awaits_count = fresh_count.is_none() && (needs_count || may_count || self.is_counting);
        let is_overdue = request.arrived_at.elapsed() >= RECALL_TIMEOUT;
        match fresh_count {
            _ if fits(bound) => Verdict::Admitted,
            Some((_, usage)) if !fits(usage) => Verdict::Refused(usage),
            None if !fits(QuotaAmount::ZERO) || !awaits_count && !fits(ledger.settled) => {
                Verdict::Refused(ledger.settled)
            }
            // Only another count shows whether the grants that were settled meanwhile have been used.
            Some((_, usage)) if is_overdue && !fits(bound - silent - (ledger.settled - usage)) => {
                Verdict::Refused(bound)
            }
            None if is_overdue && !awaits_count && !fits(bound - silent) => Verdict::Refused(bound),
            _ => Verdict::Undecided,
        }
    }

    /// Returns whether a count may start now for a request that does not fit.
    fn may_count(&self, ledger: &QuotaLedger, count_age: Duration) -> bool {
        // Requests that wait for a grant to expire are counted for less and less often.
        let min_wait = self.requests.iter().map(|request| request.arrived_at.elapsed()).min().unwrap_or_default();
        let min_interval = RETRY_INTERVAL.max(min_wait / 16).max(scale_interval(URGENT_COUNT_INTERVAL, ledger));
        !self.is_counting
            && match ledger.count_id {
                0 => ledger.count_start_id == 0 || count_age >= FIRST_COUNT_TIMEOUT,
                _ if is_small(ledger) => self.last_count.is_none_or(|(start, _)| start.elapsed() >= min_interval),
                _ => count_age >= min_interval,
            }
    }

    /// `sightings` has recorded `ledger`.
    pub fn plan_swap(&self, mut ledger: QuotaLedger, sightings: &Sightings, random: u64) -> Plan {
        let build_grant = |amount| QuotaGrant { owner_id: self.owner_id, amount, nonce: random };
        quota::apply_credit(&mut ledger, self.credit);
        self.count.iter().for_each(|count| quota::apply_count(&mut ledger, count, random));
        quota::settle_amount(&mut ledger, self.completed);
        quota::replace_grant(&mut ledger, build_grant(self.in_flight));
        quota::expire_grants(&mut ledger, |grant| sightings.get_grant_age(grant) >= GRANT_LIFETIME);

        let (bound, may_count) = (get_upper_bound(&ledger), self.may_count(&ledger, sightings.get_count_age()));
        let silent_grants = ledger.grants.iter().filter(|grant| sightings.get_grant_age(grant) >= SILENT_GRANT_AGE);
        let silent = silent_grants.map(|grant| grant.amount).sum();
        let (mut admitted, mut verdicts) = (QuotaAmount::ZERO, Vec::new());
        for request in &self.requests {
            verdicts.push(self.decide_request(request, &ledger, bound + admitted, silent, may_count));
            if verdicts.last() == Some(&Verdict::Admitted) {
                admitted += request.amount;
            }
        }
        let (is_blocked, has_admitted) = (verdicts.contains(&Verdict::Undecided), admitted != QuotaAmount::ZERO);
        let share = (self.limit - (bound + admitted)).combine(MAX_SURPLUS, |free, max| max.min(free / SURPLUS_DIVISOR));
        let surplus = if has_admitted && !is_blocked && admitted.is_within(share) { share } else { QuotaAmount::ZERO };
        quota::replace_grant(&mut ledger, build_grant(self.in_flight + admitted + surplus));
        if is_blocked && ledger.grants.iter().any(|grant| grant.owner_id != self.owner_id) {
            ledger.recall_id = random;
        }

        let max_count_age = MIN_ROUTINE_COUNT_AGE.max(scale_interval(ROUTINE_COUNT_INTERVAL, &ledger));
        let starts_count = may_count && (is_blocked || has_admitted && sightings.get_count_age() >= max_count_age);
        if starts_count {
            ledger.count_start_id = random.max(1);
        }
        Plan { ledger, limit: self.limit, verdicts, surplus, starts_count }
    }
}
