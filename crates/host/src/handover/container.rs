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

/// Returns whether the init of a container may exit with this process, however many others are between them. That is not
/// so if a service manager follows the successor: systemd, or a subreaper such as [`supervise_successors`]. Blocks.
pub fn is_awaited_by_init() -> bool {
    let has_systemd = std::env::var_os("NOTIFY_SOCKET").is_some() && sd_notify::booted().unwrap_or(false);
    is_in_container("self") && !has_systemd && find_reaper_pid().unwrap_or(1) == 1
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

/// Makes the checks of an upgrade for the daemon `pid`, since release 0.3.0 does not. Succeeds if `pid` has exited.
pub fn check_upgraded_process(pid: i32) -> anyhow::Result<()> {
    let read_last_value = |pid: &str, field: &str| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().last()?.to_owned())
    };
    let is_init = |pid: &str| read_last_value(pid, "NSpid:").is_some_and(|inner_pid| inner_pid == "1");
    let pid = pid.to_string();
    let lacks_notify_socket =
        |text: Vec<u8>| !text.split(|&byte| byte == 0).any(|entry| entry.starts_with(b"NOTIFY_SOCKET="));
    // An entrypoint script that waits for the daemon has no other child.
    let has_one_child = |pid: &str| {
        std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"))
            .is_ok_and(|text| text.split_whitespace().count() == 1)
    };
    let read_parent = |pid: &String| read_last_value(pid, "PPid:");
    let mut ancestors = std::iter::successors(read_parent(&pid), read_parent);
    let is_awaited_by_init = ancestors.find(|pid| is_init(pid) || !has_one_child(pid)).is_some_and(|pid| is_init(&pid))
        && std::fs::read(format!("/proc/{pid}/environ")).is_ok_and(lacks_notify_socket)
        && is_in_container(&pid);
    refuse_main_process(is_init(&pid) || is_awaited_by_init)
}

fn is_in_container(process: &str) -> bool {
    std::fs::metadata(format!("/proc/{process}/ns/pid")).is_ok_and(|metadata| metadata.ino() != INITIAL_NAMESPACE_INODE)
}

pub fn refuse_main_process(is_main_process: bool) -> anyhow::Result<()> {
    ensure!(
        !is_main_process,
        "the running host is the main process of its PID namespace, so its exit would kill the new one: restart it, \
         or use `wakedisk host --replace` under a supervisor that outlives it"
    );
    Ok(())
}
