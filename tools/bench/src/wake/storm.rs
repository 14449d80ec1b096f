//! Many cold starts at once on hosts that also carry an open loop of flushes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::sleep;
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::Settings;
use wakedisk_workload::{Recorder, check_history, replay_trace};

use super::cold_start::{Condition, Plan, Previous};
use super::fleet::Fleet;
use super::{WakeArgs, get_label};
use crate::guest::{Guest, compute_disk_id, verify_disks};
use crate::histogram::LatencyHistogram;
use crate::jobs::NamedTrace;
use crate::load::{Load, LoadArgs, collect_samples};
use crate::populate::{Population, count_dead_objects};
use crate::report::Report;
use crate::setup::{AwakeDisk, Setup, collect_concurrently};

const BASE_SNAPSHOT: &str = "storm-base";
/// Added to a fork's epoch, so that in its history it follows the sessions of its parent.
const FORK_EPOCH_OFFSET: u64 = 1 << 32;
const DEAD_OBJECTS_PER_DISK: u32 = 500;
/// Lets the hosts' controllers settle before the baseline.
const WARM_UP: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, clap::Args)]
pub struct StormArgs {
    /// Wake forks of one base instead of unrelated disks
    #[arg(long)]
    forks: bool,
    /// The disks are awake on other hosts, which are killed just before the disks are woken by force
    #[arg(long)]
    takeover: bool,
    /// Disks on each host that flush throughout
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    busy_disks: u32,
    /// Flushes per second of each busy disk
    #[arg(long, value_name = "RATE", default_value_t = 50.0, value_parser = |text: &str| crate::load::parse_number(text, 0.001, 1e6))]
    busy_rate: f64,
    /// How long the flushes are measured before the wakes
    #[arg(long, value_name = "DURATION", default_value = "8s", value_parser = humantime::parse_duration)]
    baseline: Duration,
    /// Also report the flushes in each interval of this many seconds after the first wake
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval: Option<u64>,
    /// Dead objects for GC to delete meanwhile, rounded up to a multiple of 500
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    dead_objects: u32,
}

/// A sleeping disk, and the recorder that knows its content.
struct Sleeper {
    name: String,
    /// The name under which `recorder` knows the disk.
    recorded_name: String,
    recorder: Recorder,
}

/// Returns the disks to wake: those of `fleet`, or `count` forks of its only disk.
async fn prepare_sleepers(fleet: &Fleet, plan: &Arc<Plan>, fork_count: Option<usize>) -> Result<Vec<Sleeper>> {
    fleet.prepare_disks(|disk| plan.clone().prepare_disk(disk)).await?;
    fleet.prepare_disks(|disk| plan.clone().run_previous_start(disk)).await?;
    let create_sleeper = |name: &str, recorded_name: &str| Sleeper {
        name: name.to_owned(),
        recorded_name: recorded_name.to_owned(),
        recorder: fleet.recorder.fork_disk(compute_disk_id(recorded_name)),
    };
    let Some(fork_count) = fork_count else {
        return Ok(fleet.disks.iter().map(|disk| create_sleeper(&disk.name, &disk.name)).collect());
    };
    let (client, base_name) = (fleet.setup.get_client(0)?, &fleet.disks[0].name);
    client.create_snapshot(base_name, BASE_SNAPSHOT).await?;
    collect_concurrently(fleet.setup.generate_disk_names(fork_count).into_iter().map(async |name| {
        client.create_fork(&name, base_name, BASE_SNAPSHOT).await?;
        Ok(create_sleeper(&name, base_name))
    }))
    .await
}

/// Wakes `sleepers` on additional hosts, which prefetch no history, and returns those hosts.
async fn wake_on_new_hosts(setup: &Setup, sleepers: &[Sleeper]) -> Result<Vec<Arc<Host>>> {
    let (cluster, host_count) = (setup.get_cluster()?, setup.get_host_count());
    let first_index = cluster.get_hosts().len();
    let hosts = try_join_all((0..host_count).map(|_| cluster.add_host(&["--history-size=0"]))).await?;
    let wakes = sleepers.iter().enumerate();
    collect_concurrently(
        wakes.map(|(index, disk)| setup.wake_disk(&disk.name, first_index + index % host_count, false)),
    )
    .await?;
    Ok(hosts)
}

/// Returns the guest, and the time until its start has finished.
async fn run_start(setup: &Setup, plan: &Plan, sleeper: &Sleeper, host_index: usize) -> Result<(Guest, Duration)> {
    let start_time = Instant::now();
    let disk = setup.wake_disk(&sleeper.name, host_index, plan.args.storm.takeover).await?;
    let disk = AwakeDisk { name: sleeper.recorded_name.clone(), epoch: disk.epoch + FORK_EPOCH_OFFSET, ..disk };
    let guest = Guest::connect(&sleeper.recorder, &disk).await?;
    replay_trace(&guest.session, &plan.trace, plan.args.cold_start.think_time).await?;
    Ok((guest, start_time.elapsed()))
}

pub async fn measure_storm(args: &WakeArgs, trace: &NamedTrace, previous: Previous, report: &mut Report) -> Result<()> {
    let (storm, disk_count) = (&args.storm, args.get_disk_count(200));
    let plan = Plan::new(args, trace, previous, Condition::Clean)?;
    let mut fleet = Fleet::start(&args.setup, if storm.forks { 1 } else { disk_count }, args.disk_size).await?;
    let setup = fleet.setup.clone();
    let (control, host_count) = (setup.get_store_control()?, setup.get_host_count());
    let store = Arc::new(setup.get_cluster()?.store_access().connect()?);

    crate::print_progress("preparing the disks, without the store's latency");
    let settings = control.get_settings().await?;
    control.set_settings(&Settings::UNLIMITED).await?;
    let sleepers = prepare_sleepers(&fleet, &plan, storm.forks.then_some(disk_count)).await?;
    let busy_names = setup.create_disks(storm.busy_disks as usize * host_count, args.disk_size).await?;
    let (client, dead_per_disk) = (setup.get_client(0)?, DEAD_OBJECTS_PER_DISK);
    let dead_names = setup.generate_disk_names(storm.dead_objects.div_ceil(dead_per_disk) as usize);
    Population { client, store: store.clone(), data_size: 4096, dead_per_disk }.create_disks(dead_names).await?;
    fleet.move_to_empty_caches(false, &[]).await?;
    let lost_hosts = if storm.takeover { wake_on_new_hosts(&setup, &sleepers).await? } else { Vec::new() };
    control.set_settings(&settings).await?;

    let choose_host = |index: usize| host_count + index % host_count;
    let wakes = busy_names.iter().enumerate().map(|(index, name)| setup.wake_disk(name, choose_host(index), false));
    let busy_guests = Guest::connect_all(&fleet.recorder, &collect_concurrently(wakes).await?).await?;
    let load = Load::start(&LoadArgs { rate: Some(storm.busy_rate), ..LoadArgs::default() }, &busy_guests)?;
    sleep(WARM_UP).await;
    let count_dead = async || if storm.dead_objects > 0 { count_dead_objects(&store).await } else { Ok(0) };
    let initial_dead_count = count_dead().await?;
    let baseline_sample = setup.take_sample().await?;
    sleep(storm.baseline).await;
    let storm_dead_count = count_dead().await?;
    lost_hosts.iter().for_each(|host| host.kill());

    crate::print_progress("waking the disks");
    let start_sample = setup.take_sample().await?;
    let starts = sleepers.into_iter().enumerate().map(|(index, sleeper)| {
        let (setup, plan, host_index) = (setup.clone(), plan.clone(), choose_host(index));
        let start = tokio::spawn(async move {
            let result = run_start(&setup, &plan, &sleeper, host_index).await;
            result.with_context(|| format!("disk {} failed", sleeper.name)).map(|start| (sleeper.recorder, start))
        });
        async { start.await? }
    });
    let starts = try_join_all(starts).await?;
    let end_sample = setup.take_sample().await?;
    let final_dead_count = count_dead().await?;
    let samples = collect_samples(&busy_guests, load.stop().await)?;

    crate::print_progress("verifying");
    control.set_settings(&Settings::UNLIMITED).await?;
    let mut verified_count = verify_disks(&fleet.recorder, &busy_guests).await?.read_block_count;
    let checks = starts.iter().map(|(recorder, _)| {
        let recorder = recorder.clone();
        tokio::task::spawn_blocking(move || check_history(&recorder.get_history()).into_result())
    });
    for check in try_join_all(checks).await? {
        verified_count += check?.read_block_count;
    }

    let prefix = format!("storm_{}_{}_", get_label(&previous), trace.label);
    let start_times: LatencyHistogram = starts.iter().map(|(_, (_, time))| *time).collect();
    report.add_latency(&format!("{prefix}start_ms"), start_times);
    for (phase, start, end, deleted_count) in [
        ("before_", &baseline_sample, &start_sample, initial_dead_count.saturating_sub(storm_dead_count)),
        ("during_", &start_sample, &end_sample, storm_dead_count.saturating_sub(final_dead_count)),
    ] {
        let mut phase_report = Report::new("");
        phase_report.add_flushes(&samples, &(start.time..end.time));
        phase_report.add_usage(start, end, "flush");
        let names = [
            "flush_latency_ms",
            "generator_delay_ms",
            "store_late_response_count",
            "host_cores",
            "generator_cores",
            "put_count",
            "get_count",
            "downloaded_kib",
        ];
        report.add_selection(&format!("{prefix}{phase}"), phase_report, &names);
        if let (Some(start_counters), Some(end_counters), 1..) = (&start.counters, &end.counters, storm.dead_objects) {
            let seconds = (end.time - start.time).as_secs_f64();
            let growth = end_counters.object_count as f64 - start_counters.object_count as f64;
            report.add_value(&format!("{prefix}{phase}dead_objects_per_second"), deleted_count as f64 / seconds);
            report.add_value(&format!("{prefix}{phase}object_growth_per_second"), growth / seconds);
        }
    }
    if let Some(interval) = storm.interval.map(Duration::from_secs) {
        report.add_flush_intervals(
            &format!("{prefix}flush"),
            &samples,
            &(start_sample.time..end_sample.time),
            interval,
        );
    }
    if storm.dead_objects > 0 {
        let seconds = (end_sample.time - baseline_sample.time).as_secs_f64();
        let rate = initial_dead_count.saturating_sub(final_dead_count) as f64 / seconds;
        report.add_value(&format!("{prefix}dead_objects_per_second"), rate);
    }
    report.add_value(&format!("{prefix}verified_block_count"), verified_count as f64);
    Ok(())
}
