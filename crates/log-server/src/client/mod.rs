//! The client of a log server, over TCP or TLS.

mod connection;
mod endpoint;

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use wakedisk_log_protocol::{
    LogServerClient, LogServerConnector, LogServerResult, MAX_SMALL_BATCH_SIZE, Request, ResponseHandler,
};
use wakedisk_store::Resolver;

use self::connection::{Connection, Spawner};
use self::endpoint::Endpoint;

/// The reads of one host that a server runs in parallel.
const READ_CONNECTION_COUNT: usize = 3;

/// Each call returns the current setting, so that files can be reloaded.
pub trait ClientCredentials: Send + Sync + 'static {
    fn get_token(&self) -> String;

    /// The authorities of the servers' certificates. Without any, `tls://` URLs are invalid.
    fn get_authorities(&self) -> Option<Arc<rustls::RootCertStore>>;

    /// Whether `tcp://` may reach addresses other than loopback.
    fn allows_cleartext_tokens(&self) -> bool;
}

/// Returns a connector for `tcp://HOST:PORT` and `tls://HOST:PORT`, with one client for each URL. Response handlers
/// run on the tasks that `spawn_task` starts.
pub fn create_connector<T>(
    spawn_task: impl Fn(BoxFuture<'static, ()>) -> T + Send + Sync + 'static,
    credentials: impl ClientCredentials,
) -> LogServerConnector {
    let credentials: Arc<dyn ClientCredentials> = Arc::new(credentials);
    let resolver = Arc::new(Resolver::default());
    let clients = Mutex::new(HashMap::<String, Arc<Client>>::new());
    let spawn_task: Spawner = Arc::new(move |task| drop(spawn_task(task)));
    Arc::new(move |url| {
        let endpoint = Arc::new(Endpoint::parse(url, credentials.clone(), resolver.clone())?);
        let create_client = || {
            let create_connection = || Connection::new(endpoint.clone(), spawn_task.clone());
            Arc::new(Client {
                small_appends: create_connection(),
                large_appends: create_connection(),
                control: create_connection(),
                reads: std::array::from_fn(|_| create_connection()),
            })
        };
        Ok(clients.lock().entry(url.to_owned()).or_insert_with(create_client).clone())
    })
}

/// A server runs the requests of a connection in order, so slow kinds have connections of their own.
struct Client {
    /// A second one would overlap syncs, but double their number. See `journal/log-server-commits.md`.
    small_appends: Arc<Connection>,
    large_appends: Arc<Connection>,
    control: Arc<Connection>,
    reads: [Arc<Connection>; READ_CONNECTION_COUNT],
}

fn select_connection(connections: &[Arc<Connection>]) -> &Arc<Connection> {
    connections.iter().min_by_key(|connection| connection.count_unanswered()).expect("there are some")
}

impl LogServerClient for Client {
    fn send_request(&self, request: Request, handler: ResponseHandler) -> LogServerResult<()> {
        request.check_limits()?;
        let connection = match &request {
            Request::Append { batch, .. } if batch.get_size() > MAX_SMALL_BATCH_SIZE => &self.large_appends,
            Request::Append { .. } | Request::Check { .. } => &self.small_appends,
            Request::Read { .. } => select_connection(&self.reads),
            _ => &self.control,
        };
        connection.send_request(request, handler)
    }

    fn poll_responses(&self) {
        if self.small_appends.count_unanswered() > 0 {
            self.small_appends.poll_responses();
        }
    }
}
