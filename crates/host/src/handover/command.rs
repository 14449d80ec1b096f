//! The client of `wakedisk upgrade`.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::{io, mem};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::UnixStream;
use wakedisk_export::{receive_message, send_message};

use super::container::{check_upgraded_process, is_outside_container};
use super::failure_report::take_failure_report;
use super::messages::{Reply, Request, get_control_path};
use crate::socket_directory::refuse_block_devices;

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
    let mut stream = connect_to_daemon(&path).await?;
    send_message(&mut stream, &Request::GetVersion).await?;
    // A daemon that answers is later than 0.3.0, and outlives its successor if it must.
    if receive_message::<String>(&mut stream).await.is_err() {
        let creator_pid = stream.peer_cred()?.pid().unwrap_or_default();
        if !is_outside_container("self") || !is_outside_container(&creator_pid.to_string()) {
            check_upgraded_process(find_daemon_pid(&path).await.context("cannot find the host's process")?)?;
        }
    }
    take_failure_report(socket_directory);
    let mut stream = connect_to_daemon(&path).await?;
    send_message(&mut stream, &Request::Upgrade { binary }).await?;
    let reply: Reply<UpgradeReport> =
        receive_message(&mut stream).await.context("the host ended during the upgrade")?;
    reply.map_err(|message| match take_failure_report(socket_directory) {
        Some(cause) => anyhow::Error::msg(cause).context("the new process failed to start"),
        None => anyhow::Error::msg(message),
    })
}

async fn connect_to_daemon(path: &Path) -> anyhow::Result<UnixStream> {
    let stream = UnixStream::connect(path).await;
    stream.with_context(|| format!("cannot reach a host of 0.3.0 or later at {}", path.display()))
}

/// Returns the sender of the refusal of an invalid request, or 0 if that is outside this PID namespace. The peer of a
/// connection is the process that created the socket, which a daemon that started with `--replace` has inherited.
async fn find_daemon_pid(path: &Path) -> anyhow::Result<i32> {
    let mut stream = connect_to_daemon(path).await?;
    rustix::net::sockopt::set_socket_passcred(&stream, true)?;
    let store_name = "this empty request of `wakedisk upgrade`, which only identifies the process".to_owned();
    send_message(&mut stream, &Request::Replace { max_protocol_version: 0, store_name }).await?;
    Ok(wait_for_sender_pid(&stream).await?)
}

/// Leaves the next message unread. `stream` must have had `SO_PASSCRED` when that was sent.
async fn wait_for_sender_pid(stream: &UnixStream) -> io::Result<i32> {
    stream.async_io(Interest::READABLE, || peek_sender_pid(stream)).await
}

/// `stream` must have `SO_PASSCRED`. The `UCred` of rustix cannot represent the process id 0.
fn peek_sender_pid(stream: &UnixStream) -> io::Result<i32> {
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::ucred);
    // SAFETY: all zeros are valid for both types.
    let (mut header, mut control): (libc::msghdr, Control) = unsafe { mem::zeroed() };
    let mut byte = 0_u8;
    let mut buffer = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    (header.msg_iov, header.msg_iovlen) = (&raw mut buffer, 1);
    (header.msg_control, header.msg_controllen) = ((&raw mut control).cast(), size_of::<Control>() as _);
    // SAFETY: `header` points to `buffer` and `control`, with their sizes.
    match unsafe { libc::recvmsg(stream.as_raw_fd(), &mut header, libc::MSG_PEEK) } {
        -1 => Err(io::Error::last_os_error()),
        1 if control.0.cmsg_type == libc::SCM_CREDENTIALS => Ok(control.1.pid),
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
