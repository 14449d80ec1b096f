//! The server of one export.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vhost::vhost_user::{BackendReqHandler, Error};
use wakedisk_block::BlockDevice;
use wakedisk_export::{Listener, TransmissionLock, format_socket_uri};

use crate::URI_SCHEME;
use crate::control::Controller;
use crate::request::Disk;

/// Serves one device on one Unix socket, to one VMM at a time. Dropping it starts to close it.
///
/// vhost-user has no export names, so the socket path alone tells a reconnecting VMM that it has the same disk.
pub struct Server {
    uri: String,
    listener: Listener,
}

struct Export {
    disk: Arc<Disk>,
    transmission_lock: TransmissionLock<UnixStream>,
}

impl Server {
    /// Serves `device` at `socket_path`, with mode 0600. Must be called within a Tokio runtime.
    ///
    /// The guest sees the first 20 bytes of `serial` as the disk's serial number.
    pub fn bind(socket_path: &Path, serial: &str, device: Arc<dyn BlockDevice>) -> io::Result<Self> {
        let disk = Arc::new(Disk::new(device, serial));
        let export = Arc::new(Export { disk, transmission_lock: TransmissionLock::default() });
        let listener =
            Listener::bind(socket_path, move |stream, shutdown| serve_connection(export.clone(), stream, shutdown))?;
        Ok(Self { uri: format_socket_uri(URI_SCHEME, serial, listener.path()), listener })
    }

    /// The URI of the export: `vhost-user-blk+unix:///SERIAL?socket=PATH`.
    pub fn uri(&self) -> &str {
        &self.uri
    }

    /// Removes the socket, completes the requests in flight and disconnects. Afterwards the device gets no more calls.
    ///
    /// Requests that have not started stay in their queue, where the next server finds them. This is idempotent and
    /// cancel-safe.
    pub async fn close(&self) {
        self.listener.close().await;
    }
}

async fn serve_connection(export: Arc<Export>, stream: UnixStream, shutdown: CancellationToken) -> io::Result<()> {
    let stream = Arc::new(stream);
    let Some(guard) = shutdown.run_until_cancelled(export.transmission_lock.acquire(&stream)).await else {
        return Ok(());
    };
    let _transmission_guard = guard.ok_or_else(|| io::Error::other("the export is in use by another VMM"))?;

    // The vhost crate blocks on its socket, so control messages get a thread. Queues run as tasks.
    stream.set_nonblocking(false)?;
    let (stop, queue_tasks) = (shutdown.child_token(), TaskTracker::new());
    let controller = Controller::new(export.disk.clone(), stop.clone(), queue_tasks.clone());
    let mut handler = BackendReqHandler::from_stream(stream.try_clone()?, Arc::new(Mutex::new(controller)));
    let (result_sender, mut result) = oneshot::channel();
    std::thread::Builder::new()
        .name("vhost-control".into())
        .spawn(move || result_sender.send(std::iter::repeat_with(|| handler.handle_request()).find_map(Result::err)))?;
    let result = shutdown.run_until_cancelled(&mut result).await;

    // A disconnected VMM may reuse the guest's buffers, so the queues drain first. None starts after `stop`.
    stop.cancel();
    queue_tasks.close();
    queue_tasks.wait().await;
    stream.shutdown(Shutdown::Both)?;
    match result.transpose().map_err(io::Error::other)?.flatten() {
        None | Some(Error::Disconnected | Error::SocketBroken(_)) => Ok(()),
        Some(error) => Err(io::Error::other(error)),
    }
}
