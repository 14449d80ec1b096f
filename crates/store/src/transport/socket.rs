//! A TCP socket that reports the progress of the current request.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::Progress;

/// The kernel accepts no write while this many bytes are unsent, so a write that succeeds shows progress on the wire.
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// What a connection shares with its socket, which is hidden below hyper and TLS.
#[derive(Default)]
pub(super) struct SocketState {
    /// Sent and received by the current request.
    transferred_bytes: AtomicU64,
    is_write_pending: AtomicBool,
}

impl SocketState {
    pub fn start_request(&self) {
        self.transferred_bytes.store(0, Relaxed);
    }

    pub fn is_write_pending(&self) -> bool {
        self.is_write_pending.load(Relaxed)
    }

    fn record_transfer(&self, byte_count: usize) {
        let total_bytes = self.transferred_bytes.fetch_add(byte_count as u64, Relaxed) + byte_count as u64;
        if let Some(progress) = Progress::get_current() {
            progress.record_transfer(total_bytes);
        }
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    state: Arc<SocketState>,
}

impl Socket {
    pub fn new(stream: TcpStream, state: Arc<SocketState>) -> io::Result<Self> {
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Ok(Self { stream, state })
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.state.record_transfer(buffer.filled().len() - previous_length);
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
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.state.is_write_pending.store(result.is_pending(), Relaxed);
        result.map_ok(|byte_count| {
            self.state.record_transfer(byte_count);
            byte_count
        })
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
