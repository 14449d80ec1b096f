//! `bench flush`: the latency and cost of durable writes.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::StrictAs;
use tokio::time::{sleep, sleep_until};
use wakedisk_api::{format_size, parse_bandwidth};
use wakedisk_block::BLOCK_SIZE;
use wakedisk_dev_cluster::LOG_STORE_BUCKETS;
use wakedisk_dev_store::{Fault, FaultKind};

use crate::guest::Guest;
use crate::histogram::LatencyHistogram;
use crate::load::{FlushSample, Load, LoadArgs, collect_samples};
use crate::report::Report;
use crate::run::{RunArgs, wait_for_start};
use crate::setup::{Setup, SetupArgs};

const BULK_WRITE_SIZE: u64 = 1 << 20;
const BULK_WRITES_PER_FLUSH: u64 = 256;

#[derive(Debug, Clone, clap::Args)]
pub struct FlushArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Length of the measurement
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Length of the load before the measurement
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Also report the latency of each interval of this length, as flush_latency_at_Ns_ms
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    #[command(flatten)]
    load: LoadArgs,
    /// Write sequentially to one more disk on the first host, at this many bytes per second, flushing every 256 MiB
    #[arg(long, value_name = "RATE", value_parser = parse_bandwidth)]
    bulk_rate: Option<NonZeroU64>,
    /// For the middle third of the measurement, this many of the --log-stores do not respond. They return empty
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    lost_zones: usize,
    #[command(flatten)]
    setup: SetupArgs,
}

/// The first lost zone is that of the hosts, which gets every commit.
async fn lose_zones(setup: &Setup, zone_count: usize, window: &Range<Instant>) -> Result<()> {
    let third = (window.end - window.start) / 3;
    let lose_zone = async |bucket: &&str| {
        let control = setup.get_store_control()?;
        sleep_until((window.start + third).into()).await;
        let id = control.add_fault(&Fault::new(FaultKind::DropRequest).with_bucket(*bucket)).await?;
        sleep(third).await;
        control.empty_bucket(bucket).await?;
        control.remove_fault(id).await
    };
    futures::future::try_join_all(LOG_STORE_BUCKETS[..zone_count].iter().map(lose_zone)).await.map(drop)
}

/// Writes `rate` bytes per second until `window` ends, and returns the number of bytes written within it.
async fn run_bulk_writer(guest: Guest, args: LoadArgs, rate: NonZeroU64, window: Range<Instant>) -> Result<u64> {
    let block_count = BULK_WRITE_SIZE / BLOCK_SIZE as u64;
    let offset_count = (args.working_set.min(guest.session.device().size()) / BULK_WRITE_SIZE).max(1);
    let (start_time, mut write_count, mut written_bytes) = (Instant::now(), 0, 0);
    while Instant::now() < window.end {
        guest.session.write(write_count % offset_count * block_count, block_count, args.compressibility).await?;
        write_count += 1;
        if window.contains(&Instant::now()) {
            written_bytes += BULK_WRITE_SIZE;
        }
        if write_count.is_multiple_of(BULK_WRITES_PER_FLUSH) {
            guest.session.flush().await?;
        }
        let due_time = start_time + Duration::from_secs_f64((write_count * BULK_WRITE_SIZE) as f64 / rate.get() as f64);
        sleep_until(due_time.min(window.end).into()).await;
    }
    guest.session.flush().await?;
    Ok(written_bytes)
}

impl Report {
    /// Adds the latencies of the flushes scheduled within `window`, and the count and rate of those acknowledged in it.
    pub fn add_flushes(&mut self, samples: &[FlushSample], window: &Range<Instant>) {
        let scheduled = samples.iter().filter(|sample| window.contains(&sample.scheduled_time));
        for (name, is_empty) in [("flush_latency_ms", false), ("empty_flush_latency_ms", true)] {
            let mut selected = scheduled.clone().filter(|sample| sample.is_empty == is_empty).peekable();
            if selected.peek().is_some() {
                self.add_latency(name, selected.map(FlushSample::get_latency).collect());
            }
        }
        self.add_latency("generator_delay_ms", scheduled.map(|sample| sample.generator_delay).collect());
        let flush_count = samples.iter().filter(|sample| window.contains(&sample.end_time)).count() as f64;
        self.add_value("flush_count", flush_count);
        self.add_value("flushes_per_second", flush_count / (window.end - window.start).as_secs_f64());
    }

    /// Adds the latencies of the flushes scheduled in each `interval` of `window`, named by its offset in seconds.
    fn add_flush_intervals(&mut self, samples: &[FlushSample], window: &Range<Instant>, interval: Duration) {
        let mut histograms: BTreeMap<u32, LatencyHistogram> = BTreeMap::new();
        for sample in samples.iter().filter(|sample| !sample.is_empty && window.contains(&sample.scheduled_time)) {
            let index = (sample.scheduled_time - window.start).div_duration_f64(interval).strict_as();
            histograms.entry(index).or_default().record(sample.get_latency());
        }
        for (index, histogram) in histograms {
            self.add_latency(&format!("flush_latency_at_{}s_ms", (interval * index).as_secs()), histogram);
        }
    }
}

pub async fn run(args: FlushArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    ensure!(args.interval.is_none_or(|interval| interval.as_secs() > 0), "--interval must be at least 1s");
    ensure!(args.lost_zones <= args.setup.cluster.log_stores, "--lost-zones must not exceed --log-stores");
    let disk_count = args.setup.resolve_disk_count(args.run.disks, args.bulk_rate.iter().len());
    let setup = Setup::start(&args.setup).await?;
    let recorder = setup.create_recorder()?;
    let mut disks = setup.open_disks(disk_count, args.run.disk_size).await?;
    if args.bulk_rate.is_some() {
        disks.push(setup.open_empty_disk(args.run.disk_size).await?);
    }
    let guests = Guest::connect_all(&recorder, &disks).await?;
    wait_for_start(args.run.start_at).await?;

    let load = Load::start(&args.load, &guests[..disk_count])?;
    let start_time = Instant::now() + args.warm_up;
    let window = start_time..start_time + args.duration;
    let bulk_writer = args
        .bulk_rate
        .map(|rate| tokio::spawn(run_bulk_writer(guests[disk_count].clone(), args.load.clone(), rate, window.clone())));
    sleep_until(window.start.into()).await;
    let start_sample = setup.take_sample().await?;
    lose_zones(&setup, args.lost_zones, &window).await?;
    sleep_until(window.end.into()).await;
    let end_sample = setup.take_sample().await?;
    // The load continues until here, so the last measured flushes do not meet an idle system.
    sleep(args.warm_up.min(Duration::from_millis(500))).await;
    let samples = collect_samples(&guests, load.stop().await)?;

    let bulk_description = args.bulk_rate.map(|rate| format!(", bulk writer at {}/s", format_size(rate.get())));
    let load_description = args.load.describe() + &bulk_description.unwrap_or_default();
    let mut report = Report::new(format!("flush: {load_description}; {}", setup.describe()));
    report.add_value("disk_count", disk_count as f64);
    report.add_flushes(&samples, &window);
    if let Some(interval) = args.interval {
        report.add_flush_intervals(&samples, &window, interval);
    }
    if let Some(bulk_writer) = bulk_writer {
        let written_bytes = bulk_writer.await?.context("the bulk writer failed")?;
        report.add_value("bulk_mb_per_second", written_bytes as f64 / 1e6 / args.duration.as_secs_f64());
    }
    report.add_usage(&start_sample, &end_sample, "flush");
    args.run.finish_run(&setup, &recorder, &guests, &mut report).await?;
    Ok(report)
}
