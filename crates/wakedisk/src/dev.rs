//! `wakedisk dev`: a local cluster that runs until it is interrupted.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use wakedisk_api::DevFile;
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, StoreConfig};
use wakedisk_dev_store::Settings;
use wakedisk_host::TerminationSignals;

use crate::logging::print_message;
use crate::output::print_text;

/// Holds a few seconds of the flushes of four busy hosts.
const LOG_SERVER_CAPACITY: u64 = 1 << 30;

#[derive(clap::Args)]
pub struct DevArgs {
    /// Number of hosts
    #[arg(long, value_name = "COUNT", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    hosts: u16,
    /// API port of the first host, on 127.0.0.1. The other hosts use the following ports [default: free ports]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Keep the disks, logs and caches here, across runs [default: disks in memory, the rest in a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Commit flushes to this many zonal buckets, 0 or 3. Their --zonal-profile is `zonal` by default
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = wakedisk_dev_cluster::parse_log_store_count)]
    log_stores: usize,
    /// Start this many log servers of 1 GiB in three zones, and commit flushes to them
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "log_stores")]
    #[arg(value_parser = wakedisk_dev_cluster::parse_log_server_count)]
    log_servers: usize,
    /// Also run a second cluster with its own store and as many hosts, which backs the first one up
    #[arg(long)]
    backup: bool,
    /// Extra argument for every host, such as --host-arg=--cache-size=1G; repeatable
    #[arg(long = "host-arg", value_name = "ARG", allow_hyphen_values = true)]
    host_args: Vec<String>,
    #[command(flatten, next_help_heading = "Object store")]
    store: Settings,
}

/// Runs `future` until it completes, or fails on a termination signal. Dropping it cleans up its cluster and files.
pub async fn run_until_interrupted<T>(future: impl Future<Output = T>) -> Result<T> {
    let mut signals = TerminationSignals::register_for_command()?;
    tokio::select! {
        output = future => Ok(output),
        name = signals.receive() => bail!("interrupted by {name}"),
    }
}

/// Runs `server`, for which a termination signal is the normal way to stop.
pub async fn serve_until_interrupted(server: impl Future<Output = Result<()>>) -> Result<()> {
    let mut signals = TerminationSignals::register_for_command()?;
    tokio::select! {
        result = server => result,
        _ = signals.receive() => Ok(()),
    }
}

pub async fn run(args: DevArgs) -> Result<()> {
    let config = ClusterConfig {
        host_count: args.hosts.into(),
        first_host_port: args.port,
        host_args: args.host_args,
        log_store_count: args.log_stores,
        log_servers: LogServerConfig {
            count: args.log_servers,
            capacity_bytes: LOG_SERVER_CAPACITY,
            ..LogServerConfig::default()
        },
        store: if args.dir.is_some() { StoreConfig::OnDisk(args.store) } else { StoreConfig::InMemory(args.store) },
        directory: args.dir,
        has_key_store: true,
        ..ClusterConfig::new(std::env::current_exe()?)
    };
    let cluster = run_until_interrupted(Cluster::start(config.clone())).await??;
    let target = match args.backup {
        true => Some(run_until_interrupted(cluster.start_backup_target(config)).await??),
        false => None,
    };
    let hosts = [&cluster].into_iter().chain(&target).flat_map(Cluster::get_hosts);
    let api_urls = hosts.map(|host| host.client().api_url().to_owned()).collect();
    let dev_file = DevFile { api_urls, token: cluster.token().to_owned() };
    let path = DevFile::get_default_path()?;
    let serve = async {
        dev_file.save(&path).with_context(|| format!("cannot write {}", path.display()))?;
        print_text(&describe_clusters(&cluster, target.as_ref(), &path))?;
        std::future::pending::<Result<()>>().await
    };
    let result = serve_until_interrupted(serve).await;
    dev_file.remove(&path)?;
    result?;
    print_message("Stopping the hosts. Interrupt again to kill them.");
    if let Some(target) = target {
        run_until_interrupted(stop_cluster(target)).await??;
    }
    run_until_interrupted(stop_cluster(cluster)).await?
}

/// Drains the hosts first: the next run may have other addresses, so it could not resume suspended disks.
async fn stop_cluster(cluster: Cluster) -> Result<()> {
    for host in cluster.get_hosts().iter().filter(|host| host.get_process().get_exit_status().is_none()) {
        if let Err(error) = host.client().drain_host().await {
            print_message(&format!("cannot drain {}: {error}", host.name()));
        }
    }
    cluster.shut_down().await
}

fn describe_processes(cluster: &Cluster) -> String {
    let store_pid = cluster.store_process().map(|process| process.pid()).unwrap_or_default();
    let mut text = format!("{:<13} {}  pid {store_pid}\n", "dev-store", cluster.store_access().endpoint);
    for host in cluster.get_hosts() {
        text += &format!("{:<13} {}  pid {}\n", host.name(), host.client().api_url(), host.get_process().pid());
    }
    for server in cluster.log_servers() {
        let (url, pid) = (server.get_url(), server.get_process().pid());
        text += &format!("{:<13} {url}  {}  pid {pid}\n", server.name(), server.zone());
    }
    text
}

fn describe_clusters(cluster: &Cluster, target: Option<&Cluster>, dev_file_path: &Path) -> String {
    let mut text = describe_processes(cluster);
    text.extend(target.map(|target| format!("\nBackup target:\n{}", describe_processes(target))));
    text += &format!(
        "\nLogs, caches and sockets: {}\nAPI URLs and token:       {}\n\n\
         The cluster is ready. Ctrl-C stops it. In another terminal:\n  \
         wakedisk create my-disk --size 100G\n  wakedisk wake my-disk\n\
         For an encrypted disk:\n  wakedisk tenant create acme\n  wakedisk create acme.disk --size 100G --tenant acme\n",
        cluster.directory().display(),
        dev_file_path.display()
    );
    text.extend(
        target.map(|target| format!("  wakedisk backup run --api {}\n", target.get_host(0).client().api_url())),
    );
    text
}
