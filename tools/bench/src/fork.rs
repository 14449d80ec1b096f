//! `bench fork`: the latency of snapshots, concurrent forks and restores.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use az::StrictAs;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_api::{ApiError, Client, Disk, FsckReport, FsckRequest, encode_extents, format_size};
use wakedisk_block::{BLOCK_SIZE, BlockDevice};
use wakedisk_workload::{Compressibility, Payload};

use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::setup::{Setup, SetupArgs, collect_concurrently};

const IMPORT_BATCH_SIZE: u64 = 16 << 20;
const IMPORT_CONCURRENCY: usize = 16;
const SAMPLE_COUNT: usize = 50;

#[derive(Debug, Clone, clap::Args)]
pub struct ForkArgs {
    /// Number of forks that are created at once
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    forks: u32,
    /// Size of the parent disk
    #[arg(long, value_name = "SIZE", default_value = "200G", value_parser = parse_aligned_size)]
    disk_size: u64,
    /// Data at the start of the parent disk
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = parse_aligned_size)]
    data_size: u64,
    #[command(flatten)]
    setup: SetupArgs,
}

/// Returns what [`import_disk`] puts at `offset`.
pub(crate) fn generate_imported_data(offset: u64, length: u64) -> Bytes {
    let payload = Payload { disk_id: 0, write_number: 1, compressibility: Compressibility::TWO_TO_ONE };
    payload.generate(offset / BLOCK_SIZE as u64, length.strict_as::<usize>() / BLOCK_SIZE)
}

/// Creates a sleeping disk of `size` bytes whose first `data_size` bytes have data.
pub(crate) async fn import_disk(client: &Client, name: &str, size: u64, data_size: u64) -> Result<Disk> {
    let id = &client.begin_import(name, size).await?.id;
    let write_batch = |offset: u64| async move {
        let length = IMPORT_BATCH_SIZE.min(data_size - offset);
        let body =
            tokio::task::spawn_blocking(move || encode_extents(&[(offset, generate_imported_data(offset, length))]));
        anyhow::Ok(client.write_import(id, body.await?).await?)
    };
    let offsets = stream::iter((0..data_size).step_by(IMPORT_BATCH_SIZE.strict_as::<usize>()));
    offsets.map(Ok).try_for_each_concurrent(IMPORT_CONCURRENCY, write_batch).await?;
    Ok(client.finish_import(id).await?)
}

/// Returns the name of a sleeping aged disk whose first block is that of an imported one.
async fn prepare_aged_parent(setup: &Setup) -> Result<String> {
    let (client, name) = (setup.get_client(0)?, setup.create_disks(1, 0).await?.remove(0));
    let device = wakedisk_nbd::Client::connect(&client.wake_disk(&name, &Default::default()).await?.uri).await?;
    device.write(0, generate_imported_data(0, BLOCK_SIZE as u64)).await?;
    device.disconnect().await;
    client.sleep_disk(&name).await?;
    Ok(name)
}

/// Wakes a fork of an imported disk, verifies one block, writes another and sleeps it.
pub(crate) async fn use_fork(setup: &Setup, name: &str, host_index: usize) -> Result<()> {
    let client = setup.get_client(host_index)?;
    let device = wakedisk_nbd::Client::connect(&client.wake_disk(name, &Default::default()).await?.uri).await?;
    let expected = generate_imported_data(0, BLOCK_SIZE as u64);
    ensure!(device.read(0, BLOCK_SIZE).await? == expected, "fork {name} does not have its parent's data");
    device.write_fua(BLOCK_SIZE as u64, expected).await?;
    device.disconnect().await;
    client.sleep_disk(name).await?;
    Ok(())
}

/// Runs fsck on every disk, and fails if it finds a problem.
pub(crate) async fn check_disks(client: &Client, verify_data: bool) -> Result<FsckReport> {
    let report = client.check_disks(&FsckRequest { verify_data, ..FsckRequest::default() }, drop).await?;
    ensure!(report.problem_count == 0, "fsck found {} problems: {:?}", report.problem_count, report.problems);
    Ok(report)
}

async fn measure_latency<T>(request: impl Future<Output = Result<T, ApiError>>) -> Result<Duration> {
    let start_time = Instant::now();
    request.await?;
    Ok(start_time.elapsed())
}

pub async fn run(args: ForkArgs) -> Result<Report> {
    ensure!(args.data_size <= args.disk_size, "--data-size exceeds --disk-size");
    let setup = Setup::start(&args.setup).await?;
    let client = &setup.get_client(0)?;
    let (data_size, disk_size) = (format_size(args.data_size), format_size(args.disk_size));
    let (parent, mut report) = if args.setup.aged.is_some() {
        (prepare_aged_parent(&setup).await?, Report::new(format!("fork: {}", setup.describe())))
    } else {
        let (name, start_time) = (format!("bench-{:08x}", rand::random::<u32>()), Instant::now());
        import_disk(client, &name, args.disk_size, args.data_size).await?;
        let mut report = Report::new(format!("fork: {data_size} of data in {disk_size}; {}", setup.describe()));
        report.add_value("import_mb_per_second", args.data_size as f64 / 1e6 / start_time.elapsed().as_secs_f64());
        (name, report)
    };
    let parent = &parent;

    let mut latencies = [Vec::new(), Vec::new(), Vec::new()];
    for index in 0..SAMPLE_COUNT {
        latencies[0].push(measure_latency(client.create_snapshot(parent, &format!("asleep-{index}"))).await?);
        latencies[1].push(measure_latency(client.restore_snapshot(parent, "asleep-0")).await?);
    }
    let device = wakedisk_nbd::Client::connect(&client.wake_disk(parent, &Default::default()).await?.uri).await?;
    for index in 0..SAMPLE_COUNT {
        let length = args.data_size.min(1 << 20);
        let offset = rand::random_range(0..args.data_size / length) * length;
        device.write(offset, generate_imported_data(offset, length)).await?;
        latencies[2].push(measure_latency(client.create_snapshot(parent, &format!("awake-{index}"))).await?);
    }
    for (name, samples) in ["sleeping_snapshot_ms", "restore_ms", "awake_snapshot_ms"].into_iter().zip(latencies) {
        report.add_latency(name, samples.into_iter().collect());
    }

    let names: Vec<String> = (0..args.forks).map(|index| format!("{parent}-{index}")).collect();
    let start_sample = setup.take_sample().await?;
    let create_fork = async |(index, name): (usize, &String)| {
        measure_latency(setup.get_client(index % setup.get_host_count())?.create_fork(name, parent, "awake-0")).await
    };
    let latencies = try_join_all(names.iter().enumerate().map(create_fork)).await?;
    report.add_value("all_forks_ms", start_sample.time.elapsed().as_secs_f64() * 1e3);
    report.add_value("fork_count", names.len() as f64);
    report.add_latency("fork_ms", latencies.into_iter().collect());
    report.add_usage(&start_sample, &setup.take_sample().await?, "fork");

    collect_concurrently(names.iter().map(|name| use_fork(&setup, name, 0))).await?;
    // Each fork of an aged disk would have all its data read again.
    check_disks(client, args.setup.aged.is_none()).await?;
    device.disconnect().await;
    client.sleep_disk(parent).await?;
    collect_concurrently(names.iter().chain([parent]).map(async |name| Ok(client.purge_disk(name, None).await?)))
        .await?;
    Ok(report)
}
