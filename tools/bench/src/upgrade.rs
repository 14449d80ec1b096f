//! `bench upgrade` and `bench crash`: how long busy guests wait while their host's process is replaced.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use wakedisk_api::Protocol;
use wakedisk_workload::{Compressibility, Session};

use crate::guest::{Guest, verify_after_move};
use crate::report::Report;
use crate::setup::{Setup, SetupArgs};

const DISK_SIZE: u64 = 30 << 30;
/// Each guest uses the first 4 MiB of its disk.
const WORKING_SET_BLOCKS: u64 = 1024;
const READ_INTERVAL: Duration = Duration::from_millis(10);
/// The measurement continues this long after the previous process has exited.
const SETTLING_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, clap::Args)]
pub struct UpgradeArgs {
    /// Number of disks. Each has a serial loop of a write and a flush, and beside it a read every 10 ms
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Blocks of 4 KiB in each write
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..WORKING_SET_BLOCKS))]
    write_blocks: u64,
    /// Time between a guest's flush and its next write
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    think_time: Duration,
    /// Length of the load before the process is replaced
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    warm_up: Duration,
    #[command(flatten)]
    setup: SetupArgs,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replacement {
    Upgrade,
    /// SIGKILL, and a start at once. The guests reconnect.
    Crash,
}

/// The start and end of each request of one kind.
#[derive(Default)]
struct Timeline(Vec<(Instant, Instant)>);

impl Timeline {
    async fn record_request<T>(&mut self, request: impl Future<Output = T>) -> T {
        let (start, output) = (Instant::now(), request.await);
        self.0.push((start, Instant::now()));
        output
    }

    /// Returns the longest request that ended before `boundary`, and the longest other one.
    fn find_longest(&self, boundary: Instant) -> [Duration; 2] {
        [true, false].map(|is_before| {
            let requests = self.0.iter().filter(|(_, end)| (*end < boundary) == is_before);
            requests.map(|(start, end)| *end - *start).max().unwrap_or_default()
        })
    }
}

/// Returns the timelines of writes and flushes, of reads, and of commits: a write with its flush.
async fn run_guest(
    session: Session,
    write_blocks: u64,
    think_time: Duration,
    stop: CancellationToken,
) -> Result<[Timeline; 3]> {
    let run_writes = async {
        let (mut timeline, mut commits, mut random) =
            (Timeline::default(), Timeline::default(), SmallRng::from_os_rng());
        while !stop.is_cancelled() {
            let (first_block, start) = (random.random_range(0..WORKING_SET_BLOCKS - write_blocks), Instant::now());
            timeline.record_request(session.write(first_block, write_blocks, Compressibility::TWO_TO_ONE)).await?;
            timeline.record_request(session.flush()).await?;
            commits.0.push((start, Instant::now()));
            if !think_time.is_zero() {
                sleep(think_time).await;
            }
        }
        anyhow::Ok((timeline, commits))
    };
    let run_reads = async {
        let (mut timeline, mut random) = (Timeline::default(), SmallRng::from_os_rng());
        while !stop.is_cancelled() {
            timeline.record_request(session.read(random.random_range(0..WORKING_SET_BLOCKS), 1)).await?;
            sleep(READ_INTERVAL).await;
        }
        anyhow::Ok(timeline)
    };
    let ((writes, commits), reads) = tokio::try_join!(run_writes, run_reads)?;
    Ok([writes, reads, commits])
}

pub async fn run(mut args: UpgradeArgs, replacement: Replacement) -> Result<Report> {
    if replacement == Replacement::Crash {
        anyhow::ensure!(args.setup.protocol == Protocol::Nbd, "only the guests of --protocol nbd reconnect");
        args.setup.running.reconnect = true;
    }
    let setup = Setup::start(&args.setup).await?;
    let host = setup.get_cluster()?.get_host(0);
    let recorder = setup.create_recorder()?;
    let guests = Guest::connect_all(&recorder, &setup.open_disks(args.disks as usize, DISK_SIZE).await?).await?;
    let fill_disk = async |guest: &Guest| {
        guest.session.write(0, WORKING_SET_BLOCKS, Compressibility::TWO_TO_ONE).await?;
        guest.session.flush().await
    };
    try_join_all(guests.iter().map(fill_disk)).await?;

    let stop = CancellationToken::new();
    let spawn_guest = |guest: &Guest| {
        tokio::spawn(run_guest(guest.session.clone(), args.write_blocks, args.think_time, stop.clone()))
    };
    let tasks: Vec<_> = guests.iter().map(spawn_guest).collect();
    sleep(args.warm_up).await;
    tracing::trace!("killing the host");
    let start = Instant::now();
    let name = match replacement {
        Replacement::Upgrade => host.upgrade().await.map(|()| "upgrade")?,
        Replacement::Crash => host.restart().await.map(|()| "crash")?,
    };
    let mut report = Report::new(format!("{name}: {} disks; {}", args.disks, setup.describe()));
    report.add_maximum(&format!("{name}_duration_ms"), start.elapsed().as_secs_f64() * 1e3);
    sleep(SETTLING_TIME).await;
    stop.cancel();

    let timelines = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;
    for (kind_index, kind) in ["write_or_flush", "read", "commit"].into_iter().enumerate() {
        for (period_index, period) in ["before", "during"].into_iter().enumerate() {
            let longest = timelines.iter().map(|timelines| timelines[kind_index].find_longest(start)[period_index]);
            report.add_latency(&format!("longest_{kind}_{period}_ms"), longest.collect());
        }
    }
    verify_after_move(&setup, &recorder, &guests, &mut report).await?;
    setup.shut_down().await?;
    Ok(report)
}
