//! The server's end of `/dev/fuse`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::io::unix::{AsyncFd, AsyncFdReadyGuard};
use wakedisk_export::SharedFd;

use crate::buffers::{RequestBuffer, with_message_buffer};
use crate::protocol::{
    FUSE_NOTIFY_INVAL_INODE, FUSE_NOTIFY_RESEND, FUSE_NOTIFY_STORE, encode_attribute_invalidation, encode_header,
    encode_size_extension,
};

/// The kernel reports an ended connection only as an error.
const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);

pub struct Connection(AsyncFd<Arc<File>>);

/// Returns whether the file of the connection `descriptor` is unmounted and closed, or the connection is aborted.
pub fn has_ended(descriptor: &SharedFd) -> bool {
    let mut descriptors = [PollFd::new(&descriptor.0, PollFlags::empty())];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok_and(|ready_count| ready_count > 0)
}

impl Connection {
    /// `descriptor` must be non-blocking.
    pub fn new(descriptor: SharedFd) -> io::Result<Self> {
        // SAFETY: the file stays open and unchanged while this value shares it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor.0, INTEREST) }?))
    }

    /// Waits until a request may be queued, or the connection has ended. Cancel-safe.
    pub async fn wait_for_requests(&self) -> io::Result<AsyncFdReadyGuard<'_, Arc<File>>> {
        self.0.ready(INTEREST).await
    }

    /// Waits until the file is unmounted and closed, or the connection is aborted.
    pub async fn wait_until_ended(&self) -> io::Result<()> {
        self.0.ready(Interest::ERROR).await.map(drop)
    }

    /// Reads one request. Fails with `ENODEV` once the file is unmounted and closed, or the connection is aborted.
    pub fn read_request<'a>(&self, buffer: &'a mut RequestBuffer) -> io::Result<&'a [u8]> {
        let buffer = buffer.populate_pages();
        let length = rustix::io::retry_on_intr(|| rustix::io::read(self.0.get_ref(), &mut *buffer))?;
        Ok(&buffer[..length])
    }

    /// Never blocks.
    pub fn send_reply(&self, unique: u64, result: Result<&[u8], Errno>) {
        let (status, body) = result.map_or_else(|error| (-error.raw_os_error(), &[][..]), |body| (0, body));
        self.send_message(unique, status, body);
    }

    /// Changes no byte of the file, so it may be late or repeated.
    pub fn announce_size(&self, size: u64) {
        // A loop device, and an asynchronous read, use the kernel's copy of the size without revalidating it. Only a store
        // of data extends that, and a mapping may have the last page. The kernel sets the size before it copies the data,
        // so the one byte is at an invalid address, and the call fails with `EFAULT`.
        let body = encode_size_extension(size);
        let header = encode_header(0, FUSE_NOTIFY_STORE, body.len() + 1);
        let parts = [(header.as_ptr(), header.len()), (body.as_ptr(), body.len()), (std::ptr::null(), 1)]
            .map(|(address, iov_len)| libc::iovec { iov_base: address.cast_mut().cast(), iov_len });
        // SAFETY: `parts` has 3 elements, and the kernel only reads from their addresses, which it validates.
        unsafe { libc::writev(self.0.as_raw_fd(), parts.as_ptr(), 3) };
        self.send_message(0, FUSE_NOTIFY_INVAL_INODE, &encode_attribute_invalidation());
    }

    /// Queues again the requests that have been read and not answered.
    pub fn request_resend(&self) {
        self.send_message(0, FUSE_NOTIFY_RESEND, &[]);
    }

    fn send_message(&self, unique: u64, status: i32, body: &[u8]) {
        let header = encode_header(unique, status, body.len());
        match with_message_buffer(&header, body, |message| rustix::io::write(self.0.get_ref(), message)) {
            // The connection has ended, or the buffer of the requesting process is not mapped.
            Ok(_) | Err(Errno::NOENT | Errno::NODEV | Errno::FAULT) => {}
            Err(error) => tracing::warn!(unique, status, %error, "the kernel refused a FUSE message"),
        }
    }
}
