//! `wakedisk demo`: exercises the promises on a temporary cluster and compares the flush latency of its two logs.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::time::timeout;
use wakedisk_api::format_size;
use wakedisk_bench::guest::verify_disks;
use wakedisk_bench::{Guest, Setup, flush, parse_args};
use wakedisk_dev_store::{Fault, FaultKind};
use wakedisk_workload::{Compressibility, Recorder, Trace, replay_trace};

use crate::output::print_text;

const DISK_NAME: &str = "demo";
const DISK_SIZE: u64 = 200 << 30;
const TRACE_NAME: &str = "sqlite-wal";
const REPLAY_DURATION: Duration = Duration::from_secs(5);
const OUTAGE_DURATION: Duration = Duration::from_secs(2);
const LOG_SERVER_FLAGS: &[&str] = &["--log-servers=3", "--log-server-capacity=256M"];
/// The names and the flags of `bench flush`.
const COMPARED_LOGS: [(&str, &[&str]); 2] = [("Bucket alone", &[]), ("With log servers", LOG_SERVER_FLAGS)];
const COMPARED_LOADS: [(&str, &[&str]); 2] =
    [("One guest, serially", &["--disks=1"]), ("100 guests, 1,000/s", &["--disks=100", "--rate=10"])];

struct Demo {
    setup: Setup,
    recorder: Recorder,
}

fn print_step(description: &str) -> Result<()> {
    print_text(&format!("\n{description}"))
}

fn print_result(description: &str) -> Result<()> {
    print_text(&format!("   {description}"))
}

impl Demo {
    /// Starts three hosts with `flags`, and creates the disk.
    async fn start(flags: &[&str]) -> Result<Self> {
        let setup = Setup::start(&parse_args(&[&["--hosts=3"], flags].concat())).await?;
        setup.get_client(0)?.create_disk(DISK_NAME, DISK_SIZE).await?;
        Ok(Self { setup, recorder: Recorder::new()? })
    }

    async fn wake_disk(&self, host_index: usize, force: bool) -> Result<Guest> {
        let start_time = Instant::now();
        let disk = self.setup.wake_disk(DISK_NAME, host_index, force).await?;
        print_result(&format!("awake on host-{host_index} in {:.2?}, epoch {}", start_time.elapsed(), disk.epoch))?;
        Guest::connect(&self.recorder, &disk).await
    }

    async fn verify_disk(&self, guest: &Guest) -> Result<()> {
        print_result(&verify_disks(&self.recorder, std::slice::from_ref(guest)).await?.to_string())
    }

    async fn destroy_host_during_replay(&self, guest: &Guest) -> Result<()> {
        let trace = Trace::load(TRACE_NAME)?;
        let host = self.setup.get_cluster()?.get_host(guest.disk.host_index);
        let repeat_trace = async {
            loop {
                if let Err(error) = replay_trace(&guest.session, &trace, true).await {
                    return error;
                }
            }
        };
        if let Ok(error) = timeout(REPLAY_DURATION, repeat_trace).await {
            return Err(error).context("the replay failed");
        }
        host.destroy()?;
        guest.session.mark_host_killed();
        print_result(&format!("sent SIGKILL to {} after {REPLAY_DURATION:?} and deleted its cache", host.name()))
    }

    async fn flush_during_outage(&self, guest: &Guest) -> Result<()> {
        let control = self.setup.get_store_control()?;
        control.add_fault(&Fault::new(FaultKind::Disconnect)).await?;
        guest.session.write(0, 4, Compressibility::TWO_TO_ONE).await?;
        let start_time = Instant::now();
        let mut flush = std::pin::pin!(guest.session.flush());
        ensure!(timeout(OUTAGE_DURATION, &mut flush).await.is_err(), "the flush ended while the store was down");
        control.clear_faults().await?;
        flush.await?;
        print_result(&format!("the flush stalled, and succeeded after {:.2?}", start_time.elapsed()))
    }

    async fn take_disk_from_paused_host(&self, stale_holder: &Guest, host_index: usize) -> Result<()> {
        let host = self.setup.get_cluster()?.get_host(stale_holder.disk.host_index);
        stale_holder.session.write(0, 4, Compressibility::TWO_TO_ONE).await?;
        host.pause()?;
        let guest = self.wake_disk(host_index, true).await?;
        host.resume()?;
        match stale_holder.session.flush().await {
            Ok(()) => bail!("{} acknowledged a flush after it lost the disk", host.name()),
            Err(error) => {
                print_result(&format!("{} resumed, and its guest's flush was refused: {error}", host.name()))?
            }
        }
        self.verify_disk(&guest).await
    }
}

async fn show_promises() -> Result<()> {
    print_text("1. Start 3 hosts and an S3 server that takes 20 to 200 ms per request.")?;
    let demo = Demo::start(&[]).await?;

    print_step(&format!("2. Wake a new disk of {}.", format_size(DISK_SIZE)))?;
    let guest = demo.wake_disk(0, false).await?;

    print_step("3. Replay a recorded SQLite job over NBD, and destroy the host in the middle of it.")?;
    demo.destroy_host_during_replay(&guest).await?;

    print_step("4. Wake the disk on another host, and check every written block against the acknowledged flushes.")?;
    let guest = demo.wake_disk(1, true).await?;
    demo.verify_disk(&guest).await?;

    print_step(&format!("5. Flush while the store is down for {OUTAGE_DURATION:?}."))?;
    demo.flush_during_outage(&guest).await?;

    print_step("6. Pause the host, take the disk from it, and let the old host try to flush.")?;
    demo.take_disk_from_paused_host(&guest, 2).await
}

async fn show_zone_loss() -> Result<()> {
    print_step("7. Repeat steps 3 and 4 with three log servers, and destroy the one in the host's zone too.")?;
    let demo = Demo::start(LOG_SERVER_FLAGS).await?;
    demo.destroy_host_during_replay(&demo.wake_disk(0, false).await?).await?;
    let server = &demo.setup.get_cluster()?.log_servers()[0];
    server.destroy()?;
    print_result(&format!("sent SIGKILL to {} and deleted its journal", server.name()))?;
    demo.verify_disk(&demo.wake_disk(1, true).await?).await
}

/// Prints a row for each log. Every run verifies its data on a new host.
async fn compare_logs() -> Result<()> {
    print_step("8. Time a write of 16 KiB and its flush with `wakedisk bench flush`: p50 / p99 in milliseconds.")?;
    let print_row = |name: &str, cells: &[String]| print_result(&format!("{name:<18}{:>22}{:>22}", cells[0], cells[1]));
    print_row("", &COMPARED_LOADS.map(|(name, _)| name.to_owned()))?;
    for (log_name, log_flags) in COMPARED_LOGS {
        let mut cells = Vec::new();
        for (_, load_flags) in COMPARED_LOADS {
            let flags = [&["--duration=2s", "--warm-up=1s", "--fast-verify"], log_flags, load_flags].concat();
            let latency = flush::run(parse_args(&flags)).await?.get_latency("flush_latency_ms");
            let latency = latency.context("no flush began during the measurement")?;
            cells.push(format!("{:.2} / {:.2}", latency.p50, latency.p99));
        }
        print_row(log_name, &cells)?;
    }
    Ok(())
}

pub async fn run() -> Result<()> {
    show_promises().await?;
    show_zone_loss().await?;
    compare_logs().await?;
    print_step("Every check passed. All processes are stopped and their files deleted.")
}
