//! Benchmarks. Each prepares a [`Setup`], applies a load, verifies the data and returns a [`Report`].

mod aged;
mod churn;
mod compaction;
mod faults;
mod file_client;
mod fleet;
pub mod flush;
mod fork;
mod gc;
pub mod guest;
pub mod histogram;
mod index;
mod io;
mod jobs;
pub mod load;
mod log_servers;
mod memory;
mod merge;
mod operation;
mod populate;
pub mod reconnect;
mod relay;
pub mod report;
mod run;
mod scale;
pub mod setup;
mod start;
mod takeover;
mod upgrade;
pub mod usage;
mod wake;
mod zone_loss;

use std::io::Write;

use anyhow::Result;

pub use crate::guest::Guest;
pub use crate::histogram::LatencyHistogram;
pub use crate::report::Report;
pub use crate::setup::{AwakeDisk, Setup, SetupArgs};

#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Print JSON, which `bench merge` can combine, instead of a table
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    /// Latency and cost of writes that are each followed by a flush
    Flush(Box<flush::FlushArgs>),
    /// Completion time of recorded git, SQLite, dpkg and pip jobs
    Jobs(Box<jobs::JobsArgs>),
    /// Wakes and recorded cold starts on an empty cache, sleep, and the memory of idle disks
    Wake(Box<wake::WakeArgs>),
    /// Sequential throughput, and warm random 4 KiB reads and writes
    Io(Box<io::IoArgs>),
    /// Resumption from a memory snapshot on a new host, and the upload of the next one. Needs root
    Memory(Box<memory::MemoryArgs>),
    /// Cached reads, scattered writes, a drain, a cold sequential read and fsck, on aged disks
    Index(Box<index::IndexArgs>),
    /// Recovery from the failure of a host or the store, under load
    Takeover(Box<takeover::TakeoverArgs>),
    /// Detection and takeover when a third of many hosts stop at once
    ZoneLoss(Box<zone_loss::ZoneLossArgs>),
    /// One running host's part of a fleet's job: wakes, flushes and sandboxes, the loss of hosts, sleeps and a read-back
    Fleet(Box<fleet::FleetArgs>),
    /// The pause of busy guests while their host's process is replaced
    Upgrade(Box<upgrade::UpgradeArgs>),
    /// The pause of busy guests whose host's process is killed and started again
    Crash(Box<upgrade::UpgradeArgs>),
    /// Collection of a backlog of dead objects, beside flushes, forks, wakes and host kills
    Gc(Box<gc::GcArgs>),
    /// Stored bytes and write amplification under sustained overwrites
    Compaction(Box<compaction::CompactionArgs>),
    /// Latency of snapshots, concurrent forks and restores
    Fork(Box<fork::ForkArgs>),
    /// Time from a fork or wake to the first read, in an open loop of sandboxes
    Start(Box<start::StartArgs>),
    /// Listings, drains, fsck and finalize with millions of disks and purged names
    Scale(Box<scale::ScaleArgs>),
    /// Latency, memory and live objects over time, while sandboxes are forked, used and purged
    Churn(Box<churn::ChurnArgs>),
    /// Check the promises against a record of guests' requests while hosts and the store fail
    Faults(Box<faults::FaultsArgs>),
    /// Fill a running dev-store with sleeping disks and their dead objects
    Populate(Box<populate::PopulateArgs>),
    /// Build a reusable image of full, fragmented disks with snapshots, for --aged
    Age(aged::build::AgeArgs),
    /// Serve the NBD sockets of this machine's host to load generators on other machines
    Relay(relay::RelayArgs),
    /// Combine the JSON reports of several load generators
    Merge(merge::MergeArgs),
}

/// Builds an options struct from constant flags and the defaults. Panics if `flags` are invalid.
pub fn parse_args<T: clap::Args>(flags: &[&str]) -> T {
    let matches = T::augment_args(clap::Command::new("").no_binary_name(true)).try_get_matches_from(flags);
    matches.and_then(|matches| T::from_arg_matches(&matches)).expect("the flags are valid")
}

/// Prints a line to stderr. Unlike `eprintln!`, it ignores a failure, which must not discard a measurement.
fn print_progress(message: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

pub async fn run(args: BenchArgs) -> Result<()> {
    let report = match args.benchmark {
        Benchmark::Flush(args) => flush::run(*args).await?,
        Benchmark::Jobs(args) => jobs::run(*args).await?,
        Benchmark::Wake(args) => wake::run(*args).await?,
        Benchmark::Io(args) => io::run(*args).await?,
        Benchmark::Memory(args) => memory::run(*args).await?,
        Benchmark::Index(args) => index::run(*args).await?,
        Benchmark::Takeover(args) => takeover::run(*args).await?,
        Benchmark::ZoneLoss(args) => zone_loss::run(*args).await?,
        Benchmark::Fleet(args) => fleet::run(*args).await?,
        Benchmark::Upgrade(args) => upgrade::run(*args, upgrade::Replacement::Upgrade).await?,
        Benchmark::Crash(args) => upgrade::run(*args, upgrade::Replacement::Crash).await?,
        Benchmark::Gc(args) => gc::run(*args).await?,
        Benchmark::Compaction(args) => compaction::run(*args).await?,
        Benchmark::Fork(args) => fork::run(*args).await?,
        Benchmark::Start(args) => start::run(*args).await?,
        Benchmark::Scale(args) => scale::run(*args).await?,
        Benchmark::Churn(args) => churn::run(*args).await?,
        Benchmark::Faults(args) => faults::run(*args).await?,
        Benchmark::Populate(args) => populate::run(*args).await?,
        Benchmark::Age(args) => aged::build::run(args).await?,
        Benchmark::Relay(args) => return relay::run(args).await,
        Benchmark::Merge(args) => merge::run(args)?,
    };
    let text = if args.json { format!("{:#}", report.to_json()) } else { report.to_string() };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}
