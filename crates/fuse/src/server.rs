//! The server of one file. One task receives, executes and answers all its requests.

use std::cell::RefCell;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use wakedisk_block::BlockDevice;
use wakedisk_export::{Descriptor, InFlightRequests, MAX_INLINE_SIZE, MemoryBudget};

use crate::connection::Connection;
use crate::file::{DeviceFile, Opens, PendingRequest};
use crate::mount::Owner;
use crate::protocol::{MAX_IN_FLIGHT_COUNT, MAX_REQUEST_SIZE, MAX_TRANSFER_SIZE, decode_request};

/// After this many requests the task yields to the other connections of its thread.
const MAX_REQUESTS_PER_POLL: usize = 128;

thread_local! {
    static REQUEST_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_REQUEST_SIZE]);
}

/// A mounted file with no request in flight. Further requests wait in the kernel until a [`Server`] continues it, in
/// any process. Once every process has dropped it, they fail and the mount service removes the file.
#[derive(Serialize, Deserialize)]
pub struct Session {
    pub(crate) path: PathBuf,
    pub(crate) connection: Descriptor,
    /// A connection to the mount service, which waits for its end.
    pub(crate) lease: Descriptor,
    pub(crate) state: SessionState,
}

/// Crosses releases: a new field needs `#[serde(default)]`.
#[derive(Default, Serialize, Deserialize)]
pub struct SessionState {
    open_count: u64,
}

/// Serves one device as one file. Dropping it starts to close it.
pub struct Server {
    path: PathBuf,
    file: Arc<DeviceFile>,
    connection: Weak<Connection>,
    session: Mutex<Option<Session>>,
    shutdown: CancellationToken,
    task: TaskTracker,
}

/// Makes every `open` of the file fail with `EBUSY` until it is dropped.
pub struct OpenBarrier(watch::Sender<Opens>);

impl Drop for OpenBarrier {
    fn drop(&mut self) {
        self.0.send_modify(|opens| opens.is_refused = false);
    }
}

impl Server {
    /// Continues `session`. Only `owner` and root can open the file. Must be called within a Tokio runtime.
    pub fn start(session: Session, device: Arc<dyn BlockDevice>, owner: Owner) -> io::Result<Self> {
        let connection = Arc::new(Connection::new(session.connection.clone())?);
        let opens = watch::Sender::new(Opens { count: session.state.open_count, is_refused: false });
        let server = Self {
            path: session.path.clone(),
            file: Arc::new(DeviceFile { device, owner, opens }),
            connection: Arc::downgrade(&connection),
            session: Mutex::new(Some(session)),
            shutdown: CancellationToken::new(),
            task: TaskTracker::new(),
        };
        server.task.spawn(serve_requests(connection, server.file.clone(), server.shutdown.clone()));
        server.task.close();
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

    /// Makes the kernel use the device's current size.
    pub fn announce_size(&self) {
        self.connection.upgrade().inspect(|connection| connection.announce_size(self.file.device.size()));
    }

    /// Waits until nothing has the file open, and keeps it so. Returns `None` after `timeout`, which is needed because
    /// the kernel reports a `close` only after that call has returned. Only one barrier may exist at a time.
    pub async fn refuse_opens(&self, timeout: Duration) -> Option<OpenBarrier> {
        let (opens, mut changes) = (&self.file.opens, self.file.opens.subscribe());
        let try_refuse = |opens: &mut Opens| {
            opens.is_refused = opens.count == 0;
            opens.is_refused
        };
        let wait_until_unused = async {
            while !opens.send_if_modified(try_refuse) {
                changes.changed().await.expect("self holds the sender");
            }
            OpenBarrier(opens.clone())
        };
        tokio::time::timeout(timeout, wait_until_unused).await.ok()
    }

    /// Completes the requests in flight. Afterwards the device gets no more calls. Returns the session to the first caller
    /// that completes. Cancel-safe.
    pub async fn detach(&self) -> Option<Session> {
        self.shutdown.cancel();
        self.task.wait().await;
        let state = SessionState { open_count: self.file.opens.borrow().count };
        self.session.lock().take().map(|session| Session { state, ..session })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

/// The requests that wait for the device.
#[derive(Default)]
struct InFlight {
    /// Each sends its reply, and yields its part of `byte_count`.
    requests: InFlightRequests<usize>,
    byte_count: usize,
    budget: MemoryBudget,
}

impl InFlight {
    /// The size of a request is unknown until it has been read, so this assumes the largest.
    fn has_capacity(&mut self) -> bool {
        let has_capacity = self.requests.len() < MAX_IN_FLIGHT_COUNT.into()
            && self.budget.try_admit(self.byte_count, MAX_TRANSFER_SIZE);
        self.budget.set_usage(self.byte_count);
        has_capacity
    }

    fn add_request(&mut self, connection: Arc<Connection>, unique: u64, request: PendingRequest) {
        let PendingRequest { byte_count, reply } = request;
        let completion =
            reply.map(move |reply| connection.send_reply(unique, reply.as_deref().map_err(|error| *error)));
        self.byte_count += byte_count;
        self.requests.push(match byte_count <= MAX_INLINE_SIZE {
            true => completion.map(move |()| byte_count).boxed(),
            false => tokio::spawn(completion).map(move |_| byte_count).boxed(),
        });
    }
}

/// Serves requests until `shutdown` is cancelled or the kernel ends the connection, then completes those in flight.
async fn serve_requests(connection: Arc<Connection>, file: Arc<DeviceFile>, shutdown: CancellationToken) {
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
                file.opens.send_modify(|opens| opens.count = 0);
                break;
            }
        }
    }
    while in_flight.requests.wait_for_next().await.is_some() {}
}

/// Starts requests while `in_flight` has capacity. Fails with `WouldBlock` if no further one is queued.
fn receive_batch(connection: &Arc<Connection>, file: &DeviceFile, in_flight: &mut InFlight) -> io::Result<()> {
    REQUEST_BUFFER.with_borrow_mut(|buffer| {
        for _ in 0..MAX_REQUESTS_PER_POLL {
            let request = decode_request(connection.read_request(buffer)?).ok_or(io::ErrorKind::InvalidData)?;
            let send_reply = |result: Result<&[u8], Errno>| connection.send_reply(request.unique, result);
            if let Some(pending) = file.start_operation(request.operation, send_reply) {
                in_flight.add_request(connection.clone(), request.unique, pending);
                if !in_flight.has_capacity() {
                    break;
                }
            }
        }
        Ok(())
    })
}
