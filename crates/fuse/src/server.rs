//! The server of one file. One task receives, executes and answers its requests, and a second reader joins it during a backlog.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_block::BlockDevice;
use wakedisk_export::{InFlightRequests, MAX_INLINE_SIZE, MemoryBudget, SharedFd, spawn_task};

use crate::buffers::with_request_buffer;
use crate::connection::Connection;
use crate::file::{DeviceFile, FileOptions, PendingRequest, Status};
use crate::mount::{HeldFile, MountClient};
use crate::protocol::{MAX_IN_FLIGHT_COUNT, MAX_TRANSFER_SIZE, decode_request};

/// After this many requests the task yields to the other connections of its thread.
const MAX_REQUESTS_PER_POLL: usize = 128;
/// After this many requests without a pause, a second reader starts. See `journal/file-protocol.md`.
const BACKLOG_REQUEST_COUNT: usize = 8;
const LEASE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A mounted file that no [`Server`] serves. Its requests wait in the kernel until one continues it, in any process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Session {
    pub(crate) path: PathBuf,
    pub(crate) file: HeldFile,
    /// A connection to the mount service. Once every process has closed it, the service waits for the next server.
    pub(crate) lease: SharedFd,
}

impl Session {
    /// Returns a descriptor that makes the mount service keep the file, and does not keep its requests from failing.
    pub fn into_lease(self) -> SharedFd {
        self.lease
    }
}

/// Serves one device as one file. Dropping it starts to close it.
pub struct Server {
    path: PathBuf,
    file: Arc<DeviceFile>,
    connection: Weak<Connection>,
    session: Arc<Mutex<Option<Session>>>,
    shutdown: CancellationToken,
    task: TaskTracker,
}

/// Makes every `open` of the file fail with `EBUSY` until it is dropped.
pub struct OpenBarrier(watch::Sender<Status>);

impl Drop for OpenBarrier {
    fn drop(&mut self) {
        self.0.send_modify(|status| status.are_opens_refused = false);
    }
}

impl Server {
    /// Continues `session`, and keeps it held by the service of `mounts`. Only the owner and root can open the file. Must be
    /// called within a Tokio runtime.
    pub fn start(
        session: Session,
        mounts: Arc<MountClient>,
        device: Arc<dyn BlockDevice>,
        options: FileOptions,
    ) -> io::Result<Self> {
        let connection = Arc::new(Connection::new(session.file.connection.clone())?);
        let file = Arc::new(DeviceFile::new(device, options, session.file.state.clone())?);
        let previous = file.update_status(|status| {
            let previous = status.state;
            status.state.record_new_server();
            if previous.announced_size == 0 {
                status.state.announced_size = file.device.size();
            }
            previous
        });
        if previous.has_server {
            connection.request_resend();
        }
        let server = Self {
            path: session.path.clone(),
            file: file.clone(),
            connection: Arc::downgrade(&connection),
            session: Arc::new(Mutex::new(Some(session))),
            shutdown: CancellationToken::new(),
            task: TaskTracker::new(),
        };
        let (session, shutdown) = (server.session.clone(), server.shutdown.clone());
        spawn_task(server.task.track_future(async move {
            let renewal = shutdown.run_until_cancelled(renew_leases(&mounts, &session));
            let scope = file.device.get_guest_scope();
            let serve_and_stop =
                scope.instrument(serve_requests(connection, file, &shutdown)).map(|()| shutdown.cancel());
            futures::join!(serve_and_stop, renewal);
        }));
        server.task.close();
        // A crash can have separated a resize from its announcement.
        server.announce_size();
        Ok(server)
    }

    pub fn path(&self) -> &std::path::Path {
        &self.path
    }

    /// Returns whether the server is closed or detached, or its file has been unmounted and closed.
    pub fn has_ended(&self) -> bool {
        self.task.is_empty()
    }

    pub async fn wait_until_ended(&self) {
        self.task.wait().await;
    }

    /// Makes the service that `mounts` reaches now hold the file.
    pub async fn renew_lease(&self, mounts: &MountClient) -> anyhow::Result<()> {
        let Some(session) = self.session.lock().clone() else { return Ok(()) };
        if let Some(renewed_session) = mounts.hold_session(&session).await?
            && let Some(session) = &mut *self.session.lock()
        {
            *session = renewed_session;
        }
        Ok(())
    }

    /// Makes the kernel use the device's current size.
    pub fn announce_size(&self) {
        let size = self.file.device.size();
        // The announcement waits for a read of the last page.
        if let Some(connection) = self.connection.upgrade()
            && size != self.file.status.borrow().state.announced_size
        {
            connection.announce_size(size);
            self.file.update_status(|status| status.state.announced_size = size);
        }
    }

    /// Waits until nothing has the file open, and keeps it so. Returns `None` after `timeout`, which is needed because
    /// the kernel reports a `close` only after that call has returned. Only one barrier may exist at a time.
    pub async fn refuse_opens(&self, timeout: Duration) -> Option<OpenBarrier> {
        let (status, mut changes) = (&self.file.status, self.file.status.subscribe());
        let try_refuse = |status: &mut Status| {
            status.are_opens_refused = status.state.open_count == 0;
            status.are_opens_refused
        };
        let wait_until_unused = async {
            while !status.send_if_modified(try_refuse) {
                changes.changed().await.expect("self holds the sender");
            }
            OpenBarrier(status.clone())
        };
        tokio::time::timeout(timeout, wait_until_unused).await.ok()
    }

    /// Completes the requests in flight. Afterwards the device gets no more calls. Returns the session to the first caller
    /// that completes. Cancel-safe.
    pub async fn detach(&self) -> Option<Session> {
        self.shutdown.cancel();
        self.task.wait().await;
        self.session.lock().take().inspect(|_| self.file.update_status(|status| status.state.has_server = false))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

/// Passes the connection to the mount service again whenever that has restarted. Returns once the file has been removed.
async fn renew_leases(mounts: &MountClient, shared_session: &Mutex<Option<Session>>) {
    loop {
        let Some(session) = shared_session.lock().clone() else { return };
        let renewal = async {
            // SAFETY: the `Arc` keeps the socket open, and a `File` never changes its descriptor.
            let lease = unsafe { AsyncFd::register_with_interest(session.lease.0.clone(), Interest::READABLE) }?;
            // The service sends nothing after its reply.
            drop(lease.readable().await?);
            mounts.hold_session(&session).await
        };
        match renewal.await {
            Ok(Some(renewed_session)) => *shared_session.lock() = Some(renewed_session),
            Ok(None) => return,
            Err(error) => {
                let (path, error) = (session.path.display(), format!("{error:#}"));
                tracing::warn!(%path, error, "no mount service holds the file, so a crash would fail its requests");
                tokio::time::sleep(LEASE_RETRY_INTERVAL).await;
            }
        }
    }
}

/// The requests that wait for the device.
#[derive(Default)]
struct InFlight {
    /// Each sends its reply, and yields its part of `byte_count`.
    requests: InFlightRequests<usize>,
    byte_count: usize,
    budget: MemoryBudget,
    /// At most one, which yields the result of [`answer_requests`].
    extra_readers: InFlightRequests<Option<(u64, PendingRequest)>>,
}

impl InFlight {
    /// The size of a request is unknown until it has been read, so this assumes the largest.
    fn has_capacity(&mut self) -> bool {
        let has_capacity = self.requests.len() + self.extra_readers.len() < MAX_IN_FLIGHT_COUNT.into()
            && self.budget.try_admit(self.byte_count, (1 + self.extra_readers.len()) * MAX_TRANSFER_SIZE);
        self.budget.set_usage(self.byte_count);
        has_capacity
    }

    fn start_extra_reader(&mut self, connection: &Arc<Connection>, file: &Arc<DeviceFile>) {
        if self.extra_readers.is_empty() && self.has_capacity() {
            let (connection, file, scope) = (connection.clone(), file.clone(), file.device.get_guest_scope());
            // The main task detects the end of the connection.
            let reader = async move { answer_requests(&connection, &file, &mut (0..MAX_REQUESTS_PER_POLL)).ok()? };
            self.extra_readers.push(spawn_task(scope.instrument(reader)).map(|result| result.ok()?).boxed());
        }
    }

    fn add_request(&mut self, connection: Arc<Connection>, unique: u64, request: PendingRequest) {
        let PendingRequest { byte_count, reply } = request;
        let completion =
            reply.map(move |reply| connection.send_reply(unique, reply.as_deref().map_err(|error| *error)));
        self.byte_count += byte_count;
        self.requests.push(match byte_count <= MAX_INLINE_SIZE {
            true => completion.map(move |()| byte_count).boxed(),
            false => spawn_task(completion).map(move |_| byte_count).boxed(),
        });
    }
}

/// Serves requests until `shutdown` is cancelled or the kernel ends the connection, then completes those in flight.
async fn serve_requests(connection: Arc<Connection>, file: Arc<DeviceFile>, shutdown: &CancellationToken) {
    let (mut in_flight, mut cancelled) = (InFlight::default(), std::pin::pin!(shutdown.cancelled()));
    loop {
        let has_capacity = in_flight.has_capacity();
        let readiness = tokio::select! {
            biased;
            () = &mut cancelled => break,
            Some(byte_count) = in_flight.requests.wait_for_next() => {
                in_flight.byte_count -= byte_count;
                continue;
            }
            result = in_flight.extra_readers.wait_for_next(), if !in_flight.extra_readers.is_empty() => {
                if let Some((unique, pending)) = result.flatten() {
                    in_flight.add_request(connection.clone(), unique, pending);
                }
                continue;
            }
            readiness = connection.wait_for_requests(), if has_capacity => readiness,
        };
        match readiness.map(|mut readiness| readiness.try_io(|_| receive_batch(&connection, &file, &mut in_flight))) {
            Ok(Err(_would_block)) => {}
            Ok(Ok(Ok(()))) => tokio::task::yield_now().await,
            Ok(Ok(Err(error))) | Err(error) => {
                if Errno::from_io_error(&error) != Some(Errno::NODEV) {
                    tracing::error!(%error, "cannot receive a FUSE request");
                }
                // Every open description of an ended connection is unusable, and is released without a request.
                file.update_status(|status| status.state.open_count = 0);
                break;
            }
        }
    }
    while let Some(result) = in_flight.extra_readers.wait_for_next().await {
        if let Some((unique, pending)) = result {
            in_flight.add_request(connection.clone(), unique, pending);
        }
    }
    while in_flight.requests.wait_for_next().await.is_some() {}
}

/// Starts requests while `in_flight` has capacity. Fails with `WouldBlock` if no further one is queued.
fn receive_batch(connection: &Arc<Connection>, file: &Arc<DeviceFile>, in_flight: &mut InFlight) -> io::Result<()> {
    let mut indices = 0..MAX_REQUESTS_PER_POLL;
    while !indices.is_empty() && in_flight.has_capacity() {
        let request_count = if indices.start == 0 { BACKLOG_REQUEST_COUNT } else { MAX_REQUESTS_PER_POLL };
        match answer_requests(connection, file, &mut indices.by_ref().take(request_count))? {
            Some((unique, pending)) => in_flight.add_request(connection.clone(), unique, pending),
            None => in_flight.start_extra_reader(connection, file),
        }
    }
    Ok(())
}

/// Answers one request for each of `indices`. Returns early with the id of a request that must wait, and fails with
/// `WouldBlock` if no further one is queued.
fn answer_requests(
    connection: &Connection,
    file: &DeviceFile,
    indices: &mut impl Iterator<Item = usize>,
) -> io::Result<Option<(u64, PendingRequest)>> {
    with_request_buffer(|buffer| {
        for _ in indices {
            let request = decode_request(connection.read_request(buffer)?).ok_or(io::ErrorKind::InvalidData)?;
            let unique = request.unique;
            if let Some(pending) = file.start_operation(request, |result| connection.send_reply(unique, result)) {
                return Ok(Some((unique, pending)));
            }
        }
        Ok(None)
    })
}
