//! Detects a daemon whose exit ends its PID namespace, and with that its successor.

use std::os::unix::fs::MetadataExt;

use anyhow::{bail, ensure};
use rustix::io::Errno;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitOptions, getppid, kill_process_group, setpgid, waitid, waitpid,
};
use tokio::signal::unix::{SignalKind, signal};

use super::orphan::find_reaper_pid;
use crate::signals::{ABORT_MESSAGE, TerminationSignals, get_forwarded_signal};

/// The kernel's `PROC_PID_INIT_INO`.
const INITIAL_NAMESPACE_INODE: u64 = 0xefff_fffc;
const PEEK_OPTIONS: WaitIdOptions = WaitIdOptions::EXITED.union(WaitIdOptions::NOHANG).union(WaitIdOptions::NOWAIT);
/// Tells the successors of a process in [`supervise_successors`] its process id.
pub const SUBREAPER_VARIABLE: &str = "_WAKEDISK_SUBREAPER_PID";

/// Returns whether the init of a container may exit with this process, however many others are between them. Blocks.
///
/// That is not so if the successor's parent will be systemd or [`supervise_successors`]. Any other subreaper, such as
/// `tini -s`, may exit with this process.
pub fn is_awaited_by_init() -> bool {
    let has_systemd = std::env::var_os("NOTIFY_SOCKET").is_some() && sd_notify::booted().unwrap_or(false);
    is_in_container("self") && !has_systemd && !find_reaper_pid().is_ok_and(is_supervisor)
}

fn is_supervisor(pid: i32) -> bool {
    pid != 1 && std::env::var(SUBREAPER_VARIABLE) == Ok(pid.to_string())
}

/// Makes [`supervise_successors`] ignore the exit status of this process, which would replace that of a successor that has
/// already failed.
pub fn leave_successor_group() {
    if getppid().is_some_and(|pid| is_supervisor(pid.as_raw_pid()))
        && let Err(error) = setpgid(None, None)
    {
        tracing::warn!(%error, "cannot leave the process group of the successors");
    }
}

fn signal_successors(process_group: Pid, signal: Signal) -> rustix::io::Result<()> {
    // The last process can leave the group at any time.
    kill_process_group(process_group, signal).or_else(|error| if error == Errno::SRCH { Ok(()) } else { Err(error) })
}

/// Passes signals to `process_group` until its last child of this process has exited. Fails if that one has failed.
///
/// Each successor inherits that group, and has this process, its subreaper, as its parent.
pub async fn supervise_successors(process_group: Pid, signals: &mut TerminationSignals) -> anyhow::Result<()> {
    let (mut hangup, mut child_exit) = (signal(SignalKind::hangup())?, signal(SignalKind::child())?);
    let mut last_status = None;
    loop {
        while let Some(pid) = find_exited_child() {
            // SAFETY: the call takes no pointer. That of rustix cannot return 0, for a group outside this PID namespace.
            let is_successor = unsafe { libc::getpgid(pid.as_raw_pid()) } == process_group.as_raw_pid();
            let status = waitpid(Some(pid), WaitOptions::NOHANG).ok().flatten();
            last_status = status.filter(|_| is_successor).map(|(_, status)| status).or(last_status);
        }
        // A child that has not been reaped keeps the group's id from being reused.
        match waitid(WaitId::Pgid(Some(process_group)), PEEK_OPTIONS) {
            Err(Errno::CHILD) => break,
            result => drop(result?),
        }
        tokio::select! {
            name = signals.receive() => {
                if signals.is_abort(name, true) {
                    signal_successors(process_group, Signal::KILL)?;
                    bail!(ABORT_MESSAGE);
                }
                signal_successors(process_group, get_forwarded_signal(name))?;
            }
            _ = hangup.recv() => signal_successors(process_group, Signal::HUP)?,
            _ = child_exit.recv() => {}
        }
    }
    ensure!(
        last_status.is_none_or(|status| status.exit_status() == Some(0)),
        "the new process failed; its log says why"
    );
    Ok(())
}

/// Leaves the child unreaped, so that its process group can be read. The `WaitIdStatus` of rustix has no process id.
fn find_exited_child() -> Option<Pid> {
    // SAFETY: all zeros are a valid `siginfo_t`, whose process id stays 0 unless the call finds a child.
    unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        libc::waitid(libc::P_ALL, 0, &mut info, PEEK_OPTIONS.bits().cast_signed());
        Pid::from_raw(info.si_pid())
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
