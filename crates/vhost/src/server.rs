//! The server of one export.

use std::io::{self, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use az::StrictAs;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{DupFlags, ioctl_fionread, retry_on_intr};
use rustix::net::{RecvFlags, SendFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vhost::vhost_user::message::{BackendReq, FrontendReq, MAX_MSG_SIZE, VhostUserVirtioFeatures};
use vhost::vhost_user::{BackendReqHandler, Error};
use wakedisk_block::BlockDevice;
use wakedisk_export::{
    Connection, DetachedServer, Listener, SharedFd, Shutdown, TransmissionLock, format_socket_uri,
    receive_with_descriptors, wait_for_hang_up,
};

use crate::URI_SCHEME;
use crate::control::{Controller, SMALL_DEVICE_DESCRIPTOR_COUNT};
use crate::descriptors::Notifier;
use crate::request::Disk;
use crate::session::{DeviceConfig, Session};

type Handler = BackendReqHandler<Mutex<Controller>>;

/// The control thread ends after this time without a message.
const BURST_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// The request, the flags and the size of the payload.
const HEADER_SIZE: usize = 12;

/// Serves one device on one Unix socket, to one VMM at a time. Dropping it starts to close it.
///
/// vhost-user has no export names, so the socket path alone tells a reconnecting VMM that it has the same disk.
pub struct Server {
    uri: String,
    export: Arc<Export>,
    listener: Listener<Session>,
}

struct Export {
    disk: Arc<Disk>,
    transmission_lock: TransmissionLock<UnixStream>,
    /// The socket on which the transmitting VMM receives notifications.
    backend_channel: parking_lot::Mutex<Option<SharedFd>>,
    /// The size that the transmitting VMM last read from this server, or 0.
    reported_size: AtomicU64,
    /// Whether a VMM that reconnected would have completed requests executed again.
    is_abandoned: AtomicBool,
}

impl Export {
    fn announce_size(&self) {
        if let Some(channel) = &*self.backend_channel.lock() {
            let message = encode_message(BackendReq::CONFIG_CHANGE_MSG.into(), &[]);
            // A VMM that is gone, or that does not read its notifications, loses nothing else by missing this one.
            let _ = rustix::net::send(&channel.0, &message, SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }
}

impl Server {
    /// The descriptors that are reserved for each connection: its socket and its notification channel, twice each, and
    /// those of a small device.
    pub const CONNECTION_DESCRIPTOR_COUNT: usize = 4 + SMALL_DEVICE_DESCRIPTOR_COUNT;

    /// Serves `device` at `socket_path`, with mode 0600. Must be called within a Tokio runtime.
    ///
    /// The guest sees the first 20 bytes of `serial` as the disk's serial number.
    pub fn bind(socket_path: &Path, serial: &str, device: Arc<dyn BlockDevice>) -> io::Result<Self> {
        Self::start(socket_path, serial, device, None)
    }

    /// Like [`Self::bind`], but continues `predecessor` if it is given.
    pub fn start(
        socket_path: &Path,
        serial: &str,
        device: Arc<dyn BlockDevice>,
        predecessor: Option<DetachedServer<Session>>,
    ) -> io::Result<Self> {
        // The wake reports this failure to its client, whereas a VMM would only see its connection close.
        Notifier::get_shared()?;
        let disk = Arc::new(Disk::new(device, serial));
        let export = Arc::new(Export {
            disk,
            transmission_lock: Default::default(),
            backend_channel: Default::default(),
            reported_size: 0.into(),
            is_abandoned: false.into(),
        });
        let served_export = export.clone();
        let listener = Listener::start(
            socket_path,
            predecessor,
            Self::CONNECTION_DESCRIPTOR_COUNT,
            move |connection, shutdown| {
                let scope = served_export.disk.device.get_guest_scope();
                scope.instrument(serve_connection(served_export.clone(), connection, shutdown))
            },
        )?;
        Ok(Self { uri: format_socket_uri(URI_SCHEME, serial, listener.path()), export, listener })
    }

    /// Tells the VMM to read the device's size again, if it receives notifications.
    pub fn announce_size(&self) {
        self.export.announce_size();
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

    /// Completes the requests in flight, and returns the sockets with the VMM still connected. Afterwards the device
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
    let (stream, backend_channel, config) = match connection {
        Connection::Accepted(stream) => (Arc::new(stream), None, None),
        Connection::Resumed(Session { socket, backend_channel, device }) => {
            (Arc::new(socket.duplicate()?), backend_channel, Some(device))
        }
    };
    let Some(guard) = shutdown.run_handshake(export.transmission_lock.acquire(&stream)).await else { return Ok(None) };
    let guard = guard.ok_or_else(|| io::Error::other("the export is in use by another VMM"))?;
    if export.is_abandoned.load(Relaxed) {
        return Err(io::Error::other("a memory fault has ended the export's attachment"));
    }
    *export.backend_channel.lock() = backend_channel;
    export.reported_size.store(0, Relaxed);
    export.disk.device.record_new_client();

    stream.set_nonblocking(false)?;
    // SAFETY: the `Arc` keeps the socket open, and a `UnixStream` never changes its descriptor.
    let socket = unsafe { AsyncFd::register_with_interest(stream.clone(), Interest::READABLE) }?;
    let (stop, cancellation, queue_tasks) =
        (shutdown.token.child_token(), CancellationToken::new(), TaskTracker::new());
    let vmm_pid = get_peer_pid(&stream);
    let controller =
        Controller::new(export.disk.clone(), vmm_pid, stop.clone(), cancellation.clone(), queue_tasks.clone());
    let memory_fault = controller.get_memory_fault();
    let controller = Arc::new(Mutex::new(controller));
    let serve_control = async {
        let handler = create_handler(&stream, &controller, config)?;
        serve_control_messages(&export, &socket, handler, &shutdown).await
    };
    // A detachment waits for the current message, so that the successor starts at the next one.
    let wait_for_close = async {
        shutdown.token.cancelled().await;
        if shutdown.is_detaching() {
            std::future::pending().await
        }
    };
    let result = tokio::select! {
        biased;
        () = wait_for_close => Ok(()),
        result = memory_fault.wait_for_failure() => result,
        result = serve_control => result,
        () = wait_for_hang_up(&socket) => Err(io::ErrorKind::UnexpectedEof.into()),
    };

    // A disconnected VMM may reuse the guest's buffers, so the queues drain first. None starts after `stop`.
    stop.cancel();
    queue_tasks.close();
    tokio::select! {
        () = queue_tasks.wait() => {}
        () = wait_for_hang_up(&socket) => cancellation.cancel(),
    }
    queue_tasks.wait().await;
    if memory_fault.has_used_ring_gap.load(Relaxed) {
        tracing::error!("a memory fault left a gap in a used ring, so the guest cannot continue");
        export.is_abandoned.store(true, Relaxed);
        // This also refuses the guest after a restart or an upgrade, which wait for this connection.
        export.disk.device.abandon_guest().await;
    }
    let result = result.and_then(|()| memory_fault.check_accesses());
    let backend_channel = export.backend_channel.lock().take();
    if result.is_ok() && shutdown.is_detaching() {
        // The session keeps the export, so a VMM that waits for it must not start.
        std::mem::forget(guard);
        let device = Controller::export_config(&controller).await?;
        return Ok(Some(Session { socket: SharedFd::new(stream.try_clone()?), backend_channel, device }));
    }
    if !shutdown.token.is_cancelled() {
        export.disk.device.record_disconnection();
    }
    stream.shutdown(std::net::Shutdown::Both)?;
    result.map(|()| None)
}

/// Returns 0 for a process outside this PID namespace, which the credentials of rustix cannot represent.
fn get_peer_pid(stream: &UnixStream) -> u32 {
    let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (pointer, mut length) = ((&raw mut credentials).cast(), size_of::<libc::ucred>().strict_as());
    // SAFETY: `pointer` has `length` writable bytes. A failure leaves them unchanged.
    unsafe { libc::getsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, pointer, &raw mut length) };
    credentials.pid.unsigned_abs()
}

fn encode_message(request: u32, payload: &[u8]) -> Vec<u8> {
    const VERSION_FLAG: u32 = 1;
    [[request, VERSION_FLAG, payload.len().strict_as::<u32>()].map(u32::to_ne_bytes).as_flattened(), payload].concat()
}

/// With `config`, continues where the handler of another process stopped.
fn create_handler(
    stream: &UnixStream,
    controller: &Arc<Mutex<Controller>>,
    config: Option<DeviceConfig>,
) -> io::Result<Handler> {
    let Some(config) = config else { return Ok(Handler::from_stream(stream.try_clone()?, controller.clone())) };
    // A handler keeps the negotiated features private. It learns them from a replay on a temporary socket.
    let (mut sender, receiver) = UnixStream::pair()?;
    let descriptor = receiver.as_raw_fd();
    let mut handler = Handler::from_stream(receiver, controller.clone());
    let features = config.features | VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();
    for (request, payload) in [
        (FrontendReq::GET_FEATURES, &[][..]),
        (FrontendReq::SET_FEATURES, &features.to_ne_bytes()),
        (FrontendReq::SET_PROTOCOL_FEATURES, &config.protocol_features.to_ne_bytes()),
    ] {
        sender.write_all(&encode_message(request.into(), payload))?;
        handler.handle_request()?;
    }
    // SAFETY: `handler` keeps `descriptor` open, and `ManuallyDrop` leaves it the only owner.
    let mut descriptor = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(descriptor) });
    rustix::io::dup3(stream, &mut descriptor, DupFlags::CLOEXEC)?;
    controller.lock().expect("a panic aborts the process").import_config(config)?;
    Ok(handler)
}

/// Succeeds only between two messages, once `shutdown` is cancelled.
///
/// The vhost crate blocks on its socket, and a message can wait for a stalled request. Each burst of messages therefore
/// gets a thread: not one of the blocking pool, which that request may need.
async fn serve_control_messages(
    export: &Arc<Export>,
    socket: &AsyncFd<Arc<UnixStream>>,
    mut handler: Handler,
    shutdown: &Shutdown,
) -> io::Result<()> {
    while let Some(readiness) = shutdown.token.run_until_cancelled(socket.readable()).await {
        readiness?.clear_ready();
        let (export, stream, stop) = (export.clone(), socket.get_ref().clone(), shutdown.token.clone());
        let (result_sender, result) = oneshot::channel();
        std::thread::Builder::new().name("vhost-control".into()).spawn(move || {
            let _scope = export.disk.device.get_guest_scope().enter();
            let result = handle_burst(&export, &stream, &mut handler, &stop);
            // An error means that the connection is closing.
            let _ = result_sender.send(result.map(|()| handler));
        })?;
        handler = result.await.map_err(io::Error::other)??;
    }
    Ok(())
}

/// Returns whether the handler can read a message and reply, or fail, without waiting for the VMM. A part of a message
/// stays in the socket, where a successor finds it.
fn wait_for_message(stream: &UnixStream) -> io::Result<bool> {
    let poll_stream = |flags, timeout| {
        let mut descriptors = [PollFd::new(stream, flags)];
        retry_on_intr(|| poll(&mut descriptors, Some(&timeout))).map(|_| descriptors[0].revents())
    };
    let events = poll_stream(PollFlags::IN | PollFlags::RDHUP, BURST_TIMEOUT)?;
    if events.is_empty() {
        return Ok(false);
    } else if poll_stream(PollFlags::OUT, Timespec::default())?.is_empty() {
        return Err(io::Error::other("the VMM does not read the replies to its messages"));
    } else if events != PollFlags::IN {
        return Ok(true);
    }
    let (queued_size, mut header) = (ioctl_fionread(stream)?.strict_as::<usize>(), [0; HEADER_SIZE]);
    if queued_size < HEADER_SIZE {
        return Ok(false);
    } else if rustix::net::recv(stream, &mut header, RecvFlags::PEEK)?.0 < HEADER_SIZE {
        return Err(io::Error::other("the VMM sent descriptors with a part of a message's header"));
    }
    let payload_size = u32::from_ne_bytes(header.as_chunks().0[2]).strict_as::<usize>();
    Ok(payload_size > MAX_MSG_SIZE || queued_size >= HEADER_SIZE + payload_size)
}

fn handle_burst(
    export: &Export,
    stream: &UnixStream,
    handler: &mut Handler,
    stop: &CancellationToken,
) -> io::Result<()> {
    while wait_for_message(stream)? && !stop.is_cancelled() {
        // The vhost crate neither sends configuration changes on this channel nor reveals its descriptor.
        let (request, mut descriptors) = receive_with_descriptors(stream, RecvFlags::PEEK)?;
        let request = FrontendReq::try_from(u32::from_ne_bytes(request)).ok();
        if request == Some(FrontendReq::GET_CONFIG) {
            export.reported_size.store(export.disk.device.size(), Relaxed);
        }
        handler.handle_request().map_err(|error| match error {
            Error::Disconnected | Error::SocketBroken(_) => io::ErrorKind::UnexpectedEof.into(),
            error => io::Error::other(error),
        })?;
        if request == Some(FrontendReq::SET_BACKEND_REQ_FD) {
            // The handler has verified that it is a socket. The previous one is closed without the lock.
            let _previous_channel = std::mem::replace(&mut *export.backend_channel.lock(), descriptors.pop());
        }
        // QEMU ignores a notification while the device is stopped, and does not read the size when it reconnects.
        if request == Some(FrontendReq::SET_VRING_KICK)
            && export.reported_size.load(Relaxed) != export.disk.device.size()
        {
            export.announce_size();
        }
    }
    Ok(())
}
