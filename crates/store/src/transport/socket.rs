//! A TCP socket that reports the progress of the current request, and whose uploads pass the uplink's gate.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::uplink::GatedUpload;
use crate::{Priority, ProgressTracker};

/// The kernel accepts no write while this many bytes are unsent, so a write that succeeds shows progress on the wire.
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// What a connection shares with its socket, which is hidden below hyper and TLS.
#[derive(Default)]
pub(super) struct SocketState {
    /// `None` once the socket is closed.
    descriptor: Option<RawFd>,
    written_bytes: u64,
    /// Sent and received by the current request.
    transferred_bytes: u64,
    upload: Option<GatedUpload>,
    pub is_write_pending: bool,
}

pub(super) type SharedSocketState = Arc<Mutex<SocketState>>;

impl SocketState {
    /// A request without a body or without a [`Priority`] bypasses the gate.
    pub fn start_request(&mut self, body_size: u64) {
        self.transferred_bytes = 0;
        let gated = self.descriptor.zip(Priority::get_current()).filter(|_| body_size > 0);
        self.upload =
            gated.map(|(socket, priority)| GatedUpload::start(socket, self.written_bytes, priority, body_size));
    }

    pub fn finish_upload(&mut self) {
        self.upload = None;
    }

    fn record_transfer(&mut self, byte_count: usize) {
        self.transferred_bytes += byte_count as u64;
        if let Some(progress) = ProgressTracker::get_current() {
            progress.record_transfer(self.transferred_bytes);
        }
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    state: SharedSocketState,
}

impl Socket {
    pub fn new(stream: TcpStream, state: SharedSocketState) -> io::Result<Self> {
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        state.lock().descriptor = Some(stream.as_raw_fd());
        Ok(Self { stream, state })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        (state.descriptor, state.upload) = (None, None);
    }
}

/// Returns the first `byte_count` bytes of `buffers`.
fn truncate_buffers<'a>(buffers: &'a [IoSlice<'_>], mut byte_count: usize) -> Vec<IoSlice<'a>> {
    let take_prefix = |buffer: &'a IoSlice<'_>| {
        let length = (byte_count > 0).then(|| buffer.len().min(byte_count))?;
        byte_count -= length;
        Some(IoSlice::new(&buffer[..length]))
    };
    buffers.iter().map_while(take_prefix).collect()
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.state.lock().record_transfer(buffer.filled().len() - previous_length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Self { stream, state } = &mut *self;
        let mut state = state.lock();
        state.is_write_pending = true;
        // A socket that is full would leave its grant unused.
        ready!(stream.poll_write_ready(context))?;
        let byte_count = ready!(match &state.upload {
            Some(upload) =>
                upload.poll_write(context, buffers.iter().map(|buffer| buffer.len()).sum(), |context, limit| {
                    Pin::new(stream).poll_write_vectored(context, &truncate_buffers(buffers, limit))
                }),
            None => Pin::new(stream).poll_write_vectored(context, buffers),
        })?;
        state.is_write_pending = false;
        state.written_bytes += byte_count as u64;
        state.record_transfer(byte_count);
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
