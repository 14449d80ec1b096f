//! Sends new segments to the device one at a time.
//!
//! The kernel would collect gigabytes of them, and then fill the device's queue for seconds. Every other request to that
//! device would wait behind them: the cache's own reads, and a log server's appends. See `journal/cache-writeback.md`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use az::StrictAs;

/// The kernel writes back the ranges that exceed this.
const MAX_QUEUED_RANGE_COUNT: usize = 16_384;

/// Its thread ends once this is dropped and the queue is empty.
pub(crate) struct Writeback(SyncSender<(Arc<File>, Range<u64>)>);

impl Writeback {
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<(Arc<File>, Range<u64>)>(MAX_QUEUED_RANGE_COUNT);
        let write_ranges = move || receiver.into_iter().for_each(|(file, range)| write_range(&file, range));
        std::thread::Builder::new().name("cache-writeback".to_owned()).spawn(write_ranges)?;
        Ok(Self(sender))
    }

    /// Never blocks.
    pub fn queue_range(&self, file: &Arc<File>, range: Range<u64>) {
        drop(self.0.try_send((file.clone(), range)));
    }
}

/// Returns once the device has the dirty pages of `range`. Unlike `fdatasync`, it does not flush the device's cache. An
/// error needs no handling, because a read verifies its checksums.
fn write_range(file: &File, range: Range<u64>) {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (offset, length) = (range.start.strict_as(), (range.end - range.start).strict_as());
    // SAFETY: `file` keeps the descriptor open, and the call accesses no memory of this process.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) };
}
