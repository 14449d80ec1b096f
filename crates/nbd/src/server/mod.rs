//! The server of one export.

mod handshake;
mod reply;
mod request;
mod transmission;

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use wakedisk_block::BlockDevice;
use wakedisk_export::{Listener, TransmissionLock};

use crate::socket::Socket;
use crate::uri::format_unix_uri;

/// Serves one device on one Unix socket, to one client at a time. Dropping it starts to close it.
pub struct Server {
    uri: String,
    listener: Listener,
}

struct Export {
    name: String,
    device: Arc<dyn BlockDevice>,
    transmission_lock: TransmissionLock<Socket>,
}

impl Server {
    /// Serves `device` as `export_name` at `socket_path`, with mode 0600. Must be called within a Tokio runtime.
    ///
    /// Every other name is refused, including the empty default name.
    pub fn bind(socket_path: &Path, export_name: &str, device: Arc<dyn BlockDevice>) -> io::Result<Self> {
        let export =
            Arc::new(Export { name: export_name.to_owned(), device, transmission_lock: TransmissionLock::default() });
        let listener =
            Listener::bind(socket_path, move |stream, shutdown| serve_connection(export.clone(), stream, shutdown))?;
        Ok(Self { uri: format_unix_uri(export_name, listener.path()), listener })
    }

    /// The `nbd+unix://` URI of the export.
    pub fn uri(&self) -> &str {
        &self.uri
    }

    /// Listens again if the socket's file has been deleted. Existing connections are not affected.
    pub fn restore_socket(&self) -> io::Result<()> {
        self.listener.restore_socket()
    }

    /// Removes the socket, completes the requests in flight and disconnects. Afterwards the device gets no more calls.
    ///
    /// Requests that have not started get no reply, so a reconnecting client sends them again. This waits for the device
    /// without limit, but only briefly for a client that does not read. It is idempotent and cancel-safe.
    pub async fn close(&self) {
        self.listener.close().await;
    }
}

async fn serve_connection(export: Arc<Export>, stream: UnixStream, shutdown: CancellationToken) -> io::Result<()> {
    let socket = Arc::new(Socket::new(stream)?);
    socket.enlarge_send_buffer()?;
    let negotiation = shutdown.run_until_cancelled(handshake::negotiate(&export, &socket)).await;
    let Some((options, _transmission_guard)) = negotiation.transpose()?.flatten() else { return Ok(()) };
    transmission::serve_requests(&socket, &export.device, options, &shutdown).await
}
