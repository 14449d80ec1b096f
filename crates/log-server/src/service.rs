//! The network service. Each connection has a thread that reads requests, writes and syncs their batches, and
//! answers, so an append passes through no other thread. See `journal/log-server-storage.md`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::RecvFlags;
use tokio::net::TcpListener;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use wakedisk_executor::BusyPolling;
use wakedisk_log_protocol::frame::{Hello, Message, PROTOCOL_VERSION, encode_frame};
use wakedisk_log_protocol::{LogServerError, LogServerResult, Request, Response, Token};

use crate::channel::{Channel, ignore_would_block};
use crate::metrics::Metrics;
use crate::semaphore::{Permit, Semaphore};
use crate::{GroupCommit, Journal};

const MAX_CONNECTION_COUNT: usize = 1024;
/// Those without an accepted `Hello`, so that they cannot displace hosts that are connected.
const MAX_HANDSHAKE_COUNT: usize = 256;
/// Ends a connection whose handshake takes longer, or that makes no progress within a frame.
const IO_TIMEOUT: Duration = Duration::from_secs(5);
/// Clients close an idle connection after half of this.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// A token that is no longer accepted ends its connections after this time.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Larger frames share `LARGE_REQUEST_MEMORY`.
const MAX_SMALL_FRAME_SIZE: usize = 640 << 10;
const LARGE_REQUEST_MEMORY: usize = 256 << 20;
/// Shared by the responses to reads and fences.
const LARGE_RESPONSE_MEMORY: usize = 512 << 20;

/// Each call returns the current setting, so that files can be reloaded.
pub trait ServiceCredentials: Send + Sync + 'static {
    fn is_host_token(&self, token: &str) -> bool;

    /// `None` serves without TLS.
    fn get_tls_config(&self) -> Option<Arc<rustls::ServerConfig>>;

    /// Whether the files have changed, but are invalid.
    fn is_reload_failing(&self) -> bool {
        false
    }
}

pub struct Service {
    journal: Journal,
    credentials: Box<dyn ServiceCredentials>,
    metrics: Metrics,
    request_memory: Semaphore,
    response_memory: Semaphore,
    /// By the number of the connection.
    sockets: Mutex<BTreeMap<u64, Arc<TcpStream>>>,
    has_failed: Notify,
}

impl Service {
    pub fn new(journal: Journal, credentials: impl ServiceCredentials) -> Arc<Self> {
        Arc::new(Self {
            journal,
            credentials: Box::new(credentials),
            metrics: Metrics::default(),
            request_memory: Semaphore::new(LARGE_REQUEST_MEMORY),
            response_memory: Semaphore::new(LARGE_RESPONSE_MEMORY),
            sockets: Mutex::default(),
            has_failed: Notify::new(),
        })
    }

    pub fn encode_metrics(&self) -> String {
        self.metrics.encode_text(&self.journal, self.credentials.is_reload_failing())
    }

    /// Serves until `stop_signal` completes or the disk fails. Then closes the connections and the journal.
    pub async fn serve(self: &Arc<Self>, listener: TcpListener, stop_signal: impl Future) -> LogServerResult<()> {
        tokio::select! {
            () = self.accept_connections(listener) => {}
            () = self.has_failed.notified() => {}
            _ = stop_signal => {}
        }
        self.sockets.lock().values().for_each(|socket| drop(socket.shutdown(Shutdown::Both)));
        let service = self.clone();
        tokio::task::spawn_blocking(move || service.journal.close()).await.expect("closing does not panic")
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(tokio::sync::Semaphore::new(MAX_HANDSHAKE_COUNT));
        for connection_number in 0.. {
            let result = listener.accept().await.and_then(|(socket, _)| match handshakes.clone().try_acquire_owned() {
                Ok(permit) if self.sockets.lock().len() < MAX_CONNECTION_COUNT => {
                    self.start_thread(connection_number, socket.into_std()?, permit)
                }
                _ => {
                    self.count_refusal("limit");
                    Ok(())
                }
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }

    fn start_thread(self: &Arc<Self>, number: u64, socket: TcpStream, permit: OwnedSemaphorePermit) -> io::Result<()> {
        let (service, socket) = (self.clone(), Arc::new(socket));
        self.sockets.lock().insert(number, socket.clone());
        let serve_socket = move || {
            service.metrics.connections.inc();
            let peer = socket.peer_addr().ok().map(tracing::field::display);
            match service.serve_connection(&socket, permit) {
                Err(error) if error.kind() == ErrorKind::Other => tracing::warn!(peer, %error, "closed a connection"),
                result => tracing::debug!(peer, ?result, "a connection has ended"),
            }
            service.metrics.connections.dec();
            service.sockets.lock().remove(&number);
        };
        let result = std::thread::Builder::new().name("connection".into()).spawn(serve_socket);
        result.map(drop).inspect_err(|_| drop(self.sockets.lock().remove(&number)))
    }

    fn serve_connection(&self, socket: &TcpStream, handshake_permit: OwnedSemaphorePermit) -> io::Result<()> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(IO_TIMEOUT))?;
        socket.set_write_timeout(Some(IO_TIMEOUT))?;
        let tls = self.credentials.get_tls_config().map(rustls::ServerConnection::new);
        let channel = Channel::new(tls.transpose().map_err(io::Error::other)?.map(Into::into));
        let (commit, polling) = (GroupCommit::new(&self.journal), BusyPolling::default());
        let mut connection = Connection { service: self, socket, channel, commit, polling };
        let mut token = connection.receive_hello()?;
        drop(handshake_permit);
        let (mut token_checked_at, mut received_at) = (Instant::now(), Instant::now());
        loop {
            // Requests that arrived while this thread was busy have waited for half of that time, on average.
            let wait = if connection.read_waiting_input()? { received_at.elapsed() / 2 } else { Duration::ZERO };
            let _permit = connection.receive_frame()?;
            received_at = Instant::now();
            if received_at - token_checked_at > TOKEN_CHECK_INTERVAL {
                token_checked_at = received_at;
                if !self.credentials.is_host_token(&token) {
                    return Err(io::Error::other("its token is no longer accepted"));
                }
            }
            let result = connection.start_requests(&mut token);
            // Also after an error, so that the segments return to their streams.
            connection.sync_batches(wait, received_at);
            result.and_then(|()| connection.send_responses())?;
        }
    }

    fn check_token(&self, token: &str) -> LogServerResult<()> {
        let describe_refusal = || LogServerError::Refused("the token is unknown, or its scope is not `host`".into());
        self.credentials.is_host_token(token).then_some(()).ok_or_else(describe_refusal)
    }

    fn count_refusal(&self, cause: &'static str) {
        self.metrics.refused_connections.get_or_create(&[("cause", cause)]).inc();
    }
}

struct Connection<'a> {
    service: &'a Service,
    socket: &'a TcpStream,
    channel: Channel,
    commit: GroupCommit<'a>,
    polling: BusyPolling,
}

struct NonBlockingReader<'a>(&'a TcpStream);

impl io::Read for NonBlockingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Ok(rustix::net::recv(self.0, buffer, RecvFlags::DONTWAIT)?.0)
    }
}

impl<'a> Connection<'a> {
    /// Returns the accepted token.
    fn receive_hello(&mut self) -> io::Result<String> {
        let (service, started_at) = (self.service, Instant::now());
        let (request_id, Hello { protocol_version, token }) = loop {
            if started_at.elapsed() > IO_TIMEOUT {
                return Err(ErrorKind::TimedOut.into());
            }
            let result = self.read_socket();
            // This also sends the alert of a failed TLS handshake.
            self.send_responses()?;
            if let Some(frame) = result.and_then(|()| self.channel.take_frame())? {
                break frame;
            }
        };
        let result = if protocol_version != PROTOCOL_VERSION {
            service.count_refusal("version");
            Err(LogServerError::Refused(format!("its protocol is {PROTOCOL_VERSION}, and not {protocol_version}")))
        } else if let Err(error) = service.check_token(&token) {
            service.count_refusal("token");
            Err(error)
        } else {
            Ok(Response::Status(service.journal.get_status()))
        };
        encode_frame(request_id, result.clone(), &mut self.channel.output);
        self.send_responses()?;
        result.map(|_| token).map_err(io::Error::other)
    }

    /// Reads without blocking. Returns whether there is any input.
    fn read_waiting_input(&mut self) -> io::Result<bool> {
        ignore_would_block(self.channel.read_from(&mut NonBlockingReader(self.socket)))?;
        Ok(self.channel.has_input())
    }

    /// Waits until at least one request is complete. Returns the permit for its memory, if it is large.
    fn receive_frame(&mut self) -> io::Result<Option<Permit<'a>>> {
        let (mut permit, started_at) = (None, Instant::now());
        self.poll_socket(started_at)?;
        while !self.channel.has_frame::<Request>()? {
            let frame_size = self.channel.get_frame_size::<Request>()?.unwrap_or(0);
            if frame_size > MAX_SMALL_FRAME_SIZE && permit.is_none() {
                permit = Some(self.service.request_memory.acquire_permit(frame_size));
                self.channel.reserve_input(frame_size);
            }
            match self.read_socket() {
                Err(error) if error.kind() == ErrorKind::WouldBlock && !self.channel.has_input() => {}
                result => result?,
            }
            if started_at.elapsed() > IDLE_TIMEOUT {
                return Err(ErrorKind::TimedOut.into());
            }
        }
        self.polling.record_wait(started_at.elapsed());
        Ok(permit)
    }

    /// Reads without blocking until input has arrived, or polling is no longer useful.
    fn poll_socket(&mut self, wait_start: Instant) -> io::Result<()> {
        let mut result = Ok(None);
        self.polling.poll_until(wait_start, || {
            self.channel.has_input() || {
                result = ignore_would_block(self.channel.read_from(&mut NonBlockingReader(self.socket)));
                !matches!(result, Ok(None))
            }
        });
        result.map(drop)
    }

    /// Answers the requests that have arrived, except appends, which it only writes.
    fn start_requests(&mut self, connection_token: &mut String) -> io::Result<()> {
        let service = self.service;
        while let Some((request_id, request)) = self.channel.take_frame::<Request>()? {
            service.metrics.requests.get_or_create(&[("kind", request.get_kind())]).inc();
            let response_size = match &request {
                Request::Read { ranges, .. } => Some(ranges.iter().map(|range| range.length as usize).sum()),
                Request::Fence { .. } => Some(<LogServerResult<Response>>::MAX_MESSAGE_SIZE),
                _ => None,
            };
            let memory_permit = response_size.map(|size| service.response_memory.acquire_permit(size));
            let result = match request {
                Request::ReplaceToken { token: Token(token) } => {
                    Some(service.check_token(&token).map(|()| *connection_token = token).map(|()| Response::Done))
                }
                request => self.commit.start_request(request_id, request),
            };
            result.into_iter().for_each(|result| self.queue_response(request_id, result));
            if memory_permit.is_some() {
                self.send_responses()?;
            }
        }
        self.send_responses()
    }

    fn sync_batches(&mut self, wait: Duration, received_at: Instant) {
        if self.commit.has_unsynced_writes() {
            let mut results = Vec::new();
            self.commit.sync_batches(|request_id, result| results.push((request_id, result)));
            let (metrics, seconds) = (&self.service.metrics, received_at.elapsed().as_secs_f64());
            metrics.commit_seconds.observe(seconds);
            for (request_id, result) in results {
                self.queue_response(request_id, result);
                metrics.batch_wait_seconds.observe(wait.as_secs_f64());
                metrics.batch_commit_seconds.observe(seconds);
            }
        }
    }

    fn queue_response(&mut self, request_id: u64, result: LogServerResult<Response>) {
        if let Err(error) = &result {
            self.service.metrics.request_errors.get_or_create(&[("error", error.get_kind())]).inc();
            if self.service.journal.get_failure().is_some() {
                self.service.has_failed.notify_one();
            }
        }
        encode_frame(request_id, result, &mut self.channel.output);
    }

    /// With a timeout, a socket call fails with `EINTR` after SIGSTOP and SIGCONT.
    fn read_socket(&mut self) -> io::Result<()> {
        match self.channel.read_from(&mut self.socket) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result.map(drop),
        }
    }

    fn send_responses(&mut self) -> io::Result<()> {
        loop {
            match self.channel.write_to(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}
