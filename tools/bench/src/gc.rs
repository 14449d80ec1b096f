//! `bench gc`: collection of a backlog of dead objects, beside flushes, forks, wakes and host kills.
//!
//! The same work runs three times on new hosts: without GC, with GC until the backlog is gone, and without GC again.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;
use wakedisk_dev_store::Settings;
use wakedisk_store::S3Backend;
use wakedisk_workload::Recorder;

use crate::fork::{check_disks, import_disk, use_fork};
use crate::guest::{Guest, verify_disks};
use crate::load::{FlushSample, Load, LoadArgs, collect_samples};
use crate::populate::{Population, count_dead_objects};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs, collect_concurrently};

const DISK_SIZE: u64 = 30 << 30;
const BASE_DISK: &str = "base";
/// One sleeping disk in this many is deleted.
const DELETED_DISK_INTERVAL: usize = 10;
const FORK_CONCURRENCY: usize = 8;
const VICTIM_DISK_COUNT: usize = 4;
/// The progress of a phase at which a host is killed.
const KILL_POINTS: [f64; 2] = [0.2, 0.5];
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const WINDOW_SECONDS: u64 = 10;
const WARM_UP: Duration = Duration::from_secs(3);
const REPORTED_FIGURES: [&str; 12] = [
    "seconds",
    "flush_latency_ms",
    "median_window_p99_ms",
    "flushes_per_second",
    "fork_and_wake_count",
    "puts_per_second",
    "store_error_count",
    "store_late_response_count",
    "host_cores",
    "host_peak_rss_mib",
    "verified_block_count",
    "fsck_disk_count",
];

#[derive(Debug, Clone, clap::Args)]
pub struct GcArgs {
    /// Number of sleeping disks, of which one in ten is deleted
    #[arg(long, value_name = "COUNT", default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..))]
    sleeping_disks: u32,
    /// Dead objects of each sleeping disk
    #[arg(long, value_name = "COUNT", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    dead_per_disk: u32,
    /// Sum of the hosts' rate limits. The default is that of 20 hosts
    #[arg(long, value_name = "RATE", default_value_t = 6000, value_parser = clap::value_parser!(u32).range(1..))]
    gc_rate: u32,
    /// Number of awake disks under the flush load
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Length of each of the two phases without GC
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    baseline: Duration,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

struct Benchmark {
    args: GcArgs,
    setup: Setup,
    store: Arc<S3Backend>,
    recorder: Recorder,
    fork_count: Cell<usize>,
}

/// Returns the median over the windows after `start_time` of each window's p99. Where the overall p99 is far above
/// it, the cause was brief, whereas GC runs throughout.
fn compute_median_p99(samples: &[FlushSample], start_time: Instant) -> Duration {
    let mut windows: BTreeMap<u64, Vec<Duration>> = BTreeMap::new();
    for sample in samples.iter().filter(|sample| sample.scheduled_time >= start_time) {
        let index = (sample.scheduled_time - start_time).as_secs() / WINDOW_SECONDS;
        windows.entry(index).or_default().push(sample.get_latency());
    }
    let select_percentile = |mut values: Vec<Duration>, percent: usize| {
        values.sort_unstable();
        values.get(values.len() * percent / 100).copied().unwrap_or_default()
    };
    select_percentile(windows.into_values().map(|latencies| select_percentile(latencies, 99)).collect(), 50)
}

impl Benchmark {
    fn get_dead_count(&self) -> u64 {
        u64::from(self.args.sleeping_disks) * u64::from(self.args.dead_per_disk)
    }

    /// The hosts of the flush load and one more, which gets killed, share the rate.
    fn get_host_rate(&self) -> usize {
        (self.args.gc_rate as usize).div_ceil(self.setup.get_host_count() + 1)
    }

    async fn add_host(&self, gc_rate: usize) -> Result<usize> {
        let cluster = self.setup.get_cluster()?;
        let host = cluster.add_host(&[&format!("--gc-rate={gc_rate}"), "--gc-interval=3s"]).await?;
        cluster.get_hosts().iter().position(|other| other.name() == host.name()).context("the new host is not listed")
    }

    async fn stop_hosts(&self, indices: impl IntoIterator<Item = usize>) -> Result<()> {
        let cluster = self.setup.get_cluster()?;
        let stop_host = async |index| {
            cluster.get_host(index).terminate().await?;
            cluster.get_host(index).wipe_cache()
        };
        try_join_all(indices.into_iter().map(stop_host)).await.map(drop)
    }

    /// Creates the disks and their dead objects. Only for this, the store has no latency and no rate limit.
    async fn create_backlog(&self) -> Result<()> {
        let control = self.setup.get_store_control()?;
        let settings = control.get_settings().await?;
        control.set_settings(&Settings::UNLIMITED).await?;
        self.stop_hosts(0..self.setup.get_host_count()).await?;
        let host_index = self.add_host(0).await?;
        let client = &self.setup.get_client(host_index)?;
        import_disk(client, BASE_DISK, DISK_SIZE, 16 << 20).await?;
        client.create_snapshot(BASE_DISK, BASE_DISK).await?;

        let names = self.setup.generate_disk_names(self.args.sleeping_disks as usize);
        let (store, dead_per_disk) = (self.store.clone(), self.args.dead_per_disk);
        Population { client: client.clone(), store, data_size: 4096, dead_per_disk }
            .create_disks(names.clone())
            .await?;
        let deleted_names = names.iter().step_by(DELETED_DISK_INTERVAL);
        collect_concurrently(deleted_names.map(async |name| Ok(client.purge_disk(name, None).await?))).await?;
        self.stop_hosts([host_index]).await?;
        control.set_settings(&settings).await?;
        Ok(())
    }

    /// Keeps `progress` up to date, and returns when the last dead object is gone.
    async fn wait_for_collection(&self, initial_count: u64, progress: &Cell<f64>) -> Result<()> {
        let (control, start_time) = (self.setup.get_store_control()?, Instant::now());
        let expected_seconds = self.get_dead_count() as f64 / f64::from(self.args.gc_rate);
        // Logs and the load's packs blur the store's object count, so the end is confirmed by listing.
        while (1.0 - progress.get()) * self.get_dead_count() as f64 > 30_000.0
            || count_dead_objects(&self.store).await? > 0
        {
            sleep(POLL_INTERVAL).await;
            let object_count = control.get_counters().await?.object_count;
            progress.set(initial_count.saturating_sub(object_count) as f64 / self.get_dead_count() as f64);
            let seconds = start_time.elapsed().as_secs_f64();
            ensure!(seconds < 5.0 * expected_seconds + 120.0, "GC did not finish within {seconds:.0} s");
        }
        Ok(())
    }

    /// Creates, uses and deletes forks on the hosts at `host_indices`, until `progress` is infinite.
    async fn run_forks(&self, host_indices: &[usize], progress: &Cell<f64>) -> Result<()> {
        while progress.get().is_finite() {
            let number = self.fork_count.replace(self.fork_count.get() + 1);
            let (name, host_index) = (format!("fork-{number}"), host_indices[number % host_indices.len()]);
            let client = self.setup.get_client(host_index)?;
            client.create_fork(&name, BASE_DISK, BASE_DISK).await?;
            use_fork(&self.setup, &name, host_index).await?;
            client.purge_disk(&name, None).await?;
        }
        Ok(())
    }

    async fn wake_guests(&self, names: &[String], host_indices: &[usize]) -> Result<Vec<Guest>> {
        let wakes =
            names.iter().zip(host_indices.iter().cycle()).map(|(name, index)| self.setup.wake_disk(name, *index, true));
        Guest::connect_all(&self.recorder, &collect_concurrently(wakes).await?).await
    }

    /// Runs a load on a host of its own, which is killed and replaced at each of `KILL_POINTS`. Returns the last host
    /// and its guests.
    async fn run_victims(
        &self,
        mut host_index: usize,
        gc_rate: usize,
        progress: &Cell<f64>,
    ) -> Result<(usize, Vec<Guest>)> {
        let names: Vec<String> = (0..VICTIM_DISK_COUNT).map(|index| format!("victim-{index}")).collect();
        let client = self.setup.get_client(host_index)?;
        try_join_all(names.iter().map(|name| client.create_disk(name, DISK_SIZE))).await?;
        let mut guests = self.wake_guests(&names, &[host_index]).await?;
        for kill_point in KILL_POINTS {
            let load = Load::start(&self.args.load, &guests)?;
            while progress.get() < kill_point {
                sleep(POLL_INTERVAL).await;
            }
            self.setup.get_cluster()?.get_host(host_index).destroy()?;
            guests.iter().for_each(|guest| guest.session.mark_host_killed());
            load.stop().await;
            host_index = self.add_host(gc_rate).await?;
            guests = self.wake_guests(&names, &[host_index]).await?;
        }
        Ok((host_index, guests))
    }

    /// Runs the work on new hosts, with GC if `gc_rate` is above zero. Then verifies everything written so far.
    async fn run_phase(&self, gc_rate: usize) -> Result<Report> {
        let (setup, progress) = (&self.setup, Cell::new(0.0));
        let initial_count = setup.get_store_control()?.get_counters().await?.object_count;
        let start_time = Instant::now();
        let mut host_indices = try_join_all((0..=setup.get_host_count()).map(|_| self.add_host(gc_rate))).await?;
        let victim_index = host_indices.pop().expect("there is one host more than the load needs");
        let client = setup.get_client(host_indices[0])?;
        let names: Vec<String> =
            (0..self.args.disks).map(|_| format!("awake-{:016x}", rand::random::<u64>())).collect();
        collect_concurrently(names.iter().map(async |name| Ok(client.create_disk(name, DISK_SIZE).await?))).await?;
        let mut guests = self.wake_guests(&names, &host_indices).await?;
        let load = Load::start(&self.args.load, &guests)?;
        sleep(WARM_UP).await;

        let (start_sample, first_fork) = (setup.take_sample().await?, self.fork_count.get());
        let wait_for_end = async {
            if gc_rate > 0 {
                self.wait_for_collection(initial_count, &progress).await?;
            }
            while gc_rate == 0 && progress.get() < 1.0 {
                sleep(POLL_INTERVAL).await;
                progress.set(start_sample.time.elapsed().div_duration_f64(self.args.baseline));
            }
            progress.set(f64::INFINITY);
            setup.take_sample().await
        };
        let (end_sample, (victim_index, victim_guests), _) = futures::try_join!(
            wait_for_end,
            self.run_victims(victim_index, gc_rate, &progress),
            try_join_all((0..FORK_CONCURRENCY).map(|_| self.run_forks(&host_indices, &progress)))
        )?;
        let samples = collect_samples(&guests, load.stop().await)?;

        let mut report = Report::new("");
        report.add_value("seconds", (end_sample.time - start_time).as_secs_f64());
        report.add_flushes(&samples, &(start_sample.time..end_sample.time));
        report.add_maximum("median_window_p99_ms", compute_median_p99(&samples, start_sample.time).as_secs_f64() * 1e3);
        report.add_value("fork_and_wake_count", (self.fork_count.get() - first_fork) as f64);
        report.add_usage(&start_sample, &end_sample, "flush");
        // The disks are read back on other hosts than wrote them.
        Guest::disconnect_all(&guests).await;
        setup.sleep_disks(&guests.iter().map(|guest| guest.disk.clone()).collect::<Vec<_>>()).await?;
        host_indices.push(victim_index);
        guests = [self.wake_guests(&names, &host_indices[1..]).await?, victim_guests].concat();
        report.add_value("verified_block_count", verify_disks(&self.recorder, &guests).await?.read_block_count as f64);
        if gc_rate > 0 {
            report.add_value("fsck_disk_count", check_disks(&client, true).await?.disk_count as f64);
        }
        Guest::disconnect_all(&guests).await;
        self.stop_hosts(host_indices).await?;
        Ok(report)
    }
}

pub async fn run(args: GcArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(!args.baseline.is_zero(), "--baseline must be above zero");
    let setup = Setup::start(&args.setup).await?;
    let store = setup.get_cluster()?.store_access().connect()?.into();
    let benchmark = Benchmark { args, recorder: setup.create_recorder()?, setup, store, fork_count: Cell::new(0) };
    let (dead_count, host_rate) = (benchmark.get_dead_count() as f64, benchmark.get_host_rate());
    crate::print_progress(format_args!("creating {dead_count} dead objects"));
    benchmark.create_backlog().await?;
    let mut phases = Vec::new();
    for (gc_rate, description) in [(0, "without GC"), (host_rate, "with GC"), (0, "without GC again")] {
        crate::print_progress(format_args!("running {description}"));
        phases.push(benchmark.run_phase(gc_rate).await?);
    }

    let mut report = Report::new(format!("gc: {}; {}", benchmark.args.load.describe(), benchmark.setup.describe()));
    let rate = dead_count / phases[1].get_value("seconds").context("the phase has no duration")?;
    report.add_value("dead_object_count", dead_count);
    report.add_value("dead_objects_per_second", rate);
    report.add_value("fraction_of_rate_limit", rate / (host_rate * (benchmark.setup.get_host_count() + 1)) as f64);
    for (prefix, phase) in ["before_", "gc_", "after_"].into_iter().zip(phases) {
        report.add_selection(prefix, phase, &REPORTED_FIGURES);
    }
    Ok(report)
}
