//! Starts a process as a child of the service manager instead of this process.
//!
//! systemd does not wait for a main process that was not its child when it was named. It would follow the SIGTERM of a
//! later restart with SIGKILL at once, which loses unflushed writes.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Dropping it kills the process.
pub struct Orphan {
    descriptor: AsyncFd<OwnedFd>,
    /// The intermediate process, which has exited. After `process_group(0)`, this is the id of the orphan's group.
    pub spawned_pid: Pid,
}

impl Orphan {
    /// Blocks until the program has been loaded.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let (mut pid_reader, pid_writer) = io::pipe()?;
        // SAFETY: the closure runs in a process with one thread, makes only system calls, and does not allocate.
        unsafe {
            command.pre_exec(move || match libc::fork() {
                0 => Ok(()),
                ..0 => Err(io::Error::last_os_error()),
                pid => libc::_exit((&pid_writer).write_all(&pid.to_ne_bytes()).is_err().into()),
            });
        }
        let mut child = command.spawn()?;
        child.wait()?;
        drop(command);
        let mut pid = [0; size_of::<libc::pid_t>()];
        pid_reader.read_exact(&mut pid)?;
        let pid = Pid::from_raw(libc::pid_t::from_ne_bytes(pid)).ok_or(io::ErrorKind::InvalidData)?;
        let descriptor = pidfd_open(pid, PidfdFlags::empty())?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, spawned_pid: Pid::from_child(&child) })
    }

    pub fn send_signal(&self, signal: Signal) {
        // An error means that it has exited.
        let _ = pidfd_send_signal(&self.descriptor, signal);
    }

    pub async fn wait_for_exit(&self) {
        drop(self.descriptor.readable().await);
    }
}

impl Drop for Orphan {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
    }
}

/// Returns the process that adopts the orphans of this one, which Linux shows only to an orphan. Blocks.
pub fn find_reaper_pid() -> io::Result<libc::pid_t> {
    let (mut pid_reader, pid_writer) = io::pipe()?;
    let mut command = Command::new("/proc/self/exe");
    // SAFETY: the closure runs in a process with one thread, makes only system calls, and does not allocate.
    unsafe {
        command.pre_exec(move || {
            let parent_pid = libc::getpid();
            if libc::fork() == 0 {
                while libc::getppid() == parent_pid {
                    libc::usleep(100);
                }
                let _ = (&pid_writer).write_all(&libc::getppid().to_ne_bytes());
            }
            libc::_exit(0)
        });
    }
    command.spawn()?.wait()?;
    drop(command);
    let mut pid = [0; size_of::<libc::pid_t>()];
    pid_reader.read_exact(&mut pid).map(|()| libc::pid_t::from_ne_bytes(pid))
}
