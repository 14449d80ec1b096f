//! A host's faulty network paths to the log servers.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::Instrument;
use wakedisk_log_protocol::{
    LogServerClient, LogServerConnector, LogServerError, LogServerResult, Request, Response, ResponseHandler,
};
use wakedisk_store::Environment;

use crate::{LogServers, Process, Random, TestLogServer};

/// As in the real client.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// What happens to one request. Without a response for 5 s it fails as unavailable, but it can still take effect.
#[derive(Clone)]
pub enum LogFault {
    /// `send_request` returns this error.
    RefuseSend(LogServerError),
    /// The request fails without effect.
    Refuse(LogServerError),
    /// The request has no effect and no response.
    LoseRequest,
    /// The request takes effect and has no response.
    LoseResponse,
    /// The request fails at once, and takes effect after the delay.
    FailThenApply(Duration),
    DelayRequest(Duration),
    DelayResponse(Duration),
    /// The request takes effect once the token is cancelled.
    Hold(CancellationToken),
    /// The request takes effect, and its response arrives once the token is cancelled.
    HoldResponse(CancellationToken),
    /// The request reaches this server instead.
    Misroute(TestLogServer),
}

type Interceptor = Box<dyn FnMut(&Request) -> Option<LogFault> + Send>;

/// One connection for each server, in the servers' order.
#[derive(Clone)]
pub struct LogServerConnections(pub Vec<Arc<LogServerConnection>>);

pub struct LogServerConnection {
    this: Weak<Self>,
    server: TestLogServer,
    /// Runs the response handlers.
    process: Process,
    random: Random,
    state: Mutex<ConnectionState>,
}

#[derive(Default)]
struct ConnectionState {
    is_partitioned: bool,
    latency_milliseconds: Range<u64>,
    interceptor: Option<Interceptor>,
    request_kinds: std::collections::BTreeMap<&'static str, u64>,
}

impl LogServers {
    /// Returns connections of `process` without faults. A request takes 1 ms, and an append also the server's sync.
    pub fn connect(&self, process: &Process) -> LogServerConnections {
        let connect_to = |server: &TestLogServer| {
            Arc::new_cyclic(|this| LogServerConnection {
                this: this.clone(),
                server: server.clone(),
                process: process.clone(),
                random: Random::new(process.generate_random()),
                state: Mutex::new(ConnectionState { latency_milliseconds: 1..2, ..Default::default() }),
            })
        };
        LogServerConnections(self.0.iter().map(connect_to).collect())
    }
}

impl LogServerConnections {
    pub fn create_connector(&self) -> LogServerConnector {
        let connections = self.0.clone();
        Arc::new(move |url| {
            let connection = connections.iter().find(|connection| connection.server.get_url() == url);
            Ok(connection.ok_or("unknown log server")?.clone())
        })
    }

    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.0.iter().for_each(|connection| connection.set_partitioned(is_partitioned));
    }

    /// Returns the number of requests whose `Request::get_kind` is `kind`, to all servers.
    pub fn count_requests(&self, kind: &str) -> u64 {
        self.0.iter().map(|connection| connection.count_requests(kind)).sum()
    }
}

impl LogServerConnection {
    /// A partition silently drops requests and responses.
    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.state.lock().is_partitioned = is_partitioned;
    }

    /// Sets the range of the round trip. Requests with different latencies overtake each other.
    pub fn set_latency(&self, milliseconds: Range<u64>) {
        self.state.lock().latency_milliseconds = milliseconds;
    }

    /// Replaces the function that chooses the fault of each request.
    pub fn set_interceptor(&self, interceptor: impl FnMut(&Request) -> Option<LogFault> + Send + 'static) {
        self.state.lock().interceptor = Some(Box::new(interceptor));
    }

    pub fn clear_interceptor(&self) {
        self.state.lock().interceptor = None;
    }

    /// Returns the number of requests whose `Request::get_kind` is `kind`.
    pub fn count_requests(&self, kind: &str) -> u64 {
        self.state.lock().request_kinds.get(kind).copied().unwrap_or(0)
    }

    /// Returns `None` if there is no response.
    async fn exchange_messages(&self, request: Request, fault: Option<LogFault>) -> Option<LogServerResult<Response>> {
        let latency = self.random.draw_duration(self.state.lock().latency_milliseconds.clone());
        let response_latency = Duration::from_millis(az::strict_cast(latency.as_millis() / 2));
        sleep(latency - response_latency).await;
        match &fault {
            _ if self.state.lock().is_partitioned => return None,
            Some(LogFault::LoseRequest) => return None,
            Some(LogFault::Refuse(error)) => return Some(Err(error.clone())),
            Some(LogFault::DelayRequest(delay) | LogFault::FailThenApply(delay)) => sleep(*delay).await,
            Some(LogFault::Hold(token)) => token.cancelled().await,
            _ => {}
        }
        let server = if let Some(LogFault::Misroute(server)) = &fault { server } else { &self.server };
        let result = server.serve_request(request).await;
        match &fault {
            Some(LogFault::LoseResponse) => return None,
            Some(LogFault::DelayResponse(delay)) => sleep(*delay).await,
            Some(LogFault::HoldResponse(token)) => token.cancelled().await,
            _ if response_latency.is_zero() => {}
            _ => sleep(response_latency).await,
        }
        (!self.state.lock().is_partitioned).then_some(result)
    }
}

impl LogServerClient for LogServerConnection {
    fn send_request(&self, request: Request, handler: ResponseHandler) -> LogServerResult<()> {
        request.check_limits()?;
        let fault = {
            let mut state = self.state.lock();
            *state.request_kinds.entry(request.get_kind()).or_default() += 1;
            state.interceptor.as_mut().and_then(|interceptor| interceptor(&request))
        };
        let response_timeout = match &fault {
            Some(LogFault::RefuseSend(error)) => return Err(error.clone()),
            Some(LogFault::FailThenApply(_)) => Duration::ZERO,
            _ => REQUEST_TIMEOUT,
        };
        let (connection, (sender, receiver)) = (self.this.upgrade().expect("it is called"), oneshot::channel());
        let exchange =
            async move { connection.exchange_messages(request, fault).await.map(|result| sender.send(result)) };
        tokio::spawn(exchange.in_current_span());
        self.process.spawn_task(Box::pin(async move {
            let receive_response = async {
                match receiver.await {
                    Ok(result) => result,
                    Err(_) => std::future::pending().await,
                }
            };
            let result = timeout(response_timeout, receive_response).await;
            handler(result.unwrap_or_else(|_| Err(LogServerError::Unavailable("the connection timed out".to_owned()))));
        }));
        Ok(())
    }
}
