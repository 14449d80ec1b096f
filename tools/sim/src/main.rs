//! The simulator's command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Parser;
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs wakedisk hosts under simulated faults, and checks their promises.
#[derive(Parser)]
struct Args {
    /// The first seed. Those from 1000000000000 on have log servers, from 2000000000000 on tenants, and from
    /// 3000000000000 on upgrades.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: all cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many seeds have failed.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
    /// Print how often each event occurred.
    #[arg(long)]
    coverage: bool,
    /// Print the events of one seed; `trace` adds every store request.
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "debug", conflicts_with = "count")]
    log: Option<tracing::Level>,
}

fn format_simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    static STARTED_AT: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:8.3}", STARTED_AT.get_or_init(Instant::now).elapsed().as_secs_f64())
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    if let Some(level) = args.log {
        let timer: fn(&mut Writer<'_>) -> std::fmt::Result = format_simulated_time;
        tracing_subscriber::fmt().with_max_level(level).with_timer(timer).with_target(false).with_ansi(false).init();
    }
    let thread_count = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let started_at = std::time::Instant::now();
    let seeds = args.seed..args.seed.saturating_add(args.count);
    let summary = wakedisk_sim::run_seeds(seeds, thread_count.get(), args.max_failures.get());
    if args.coverage {
        println!("{:<48} {:>10} {:>12}", "EVENT", "SEEDS", "COUNT");
        for (name, (seed_count, total_count)) in &summary.coverage {
            println!("{name:<48} {seed_count:>10} {total_count:>12}");
        }
    }
    for (seed, failure) in &summary.failures {
        println!("seed {seed} failed {failure}");
    }
    println!("{} of {} seeds failed in {:.1?}", summary.failures.len(), summary.seed_count, started_at.elapsed());
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
