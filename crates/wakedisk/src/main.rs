//! The `wakedisk` binary: parses the command line and dispatches to the crate that implements the command.

mod allocator;
mod commands;
mod demo;
mod dev;
mod environment;
mod file_format;
mod log_queue;
mod logging;
mod output;
mod raw_image;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use crate::commands::{ClientCommand, deletion, disks, hosts, lifecycle, maintenance, transfers};

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// Durable block disks for microVMs that sleep in object storage and wake on any host
#[derive(Parser)]
#[command(name = "wakedisk", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::LoggingArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Create a thin disk: an empty one, or a fork of a disk or snapshot
    Create(ClientCommand<disks::CreateArgs>),
    /// Open a disk on a host and print the URI that serves it
    Wake(ClientCommand<disks::WakeArgs>),
    /// Close a disk's export, make its writes durable and release it
    Sleep(ClientCommand<disks::SleepArgs>),
    /// List the disks
    List(ClientCommand<disks::ListArgs>),
    /// List only the names of the disks, quickly
    ListNames(ClientCommand<commands::names::ListNamesArgs>),
    /// Show the state of a disk, and why it is stalled
    Status(ClientCommand<commands::status::StatusArgs>),
    /// Set and remove the labels of a disk
    Label(ClientCommand<disks::LabelArgs>),
    /// Replace the IOPS and bandwidth limits of an awake disk
    Limit(ClientCommand<disks::LimitArgs>),
    /// Delete a sleeping disk and its snapshots. It can be undeleted for 24 hours by default
    Delete(ClientCommand<deletion::DeleteArgs>),
    /// Restore a deleted disk with its snapshots
    Undelete(ClientCommand<deletion::UndeleteArgs>),
    /// List the disks that can be undeleted
    ListDeleted(ClientCommand<deletion::ListDeletedArgs>),
    /// Grow a disk
    Resize(ClientCommand<lifecycle::ResizeArgs>),
    /// Create, list, delete and restore snapshots
    #[command(subcommand)]
    Snapshot(lifecycle::SnapshotCommand),
    /// Create a disk from a raw image
    Import(ClientCommand<transfers::ImportArgs>),
    /// Write a disk or snapshot to a raw image
    Export(ClientCommand<transfers::ExportArgs>),
    /// Back up another cluster into this one, and restore its disks here
    #[command(subcommand)]
    Backup(commands::backup::BackupCommand),
    /// Create tenants, whose disks are encrypted, and rotate, disable or destroy their keys
    #[command(subcommand)]
    Tenant(commands::tenants::TenantCommand),
    /// Collect garbage and compact sleeping disks now
    Gc(ClientCommand<maintenance::GcArgs>),
    /// Show the bytes that a disk and each of its snapshots alone keep stored, and those that they share
    Usage(ClientCommand<commands::usage::UsageArgs>),
    /// Check that all referenced data exists, and report space usage
    Fsck(ClientCommand<maintenance::FsckArgs>),
    /// End an upgrade: move the bucket to the format that only this release reads
    Finalize(ClientCommand<commands::finalize::FinalizeArgs>),
    /// Show what a disk whose log is lost would lose, or make it continue from its last checkpoint
    AcceptCheckpoint(ClientCommand<commands::lost_log::AcceptCheckpointArgs>),
    /// End the takeover of a host whose log is lost, and list the disks that it holds
    AbandonLog(ClientCommand<commands::lost_log::AbandonLogArgs>),
    /// List the hosts and their health
    Hosts(ClientCommand<hosts::HostsArgs>),
    /// Make a host refuse wakes. Its guests continue
    Cordon(ClientCommand<hosts::CordonArgs<true>>),
    /// Make a cordoned or drained host accept wakes
    Uncordon(ClientCommand<hosts::CordonArgs<false>>),
    /// Put all of a host's disks to sleep and make it refuse wakes
    Drain(ClientCommand<hosts::DrainArgs>),
    /// Print a host's Prometheus metrics
    Metrics(ClientCommand<hosts::MetricsArgs>),
    /// Run the daemon that serves this machine's disks
    Host(wakedisk_host::HostArgs),
    /// Run a server that keeps the hosts' latest commits on a local disk, for flushes in about a millisecond
    LogServer(wakedisk_host::LogServerArgs),
    /// Mount the files of `wake --protocol file` for an unprivileged daemon. Standard input is the listening socket
    MountService(wakedisk_host::MountServiceArgs),
    /// Check a host's settings and credentials, or convert its token file
    #[command(subcommand)]
    Config(commands::config::ConfigCommand),
    /// Replace this machine's daemon with this executable, while its guests stay connected
    Upgrade(commands::upgrade::UpgradeArgs),
    /// Show the durability promises and the flush figures on a temporary cluster
    Demo,
    /// Run a local cluster: a development store and hosts, each its own process
    Dev(dev::DevArgs),
    /// Measure latency, throughput and cost
    Bench(wakedisk_bench::BenchArgs),
    /// Run an S3 server for development, with modelled latency, throttling and faults
    DevStore(wakedisk_dev_store::DevStoreArgs),
    /// Record, replay and check guest workloads against any NBD server
    Trace(commands::trace::TraceArgs),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(command) => command.run().await,
        Command::Wake(command) => command.run().await,
        Command::Sleep(command) => command.run().await,
        Command::List(command) => command.run().await,
        Command::ListNames(command) => command.run().await,
        Command::Status(command) => command.run().await,
        Command::Label(command) => command.run().await,
        Command::Limit(command) => command.run().await,
        Command::Delete(command) => command.run().await,
        Command::Undelete(command) => command.run().await,
        Command::ListDeleted(command) => command.run().await,
        Command::Resize(command) => command.run().await,
        Command::Snapshot(command) => command.run().await,
        Command::Import(command) => command.run().await,
        Command::Export(command) => command.run().await,
        Command::Backup(command) => command.run().await,
        Command::Tenant(command) => command.run().await,
        Command::Gc(command) => command.run().await,
        Command::Usage(command) => command.run().await,
        Command::Fsck(command) => command.run().await,
        Command::Finalize(command) => command.run().await,
        Command::AcceptCheckpoint(command) => command.run().await,
        Command::AbandonLog(command) => command.run().await,
        Command::Hosts(command) => command.run().await,
        Command::Cordon(command) => command.run().await,
        Command::Uncordon(command) => command.run().await,
        Command::Drain(command) => command.run().await,
        Command::Metrics(command) => command.run().await,
        Command::Host(args) => match args.get_tuning_help() {
            Some(help) => output::print_text(&help),
            None => {
                args.find_memory_limit().map(allocator::start_purging).transpose()?;
                wakedisk_host::run(args).await
            }
        },
        Command::LogServer(args) => wakedisk_host::run_log_server(args).await,
        Command::MountService(args) => wakedisk_host::run_mount_service(args).await,
        Command::Config(command) => commands::config::run(command).await,
        Command::Upgrade(args) => commands::upgrade::run(args).await,
        Command::Demo => dev::run_until_interrupted(demo::run()).await?,
        Command::Dev(args) => dev::run(args).await,
        Command::Bench(args) => dev::run_until_interrupted(wakedisk_bench::run(args)).await?,
        Command::DevStore(args) => dev::serve_until_interrupted(wakedisk_dev_store::run(args)).await,
        Command::Trace(args) => commands::trace::run(args).await,
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "wakedisk", &mut script);
    output::print_text(&String::from_utf8(script)?)
}

/// Every awake disk and every store request in flight needs a descriptor, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
}

/// The memory of any command can have tokens, credentials and guests' data. Unlike a limit of 0, this also binds a
/// `core_pattern` that names a program, and unlike `PR_SET_DUMPABLE` it leaves `/proc/PID/fd` readable.
fn exclude_memory_from_core_dumps() {
    // The file is absent if the kernel writes no dumps.
    if let Err(error) = std::fs::write("/proc/self/coredump_filter", "0") {
        tracing::debug!(%error, "cannot write /proc/self/coredump_filter");
    }
}

fn main() -> ExitCode {
    // SAFETY: no other thread has been started.
    unsafe { environment::trim_variables() };
    let cli = Cli::try_parse().unwrap_or_else(|error| environment::add_variable_name(error).exit());
    logging::initialize_logging(&cli.logging);
    logging::abort_on_panic();
    exclude_memory_from_core_dumps();
    raise_open_file_limit();
    wakedisk_dev_store::reserve_descriptor_table();
    let runtime = match cli.command {
        Command::Host(_) => wakedisk_host::build_engine_runtime(),
        Command::LogServer(_) | Command::MountService(_) => {
            tokio::runtime::Builder::new_current_thread().enable_all().build()
        }
        _ => tokio::runtime::Runtime::new(),
    };
    let result = runtime.map_err(anyhow::Error::from).and_then(|runtime| {
        let result = runtime.block_on(run_command(cli.command));
        // Dropping the runtime would wait for blocking tasks, such as a read of standard input.
        runtime.shutdown_background();
        result
    });
    if let Err(error) = &result {
        logging::print_message(&format!("error: {error:#}"));
    }
    logging::flush_log();
    if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[test]
fn command_line_definition_is_consistent() {
    Cli::command().debug_assert();
}

#[test]
fn lost_log_commands_outwait_the_lease_of_log_servers() {
    let get_timeout = |args: &[&str]| match Cli::parse_from([&["wakedisk"], args].concat()).command {
        Command::AcceptCheckpoint(command) => command.get_timeout().as_secs(),
        Command::AbandonLog(command) => command.get_timeout().as_secs(),
        _ => unreachable!("args={args:?}"),
    };
    assert_eq!(get_timeout(&["accept-checkpoint", "disk", "--discard-flushes"]), 160);
    assert_eq!(get_timeout(&["abandon-log", "host"]), 160);
    assert_eq!(get_timeout(&["abandon-log", "host", "--timeout=5s"]), 5);
}
