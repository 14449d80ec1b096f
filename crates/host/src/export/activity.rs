//! The recent requests of one guest, from which `status` tells idle disks and noisy ones.

use std::collections::VecDeque;
use std::time::Duration;

use az::SaturatingAs;
use wakedisk_api::{Activity, IoTotals, Latency};

use crate::sockets::ClientState;

const INTERVAL_SECONDS: u64 = 10;
/// The window is the current interval and this many before it.
const PAST_INTERVAL_COUNT: u64 = 6;
const MAX_FLUSH_SAMPLE_COUNT: usize = 1000;
/// A filesystem on a disk with a write cache flushes it long before it has written for this long.
pub const MAX_TIME_WITHOUT_FLUSH: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Counts {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
    pub flush_count: u64,
}

/// Each `now` is the time since the export was opened.
#[derive(Default)]
pub struct ActivityWindow {
    last_request_at: Duration,
    /// The counts of the latest intervals that had requests, by interval number.
    intervals: VecDeque<(u64, Counts)>,
    /// The interval number and the microseconds of the latest flushes.
    flush_samples: VecDeque<(u32, u32)>,
    flush_check: FlushCheck,
    is_disconnected: Option<bool>,
    /// The attachment's requests that are in no element of `intervals`.
    earlier_totals: IoTotals,
}

impl Counts {
    fn add_to(&self, totals: &mut IoTotals) {
        totals.read_count += self.read_count;
        totals.read_bytes += self.read_bytes;
        totals.write_count += self.write_count;
        totals.written_bytes += self.written_bytes;
        totals.flush_count += self.flush_count;
    }
}

/// Detects a client that sends no flush within [`MAX_TIME_WITHOUT_FLUSH`] of its first write.
#[derive(Default, PartialEq)]
enum FlushCheck {
    #[default]
    NoWrite,
    FirstWriteAt(Duration),
    /// An earlier process has served the client. The writes that follow its last flush would fail a new check.
    Unknown,
    Passed,
    Failed,
}

fn get_first_interval(now: Duration) -> u64 {
    (now.as_secs() / INTERVAL_SECONDS).saturating_sub(PAST_INTERVAL_COUNT)
}

impl ActivityWindow {
    /// Returns the counts to which the caller adds its request.
    pub fn record_request(&mut self, now: Duration) -> &mut Counts {
        self.last_request_at = self.last_request_at.max(now);
        let interval = now.as_secs() / INTERVAL_SECONDS;
        if self.intervals.back().is_none_or(|(newest, _)| *newest < interval) {
            while let Some((_, counts)) = self.intervals.pop_front_if(|(number, _)| *number < get_first_interval(now)) {
                counts.add_to(&mut self.earlier_totals);
            }
            self.intervals.push_back((interval, Counts::default()));
        }
        &mut self.intervals.back_mut().expect("an interval was added").1
    }

    pub fn get_totals(&self) -> IoTotals {
        let mut totals = self.earlier_totals;
        self.intervals.iter().for_each(|(_, counts)| counts.add_to(&mut totals));
        totals
    }

    /// Adds the requests that earlier processes have served. `None` means that they are unknown.
    pub fn add_earlier_totals(&mut self, totals: Option<IoTotals>) {
        let IoTotals { read_count, read_bytes, write_count, written_bytes, flush_count, .. } =
            totals.unwrap_or_default();
        Counts { read_count, read_bytes, write_count, written_bytes, flush_count }.add_to(&mut self.earlier_totals);
        self.earlier_totals.is_partial = totals.is_none_or(|totals| totals.is_partial);
    }

    /// Without a disconnection before it, the client is the one that an earlier process has served.
    pub fn record_new_client(&mut self) {
        if self.is_disconnected.replace(false) == Some(true) {
            self.flush_check = FlushCheck::NoWrite;
        }
    }

    pub fn record_disconnection(&mut self) {
        self.is_disconnected = Some(true);
    }

    pub fn get_client_state(&self) -> ClientState {
        ClientState {
            is_disconnected: self.is_disconnected,
            has_flushed: (self.flush_check != FlushCheck::Unknown).then_some(self.flush_check == FlushCheck::Passed),
            is_missing_flushes: self.is_missing_flushes(),
        }
    }

    /// Continues from the `state` of an earlier process.
    pub fn restore_client_state(&mut self, state: ClientState) {
        self.is_disconnected = state.is_disconnected;
        self.flush_check = match state.has_flushed {
            _ if state.is_missing_flushes => FlushCheck::Failed,
            None => FlushCheck::Unknown,
            Some(true) => FlushCheck::Passed,
            Some(false) => FlushCheck::NoWrite,
        };
    }

    /// Is called for each write that only a later flush makes durable.
    pub fn record_cached_write(&mut self, now: Duration) {
        if self.flush_check == FlushCheck::NoWrite {
            self.flush_check = FlushCheck::FirstWriteAt(now);
        }
    }

    /// Is called before each flush, which can stall. Returns whether it is the client's first.
    pub fn pass_flush_check(&mut self) -> bool {
        std::mem::replace(&mut self.flush_check, FlushCheck::Passed) != FlushCheck::Passed
    }

    /// Returns `None`, once for each client, if its first flush is overdue. Otherwise returns the time until the next call.
    pub fn run_flush_check(&mut self, now: Duration) -> Option<Duration> {
        let FlushCheck::FirstWriteAt(time) = self.flush_check else { return Some(MAX_TIME_WITHOUT_FLUSH) };
        let delay = (time + MAX_TIME_WITHOUT_FLUSH).saturating_sub(now);
        if delay.is_zero() {
            self.flush_check = FlushCheck::Failed;
        }
        Some(delay).filter(|delay| !delay.is_zero())
    }

    pub fn is_missing_flushes(&self) -> bool {
        self.flush_check == FlushCheck::Failed
    }

    pub fn record_flush(&mut self, now: Duration, latency: Duration) {
        self.record_request(now).flush_count += 1;
        if self.flush_samples.len() == MAX_FLUSH_SAMPLE_COUNT {
            self.flush_samples.pop_front();
        }
        self.flush_samples
            .push_back(((now.as_secs() / INTERVAL_SECONDS).saturating_as(), latency.as_micros().saturating_as()));
    }

    pub fn summarize(&self, now: Duration) -> Activity {
        let first_interval = get_first_interval(now);
        let intervals = self.intervals.iter().filter(|(number, _)| *number >= first_interval);
        let sum = |get_count: fn(&Counts) -> u64| intervals.clone().map(|(_, counts)| get_count(counts)).sum();
        let samples = self.flush_samples.iter().filter(|(number, _)| u64::from(*number) >= first_interval);
        let mut latencies: Vec<u64> = samples.map(|(_, microseconds)| (*microseconds).into()).collect();
        latencies.sort_unstable();
        let get_percentile = |percent: usize| latencies[(latencies.len() * percent).div_ceil(100) - 1];
        Activity {
            idle_seconds: now.saturating_sub(self.last_request_at).as_secs(),
            window_seconds: (now.as_secs() - first_interval * INTERVAL_SECONDS).max(1),
            read_count: sum(|counts| counts.read_count),
            read_bytes: sum(|counts| counts.read_bytes),
            write_count: sum(|counts| counts.write_count),
            written_bytes: sum(|counts| counts.written_bytes),
            flush_count: sum(|counts| counts.flush_count),
            flush_latency: (!latencies.is_empty()).then(|| Latency {
                p50_microseconds: get_percentile(50),
                p99_microseconds: get_percentile(99),
                max_microseconds: get_percentile(100),
            }),
        }
    }
}

#[test]
fn reports_only_the_requests_of_the_last_minute() {
    let (mut window, seconds) = (ActivityWindow::default(), Duration::from_secs);
    window.record_request(seconds(5)).read_count += 1;
    window.record_flush(seconds(5), seconds(3));
    (1..=200).for_each(|latency| window.record_flush(seconds(15), Duration::from_micros(latency)));
    assert_eq!(window.summarize(seconds(69)).read_count, 1);
    let flush_latency = Some(Latency { p50_microseconds: 100, p99_microseconds: 198, max_microseconds: 200 });
    let expected =
        Activity { idle_seconds: 60, window_seconds: 65, flush_count: 200, flush_latency, ..Activity::default() };
    assert_eq!(window.summarize(seconds(75)), expected);
    assert_eq!(
        window.summarize(seconds(600)),
        Activity { idle_seconds: 585, window_seconds: 60, ..Activity::default() }
    );
    window.record_request(seconds(600)).read_count += 1;
    assert_eq!(window.get_totals(), IoTotals { read_count: 2, flush_count: 201, ..IoTotals::default() });
}
