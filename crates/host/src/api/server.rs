//! The API's connections.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::header::{CONNECTION, HeaderValue};
use axum::middleware::map_response_with_state;
use axum::response::Response;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use axum_server::{AddrListener, Address, Handle, Server};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::api::connections::ConnectionTable;

/// Bounds the headers of a request, which a connection buffers before it has shown a token.
const MAX_BUFFER_SIZE: usize = 64 << 10;
/// A client may send a request this long after it has connected or received a response, such as that of its clock probe.
const FOLLOW_UP_WINDOW: Duration = Duration::from_millis(500);
/// Bounds the wait for a [`FOLLOW_UP_WINDOW`] without activity.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Stops one call of [`serve_api`].
#[derive(Clone, Default)]
pub struct ServerHandle {
    inner: Handle<ApiAddress>,
    is_stopping: CancellationToken,
    /// The time of the latest accepted connection or response.
    active_at: Arc<Mutex<Option<Instant>>>,
}

impl ServerHandle {
    /// Stops accepting at once, and gives the requests in flight `response_grace`.
    ///
    /// A client cannot tell whether a request has run if its connection closes, and must wait for its deadline. So idle
    /// connections stay open while a request is likely to follow, and each response announces its connection's close.
    pub async fn stop_gracefully(&self, response_grace: Duration) {
        self.is_stopping.cancel();
        let is_active = || self.active_at.lock().is_some_and(|time| time.elapsed() < FOLLOW_UP_WINDOW);
        let drain_connections = async {
            // A connection that was just accepted is not counted yet.
            sleep(DRAIN_POLL_INTERVAL).await;
            while self.inner.connection_count() > 0 && is_active() {
                sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        _ = timeout(MAX_DRAIN_TIME, drain_connections).await;
        self.inner.graceful_shutdown(Some(response_grace));
    }

    fn record_activity(&self) {
        *self.active_at.lock() = Some(Instant::now());
    }
}

/// Selects [`StoppableListener`] as the listener of a [`Server`].
#[derive(Clone)]
struct ApiAddress;

impl Address for ApiAddress {
    type Stream = TcpStream;
    type Listener = StoppableListener;
}

/// Closes its descriptor before the server closes its connections.
struct StoppableListener {
    listener: tokio::sync::Mutex<Option<tokio::net::TcpListener>>,
    handle: ServerHandle,
}

impl AddrListener<TcpStream, ApiAddress> for StoppableListener {
    async fn bind_to(_: ApiAddress) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn accept_stream(&self) -> io::Result<(TcpStream, ApiAddress)> {
        let mut listener = self.listener.lock().await;
        if let Some(listener) = &*listener
            && let Some(result) = self.handle.is_stopping.run_until_cancelled(listener.accept()).await
        {
            self.handle.record_activity();
            return Ok((result?.0, ApiAddress));
        }
        *listener = None;
        std::future::pending().await
    }

    fn get_local_addr(&self) -> io::Result<ApiAddress> {
        Ok(ApiAddress)
    }
}

async fn announce_close(State(handle): State<ServerHandle>, mut response: Response) -> Response {
    handle.record_activity();
    if handle.is_stopping.is_cancelled() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Closes a connection that has no request in progress for `idle_timeout`.
///
/// Serves only HTTP/1. The requests of an HTTP/2 connection share its window and its streams, so those that wait for a
/// permit or a lock would block the others.
pub async fn serve_api(
    listener: TcpListener,
    tls_config: Option<RustlsConfig>,
    router: Router,
    handle: ServerHandle,
    idle_timeout: Duration,
) -> io::Result<()> {
    let router = router.layer(map_response_with_state(handle.clone(), announce_close));
    let listener = Some(tokio::net::TcpListener::from_std(listener)?).into();
    let server = Server::from_listener(StoppableListener { listener, handle: handle.clone() });
    let mut server = server.handle(handle.inner).first_request_timeout(idle_timeout).http1_only();
    // Without `writev`, a response would be copied, and release its permit before it is sent.
    server.http_builder().http1().header_read_timeout(idle_timeout).max_buf_size(MAX_BUFFER_SIZE).writev(true);
    let (service, connections) = (router.into_make_service(), ConnectionTable::default());
    match tls_config {
        Some(config) => server.acceptor(RustlsAcceptor::new(config).acceptor(connections)).serve(service).await,
        None => server.acceptor(connections).serve(service).await,
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn closes_idle_connections_but_answers_slow_requests() {
        const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
        let check_connection = async |request: &str, is_answered: bool| {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            let router = Router::new().fallback(async || tokio::time::sleep(2 * IDLE_TIMEOUT).await);
            tokio::spawn(serve_api(listener.into_std().unwrap(), None, router, ServerHandle::default(), IDLE_TIMEOUT));
            let mut response = String::new();
            let read = tokio::time::timeout(Duration::from_secs(60), stream.read_to_string(&mut response));
            read.await.expect("the connection stayed open").unwrap();
            assert_eq!(response.starts_with("HTTP/1.1 200"), is_answered, "{request:?}: {response:?}");
        };
        tokio::join!(
            check_connection("", false),
            check_connection("GET / HTTP/1.1\r\n", false),
            check_connection("GET / HTTP/1.1\r\nhost: test\r\n\r\n", true),
            check_connection("GET / HTTP/1.1\r\nhost: test\r\n\r\nGET /", true),
        );
    }
}
