//! The command `wakedisk mount-service`, and how the daemon reaches it.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};
use wakedisk_engine::AttachmentId;
use wakedisk_export::SocketFile;
use wakedisk_fuse::{MountClient, MountService, has_mount_point};

use crate::export::socket_directory::{MOUNT_EXTENSION, SocketDirectory};
use crate::signals::TerminationSignals;

/// How long the requests to a file wait for the next daemon before they fail.
const RESTART_TIMEOUT: Duration = Duration::from_secs(600);
const SOCKET_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Is set for a service that the daemon has started. A supervisor's socket has an owner that the service could not restore.
const SOCKET_OWNER_VARIABLE: &str = "WAKEDISK_MOUNT_SERVICE_OWNS_SOCKET";

#[derive(clap::Args)]
pub struct MountServiceArgs {
    /// Directory of the files. No less privileged user may write to it
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

/// Serves the listening socket on standard input until the service is idle, another has its path, or a termination signal arrives.
pub async fn run_mount_service(args: MountServiceArgs) -> anyhow::Result<()> {
    let mut signals = TerminationSignals::register_for_daemon()?;
    // A reload by name reaches this process too, and so does the exit of the daemon while this process is stopped.
    drop(signal(SignalKind::hangup())?);
    let listener = std::os::unix::net::UnixListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let address = listener.local_addr().context("standard input must be a listening Unix socket")?;
    listener.set_nonblocking(true)?;
    let (mut listener, service) =
        (UnixListener::from_std(listener)?, MountService::new(std::path::absolute(args.directory)?));
    // SAFETY: a process runs one service.
    unsafe { service.restore_files(RESTART_TIMEOUT) };
    loop {
        listener = tokio::select! {
            () = service.serve_clients(&listener) => return Ok(()),
            _ = signals.receive() => break,
            replacement = monitor_socket(address.as_pathname()) => match replacement {
                Some(replacement) => replacement,
                None => break,
            },
        };
    }
    drop(listener);
    rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
    service.release_files(address.as_pathname()).await;
    Ok(())
}

/// Returns a new listener after the deletion of the service's own socket at `path`, or `None` once another service has that path.
async fn monitor_socket(path: Option<&Path>) -> Option<UnixListener> {
    let Some(path) = path else { return std::future::pending().await };
    // The listener keeps its inode allocated, so no other socket gets that number.
    let read_file_id = || fs::metadata(path).map(|metadata| (metadata.dev(), metadata.ino()));
    let own_id = read_file_id().ok();
    loop {
        tokio::time::sleep(SOCKET_CHECK_INTERVAL).await;
        match read_file_id() {
            Ok(id) if Some(id) != own_id && UnixStream::connect(path).await.is_ok() => return None,
            Ok(id) if Some(id) == own_id => {}
            _ if std::env::var_os(SOCKET_OWNER_VARIABLE).is_some() => {
                if let Ok((file, listener)) = SocketFile::bind(path)
                    && let Ok(listener) = UnixListener::from_std(listener)
                {
                    file.keep();
                    return Some(listener);
                }
            }
            _ => {}
        }
    }
}

/// The mount services of a daemon. A file stays with the one that has mounted it, even if `--mount-socket` changes.
pub struct MountServices {
    /// That of the service that the daemon starts itself, which has its privileges and outlives a restart.
    own_socket_path: PathBuf,
    default_socket_path: PathBuf,
    own_file_directory: PathBuf,
    clients: Mutex<BTreeMap<PathBuf, Arc<MountClient>>>,
}

impl MountServices {
    pub fn new(socket_directory: &Path, mount_socket: Option<PathBuf>) -> Self {
        let (own_socket_path, own_file_directory) =
            (socket_directory.join("wakedisk.mount"), socket_directory.join("files"));
        let mount_socket = mount_socket.map(|path| std::path::absolute(&path).unwrap_or(path));
        let default_socket_path = mount_socket.unwrap_or_else(|| own_socket_path.clone());
        Self { own_socket_path, default_socket_path, own_file_directory, clients: Mutex::default() }
    }

    /// Returns the client of the service that mounts new files.
    pub fn get_default_client(&self) -> Arc<MountClient> {
        self.get_client(&self.default_socket_path)
    }

    /// Returns the client of the service that has the file of `id`, or would mount it. Blocks.
    pub fn find_client(&self, directory: &SocketDirectory, id: AttachmentId) -> anyhow::Result<Arc<MountClient>> {
        let marker_path = directory.get_file_path(id, MOUNT_EXTENSION);
        let marker = match fs::read(&marker_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", marker_path.display()))?,
        };
        let recorded_path = Path::new(OsStr::from_bytes(&marker));
        let is_own_file = || {
            has_mount_point(&self.own_file_directory.join(id.to_string()))
                && std::os::unix::net::UnixStream::connect(&self.own_socket_path).is_ok()
        };
        // A marker of release 0.5.0 is empty, and a socket that has moved is at the configured path.
        Ok(match recorded_path == self.own_socket_path || recorded_path.exists() {
            true => self.get_client(recorded_path),
            false if self.default_socket_path != self.own_socket_path && is_own_file() => {
                self.get_client(&self.own_socket_path)
            }
            false => self.get_default_client(),
        })
    }

    fn get_client(&self, socket_path: &Path) -> Arc<MountClient> {
        let create_client = || {
            let command = (socket_path == self.own_socket_path).then(|| self.build_command());
            Arc::new(MountClient::new(socket_path.to_owned(), command, RESTART_TIMEOUT))
        };
        self.clients.lock().entry(socket_path.to_owned()).or_insert_with(create_client).clone()
    }

    fn build_command(&self) -> Command {
        // Unlike the executable's path, this stays valid when the file is replaced or deleted.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("wakedisk").args(["mount-service", "--directory"]).arg(&self.own_file_directory);
        let log_variables =
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"WAKEDISK_LOG"));
        command.env_clear().envs(log_variables).env(SOCKET_OWNER_VARIABLE, "1");
        // A group of its own keeps a terminal's SIGINT from reaching it.
        command.current_dir("/").stdout(Stdio::null()).process_group(0);
        command
    }
}
