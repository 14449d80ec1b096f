//! `bench takeover`: what guests see when a host or the store fails under load.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use tokio::time::sleep;
use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_dev_cluster::{Host, LOG_STORE_BUCKETS, ZONES};
use wakedisk_dev_store::{Fault, FaultKind};
use wakedisk_workload::{Compressibility, Recorder};

use crate::guest::{Guest, verify_after_move, verify_and_release};
use crate::load::{DiskResult, FlushSample, Load, LoadArgs, collect_samples};
use crate::log_servers::LogServerFault;
use crate::report::Report;
use crate::run::{parse_time, wait_for_start};
use crate::setup::{Setup, SetupArgs, collect_concurrently};
use crate::usage::BYTES_PER_MIB;

const DISK_SIZE: u64 = 30 << 30;
/// How long every guest may take to resume before the benchmark fails.
const RESUME_TIMEOUT: Duration = Duration::from_secs(300);
const WAKE_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// Kill the host, then wake all its disks by force
    Kill,
    /// Kill the host, then repeat ordinary wakes of all its disks until its peers have detected that
    Detect,
    /// Pause the host until one disk has been taken from it
    Pause,
    /// Take one disk from a host that reaches the store, but whose API does not answer other hosts
    Unreachable,
    /// Cut the host off from the store until one disk has been taken from it
    Partition,
    /// Make the store drop every request for --outage-duration
    Outage,
}

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("rate", |arg| arg.default_value("50").help("Mean flushes per second and disk, as Poisson arrivals")))]
#[command(mut_arg("hosts", |arg| arg.help("Number of hosts beside the failing one, which take over its disks")))]
pub struct TakeoverArgs {
    /// The failure
    #[arg(long, value_enum, default_value_t = Scenario::Kill)]
    scenario: Scenario,
    /// Number of disks on the failing host
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    disks: u32,
    /// Length of the load before the failure. With --api, the load runs until you stop that host
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    /// With --api, the time between the takeover and the read-back, which would disturb other measurements
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration, requires = "api_urls")]
    verify_after: Duration,
    /// With --api, the time at which you stop that host, in Unix seconds or RFC 3339 in UTC [default: when a health check fails]
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "api_urls")]
    failure_at: Option<SystemTime>,
    /// Number of further disks, on the other hosts, which carry the same load and are reported as other_flush_*
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    other_disks: u16,
    /// One of the --log-stores, or the --log-servers of the host's zone, stop answering together with the host
    #[arg(long)]
    lose_zone: bool,
    /// Length of the store's outage
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = humantime::parse_duration)]
    outage_duration: Duration,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

struct Experiment {
    setup: Setup,
    recorder: Recorder,
    /// They all start on the host that fails.
    guests: Vec<Guest>,
    /// From the failure until the disks that were taken over have flushed.
    takeover_period: Option<Range<Instant>>,
    report: Report,
}

/// The load of `--other-disks`.
struct OtherLoad {
    guests: Vec<Guest>,
    load: Load,
    start_time: Instant,
}

impl OtherLoad {
    async fn start(args: &TakeoverArgs, setup: &Setup, recorder: &Recorder) -> Result<Option<Self>> {
        if args.other_disks == 0 {
            return Ok(None);
        }
        let names = setup.create_disks(args.other_disks.into(), DISK_SIZE).await?;
        let wakes =
            names.iter().enumerate().map(|(index, name)| setup.wake_disk(name, choose_other_host(setup, index), false));
        let guests = Guest::connect_all(recorder, &collect_concurrently(wakes).await?).await?;
        Ok(Some(Self { load: Load::start(&args.load, &guests)?, guests, start_time: Instant::now() }))
    }
}

fn choose_other_host(setup: &Setup, disk_index: usize) -> usize {
    setup.choose_standby_host(disk_index).unwrap_or(disk_index % setup.get_host_count())
}

/// Waits until every disk from `first_index` on has completed more flushes than can be in flight now.
async fn wait_for_resumption(load: &Load, first_index: usize) -> Result<()> {
    let initial = load.get_progress();
    let wait = async {
        loop {
            let progress = load.get_progress();
            let mut disks = progress.iter().zip(&initial).skip(first_index);
            if disks
                .all(|(now, initial)| now.has_failed || now.flush_count > initial.flush_count + initial.in_flight_count)
            {
                return;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(RESUME_TIMEOUT, wait)
        .await
        .with_context(|| format!("a guest did not resume in {RESUME_TIMEOUT:?}"))
}

impl Experiment {
    /// Wakes the first `count` disks on the other hosts, and reports the time from `start_time` to a read, and
    /// to a flushed write after it.
    async fn take_over(&mut self, count: usize, start_time: Instant, force: bool) -> Result<Vec<Guest>> {
        let take_over_disk = async |(index, guest): (usize, &Guest)| {
            let host_index = choose_other_host(&self.setup, index);
            let is_held = |error: &anyhow::Error| {
                error.downcast_ref::<ApiError>().is_some_and(|error| error.kind == ErrorKind::HeldElsewhere)
            };
            let disk = loop {
                match self.setup.wake_disk(&guest.disk.name, host_index, force).await {
                    Err(error) if !force && is_held(&error) && start_time.elapsed() < RESUME_TIMEOUT => {
                        sleep(WAKE_RETRY_DELAY).await
                    }
                    result => break result?,
                }
            };
            let guest = Guest::connect(&self.recorder, &disk).await?;
            guest.session.read(0, 1).await?;
            tracing::trace!(disk = disk.name, "the guest has read");
            let read_time = start_time.elapsed();
            guest.session.write(0, 1, Compressibility::TWO_TO_ONE).await?;
            guest.session.flush().await?;
            tracing::trace!(disk = disk.name, "the guest has flushed");
            anyhow::Ok((guest, read_time, start_time.elapsed()))
        };
        let results = try_join_all(self.guests[..count].iter().enumerate().map(take_over_disk)).await?;
        self.takeover_period = Some(start_time..Instant::now());
        let (guests, read_times, flush_times): (Vec<_>, Vec<_>, Vec<_>) = results.into_iter().collect();
        self.report.add_latency("time_to_first_read_ms", read_times.into_iter().collect());
        self.report.add_latency("time_to_first_flush_ms", flush_times.into_iter().collect());
        Ok(guests)
    }

    async fn kill_host(&mut self, host: &Host, load: Load, force: bool) -> Result<()> {
        let start_time = Instant::now();
        tracing::debug!("killing the host");
        host.kill();
        self.guests.iter().for_each(|guest| guest.session.mark_host_killed());
        self.guests = self.take_over(self.guests.len(), start_time, force).await?;
        load.cancel().await;
        Ok(())
    }

    /// Waits for the failure of the running host, and takes over all its disks.
    async fn replace_running_host(&mut self, load: Load, args: &TakeoverArgs) -> Result<()> {
        if args.failure_at.is_some() {
            wait_for_start(args.failure_at).await.context("--failure-at is too early")?;
        } else {
            let answer_time = self.setup.wait_for_host_failure().await?;
            self.report.add_maximum("failure_detection_ms", answer_time.elapsed().as_secs_f64() * 1e3);
        }
        let flush_count: usize = load.get_progress().iter().map(|disk| disk.flush_count).sum();
        self.report.add_value("acknowledged_flush_count", flush_count as f64);
        // Requests to a lost machine never complete, so the load is not awaited.
        drop(load);
        self.guests.iter().for_each(|guest| guest.session.mark_host_killed());
        self.guests = self.take_over(self.guests.len(), Instant::now(), args.scenario == Scenario::Kill).await?;
        Ok(())
    }

    /// Reports the other disks' flushes, and adds them to the disks that are verified.
    async fn stop_other_load(&mut self, other_load: Option<OtherLoad>) -> Result<()> {
        let Some(OtherLoad { guests, load, start_time }) = other_load else { return Ok(()) };
        let samples = collect_samples(&guests, load.stop().await)?;
        if let Some(period) = &self.takeover_period {
            // The first half includes the start of the load.
            let baseline_period = start_time + (period.start - start_time) / 2..period.start;
            self.report.add_flush_period("other_flush_latency_before_ms", &samples, &baseline_period);
            self.report.add_flush_period("other_flush_latency_during_ms", &samples, period);
        }
        self.guests.extend(guests);
        Ok(())
    }

    async fn verify_running_hosts(mut self, delay: Duration) -> Result<Report> {
        sleep(delay).await;
        if self.setup.get_reader_host().is_some() {
            verify_after_move(&self.setup, &self.recorder, &self.guests, &mut self.report).await?;
        } else {
            verify_and_release(&self.setup, &self.recorder, &self.guests, &mut self.report).await?;
        }
        Ok(self.report)
    }

    /// Drops all traffic of the zone of the host with `host_index` for the rest of the run.
    async fn lose_zone(&self, host_index: usize) -> Result<()> {
        let cluster = self.setup.get_cluster()?;
        if !cluster.log_servers().is_empty() {
            return LogServerFault::Stop.inject(cluster, ZONES[host_index % ZONES.len()]);
        }
        let fault = Fault::new(FaultKind::DropRequest).with_bucket(LOG_STORE_BUCKETS[0]);
        self.setup.get_store_control()?.add_fault(&fault).await.map(drop)
    }

    async fn force_one_disk(&mut self, host: &Host, load: Load, scenario: Scenario) -> Result<()> {
        let control = self.setup.get_store_control()?.clone();
        let start_time = Instant::now();
        match scenario {
            Scenario::Pause => host.pause()?,
            Scenario::Partition => {
                control.add_fault(&Fault::new(FaultKind::DropRequest).with_client(host.access_key_id())).await?;
            }
            _ => {}
        }
        let new_guest = self.take_over(1, start_time, true).await?.remove(0);
        host.resume()?;
        control.clear_faults().await?;
        wait_for_resumption(&load, 1).await?;
        let results = load.stop().await.split_off(1);
        let get_stall = |result: &DiskResult| {
            let samples = result.samples.iter().filter(|sample| sample.end_time >= start_time);
            samples.map(FlushSample::get_latency).max().unwrap_or_default()
        };
        self.report.add_latency("other_disk_stall_ms", results.iter().map(get_stall).collect());
        collect_samples(&self.guests[1..], results)?;
        let stale_holder = std::mem::replace(&mut self.guests[0], new_guest);
        ensure!(
            stale_holder.session.flush().await.is_err(),
            "{} acknowledged a flush after it lost the disk",
            host.name()
        );
        Ok(())
    }

    async fn interrupt_store(&mut self, host: &Host, load: Load, duration: Duration) -> Result<()> {
        let control = self.setup.get_store_control()?.clone();
        control.add_fault(&Fault::new(FaultKind::DropRequest)).await?;
        for name in ["start", "middle", "end"] {
            if name != "start" {
                sleep(duration / 2).await;
            }
            let usage = host.get_process().get_usage().context("the host exited")?;
            self.report.add_maximum(&format!("rss_at_outage_{name}_mib"), usage.resident_bytes as f64 / BYTES_PER_MIB);
        }
        let end_time = Instant::now();
        control.clear_faults().await?;
        wait_for_resumption(&load, 0).await?;
        let results = load.cancel().await;
        let get_resume_time = |result: &DiskResult| {
            result.samples.iter().filter_map(|sample| sample.end_time.checked_duration_since(end_time)).min()
        };
        self.report.add_latency("time_to_resume_ms", results.iter().filter_map(get_resume_time).collect());
        collect_samples(&self.guests, results).map(drop)
    }

    /// Counts the disks whose epoch has changed under their guest, which means that their host was sealed.
    async fn count_reattached_disks(&self) -> Result<usize> {
        let has_new_epoch = async |guest: &Guest| {
            let status = self.setup.get_client(guest.disk.host_index)?.get_disk_status(&guest.disk.name).await?;
            Ok(status.disk.epoch != guest.disk.epoch)
        };
        Ok(collect_concurrently(self.guests.iter().map(has_new_epoch))
            .await?
            .into_iter()
            .filter(|&is_new| is_new)
            .count())
    }
}

impl TakeoverArgs {
    fn validate(&self) -> Result<()> {
        self.load.validate()?;
        self.setup.validate_failover()?;
        let is_host_lost = matches!(self.scenario, Scenario::Kill | Scenario::Detect);
        ensure!(self.setup.running.api_urls.is_empty() || is_host_lost, "--api allows only --scenario kill and detect");
        ensure!(
            self.other_disks == 0 || self.scenario != Scenario::Outage,
            "--other-disks needs a scenario with a takeover"
        );
        ensure!(
            !self.lose_zone || is_host_lost && self.setup.cluster.log_stores + self.setup.cluster.log_servers > 0,
            "--lose-zone needs --log-stores or --log-servers, and --scenario kill or detect"
        );
        Ok(())
    }
}

pub async fn run(args: TakeoverArgs) -> Result<Report> {
    args.validate()?;
    let is_running = !args.setup.running.api_urls.is_empty();
    let setup = Setup::start(&args.setup).await?;
    // Connections to this socket are never accepted, so requests to it get no response.
    let silent_socket = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let advertise_flag = format!("--advertise-url=http://{}", silent_socket.local_addr()?);
    let extra_args = if args.scenario == Scenario::Unreachable { vec![advertise_flag.as_str()] } else { Vec::new() };
    let host = if is_running { None } else { Some(setup.get_cluster()?.add_host(&extra_args).await?) };
    let host_index = if is_running { 0 } else { setup.get_host_count() };
    let names = setup.create_disks(args.disks as usize, DISK_SIZE).await?;
    let disks = collect_concurrently(names.iter().map(|name| setup.wake_disk(name, host_index, false))).await?;
    let recorder = setup.create_recorder()?;
    let guests = Guest::connect_all(&recorder, &disks).await?;
    // The first read after a takeover is of this block, so it must come from the store.
    try_join_all(guests.iter().map(|guest| guest.session.write(0, 1, args.load.compressibility))).await?;
    let scenario_name = format!("{:?}", args.scenario).to_lowercase();
    let mut report = Report::new(format!("takeover: {scenario_name}, {}; {}", args.load.describe(), setup.describe()));
    report.add_value("disk_count", args.disks.into());

    let other_load = OtherLoad::start(&args, &setup, &recorder).await?;
    let load = Load::start(&args.load, &guests)?;
    let mut experiment = Experiment { setup, recorder, guests, takeover_period: None, report };
    let Some(host) = host else {
        experiment.replace_running_host(load, &args).await?;
        experiment.stop_other_load(other_load).await?;
        return experiment.verify_running_hosts(args.verify_after).await;
    };
    sleep(args.warm_up).await;
    let start_sample = experiment.setup.take_sample().await?;
    if args.lose_zone {
        experiment.lose_zone(host_index).await?;
    }
    match args.scenario {
        Scenario::Kill | Scenario::Detect => experiment.kill_host(&host, load, args.scenario == Scenario::Kill).await?,
        Scenario::Outage => experiment.interrupt_store(&host, load, args.outage_duration).await?,
        scenario => experiment.force_one_disk(&host, load, scenario).await?,
    }
    let end_sample = experiment.setup.take_sample().await?;
    experiment.stop_other_load(other_load).await?;
    let reattached_count = experiment.count_reattached_disks().await?;
    let Experiment { setup, recorder, guests, mut report, .. } = experiment;
    report.add_value("reattached_disk_count", reattached_count as f64);
    report.add_phase_usage("", &start_sample, &end_sample);
    verify_after_move(&setup, &recorder, &guests, &mut report).await?;
    Ok(report)
}
