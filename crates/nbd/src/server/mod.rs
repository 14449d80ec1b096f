//! The server of one export: its socket, its connections and the rule that only one of them transmits.

mod handshake;
mod reply;
mod request;
mod transmission;

use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{Mutex, MutexGuard, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_block::BlockDevice;
use wakedisk_export::SocketFile;

use crate::socket::Socket;
use crate::uri::format_unix_uri;

/// Further connections to an export wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 16;
/// How long a new client waits for the transmitting client to disconnect before it is refused.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves one device on one Unix socket. Dropping it starts to close it.
pub struct Server {
    uri: String,
    export: Arc<Export>,
}

struct Export {
    name: String,
    device: Arc<dyn BlockDevice>,
    /// Held by the transmitting connection until its last request has completed. Otherwise a write of a broken
    /// connection could overwrite a later write of its replacement.
    transmission_lock: Mutex<()>,
    transmitting_socket: parking_lot::Mutex<Weak<Socket>>,
    shutdown: CancellationToken,
    tasks: TaskTracker,
}

impl Server {
    /// Serves `device` as `export_name` at `socket_path`, with mode 0600. Must be called within a Tokio runtime.
    ///
    /// Every other name is refused, including the empty default name.
    pub fn bind(socket_path: &Path, export_name: &str, device: Arc<dyn BlockDevice>) -> io::Result<Self> {
        let (socket_file, listener) = SocketFile::bind(socket_path)?;
        let listener = UnixListener::from_std(listener)?;
        let uri = format_unix_uri(export_name, socket_file.path());
        let export = Arc::new(Export {
            name: export_name.to_owned(),
            device,
            transmission_lock: Mutex::default(),
            transmitting_socket: parking_lot::Mutex::default(),
            shutdown: CancellationToken::new(),
            tasks: TaskTracker::new(),
        });
        let accepting_export = export.clone();
        export.tasks.spawn(async move {
            accepting_export.shutdown.run_until_cancelled(accept_connections(&accepting_export, &listener)).await;
            drop(socket_file);
        });
        export.tasks.close();
        Ok(Self { uri, export })
    }

    /// The `nbd+unix://` URI of the export.
    pub fn uri(&self) -> &str {
        &self.uri
    }

    /// Removes the socket, completes the requests in flight and disconnects. Afterwards the device gets no more calls.
    ///
    /// Requests that have not started get no reply, so a reconnecting client sends them again. This waits for the device
    /// without limit, but only briefly for a client that does not read. It is idempotent and cancel-safe.
    pub async fn close(&self) {
        self.export.shutdown.cancel();
        self.export.tasks.wait().await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.export.shutdown.cancel();
    }
}

impl Export {
    /// Makes `socket` the transmitting connection, once its predecessor has drained. Returns `None` if another client
    /// stays connected: a tool that is pointed at a running guest's disk must not disconnect that guest.
    async fn acquire_transmission(&self, socket: &Arc<Socket>) -> Option<MutexGuard<'_, ()>> {
        loop {
            if let Ok(guard) = timeout(REPLACEMENT_TIMEOUT, self.transmission_lock.lock()).await {
                *self.transmitting_socket.lock() = Arc::downgrade(socket);
                return Some(guard);
            }
            let holder = self.transmitting_socket.lock().upgrade();
            if socket.is_peer_closed() || holder.is_some_and(|holder| !holder.is_peer_closed()) {
                return None;
            }
        }
    }
}

async fn accept_connections(export: &Arc<Export>, listener: &UnixListener) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                let connection_export = export.clone();
                export.tasks.spawn(async move {
                    log_connection_end(&connection_export, serve_connection(&connection_export, stream).await);
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(export = export.name, %error, "cannot accept an NBD connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(export: &Export, stream: UnixStream) -> io::Result<()> {
    let socket = Arc::new(Socket::new(stream.into_std()?)?);
    socket.enlarge_send_buffer()?;
    let negotiation = export.shutdown.run_until_cancelled(handshake::negotiate(export, &socket)).await;
    let Some((options, _transmission_guard)) = negotiation.transpose()?.flatten() else { return Ok(()) };
    transmission::serve_requests(&socket, &export.device, options, &export.shutdown).await
}

fn log_connection_end(export: &Export, result: io::Result<()>) {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match result {
        Err(error) if !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            tracing::warn!(export = export.name, %error, "closed an NBD connection");
        }
        _ => tracing::debug!(export = export.name, "NBD client disconnected"),
    }
}
