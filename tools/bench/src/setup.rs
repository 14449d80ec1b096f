//! The system under test: a new local cluster, running hosts, or the exports of any product.

use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_api::{
    Client, ClientArgs, CreateRequest, Protocol, TOKEN_VARIABLE, WakeRequest, parse_size, read_token_variable,
};
use wakedisk_dev_cluster::{Cluster, ClusterConfig, LogServerConfig, ResourceUsage, StoreAccess, StoreConfig};
use wakedisk_dev_store::{ControlClient, Settings};
use wakedisk_workload::Recorder;

use crate::aged::AgedImage;
use crate::usage::UsageSample;
use crate::{reconnect, relay};

/// The most API requests that a benchmark has in flight while it prepares or releases disks.
const API_CONCURRENCY: usize = 256;
/// A running host counts as lost once it takes this long to answer a health check.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Clone, clap::Args)]
pub struct SetupArgs {
    /// Protocol by which the benchmark reaches the disks that it creates
    #[arg(long, value_enum, default_value_t, conflicts_with = "uris")]
    pub protocol: Protocol,
    /// With --protocol file, a write is durable only after the next flush
    #[arg(long, requires = "protocol")]
    pub write_cache: bool,
    /// Endpoint of a running dev-store. New hosts use it; with --api or --uri, its requests are counted
    #[arg(long, value_name = "URL", conflicts_with = "Settings")]
    pub store_endpoint: Option<String>,
    /// Use the disks of this image from `bench age` instead of empty ones. The image is not changed
    #[arg(long, value_name = "DIR", conflicts_with = "uris")]
    pub aged: Option<PathBuf>,
    /// Create this tenant, and encrypt the disks that the benchmark creates empty with its key
    #[arg(long, value_name = "NAME", conflicts_with_all = ["uris", "aged"])]
    pub tenant: Option<String>,
    /// Number of the first aged disk to use, so that several generators can share an image
    #[arg(long, value_name = "NUMBER", default_value_t = 0, requires = "aged")]
    pub first_aged_disk: usize,
    #[command(flatten, next_help_heading = "New local cluster (the default)")]
    pub cluster: NewClusterArgs,
    #[command(flatten)]
    pub store: Settings,
    #[command(flatten, next_help_heading = "Running system")]
    pub running: RunningSystemArgs,
}

#[derive(Debug, Clone, clap::Args)]
pub struct NewClusterArgs {
    /// Number of hosts that share the disks
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub hosts: u16,
    /// Run the hosts from another build of wakedisk
    #[arg(long, value_name = "FILE")]
    pub host_binary: Option<PathBuf>,
    /// Commit flushes to this many zonal buckets, 0 or 3. Their --zonal-profile is `zonal` by default
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = wakedisk_dev_cluster::parse_log_store_count)]
    pub log_stores: usize,
    /// Start this many log servers in three zones, and commit flushes to them
    #[arg(long, value_name = "COUNT", default_value_t = 0, conflicts_with = "log_stores")]
    #[arg(value_parser = wakedisk_dev_cluster::parse_log_server_count)]
    pub log_servers: usize,
    /// Size of the journal of each of the --log-servers
    #[arg(long, value_name = "SIZE", default_value = "2G", value_parser = parse_size, requires = "log_servers")]
    pub log_server_capacity: u64,
    /// Keep the journals of the --log-servers here, on the drive under test [default: --dir]
    #[arg(long, value_name = "DIR", requires = "log_servers")]
    pub log_server_dir: Option<PathBuf>,
    /// Commit flushes to this running log server, which accepts WAKEDISK_TOKEN; repeatable
    #[arg(long = "log-server", value_name = "URL", value_delimiter = ',', conflicts_with_all = ["log_stores", "log_servers"])]
    pub log_server_urls: Vec<String>,
    /// Extra argument for every host, such as --host-arg=--cache-size=1G; repeatable
    #[arg(long = "host-arg", value_name = "ARG", allow_hyphen_values = true)]
    pub host_args: Vec<String>,
    /// Keep the logs and caches here [default: a temporary directory]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

#[derive(Debug, Clone, clap::Args)]
#[group(conflicts_with_all = ["NewClusterArgs", "Settings"])]
pub struct RunningSystemArgs {
    /// API URL of a host, with its token in WAKEDISK_TOKEN; repeatable
    #[arg(long = "api", value_name = "URL", value_delimiter = ',')]
    pub api_urls: Vec<String>,
    /// API URL of a host that receives forks, cold starts, and the disks of a failed host; repeatable
    #[arg(long = "standby-api", value_name = "URL", value_delimiter = ',', requires = "api_urls")]
    pub standby_urls: Vec<String>,
    /// Pass --on to the wakes that go to --standby-api
    #[arg(long, value_name = "HOST|auto", requires = "standby_urls")]
    pub standby_on: Option<String>,
    /// API URL of the host that reads the data back [default: a --standby-api, or else the next --api]
    #[arg(long = "reader-api", value_name = "URL", requires = "api_urls")]
    pub reader_url: Option<String>,
    /// Guests on this machine reconnect for up to 60 s when their host restarts
    #[arg(long, requires = "api_urls", conflicts_with = "protocol")]
    pub reconnect: bool,
    /// Port of `bench relay` on the other machines, through which their hosts' disks are reached
    #[arg(long, value_name = "PORT", requires = "api_urls", conflicts_with = "protocol")]
    pub relay_port: Option<u16>,
    /// NBD or vhost-user-blk URI, or absolute file path, of a disk of any product, whose content is OVERWRITTEN; repeat it for each disk
    #[arg(long = "uri", value_name = "URI", conflicts_with = "api_urls")]
    pub uris: Vec<String>,
    /// Process whose CPU time and memory count as a host's; repeatable
    #[arg(long = "host-pid", value_name = "PID", value_delimiter = ',')]
    pub host_pids: Vec<u32>,
}

/// A disk that is ready for I/O.
#[derive(Debug, Clone)]
pub struct AwakeDisk {
    /// The URI itself for `--uri`.
    pub name: String,
    pub host_index: usize,
    /// Zero for `--uri`.
    pub epoch: u64,
    pub uri: String,
}

impl AwakeDisk {
    /// Describes an export that no wakedisk API manages.
    pub fn from_uri(uri: &str) -> Self {
        Self { name: uri.to_owned(), host_index: 0, epoch: 0, uri: uri.to_owned() }
    }
}

pub struct Setup {
    args: SetupArgs,
    cluster: Option<Cluster>,
    /// Those of `--api`, then those of `--standby-api`, then that of `--reader-api`.
    api_clients: Vec<Client>,
    store_control: Option<ControlClient>,
    run_id: u32,
    next_disk_number: AtomicUsize,
    aged_image: Option<AgedImage>,
    next_aged_index: AtomicUsize,
}

/// Awaits `futures` with bounded concurrency, and returns their outputs in order or the first error.
pub async fn collect_concurrently<T>(futures: impl IntoIterator<Item: Future<Output = Result<T>>>) -> Result<Vec<T>> {
    stream::iter(futures).buffered(API_CONCURRENCY).try_collect().await
}

impl NewClusterArgs {
    fn build_log_server_config(&self) -> LogServerConfig {
        LogServerConfig {
            count: self.log_servers,
            capacity_bytes: self.log_server_capacity,
            directory: self.log_server_dir.clone(),
            external_urls: self.log_server_urls.clone(),
            ..LogServerConfig::default()
        }
    }

    /// Returns the token of running log servers, which the new hosts must share.
    fn read_log_server_token(&self) -> Result<Option<String>> {
        if self.log_server_urls.is_empty() {
            return Ok(None);
        }
        read_token_variable()?
            .with_context(|| format!("--log-server needs the servers' token in {TOKEN_VARIABLE}"))
            .map(Some)
    }
}

impl SetupArgs {
    pub(crate) fn load_aged_image(&self) -> Result<Option<AgedImage>> {
        self.aged.as_deref().map(AgedImage::load).transpose()
    }

    /// Describes a new cluster, for a report's title.
    pub fn describe_cluster(&self) -> String {
        let mut text = format!("hosts {}, store latency {}", self.cluster.hosts, self.store.latency);
        text.extend((self.cluster.log_stores > 0).then(|| format!(", {} zonal log stores", self.cluster.log_stores)));
        let server_count = self.cluster.log_servers + self.cluster.log_server_urls.len();
        text.extend((server_count > 0).then(|| format!(", {server_count} log servers")));
        text.extend(self.store.zonal_latency.map(|latency| format!(", zonal latency {latency}")));
        text.extend(self.store.link_rate.map(|rate| format!(", link {rate}")));
        text
    }

    /// Returns `disks`, or by default one disk for each `--uri` beyond `reserved_uri_count`, or 100.
    pub fn resolve_disk_count(&self, disks: Option<u32>, reserved_uri_count: usize) -> usize {
        match (disks, self.running.uris.len()) {
            (Some(count), _) => count as usize,
            (None, 0) => 100,
            (None, uri_count) => uri_count.saturating_sub(reserved_uri_count).max(1),
        }
    }

    /// Fails if there are running hosts, unless one of them is to fail and others can take over.
    pub fn validate_failover(&self) -> Result<()> {
        let RunningSystemArgs { api_urls, standby_urls, .. } = &self.running;
        ensure!(
            api_urls.is_empty() || (api_urls.len() == 1 && !standby_urls.is_empty()),
            "a failure of running hosts needs one --api, the host that fails, and a --standby-api"
        );
        Ok(())
    }
}

impl Setup {
    pub async fn start(args: &SetupArgs) -> Result<Self> {
        let (running, aged_image) = (&args.running, args.load_aged_image()?);
        let cluster = if running.api_urls.is_empty() && running.uris.is_empty() {
            ensure!(running.host_pids.is_empty(), "--host-pid requires --api or --uri");
            let running_store = args.store_endpoint.clone().map(StoreAccess::for_dev_store);
            let new_store = match &args.aged {
                Some(directory) => StoreConfig::Overlay(args.store, directory.clone()),
                None => StoreConfig::InMemory(args.store),
            };
            let defaults = ClusterConfig::new(std::env::current_exe()?);
            let config = ClusterConfig {
                host_binary: args.cluster.host_binary.clone().unwrap_or(defaults.host_binary),
                host_count: args.cluster.hosts.into(),
                log_store_count: args.cluster.log_stores,
                log_servers: args.cluster.build_log_server_config(),
                token: args.cluster.read_log_server_token()?.unwrap_or(defaults.token),
                has_key_store: args.tenant.is_some(),
                host_args: args.cluster.host_args.clone(),
                // Other hosts may use a running store.
                host_name_prefix: match running_store {
                    Some(_) => format!("bench{:08x}", rand::random::<u32>()),
                    None => defaults.host_name_prefix,
                },
                store: running_store.map_or(new_store, StoreConfig::External),
                directory: args.cluster.dir.clone(),
                ..defaults
            };
            Some(Cluster::start(config).await?)
        } else {
            None
        };
        let create_client = |url: &String| ClientArgs { api: Some(url.clone()), ..Default::default() }.create_client();
        let cluster_control = cluster.as_ref().and_then(Cluster::get_store_control);
        Ok(Self {
            args: args.clone(),
            api_clients: running
                .api_urls
                .iter()
                .chain(&running.standby_urls)
                .chain(&running.reader_url)
                .map(create_client)
                .collect::<Result<_, _>>()?,
            store_control: cluster_control.or(args.store_endpoint.as_deref().map(ControlClient::new)),
            cluster,
            run_id: rand::random(),
            next_disk_number: AtomicUsize::new(0),
            aged_image,
            next_aged_index: AtomicUsize::new(args.first_aged_disk),
        })
    }

    /// Describes the system, for a report's title.
    pub fn describe(&self) -> String {
        let protocol =
            format!("{}{}", self.args.protocol, if self.args.write_cache { " with a write cache" } else { "" });
        let mut text = match &self.cluster {
            Some(_) => format!("{protocol}, {}", self.args.describe_cluster()),
            None if self.api_clients.is_empty() => "given URIs".to_owned(),
            None => format!("{protocol}, running hosts"),
        };
        text.extend(self.args.tenant.as_ref().map(|_| ", encrypted"));
        text.extend(self.aged_image.map(|image| format!(", {}", image.describe())));
        text
    }

    /// Returns a recorder that knows the content of the aged disks.
    pub fn create_recorder(&self) -> Result<Recorder> {
        let recorder = Recorder::new()?;
        if let Some(image) = self.aged_image {
            image.register_disks(&recorder);
        }
        Ok(recorder)
    }

    /// Fails unless the benchmark started its own cluster.
    pub fn get_cluster(&self) -> Result<&Cluster> {
        self.cluster.as_ref().context("this benchmark controls its hosts' processes, so it cannot use --api or --uri")
    }

    pub fn get_store_control(&self) -> Result<&ControlClient> {
        self.store_control.as_ref().context("this benchmark requires --store-endpoint")
    }

    /// The number of hosts at the start, without standby hosts; zero for `--uri`.
    pub fn get_host_count(&self) -> usize {
        if self.cluster.is_some() { self.args.cluster.hosts.into() } else { self.args.running.api_urls.len() }
    }

    pub fn has_standby_hosts(&self) -> bool {
        !self.args.running.standby_urls.is_empty()
    }

    /// Returns the index of the standby host that receives the disk with `disk_index`, if there are standby hosts.
    pub fn choose_standby_host(&self, disk_index: usize) -> Option<usize> {
        Some(self.get_host_count() + disk_index.checked_rem(self.args.running.standby_urls.len())?)
    }

    pub fn get_reader_host(&self) -> Option<usize> {
        self.args.running.reader_url.as_ref().map(|_| self.api_clients.len() - 1)
    }

    /// Returns once someone has stopped the only `--api` host or its machine, with the time of its last answer.
    pub async fn wait_for_host_failure(&self) -> Result<Instant> {
        let client = self.get_client(0)?.with_timeout(HEALTH_TIMEOUT);
        client.check_health().await.context("the --api host failed before the benchmark was ready")?;
        crate::print_progress(format_args!("waiting for the failure of {}", client.api_url()));
        loop {
            let answer_time = Instant::now();
            tokio::time::sleep(HEALTH_INTERVAL).await;
            if let Err(error) = client.check_health().await {
                tracing::info!("{} failed: {error}", client.api_url());
                return Ok(answer_time);
            }
        }
    }

    /// Stops the hosts of a new cluster gracefully, so that they leave no log in a store that outlives them.
    pub async fn shut_down(self) -> Result<()> {
        match self.cluster {
            Some(cluster) => cluster.shut_down().await,
            None => Ok(()),
        }
    }

    /// Kills the hosts of a new cluster.
    pub fn kill_hosts(&self) {
        self.cluster.iter().flat_map(Cluster::get_hosts).for_each(|host| host.kill());
    }

    /// `host_index` may be that of a host that was added to the cluster later.
    pub fn get_client(&self, host_index: usize) -> Result<Client> {
        match &self.cluster {
            Some(cluster) => Ok(cluster.get_host(host_index).client().clone()),
            None => {
                self.api_clients.get(host_index).cloned().context("this benchmark needs hosts, so it cannot use --uri")
            }
        }
    }

    pub fn generate_disk_names(&self, count: usize) -> Vec<String> {
        let first_number = self.next_disk_number.fetch_add(count, Ordering::Relaxed);
        (first_number..first_number + count).map(|number| format!("bench-{:08x}-{number}", self.run_id)).collect()
    }

    /// Returns the names of `count` unused sleeping disks: new ones of `size`, or those of `--aged`.
    pub async fn create_disks(&self, count: usize, size: u64) -> Result<Vec<String>> {
        match self.aged_image {
            Some(image) => image.get_disk_names(self.next_aged_index.fetch_add(count, Ordering::Relaxed), count),
            None => self.create_empty_disks(count, size).await,
        }
    }

    async fn create_empty_disks(&self, count: usize, size: u64) -> Result<Vec<String>> {
        if let Some(tenant) = &self.args.tenant {
            self.get_client(0)?.create_tenant(tenant, false).await?;
        }
        let request = &CreateRequest { size, labels: Default::default(), tenant: self.args.tenant.clone() };
        collect_concurrently(self.generate_disk_names(count).into_iter().enumerate().map(async |(index, name)| {
            self.get_client(index % self.get_host_count().max(1))?.create_disk_with(&name, request).await?;
            Ok(name)
        }))
        .await
    }

    pub fn build_wake_request(&self) -> WakeRequest {
        WakeRequest { protocol: self.args.protocol, write_cache: self.args.write_cache, ..Default::default() }
    }

    pub async fn wake_disk(&self, name: &str, host_index: usize, force: bool) -> Result<AwakeDisk> {
        let running = &self.args.running;
        let is_standby = host_index >= self.get_host_count() && Some(host_index) != self.get_reader_host();
        let on = running.standby_on.clone().filter(|_| is_standby);
        let request = WakeRequest { force, on, ..self.build_wake_request() };
        let client = self.get_client(host_index)?;
        let mut attachment = client.wake_disk(name, &request).await;
        // The benchmark has killed the holder. Release 0.5.0 needs no such flag, and refuses it.
        if attachment.as_ref().is_err_and(|error| error.kind == wakedisk_api::ErrorKind::UnflushedWrites) {
            attachment = client.wake_disk(name, &WakeRequest { discard_unflushed: true, ..request }).await;
        }
        let attachment = attachment.with_context(|| format!("cannot wake {name} on host {host_index}"))?;
        tracing::debug!(disk = name, host = attachment.host, "woke a disk");
        let uri = match running.relay_port {
            Some(port) if !attachment.socket_path.exists() => relay::format_uri(&attachment, port)?,
            _ if running.reconnect => format!("{}{}", reconnect::URI_PREFIX, attachment.uri),
            _ => attachment.uri,
        };
        Ok(AwakeDisk { name: name.to_owned(), host_index, epoch: attachment.epoch, uri })
    }

    /// Creates `count` disks and wakes them evenly over the hosts. For `--uri`, returns the next `count` URIs.
    pub async fn open_disks(&self, count: usize, size: u64) -> Result<Vec<AwakeDisk>> {
        let uris = &self.args.running.uris;
        if !uris.is_empty() {
            let end = self.next_disk_number.fetch_add(count, Ordering::Relaxed) + count;
            ensure!(end <= uris.len(), "the benchmark needs {end} disks, but has {} --uri values", uris.len());
            return Ok(uris[end - count..end].iter().map(|uri| AwakeDisk::from_uri(uri)).collect());
        }
        let names = self.create_disks(count, size).await?;
        let host_count = self.get_host_count();
        collect_concurrently(
            names.iter().enumerate().map(|(index, name)| self.wake_disk(name, index % host_count, false)),
        )
        .await
    }

    /// Like `open_disks` for one disk, which is empty even with `--aged`.
    pub async fn open_empty_disk(&self, size: u64) -> Result<AwakeDisk> {
        match self.aged_image {
            Some(_) => self.wake_disk(&self.create_empty_disks(1, size).await?[0], 0, false).await,
            None => Ok(self.open_disks(1, size).await?.remove(0)),
        }
    }

    /// Reopens `disks`, whose clients must have disconnected, as far from their hosts as the system allows.
    ///
    /// In a new cluster, their hosts are destroyed and new ones take over by force. With `--api`, each disk sleeps
    /// and wakes on the reader, a standby host, or else the next host. With `--uri`, the disks stay where they are.
    pub async fn move_disks(&self, disks: &[AwakeDisk]) -> Result<Vec<AwakeDisk>> {
        let host_count = self.get_host_count();
        if let Some(cluster) = &self.cluster {
            let first_index = cluster.get_hosts().len();
            disks.iter().try_for_each(|disk| cluster.get_host(disk.host_index).destroy())?;
            cluster.add_hosts(host_count).await?;
            let wake_disk = async |disk: &AwakeDisk| {
                self.wake_disk(&disk.name, first_index + disk.host_index % host_count, true).await
            };
            return collect_concurrently(disks.iter().map(wake_disk)).await;
        }
        if host_count == 0 {
            return Ok(disks.to_vec());
        }
        self.sleep_disks(disks).await?;
        collect_concurrently(disks.iter().enumerate().map(|(index, disk)| {
            let host_index = self
                .get_reader_host()
                .or(self.choose_standby_host(index))
                .unwrap_or((disk.host_index + 1) % host_count);
            self.wake_disk(&disk.name, host_index, false)
        }))
        .await
    }

    pub async fn sleep_disks(&self, disks: &[AwakeDisk]) -> Result<()> {
        let sleep_disk = async |disk: &AwakeDisk| Ok(self.get_client(disk.host_index)?.sleep_disk(&disk.name).await?);
        collect_concurrently(disks.iter().map(sleep_disk)).await.map(drop)
    }

    /// Puts `disks` to sleep if their hosts outlive the benchmark.
    pub async fn release_disks(&self, disks: &[AwakeDisk]) -> Result<()> {
        if self.api_clients.is_empty() { Ok(()) } else { self.sleep_disks(disks).await }
    }

    /// Reads the store's counters and the usage of every running host and log server.
    pub async fn take_sample(&self) -> Result<UsageSample> {
        let mut hosts = Vec::new();
        for host in self.cluster.iter().flat_map(Cluster::get_hosts) {
            let process = host.get_process();
            hosts.extend(process.get_usage().map(|usage| (process.pid(), usage)));
        }
        for &pid in &self.args.running.host_pids {
            hosts.push((pid, ResourceUsage::read(pid).with_context(|| format!("cannot read --host-pid {pid}"))?));
        }
        let processes = self.cluster.iter().flat_map(Cluster::log_servers).map(|server| server.get_process());
        let log_servers = processes.filter_map(|process| Some((process.pid(), process.get_usage()?))).collect();
        let generator = ResourceUsage::read(std::process::id())?;
        let time = Instant::now();
        let counters = match &self.store_control {
            Some(control) => Some(control.get_counters().await?),
            None => None,
        };
        Ok(UsageSample { time, counters, hosts: hosts.into_iter().collect(), log_servers, generator })
    }
}
