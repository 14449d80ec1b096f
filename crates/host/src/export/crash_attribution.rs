//! Ends the guest that a crashing thread was working for. Its VMM would otherwise resend the request to the next process.

use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;
use std::{mem, ptr};

use wakedisk_block::GuestScope;

pub const JOURNAL_EXTENSION: &str = "journal";
/// An abort follows a failed allocation or a stack overflow too. The vhost-user server handles `SIGBUS`.
const FATAL_SIGNALS: [c_int; 3] = [libc::SIGABRT, libc::SIGILL, libc::SIGSEGV];
/// Exceeds the length of any journal's path.
const PATH_BUFFER_SIZE: usize = 512;

static JOURNAL_DIRECTORY: OnceLock<Box<[u8]>> = OnceLock::new();
static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; FATAL_SIGNALS.len()]> = OnceLock::new();

/// Makes a fatal signal, or [`remove_current_guest_journal`], remove a journal from `journal_directory`.
pub fn enable_crash_attribution(journal_directory: &Path) -> io::Result<()> {
    JOURNAL_DIRECTORY.get_or_init(|| journal_directory.as_os_str().as_bytes().into());
    // SAFETY: all zeros is a valid `sigaction`, with an empty mask.
    let mut action: libc::sigaction = unsafe { mem::zeroed() };
    let mut previous_actions = [action; FATAL_SIGNALS.len()];
    (action.sa_sigaction, action.sa_flags) = (handle_signal as *const () as usize, libc::SA_SIGINFO | libc::SA_ONSTACK);
    for (signal, previous_action) in FATAL_SIGNALS.into_iter().zip(&mut previous_actions) {
        // SAFETY: the handler calls only functions that are async-signal-safe.
        if unsafe { libc::sigaction(signal, &action, previous_action) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    PREVIOUS_ACTIONS.get_or_init(|| previous_actions);
    Ok(())
}

/// Removes the write journal of the calling thread's [`GuestScope`], so that the next process refuses only that guest.
/// It takes no lock and does not allocate.
pub fn remove_current_guest_journal() {
    let Some((directory, id)) = JOURNAL_DIRECTORY.get().zip(GuestScope::get_current_attachment_id()) else { return };
    let mut path = [0; PATH_BUFFER_SIZE];
    let mut unused = &mut path[..PATH_BUFFER_SIZE - 1];
    if unused.write_all(directory).and_then(|()| write!(unused, "/{id:032x}.{JOURNAL_EXTENSION}")).is_ok() {
        // SAFETY: `path` ends with a zero.
        unsafe { libc::unlink(path.as_ptr().cast()) };
    }
}

extern "C" fn handle_signal(signal: c_int, information: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: with `SA_SIGINFO` the kernel passes a valid `siginfo_t`, which has `si_pid` if a process sent the signal.
    let sender_pid = unsafe { ((*information).si_code <= 0).then(|| (*information).si_pid()) };
    // The signal of another process arrives at an arbitrary thread.
    if sender_pid.is_none_or(|pid| pid.unsigned_abs() == std::process::id()) {
        remove_current_guest_journal();
    }
    let index = FATAL_SIGNALS.iter().position(|other| *other == signal);
    // SAFETY: both actions are valid. A fault recurs once this returns, and a signal that was sent is raised again.
    unsafe {
        match PREVIOUS_ACTIONS.get().zip(index).filter(|_| sender_pid.is_none()) {
            Some((actions, index)) => _ = libc::sigaction(signal, &actions[index], ptr::null_mut()),
            None => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
        }
    }
}

#[test]
fn crash_removes_only_the_journal_of_the_current_scope() {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Resource, Rlimit, setrlimit};

    const CHILD_VARIABLE: &str = "CRASH_TEST_CASE";
    if let Some((cause, directory)) =
        std::env::var(CHILD_VARIABLE).as_deref().ok().and_then(|text| text.split_once(' '))
    {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        enable_crash_attribution(directory.as_ref()).unwrap();
        drop(GuestScope::new(2).enter());
        let _scope = (cause != "unscoped").then(|| GuestScope::new(1).enter());
        match cause {
            // SAFETY: no page is mapped at this address, so the write ends the process.
            "fault" => unsafe { ptr::without_provenance_mut::<u8>(8).write_volatile(1) },
            "external" => drop(std::process::Command::new("sh").args(["-c", "kill -ABRT $PPID; sleep 1"]).status()),
            _ => std::process::abort(),
        }
        return;
    }
    for (cause, signal, is_removed) in [
        ("abort", libc::SIGABRT, true),
        ("fault", libc::SIGSEGV, true),
        ("unscoped", libc::SIGABRT, false),
        ("external", libc::SIGABRT, false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let paths =
            [1_u128, 2].map(|id| directory.path().join(format!("{}.journal", wakedisk_engine::AttachmentId::from(id))));
        paths.iter().for_each(|path| std::fs::write(path, "").unwrap());
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("crash_removes_only").env(CHILD_VARIABLE, format!("{cause} {}", directory.path().display()));
        assert_eq!(command.output().unwrap().status.signal(), Some(signal), "cause={cause}");
        assert_eq!(paths.map(|path| path.exists()), [!is_removed, true], "cause={cause}");
    }
}
