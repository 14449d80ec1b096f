//! The server of one export.

mod handshake;
mod reply;
mod request;
mod transmission;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wakedisk_block::BlockDevice;
use wakedisk_export::{Connection, DetachedServer, Listener, SessionState, SharedFd, Shutdown, TransmissionLock};

use self::handshake::HandshakeState;
use self::transmission::Transmission;
use crate::socket::{Socket, enlarge_send_buffer};
use crate::uri::format_unix_uri;

/// Serves one device on one Unix socket, to one client at a time. Dropping it starts to close it.
pub struct Server {
    uri: String,
    listener: Listener<Session>,
}

/// A connection with no request in flight.
#[derive(Serialize, Deserialize)]
pub struct Session {
    socket: SharedFd,
    transmission: Transmission,
    /// Replaces `transmission` before that phase.
    handshake: Option<HandshakeState>,
}

impl SessionState for Session {
    fn is_transmitting(&self) -> bool {
        self.handshake.is_none()
    }
}

struct Export {
    name: String,
    device: Arc<dyn BlockDevice>,
    transmission_lock: TransmissionLock<Socket>,
}

impl Server {
    /// The descriptors that are reserved for each connection.
    pub const CONNECTION_DESCRIPTOR_COUNT: usize = 1;

    /// Serves `device` as `export_name` at `socket_path`, with mode 0600. Must be called within a Tokio runtime.
    ///
    /// Every other name is refused, including the empty default name.
    pub fn bind(socket_path: &Path, export_name: &str, device: Arc<dyn BlockDevice>) -> io::Result<Self> {
        Self::start(socket_path, export_name, device, None)
    }

    /// Like [`Self::bind`], but continues `predecessor` if it is given.
    pub fn start(
        socket_path: &Path,
        export_name: &str,
        device: Arc<dyn BlockDevice>,
        predecessor: Option<DetachedServer<Session>>,
    ) -> io::Result<Self> {
        let export =
            Arc::new(Export { name: export_name.to_owned(), device, transmission_lock: TransmissionLock::default() });
        let listener = Listener::start(
            socket_path,
            predecessor,
            Self::CONNECTION_DESCRIPTOR_COUNT,
            move |connection, shutdown| {
                export.device.get_guest_scope().instrument(serve_connection(export.clone(), connection, shutdown))
            },
        )?;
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

    /// Completes the requests in flight, and returns the sockets with the client still connected. Afterwards the device
    /// gets no more calls.
    pub async fn detach(&self) -> DetachedServer<Session> {
        self.listener.detach().await
    }
}

async fn serve_connection(
    export: Arc<Export>,
    connection: Connection<Session>,
    shutdown: Shutdown,
) -> io::Result<Option<Session>> {
    let (stream, transmission, handshake): (OwnedFd, _, _) = match connection {
        Connection::Accepted(stream) => (stream.into(), Transmission::default(), Some(HandshakeState::default())),
        Connection::Resumed(session) => ({ session.socket }.duplicate()?, session.transmission, session.handshake),
    };
    enlarge_send_buffer(&stream)?;
    let socket = Arc::new(Socket::new(stream)?);
    let detach = |transmission, handshake| {
        Ok(Some(Session { socket: SharedFd::new(socket.as_fd().try_clone_to_owned()?), transmission, handshake }))
    };
    let negotiation = match handshake {
        None => export.transmission_lock.acquire(&socket).await.map(|guard| (transmission, guard)),
        Some(mut state) => {
            match shutdown.token.run_until_cancelled(handshake::negotiate(&export, &socket, &mut state)).await {
                Some(negotiation) => negotiation?,
                None if shutdown.is_detaching() => return detach(transmission, Some(state)),
                None => None,
            }
        }
    };
    let Some((transmission, guard)) = negotiation else { return Ok(None) };
    export.device.record_new_client();
    let result = transmission::serve_requests(&socket, &export.device, transmission, &shutdown).await;
    if !shutdown.token.is_cancelled() {
        export.device.record_disconnection();
    }
    let Some(transmission) = result? else { return Ok(None) };
    // The session keeps the export, so a client that waits for it must not start.
    std::mem::forget(guard);
    detach(transmission, None)
}
