//! `bench zone-loss`: a third of many hosts stop at once, and the others must notice.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_dev_cluster::Host;
use wakedisk_dev_store::RequestKind;
use wakedisk_workload::Recorder;

use crate::guest::{Guest, verify_disks};
use crate::load::{FlushSample, Load, LoadArgs, collect_samples};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs, collect_concurrently};
use crate::usage::UsageSample;

const ZONE_COUNT: usize = 3;
const DISK_SIZE: u64 = 30 << 30;
const CONCURRENT_START_COUNT: usize = 20;
/// Of the measurements before and after the loss.
const PHASE_DURATION: Duration = Duration::from_secs(10);
const WAKE_RETRY_DELAY: Duration = Duration::from_millis(500);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("rate", |arg| arg.default_value("0.3").help("Mean flushes per second and disk, as Poisson arrivals")))]
#[command(mut_arg("hosts", |arg| arg.default_value("30").help("Number of hosts, of which a third is lost")))]
pub struct ZoneLossArgs {
    /// Number of disks on each host
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    disks_per_host: u16,
    /// Start the hosts without --zone
    #[arg(long)]
    no_zones: bool,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    setup: SetupArgs,
}

fn is_lost(host_index: usize) -> bool {
    host_index.is_multiple_of(ZONE_COUNT)
}

async fn start_hosts(setup: &Setup, args: &ZoneLossArgs) -> Result<Vec<Arc<Host>>> {
    let cluster = setup.get_cluster()?;
    let start_host = async |index| {
        let zone_flag = format!("--zone=zone-{}", index % ZONE_COUNT);
        cluster.add_host(Option::as_slice(&(!args.no_zones).then_some(zone_flag.as_str()))).await
    };
    let indexes = stream::iter(0..usize::from(args.setup.cluster.hosts));
    indexes.map(start_host).buffered(CONCURRENT_START_COUNT).try_collect().await
}

/// Repeats a wake without force on the next host, until the disk's host has been taken over. Reads a block.
async fn recover_disk(
    setup: &Setup,
    recorder: &Recorder,
    guest: &Guest,
    lost_at: Instant,
) -> Result<(Guest, Duration)> {
    let is_held = |error: &anyhow::Error| {
        error.downcast_ref::<ApiError>().is_some_and(|error| error.kind == ErrorKind::HeldElsewhere)
    };
    let disk = loop {
        match setup.wake_disk(&guest.disk.name, guest.disk.host_index + 1, false).await {
            Err(error) if is_held(&error) && lost_at.elapsed() < RECOVERY_TIMEOUT => sleep(WAKE_RETRY_DELAY).await,
            result => break result?,
        }
    };
    let guest = Guest::connect(recorder, &disk).await?;
    guest.session.read(0, 1).await?;
    Ok((guest, lost_at.elapsed()))
}

fn add_request_rates(report: &mut Report, phase: &str, start: &UsageSample, end: &UsageSample, host_count: usize) {
    let (Some(start_counters), Some(end_counters)) = (&start.counters, &end.counters) else { return };
    for (name, kind) in [("gets", RequestKind::Get), ("puts", RequestKind::Put), ("lists", RequestKind::List)] {
        let count = end_counters.sum_kind(kind).request_count - start_counters.sum_kind(kind).request_count;
        let rate = count as f64 / (end.time - start.time).as_secs_f64() / host_count as f64;
        report.add_maximum(&format!("{phase}_{name}_per_host_second"), rate);
    }
}

/// A takeover gives a live host's disks new epochs.
async fn count_reattached_disks(setup: &Setup, guests: &[Guest]) -> Result<usize> {
    let has_new_epoch = async |guest: &Guest| {
        let status = setup.get_client(guest.disk.host_index)?.get_disk_status(&guest.disk.name).await?;
        Ok(status.disk.epoch != guest.disk.epoch)
    };
    Ok(collect_concurrently(guests.iter().map(has_new_epoch)).await?.into_iter().filter(|&is_new| is_new).count())
}

pub async fn run(args: ZoneLossArgs) -> Result<Report> {
    let host_count = usize::from(args.setup.cluster.hosts);
    ensure!(host_count.is_multiple_of(ZONE_COUNT), "--hosts is {host_count}, which is not a multiple of {ZONE_COUNT}");
    let mut setup_args = args.setup.clone();
    setup_args.cluster.hosts = 0;
    let setup = Setup::start(&setup_args).await?;
    let (hosts, recorder) = (start_hosts(&setup, &args).await?, setup.create_recorder()?);
    let names = setup.create_disks(host_count * usize::from(args.disks_per_host), DISK_SIZE).await?;
    let wakes = names.iter().enumerate().map(|(index, name)| setup.wake_disk(name, index % host_count, false));
    let guests = Guest::connect_all(&recorder, &collect_concurrently(wakes).await?).await?;
    // The first read after a takeover is of this block, so it must come from the store.
    try_join_all(guests.iter().map(|guest| guest.session.write(0, 1, args.load.compressibility))).await?;
    try_join_all(guests.iter().map(|guest| guest.session.flush())).await?;
    let (lost_guests, survivors): (Vec<_>, Vec<_>) =
        guests.into_iter().partition(|guest| is_lost(guest.disk.host_index));
    let (lost_load, load) = (Load::start(&args.load, &lost_guests)?, Load::start(&args.load, &survivors)?);
    sleep(PHASE_DURATION).await;
    let start_sample = setup.take_sample().await?;
    sleep(PHASE_DURATION).await;

    let loss_sample = setup.take_sample().await?;
    let (lost_at, lost_hosts) = (Instant::now(), Vec::from_iter(hosts.iter().step_by(ZONE_COUNT)));
    // A stopped process, like a lost machine, refuses no connection.
    lost_hosts.iter().try_for_each(|host| host.pause())?;
    drop(lost_load);
    lost_guests.iter().for_each(|guest| guest.session.mark_host_killed());
    let recoveries = try_join_all(lost_guests.iter().map(|guest| recover_disk(&setup, &recorder, guest, lost_at)));
    let (recovered, ()) = tokio::join!(recoveries, sleep(PHASE_DURATION));
    let (mut guests, times): (Vec<_>, Vec<_>) = recovered?.into_iter().unzip();
    let end_sample = setup.take_sample().await?;
    lost_hosts.iter().for_each(|host| host.kill());

    let mut report = Report::new(format!("zone-loss: {}; {}", args.load.describe(), args.setup.describe_cluster()));
    report.add_latency("time_to_first_read_ms", times.into_iter().collect());
    add_request_rates(&mut report, "before", &start_sample, &loss_sample, host_count);
    add_request_rates(&mut report, "after", &loss_sample, &end_sample, host_count - lost_hosts.len());
    let samples = collect_samples(&survivors, load.stop().await)?;
    let (before, after): (Vec<_>, Vec<_>) = samples.iter().partition(|sample| sample.end_time < lost_at);
    report.add_latency("flush_before_ms", before.into_iter().map(FlushSample::get_latency).collect());
    report.add_latency("flush_after_ms", after.into_iter().map(FlushSample::get_latency).collect());
    report.add_value("reattached_disk_count", count_reattached_disks(&setup, &survivors).await? as f64);
    guests.extend(survivors);
    report.add_value("verified_block_count", verify_disks(&recorder, &guests).await?.read_block_count as f64);
    Ok(report)
}
