//! `wakedisk demo`: exercises the promises on a temporary cluster and prints the figures.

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

    async fn take_disk_from_paused_host(&self, zombie: &Guest, host_index: usize) -> Result<()> {
        let host = self.setup.get_cluster()?.get_host(zombie.disk.host_index);
        zombie.session.write(0, 4, Compressibility::TWO_TO_ONE).await?;
        host.pause()?;
        let guest = self.wake_disk(host_index, true).await?;
        host.resume()?;
        match zombie.session.flush().await {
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
    let demo = Demo { setup: Setup::start(&parse_args(&["--hosts=3"])).await?, recorder: Recorder::new()? };

    print_step(&format!("2. Create a disk of {} and wake it.", format_size(DISK_SIZE)))?;
    demo.setup.get_client(0)?.create_disk(DISK_NAME, DISK_SIZE).await?;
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

pub async fn run() -> Result<()> {
    show_promises().await?;
    let args = ["--duration=5s", "--warm-up=1s"];
    print_step(&format!("7. Measure 100 disks on one host: wakedisk bench flush {}", args.join(" ")))?;
    flush::run(parse_args(&args)).await?.to_string().lines().try_for_each(print_result)?;
    print_step("Every check passed. All processes are stopped and their files deleted.")
}
