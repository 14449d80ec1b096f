//! `bench compaction`: whether GC keeps pace with sustained overwrites, and what that costs.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep_until;

use crate::fork::check_disks;
use crate::guest::{Guest, verify_after_move};
use crate::load::{Load, LoadArgs, collect_samples, parse_aligned_size};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};

/// The run is divided into this many intervals. The figures are those of its second half.
const INTERVAL_COUNT: u32 = 20;
const BYTES_PER_GIB: f64 = (1 << 30) as f64;

#[derive(Debug, Clone, clap::Args)]
pub struct CompactionArgs {
    /// Number of disks
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Size of each disk
    #[arg(long, value_name = "SIZE", default_value = "30G", value_parser = parse_aligned_size)]
    disk_size: u64,
    /// Length of the load
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

/// Returns the bytes that all hosts have uploaded for checkpoints and bulk writes, and for compaction.
async fn read_uploaded_bytes(setup: &Setup) -> Result<(f64, f64)> {
    let mut metrics = String::new();
    for host_index in 0..setup.get_host_count() {
        metrics += &setup.get_client(host_index)?.get_metrics().await?;
    }
    let sum_class = |class: &str| -> f64 {
        let prefix = format!("wakedisk_store_request_bytes_total{{class=\"{class}\",method=\"put\"}} ");
        metrics
            .lines()
            .filter_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok())
            .fold(0.0, |sum, value| sum + value)
    };
    Ok((sum_class("checkpoint") + sum_class("stream"), sum_class("gc")))
}

pub async fn run(args: CompactionArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    let setup = Setup::start(&args.setup).await?;
    let recorder = setup.create_recorder()?;
    let client = setup.get_client(0)?;
    let guests = Guest::connect_all(&recorder, &setup.open_disks(args.disks as usize, args.disk_size).await?).await?;
    let (load, start_time) = (Load::start(&args.load, &guests)?, Instant::now());
    let mut points = Vec::new();
    for index in 1..=INTERVAL_COUNT {
        sleep_until((start_time + args.duration * index / INTERVAL_COUNT).into()).await;
        let (sample, uploaded_bytes) = (setup.take_sample().await?, read_uploaded_bytes(&setup).await?);
        let space = check_disks(&client, false).await?;
        let ratio = space.stored_bytes as f64 / space.live_bytes.max(1) as f64;
        let (seconds, live_gib) = (start_time.elapsed().as_secs(), space.live_bytes as f64 / BYTES_PER_GIB);
        let (written_gib, moved_gib) = (uploaded_bytes.0 / BYTES_PER_GIB, uploaded_bytes.1 / BYTES_PER_GIB);
        crate::print_progress(format_args!(
            "{seconds} s: live {live_gib:.2} GiB, stored/live {ratio:.3}, checkpointed {written_gib:.2} GiB, moved {moved_gib:.2} GiB"
        ));
        points.push((sample, uploaded_bytes, space, ratio));
    }
    let samples = collect_samples(&guests, load.stop().await)?;

    let points = &points[points.len() / 2 - 1..];
    let ((start, start_bytes, ..), (end, end_bytes, space, _)) = (&points[0], &points[points.len() - 1]);
    let mut report = Report::new(format!("compaction, second half: {}; {}", args.load.describe(), setup.describe()));
    report.add_flushes(&samples, &(start.time..end.time));
    report.add_value("live_gib", space.live_bytes as f64 / BYTES_PER_GIB);
    let ratios = points.iter().map(|(.., ratio)| *ratio);
    report.add_maximum("mean_stored_per_live_byte", ratios.clone().sum::<f64>() / points.len() as f64);
    report.add_maximum("max_stored_per_live_byte", ratios.fold(0.0, f64::max));
    if let Some(counters) = &end.counters {
        report.add_value("bucket_gib_with_logs", counters.stored_bytes as f64 / BYTES_PER_GIB);
    }
    let (written_bytes, moved_bytes) = (end_bytes.0 - start_bytes.0, end_bytes.1 - start_bytes.1);
    report.add_maximum("write_amplification", 1.0 + moved_bytes / written_bytes.max(1.0));
    report.add_usage(start, end, "flush");
    crate::print_progress("verifying");
    verify_after_move(&setup, &recorder, &guests, &mut report).await?;
    Ok(report)
}
