//! Recorded cold starts on hosts with empty caches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::timeout;
use wakedisk_dev_store::RequestKind as StoreRequestKind;
use wakedisk_workload::{
    BuiltInTrace, Compressibility, RangeSet, RequestKind, Session, Trace, TraceRole, fill_disk, replay_trace,
};

use super::fleet::{Fleet, PlacedDisk};
use super::lifecycle::commit_at_random_offset;
use super::{WakeArgs, get_label};
use crate::histogram::LatencyHistogram;
use crate::jobs::NamedTrace;
use crate::report::Report;
use crate::run::wait_for_start;
use crate::usage::{BYTES_PER_MIB, UsageSample};

/// Two cold starts are compared by the 64 KiB chunks that they read.
const CHUNK_BLOCK_COUNT: u64 = 16;
const OVERWRITES_PER_CHECKPOINT: usize = 500;
const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
/// A failed commit is an error unless its host is found to have failed within this time.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Previous {
    /// The same cold start
    Same,
    /// The built-in cold start that reads the most of this one's chunks, but under half
    Other,
    /// Nothing
    None,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Condition {
    /// The disk was put to sleep
    Clean,
    /// The disk's host was destroyed, and the wake is forced
    Crash,
    /// The disk has been through --age checkpoints of random overwrites
    Aged,
    /// The new hosts' cache is a tenth of the size of their disks' data
    SmallCache,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Fill {
    /// The whole file system that the traces were recorded on
    Image,
    /// Only the blocks that the two starts read, so that many disks fit the store
    Reads,
}

/// What is done to each disk.
pub struct Plan {
    pub args: WakeArgs,
    condition: Condition,
    pub trace: Trace,
    previous_label: String,
    previous_trace: Trace,
    /// Its requests of `fill_kind` are the disk's data.
    fill_trace: Trace,
    fill_kind: RequestKind,
}

struct Timing {
    wake_time: Duration,
    /// From the wake request.
    first_read_time: Duration,
    /// From the wake's reply, without think time.
    wait_time: Duration,
    /// From the wake request.
    total_time: Duration,
}

/// Returns the fraction of the chunks that `trace` reads which `previous` reads too.
fn compute_seen_fraction(trace: &Trace, previous: &Trace) -> f64 {
    let find_chunks = |trace: &Trace| -> RangeSet {
        let blocks = trace.find_requests(RequestKind::Read).map(|request| request.get_blocks());
        blocks.map(|blocks| blocks.start / CHUNK_BLOCK_COUNT..blocks.end.div_ceil(CHUNK_BLOCK_COUNT)).collect()
    };
    let chunks = find_chunks(trace);
    let previous_chunks: Vec<_> = find_chunks(previous).ranges().iter().cloned().collect();
    chunks.intersect(&previous_chunks).count_elements() as f64 / chunks.count_elements().max(1) as f64
}

fn choose_other_start(trace: &Trace) -> Result<NamedTrace> {
    let names = BuiltInTrace::list_names(TraceRole::Tuning).chain(BuiltInTrace::list_names(TraceRole::HeldOut));
    let candidates: Vec<_> = names.map(NamedTrace::load).collect::<Result<_>>()?;
    let candidates = candidates.into_iter().map(|other| (compute_seen_fraction(trace, &other.trace), other));
    let best = candidates.filter(|(fraction, _)| *fraction < 0.5).max_by(|left, right| left.0.total_cmp(&right.0));
    Ok(best.context("every built-in cold start reads at least half of the trace's chunks")?.1)
}

impl Plan {
    pub fn new(args: &WakeArgs, start: &NamedTrace, previous: Previous, condition: Condition) -> Result<Arc<Self>> {
        let NamedTrace { label, trace } = start;
        let NamedTrace { label: previous_label, trace: previous_trace } = match previous {
            Previous::Same => NamedTrace { label: label.clone(), trace: trace.clone() },
            Previous::Other => choose_other_start(trace)?,
            Previous::None => NamedTrace { label: "nothing".to_owned(), trace: Trace::default() },
        };
        let (fill_trace, fill_kind) = match args.cold_start.fill {
            Fill::Image => (Trace::load("image")?, RequestKind::Write),
            Fill::Reads => {
                (Trace { requests: [&trace.requests[..], &previous_trace.requests].concat() }, RequestKind::Read)
            }
        };
        let (args, trace) = (args.clone(), trace.clone());
        Ok(Arc::new(Self { args, condition, trace, previous_label, previous_trace, fill_trace, fill_kind }))
    }

    /// Overwrites up to 16 KiB at a time: half of them in what the measured start reads, half anywhere in the data.
    async fn overwrite_at_random(&self, session: &Session) -> Result<()> {
        let hot_requests: Vec<_> = self.trace.find_requests(RequestKind::Read).collect();
        let all_requests: Vec<_> = self.fill_trace.find_requests(self.fill_kind).collect();
        let mut writes = Vec::new();
        for requests in [hot_requests, all_requests].into_iter().filter(|requests| !requests.is_empty()) {
            for _ in 0..OVERWRITES_PER_CHECKPOINT / 2 {
                let blocks = requests[rand::random_range(0..requests.len())].get_blocks();
                let first_block = rand::random_range(blocks.start..blocks.end.max(blocks.start + 1));
                let block_count = rand::random_range(1..=4).min(blocks.end - first_block);
                writes.push(session.write(first_block, block_count, Compressibility::TWO_TO_ONE));
            }
        }
        try_join_all(writes).await?;
        Ok(session.flush().await?)
    }

    pub async fn prepare_disk(self: Arc<Self>, disk: PlacedDisk) -> Result<()> {
        let guest = disk.wake(false).await?;
        fill_disk(&guest.session, &self.fill_trace, self.fill_kind).await?;
        disk.sleep(guest).await?;
        if self.condition == Condition::Aged {
            for _ in 0..self.args.cold_start.age {
                let guest = disk.wake(false).await?;
                self.overwrite_at_random(&guest.session).await?;
                disk.sleep(guest).await?;
            }
        }
        Ok(())
    }

    /// Returns the guest if it is still running, so that the crash finds it connected.
    pub async fn run_previous_start(self: Arc<Self>, disk: PlacedDisk) -> Result<Option<Session>> {
        let guest = disk.wake(false).await?;
        replay_trace(&guest.session, &self.previous_trace, self.args.cold_start.think_time).await?;
        match self.condition {
            Condition::Crash => return Ok(Some(guest.session)),
            Condition::Aged => self.overwrite_at_random(&guest.session).await?,
            Condition::Clean | Condition::SmallCache => {}
        }
        tokio::time::sleep(self.args.cold_start.sleep_after).await;
        disk.sleep(guest).await.map(|_| None)
    }
}

/// Returns only if a commit fails.
async fn keep_committing(session: &Session) -> Result<()> {
    loop {
        tokio::time::sleep(COMMIT_INTERVAL).await;
        commit_at_random_offset(session).await?;
    }
}

/// Commits on all `sessions` until their hosts are due to be destroyed, or until a running host has failed.
async fn commit_until_crash(args: &WakeArgs, fleet: &Fleet, sessions: &[Session]) -> Result<()> {
    let commits = try_join_all(sessions.iter().map(keep_committing));
    if fleet.setup.has_standby_hosts() {
        let mut failure = std::pin::pin!(fleet.setup.wait_for_host_failure());
        return tokio::select! {
            result = &mut failure => result.map(drop),
            Err(error) = commits => timeout(FAILURE_TIMEOUT, failure).await.map_err(|_| error)?.map(drop),
        };
    }
    timeout(args.cold_start.crash_after, commits).await.unwrap_or(Ok(Vec::new())).map(drop)
}

/// The results of one kind of cold start, over all traces and repeats.
#[derive(Default)]
struct Totals {
    timings: Vec<Timing>,
    sleep_latencies: LatencyHistogram,
    /// Sums over the runs, by the name of the figure.
    sums: BTreeMap<&'static str, f64>,
}

impl Totals {
    /// Adds the requests of `kind` and their bytes between two samples, as the figures in `names`.
    fn add_requests(
        &mut self,
        names: [&'static str; 2],
        kind: StoreRequestKind,
        start: &UsageSample,
        end: &UsageSample,
    ) {
        let (Some(start), Some(end)) = (&start.counters, &end.counters) else { return };
        let (start, end) = (start.sum_kind(kind), end.sum_kind(kind));
        let bytes = (end.sent_bytes + end.received_bytes).saturating_sub(start.sent_bytes + start.received_bytes);
        *self.sums.entry(names[0]).or_default() += end.request_count.saturating_sub(start.request_count) as f64;
        *self.sums.entry(names[1]).or_default() += bytes as f64 / BYTES_PER_MIB;
    }
}

/// Runs `plan` on a system of its own, so that no earlier run leaves an access history or fills the store.
async fn run_plan(plan: &Arc<Plan>, totals: &mut Totals) -> Result<()> {
    let args = &plan.args;
    let mut fleet = Fleet::start(&args.setup, args.get_disk_count(1), args.disk_size).await?;
    fleet.prepare_disks(|disk| plan.clone().prepare_disk(disk)).await?;
    let start_sample = fleet.setup.take_sample().await?;
    let sessions = fleet.prepare_disks(|disk| plan.clone().run_previous_start(disk)).await?;
    let sessions: Vec<Session> = sessions.into_iter().flatten().collect();
    let is_crash = plan.condition == Condition::Crash;
    if is_crash {
        commit_until_crash(args, &fleet, &sessions).await?;
    }
    let end_sample = fleet.setup.take_sample().await?;
    totals.add_requests(["previous_puts", "previous_uploaded_mib"], StoreRequestKind::Put, &start_sample, &end_sample);
    if let (Some(start), Some(end)) = (&start_sample.counters, &end_sample.counters) {
        let growth = (end.stored_bytes as f64 - start.stored_bytes as f64) / BYTES_PER_MIB;
        *totals.sums.entry("previous_stored_mib").or_default() += growth;
    }

    let disk_bytes = plan.fill_trace.find_blocks(plan.fill_kind).count_elements() * wakedisk_block::BLOCK_SIZE as u64;
    let host_bytes = disk_bytes * fleet.disks.len().div_ceil(fleet.setup.get_host_count()) as u64;
    let cache_flag = (plan.condition == Condition::SmallCache).then(|| format!("--cache-size={}", host_bytes / 10));
    // Hosts that were lost earlier would already have been taken over by their peers.
    wait_for_start(args.cold_start.start_at).await?;
    fleet.move_to_empty_caches(is_crash, cache_flag.as_deref().as_slice()).await?;
    sessions.iter().for_each(Session::mark_host_killed);

    let start_sample = fleet.setup.take_sample().await?;
    let starts = fleet.run_on_disks(|disk| {
        let plan = plan.clone();
        async move {
            let start_time = Instant::now();
            let guest = disk.wake(is_crash).await?;
            let wake_time = start_time.elapsed();
            guest.session.read(0, 1).await?;
            let first_read_time = start_time.elapsed();
            let replay = replay_trace(&guest.session, &plan.trace, plan.args.cold_start.think_time).await?;
            let wait_time = first_read_time - wake_time + replay.wait_time;
            Ok((disk, guest, Timing { wake_time, first_read_time, wait_time, total_time: start_time.elapsed() }))
        }
    });
    let starts = starts.await?;
    let end_sample = fleet.setup.take_sample().await?;
    totals.add_requests(["gets", "fetched_mib"], StoreRequestKind::Get, &start_sample, &end_sample);
    let sleeps = try_join_all(starts.iter().map(|(disk, guest, _)| disk.sleep(guest.clone()))).await?;
    sleeps.into_iter().for_each(|latency| totals.sleep_latencies.record(latency));
    let sleep_sample = fleet.setup.take_sample().await?;
    totals.add_requests(["puts", "uploaded_mib"], StoreRequestKind::Put, &start_sample, &sleep_sample);
    totals.timings.extend(starts.into_iter().map(|(.., timing)| timing));
    fleet.verify_reads().map(drop)
}

pub async fn measure_cold_starts(
    args: &WakeArgs,
    traces: &[NamedTrace],
    previous: Previous,
    condition: Condition,
    report: &mut Report,
) -> Result<()> {
    let prefix = format!("{}_{}", get_label(&condition), get_label(&previous));
    let mut totals = Totals::default();
    for start in traces {
        let plan = Plan::new(args, start, previous, condition)?;
        let (label, previous_label) = (&start.label, &plan.previous_label);
        let seen_percent = compute_seen_fraction(&plan.trace, &plan.previous_trace) * 100.0;
        let first_index = totals.timings.len();
        for _ in 0..args.repeats.unwrap_or(1) {
            run_plan(&plan, &mut totals).await.with_context(|| format!("{prefix}_{label} failed"))?;
        }
        let wait_times: LatencyHistogram =
            totals.timings[first_index..].iter().map(|timing| timing.wait_time).collect();
        let wait_ms = wait_times.summarize().mean;
        tracing::info!("{prefix}: {label} after {previous_label} ({seen_percent:.0}% seen) waited {wait_ms:.0} ms");
        report.add_latency(&format!("{prefix}_{label}_wait_ms"), wait_times);
    }

    let Totals { timings, sleep_latencies, sums } = totals;
    let mut add_timing = |name, get_time: fn(&Timing) -> Duration| {
        report.add_latency(&format!("{prefix}_{name}_ms"), timings.iter().map(get_time).collect());
    };
    add_timing("wait", |timing| timing.wait_time);
    add_timing("wake", |timing| timing.wake_time);
    add_timing("first_read", |timing| timing.first_read_time);
    add_timing("total", |timing| timing.total_time);
    report.add_latency(&format!("{prefix}_sleep_ms"), sleep_latencies);
    let count_name = format!("{prefix}_wake_count");
    report.add_value(&count_name, timings.len() as f64);
    for (name, sum) in sums {
        let sum_name = format!("{prefix}_{name}");
        report.add_maximum(&sum_name, sum);
        report.add_ratio(&format!("{sum_name}_per_wake"), &sum_name, &count_name);
    }
    Ok(())
}

#[test]
fn every_cold_start_has_a_predecessor_that_reads_under_half_of_it() {
    for name in BuiltInTrace::list_names(TraceRole::Tuning).chain(BuiltInTrace::list_names(TraceRole::HeldOut)) {
        let trace = Trace::load(name).unwrap();
        assert_eq!(compute_seen_fraction(&trace, &trace), 1.0);
        let fraction = compute_seen_fraction(&trace, &choose_other_start(&trace).unwrap().trace);
        assert!(fraction > 0.0 && fraction < 0.5, "name={name} fraction={fraction}");
    }
}
