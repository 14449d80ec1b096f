//! Decides how many bytes each kind of upload may have unanswered. It performs no I/O and reads no clock.
//!
//! By Little's law, the recent uploads need `sum(bytes * idle_latency) / time` bytes in flight on an idle link. Any more
//! are queued somewhere, be it in this host, a router or a proxy. See `journal/upload-scheduler.md`.

use std::collections::BTreeMap;

use az::SaturatingAs;
use tokio::time::Instant;

use super::PutSample;
use super::idle_latency::{IdleLatency, MAX_LATENCY_RATIO};
use crate::Priority;

const MIB: f64 = (1 << 20) as f64;
/// The time constant of `Flow`, in seconds.
const FLOW_SECONDS: f64 = 0.5;
/// PUTs that take this multiple of their idle latency have waited in a queue.
const QUEUE_RATIO: f64 = 1.2;
/// Copies fill the link up to this multiple.
const COPY_RATIO: f64 = 1.1;
/// The gate hides a full link from commits, which it sends first. Their latency then counts as at least this multiple.
const GATE_RATIO: f64 = 1.25;
/// Once a priority has queued, its window is this multiple of what it needs.
const WINDOW_GAIN: f64 = 1.5;
/// The link counts as full for this long after a window was. The cheaper paths that large flushes then take relieve it,
/// so with a shorter time they would fill it again and again.
const FULL_SECONDS: f64 = 10.0;
/// The link is overloaded once it has been full for this share of the recent time, which takes a second. Any burst of
/// packs fills it for a moment.
const OVERLOAD_FRACTION: f64 = 0.85;
/// It stays overloaded for this long.
const OVERLOAD_SECONDS: f64 = 2.0;
/// Bursts are kept small for this long after the gate was full, and little is learned for this long after a window was.
const SCARCE_SECONDS: f64 = 30.0;
/// A smaller queue is noise.
const QUEUE_SLACK_BYTES: f64 = MIB;
/// The window of a priority that has not queued is this multiple of what it needs.
const OPEN_WINDOW_GAIN: f64 = 4.0;
/// The same for small commits on a scarce link.
const SCARCE_WINDOW_GAIN: f64 = 2.0;
/// The relative change of the copy window per round trip and unit of latency ratio.
const COPY_WINDOW_GAIN: f64 = 0.5;
const MIN_COPY_WINDOW: f64 = MIB;
/// The copy window grows beyond this only while it is used.
const INITIAL_COPY_WINDOW: f64 = 13.0 * MIB;
/// Copies fill at most this fraction of the window of small commits.
const MAX_COPY_FRACTION: f64 = 0.8;
/// The share of the copy window that packs can take. A window that does not bind is twice what is in flight.
const MAX_PACK_SHARE: f64 = 0.5;
/// On a full link, small records and their copies may still take this share of it.
const COPY_SHARE: f64 = 0.45;
/// The share of an overloaded link that each of background transfers and hedges in log stores still gets.
const MIN_SHARE: f64 = 0.05;
/// On a link without spare capacity, background transfers have this share of the bytes in flight, or the minimum.
/// With much less, compaction falls behind the overwrites of a storm.
const BACKGROUND_SHARE: f64 = 0.33;
const MIN_BACKGROUND_WINDOW: f64 = 4.0 * MIB;
/// Background transfers get at most this many further windows while compaction lags. They then fill the link.
const MAX_COMPACTION_LAG: f64 = 4.0;
/// An upload is stuck in the store, not queued on the link, once one that was sent this many latencies later has completed.
const OVERTAKING_RATIO: f64 = 2.0;

/// Returns the bytes that `priority` may have in flight in any case until it has queued.
fn get_initial_window(priority: Priority) -> f64 {
    match priority {
        Priority::SmallCommit => 32.0 * MIB,
        Priority::LargeCommit | Priority::Background => 64.0 * MIB,
        Priority::Pack => 128.0 * MIB,
    }
}

/// The exponentially weighted means of completed uploads.
#[derive(Clone, Copy, Default)]
struct Flow {
    bytes_per_second: f64,
    /// The bytes that they had in flight, and those that they would have had on an idle link.
    actual_bytes: f64,
    needed_bytes: f64,
    /// As of the latest sample. Inactivity does not show that a queue has gone.
    is_queued: bool,
}

#[derive(Clone, Copy)]
struct Upload {
    priority: Priority,
    byte_count: u64,
    started_at: Instant,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct UploadId(u64);

/// The bytes that the next commit objects may have. The last record may exceed them.
#[derive(Debug, Clone, Copy, Default)]
pub struct Allowance {
    pub small_bytes: usize,
    /// The whole window, of which `small_bytes` are free.
    pub small_window: f64,
    pub large_bytes: usize,
    /// The size up to which copies may fill an object.
    pub copy_bytes: usize,
    /// The seconds by which small commits exceed their idle latency.
    pub queueing_delay: f64,
    pub is_link_full: bool,
    /// The bytes per second that the link carries, while it is overloaded.
    pub link_capacity: Option<f64>,
}

pub struct Windows {
    /// Those that are unanswered and not overtaken.
    uploads: BTreeMap<UploadId, Upload>,
    next_id: u64,
    unanswered_bytes: [u64; Priority::ALL.len()],
    flows: [Flow; Priority::ALL.len()],
    updated_at: Instant,
    /// Copies are sent while commit objects have fewer unanswered bytes than this.
    copy_window: f64,
    /// The bytes that the guaranteed shares have earned.
    hedge_credit: f64,
    background_credit: f64,
    /// See [`Self::set_compaction_lag`].
    compaction_lag: f64,
    /// Whether the latest PUT found the link full, and when one last did.
    is_full_now: bool,
    full_at: Option<Instant>,
    /// The moving average of `is_full_now`, and when it last exceeded `OVERLOAD_FRACTION`.
    full_fraction: f64,
    overloaded_at: Option<Instant>,
    gate_full_at: Option<Instant>,
    /// When the window of small commits was last full.
    commits_waited_at: Option<Instant>,
    packs_overlapped_at: Option<Instant>,
}

impl Windows {
    pub fn new(now: Instant) -> Self {
        Self {
            uploads: BTreeMap::new(),
            next_id: 0,
            unanswered_bytes: Default::default(),
            flows: Default::default(),
            updated_at: now,
            copy_window: INITIAL_COPY_WINDOW,
            hedge_credit: 0.0,
            background_credit: 0.0,
            compaction_lag: 0.0,
            is_full_now: false,
            full_at: None,
            full_fraction: 0.0,
            overloaded_at: None,
            gate_full_at: None,
            commits_waited_at: None,
            packs_overlapped_at: None,
        }
    }

    /// While `lag` is positive, background transfers yield to no others, and get `1 + lag` times their smallest window.
    pub fn set_compaction_lag(&mut self, lag: f64) {
        self.compaction_lag = lag.min(MAX_COMPACTION_LAG);
    }

    pub fn is_compaction_lagging(&self) -> bool {
        self.compaction_lag > 0.0
    }

    /// Returns whether the uploads that guests need have recently filled the link, which is not idle now.
    pub fn is_link_full(&self) -> bool {
        self.is_link_overloaded()
            || self.is_recent(self.full_at, FULL_SECONDS) && self.get_total_bytes() > QUEUE_SLACK_BYTES
    }

    /// Returns whether they have recently needed more than it carries.
    pub fn is_link_overloaded(&self) -> bool {
        self.is_recent(self.overloaded_at, OVERLOAD_SECONDS)
    }

    /// Returns whether uploads have waited at the gate so recently that a burst would too.
    fn is_link_scarce(&self) -> bool {
        self.is_recent(self.gate_full_at, SCARCE_SECONDS)
    }

    fn is_recent(&self, time: Option<Instant>, seconds: f64) -> bool {
        time.is_some_and(|time| (self.updated_at - time).as_secs_f64() < seconds)
    }

    pub fn get_unanswered_bytes(&self, priority: Priority) -> u64 {
        self.unanswered_bytes[priority as usize]
    }

    pub fn get_copy_window(&self) -> f64 {
        self.copy_window
    }

    pub fn get_window(&self, priority: Priority) -> f64 {
        let flow = self.flows[priority as usize];
        let has_spare_capacity = !(self.is_link_scarce() || self.is_link_full() || self.is_copy_window_binding());
        let window = if priority == Priority::Background && !has_spare_capacity {
            self.get_background_share()
        } else if flow.is_queued {
            WINDOW_GAIN * flow.needed_bytes + QUEUE_SLACK_BYTES
        } else if priority == Priority::SmallCommit && self.is_link_scarce() {
            // A burst would queue in front of light disks for the round trips that it takes to notice.
            (SCARCE_WINDOW_GAIN * flow.needed_bytes).max(self.get_total_flow().needed_bytes) + QUEUE_SLACK_BYTES
        } else {
            get_initial_window(priority).max(OPEN_WINDOW_GAIN * flow.needed_bytes)
        };
        if priority == Priority::Background && self.is_compaction_lagging() {
            // Behind a proxy, a priority's share of the link is that of its bytes in flight, and packs add the garbage.
            return window.max(self.get_background_share()).max(self.get_unanswered_bytes(Priority::Pack) as f64);
        }
        // Copies share their objects with new records, and must not keep those waiting.
        // The gate confirms a queue sooner than the copy window shrinks.
        let has_copies = priority == Priority::SmallCommit && !(flow.is_queued && self.is_link_scarce());
        if has_copies { window.max(self.copy_window / MAX_COPY_FRACTION) } else { window }
    }

    fn get_background_share(&self) -> f64 {
        (BACKGROUND_SHARE * self.get_total_flow().needed_bytes).max(MIN_BACKGROUND_WINDOW) * (1.0 + self.compaction_lag)
    }

    /// Returns whether transfers of `priority` are limited to `MIN_SHARE` of the link.
    fn is_rationed(&self, priority: Priority) -> bool {
        priority == Priority::Background && self.is_link_overloaded() && !self.is_compaction_lagging()
    }

    /// Returns the mean seconds by which recent uploads of `priority` exceeded their idle latency.
    pub fn get_queueing_delay(&self, priority: Priority) -> f64 {
        let flow = self.flows[priority as usize];
        // A full window keeps `is_queued` set, even when the latest uploads were faster than their idle latency.
        let queued_bytes = if flow.is_queued { (flow.actual_bytes - flow.needed_bytes).max(0.0) } else { 0.0 };
        queued_bytes / flow.bytes_per_second.max(1.0)
    }

    fn get_free_bytes(&self, priority: Priority) -> f64 {
        self.get_window(priority) - self.get_unanswered_bytes(priority) as f64
    }

    fn get_commit_bytes(&self) -> f64 {
        (self.get_unanswered_bytes(Priority::SmallCommit) + self.get_unanswered_bytes(Priority::LargeCommit)) as f64
    }

    pub fn get_allowance(&self) -> Allowance {
        let small_window = self.get_window(Priority::SmallCommit);
        let copy_window = self.copy_window.min(MAX_COPY_FRACTION * small_window);
        // Copies make room for a burst of packs at once, before its responses show a queue.
        let pack_bytes = (self.get_total_bytes() - self.get_commit_bytes()).min(MAX_PACK_SHARE * copy_window);
        let small = self.flows[Priority::SmallCommit as usize];
        let small_latency = small.actual_bytes / small.bytes_per_second.max(1.0);
        let guaranteed_bytes = COPY_SHARE * self.get_total_flow().bytes_per_second * small_latency;
        let guaranteed_bytes = guaranteed_bytes - self.get_unanswered_bytes(Priority::SmallCommit) as f64;
        let copy_bytes = (copy_window - self.get_commit_bytes() - pack_bytes).max(guaranteed_bytes);
        let have_records_waited = self.is_recent(self.commits_waited_at, OVERLOAD_SECONDS);
        Allowance {
            small_bytes: self.get_free_bytes(Priority::SmallCommit).saturating_as(),
            small_window,
            large_bytes: self.get_free_bytes(Priority::LargeCommit).saturating_as(),
            copy_bytes: if have_records_waited { 0 } else { copy_bytes.saturating_as() },
            queueing_delay: self.get_queueing_delay(Priority::SmallCommit),
            is_link_full: self.is_full_now,
            link_capacity: self.is_link_overloaded().then(|| self.get_total_flow().bytes_per_second),
        }
    }

    /// Returns whether another upload of `priority` may start, whatever its size.
    pub fn may_start(&self, priority: Priority) -> bool {
        let yields = self.is_rationed(priority) && !self.uploads.is_empty();
        self.get_free_bytes(priority) > 0.0 && (!yields || self.background_credit > 0.0)
    }

    /// Returns whether an overdue write may be sent to a further store. On a full link every write is overdue.
    pub fn try_admit_hedge(&mut self, byte_count: u64) -> bool {
        let is_queued = self.is_full_now || self.flows[Priority::SmallCommit as usize].is_queued;
        if is_queued && self.hedge_credit < 0.0 {
            return false;
        }
        self.hedge_credit -= if is_queued { byte_count as f64 } else { 0.0 };
        true
    }

    pub fn start_upload(&mut self, priority: Priority, byte_count: u64, now: Instant) -> UploadId {
        if self.is_rationed(priority) {
            self.background_credit -= byte_count as f64;
        }
        self.next_id += 1;
        self.unanswered_bytes[priority as usize] += byte_count;
        self.uploads.insert(UploadId(self.next_id), Upload { priority, byte_count, started_at: now });
        UploadId(self.next_id)
    }

    pub fn finish_upload(&mut self, id: UploadId) {
        if let Some(upload) = self.uploads.remove(&id) {
            self.unanswered_bytes[upload.priority as usize] -= upload.byte_count;
        }
    }

    /// Learns from a successful PUT to the store that `store` describes, before its upload is finished.
    pub fn record_put(&mut self, store: &mut IdleLatency, sample: &PutSample) {
        let (size, latency) = (sample.byte_count as f64, sample.latency.as_secs_f64());
        let idle_latency = store.estimate_latency(sample.byte_count).unwrap_or(latency).max(1e-4);
        if self.uploads.values().filter(|upload| upload.priority != Priority::SmallCommit).count() > 1 {
            self.packs_overlapped_at = Some(sample.sent_at + sample.latency);
        }
        let is_new_size = sample.priority == Priority::SmallCommit && !store.has_own_samples(sample.byte_count);
        let is_link_idle = self.is_at_minimum(sample)
            || (is_new_size || self.is_window_unused(sample)) && !self.is_recent(self.full_at, SCARCE_SECONDS);
        store.record_put(sample, is_link_idle && !sample.is_gate_full);
        self.release_overtaken_uploads(sample, latency.max(idle_latency));
        let ratio = (latency / idle_latency).min(MAX_LATENCY_RATIO);
        self.update_flows(sample, idle_latency, ratio);
        self.update_copy_window(size, if sample.is_gate_full { ratio.max(GATE_RATIO) } else { ratio });
        if self.has_full_window() {
            store.discount_samples();
        }

        for credit in [&mut self.hedge_credit, &mut self.background_credit] {
            *credit = (*credit + MIN_SHARE * size).min(QUEUE_SLACK_BYTES);
        }
    }

    /// Counts a PUT that the store refused. It has used the link, and its upload stays unanswered.
    pub fn record_refusal(&mut self, store: &IdleLatency, sample: &PutSample) {
        let latency = sample.latency.as_secs_f64();
        let idle_latency = store.estimate_latency(sample.byte_count).unwrap_or(latency).max(1e-4);
        self.update_flows(sample, idle_latency, (latency / idle_latency).min(MAX_LATENCY_RATIO));
    }

    fn is_copy_window_binding(&self) -> bool {
        WINDOW_GAIN * self.flows[Priority::SmallCommit as usize].actual_bytes > self.copy_window
    }

    /// Returns whether far fewer bytes are in flight than the link is taken to carry.
    fn is_window_unused(&self, sample: &PutSample) -> bool {
        // Bulk writes raise the window far beyond what a link that has since slowed down carries.
        let max_window = if sample.priority == Priority::SmallCommit { f64::INFINITY } else { INITIAL_COPY_WINDOW };
        WINDOW_GAIN * self.get_total_bytes().max(self.get_total_flow().actual_bytes) < self.copy_window.min(max_window)
    }

    fn get_total_bytes(&self) -> f64 {
        self.unanswered_bytes.iter().sum::<u64>() as f64
    }

    /// Returns whether `sample` ran beside no copies and at most one pack, and yet no new records waited.
    fn is_at_minimum(&self, sample: &PutSample) -> bool {
        self.copy_window < 2.0 * MIN_COPY_WINDOW
            && !self.is_recent(self.commits_waited_at, OVERLOAD_SECONDS)
            && self.packs_overlapped_at.is_none_or(|time| time <= sample.sent_at)
    }

    fn release_overtaken_uploads(&mut self, sample: &PutSample, latency: f64) {
        let is_overtaken = |_: &UploadId, upload: &mut Upload| {
            upload.priority == sample.priority
                && upload.byte_count <= 2 * sample.byte_count
                && sample.sent_at.saturating_duration_since(upload.started_at).as_secs_f64()
                    > OVERTAKING_RATIO * latency
        };
        for (_, upload) in self.uploads.extract_if(.., is_overtaken) {
            self.unanswered_bytes[upload.priority as usize] -= upload.byte_count;
        }
    }

    fn update_flows(&mut self, sample: &PutSample, idle_latency: f64, ratio: f64) {
        let now = sample.sent_at + sample.latency;
        let decay = (-now.saturating_duration_since(self.updated_at).as_secs_f64() / FLOW_SECONDS).exp();
        self.updated_at = self.updated_at.max(now);
        for Flow { bytes_per_second, actual_bytes, needed_bytes, .. } in &mut self.flows {
            [bytes_per_second, actual_bytes, needed_bytes].into_iter().for_each(|value| *value *= decay);
        }
        let is_window_full = self.get_free_bytes(sample.priority) <= 0.0;
        if is_window_full && sample.priority == Priority::SmallCommit {
            self.commits_waited_at = Some(now);
        }
        // Uploads that share a slow link finish together, which must not pass for a high rate.
        let rate = sample.byte_count as f64 / FLOW_SECONDS.max(sample.latency.as_secs_f64() - idle_latency);
        let flow = &mut self.flows[sample.priority as usize];
        flow.bytes_per_second += rate;
        flow.needed_bytes += rate * idle_latency;
        flow.actual_bytes += rate * idle_latency * ratio;
        // The smaller PUTs between two large ones say nothing about their queue.
        if sample.byte_count > super::SMALL_PUT_BYTES {
            flow.is_queued = flow.actual_bytes > QUEUE_RATIO * flow.needed_bytes + QUEUE_SLACK_BYTES
                || flow.is_queued && (is_window_full || ratio > QUEUE_RATIO);
        }
        self.is_full_now = self.has_full_window() || sample.is_gate_full && sample.priority == Priority::LargeCommit;
        if sample.is_gate_full {
            self.gate_full_at = Some(now);
        }
        if self.is_full_now {
            self.full_at = Some(now);
        }
        // One PUT after a pause does not speak for all of it.
        self.full_fraction += (1.0 - decay).min(0.5) * (f64::from(self.is_full_now) - self.full_fraction);
        if self.full_fraction > OVERLOAD_FRACTION {
            self.overloaded_at = Some(now);
        }
    }

    fn has_full_window(&self) -> bool {
        [Priority::SmallCommit, Priority::LargeCommit, Priority::Pack]
            .into_iter()
            .any(|priority| self.flows[priority as usize].is_queued && self.get_free_bytes(priority) <= 0.0)
    }

    fn get_total_flow(&self) -> Flow {
        self.flows.iter().fold(Flow::default(), |total, flow| Flow {
            actual_bytes: total.actual_bytes + flow.actual_bytes,
            needed_bytes: total.needed_bytes + flow.needed_bytes,
            bytes_per_second: total.bytes_per_second + flow.bytes_per_second,
            ..total
        })
    }

    /// Integrates the difference between `COPY_RATIO` and the latency ratio of all uploads, weighted by their bytes.
    fn update_copy_window(&mut self, size: f64, ratio: f64) {
        let total_bytes = self.get_total_bytes();
        let change = COPY_WINDOW_GAIN * size / total_bytes.max(self.copy_window).max(size) * (COPY_RATIO - ratio);
        let max_window = self.copy_window.max(INITIAL_COPY_WINDOW).max(2.0 * total_bytes);
        self.copy_window = (self.copy_window * change.exp()).clamp(MIN_COPY_WINDOW, max_window);
    }
}

#[cfg(test)]
mod tests;
