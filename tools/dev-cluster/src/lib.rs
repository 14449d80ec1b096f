//! A local cluster for development, tests and benchmarks: an object store, hosts and log servers, each its own process.

mod host;
mod key_store;
mod log_server;
mod log_stores;
mod minio;
mod port;
mod process;
mod releases;
mod store;

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tempfile::TempDir;
use wakedisk_dev_store::{ControlClient, Settings};

pub use crate::host::Host;
pub use crate::key_store::{KEY_STORE_BUCKET, MASTER_KEY_FILE_NAME};
pub use crate::log_server::{LogServer, LogServerConfig, ZONES, parse_log_server_count};
pub use crate::log_stores::{LOG_STORE_BUCKETS, parse_log_store_count};
pub use crate::minio::Minio;
pub use crate::port::ReservedPort;
pub use crate::process::{Process, ResourceUsage};
pub use crate::releases::build_release;
use crate::store::Store;
pub use crate::store::{StoreAccess, StoreConfig};

#[derive(Debug, Clone)]
pub struct ClusterConfig {
    /// The `wakedisk` binary that runs `dev-store`.
    pub store_binary: PathBuf,
    /// The `wakedisk` binary that runs the hosts and the log servers.
    pub host_binary: PathBuf,
    pub host_count: usize,
    /// A host is named `PREFIX-INDEX`.
    pub host_name_prefix: String,
    /// Each host listens on this port plus its index. By default, on a free port.
    pub first_host_port: Option<u16>,
    /// The bearer token of every host's API.
    pub token: String,
    /// Appended to every host's command line.
    pub host_args: Vec<String>,
    /// The names and values of further environment variables of every host.
    pub host_variables: Vec<(String, String)>,
    pub store: StoreConfig,
    /// The hosts use this many of [`LOG_STORE_BUCKETS`]. An external store must have them.
    pub log_store_count: usize,
    pub log_servers: LogServerConfig,
    /// The hosts use [`KEY_STORE_BUCKET`], and a master key in `directory`. An external store must have that bucket.
    pub has_key_store: bool,
    /// Holds logs, caches and sockets, and is kept. By default, a temporary directory that is deleted.
    pub directory: Option<PathBuf>,
}

impl ClusterConfig {
    /// One host on the standard store, in memory.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        let binary = binary.into();
        Self {
            store_binary: binary.clone(),
            host_binary: binary,
            host_count: 1,
            host_name_prefix: "host".to_owned(),
            first_host_port: None,
            token: format!("{:032x}", rand::random::<u128>()),
            host_args: Vec::new(),
            host_variables: Vec::new(),
            store: StoreConfig::InMemory(Settings::default()),
            log_store_count: 0,
            log_servers: LogServerConfig::default(),
            has_key_store: false,
            directory: None,
        }
    }

    /// Returns 0 if the host may listen on any free port.
    fn get_host_port(&self, host_index: usize) -> Result<u16> {
        let port_number = self.first_host_port.map_or(0, |first_port| usize::from(first_port) + host_index);
        u16::try_from(port_number)
            .ok()
            .with_context(|| format!("host {host_index} needs port {port_number}, above 65535"))
    }
}

/// Dropping a cluster kills its processes.
pub struct Cluster {
    config: ClusterConfig,
    directory: PathBuf,
    hosts: Mutex<Vec<Arc<Host>>>,
    log_servers: Vec<LogServer>,
    store: Store,
    /// Declared last, so that it is deleted after the processes have exited.
    _temporary_directory: Option<TempDir>,
}

impl Cluster {
    /// Returns once the store and all hosts accept requests.
    pub async fn start(config: ClusterConfig) -> Result<Self> {
        let (directory, temporary_directory) = match &config.directory {
            Some(directory) => {
                fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
                (std::path::absolute(directory)?, None)
            }
            None => {
                let directory = tempfile::Builder::new().prefix("wakedisk-").tempdir()?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let server_directory = config.log_servers.directory.as_ref().unwrap_or(&directory);
        let start_server = |index| LogServer::start(&config, index, server_directory.clone());
        let cluster = Self {
            log_servers: try_join_all((0..config.log_servers.count).map(start_server)).await?,
            store: Store::start(&config, &directory).await?,
            config,
            directory,
            hosts: Mutex::default(),
            _temporary_directory: temporary_directory,
        };
        if cluster.config.has_key_store {
            cluster.create_master_key()?;
        }
        cluster.add_hosts(cluster.config.host_count).await?;
        Ok(cluster)
    }

    /// Starts a cluster like `config` that backs this one up with its token. Its files are in this one's directory, and
    /// its ports follow this one's.
    pub async fn start_backup_target(&self, mut config: ClusterConfig) -> Result<Self> {
        let token_path = self.directory.join("backup-token");
        let mut token_file =
            fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(&token_path)?;
        token_file.write_all(self.token().as_bytes())?;
        let hosts = self.get_hosts();
        config.host_args.push(format!("--backup-token-file={}", token_path.display()));
        config.host_args.extend(hosts.iter().map(|host| format!("--backup-source={}", host.client().api_url())));
        config.first_host_port = config.first_host_port.map(|_| self.config.get_host_port(hosts.len())).transpose()?;
        let (host_name_prefix, directory) = ("backup".to_owned(), Some(self.directory.join("backup")));
        Self::start(ClusterConfig { host_name_prefix, directory, log_servers: LogServerConfig::default(), ..config })
            .await
    }

    /// Starts `count` more hosts, with the next indexes.
    pub async fn add_hosts(&self, count: usize) -> Result<Vec<Arc<Host>>> {
        try_join_all((0..count).map(|_| self.add_host(&[]))).await
    }

    /// Starts one more host, with `extra_args` after the cluster's `host_args`.
    pub async fn add_host(&self, extra_args: &[&str]) -> Result<Arc<Host>> {
        let host = {
            let mut hosts = self.hosts.lock();
            let host = Arc::new(Host::spawn(self, hosts.len(), extra_args)?);
            hosts.push(host.clone());
            host
        };
        host.wait_until_ready().await?;
        Ok(host)
    }

    /// Panics if no host has `index`.
    pub fn get_host(&self, index: usize) -> Arc<Host> {
        self.hosts.lock()[index].clone()
    }

    /// Returns all hosts, including those that have exited.
    pub fn get_hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().clone()
    }

    /// Returns those that the cluster has started, including any that have exited.
    pub fn log_servers(&self) -> &[LogServer] {
        &self.log_servers
    }

    /// Returns the URLs that the hosts get.
    pub fn list_log_server_urls(&self) -> Vec<String> {
        self.log_servers.iter().map(LogServer::get_url).chain(self.config.log_servers.external_urls.clone()).collect()
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The bearer token of every host's API.
    pub fn token(&self) -> &str {
        &self.config.token
    }

    /// The store's address, with credentials that no host uses.
    pub fn store_access(&self) -> &StoreAccess {
        &self.store.access
    }

    /// Controls faults and reads counters. `None` for an external store.
    pub fn get_store_control(&self) -> Option<ControlClient> {
        self.store_process().map(|_| ControlClient::new(&self.store.access.endpoint))
    }

    /// `None` for an external store.
    pub fn store_process(&self) -> Option<&Process> {
        self.store.server.as_ref().map(|(process, _)| process)
    }

    /// Sends SIGTERM to every running host and waits for it, then kills the log servers and the store.
    pub async fn shut_down(self) -> Result<()> {
        let hosts = self.get_hosts();
        let running_hosts = hosts.iter().filter(|host| host.get_process().get_exit_status().is_none());
        let results = join_all(running_hosts.map(async |host| {
            let status = host.terminate().await?;
            ensure!(status.success(), "{} failed ({status}):\n{}", host.name(), host.get_process().read_log_tail());
            Ok(())
        }));
        results.await.into_iter().collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for host in self.hosts.get_mut() {
            host.power_off();
            if std::thread::panicking() {
                eprintln!("--- end of the log of {} ---\n{}", host.name(), host.get_process().read_log_tail());
            }
        }
    }
}
