//! The signals whose default action ends a process. Each one either requests an orderly stop or is ignored, except
//! SIGKILL and those that report a fault of the program itself.

use std::{io, mem, ptr};

use futures::future::select_all;
use libc::c_int;
use tokio::signal::unix::{Signal, signal};

const TERMINATION_SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGTERM, "SIGTERM"),
    (libc::SIGINT, "SIGINT"),
    (libc::SIGQUIT, "SIGQUIT"),
    (libc::SIGXCPU, "SIGXCPU"),
    (libc::SIGPWR, "SIGPWR"),
];

/// With SIGXFSZ ignored, the write that exceeds the file size limit fails with EFBIG.
const IGNORED_SIGNALS: [c_int; 8] = [
    libc::SIGUSR1,
    libc::SIGUSR2,
    libc::SIGALRM,
    libc::SIGVTALRM,
    libc::SIGPROF,
    libc::SIGIO,
    libc::SIGSTKFLT,
    libc::SIGXFSZ,
];

pub(crate) const ABORT_MESSAGE: &str = "stopped by a second signal; writes that were not flushed may be lost";

/// The signals that request an orderly stop, with their names.
pub struct TerminationSignals {
    streams: Vec<(Signal, &'static str)>,
    /// The number of received signals other than SIGXCPU and SIGPWR, which the system sends on its own.
    request_count: usize,
}

impl TerminationSignals {
    /// Leaves SIGHUP to the caller.
    pub(crate) fn register_for_daemon() -> io::Result<Self> {
        // A handler stays installed when its stream is dropped. Unlike SIG_IGN, child processes do not inherit it.
        for number in IGNORED_SIGNALS.into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX()) {
            drop(signal(number.into())?);
        }
        let signals = TERMINATION_SIGNALS.into_iter().map(|(number, name)| Ok((signal(number.into())?, name)));
        signals.collect::<io::Result<_>>().map(|streams| Self { streams, request_count: 0 })
    }

    /// Includes SIGHUP, unless the process was started with it ignored, as by `nohup`.
    pub fn register_for_command() -> io::Result<Self> {
        let mut signals = Self::register_for_daemon()?;
        if !is_ignored(libc::SIGHUP) {
            signals.streams.push((signal(libc::SIGHUP.into())?, "SIGHUP"));
        }
        Ok(signals)
    }

    /// Waits for the next signal, and returns its name.
    pub async fn receive(&mut self) -> &'static str {
        let index = select_all(self.streams.iter_mut().map(|(signal, _)| Box::pin(signal.recv()))).await.1;
        let name = self.streams[index].1;
        self.request_count += usize::from(!matches!(name, "SIGXCPU" | "SIGPWR"));
        name
    }

    /// Waits for a signal that aborts a stop.
    pub(crate) async fn receive_abort(&mut self, has_had_handover: bool) {
        loop {
            let name = self.receive().await;
            if self.is_abort(name, has_had_handover) {
                return;
            }
        }
    }

    /// Returns whether the latest signal, `name`, aborts a stop. The kernel repeats SIGXCPU, and systemd repeats SIGTERM
    /// when the first process of a hand-over exits. The SIGTERM of the shutdown that follows SIGPWR is the first request
    /// to stop, and so is a SIGINT or SIGQUIT that a predecessor has also received and forwarded.
    pub(crate) fn is_abort(&self, name: &str, has_had_handover: bool) -> bool {
        match name {
            "SIGINT" | "SIGQUIT" => !has_had_handover || self.request_count > 1,
            "SIGTERM" => !has_had_handover && self.request_count > 1,
            _ => false,
        }
    }
}

/// Returns the signal that passes `name` on to a successor. That may also receive `name` itself, as from `killall`, and
/// the two must not abort its stop.
pub(crate) fn get_forwarded_signal(name: &str) -> rustix::process::Signal {
    if name == "SIGTERM" { rustix::process::Signal::TERM } else { rustix::process::Signal::POWER }
}

fn is_ignored(number: c_int) -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with a null new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(number, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
