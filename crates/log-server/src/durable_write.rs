//! Writes and syncs with one request to the kernel. See `journal/log-server-storage.md`.
//!
//! With `pwrite` and `fdatasync`, or with `O_DSYNC`, the thread sleeps during the write and again during the flush of the
//! drive's cache. An asynchronous write is continued on the core that gets the interrupt, so the thread wakes once at most.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::time::Instant;

use az::StrictAs;
use io_uring::{IoUring, opcode, types};
use rustix::io::ReadWriteFlags;
use wakedisk_executor::BusyPolling;

thread_local! {
    /// `None` where `io_uring` is unavailable, as in most containers.
    static RING: RefCell<Option<Ring>> = RefCell::new(Ring::create());
}

struct Ring {
    queues: IoUring,
    polling: BusyPolling,
}

impl Ring {
    fn create() -> Option<Self> {
        // That feature came with the opcode `Write`.
        let queues = IoUring::new(1).ok().filter(|queues| queues.params().is_feature_rw_cur_pos())?;
        Some(Self { queues, polling: BusyPolling::default() })
    }

    fn wait_for_result(&mut self) -> io::Result<usize> {
        let start = Instant::now();
        self.polling.poll_until(start, || !self.queues.completion().is_empty());
        loop {
            if let Some(completion) = self.queues.completion().next() {
                self.polling.record_wait(start.elapsed());
                return completion.result().try_into().map_err(|_| io::Error::from_raw_os_error(-completion.result()));
            }
            // The kernel still uses the caller's buffer, so no error may end this wait. The usual one is `EINTR`.
            _ = self.queues.submit_and_wait(1);
        }
    }
}

/// Returns how many of `bytes` are durable at `offset` of `file`. That is zero if this thread cannot use `io_uring`.
pub fn write_durably(file: &File, offset: u64, bytes: &[u8]) -> io::Result<usize> {
    RING.with_borrow_mut(|slot| {
        let Some(ring) = slot else { return Ok(0) };
        let write = opcode::Write::new(types::Fd(file.as_raw_fd()), bytes.as_ptr(), bytes.len().strict_as());
        let entry = write.offset(offset).rw_flags(ReadWriteFlags::DSYNC.bits().strict_as()).build();
        // SAFETY: `file` and `bytes` outlive this call, which either waits for the completion or drops the ring before the
        // kernel has taken the entry.
        let is_queued = unsafe { ring.queues.submission().push(&entry) }.is_ok();
        _ = ring.queues.submit();
        if !is_queued || !ring.queues.submission().is_empty() {
            *slot = None;
            return Ok(0);
        }
        ring.wait_for_result()
    })
}
