//! Accepts the connections of one export, and waits for them when it closes or moves to another process.

use std::future::poll_fn;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use tokio::net::UnixListener;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::descriptor_budget::DescriptorReservation;
use crate::shared_fd::SharedFd;
use crate::socket_file::SocketFile;
use wakedisk_executor::spawn_task;

/// Further connections wait in the listen backlog.
const MAX_CONNECTION_COUNT: usize = 16;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a detachment waits for [`Shutdown::run_handshake`].
const HANDSHAKE_GRACE: Duration = Duration::from_secs(1);

/// What another process needs to continue a server without its client noticing. `S` is the protocol's session state.
#[derive(Serialize, Deserialize)]
pub struct DetachedServer<S> {
    /// Absent if the server has only `session`.
    pub listener: Option<SharedFd>,
    pub session: Option<S>,
    /// The connections that are not transmitting yet.
    pub handshakes: Vec<S>,
}

/// The state of a detached connection.
pub trait SessionState: Send + 'static {
    fn is_transmitting(&self) -> bool {
        true
    }
}

impl<S> Default for DetachedServer<S> {
    fn default() -> Self {
        Self { listener: None, session: None, handshakes: Vec::new() }
    }
}

pub enum Connection<S> {
    /// The stream is non-blocking.
    Accepted(UnixStream),
    Resumed(S),
}

/// Tells the connections of a listener to drain and end.
#[derive(Clone, Default)]
pub struct Shutdown {
    pub token: CancellationToken,
    is_detaching: Arc<AtomicBool>,
}

impl Shutdown {
    /// Whether the transmitting connection must leave its client connected, and return its session.
    pub fn is_detaching(&self) -> bool {
        self.is_detaching.load(Ordering::Acquire)
    }

    /// Runs `handshake`, which precedes transmission, unless the shutdown ends it.
    pub async fn run_handshake<T>(&self, handshake: impl Future<Output = T>) -> Option<T> {
        let wait_for_end = async {
            self.token.cancelled().await;
            if self.is_detaching() {
                tokio::time::sleep(HANDSHAKE_GRACE).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_end => None,
            output = handshake => Some(output),
        }
    }
}

/// Reserves the descriptors of a listener's connections.
struct ConnectionDescriptors {
    count_per_connection: usize,
    /// Includes one connection, which holds a clone. So the guest of an admitted wake can always connect.
    planned: Arc<DescriptorReservation>,
}

/// The second part is `ConnectionDescriptors::planned`, for the connection that uses that.
type ConnectionReservation = (DescriptorReservation, Option<Arc<DescriptorReservation>>);

impl ConnectionDescriptors {
    fn new(count_per_connection: usize) -> Self {
        let planned = DescriptorReservation::reserve_for_export(1 + count_per_connection, 1).into();
        Self { count_per_connection, planned }
    }

    fn reserve_connection(&self) -> io::Result<ConnectionReservation> {
        let count = self.count_per_connection;
        Ok(match Arc::strong_count(&self.planned) {
            1 => (DescriptorReservation::reserve_planned_connection(count)?, Some(self.planned.clone())),
            _ => (DescriptorReservation::reserve_for_guest(count)?, None),
        })
    }

    fn reserve_open_connection(&self) -> ConnectionReservation {
        self.reserve_connection()
            .unwrap_or_else(|_| (DescriptorReservation::reserve_unconditionally(self.count_per_connection), None))
    }
}

/// A listening Unix socket with its connections. Dropping it starts to close them.
pub struct Listener<S> {
    path: PathBuf,
    connections: Connections<S>,
    /// Passes a new socket to the task that accepts connections.
    replacements: mpsc::UnboundedSender<(SocketFile, UnixListener)>,
}

struct Connections<S> {
    shutdown: Shutdown,
    tasks: TaskTracker,
    /// What `tasks` have left to a successor.
    detached: Arc<Mutex<DetachedServer<S>>>,
}

impl<S: SessionState> Listener<S> {
    /// Continues `predecessor`, which listened at `path`, or else listens there with mode 0600. Runs `serve_connection`
    /// as a task for each connection, for which it reserves `connection_descriptor_count` descriptors.
    pub fn start<F>(
        path: &Path,
        predecessor: Option<DetachedServer<S>>,
        connection_descriptor_count: usize,
        serve_connection: impl Fn(Connection<S>, Shutdown) -> F + Send + Sync + 'static,
    ) -> io::Result<Self>
    where
        F: Future<Output = io::Result<Option<S>>> + Send + 'static,
    {
        let path = std::path::absolute(path)?;
        let socket = match predecessor.as_ref().map(|server| &server.listener) {
            None => Some(bind_socket(&path)?),
            Some(None) => None,
            Some(Some(listener)) => Some((SocketFile::adopt(&path), UnixListener::from_std(listener.duplicate()?)?)),
        };
        let DetachedServer { session, handshakes, .. } = predecessor.unwrap_or_default();
        let (replacements, replacement_receiver) = mpsc::unbounded_channel();
        let connections =
            Connections { shutdown: Shutdown::default(), tasks: TaskTracker::new(), detached: Arc::default() };
        let descriptors = ConnectionDescriptors::new(connection_descriptor_count);
        for session in session.into_iter().chain(handshakes) {
            let reservation = descriptors.reserve_open_connection();
            // The first poll takes the transmission lock, before a newly accepted client could.
            let mut connection = Box::pin(serve_connection(Connection::Resumed(session), connections.shutdown.clone()));
            match connection.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => connections.spawn_connection(&path, reservation, std::future::ready(result)),
                Poll::Pending => connections.spawn_connection(&path, reservation, connection),
            }
        }
        if let Some(socket) = socket {
            let task =
                connections.share().accept_connections(socket, replacement_receiver, descriptors, serve_connection);
            spawn_task(connections.tasks.track_future(task));
        }
        connections.tasks.close();
        Ok(Self { path, connections, replacements })
    }

    /// The absolute path of the socket.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Listens again if the socket's file has been deleted. Existing connections are not affected.
    pub fn restore_socket(&self) -> io::Result<()> {
        if self.path.metadata().is_ok_and(|metadata| metadata.file_type().is_socket()) {
            return Ok(());
        }
        self.replacements.send(bind_socket(&self.path)?).map_err(|_| io::Error::other("the export is closed"))
    }

    /// Removes the socket and waits until every connection has ended. Idempotent and cancel-safe.
    pub async fn close(&self) {
        self.connections.shutdown.token.cancel();
        self.connections.tasks.wait().await;
    }

    /// Like [`Self::close`], but leaves the socket's file and keeps the transmitting client connected.
    pub async fn detach(&self) -> DetachedServer<S> {
        self.connections.shutdown.is_detaching.store(true, Ordering::Release);
        self.close().await;
        std::mem::take(&mut self.connections.detached.lock())
    }
}

impl<S> Drop for Listener<S> {
    fn drop(&mut self) {
        self.connections.shutdown.token.cancel();
    }
}

impl<S: SessionState> Connections<S> {
    fn share(&self) -> Self {
        Self { shutdown: self.shutdown.clone(), tasks: self.tasks.clone(), detached: self.detached.clone() }
    }

    fn spawn_connection(
        &self,
        path: &Path,
        reservation: ConnectionReservation,
        connection: impl Future<Output = io::Result<Option<S>>> + Send + 'static,
    ) {
        let (path, detached) = (path.to_owned(), self.detached.clone());
        spawn_task(self.tasks.track_future(async move {
            let _reservation = reservation;
            match connection.await {
                Ok(Some(session)) if session.is_transmitting() => detached.lock().session = Some(session),
                Ok(Some(session)) => detached.lock().handshakes.push(session),
                result => log_connection_end(&path, result.map(drop)),
            }
        }));
    }

    async fn accept_connections<F>(
        self,
        (mut socket_file, mut listener): (SocketFile, UnixListener),
        mut replacements: mpsc::UnboundedReceiver<(SocketFile, UnixListener)>,
        descriptors: ConnectionDescriptors,
        serve_connection: impl Fn(Connection<S>, Shutdown) -> F,
    ) where
        F: Future<Output = io::Result<Option<S>>> + Send + 'static,
    {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        loop {
            let accept =
                async { (permits.clone().acquire_owned().await, accept_stream(&listener, &descriptors).await) };
            tokio::select! {
                biased;
                () = self.shutdown.token.cancelled() => break,
                Some((new_file, new_listener)) = replacements.recv() => {
                    socket_file.replace_with(new_file);
                    listener = new_listener;
                }
                (permit, (stream, reservation)) = accept => {
                    let connection = serve_connection(Connection::Accepted(stream), self.shutdown.clone());
                    self.spawn_connection(socket_file.path(), reservation, async move {
                        let _permit = permit;
                        connection.await
                    });
                }
            }
        }
        if self.shutdown.is_detaching() {
            self.detached.lock().listener = listener.into_std().ok().map(SharedFd::new);
            return socket_file.keep();
        }
        // The file goes first: once nothing listens, a successor may replace it.
        drop(socket_file);
    }
}

fn bind_socket(path: &Path) -> io::Result<(SocketFile, UnixListener)> {
    let (socket_file, listener) = SocketFile::bind(path)?;
    Ok((socket_file, UnixListener::from_std(listener)?))
}

fn has_waiting_client(listener: &UnixListener) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())).is_ok_and(|count| count > 0)
}

/// A connection waits in the listen backlog while its descriptors cannot be reserved.
async fn accept_stream(
    listener: &UnixListener,
    descriptors: &ConnectionDescriptors,
) -> (UnixStream, ConnectionReservation) {
    let mut is_failure_logged = false;
    loop {
        let accept_with_reservation = poll_fn(|context| {
            let reservation = descriptors.reserve_connection()?;
            listener.poll_accept(context).map(|result| io::Result::Ok((result?.0.into_std()?, reservation)))
        });
        match accept_with_reservation.await {
            Ok(accepted) => return accepted,
            Err(error) if !is_failure_logged && has_waiting_client(listener) => {
                tracing::warn!(socket = ?listener.local_addr(), %error, "cannot accept a connection");
                is_failure_logged = true;
            }
            Err(_) => {}
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

fn log_connection_end(path: &Path, result: io::Result<()>) {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    match result {
        Err(error) if !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) => {
            tracing::warn!(socket = %path.display(), %error, "closed a guest connection");
        }
        _ => tracing::debug!(socket = %path.display(), "guest disconnected"),
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_detachment_waits_for_a_slow_handshake() {
    for (is_detaching, milliseconds, is_finished) in [(false, 1, false), (true, 900, true), (true, 1100, false)] {
        let shutdown = Shutdown { is_detaching: Arc::new(is_detaching.into()), ..Shutdown::default() };
        shutdown.token.cancel();
        let result = shutdown.run_handshake(tokio::time::sleep(Duration::from_millis(milliseconds))).await;
        assert_eq!(result.is_some(), is_finished, "is_detaching={is_detaching} milliseconds={milliseconds}");
    }
}
