//! The memory that the kernel copies requests to and replies from.
//!
//! The kernel cannot resolve a page fault for a process that is being killed. If one occurs in a system call on `/dev/fuse`,
//! it fails the request with `EIO` instead of keeping it for the next server. So every page is written just before the
//! call. A read does not suffice: it maps the shared zero page, which takes the same path as a fault.

use std::cell::RefCell;
use std::io;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};

use crate::protocol::MAX_REQUEST_SIZE;

/// Swapping and NUMA balancing unmap only pages that have been unused for much longer than this.
const POPULATION_INTERVAL: Duration = Duration::from_millis(1);
/// The smallest size of a page.
const PAGE_SIZE: usize = 4096;

thread_local! {
    static REQUEST_BUFFER: RefCell<Option<RequestBuffer>> = const { RefCell::new(None) };
    static MESSAGE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct RequestBuffer {
    mapping: MmapMut,
    populated_at: Option<Instant>,
}

impl RequestBuffer {
    fn create() -> io::Result<Self> {
        let mapping = MmapMut::map_anon(MAX_REQUEST_SIZE)?;
        // A fork would write-protect every page.
        mapping.advise(Advice::DontFork)?;
        Ok(Self { mapping, populated_at: None })
    }

    /// Returns the bytes, which are unspecified. The size of a request is unknown until it has been read, so all are populated.
    pub fn populate_pages(&mut self) -> &mut [u8] {
        let now = Instant::now();
        if self.populated_at.is_none_or(|time| now - time >= POPULATION_INTERVAL) {
            self.mapping.iter_mut().step_by(PAGE_SIZE).for_each(|byte| *byte = 0);
            self.populated_at = Some(now);
        }
        &mut self.mapping
    }
}

/// Calls `read` with the buffer of this thread.
pub fn with_request_buffer<T>(read: impl FnOnce(&mut RequestBuffer) -> io::Result<T>) -> io::Result<T> {
    REQUEST_BUFFER.with_borrow_mut(|buffer| match buffer {
        Some(buffer) => read(buffer),
        None => read(buffer.insert(RequestBuffer::create()?)),
    })
}

/// Calls `write` with a copy of `header` and `body`.
pub fn with_message_buffer<T>(header: &[u8], body: &[u8], write: impl FnOnce(&[u8]) -> T) -> T {
    MESSAGE_BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        buffer.reserve_exact(header.len() + body.len());
        buffer.extend_from_slice(header);
        buffer.extend_from_slice(body);
        write(buffer)
    })
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::Read;
    use std::os::unix::process::CommandExt;

    use super::*;

    fn count_page_faults() -> libc::c_long {
        // SAFETY: zeros are a valid `rusage`, which the call only writes.
        unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
            usage.ru_minflt + usage.ru_majflt
        }
    }

    #[test]
    fn request_buffer_takes_no_page_fault_after_a_fork_or_the_reclaim_of_its_pages() {
        let (mut buffer, mut zeros) = (RequestBuffer::create().unwrap(), File::open("/dev/zero").unwrap());
        let mut assert_no_faults = |bytes: &mut [u8]| {
            let initial_count = count_page_faults();
            zeros.read_exact(bytes).unwrap();
            // A fork of another test can make the stack fault.
            let fault_count = count_page_faults() - initial_count;
            assert!(fault_count < 16, "fault_count={fault_count}");
        };
        let bytes = buffer.populate_pages();
        let mut command = std::process::Command::new("true");
        // SAFETY: the closure does nothing. It makes the command fork.
        unsafe { command.pre_exec(|| Ok(())) }.status().unwrap();
        assert_no_faults(bytes);
        // SAFETY: nothing borrows the mapping.
        unsafe { buffer.mapping.unchecked_advise(memmap2::UncheckedAdvice::DontNeed) }.unwrap();
        std::thread::sleep(POPULATION_INTERVAL);
        assert_no_faults(buffer.populate_pages());
    }
}
