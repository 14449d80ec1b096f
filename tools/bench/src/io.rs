//! `bench io`: sequential throughput, and warm random I/O beside nbdkit's file plugin.

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tokio::task::JoinSet;
use wakedisk_api::format_size;
use wakedisk_block::{BLOCK_BYTES, BlockError};
use wakedisk_dev_cluster::Process;
use wakedisk_workload::{Compressibility, Recorder, Session};

use crate::guest::{Guest, move_guests, verify_after_move, verify_disks};
use crate::histogram::LatencyHistogram;
use crate::load::parse_aligned_size;
use crate::report::Report;
use crate::setup::{AwakeDisk, Setup, SetupArgs};
use crate::usage::UsageSample;

/// 1 MiB.
const SEQUENTIAL_BLOCK_COUNT: u64 = 256;
const RANDOM_QUEUE_DEPTHS: [usize; 2] = [1, 32];

#[derive(Debug, Clone, clap::Args)]
pub struct IoArgs {
    /// Bytes written sequentially before one flush, and then read on a host with an empty cache
    #[arg(long, default_value = "4G", value_parser = parse_aligned_size)]
    size: u64,
    /// Sequential requests of 1 MiB in flight
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=1024))]
    queue_depth: u16,
    /// Compression ratio of the data; 1 is incompressible
    #[arg(long, value_name = "RATIO", default_value = "2")]
    compressibility: Compressibility,
    /// Length of the range that receives the random 4 KiB requests
    #[arg(long, value_name = "SIZE", default_value = "256M", value_parser = parse_aligned_size)]
    working_set: u64,
    /// Length of each random test
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Repetitions of each random test; 0 skips them
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    rounds: u16,
    /// Alternate each random test with the same test on nbdkit's file plugin, on a temporary file
    #[arg(long)]
    compare_nbdkit: bool,
    #[command(flatten)]
    setup: SetupArgs,
}

#[derive(Debug, Clone, Copy)]
enum Operation {
    Read,
    Write(Compressibility),
}

impl Operation {
    fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write(_) => "write",
        }
    }

    async fn execute(self, session: &Session, first_block: u64, block_count: u64) -> Result<(), BlockError> {
        match self {
            Self::Read => session.read(first_block, block_count).await.map(drop),
            Self::Write(compressibility) => session.write(first_block, block_count, compressibility).await.map(drop),
        }
    }
}

/// Applies `operation` to the first `size` bytes in order. Writes end with a flush.
async fn run_sequentially(session: &Session, operation: Operation, size: u64, queue_depth: u16) -> Result<()> {
    let (next_block, end_block) = (Arc::new(AtomicU64::new(0)), size / BLOCK_BYTES);
    let workers = (0..queue_depth).map(|_| {
        let (session, next_block) = (session.clone(), next_block.clone());
        async move {
            while let block = next_block.fetch_add(SEQUENTIAL_BLOCK_COUNT, Ordering::Relaxed)
                && block < end_block
            {
                operation.execute(&session, block, SEQUENTIAL_BLOCK_COUNT.min(end_block - block)).await?;
            }
            Ok(())
        }
    });
    JoinSet::from_iter(workers).join_all().await.into_iter().collect::<Result<()>>()?;
    if let Operation::Write(_) = operation {
        session.flush().await?;
    }
    Ok(())
}

/// The rounds of one random test on one device.
#[derive(Default)]
struct RandomTest {
    rates: Vec<f64>,
    latencies: LatencyHistogram,
}

impl RandomTest {
    async fn run_round(&mut self, session: &Session, operation: Operation, depth: usize, args: &IoArgs) -> Result<()> {
        let (start_time, duration, block_count) = (Instant::now(), args.duration, args.working_set / BLOCK_BYTES);
        let workers = (0..depth).map(|_| {
            let session = session.clone();
            async move {
                let (mut random, mut latencies) = (SmallRng::from_os_rng(), LatencyHistogram::default());
                while let request_time = Instant::now()
                    && request_time - start_time < duration
                {
                    operation.execute(&session, random.random_range(0..block_count), 1).await?;
                    latencies.record(request_time.elapsed());
                }
                anyhow::Ok(latencies)
            }
        });
        let results = JoinSet::from_iter(workers).join_all().await;
        let (seconds, previous_count) = (start_time.elapsed().as_secs_f64(), self.latencies.count());
        for latencies in results {
            self.latencies.merge(&latencies?);
        }
        self.rates.push((self.latencies.count() - previous_count) as f64 / seconds);
        // The flush is not timed. It keeps this round's writeback out of the next round.
        Ok(session.flush().await?)
    }

    fn add_to_report(mut self, report: &mut Report, name: &str) {
        self.rates.sort_by(f64::total_cmp);
        report.add_value(&format!("{name}_iops"), self.rates[self.rates.len() / 2]);
        report.add_value(&format!("{name}_worst_round_iops"), self.rates[0]);
        report.add_latency(&format!("{name}_latency_ms"), self.latencies);
    }
}

struct Nbdkit {
    guest: Guest,
    _process: Process,
    _directory: TempDir,
}

impl Nbdkit {
    /// Serves a temporary file of `size` bytes.
    async fn start(recorder: &Recorder, size: u64) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let [file_path, socket_path, pid_path, log_path] =
            ["disk", "socket", "pid", "log"].map(|name| directory.path().join(name));
        std::fs::File::create(&file_path)?.set_len(size)?;
        let mut command = Command::new("nbdkit");
        command.args(["--foreground", "--unix"]).arg(&socket_path).arg("--pidfile").arg(&pid_path);
        command.arg("file").arg(&file_path);
        let process = Process::spawn("nbdkit", command, &log_path)?;
        process.wait_until_ready(|| async { pid_path.exists() }).await?;
        let uri = wakedisk_export::format_socket_uri("nbd+unix", "", &socket_path);
        let guest = Guest::connect(recorder, &AwakeDisk::from_uri(&uri)).await?;
        Ok(Self { guest, _process: process, _directory: directory })
    }
}

async fn measure_random_io(args: &IoArgs, recorder: &Recorder, guest: &Guest, report: &mut Report) -> Result<()> {
    let nbdkit = if args.compare_nbdkit { Some(Nbdkit::start(recorder, args.working_set).await?) } else { None };
    let write = Operation::Write(args.compressibility);
    let mut devices = vec![("", &guest.session)];
    if let Some(nbdkit) = &nbdkit {
        run_sequentially(&nbdkit.guest.session, write, args.working_set, args.queue_depth).await?;
        devices.push(("nbdkit_", &nbdkit.guest.session));
    }
    for (_, session) in &devices {
        run_sequentially(session, Operation::Read, args.working_set, args.queue_depth).await?;
    }
    for operation in [Operation::Read, write] {
        for depth in RANDOM_QUEUE_DEPTHS {
            let mut tests: Vec<RandomTest> = devices.iter().map(|_| RandomTest::default()).collect();
            for _ in 0..args.rounds {
                for (test, (_, session)) in tests.iter_mut().zip(&devices) {
                    test.run_round(session, operation, depth, args).await?;
                }
            }
            for (test, (prefix, _)) in tests.into_iter().zip(&devices) {
                test.add_to_report(report, &format!("{prefix}random_{}_depth_{depth}", operation.name()));
            }
        }
    }
    if let Some(nbdkit) = &nbdkit {
        verify_disks(recorder, std::slice::from_ref(&nbdkit.guest)).await?;
    }
    Ok(())
}

/// Requests are counted from `origin`, since a wake already prefetches the start of the disk.
async fn measure_sequential_io(
    args: &IoArgs,
    setup: &Setup,
    guest: &Guest,
    operation: Operation,
    origin: UsageSample,
    report: &mut Report,
) -> Result<()> {
    let name = format!("sequential_{}", operation.name());
    let start = UsageSample { counters: origin.counters, ..setup.take_sample().await? };
    run_sequentially(&guest.session, operation, args.size, args.queue_depth).await.context(name.clone())?;
    let end = setup.take_sample().await?;
    let seconds = (end.time - start.time).as_secs_f64();
    report.add_value(&format!("{name}_mb_per_second"), args.size as f64 / 1e6 / seconds);
    report.add_phase_usage(&format!("{name}_"), &start, &end);
    Ok(())
}

pub async fn run(mut args: IoArgs) -> Result<Report> {
    ensure!(!args.duration.is_zero(), "--duration must be above zero");
    args.working_set = args.working_set.min(args.size);
    let setup = Setup::start(&args.setup).await?;
    let (size, ratio) = (format_size(args.size), args.compressibility.get_ratio());
    let mut report =
        Report::new(format!("io: {size} at {ratio:.1}:1, depth {}; {}", args.queue_depth, setup.describe()));
    let recorder = setup.create_recorder()?;
    let guests = Guest::connect_all(&recorder, &setup.open_disks(1, args.size).await?).await?;
    let (write, origin) = (Operation::Write(args.compressibility), setup.take_sample().await?);
    measure_sequential_io(&args, &setup, &guests[0], write, origin, &mut report).await?;
    let origin = setup.take_sample().await?;
    let guests = move_guests(&setup, &recorder, &guests).await?;
    measure_sequential_io(&args, &setup, &guests[0], Operation::Read, origin, &mut report).await?;
    if args.rounds > 0 {
        measure_random_io(&args, &recorder, &guests[0], &mut report).await?;
    }
    verify_after_move(&setup, &recorder, &guests, &mut report).await?;
    Ok(report)
}
