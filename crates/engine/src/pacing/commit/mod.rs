//! The commit controller: decides when a commit object is sent, which records it carries, and how many bytes other
//! uploads may have in flight. It performs no I/O and reads no clock. See `journal/commit-controller.md`.
//!
//! A copy of a record is sent if the latency that it is expected to save exceeds the latency that its bytes add.

mod estimator;
#[cfg(test)]
mod tests;

use std::time::Duration;

use az::SaturatingAs;
use tokio::time::Instant;
use wakedisk_store::{Class, PutSample};

use self::estimator::Estimator;
use crate::config::EngineConfig;

/// Bounds the new records of one commit object. A single record may exceed it.
pub(crate) const MAX_NEW_BYTES: usize = 8 << 20;
/// A record that no slot has confirmed this long after it was last sent, and for 1.5 times the p99 latency, is sent
/// again whatever the limits on copies.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(400);
/// Bounds the resent records of one commit object. A larger record waits for its own slot to be retried.
const MAX_RESENT_BYTES: usize = 1 << 20;
/// The most bytes that commit objects below their size target can save for large records.
const MAX_SPARE_BYTES: f64 = (96 << 20) as f64;

/// Commits keep this share of the PUT budget however many checkpoints there are.
const MIN_BUDGET_SHARE: f64 = 0.6;
/// An object without new records must save its flushes this many seconds in all.
const MIN_REQUEST_GAIN: f64 = 0.0045;
/// An object that gains as much as this many first sends needs no saved requests. See `journal/commit-pacing.md`.
const FULL_GAIN: f64 = 100.0;
/// The further saved requests that an object needs for each factor of e by which it gains less.
const RESERVE_SLOPE: f64 = 4.0;
const MAX_RESERVE: f64 = 28.0;
/// A record's first send waits this long at most for requests to be saved.
const MAX_RESERVE_WAIT: Duration = Duration::from_millis(50);
/// Guests that are acknowledged together tend to flush again together. Waiting this long for all of them lets them
/// share one object, which leaves requests to hedge it with.
const MAX_LINGER: Duration = Duration::from_millis(12);
/// With more pending records, every object is shared anyway, and waiting only makes their cadence uneven.
const MAX_LINGER_RECORDS: usize = 320;
/// A record causes further requests only this long after it was first sent, which keeps a light load cheap.
const HEDGE_WINDOW: Duration = Duration::from_millis(4);
/// Copies shorten the slowest flushes, which also block the later flushes of their disks, whereas a larger object
/// delays all flushes alike. Time that a copy saves therefore counts this many times.
const TAIL_WEIGHT: f64 = 8.0;

/// The capacity is assumed to have doubled this many seconds after it was measured. It grows slowly at first.
const CAPACITY_DOUBLING_TIME: f64 = 60.0;
/// Bounds the round trip time in seconds that a window covers, because a FIFO link adds its queue to that time.
const MAX_ROUND_TRIP_TIME: f64 = 1.0;
/// The seconds that an upload may spend on a saturated link.
const TARGET_TRANSFER_TIME: f64 = 0.3;
/// Commits may have this many bytes in flight before the upload rate shows that the link carries more.
const MIN_COMMIT_WINDOW: f64 = (32 << 20) as f64;
/// The time constant of `Rates`, in seconds.
const RATE_TIME_CONSTANT: f64 = 1.0;

/// When and how often a record has been sent. While `count` is 0, both times are that of its arrival.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Sends {
    pub count: usize,
    first_at: Instant,
    last_at: Instant,
}

impl Sends {
    pub fn new(now: Instant) -> Self {
        Self { count: 0, first_at: now, last_at: now }
    }

    pub fn record_send(&mut self, now: Instant) {
        let first_at = if self.count == 0 { now } else { self.first_at };
        *self = Self { count: self.count + 1, first_at, last_at: now };
    }
}

/// A record that is not yet in any confirmed slot.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub sequence: u64,
    pub byte_count: usize,
    pub sends: Sends,
}

/// A further send of a record.
struct RecordCopy<'a> {
    record: &'a Candidate,
    /// The latency that it saves, less the delay that it causes on the link.
    saved_seconds: f64,
    /// Whether it may cause a request, instead of only joining one.
    is_hedge: bool,
}

/// The records of one commit object.
#[derive(Default)]
pub(crate) struct Selection {
    pub sequences: Vec<u64>,
    pub byte_count: usize,
}

impl Selection {
    fn add_record(&mut self, record: &Candidate) {
        self.sequences.push(record.sequence);
        self.byte_count += record.byte_count;
    }
}

pub(crate) enum Plan {
    /// The controller has charged its budgets for this object.
    Send(Selection),
    /// The plan holds until this time, unless a record arrives or a commit completes.
    WaitUntil(Instant),
    Idle,
}

/// Exponentially weighted rates, per second.
#[derive(Default)]
struct Rates {
    /// Heartbeats, checkpoints and GC, which share the PUT budget with commits.
    background_puts: f64,
    commit_bytes: f64,
    other_bytes: f64,
}

pub(crate) struct CommitController {
    put_budget: f64,
    size_target: f64,
    hedge_count: usize,
    max_send_count: usize,
    estimator: Estimator,
    rates: Rates,
    throttle_factor: f64,
    saved_requests: f64,
    /// Bytes by which commit objects have stayed below their size target at the full request rate.
    spare_bytes: f64,
    in_flight_bytes: usize,
    /// The number of pending records before the latest landing, and its time.
    last_landing: Option<(usize, Instant)>,
    /// The upload rate in bytes per second at which the link was last saturated, and when that was.
    capacity: Option<(f64, Instant)>,
    now: Instant,
}

impl CommitController {
    pub fn new(config: &EngineConfig, now: Instant) -> Self {
        Self {
            put_budget: config.put_budget as f64,
            size_target: config.commit_size_target as f64,
            hedge_count: config.flush_hedge_count,
            max_send_count: config.max_record_copies,
            estimator: Estimator::default(),
            rates: Rates::default(),
            throttle_factor: 1.0,
            saved_requests: MAX_RESERVE + config.flush_hedge_count as f64,
            spare_bytes: 0.0,
            in_flight_bytes: 0,
            last_landing: None,
            capacity: None,
            now,
        }
    }

    /// Advances the time at which all other methods act. `samples` are the host's PUTs since the previous call.
    pub fn advance_time(&mut self, now: Instant, samples: &[PutSample], throttle_factor: f64) {
        let elapsed = (now - std::mem::replace(&mut self.now, now)).as_secs_f64();
        let earned_requests = elapsed * self.get_request_rate();
        self.saved_requests = (self.saved_requests + earned_requests).min(MAX_RESERVE + self.hedge_count as f64);
        let byte_rate = self.get_request_rate() * self.get_size_limit();
        let available_byte_rate = byte_rate.min(self.get_capacity() - self.rates.other_bytes);
        self.spare_bytes = (self.spare_bytes + elapsed * available_byte_rate).min(MAX_SPARE_BYTES);
        self.throttle_factor = throttle_factor;

        let mut is_saturated = false;
        let Rates { background_puts, commit_bytes, other_bytes } = &mut self.rates;
        let decay = (-elapsed / RATE_TIME_CONSTANT).exp();
        [background_puts, commit_bytes, other_bytes].into_iter().for_each(|rate| *rate *= decay);
        for sample in samples {
            let rates = &mut self.rates;
            let is_budgeted = matches!(sample.class, Class::Heartbeat | Class::Checkpoint | Class::Gc);
            rates.background_puts += f64::from(is_budgeted) / RATE_TIME_CONSTANT;
            let bytes = if sample.class == Class::Commit { &mut rates.commit_bytes } else { &mut rates.other_bytes };
            *bytes += sample.byte_count as f64 / RATE_TIME_CONSTANT;
            is_saturated |= self.estimator.record_put(sample);
        }
        self.estimator.update_estimates(now);
        let upload_rate = self.get_upload_rate();
        if is_saturated {
            self.capacity = Some((upload_rate.max(self.estimator.measure_burst_rate()), now));
        } else if let Some((capacity, _)) = &mut self.capacity {
            *capacity = capacity.max(upload_rate);
        }
    }

    /// Notes that an object of `byte_count` bytes confirmed `landed_count` records, and that `pending_count` remain.
    pub fn record_completion(
        &mut self,
        byte_count: usize,
        landed_count: usize,
        pending_count: usize,
        sent_at: Instant,
        now: Instant,
    ) {
        self.estimator.record_commit_duration((now - sent_at).as_secs_f64());
        self.in_flight_bytes -= byte_count;
        if landed_count > 0 {
            let recent_landing = self.last_landing.filter(|(_, landed_at)| now < *landed_at + MAX_LINGER);
            let awaited_count = recent_landing.map_or(0, |(count, _)| count);
            self.last_landing = Some((awaited_count.max(landed_count + pending_count), now));
        }
    }

    /// Charges the spare bytes for a large record, unless too few would remain to hedge it.
    pub fn try_admit_large_record(&mut self, byte_count: u64, now: Instant) -> bool {
        self.advance_time(now, &[], self.throttle_factor);
        let is_admitted = self.spare_bytes >= (MAX_SPARE_BYTES / 2.0).max(byte_count as f64);
        self.spare_bytes -= if is_admitted { byte_count as f64 } else { 0.0 };
        is_admitted
    }

    pub fn is_budget_exceeded(&self) -> bool {
        self.rates.background_puts > self.put_budget
    }

    /// Returns the most bytes that packs may have in flight: enough to use the capacity that commits leave.
    pub fn get_upload_window(&self) -> u64 {
        self.compute_window(self.get_capacity() - self.rates.commit_bytes).max(MAX_NEW_BYTES as f64).saturating_as()
    }

    /// Returns the bytes in flight that sustain `bytes_per_second`.
    fn compute_window(&self, bytes_per_second: f64) -> f64 {
        bytes_per_second * (self.estimator.get_round_trip_time().min(MAX_ROUND_TRIP_TIME) + TARGET_TRANSFER_TIME)
    }

    fn get_request_rate(&self) -> f64 {
        (self.put_budget - self.rates.background_puts).max(self.put_budget * MIN_BUDGET_SHARE) / self.throttle_factor
    }

    /// Under throttling, fewer and larger objects carry the same copies per second.
    fn get_size_limit(&self) -> f64 {
        self.size_target * self.throttle_factor
    }

    fn get_upload_rate(&self) -> f64 {
        self.rates.commit_bytes + self.rates.other_bytes
    }

    /// Returns the link's capacity in bytes per second, which is infinite until the link has been saturated.
    fn get_capacity(&self) -> f64 {
        let Some((capacity, measured_at)) = self.capacity else { return f64::INFINITY };
        capacity.max(1.0) * ((self.now - measured_at).as_secs_f64() / CAPACITY_DOUBLING_TIME).powi(2).exp2()
    }

    /// Returns the seconds by which one more byte in every commit delays each of them on the link. This is the
    /// derivative of `size / headroom`, the mean transfer time on a link that connections share equally.
    fn get_link_delay_per_byte(&self) -> f64 {
        let headroom = (self.get_capacity() - self.get_upload_rate()).max(1.0);
        (1.0 + self.rates.commit_bytes / headroom) / headroom
    }

    /// Returns when `request_count` requests will have been saved.
    pub fn get_request_time(&self, request_count: f64) -> Instant {
        let missing_count = (request_count - self.saved_requests).max(0.0);
        self.now + Duration::from_secs_f64(missing_count / self.get_request_rate())
    }

    /// Plans the next object. `records` are in order of arrival, and `barrier_count` callers wait for any new slot.
    pub fn plan_commit(&mut self, records: &[Candidate], barrier_count: usize) -> Plan {
        if records.is_empty() && barrier_count == 0 {
            return Plan::Idle;
        }
        let recheck = Plan::WaitUntil(self.now + MIN_RESEND_DELAY / 4);
        // Commits may take the whole link. With more in flight they would only slow each other until they time out.
        if self.in_flight_bytes as f64 > self.compute_window(2.0 * self.get_upload_rate()).max(MIN_COMMIT_WINDOW) {
            return recheck;
        }
        let unsent_since = records.iter().find(|record| record.sends.count == 0).map(|record| record.sends.first_at);
        if let (Some(unsent_since), Some((awaited_count, landed_at))) = (unsent_since, self.last_landing) {
            let linger_end = unsent_since.min(landed_at) + MAX_LINGER;
            if records.len() < awaited_count.min(MAX_LINGER_RECORDS) && self.now < linger_end {
                return Plan::WaitUntil(linger_end);
            }
        }
        let (selection, gain) = self.select_records(records, barrier_count);
        if gain == 0.0 {
            return recheck;
        }
        // Requests go to the objects that gain most, and the balance settles wherever the load spends the budget.
        let reserve = (RESERVE_SLOPE * (FULL_GAIN / gain).ln()).clamp(1.0, MAX_RESERVE + 1.0);
        let deadline = unsent_since.unwrap_or(self.now) + MAX_RESERVE_WAIT;
        let send_at = self.get_request_time(reserve).min(deadline).max(self.get_request_time(1.0));
        if send_at > self.now {
            return Plan::WaitUntil(send_at);
        }
        self.saved_requests -= 1.0;
        self.spare_bytes = (self.spare_bytes - selection.byte_count as f64).max(0.0);
        self.in_flight_bytes += selection.byte_count;
        Plan::Send(selection)
    }

    /// Returns the records of the next object, and its gain in units of one record's first send.
    fn select_records(&self, records: &[Candidate], barrier_count: usize) -> (Selection, f64) {
        let mut selection = Selection::default();
        for record in records.iter().filter(|record| record.sends.count == 0) {
            if selection.byte_count < MAX_NEW_BYTES {
                selection.add_record(record);
            }
        }
        let new_count = selection.sequences.len();
        let mut gain = (new_count + barrier_count) as f64;

        let resend_delay = MIN_RESEND_DELAY.max(Duration::from_secs_f64(1.5 * self.estimator.get_p99_commit_latency()));
        let resend_limit = selection.byte_count + MAX_RESENT_BYTES;
        let mut copies = Vec::new();
        for group in records.chunk_by(|left, right| left.sends == right.sends) {
            let sends = group[0].sends;
            if sends.count > 0 && self.now >= sends.last_at + resend_delay {
                for record in group {
                    if selection.byte_count + record.byte_count <= resend_limit {
                        selection.add_record(record);
                        gain = f64::INFINITY;
                    }
                }
            } else if (1..self.max_send_count).contains(&sends.count) && !self.estimator.is_store_overloaded {
                let copy_gain = self.estimator.compute_copy_gain(sends, self.now);
                let byte_cost = self.get_link_delay_per_byte() * new_count.max(group.len()) as f64;
                // Records that share their requests get more of them.
                let is_hedge = self.now < sends.first_at + HEDGE_WINDOW
                    && sends.count < self.hedge_count + ((group.len() - 1) / 2).min(self.hedge_count);
                copies.extend(group.iter().filter_map(|record| {
                    let saved_seconds = copy_gain - byte_cost * record.byte_count as f64;
                    (saved_seconds > 0.0).then_some(RecordCopy { record, saved_seconds, is_hedge })
                }));
            }
        }
        let saved_seconds = self.add_copies(&mut selection, copies, gain > 0.0);
        if saved_seconds >= MIN_REQUEST_GAIN {
            // With uniform latencies, a second send saves a third of the mean time that a first one takes above the floor.
            let second_send_gain =
                self.estimator.compute_copy_gain(Sends { count: 1, ..Sends::new(self.now) }, self.now);
            gain += saved_seconds / (3.0 * second_send_gain);
        }
        (selection, gain)
    }

    /// Adds those of `copies` that are worth a larger object, and returns the seconds that the hedges among them save.
    /// `is_required` says that the object is sent in any case.
    fn add_copies(&self, selection: &mut Selection, mut copies: Vec<RecordCopy>, is_required: bool) -> f64 {
        let get_gain_per_byte = |copy: &RecordCopy| copy.saved_seconds / copy.record.byte_count as f64;
        copies.sort_by(|left, right| get_gain_per_byte(right).total_cmp(&get_gain_per_byte(left)));

        // Latency is not convex in size, so every prefix is evaluated.
        let get_delay = |size: usize| selection.sequences.len() as f64 * self.estimator.get_mean_latency(size as f64);
        let (mut size, mut total_seconds) = (selection.byte_count, 0.0);
        let (mut best_count, mut best_gain) = (0, -get_delay(size));
        let (mut fitting_copies, mut oversized_hedge) = (Vec::new(), None);
        for copy in copies {
            if (size + copy.record.byte_count) as f64 <= self.get_size_limit() {
                size += copy.record.byte_count;
                total_seconds += copy.saved_seconds;
                fitting_copies.push(copy);
                let gain = TAIL_WEIGHT * total_seconds - get_delay(size);
                if gain > best_gain {
                    (best_count, best_gain) = (fitting_copies.len(), gain);
                }
            } else if copy.is_hedge {
                oversized_hedge.get_or_insert(copy);
            }
        }
        let mut hedge_seconds = 0.0;
        for copy in &fitting_copies[..best_count] {
            selection.add_record(copy.record);
            hedge_seconds += if copy.is_hedge { copy.saved_seconds } else { 0.0 };
        }
        // A large object is slow, so it hedges only once the small records have had their own objects.
        if let Some(copy) = oversized_hedge.filter(|_| !is_required && hedge_seconds < MIN_REQUEST_GAIN)
            && (selection.byte_count + copy.record.byte_count) as f64 <= self.spare_bytes
        {
            selection.add_record(copy.record);
            hedge_seconds += copy.saved_seconds;
        }
        hedge_seconds
    }
}
