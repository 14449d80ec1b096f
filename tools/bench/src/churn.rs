//! `bench churn`: an open loop of sandbox lifetimes, with the figures of each interval. All of them must stay level.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::SaturatingAs;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};
use wakedisk_api::ForkRequest;
use wakedisk_store::{Backend, MAX_KEYS_PER_REQUEST, S3Backend};

use crate::histogram::LatencyHistogram;
use crate::report::Report;
use crate::setup::{AwakeDisk, Setup, SetupArgs, collect_concurrently};
use crate::start::source::{Ancestry, DATA_BLOCK_COUNT, SNAPSHOT_NAME, Source, connect_guest, sleep_guest};
use crate::usage::{BYTES_PER_MIB, UsageSample};

/// A host admits 64.
const CONCURRENT_IMPORT_COUNT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, clap::Args)]
pub struct ChurnArgs {
    /// Lifetimes per second and host
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// For how long sandboxes start
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Number of intervals that are reported
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=99))]
    intervals: u32,
    /// Number of base images, of which a few get most forks
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    bases: u32,
    /// Percentage of the sandboxes that are woken again on the next host
    #[arg(long, value_name = "PERCENT", default_value_t = 25, value_parser = clap::value_parser!(u32).range(..=100))]
    moved: u32,
    /// Percentage of the sandboxes that are deleted instead of purged. Set --host-arg=--delete-retention=DURATION too
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    retained: u32,
    /// The run fails if GC has not freed every sandbox this long after the last one
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    collection_timeout: Duration,
    #[command(flatten)]
    setup: SetupArgs,
}

pub(crate) type StepDurations = Vec<(&'static str, Duration)>;

struct Benchmark {
    args: ChurnArgs,
    setup: Setup,
    store: S3Backend,
    sandboxes: Sandboxes,
}

/// The bases from which sandboxes are forked, and how their lifetimes end.
pub(crate) struct Sandboxes {
    bases: Vec<Source>,
    moved_percent: u32,
    retained_percent: u32,
}

impl Sandboxes {
    pub async fn create(setup: &Setup, base_count: u32, moved_percent: u32, retained_percent: u32) -> Result<Self> {
        let create_base = |index| Source::create(setup, index % setup.get_host_count(), Ancestry::Unrelated, true);
        let creations = stream::iter(0..base_count as usize).map(create_base).buffered(CONCURRENT_IMPORT_COUNT);
        Ok(Self { bases: creations.try_collect().await?, moved_percent, retained_percent })
    }

    /// `start_time` is when the start was due.
    pub async fn run_lifetime(&self, setup: &Setup, host_index: usize, start_time: Instant) -> Result<StepDurations> {
        let name = setup.generate_disk_names(1).remove(0);
        let base_index = rand::random_range(0..self.bases.len()) * rand::random_range(0..self.bases.len());
        let Source { name: base_name, mut content } = self.bases[base_index / self.bases.len()].clone();
        let request = ForkRequest { wake: Some(setup.build_wake_request()), ..ForkRequest::new(&name) };
        let creation = setup.get_client(host_index)?.fork_disk(&base_name, Some(SNAPSHOT_NAME), &request).await?;
        let attachment = creation.attachment.context("the response to a fork with `wake` has no attachment")?;
        let disk = AwakeDisk { name: name.clone(), host_index, epoch: attachment.epoch, uri: attachment.uri };
        let guest = connect_guest(&disk).await?;
        content.verify_block(&guest, rand::random_range(0..DATA_BLOCK_COUNT)).await?;
        let (mut steps, mut step_start_time) = (Vec::new(), start_time);
        let mut end_step = |step_name| {
            let previous_time = std::mem::replace(&mut step_start_time, Instant::now());
            steps.push((step_name, previous_time.elapsed()));
        };
        end_step("start");
        content.overwrite_next_block(guest.session.device()).await?;
        guest.session.device().flush().await?;
        end_step("flush");
        sleep_guest(setup, guest).await?;
        end_step("sleep");
        if rand::random_ratio(self.moved_percent, 100) {
            let next_index = (host_index + 1) % setup.get_host_count();
            let guest = connect_guest(&setup.wake_disk(&name, next_index, false).await?).await?;
            content.verify_overwritten_blocks(&guest).await?;
            content.verify_block(&guest, rand::random_range(0..DATA_BLOCK_COUNT)).await?;
            sleep_guest(setup, guest).await?;
            end_step("move");
        }
        match rand::random_ratio(self.retained_percent, 100) {
            true => setup.get_client(host_index)?.delete_disk(&name).await?,
            false => setup.get_client(host_index)?.purge_disk(&name, None).await?,
        }
        end_step("delete");
        Ok(steps)
    }
}

/// The state of the bucket and the hosts at one moment.
struct Sample {
    usage: UsageSample,
    started_count: usize,
    /// Each sandbox has one pin from its fork until its collection.
    pin_count: usize,
    /// The LISTs that counted the pins, after `usage` was taken.
    own_list_count: usize,
}

impl Benchmark {
    /// Returns the number of objects under `prefix`, and of the LISTs that this took.
    async fn count_objects(&self, prefix: &str) -> Result<(usize, usize)> {
        let (mut after, mut object_count, mut list_count) = (None, 0, 0);
        loop {
            let mut page = self.store.list(prefix, after.as_deref(), MAX_KEYS_PER_REQUEST).await?;
            (object_count, list_count) = (object_count + page.objects.len(), list_count + 1);
            if !page.is_truncated {
                return Ok((object_count, list_count));
            }
            after = page.objects.pop().map(|object| object.key);
        }
    }

    async fn take_sample(&self, started_count: usize) -> Result<Sample> {
        let usage = self.setup.take_sample().await?;
        let (pin_count, own_list_count) = self.count_objects("pins/").await?;
        Ok(Sample { usage, started_count, pin_count, own_list_count })
    }

    /// Returns the time until the bucket has no pin, and no more packs than `pack_count`.
    async fn wait_for_collection(&self, pack_count: usize) -> Result<Duration> {
        let start_time = Instant::now();
        loop {
            let counts = (self.count_objects("pins/").await?.0, self.count_objects("packs/").await?.0);
            if counts.0 == 0 && counts.1 <= pack_count {
                return Ok(start_time.elapsed());
            }
            let timeout = self.args.collection_timeout;
            ensure!(
                start_time.elapsed() < timeout,
                "(pins, packs)={counts:?} after {timeout:?}, expected (0, {pack_count})"
            );
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe_interval(start: &Sample, end: &Sample, lifetimes: Vec<StepDurations>, host_count: usize) -> Report {
    let (mut report, mut usage) = (Report::new(""), Report::new(""));
    let mut latencies = BTreeMap::<_, LatencyHistogram>::new();
    for (step_name, duration) in lifetimes.into_iter().flatten() {
        latencies.entry(step_name).or_default().record(duration);
    }
    latencies.into_iter().for_each(|(step_name, histogram)| report.add_latency(&format!("{step_name}_ms"), histogram));
    usage.add_usage(&start.usage, &end.usage, "");
    let get_usage = |name| usage.get_value(name).unwrap_or_default();
    let started_count = (end.started_count - start.started_count) as f64;
    let collected_count = started_count + start.pin_count as f64 - end.pin_count as f64;
    let object_count = end.usage.counters.as_ref().map_or(0, |counters| counters.object_count);
    let resident_bytes = end.usage.hosts.values().map(|host| host.resident_bytes).max().unwrap_or_default();
    for (name, value) in [
        ("host_rss_mib", resident_bytes as f64 / BYTES_PER_MIB),
        ("host_cores", get_usage("host_cores")),
        // Each name keeps one tombstone.
        ("live_object_count", object_count as f64 - end.started_count as f64),
        ("uncollected_count", end.pin_count as f64),
        (
            "collected_per_second_and_host",
            collected_count / (end.usage.time - start.usage.time).as_secs_f64() / host_count as f64,
        ),
        ("lists_per_lifetime", (get_usage("list_count") - start.own_list_count as f64) / started_count),
        ("puts_per_lifetime", get_usage("put_count") / started_count),
        ("gets_per_lifetime", get_usage("get_count") / started_count),
    ] {
        report.add_maximum(name, value);
    }
    report
}

async fn run_intervals(benchmark: &Arc<Benchmark>, report: &mut Report) -> Result<()> {
    let (args, host_count) = (&benchmark.args, benchmark.setup.get_host_count());
    let start_period = Duration::from_secs(1).div_f64(f64::from(args.rate) * host_count as f64);
    let (mut previous, mut running, mut started_count) = (benchmark.take_sample(0).await?, JoinSet::new(), 0);
    let first_time = Instant::now();
    for interval_number in 1..=args.intervals {
        let (end_time, mut lifetimes) = (first_time + args.duration * interval_number / args.intervals, Vec::new());
        // The next interval's sandboxes start on time while this one's sample is taken.
        while let start_time = first_time + start_period.mul_f64(started_count as f64)
            && start_time < end_time
        {
            sleep_until((start_time - Duration::from_secs(1).min(start_time - first_time)).into()).await;
            let benchmark = benchmark.clone();
            running.spawn(async move {
                sleep_until(start_time.into()).await;
                benchmark.sandboxes.run_lifetime(&benchmark.setup, started_count % host_count, start_time).await
            });
            started_count += 1;
            while let Some(result) = running.try_join_next() {
                lifetimes.push(result??);
            }
        }
        let due_count = started_count.min(first_time.elapsed().div_duration_f64(start_period).saturating_as());
        let sample = benchmark.take_sample(due_count).await?;
        let interval = describe_interval(&previous, &sample, lifetimes, host_count);
        crate::print_progress(format!("interval {interval_number} of {}:{interval}", args.intervals));
        report.add_figures(&format!("interval_{interval_number:02}_"), interval);
        previous = sample;
    }
    report.add_value("lifetime_count", started_count as f64);
    running.join_all().await.into_iter().try_for_each(|result| result.map(drop))
}

pub async fn run(args: ChurnArgs) -> Result<Report> {
    ensure!(args.setup.aged.is_none(), "`bench churn` creates its own bases, so it cannot use --aged");
    ensure!(
        args.duration / args.intervals >= POLL_INTERVAL,
        "each of the --intervals needs a second of the --duration"
    );
    let setup = Setup::start(&args.setup).await?;
    let store = setup.get_cluster()?.store_access().connect()?;
    let sandboxes = Sandboxes::create(&setup, args.bases, args.moved, args.retained).await?;
    let ChurnArgs { rate, moved, retained, .. } = args;
    let mut report = Report::new(format!(
        "churn: {rate} lifetimes/s per host, {moved}% moved, {retained}% retained; {}",
        setup.describe()
    ));
    let benchmark = Arc::new(Benchmark { args, setup, store, sandboxes });
    let (pack_count, _) = benchmark.count_objects("packs/").await?;
    run_intervals(&benchmark, &mut report).await?;
    report.add_maximum("final_collection_seconds", benchmark.wait_for_collection(pack_count).await?.as_secs_f64());

    let verify_base = async |Source { name, content }: &Source| {
        let guest = connect_guest(&benchmark.setup.wake_disk(name, 0, false).await?).await?;
        for block_index in 0..DATA_BLOCK_COUNT {
            content.verify_block(&guest, block_index).await?;
        }
        sleep_guest(&benchmark.setup, guest).await
    };
    collect_concurrently(benchmark.sandboxes.bases.iter().map(verify_base)).await?;
    Ok(report)
}
