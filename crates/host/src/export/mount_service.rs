//! The command `wakedisk mount-service`, and how the daemon reaches it.

use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use tokio::net::UnixListener;
use tokio::process::Command;
use wakedisk_fuse::{MountClient, MountService};

use crate::signals::TerminationSignals;

/// How long the requests to a file wait for the next daemon before they fail.
const RESTART_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct MountServiceArgs {
    /// Directory of the files. No less privileged user may write to it
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

/// Serves the listening socket on standard input until the service is idle, or a termination signal arrives.
pub async fn run_mount_service(args: MountServiceArgs) -> anyhow::Result<()> {
    let mut signals = TerminationSignals::register_for_daemon()?;
    let listener = std::os::unix::net::UnixListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let address = listener.local_addr().context("standard input must be a listening Unix socket")?;
    listener.set_nonblocking(true)?;
    let (listener, service) =
        (UnixListener::from_std(listener)?, MountService::new(std::path::absolute(args.directory)?));
    tokio::select! {
        () = service.serve_clients(&listener) => return Ok(()),
        _ = signals.receive() => {}
    }
    drop(listener);
    rustix::stdio::dup2_stdin(std::fs::File::open("/dev/null")?)?;
    service.release_files(address.as_pathname()).await;
    Ok(())
}

/// Without `mount_socket`, the daemon starts a service of its own, which has its privileges and outlives a restart.
pub fn create_mount_client(socket_directory: &Path, mount_socket: Option<PathBuf>) -> MountClient {
    if let Some(path) = mount_socket {
        return MountClient::new(path, None, RESTART_TIMEOUT);
    }
    // Unlike the executable's path, this stays valid when the file is replaced or deleted.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("wakedisk").args(["mount-service", "--directory"]).arg(socket_directory.join("files"));
    let log_variables = std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"WAKEDISK_LOG"));
    // A group of its own keeps a terminal's SIGINT from reaching it.
    command.env_clear().envs(log_variables).current_dir("/").stdout(Stdio::null()).process_group(0);
    MountClient::new(socket_directory.join("wakedisk.mount"), Some(command), RESTART_TIMEOUT)
}
