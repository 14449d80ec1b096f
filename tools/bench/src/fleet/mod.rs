//! `bench fleet`: one running host's part of a whole fleet's job. Generators coordinate only by their clocks.

mod lifetimes;
mod phase;

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::OptionFuture;
use tokio::time::sleep_until;
use wakedisk_dev_cluster::StoreAccess;
use wakedisk_workload::{Compressibility, Recorder, check_history};

use self::lifetimes::{Period, run_lifetimes};
use self::phase::Phase;
use crate::churn::Sandboxes;
use crate::guest::{Guest, release_guests};
use crate::load::{Load, LoadArgs, collect_samples, parse_number};
use crate::print_progress;
use crate::report::Report;
use crate::run::parse_time;
use crate::scale::population::PopulationArgs;
use crate::setup::{Setup, SetupArgs};

const DISK_SIZE: u64 = 30 << 30;
/// Of the wakes, sleeps and read-backs of one host. A takeover requests all disks at once.
const CONCURRENCY: usize = 256;
const SANDBOX_BASE_COUNT: u32 = 8;
const POPULATION_BASE_COUNT: u32 = 8;
const INTERVAL: Duration = Duration::from_secs(2);
/// The time between the end of the load and the sleeps, in which its last operations must finish.
const DRAIN_DURATION: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("rate", |arg| arg.default_value("5").help("Mean flushes per second and disk, as Poisson arrivals")))]
pub struct FleetArgs {
    /// Number of awake disks on the --api host
    #[arg(long, value_name = "COUNT", default_value_t = 800, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Time of the wakes, in Unix seconds or RFC 3339 in UTC. The disks are created before it
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start_at: SystemTime,
    /// Time from the wakes to the load
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    wake_duration: Duration,
    /// Length of the load before the loss of hosts
    #[arg(long, value_name = "DURATION", default_value = "50s", value_parser = humantime::parse_duration)]
    steady_duration: Duration,
    /// Length of the load after it. The sleeps begin 4 s later
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    recovery_duration: Duration,
    /// Time from the sleeps to the read-back on --reader-api
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    sleep_duration: Duration,
    /// Time after which the read-back, or an earlier phase that still runs, fails
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    verify_duration: Duration,
    /// Multiplies the rates after the loss, so that the remaining hosts carry the whole load
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = |text: &str| parse_number(text, 0.001, 1e3))]
    recovery_factor: f64,
    /// With --standby-api, repeat ordinary wakes instead of forcing them
    #[arg(long)]
    no_force: bool,
    /// Sandboxes per second that are forked, woken, written, put to sleep and purged during the load
    #[arg(long, value_name = "RATE", default_value_t = 0.0, value_parser = |text: &str| parse_number(text, 0.0, 1e3))]
    sandbox_rate: f64,
    /// First add this many sleeping forks, and as many purged names, to --store-endpoint
    #[arg(long, value_name = "COUNT", requires = "store_endpoint", value_parser = clap::value_parser!(u32).range(..=400_000))]
    sleeping_disks: Option<u32>,
    /// Distinguishes the --sleeping-disks of this generator from those of the others
    #[arg(long, value_name = "INDEX", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..10_000))]
    generator_index: u32,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

/// The start of each phase.
struct Schedule {
    wake: Instant,
    load: Instant,
    loss: Instant,
    load_end: Instant,
    sleep: Instant,
    verification: Instant,
    deadline: Instant,
}

impl Schedule {
    fn new(args: &FleetArgs) -> Result<Self> {
        let delay = args.start_at.duration_since(SystemTime::now());
        let mut time = Instant::now();
        let mut advance = |duration| {
            time = time.checked_add(duration).context("the phases are too long")?;
            anyhow::Ok(time)
        };
        Ok(Self {
            wake: advance(delay.context("--start-at passed before the disks were ready")?)?,
            load: advance(args.wake_duration)?,
            loss: advance(args.steady_duration)?,
            load_end: advance(args.recovery_duration)?,
            sleep: advance(DRAIN_DURATION)?,
            verification: advance(args.sleep_duration)?,
            deadline: advance(args.verify_duration)?,
        })
    }
}

struct Job {
    args: FleetArgs,
    setup: Setup,
    recorder: Recorder,
    sandboxes: Option<Sandboxes>,
    schedule: Schedule,
}

impl Job {
    async fn open_guest(&self, phase: &Phase, name: &str, host_index: usize, force: bool) -> Result<Guest> {
        let disk = phase.retry_request(|| self.setup.wake_disk(name, host_index, force)).await?;
        Guest::connect(&self.recorder, &disk).await
    }

    /// Ends with a flushed write to block 0, which the first read after a takeover must therefore find.
    async fn start_guest(&self, phase: &Phase, name: &str, host_index: usize, force: bool) -> Result<Guest> {
        let guest = self.open_guest(phase, name, host_index, force).await?;
        phase.measure_step("first_read", async { Ok(guest.session.read(0, 1).await?) }).await?;
        let commit = async {
            guest.session.write(0, 1, Compressibility::TWO_TO_ONE).await?;
            Ok(guest.session.flush().await?)
        };
        phase.measure_step("first_flush", commit).await?;
        Ok(guest)
    }

    /// On a host that is to be lost, the load ends with the loss, and its unanswered operations are expected.
    async fn run_load(&self, guests: &[Guest], report: &mut Report) -> Result<()> {
        let (args, schedule, is_lost) = (&self.args, &self.schedule, self.setup.has_standby_hosts());
        let (end_time, deadline) =
            if is_lost { (schedule.loss, schedule.loss) } else { (schedule.load_end, schedule.sleep) };
        sleep_until(schedule.load.into()).await;
        let load = Load::start(&args.load, guests)?;
        let start_time = Instant::now();
        report.add_maximum("load_delay_seconds", (start_time - schedule.load).as_secs_f64());
        let periods = [
            Period { name: "steady", times: start_time..schedule.loss, rate: args.sandbox_rate },
            Period {
                name: "recovery",
                times: start_time.max(schedule.loss)..end_time,
                rate: args.sandbox_rate * args.recovery_factor,
            },
        ];
        let run_flushes = async {
            sleep_until(schedule.loss.into()).await;
            load.set_rate_factor(args.recovery_factor);
            sleep_until(end_time.into()).await;
            load.stop_within(deadline - end_time).await
        };
        let lifetimes =
            self.sandboxes.as_ref().map(|sandboxes| run_lifetimes(&self.setup, sandboxes, &periods, deadline));
        let ((results, unanswered_count), lifetime_report) = tokio::join!(run_flushes, OptionFuture::from(lifetimes));
        let samples = collect_samples(guests, results)?;
        for period in &periods {
            report.add_flush_period(&format!("flush_{}_ms", period.name), &samples, &period.times);
        }
        report.add_latency("generator_delay_ms", samples.iter().map(|sample| sample.generator_delay).collect());
        report.add_flush_intervals("flush", &samples, &(schedule.load..end_time), INTERVAL);
        report.add_value("flush_count", samples.len() as f64);
        report.add_value(
            if is_lost { "interrupted_flush_count" } else { "unanswered_flush_count" },
            unanswered_count as f64,
        );
        lifetime_report.transpose()?.into_iter().for_each(|figures| report.add_figures("", figures));
        Ok(())
    }

    async fn recover_guests(&self, guests: &[Guest], report: &mut Report) -> Result<Vec<Guest>> {
        guests.iter().for_each(|guest| guest.session.mark_host_killed());
        let (phase, force) = (Phase::new("recovery", self.schedule.loss), !self.args.no_force);
        let operations = guests.iter().enumerate().filter_map(|(index, guest)| {
            Some(self.start_guest(&phase, &guest.disk.name, self.setup.choose_standby_host(index)?, force))
        });
        phase.run_operations(operations, guests.len(), self.schedule.deadline, report).await
    }

    async fn sleep_guests(&self, guests: &[Guest], report: &mut Report) -> Result<()> {
        let phase = Phase::new("sleep", self.schedule.sleep);
        let sleep_guest = async |guest: &Guest| {
            Guest::disconnect_all(std::slice::from_ref(guest)).await;
            phase.retry_request(|| self.setup.sleep_disks(std::slice::from_ref(&guest.disk))).await
        };
        phase
            .run_operations(guests.iter().map(sleep_guest), CONCURRENCY, self.schedule.deadline, report)
            .await
            .map(drop)
    }

    async fn verify_guests(&self, guests: &[Guest], reader_index: usize, report: &mut Report) -> Result<Vec<Guest>> {
        let phase = Phase::new("verification", self.schedule.verification);
        let read_back = async |guest: &Guest| {
            let reader = self.open_guest(&phase, &guest.disk.name, reader_index, false).await?;
            phase.measure_step("read", async { Ok(reader.session.read_written_blocks().await?) }).await?;
            Ok(reader)
        };
        let readers =
            phase.run_operations(guests.iter().map(read_back), CONCURRENCY, self.schedule.deadline, report).await?;
        let check = check_history(&self.recorder.get_history()).into_result()?;
        report.add_value("verified_block_count", check.read_block_count as f64);
        Ok(readers)
    }

    async fn run_phases(&self, names: &[String], reader_index: usize, report: &mut Report) -> Result<Vec<Guest>> {
        let phase = Phase::new("wake", self.schedule.wake);
        let starts = names.iter().map(|name| self.start_guest(&phase, name, 0, false));
        let mut guests = phase.run_operations(starts, CONCURRENCY, self.schedule.deadline, report).await?;
        self.run_load(&guests, report).await?;
        if self.setup.has_standby_hosts() {
            guests = self.recover_guests(&guests, report).await?;
        }
        self.sleep_guests(&guests, report).await?;
        self.verify_guests(&guests, reader_index, report).await
    }
}

async fn add_sleeping_disks(args: &FleetArgs, setup: &Setup) -> Result<()> {
    let (Some(count), Some(endpoint)) = (args.sleeping_disks, &args.setup.store_endpoint) else { return Ok(()) };
    let (base_count, part_index) = (POPULATION_BASE_COUNT, args.generator_index);
    let population = PopulationArgs { fork_count: count, purged_count: count, base_count, part_index };
    population.populate_store(&setup.get_client(0)?, &StoreAccess::for_dev_store(endpoint.clone())).await
}

pub async fn run(args: FleetArgs) -> Result<Report> {
    args.load.validate()?;
    ensure!(args.setup.running.api_urls.len() == 1, "`bench fleet` needs exactly one --api");
    let setup = Setup::start(&args.setup).await?;
    let reader_index = setup.get_reader_host().context("`bench fleet` needs --reader-api")?;
    let sandboxes = (args.sandbox_rate > 0.0).then(|| Sandboxes::create(&setup, SANDBOX_BASE_COUNT, 0, 0));
    let (names, sandboxes, ()) = tokio::try_join!(
        setup.create_disks(args.disks as usize, DISK_SIZE),
        async { OptionFuture::from(sandboxes).await.transpose() },
        add_sleeping_disks(&args, &setup)
    )?;
    let schedule = Schedule::new(&args)?;
    print_progress(format_args!("prepared {:.1?} before --start-at", schedule.wake - Instant::now()));
    let mut report = Report::new(format!("fleet: {}; {}", args.load.describe(), setup.describe()));
    report.add_value("disk_count", args.disks.into());
    let job = Job { recorder: setup.create_recorder()?, args, setup, sandboxes, schedule };
    let result = job.run_phases(&names, reader_index, &mut report).await;
    // A fleet's run is too expensive to lose the finished phases to a later failure.
    let readers = result.inspect_err(|_| print_progress(format_args!("incomplete report: {}", report.to_json())))?;
    release_guests(&job.setup, &readers).await?;
    Ok(report)
}
