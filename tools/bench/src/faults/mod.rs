//! A fault campaign: guests on several machines use and take over disks while hosts and the store fail. Everything
//! that they send and receive is recorded, and checked against the promises.

mod check;
mod device;
mod fencing;
mod guests;
mod host_faults;
mod key_faults;
mod link;
mod machine;
mod operator;
mod overload;
mod record;
mod rollout;
mod server_faults;
mod store_faults;
mod stray_host;
#[cfg(test)]
mod tests;
mod vhost_relay;
mod workload;
mod zone_faults;

use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, stream};
use rustc_hash::FxBuildHasher;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use wakedisk_api::{CreateRequest, FsckRequest, Protocol, TOKEN_VARIABLE, read_token_variable};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, StoreAccess, StoreConfig};
use wakedisk_dev_store::{ControlClient, DEFAULT_BUCKET, SECRET_ACCESS_KEY, Settings};

use self::guests::{GuestArgs, Guests, format_disk_name};
use self::host_faults::KillNotices;
use self::key_faults::KeyFaults;
use self::machine::{LoadArgs, Machine, SupervisedHost};
use self::record::{RecordStream, Recorder};
use self::rollout::Rollout;
use self::server_faults::ServerFaults;
use crate::report::Report;
use crate::setup::collect_concurrently;

const RECORD_FILE_NAME: &str = "record";
const READ_BACK_CONCURRENCY: usize = 128;

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct FaultsArgs {
    #[command(subcommand)]
    role: Option<Role>,
    /// Number of hosts, each with its own guests
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(2..=100))]
    hosts: u16,
    /// Start this many log servers in three zones, commit flushes to them, and inject their faults
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = wakedisk_dev_cluster::parse_log_server_count)]
    #[arg(conflicts_with_all = ["log_stores", "log_server_urls", "previous_binary"])]
    log_servers: usize,
    #[command(flatten)]
    common: CommonArgs,
    #[command(flatten)]
    schedule: ScheduleArgs,
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten, next_help_heading = "Store")]
    store: Settings,
}

#[derive(Debug, Clone, clap::Args)]
struct CommonArgs {
    /// Number of disks in the whole campaign
    #[arg(long, value_name = "COUNT", default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    disks: u32,
    /// Selects the kinds, targets and durations of the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run the hosts from another build of wakedisk
    #[arg(long, value_name = "FILE")]
    host_binary: Option<PathBuf>,
    /// Start the hosts with this binary of an earlier release, and upgrade them one by one. There are no proxy faults
    #[arg(long, value_name = "FILE")]
    previous_binary: Option<PathBuf>,
    /// Time within which the hosts are upgraded from --previous-binary
    #[arg(long, value_name = "DURATION", default_value = "90s", value_parser = humantime::parse_duration)]
    rollout_duration: Duration,
    /// Commit flushes to this many zonal buckets, 0 or 3. Their --zonal-profile is `zonal` by default
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = wakedisk_dev_cluster::parse_log_store_count)]
    log_stores: usize,
    /// Commit flushes to this running log server, which accepts WAKEDISK_TOKEN and gets no faults; repeatable
    #[arg(long = "log-server", value_name = "URL", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["log_stores", "previous_binary"])]
    log_server_urls: Vec<String>,
    /// Give most disks tenants, one of which loses and regains its key. A running dev-store needs the bucket wakedisk-keys
    #[arg(long, conflicts_with = "previous_binary")]
    tenants: bool,
    /// Extra argument for every host, such as --host-arg=--cache-size=1G; repeatable
    #[arg(long = "host-arg", value_name = "ARG", allow_hyphen_values = true)]
    host_args: Vec<String>,
    /// Keep the record, logs and caches here [default: a temporary directory, which is kept after a failure]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Debug, Clone, Copy, clap::Args)]
struct ScheduleArgs {
    /// Time for which faults are injected
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Mean time between faults of the store, and between those of the log stores or log servers
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    store_fault_interval: Duration,
    /// What happens to one of the --log-stores
    #[arg(long, value_enum, default_value_t = zone_faults::ZoneLoss::Erasure)]
    zone_loss: zone_faults::ZoneLoss,
    /// Mean time between overloads: slow links, a silent partition, or 503 for half of the requests [default: none]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    overload_interval: Option<Duration>,
    /// Time between hosts that take over and purge the disks in a copy of the bucket or in a wrong one [default: none]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    stray_host_interval: Option<Duration>,
}

#[derive(Debug, clap::Subcommand)]
enum Role {
    /// For separate machines: create the disks, record, inject store faults, and check once every `machine` has ended
    Record {
        /// Address at which machines send their records
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        /// Endpoint of an empty dev-store
        #[arg(long, value_name = "URL")]
        store_endpoint: String,
        /// The --name of every machine
        #[arg(long, value_name = "NAME", value_delimiter = ',', required = true)]
        machines: Vec<String>,
        #[command(flatten)]
        common: CommonArgs,
        #[command(flatten)]
        schedule: ScheduleArgs,
    },
    /// For separate machines: run one host with its guests and faults until SIGUSR1. All need the same WAKEDISK_TOKEN
    Machine {
        /// Name of this machine, by which other machines reach it
        #[arg(long)]
        name: String,
        /// Address at which other hosts reach this machine's host
        #[arg(long, value_name = "HOST:PORT")]
        listen: String,
        /// The --listen address of `record`
        #[arg(long, value_name = "HOST:PORT")]
        recorder: String,
        /// Endpoint of the dev-store
        #[arg(long, value_name = "URL")]
        store_endpoint: String,
        #[command(flatten)]
        common: CommonArgs,
        #[command(flatten)]
        load: LoadArgs,
    },
    /// Check the record of an earlier campaign again
    Check {
        file: PathBuf,
        /// First print every entry of the disk with this number
        #[arg(long, value_name = "NUMBER")]
        print_disk: Option<u32>,
        /// First print the requests and responses of the operator with this number
        #[arg(long, value_name = "NUMBER")]
        print_operator: Option<u32>,
    },
}

/// What the parts of a campaign have in common.
struct Campaign {
    args: CommonArgs,
    directory: PathBuf,
    store_endpoint: String,
    token: String,
    kill_notices: KillNotices,
}

impl Campaign {
    fn new(args: &CommonArgs, directory: PathBuf, store_endpoint: &str, token: String) -> Self {
        Self {
            args: args.clone(),
            directory,
            store_endpoint: store_endpoint.to_owned(),
            token,
            kill_notices: KillNotices::new(1),
        }
    }

    /// The `name` of a machine is also its access key id.
    fn build_store_access(&self, name: &str) -> StoreAccess {
        StoreAccess {
            endpoint: self.store_endpoint.clone(),
            url: format!("s3://{DEFAULT_BUCKET}/faults"),
            access_key_id: name.to_owned(),
            secret_access_key: SECRET_ACCESS_KEY.to_owned(),
        }
    }

    fn build_cluster_config(&self, name: &str) -> Result<ClusterConfig> {
        let defaults = ClusterConfig::new(std::env::current_exe()?);
        Ok(ClusterConfig {
            host_binary: self.args.host_binary.clone().unwrap_or(defaults.host_binary),
            host_name_prefix: name.to_owned(),
            token: self.token.clone(),
            log_store_count: self.args.log_stores,
            log_servers: LogServerConfig { external_urls: self.args.log_server_urls.clone(), ..defaults.log_servers },
            has_key_store: self.args.tenants,
            host_args: workload::complete_host_args(&self.args.host_args),
            // Earlier releases refuse the flag.
            host_variables: vec![("WAKEDISK_ALLOW_CLEARTEXT_TOKENS".to_owned(), "true".to_owned())],
            store: StoreConfig::External(self.build_store_access(name)),
            directory: Some(self.directory.clone()),
            ..defaults
        })
    }

    /// Other hosts reach the machine at `address_name` and the port of `listener`.
    async fn run_machine(
        &self,
        (name, address_name): (&str, &str),
        listener: TcpListener,
        recorder: &str,
        load: &LoadArgs,
        stop: CancellationToken,
    ) -> Result<()> {
        let (mut cluster, mut rollout) = (self.build_cluster_config(name)?, None);
        if let Some(previous_binary) = &self.args.previous_binary {
            ensure!(
                load.operators == 0,
                "--operators needs hosts that forward to each other, unlike --previous-binary"
            );
            let link_path = self.directory.join(format!("wakedisk-{name}"));
            let current_binary = std::mem::replace(&mut cluster.host_binary, link_path.clone());
            rollout = Some(Rollout::start(link_path, previous_binary, current_binary, self.args.rollout_duration)?);
        }
        let machine = Machine {
            cluster,
            store: self.build_store_access(name),
            advertise_url: format!("http://{address_name}:{}", listener.local_addr()?.port()),
            listener,
            disk_count: self.args.disks,
            load: LoadArgs {
                guest: GuestArgs { has_tenants: self.args.tenants, ..load.guest.clone() },
                ..load.clone()
            },
            rollout,
            seed: FxBuildHasher.hash_one((self.args.seed, name)),
            kill_notices: self.kill_notices.clone(),
        };
        RecordStream::run_with(recorder, async |stream| Box::pin(machine.run(stream, stop)).await).await
    }

    async fn create_disks(&self) -> Result<()> {
        let config = self.build_cluster_config("creator")?;
        let host_binary = self.args.previous_binary.clone().unwrap_or(config.host_binary);
        let cluster = Cluster::start(ClusterConfig { host_binary, ..config }).await?;
        let host = cluster.get_host(0);
        for name in key_faults::TENANTS.into_iter().filter(|_| self.args.tenants) {
            host.client().create_tenant(name, false).await?;
        }
        let create_disk = async |disk| {
            let tenant = key_faults::get_tenant(disk).filter(|_| self.args.tenants).map(str::to_owned);
            let request = CreateRequest { size: workload::DISK_SIZE, labels: Default::default(), tenant };
            Ok(host.client().create_disk_with(&format_disk_name(disk), &request).await?)
        };
        collect_concurrently((0..self.args.disks).map(create_disk)).await?;
        cluster.shut_down().await
    }

    /// Reads every disk on a new host with an empty cache, and runs fsck.
    async fn read_back_disks(&self, stream: Arc<RecordStream>) -> Result<()> {
        let host = SupervisedHost::start(self.build_cluster_config("reader")?, &[], false).await?;
        let args = GuestArgs {
            bulk_percent: 0,
            protocols: vec![Protocol::Nbd],
            write_through: false,
            request_deadline: None,
            has_tenants: false,
        };
        let guests = Guests::new(host.clone(), stream.clone(), args);
        let disks = stream::iter(0..self.args.disks);
        disks.for_each_concurrent(READ_BACK_CONCURRENCY, |disk| guests.read_back_disk(disk)).await;
        let request = FsckRequest { verify_data: true, all_names: true, ..FsckRequest::default() };
        let report = host.get_client().check_disks(&request, drop).await?;
        tracing::info!(?report, "fsck");
        report.problems.into_iter().for_each(|problem| stream.report_problem(format!("fsck: {problem}")));
        host.shut_down(&stream).await
    }

    /// Injects the faults that belong to no machine, until `stop`.
    async fn inject_shared_faults(
        &self,
        stream: &RecordStream,
        machine_names: &[String],
        schedule: ScheduleArgs,
        (server_faults, key_faults): (Option<&ServerFaults<'_>>, Option<&KeyFaults>),
        stop: &CancellationToken,
    ) -> Result<()> {
        let control = ControlClient::new(&self.store_endpoint);
        let (interval, seed) = (schedule.store_fault_interval, self.args.seed);
        let zone_faults = async {
            match server_faults {
                Some(faults) => faults.inject_faults(stream, interval, seed, stop).await,
                None if self.args.log_stores == 0 => Ok(()),
                None => {
                    zone_faults::inject_zone_faults(&control, stream, schedule.zone_loss, interval, seed, stop).await
                }
            }
        };
        // Earlier releases took a proxy's response for the store's, and lost flushes.
        let has_proxy = self.args.previous_binary.is_none();
        let store_faults =
            store_faults::inject_store_faults(&control, stream, machine_names, interval, seed, has_proxy, stop);
        let overloads = async {
            let Some(interval) = schedule.overload_interval else { return Ok(()) };
            overload::inject_overloads(&control, stream, interval, seed, stop).await
        };
        let stray_hosts = async {
            let Some(interval) = schedule.stray_host_interval else { return Ok(()) };
            let original = (self.build_cluster_config("stray")?, self.build_store_access("stray"));
            stray_host::run_stray_hosts(original, stream, machine_names, self.args.disks, interval, stop).await
        };
        let key_losses = async {
            let Some(faults) = key_faults else { return Ok(()) };
            stop.run_until_cancelled(faults.inject_faults(stream, interval, seed)).await;
            Ok(())
        };
        tokio::try_join!(store_faults, zone_faults, overloads, stray_hosts, key_losses)?;
        control.clear_faults().await?;
        OptionFuture::from(key_faults.map(KeyFaults::end_faults)).await;
        Ok(())
    }

    /// Records `run_machines` and any remote machines under store faults, reads everything back and checks the record.
    async fn record_and_check(
        &self,
        listener: TcpListener,
        machine_names: &[String],
        schedule: ScheduleArgs,
        server_faults: Option<&ServerFaults<'_>>,
        run_machines: impl AsyncFnOnce(&str, CancellationToken) -> Result<()>,
    ) -> Result<Report> {
        let path = self.directory.join(RECORD_FILE_NAME);
        let address = listener.local_addr()?.to_string();
        let recorder = Recorder::create(listener, &path)?;
        self.create_disks().await?;
        let connect = || KeyFaults::connect(self.build_store_access("key-faults"));
        let key_faults = OptionFuture::from(self.args.tenants.then(connect)).await.transpose()?;
        let faults = (server_faults, key_faults.as_ref());
        let stop = CancellationToken::new();
        let inject_faults = RecordStream::run_with(&address, async |stream| {
            Box::pin(self.inject_shared_faults(&stream, machine_names, schedule, faults, &stop)).await
        });
        let wait_for_end = async {
            tokio::time::sleep(schedule.duration).await;
            stop.cancel();
            Ok(())
        };
        let run_campaign =
            async { tokio::try_join!(inject_faults, wait_for_end, run_machines(&address, stop.clone())) };
        let read_back = RecordStream::run_with(&address, async |stream| Box::pin(self.read_back_disks(stream)).await);
        let result = async {
            recorder.record_during(run_campaign).await??;
            recorder.record_during(read_back).await?
        };
        let result = result.await;
        recorder.finish()?;
        result.and_then(|()| check::check_record(&path))
    }
}

fn read_token() -> Result<String> {
    read_token_variable()?.with_context(|| format!("{TOKEN_VARIABLE} is not set"))
}

async fn bind_listener(address: &str) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// Runs `action` in `directory`, or else in a temporary directory that is deleted unless `action` fails.
async fn run_in_directory(
    directory: Option<&Path>,
    action: impl AsyncFnOnce(PathBuf) -> Result<Report>,
) -> Result<Report> {
    let path = match directory {
        Some(path) => path.to_owned(),
        None => tempfile::Builder::new().prefix("wakedisk-").tempdir()?.keep(),
    };
    std::fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let report = action(path.clone()).await.with_context(|| format!("the campaign in {} failed", path.display()))?;
    if directory.is_none() {
        std::fs::remove_dir_all(path)?;
    }
    Ok(report)
}

async fn run_local_campaign(args: &FaultsArgs, directory: PathBuf) -> Result<Report> {
    let defaults = ClusterConfig::new(std::env::current_exe()?);
    let cluster = Cluster::start(ClusterConfig {
        host_count: 0,
        host_binary: args.common.host_binary.clone().unwrap_or(defaults.host_binary),
        token: if args.common.log_server_urls.is_empty() { defaults.token } else { read_token()? },
        log_store_count: args.common.log_stores,
        has_key_store: args.common.tenants,
        log_servers: LogServerConfig { count: args.log_servers, ..defaults.log_servers },
        store: StoreConfig::InMemory(args.store),
        directory: Some(directory.clone()),
        ..defaults
    });
    let cluster = cluster.await?;
    let mut campaign =
        Campaign::new(&args.common, directory, &cluster.store_access().endpoint, cluster.token().to_owned());
    let backend = Box::new(campaign.build_store_access("observer").connect()?);
    let server_faults = ServerFaults::start(cluster.log_servers(), backend, campaign.kill_notices.clone()).await?;
    campaign.args.log_server_urls.extend(server_faults.list_urls());
    let server_faults = (args.log_servers > 0).then_some(&server_faults);
    let names: Vec<String> = (0..args.hosts).map(|index| format!("m{index}")).collect();
    let run_machines = async |recorder: &str, stop: CancellationToken| {
        let machines = names.iter().map(async |name| {
            let listener = bind_listener("127.0.0.1:0").await?;
            campaign.run_machine((name, "127.0.0.1"), listener, recorder, &args.load, stop.clone()).await
        });
        try_join_all(machines).await.map(drop)
    };
    campaign
        .record_and_check(bind_listener("127.0.0.1:0").await?, &names, args.schedule, server_faults, run_machines)
        .await
}

pub async fn run(args: FaultsArgs) -> Result<Report> {
    let build_campaign = |common: &CommonArgs, store_endpoint: &str, directory: PathBuf| {
        if common.tenants {
            key_faults::write_master_key(&directory, &read_token()?)?;
        }
        anyhow::Ok(Campaign::new(common, directory, store_endpoint, read_token()?))
    };
    match &args.role {
        None => {
            let run_campaign = async |directory| Box::pin(run_local_campaign(&args, directory)).await;
            run_in_directory(args.common.dir.as_deref(), run_campaign).await
        }
        Some(Role::Record { listen, store_endpoint, machines, common, schedule }) => {
            let record = async |directory| {
                let campaign = build_campaign(common, store_endpoint, directory)?;
                campaign
                    .record_and_check(bind_listener(listen).await?, machines, *schedule, None, async |_, _| Ok(()))
                    .await
            };
            run_in_directory(common.dir.as_deref(), record).await
        }
        Some(Role::Machine { name, listen, recorder, store_endpoint, common, load }) => {
            let stop = CancellationToken::new();
            let (mut stop_signal, stop_guard) = (signal(SignalKind::user_defined1())?, stop.clone().drop_guard());
            tokio::spawn(async move {
                stop_signal.recv().await;
                drop(stop_guard);
            });
            let run_machine = async |directory| {
                let campaign = build_campaign(common, store_endpoint, directory)?;
                campaign.run_machine((name, name), bind_listener(listen).await?, recorder, load, stop).await?;
                Ok(Report::new(format!("machine {name} has finished")))
            };
            run_in_directory(common.dir.as_deref(), run_machine).await
        }
        Some(Role::Check { file, print_disk, print_operator }) => {
            if print_disk.or(*print_operator).is_some() {
                check::print_entries(file, *print_disk, *print_operator)?;
            }
            check::check_record(file)
        }
    }
}
