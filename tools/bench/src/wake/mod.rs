//! `bench wake`: wakes and cold starts on empty caches, sleep, and the memory of idle disks.

mod cold_start;
mod fleet;
mod lifecycle;
mod storm;

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use wakedisk_workload::TraceRole;

use self::cold_start::{Condition, Fill, Previous};
use crate::jobs::NamedTrace;
use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::run::parse_time;
use crate::setup::SetupArgs;

#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Case {
    /// From the wake request to the first read's reply, on empty and full disks
    FirstRead,
    /// Sleep after a burst of small commits
    Sleep,
    /// Resident memory of each idle, awake, full disk
    IdleMemory,
    /// Recorded cold starts, for each --trace, --previous and --condition
    ColdStart,
    /// Many cold starts at once beside other disks' flushes, for each --trace and --previous
    Storm,
}

#[derive(Debug, Clone, clap::Args)]
pub struct WakeArgs {
    /// What to measure; repeatable
    #[arg(
        long = "case",
        value_name = "CASE",
        value_delimiter = ',',
        default_value = "first-read,sleep,idle-memory,cold-start"
    )]
    cases: Vec<Case>,
    /// Number of disks that wake at once [default: 1 for cold-start, 50 for idle-memory, 200 for storm, otherwise 10]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: Option<u32>,
    /// Number of measurements, each on new hosts [default: 10 for first-read, 5 for sleep, 1 for cold-start]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    repeats: Option<u32>,
    /// Size of each disk
    #[arg(long, value_name = "SIZE", default_value = "200G", value_parser = parse_aligned_size)]
    disk_size: u64,
    /// Data at the start of a full disk. The rest has one block in every 64 MiB, so its index is as wide as can be
    #[arg(long, value_name = "SIZE", default_value = "64M", value_parser = parse_aligned_size)]
    dense_size: u64,
    #[command(flatten, next_help_heading = "Cold starts")]
    cold_start: ColdStartArgs,
    #[command(flatten, next_help_heading = "Storms")]
    storm: storm::StormArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

#[derive(Debug, Clone, clap::Args)]
struct ColdStartArgs {
    /// Built-in name or file of a cold start; repeatable [default: the held-out ones]
    #[arg(long = "trace", value_name = "TRACE", value_delimiter = ',')]
    traces: Vec<String>,
    /// Default to the cold starts that are meant for tuning
    #[arg(long, conflicts_with = "traces")]
    tuning: bool,
    /// What the disk ran when it was last awake; repeatable
    #[arg(long, value_delimiter = ',', default_value = "same,other")]
    previous: Vec<Previous>,
    /// The state of the disk and its hosts; repeatable
    #[arg(
        long = "condition",
        value_name = "CONDITION",
        value_delimiter = ',',
        default_value = "clean,crash,aged,small-cache"
    )]
    conditions: Vec<Condition>,
    /// The data on each disk
    #[arg(long, default_value = "image")]
    fill: Fill,
    /// How long the guest keeps committing between its previous start and a crash. With --api, it commits until the host fails
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    crash_after: Duration,
    /// How long the disk stays awake between its previous start and its sleep. The host may rewrite hot chunks meanwhile
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    sleep_after: Duration,
    /// Checkpoints of an aged disk, each after 500 random overwrites
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    age: u32,
    /// Keep the guest's recorded pauses, during which prefetching gains time
    #[arg(long)]
    think_time: bool,
    /// Replace the hosts and wake the disks at this time, in Unix seconds or RFC 3339 in UTC, so that several generators run together
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    start_at: Option<SystemTime>,
}

impl WakeArgs {
    fn get_disk_count(&self, default: usize) -> usize {
        self.disks.map_or(default, |count| count as usize)
    }
}

/// Returns the flag value of `value`, in the form that the names of figures use.
fn get_label(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().replace('-', "_")).unwrap_or_default()
}

/// Yields the variants in `selected` once each, in their declared order.
fn select_variants<T: ValueEnum + PartialEq + Copy + 'static>(selected: &[T]) -> impl Iterator<Item = T> {
    T::value_variants().iter().copied().filter(|variant| selected.contains(variant))
}

pub async fn run(args: WakeArgs) -> Result<Report> {
    ensure!(args.setup.running.uris.is_empty(), "`bench wake` needs hosts, so it cannot use --uri");
    let cold_start = &args.cold_start;
    if args.cases.contains(&Case::ColdStart) && cold_start.conditions.contains(&Condition::Crash) {
        args.setup.validate_failover()?;
    }
    let role = if cold_start.tuning { TraceRole::Tuning } else { TraceRole::HeldOut };
    let traces = NamedTrace::load_all(&cold_start.traces, role)?;
    let system =
        if args.setup.running.api_urls.is_empty() { args.setup.describe_cluster() } else { "running hosts".to_owned() };
    let think_time = if cold_start.think_time { "with" } else { "without" };
    let (fill, size) = (get_label(&cold_start.fill), wakedisk_api::format_size(args.disk_size));
    let disks = args.setup.load_aged_image()?.map_or(format!("disks of {size}"), |image| image.describe());
    let mut report = Report::new(format!("wake: {disks}, fill {fill}, {think_time} think time; {system}"));
    for case in select_variants(&args.cases) {
        match case {
            Case::FirstRead => lifecycle::measure_first_read(&args, &mut report).await?,
            Case::Sleep => lifecycle::measure_sleep(&args, &mut report).await?,
            Case::IdleMemory => lifecycle::measure_idle_memory(&args, &mut report).await?,
            Case::Storm => {
                for previous in select_variants(&cold_start.previous) {
                    for trace in &traces {
                        storm::measure_storm(&args, trace, previous, &mut report).await?;
                    }
                }
            }
            Case::ColdStart => {
                for condition in select_variants(&cold_start.conditions) {
                    for previous in select_variants(&cold_start.previous) {
                        cold_start::measure_cold_starts(&args, &traces, previous, condition, &mut report).await?;
                    }
                }
            }
        }
    }
    Ok(report)
}
