//! One log server of the cluster.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use wakedisk_api::TOKEN_VARIABLE;

use crate::{ClusterConfig, Process, ReservedPort};

/// Log servers, and the hosts that use them, take these in turn.
pub const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];
const MAX_LOG_SERVER_COUNT: usize = 30;

pub fn parse_log_server_count(text: &str) -> Result<usize, String> {
    let is_valid = |count: &usize| *count == 0 || (ZONES.len()..=MAX_LOG_SERVER_COUNT).contains(count);
    text.parse()
        .ok()
        .filter(is_valid)
        .ok_or_else(|| format!("expected 0, or {} to {MAX_LOG_SERVER_COUNT}", ZONES.len()))
}

#[derive(Debug, Clone)]
pub struct LogServerConfig {
    /// The number of servers that the cluster starts.
    pub count: usize,
    /// The size of each one's journal, which its first start fills with zeros.
    pub capacity_bytes: u64,
    /// Appended to each one's command line.
    pub args: Vec<String>,
    /// Holds their journals. By default, the cluster's directory.
    pub directory: Option<PathBuf>,
    /// Servers that are already running, and accept the cluster's token.
    pub external_urls: Vec<String>,
}

impl Default for LogServerConfig {
    fn default() -> Self {
        Self { count: 0, capacity_bytes: 256 << 20, args: Vec::new(), directory: None, external_urls: Vec::new() }
    }
}

/// Everything that starts a server's process, the same on each restart.
struct ServerCommand {
    name: String,
    binary: PathBuf,
    args: Vec<String>,
    token: String,
    directory: PathBuf,
}

impl ServerCommand {
    fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    fn spawn(&self) -> Result<Arc<Process>> {
        let mut command = Command::new(&self.binary);
        command.arg("log-server").arg("--data-dir").arg(self.get_data_directory());
        command.args(&self.args).env(TOKEN_VARIABLE, &self.token);
        // The directory of a development cluster may be on a tmpfs.
        command.env("WAKEDISK_ALLOW_VOLATILE_DATA_DIR", "true");
        Ok(Arc::new(Process::spawn(&self.name, command, &self.directory.join("server.log"))?))
    }
}

/// A log server whose zone, port and directory stay the same across restarts.
pub struct LogServer {
    command: ServerCommand,
    zone: &'static str,
    process: Mutex<Arc<Process>>,
    port: ReservedPort,
}

impl LogServer {
    /// Returns once the server with `index`, whose files are under `parent_directory`, accepts connections.
    pub(crate) async fn start(config: &ClusterConfig, index: usize, parent_directory: PathBuf) -> Result<Self> {
        let (name, zone) = (format!("log-server-{index}"), ZONES[index % ZONES.len()]);
        let directory = parent_directory.join(&name);
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        // The logs that an interrupted run has left in the bucket name the server by its address.
        let port_path = directory.join("port");
        let port_number = fs::read_to_string(&port_path).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
        let port = ReservedPort::reserve_number(port_number)
            .with_context(|| format!("{name} cannot listen on port {port_number}, from {}", port_path.display()))?;
        fs::write(&port_path, port.address().port().to_string())?;
        let mut args = vec![format!("--listen={}", port.address()), format!("--zone={zone}")];
        args.push(format!("--capacity={}", config.log_servers.capacity_bytes));
        args.extend(config.log_servers.args.iter().cloned());
        let (binary, token) = (config.host_binary.clone(), config.token.clone());
        let command = ServerCommand { name, binary, args, token, directory };
        let server = Self { process: Mutex::new(command.spawn()?), command, zone, port };
        server.wait_until_ready().await.map(|()| server)
    }

    async fn wait_until_ready(&self) -> Result<()> {
        self.get_process().wait_until_ready(|| self.port.is_listening()).await
    }

    pub fn name(&self) -> &str {
        &self.command.name
    }

    pub fn zone(&self) -> &'static str {
        self.zone
    }

    pub fn get_url(&self) -> String {
        format!("tcp://{}", self.port.address())
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.command.get_data_directory()
    }

    /// Returns the current process, to kill, pause or inspect it.
    pub fn get_process(&self) -> Arc<Process> {
        self.process.lock().clone()
    }

    /// Kills the process if it still runs, starts a new one and waits until it is ready.
    pub async fn restart(&self) -> Result<()> {
        self.get_process().kill();
        *self.process.lock() = self.command.spawn()?;
        self.wait_until_ready().await
    }

    /// Kills the server and deletes its journal, as the loss of its machine would.
    pub fn destroy(&self) -> Result<()> {
        self.get_process().kill();
        let directory = self.get_data_directory();
        match fs::remove_dir_all(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot delete {}", directory.display())),
        }
    }
}
