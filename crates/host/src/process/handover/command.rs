//! The client of `wakedisk upgrade`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use wakedisk_export::{receive_message, send_message};

use super::failure_report::take_failure_report;
use super::messages::{Reply, Request, get_control_path};
use crate::export::socket_directory::refuse_block_devices;

#[derive(Debug, Serialize, Deserialize)]
pub struct UpgradeReport {
    /// The process id of the new daemon.
    pub pid: i32,
    pub version: String,
    pub moved_disk_count: usize,
    /// The disks whose guests were disconnected.
    pub lost_disks: Vec<String>,
}

/// Makes the daemon of `socket_directory` start `binary` with its own arguments, and hand its guests over to it.
pub async fn request_upgrade(socket_directory: &Path, binary: PathBuf) -> anyhow::Result<UpgradeReport> {
    refuse_block_devices(socket_directory)?;
    let path = get_control_path(socket_directory);
    take_failure_report(socket_directory);
    let mut stream =
        UnixStream::connect(&path).await.with_context(|| format!("cannot reach a host at {}", path.display()))?;
    send_message(&mut stream, &Request::Upgrade { binary }).await?;
    let reply: Reply<UpgradeReport> =
        receive_message(&mut stream).await.context("the host ended during the upgrade")?;
    reply.map_err(|message| match take_failure_report(socket_directory) {
        Some(cause) => anyhow::Error::msg(cause).context("the new process failed to start"),
        None => anyhow::Error::msg(message),
    })
}
