//! The descriptors that a VMM supplies. The threads that use them serve all guests, so no use may wait for the VMM.
//!
//! The checks call no filesystem, and run on the connection's own thread, which also closes a refused descriptor.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::OnceLock;

use vmm_sys_util::aio::{IOCB_FLAG_RESFD, IoContext, IoControlBlock, IoEvent};
use wakedisk_export::SharedFd;

const IOCB_CMD_POLL: u16 = 5;
/// The completions that are collected at once.
const EVENT_COUNT: u16 = 64;

/// Fails unless `file` is a memfd, or in a tmpfs or hugetlbfs. A page fault on any other can wait for its server.
pub fn check_memory_file(file: &File) -> io::Result<()> {
    rustix::fs::fcntl_get_seals(file).map(drop).map_err(|_| {
        io::Error::other("guest memory must be a memfd, or a file in a tmpfs or hugetlbfs, and the VMM's is not")
    })
}

/// Fails unless `file` is an eventfd.
pub fn accept_event_file(file: File) -> io::Result<SharedFd> {
    let target = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
    if target != Path::new("anon_inode:[eventfd]") {
        return Err(io::Error::other(format!("a queue's descriptor is {target:?}, expected an eventfd")));
    }
    Ok(SharedFd::new(SharedFd::set_close_on_exec(file)))
}

/// Signals eventfds without a `write`, which blocks at a full counter unless the VMM leaves `O_NONBLOCK` set.
pub struct Notifier(IoContext);

impl Notifier {
    pub fn get_shared() -> io::Result<&'static Self> {
        static NOTIFIER: OnceLock<Notifier> = OnceLock::new();
        if let Some(notifier) = NOTIFIER.get() {
            return Ok(notifier);
        }
        let context = IoContext::new(EVENT_COUNT.into()).map_err(|error| {
            io::Error::other(format!("vhost-user-blk needs io_setup, which `fs.aio-max-nr` limits: {error}"))
        })?;
        Ok(NOTIFIER.get_or_init(|| Self(context)))
    }

    /// An eventfd is always readable or writable, so a poll of it completes at once. The kernel reports that completion
    /// by adding 1 to the counter, unless that is full.
    pub fn signal_event(&self, event_file: &File) -> io::Result<()> {
        let descriptor = event_file.as_raw_fd().cast_unsigned();
        let mut request = IoControlBlock {
            aio_lio_opcode: IOCB_CMD_POLL,
            aio_fildes: descriptor,
            aio_buf: (libc::POLLIN | libc::POLLOUT).cast_unsigned().into(),
            aio_flags: IOCB_FLAG_RESFD,
            aio_resfd: descriptor,
            ..IoControlBlock::default()
        };
        loop {
            match self.0.submit(&[&mut request]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.discard_completions()?,
                result => return result.map(drop),
            }
        }
    }

    fn discard_completions(&self) -> io::Result<()> {
        let result = self.0.get_events(0, &mut [IoEvent::default(); EVENT_COUNT as usize], None).map(drop);
        result.or_else(|error| if error.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }
}
