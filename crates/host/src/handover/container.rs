//! Detects a daemon whose exit ends its PID namespace, and with that its successor.

use std::os::unix::fs::MetadataExt;

use anyhow::ensure;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions, kill_process, wait, waitid};
use tokio::signal::unix::{SignalKind, signal};

use super::orphan::find_reaper_pid;
use crate::signals::{TerminationSignals, get_signal};

/// The kernel's `PROC_PID_INIT_INO`.
const INITIAL_NAMESPACE_INODE: u64 = 0xefff_fffc;
/// Tells the successors of a process in [`supervise_successors`] its process id.
pub const SUBREAPER_VARIABLE: &str = "_WAKEDISK_SUBREAPER_PID";

/// Returns whether the init of a container may exit with this process, however many others are between them. Blocks.
///
/// That is not so if the successor's parent will be systemd, [`supervise_successors`], or a subreaper that has also started
/// the process `command_pid`. Any other subreaper, such as `tini -s`, may exit with this process.
pub fn is_awaited_by_init(command_pid: i32) -> bool {
    let has_systemd = std::env::var_os("NOTIFY_SOCKET").is_some() && sd_notify::booted().unwrap_or(false);
    let is_supervisor = |pid: i32| {
        std::env::var(SUBREAPER_VARIABLE) == Ok(pid.to_string()) || list_ancestors(command_pid).contains(&pid)
    };
    is_in_container("self") && !has_systemd && !find_reaper_pid().is_ok_and(|pid| pid != 1 && is_supervisor(pid))
}

/// Passes signals to the children of this process until the last has exited. Fails if that one has failed.
///
/// As the subreaper of its successor, this process is also the parent of each later one.
pub async fn supervise_successors(signals: &mut TerminationSignals) -> anyhow::Result<()> {
    let (mut hangup, mut child_exit) = (signal(SignalKind::hangup())?, signal(SignalKind::child())?);
    let mut last_status = None;
    loop {
        match wait(WaitOptions::NOHANG) {
            Ok(Some((_, status))) => last_status = Some(status),
            Ok(None) => tokio::select! {
                name = signals.receive() => signal_children(get_signal(name)),
                _ = hangup.recv() => signal_children(Signal::HUP),
                _ = child_exit.recv() => {}
            },
            Err(Errno::CHILD) => break,
            Err(error) => return Err(error.into()),
        }
    }
    ensure!(
        last_status.is_none_or(|status| status.exit_status() == Some(0)),
        "the new process failed; its log says why"
    );
    Ok(())
}

fn signal_children(signal: Signal) {
    for task in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let text = std::fs::read_to_string(task.path().join("children")).unwrap_or_default();
        for pid in text.split_whitespace().filter_map(|word| Pid::from_raw(word.parse().ok()?)) {
            // `/proc` may be that of another PID namespace.
            if waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok() {
                let _ = kill_process(pid, signal);
            }
        }
    }
}

/// Refuses to upgrade the daemon `pid` of release 0.3.0, which always exits, if the init of a container may exit with it.
/// An ancestor below that init that has also started this process is taken for a shell that outlives the daemon.
pub fn check_upgraded_process(pid: i32) -> anyhow::Result<()> {
    let is_init = |pid: i32| read_status_field(pid, "NSpid:").is_some_and(|inner_pid| inner_pid == "1");
    let has_notify_socket =
        |text: Vec<u8>| text.split(|&byte| byte == 0).any(|entry| entry.starts_with(b"NOTIFY_SOCKET="));
    let has_systemd = |init_pid| {
        read_status_field(init_pid, "Name:").is_some_and(|name| name == "systemd")
            && std::fs::read(format!("/proc/{pid}/environ")).map_or(true, has_notify_socket)
    };
    let own_ancestors = list_ancestors(rustix::process::getpid().as_raw_pid());
    let ancestor = list_ancestors(pid).into_iter().find(|pid| is_init(*pid) || own_ancestors.contains(pid));
    let is_awaited_by_init =
        ancestor.is_some_and(|pid| is_init(pid) && !has_systemd(pid)) && is_in_container(&pid.to_string());
    refuse_main_process(is_init(pid) || is_awaited_by_init)
}

/// Returns the last word of the line of `/proc/PID/status` that starts with `field`.
fn read_status_field(pid: i32, field: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().last()?.to_owned())
}

/// Starts with the parent of `pid`.
fn list_ancestors(pid: i32) -> Vec<i32> {
    let read_parent = |pid: &i32| read_status_field(*pid, "PPid:")?.parse().ok().filter(|pid| *pid != 0);
    std::iter::successors(read_parent(&pid), read_parent).collect()
}

/// Returns false if `process` has exited.
pub fn is_outside_container(process: &str) -> bool {
    read_namespace_inode(process) == Some(INITIAL_NAMESPACE_INODE)
}

fn is_in_container(process: &str) -> bool {
    read_namespace_inode(process).is_some_and(|inode| inode != INITIAL_NAMESPACE_INODE)
}

fn read_namespace_inode(process: &str) -> Option<u64> {
    std::fs::metadata(format!("/proc/{process}/ns/pid")).ok().map(|metadata| metadata.ino())
}

pub fn refuse_main_process(is_main_process: bool) -> anyhow::Result<()> {
    ensure!(
        !is_main_process,
        "the running host is the main process of its PID namespace, so its exit would kill the new one: restart it, \
         or use `wakedisk host --replace` under a supervisor that outlives it"
    );
    Ok(())
}
