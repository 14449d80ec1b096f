//! One host of the cluster.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::mount::UnmountFlags;
use wakedisk_api::{Client, TOKEN_VARIABLE};

use crate::{Cluster, LOG_STORE_BUCKETS, Process, ReservedPort, StoreAccess, ZONES};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(120);

/// Everything that starts a host's process, the same on each restart.
struct HostCommand {
    name: String,
    binary: PathBuf,
    args: Vec<OsString>,
    variables: Vec<(String, String)>,
    store: StoreAccess,
    directory: PathBuf,
}

impl HostCommand {
    fn spawn(&self, extra_args: &[&str]) -> Result<Arc<Process>> {
        let mut command = Command::new(&self.binary);
        // A flag of `extra_args`, written as `--NAME=VALUE`, replaces the same one of `args`.
        let is_replaced =
            |flag: &OsString| extra_args.iter().any(|arg| arg.split_once('=').is_some_and(|(name, _)| flag == name));
        let args = self
            .args
            .iter()
            .enumerate()
            .filter(|&(index, arg)| !is_replaced(arg) && !is_replaced(&self.args[index.saturating_sub(1)]));
        command.args(args.map(|(_, arg)| arg)).args(extra_args).envs(self.variables.clone());
        self.store.configure_command(&mut command);
        Ok(Arc::new(Process::spawn(&self.name, command, &self.directory.join("host.log"))?))
    }
}

/// A host whose name, port and directories stay the same across restarts.
pub struct Host {
    command: HostCommand,
    client: Client,
    process: Mutex<Arc<Process>>,
    _port: ReservedPort,
}

impl Host {
    pub(crate) fn spawn(cluster: &Cluster, index: usize, extra_args: &[&str]) -> Result<Self> {
        let name = format!("{}-{index}", cluster.config.host_name_prefix);
        let directory = cluster.directory.join(&name);
        fs::create_dir_all(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let port_number = cluster.config.get_host_port(index)?;
        let port = ReservedPort::reserve_number(port_number)
            .with_context(|| format!("{name} cannot listen on port {port_number}"))?;
        let store = cluster.store.get_client_access(&name);
        let address = port.address().to_string();
        let mut args =
            Vec::from(["host", "--name", &name, "--store", &store.url, "--listen", &address].map(OsString::from));
        args.extend(["--cache-dir".into(), directory.join("cache").into()]);
        args.extend(["--socket-dir".into(), directory.join("sockets").into()]);
        let log_stores = LOG_STORE_BUCKETS.iter().take(cluster.config.log_store_count);
        args.extend(log_stores.map(|bucket| format!("--log-store=s3://{bucket}").into()));
        args.extend(cluster.list_log_server_urls().iter().map(|url| format!("--log-server={url}").into()));
        args.extend(cluster.config.host_args.iter().map(OsString::from).chain(extra_args.iter().map(OsString::from)));
        let binary = cluster.config.host_binary.clone();
        let mut variables = [cluster.list_key_store_variables(), cluster.config.host_variables.clone()].concat();
        variables.push((TOKEN_VARIABLE.to_owned(), cluster.token().to_owned()));
        if !cluster.log_servers.is_empty() {
            // Unlike a flag, a variable yields to `host_args`.
            variables.push(("WAKEDISK_ZONE".to_owned(), ZONES[index % ZONES.len()].to_owned()));
        }
        let command = HostCommand { name, binary, args, variables, store, directory };
        let client = Client::new(&port.get_url(), cluster.token())?;
        Ok(Self { process: Mutex::new(command.spawn(&[])?), command, client, _port: port })
    }

    pub(crate) async fn wait_until_ready(&self) -> Result<()> {
        self.get_process().wait_until_ready(|| async { self.client.check_health().await.is_ok() }).await
    }

    pub fn name(&self) -> &str {
        &self.command.name
    }

    /// Identifies the host in the faults and counters of `dev-store`.
    pub fn access_key_id(&self) -> &str {
        &self.command.store.access_key_id
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn get_socket_directory(&self) -> PathBuf {
        self.command.directory.join("sockets")
    }

    pub fn get_cache_directory(&self) -> PathBuf {
        self.command.directory.join("cache")
    }

    /// Returns the current process, for its pid, usage, exit status and log.
    pub fn get_process(&self) -> Arc<Process> {
        self.process.lock().clone()
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) {
        self.get_process().kill();
    }

    /// Fails the requests to the host's files, which would wait for its next process, and lets its directory be deleted.
    pub(crate) fn unmount_files(&self) {
        for entry in fs::read_dir(self.get_socket_directory().join("files")).into_iter().flatten().flatten() {
            // A failure means that the service has removed the file.
            let _ = rustix::mount::unmount(entry.path(), UnmountFlags::FORCE | UnmountFlags::DETACH);
        }
    }

    /// Lists the write journals, and the saved headers that stand for some after a graceful stop.
    pub fn list_journals(&self) -> Vec<PathBuf> {
        let directories = [self.get_socket_directory().join("journals"), self.get_socket_directory()];
        let paths = directories.iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path());
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "journal" || extension == "resume"))
            .collect()
    }

    /// Kills the host and deletes its write journals, as a reboot of its machine would.
    pub fn power_off(&self) {
        self.kill();
        self.unmount_files();
        // A failure means that the directory is not in `/dev/shm`, or that the file is gone.
        let _ = fs::read_link(self.get_socket_directory().join("journals")).and_then(fs::remove_dir_all);
        self.list_journals().into_iter().for_each(|path| drop(fs::remove_file(path)));
    }

    /// Also deletes its cache, as the loss of its machine would.
    pub fn destroy(&self) -> Result<()> {
        self.power_off();
        self.wipe_cache()
    }

    /// Sends SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        self.get_process().pause()
    }

    /// Sends SIGCONT.
    pub fn resume(&self) -> Result<()> {
        self.get_process().resume()
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn terminate(&self) -> Result<ExitStatus> {
        self.get_process().terminate(SHUTDOWN_TIMEOUT).await
    }

    /// Kills the process if it still runs, starts a new one and waits until it is ready.
    pub async fn restart(&self) -> Result<()> {
        self.kill();
        *self.process.lock() = self.command.spawn(&[])?;
        self.wait_until_ready().await
    }

    /// Starts a process with `--replace`, to which the running one hands its guests. Returns it at once.
    pub fn spawn_successor(&self, extra_args: &[&str]) -> Result<Arc<Process>> {
        self.command.spawn(&[&["--replace"], extra_args].concat())
    }

    /// Waits until the running process has exited, and makes `successor` this host's process.
    pub async fn switch_to(&self, successor: Arc<Process>) -> Result<ExitStatus> {
        let status = self.get_process().wait_for_exit(SHUTDOWN_TIMEOUT).await?;
        *self.process.lock() = successor;
        self.wait_until_ready().await.map(|()| status)
    }

    /// Replaces the process while its guests stay connected.
    pub async fn upgrade(&self) -> Result<()> {
        let status = self.switch_to(self.spawn_successor(&[])?).await?;
        anyhow::ensure!(status.success(), "the previous process of {} ended with {status}", self.name());
        Ok(())
    }

    /// Opens the cache's non-empty files for reading and writing, so that a caller can damage them.
    pub fn open_cache_files(&self) -> Vec<fs::File> {
        let entries = fs::read_dir(self.get_cache_directory()).into_iter().flatten().flatten();
        let files = entries.filter_map(|entry| fs::File::options().read(true).write(true).open(entry.path()).ok());
        files.filter(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0)).collect()
    }

    /// Deletes the cache directory, whether or not the host runs.
    pub fn wipe_cache(&self) -> Result<()> {
        let directory = self.get_cache_directory();
        loop {
            match fs::remove_dir_all(&directory) {
                // A running host created a file during the deletion.
                Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                result => return result.with_context(|| format!("cannot delete {}", directory.display())),
            }
        }
    }
}
