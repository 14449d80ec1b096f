//! `bench start`: an open loop of sandboxes, each timed from its fork or wake to its first read.

mod sandbox;
pub(crate) mod source;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use az::SaturatingAs;
use clap::ValueEnum;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, sleep_until};
use wakedisk_dev_store::Settings;

use self::sandbox::{Case, Sandbox, Timeline};
use self::source::{Ancestry, Source};
use crate::guest::{Guest, verify_disks};
use crate::histogram::LatencyHistogram;
use crate::load::{Load, LoadArgs, collect_samples};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs, collect_concurrently};

const PREPARATION_CONCURRENCY: usize = 32;
const BUSY_DISK_SIZE: u64 = 10 << 30;
/// A host treats itself as busy after 10 s of commits.
const WARM_UP: Duration = Duration::from_secs(12);
/// The requests of GC within this time after the last purge count as the sandboxes'.
const COLLECTION_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, clap::Args)]
pub struct StartArgs {
    /// The requests of each start
    #[arg(long, default_value = "fork")]
    case: Case,
    /// How the bases are related. The measured hosts have read none, unless the case runs it
    #[arg(long, default_value = "unrelated")]
    bases: Ancestry,
    /// The bases have no access history, so a wake prefetches only their first chunk
    #[arg(long)]
    no_history: bool,
    /// Starts per second and host
    #[arg(long, value_name = "COUNT", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=1000))]
    rate: u32,
    /// For how long sandboxes start
    #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Other disks on each host, which flush 50 times a second [default: 100 for --case move, otherwise 0]
    #[arg(long, value_name = "COUNT")]
    busy_disks: Option<u16>,
    #[command(flatten)]
    setup: SetupArgs,
}

/// Prepares `count` sandboxes on the first hosts, for as many hosts that are added later.
async fn prepare_sandboxes(args: &StartArgs, setup: &Arc<Setup>, count: usize) -> Result<Vec<Sandbox>> {
    let host_count = setup.get_host_count();
    let hot_source = match args.bases {
        Ancestry::Hot => Some(Source::create(setup, 0, args.bases, !args.no_history).await?),
        Ancestry::Unrelated | Ancestry::Chain => None,
    };
    let prepare_sandbox = async |index: usize| {
        let preparer_index = index % host_count;
        let source = match &hot_source {
            Some(source) => source.clone(),
            None => Source::create(setup, preparer_index, args.bases, !args.no_history).await?,
        };
        Sandbox::prepare(setup.clone(), args.case, source, preparer_index, host_count + preparer_index).await
    };
    stream::iter(0..count).map(prepare_sandbox).buffered(PREPARATION_CONCURRENCY).try_collect().await
}

async fn run_sandboxes(sandboxes: Vec<Sandbox>, duration: Duration) -> Result<Vec<Timeline>> {
    let (first_start_time, count) = (Instant::now(), sandboxes.len());
    let lifetimes = sandboxes.into_iter().enumerate().map(|(index, sandbox)| {
        let start_time = first_start_time + duration.mul_f64(index as f64 / count as f64);
        let task = tokio::spawn(async move {
            sleep_until(start_time.into()).await;
            sandbox.run_lifetime(start_time).await.with_context(|| format!("sandbox {index} failed"))
        });
        async { task.await? }
    });
    try_join_all(lifetimes).await
}

fn add_steps(report: &mut Report, timelines: &[Timeline]) {
    let mut latencies = BTreeMap::<_, LatencyHistogram>::new();
    for (index, (step_name, duration)) in timelines.iter().flat_map(|timeline| timeline.steps.iter().enumerate()) {
        latencies.entry((index, step_name)).or_default().record(*duration);
    }
    for ((_, step_name), histogram) in latencies {
        report.add_latency(&format!("{step_name}_ms"), histogram);
    }
    report.add_value("start_count", timelines.len() as f64);
}

fn get_label(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

pub async fn run(args: StartArgs) -> Result<Report> {
    let StartArgs { case, bases, rate, duration, .. } = args;
    ensure!(args.setup.aged.is_none(), "`bench start` creates its own bases, so it cannot use --aged");
    ensure!(!(case.has_running_parent() && bases == Ancestry::Hot), "--bases hot needs a case that forks a snapshot");
    let setup = Arc::new(Setup::start(&args.setup).await?);
    let (cluster, control, host_count) = (setup.get_cluster()?, setup.get_store_control()?, setup.get_host_count());
    let busy_disk_count = usize::from(args.busy_disks.unwrap_or(if case == Case::Move { 100 } else { 0 }));

    crate::print_progress("preparing the bases, without the store's latency");
    let settings = control.get_settings().await?;
    control.set_settings(&Settings::UNLIMITED).await?;
    let start_count = (f64::from(rate) * duration.as_secs_f64()).ceil().saturating_as::<usize>() * host_count;
    let mut sandboxes = prepare_sandboxes(&args, &setup, start_count).await?;
    let busy_names = setup.create_disks(busy_disk_count * host_count, BUSY_DISK_SIZE).await?;
    try_join_all(cluster.get_hosts().iter().map(|host| host.terminate())).await?;
    control.set_settings(&settings).await?;
    cluster.add_hosts(host_count).await?;

    if case.has_running_parent() {
        collect_concurrently(sandboxes.iter_mut().map(Sandbox::run_parent)).await?;
    }
    let wakes = busy_names.iter().enumerate();
    let wakes = wakes.map(|(index, name)| setup.wake_disk(name, host_count + index % host_count, false));
    let recorder = setup.create_recorder()?;
    let busy_guests = Guest::connect_all(&recorder, &collect_concurrently(wakes).await?).await?;
    let load =
        Load::start(&LoadArgs { rate: (busy_disk_count > 0).then_some(50.0), ..LoadArgs::default() }, &busy_guests)?;
    sleep(WARM_UP).await;

    crate::print_progress("starting the sandboxes");
    let start_sample = setup.take_sample().await?;
    let timelines = run_sandboxes(sandboxes, duration).await?;
    let flushes = collect_samples(&busy_guests, load.stop().await)?;
    sleep(COLLECTION_DURATION).await;
    let end_sample = setup.take_sample().await?;
    verify_disks(&recorder, &busy_guests).await?;

    let (case, bases, system) = (get_label(&case), get_label(&bases), setup.describe());
    let history = if args.no_history { "without" } else { "with" };
    let mut report = Report::new(format!(
        "start: {case}, {bases} bases {history} a history, {rate}/s and {busy_disk_count} busy disks per host; {system}"
    ));
    add_steps(&mut report, &timelines);
    if !busy_guests.is_empty() {
        report.add_flushes(&flushes, &(start_sample.time..start_sample.time + duration));
    }
    report.add_usage(&start_sample, &end_sample, "start");
    report.add_ratio("lists_per_start", "list_count", "start_count");
    Ok(report)
}
