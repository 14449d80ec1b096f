//! `bench index`: the costs that grow with the index of an aged disk.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use wakedisk_api::FsckRequest;
use wakedisk_block::BLOCK_BYTES;
use wakedisk_dev_store::Settings;
use wakedisk_workload::{Compressibility, RangeSet, Recorder, Session, check_history};

use crate::guest::{Guest, release_guests, verify_after_move};
use crate::load::{FlushSample, Load, collect_samples};
use crate::operation::{Operation, OperationSource};
use crate::print_progress;
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};
use crate::usage::{BYTES_PER_MIB, UsageSample};

const READ_STRIDE_BLOCK_COUNT: u64 = (64 << 20) / BLOCK_BYTES;
const READS_PER_SECOND: f64 = 20.0;
const WARM_UP_QUEUE_DEPTH: usize = 8;
const WARM_UP_DISK_CONCURRENCY: usize = 8;
/// Lets the cache's writes and the prefetching of the warm-up finish.
const SETTLE_TIME: Duration = Duration::from_secs(5);
const FLUSHES_PER_SECOND: f64 = 2.0;
const WRITES_PER_FLUSH: usize = 10;
const SEQUENTIAL_BLOCK_COUNT: u64 = (1 << 30) / BLOCK_BYTES;
const SEQUENTIAL_REQUEST_BLOCK_COUNT: u64 = 256;
const SEQUENTIAL_QUEUE_DEPTH: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Case {
    /// 20 reads/s of 4 KiB per disk, among one block in every 64 MiB, all of which have been read before
    CachedRead,
    /// 20 writes/s of 4 KiB at uniformly random offsets and 2 flushes/s per disk, and then a drain
    ScatteredWrite,
    /// 1 GiB from the middle of one disk, on an empty cache
    SequentialRead,
    /// `fsck --verify-data` of one disk
    Fsck,
}

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("aged", |arg| arg.required(true).conflicts_with("api_urls")))]
pub struct IndexArgs {
    /// What to measure, each on a new cluster; repeatable
    #[arg(
        long = "case",
        value_name = "CASE",
        value_delimiter = ',',
        default_value = "cached-read,scattered-write,sequential-read"
    )]
    cases: Vec<Case>,
    /// Number of disks for cached-read and scattered-write
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Length of each of their measurements
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    setup: SetupArgs,
}

/// Runs an unmeasured `step` without the store's latency and limits.
async fn run_unthrottled<T>(setup: &Setup, step: impl Future<Output = Result<T>>) -> Result<T> {
    let control = setup.get_store_control()?;
    let settings = control.get_settings().await?;
    control.set_settings(&Settings::UNLIMITED).await?;
    let result = step.await;
    control.set_settings(&settings).await?;
    result
}

async fn read_ranges(
    session: &Session,
    ranges: impl Iterator<Item = std::ops::Range<u64>>,
    queue_depth: usize,
) -> Result<()> {
    let reads = ranges.map(async |blocks| session.read(blocks.start, blocks.end - blocks.start).await.map(drop));
    Ok(stream::iter(reads).buffer_unordered(queue_depth).try_collect().await?)
}

struct Experiment<'a> {
    args: &'a IndexArgs,
    setup: Setup,
    recorder: Recorder,
    block_count: u64,
}

impl Experiment<'_> {
    async fn connect_guests(&self, disk_count: u32) -> Result<Vec<Guest>> {
        let disks = self.setup.open_disks(disk_count as usize, self.block_count * BLOCK_BYTES).await?;
        Guest::connect_all(&self.recorder, &disks).await
    }

    /// Runs an open loop of `rate` operations per second and disk for `--duration`.
    async fn run_load(
        &self,
        guests: &[Guest],
        rate: f64,
        source: impl FnMut() -> Operation + Copy + Send + 'static,
    ) -> Result<Vec<FlushSample>> {
        let sources = guests.iter().map(|_| Box::new(source) as OperationSource).collect();
        let load = Load::start_with_sources(Some(rate), 0.0, guests, sources)?;
        sleep(self.args.duration).await;
        collect_samples(guests, load.stop().await)
    }

    async fn measure_cached_reads(&self, report: &mut Report) -> Result<()> {
        let guests = self.connect_guests(self.args.disks).await?;
        let offset_count = self.block_count.div_ceil(READ_STRIDE_BLOCK_COUNT);
        let ranges = (0..offset_count).map(|index| index * READ_STRIDE_BLOCK_COUNT).map(|block| block..block + 1);
        print_progress("filling the cache");
        let warm_ups = guests.iter().map(|guest| read_ranges(&guest.session, ranges.clone(), WARM_UP_QUEUE_DEPTH));
        run_unthrottled(
            &self.setup,
            stream::iter(warm_ups).buffer_unordered(WARM_UP_DISK_CONCURRENCY).try_collect::<()>(),
        )
        .await?;
        sleep(SETTLE_TIME.min(self.args.duration)).await;

        print_progress("reading from the cache");
        let start = self.setup.take_sample().await?;
        let choose_read =
            move || Operation::Read { block_index: rand::random_range(0..offset_count) * READ_STRIDE_BLOCK_COUNT };
        let samples = self.run_load(&guests, READS_PER_SECOND, choose_read).await?;
        let end = self.setup.take_sample().await?;
        report.add_latency("cached_read_latency_ms", samples.iter().map(FlushSample::get_latency).collect());
        report.add_latency(
            "cached_read_generator_delay_ms",
            samples.iter().map(|sample| sample.generator_delay).collect(),
        );
        report.add_value("cached_read_count", samples.len() as f64);
        report.add_phase_usage("cached_read_", &start, &end);
        report.add_ratio("gets_per_cached_read", "cached_read_get_count", "cached_read_count");
        let resident_bytes = end.hosts.values().map(|usage| usage.resident_bytes).max().unwrap_or(0);
        report.add_maximum("cached_read_host_rss_mib", resident_bytes as f64 / BYTES_PER_MIB);
        release_guests(&self.setup, &guests).await
    }

    async fn measure_scattered_writes(&self, report: &mut Report) -> Result<()> {
        let (guests, block_count) = (self.connect_guests(self.args.disks).await?, self.block_count);
        let choose_writes = move || {
            let blocks = std::iter::repeat_with(|| rand::random_range(0..block_count)).take(WRITES_PER_FLUSH);
            Operation::Generated(blocks.map(|block| block..block + 1).collect(), Compressibility::MAXIMUM)
        };
        print_progress("writing scattered blocks");
        let start = self.setup.take_sample().await?;
        let samples = self.run_load(&guests, FLUSHES_PER_SECOND, choose_writes).await?;
        let drain_start = self.setup.take_sample().await?;
        let hosts = self.setup.get_cluster()?.get_hosts();
        let drain_start_time = Instant::now();
        try_join_all(hosts.iter().map(|host| host.client().drain_host())).await.context("the drain failed")?;
        let drain_time = drain_start_time.elapsed();
        let end = self.setup.take_sample().await?;

        report.add_latency("scattered_write_flush_latency_ms", samples.iter().map(FlushSample::get_latency).collect());
        report.add_value("scattered_write_count", (samples.len() * WRITES_PER_FLUSH) as f64);
        report.add_phase_usage("scattered_write_", &start, &drain_start);
        report.add_maximum("drain_ms", drain_time.as_secs_f64() * 1e3);
        report.add_phase_usage("drain_", &drain_start, &end);
        for (name, prefix_suffix) in [("uploaded_bytes", ""), ("pack_bytes", "/packs")] {
            let sum_bytes = |sample: &UsageSample| -> u64 {
                let totals = sample.counters.iter().flat_map(|counters| &counters.uploaded_bytes_by_prefix);
                totals.filter(|(prefix, _)| prefix.ends_with(prefix_suffix)).map(|(_, byte_count)| byte_count).sum()
            };
            let total_name = format!("{name}_with_drain");
            report.add_maximum(&total_name, sum_bytes(&end).saturating_sub(sum_bytes(&start)) as f64);
            report.add_ratio(&format!("{name}_per_scattered_write"), &total_name, "scattered_write_count");
        }
        print_progress("verifying");
        run_unthrottled(&self.setup, verify_after_move(&self.setup, &self.recorder, &guests, report)).await
    }

    async fn measure_sequential_read(&self, report: &mut Report) -> Result<()> {
        let guests = self.connect_guests(1).await?;
        let block_count = SEQUENTIAL_BLOCK_COUNT.min(self.block_count);
        let first_block = (self.block_count - block_count) / 2;
        let blocks = RangeSet::from_range(first_block..first_block + block_count);
        let start = self.setup.take_sample().await?;
        read_ranges(&guests[0].session, blocks.split_ranges(SEQUENTIAL_REQUEST_BLOCK_COUNT), SEQUENTIAL_QUEUE_DEPTH)
            .await?;
        let end = self.setup.take_sample().await?;
        report.add_value("sequential_read_gib", block_count as f64 / SEQUENTIAL_BLOCK_COUNT as f64);
        report.add_maximum("sequential_read_seconds", (end.time - start.time).as_secs_f64());
        report.add_phase_usage("sequential_read_", &start, &end);
        report.add_ratio("sequential_read_gets_per_gib", "sequential_read_get_count", "sequential_read_gib");
        release_guests(&self.setup, &guests).await
    }

    async fn measure_fsck(&self, report: &mut Report) -> Result<()> {
        let name = self.setup.create_disks(1, self.block_count * BLOCK_BYTES).await?.pop();
        let start = self.setup.take_sample().await?;
        let result = self
            .setup
            .get_client(0)?
            .check_disks(&FsckRequest { name, verify_data: true, ..FsckRequest::default() }, drop)
            .await?;
        let end = self.setup.take_sample().await?;
        ensure!(result.problem_count == 0, "fsck found problems: {:?}", result.problems);
        report.add_maximum("fsck_seconds", (end.time - start.time).as_secs_f64());
        report.add_phase_usage("fsck_", &start, &end);
        Ok(())
    }
}

pub async fn run(mut args: IndexArgs) -> Result<Report> {
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    ensure!(
        args.setup.store_endpoint.is_none(),
        "`bench index` starts a store for each case, so it cannot use --store-endpoint"
    );
    args.cases.sort();
    args.cases.dedup();
    let mut report = None;
    for case in &args.cases {
        let setup = Setup::start(&args.setup).await?;
        let report =
            report.get_or_insert_with(|| Report::new(format!("index: {} disks; {}", args.disks, setup.describe())));
        let block_count = args.setup.load_aged_image()?.context("--aged is required")?.disk_size / BLOCK_BYTES;
        let experiment = Experiment { args: &args, recorder: setup.create_recorder()?, setup, block_count };
        match case {
            Case::CachedRead => experiment.measure_cached_reads(report).await?,
            Case::ScatteredWrite => experiment.measure_scattered_writes(report).await?,
            Case::SequentialRead => experiment.measure_sequential_read(report).await?,
            Case::Fsck => experiment.measure_fsck(report).await?,
        }
        check_history(&experiment.recorder.get_history()).into_result()?;
    }
    report.context("--case is empty")
}
