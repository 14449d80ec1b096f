//! `bench flush`: the latency and cost of durable writes.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, sleep_until};
use wakedisk_api::{format_size, parse_bandwidth};
use wakedisk_block::BLOCK_SIZE;
use wakedisk_workload::Recorder;

use crate::guest::{Guest, release_guests, verify_after_move};
use crate::load::{FlushSample, Load, LoadArgs, collect_samples, parse_aligned_size};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};

const BULK_WRITE_SIZE: u64 = 1 << 20;
const BULK_WRITES_PER_FLUSH: u64 = 256;

#[derive(Debug, Clone, clap::Args)]
pub struct FlushArgs {
    /// Number of disks [default: 100, or one for each --uri]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: Option<u32>,
    /// Size of each new disk
    #[arg(long, value_name = "SIZE", default_value = "30G", value_parser = parse_aligned_size)]
    disk_size: u64,
    /// Length of the measurement
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Length of the load before the measurement
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// Begin the warm-up at this time, in Unix seconds or RFC 3339 in UTC, so that several generators run together
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start_at: Option<SystemTime>,
    #[command(flatten)]
    load: LoadArgs,
    /// Write sequentially to one more disk on the first host, at this many bytes per second, flushing every 256 MiB
    #[arg(long, value_name = "RATE", value_parser = parse_bandwidth)]
    bulk_rate: Option<NonZeroU64>,
    /// Skip reading the data back. A new cluster reads it on new hosts, after destroying the old ones
    #[arg(long)]
    no_verify: bool,
    #[command(flatten)]
    setup: SetupArgs,
}

pub(crate) fn parse_time(text: &str) -> Result<SystemTime, String> {
    let unix_time =
        text.parse().ok().and_then(|seconds| UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds).ok()?));
    unix_time
        .or_else(|| humantime::parse_rfc3339_weak(text).ok())
        .ok_or_else(|| "expected Unix seconds, or a UTC time such as 2030-01-31T12:00:00Z".to_owned())
}

pub(crate) async fn wait_for_start(start_at: Option<SystemTime>) -> Result<()> {
    if let Some(start_at) = start_at {
        let delay = start_at.duration_since(SystemTime::now());
        sleep(delay.context("--start-at passed before the disks were ready")?).await;
    }
    Ok(())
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
}

pub async fn run(args: FlushArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    let disk_count = match (args.disks, args.setup.running.uris.len()) {
        (Some(count), _) => count as usize,
        (None, 0) => 100,
        (None, uri_count) => (uri_count - usize::from(args.bulk_rate.is_some())).max(1),
    };
    let setup = Setup::start(&args.setup).await?;
    let recorder = Recorder::new()?;
    let mut disks = setup.open_disks(disk_count, args.disk_size).await?;
    disks.extend(setup.open_disks(args.bulk_rate.iter().len(), args.disk_size).await?);
    let guests = Guest::connect_all(&recorder, &disks).await?;
    wait_for_start(args.start_at).await?;

    let load = Load::start(&args.load, &guests[..disk_count])?;
    let start_time = Instant::now() + args.warm_up;
    let window = start_time..start_time + args.duration;
    let bulk_writer = args
        .bulk_rate
        .map(|rate| tokio::spawn(run_bulk_writer(guests[disk_count].clone(), args.load.clone(), rate, window.clone())));
    sleep_until(window.start.into()).await;
    let start_sample = setup.take_sample().await?;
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
    if let Some(bulk_writer) = bulk_writer {
        let written_bytes = bulk_writer.await?.context("the bulk writer failed")?;
        report.add_value("bulk_mb_per_second", written_bytes as f64 / 1e6 / args.duration.as_secs_f64());
    }
    report.add_usage(&start_sample, &end_sample, "flush");
    if args.no_verify {
        release_guests(&setup, &guests).await?;
    } else {
        verify_after_move(&setup, &recorder, &guests, &mut report).await?;
    }
    Ok(report)
}
