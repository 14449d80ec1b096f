//! Measures the guest protocols without the engine. The figures are in journal/nbd.md and journal/vhost.md.
//!
//! `serve DIRECTORY` exports memory as `DIRECTORY/nbd-N` (export name `disk`) and `DIRECTORY/vhost-N`.
//! `load TARGET...` runs random requests against NBD or vhost-user-blk URIs, and checks every read.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wakedisk_block::{BlockDevice, MemoryDevice};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    Serve {
        directory: PathBuf,
        #[arg(long, default_value_t = 1)]
        export_count: usize,
        #[arg(long, default_value_t = 256 << 20)]
        size: u64,
    },
    Load(LoadArgs),
}

#[derive(clap::Args)]
struct LoadArgs {
    #[arg(required = true)]
    targets: Vec<String>,
    #[arg(long)]
    operation: Operation,
    #[arg(long, default_value_t = 1)]
    depth: u64,
    #[arg(long, default_value_t = 4096)]
    length: usize,
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// The pause after each operation.
    #[arg(long, default_value_t = 0)]
    pause_ms: u64,
    /// Keeps the client's thread awake, as halt polling does for a vCPU.
    #[arg(long)]
    poll: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Operation {
    /// Writes the whole device, which `read` requires.
    Fill,
    Read,
    Write,
    /// A write followed by a flush.
    Commit,
}

const PATTERN: u8 = 0xa5;

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Serve { directory, export_count, size } => tokio::runtime::Runtime::new()?.block_on(async {
            let mut servers = Vec::new();
            for index in 0..export_count {
                let device = Arc::new(MemoryDevice::new(size));
                let nbd = wakedisk_nbd::Server::bind(&directory.join(format!("nbd-{index}")), "disk", device.clone())?;
                servers.push((
                    nbd,
                    wakedisk_vhost::Server::bind(&directory.join(format!("vhost-{index}")), "disk", device)?,
                ));
            }
            Ok(tokio::signal::ctrl_c().await?)
        }),
        Command::Load(args) => {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(run_load(args))
        }
    }
}

async fn run_load(args: LoadArgs) -> anyhow::Result<()> {
    let mut devices: Vec<Arc<dyn BlockDevice>> = Vec::new();
    for target in &args.targets {
        devices.push(match target.starts_with("nbd") {
            true => Arc::new(wakedisk_nbd::Client::connect(target).await?),
            false => Arc::new(wakedisk_vhost::Client::connect(target).await?),
        });
    }
    if args.poll {
        tokio::spawn(async {
            loop {
                tokio::task::yield_now().await;
            }
        });
    }
    let (args, start) = (Arc::new(args), Instant::now());
    let workers = devices.iter().flat_map(|device| (0..args.depth).map(move |seed| (device.clone(), seed)));
    let tasks = workers.map(|(device, seed)| tokio::spawn(run_worker(device, args.clone(), seed, start)));
    let operation_count = try_join_all(tasks).await?.into_iter().sum::<anyhow::Result<u64>>()?;
    println!("{:.0} operations/s", operation_count as f64 / start.elapsed().as_secs_f64());
    Ok(())
}

async fn run_worker(
    device: Arc<dyn BlockDevice>,
    args: Arc<LoadArgs>,
    seed: u64,
    start: Instant,
) -> anyhow::Result<u64> {
    let (data, length) = (Bytes::from(vec![PATTERN; args.length]), args.length as u64);
    let (mut rng, block_count) = (SmallRng::seed_from_u64(seed), device.size() / length);
    let mut operation_count = 0;
    while match args.operation {
        Operation::Fill => operation_count < block_count,
        _ => start.elapsed().as_secs() < args.seconds,
    } {
        let offset = rng.random_range(0..block_count) * length;
        match args.operation {
            Operation::Fill => device.write(operation_count * length, data.clone()).await?,
            Operation::Read => {
                anyhow::ensure!(device.read(offset, args.length).await? == data, "wrong data at {offset}")
            }
            Operation::Write | Operation::Commit => device.write(offset, data.clone()).await?,
        }
        if args.operation == Operation::Commit {
            device.flush().await?;
        }
        if args.pause_ms > 0 {
            tokio::time::sleep(Duration::from_millis(args.pause_ms)).await;
        }
        operation_count += 1;
    }
    Ok(operation_count)
}
