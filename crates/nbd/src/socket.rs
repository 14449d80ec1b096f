//! A shareable non-blocking stream socket, Unix or TCP.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use wakedisk_export::DescriptorReservation;

/// The requested `SO_SNDBUF`. The kernel caps it at `net.core.wmem_max`.
const SEND_BUFFER_SIZE: usize = 2 << 20;
const MAX_SMALL_SEND_SIZE: usize = 1 << 10;
const SEND_RETRY_DELAY: Duration = Duration::from_millis(5);

/// Lets a Unix socket carry large payloads with fewer context switches. TCP tunes its buffer by itself.
pub fn enlarge_send_buffer(socket: impl AsFd) -> io::Result<()> {
    Ok(rustix::net::sockopt::set_socket_send_buffer_size(socket, SEND_BUFFER_SIZE)?)
}

pub struct Socket {
    /// Registered only for input. A Unix socket reports that it is writable whenever the peer reads from it, which would
    /// wake a thread after every reply.
    descriptor: AsyncFd<OwnedFd>,
    /// A duplicate that is registered for output, from a send that would block until a small one succeeds.
    blocked_output: Mutex<Option<(AsyncFd<OwnedFd>, DescriptorReservation)>>,
}

impl Socket {
    /// `descriptor` must be non-blocking.
    pub fn new(descriptor: impl Into<OwnedFd>) -> io::Result<Self> {
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor.into(), Interest::READABLE) }?;
        Ok(Self { descriptor, blocked_output: Mutex::new(None) })
    }

    /// Appends at least one byte to `buffer`, growing it to at most `capacity`. It allocates only when the socket is
    /// readable. The end of the stream is an error.
    pub fn poll_receive(&self, context: &mut Context, buffer: &mut Vec<u8>, capacity: usize) -> Poll<io::Result<()>> {
        loop {
            let mut guard = ready!(self.descriptor.poll_read_ready(context))?;
            let length = buffer.len();
            buffer.reserve_exact(capacity - length);
            let spare = &mut buffer.spare_capacity_mut()[..capacity - length];
            match rustix::net::recv(&self.descriptor, spare, RecvFlags::empty()) {
                Ok((_, 0)) => {
                    return Poll::Ready(Err(io::Error::new(io::ErrorKind::UnexpectedEof, "peer disconnected")));
                }
                Ok(((received, unused), _)) => {
                    // A short read emptied the socket, which saves the system call that would return EAGAIN.
                    if !unused.is_empty() {
                        guard.clear_ready();
                    }
                    let new_length = length + received.len();
                    // SAFETY: `recv` initialized `received`, which is the start of the spare capacity.
                    unsafe { buffer.set_len(new_length) };
                    return Poll::Ready(Ok(()));
                }
                Err(Errno::AGAIN) => guard.clear_ready(),
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
    }

    /// Appends every byte that has arrived. The peer must have closed the socket, so that its buffer bounds them.
    pub fn receive_remaining(&self, buffer: &mut Vec<u8>) {
        let mut part = [0; 16 << 10];
        while let Ok((length @ 1.., _)) = rustix::net::recv(&self.descriptor, &mut part, RecvFlags::empty()) {
            buffer.extend_from_slice(&part[..length]);
        }
    }

    pub fn poll_send(&self, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let mut blocked_output = self.blocked_output.lock();
        loop {
            let guard = match &*blocked_output {
                Some((output, _)) => Some(ready!(output.poll_write_ready(context))?),
                None => None,
            };
            let result = rustix::net::sendmsg(
                &self.descriptor,
                slices,
                &mut SendAncillaryBuffer::default(),
                SendFlags::NOSIGNAL,
            );
            match (result, guard) {
                (Err(Errno::AGAIN), Some(mut guard)) => guard.clear_ready(),
                (Err(Errno::AGAIN), None) => *blocked_output = Some(ready!(self.poll_register_output(context))),
                (result, _) => {
                    blocked_output
                        .take_if(|_| slices.iter().map(|slice| slice.len()).sum::<usize>() <= MAX_SMALL_SEND_SIZE);
                    return Poll::Ready(Ok(result?));
                }
            }
        }
    }

    /// A shortage of descriptors must not end a guest's connection, so the task is then woken to send again.
    fn poll_register_output(&self, context: &mut Context) -> Poll<(AsyncFd<OwnedFd>, DescriptorReservation)> {
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        let register = |duplicate| Ok(unsafe { AsyncFd::register_with_interest(duplicate, Interest::WRITABLE) }?);
        let open_output = |reservation| Ok((self.descriptor.get_ref().try_clone().and_then(register)?, reservation));
        DescriptorReservation::reserve_for_guest(1).and_then(open_output).map_or_else(
            |_| {
                let waker = context.waker().clone();
                tokio::spawn(tokio::time::sleep(SEND_RETRY_DELAY).map(|()| waker.wake()));
                Poll::Pending
            },
            Poll::Ready,
        )
    }

    pub async fn wait_for_hang_up(&self) {
        wakedisk_export::wait_for_hang_up(&self.descriptor).await;
    }

    pub async fn receive_exact(&self, length: usize) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::new();
        while buffer.len() < length {
            std::future::poll_fn(|context| self.poll_receive(context, &mut buffer, length)).await?;
        }
        Ok(buffer)
    }

    pub async fn send_all(&self, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            data = &data[std::future::poll_fn(|context| self.poll_send(context, &[IoSlice::new(data)])).await?..];
        }
        Ok(())
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}
