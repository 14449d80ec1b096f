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
    is_in_container() && !has_systemd && !find_reaper_pid().is_ok_and(is_supervisor)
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

fn is_in_container() -> bool {
    std::fs::metadata("/proc/self/ns/pid").is_ok_and(|metadata| metadata.ino() != INITIAL_NAMESPACE_INODE)
}

pub fn refuse_main_process(is_main_process: bool) -> anyhow::Result<()> {
    ensure!(
        !is_main_process,
        "the running host is the main process of its PID namespace, so its exit would kill the new one: restart it, \
         or use `wakedisk host --replace` under a supervisor that outlives it"
    );
    Ok(())
}
