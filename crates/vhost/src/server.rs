//! The server of one export.

use std::io;
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vhost::vhost_user::{BackendReqHandler, Error};
use wakedisk_block::BlockDevice;
use wakedisk_export::{Listener, TransmissionLock, format_socket_uri, wait_for_hang_up};

use crate::URI_SCHEME;
use crate::control::Controller;
use crate::request::Disk;

/// The control thread ends after this time without a message.
const BURST_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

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

    /// Listens again if the socket's file has been deleted. Existing connections are not affected.
    pub fn restore_socket(&self) -> io::Result<()> {
        self.listener.restore_socket()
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

    stream.set_nonblocking(false)?;
    // SAFETY: the `Arc` keeps the socket open, and a `UnixStream` never changes its descriptor.
    let socket = unsafe { AsyncFd::register_with_interest(stream.clone(), Interest::READABLE) }?;
    let (stop, cancellation, queue_tasks) = (shutdown.child_token(), CancellationToken::new(), TaskTracker::new());
    let controller = Controller::new(export.disk.clone(), stop.clone(), cancellation.clone(), queue_tasks.clone());
    let result = tokio::select! {
        biased;
        () = shutdown.cancelled() => Ok(()),
        result = serve_control_messages(&socket, controller) => result,
        () = wait_for_hang_up(&socket) => Ok(()),
    };

    // A disconnected VMM may reuse the guest's buffers, so the queues drain first. None starts after `stop`.
    stop.cancel();
    queue_tasks.close();
    tokio::select! {
        () = queue_tasks.wait() => {}
        () = wait_for_hang_up(&socket) => cancellation.cancel(),
    }
    queue_tasks.wait().await;
    stream.shutdown(Shutdown::Both)?;
    result
}

/// The vhost crate blocks on its socket, and a message can wait for a stalled request. Each burst of messages therefore
/// gets a thread: not one of the blocking pool, which that request may need.
async fn serve_control_messages(socket: &AsyncFd<Arc<UnixStream>>, controller: Controller) -> io::Result<()> {
    let stream = socket.get_ref();
    let mut handler = BackendReqHandler::from_stream(stream.try_clone()?, Arc::new(Mutex::new(controller)));
    loop {
        socket.readable().await?.clear_ready();
        let (stream, (result_sender, result)) = (stream.clone(), oneshot::channel());
        std::thread::Builder::new().name("vhost-control".into()).spawn(move || {
            let result = handle_burst(&stream, &mut handler);
            // An error means that the connection is closing.
            let _ = result_sender.send(result.map(|()| handler));
        })?;
        handler = match result.await.map_err(io::Error::other)? {
            Ok(handler) => handler,
            Err(Error::Disconnected | Error::SocketBroken(_)) => return Ok(()),
            Err(error) => return Err(io::Error::other(error)),
        };
    }
}

fn handle_burst(stream: &UnixStream, handler: &mut BackendReqHandler<Mutex<Controller>>) -> Result<(), Error> {
    let poll_stream = || poll(&mut [PollFd::new(stream, PollFlags::IN)], Some(&BURST_TIMEOUT));
    while retry_on_intr(poll_stream).map_err(|error| Error::SocketError(error.into()))? > 0 {
        handler.handle_request()?;
    }
    Ok(())
}
