//! Ends a thread's wait in the kernel, which a guest can cause: a read or close of its Unix socket discards the
//! descriptors that it has attached, and the close of a TCP socket with `SO_LINGER` waits until a signal arrives.

use std::io;
use std::os::unix::thread::{JoinHandleExt, RawPthread};
use std::thread::JoinHandle;

/// Its default action is to do nothing, and no socket of this process has an owner to which the kernel would send it.
const SIGNAL: libc::c_int = libc::SIGURG;

extern "C" fn ignore_signal(_: libc::c_int) {}

/// A signal without a handler would be discarded before it ended a wait.
pub(crate) fn install_handler() -> io::Result<()> {
    // SAFETY: all zeros is a valid `sigaction`, with an empty mask.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    (action.sa_sigaction, action.sa_flags) = (ignore_signal as *const () as usize, libc::SA_RESTART);
    // SAFETY: the handler does nothing.
    match unsafe { libc::sigaction(SIGNAL, &action, std::ptr::null_mut()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(crate) fn interrupt_thread<T>(thread: &JoinHandle<T>) {
    let id: RawPthread = thread.as_pthread_t();
    // SAFETY: the id of a thread is valid until its handle is joined or dropped.
    unsafe { libc::pthread_kill(id as libc::pthread_t, SIGNAL) };
}
