//! HTTP/1.1 on sockets that this crate owns, so that it sees each request's progress. Redirects are never followed.
//!
//! A connection has no task of its own: the request that uses it polls it. Cancelling a request therefore closes its
//! socket, and the socket sees the request's task-local [`Priority`](crate::Priority) and [`ProgressTracker`](crate::ProgressTracker).

mod connection;
mod dialer;
pub(crate) mod resolver;
mod socket;
pub(crate) mod tcp;
#[cfg(test)]
mod tests;
mod tls;
pub(crate) mod uplink;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use http::Uri;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::connection::Connection;
use self::dialer::Dialer;

/// Shorter than the server's idle timeout, so that a request rarely meets a connection that is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Each idle connection keeps its buffers, so those beyond this many in a pool have a shorter timeout.
const MAX_LONG_IDLE_COUNT: usize = 64;
const EXCESS_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

type BoxError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug)]
pub(crate) struct TransportConnector;

impl HttpConnector for TransportConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let dialer = Dialer::new(options).map_err(|source| object_store::Error::Generic { store: "HTTP", source })?;
        Ok(HttpClient::new(Transport { dialer, pools: Mutex::default() }))
    }
}

/// The idle connections to one origin and when each was last used, oldest first.
#[derive(Default)]
struct Pool(Mutex<VecDeque<(Connection, Instant)>>);

impl Pool {
    /// Prefers the most recently used connection, whose congestion window is still open.
    fn take_connection(&self) -> Option<Connection> {
        loop {
            let mut idle = self.0.lock();
            let count_older = |timeout| idle.partition_point(|(_, used_at)| used_at.elapsed() >= timeout);
            let excess_count = count_older(EXCESS_IDLE_TIMEOUT).min(idle.len().saturating_sub(MAX_LONG_IDLE_COUNT));
            let expired_count = count_older(POOL_IDLE_TIMEOUT).max(excess_count);
            let (expired, newest) = (Vec::from_iter(idle.drain(..expired_count)), idle.pop_back());
            drop((idle, expired));
            let (mut connection, _) = newest?;
            if connection.check_reusable() {
                return Some(connection);
            }
        }
    }
}

struct Transport {
    dialer: Dialer,
    /// By scheme and authority.
    pools: Mutex<FxHashMap<Uri, Arc<Pool>>>,
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Transport")
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let origin = self
            .dialer
            .get_origin(request.uri())
            .map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        let pool = self.pools.lock().entry(origin.clone()).or_default().clone();
        let mut connection = match pool.take_connection() {
            Some(connection) => connection,
            None => Box::pin(self.dialer.connect(&origin))
                .await
                .map_err(|error| HttpError::new_boxed(HttpErrorKind::Connect, error))?,
        };
        let response = connection.send_request(request).await.map_err(convert_error)?;
        Ok(response.map(|incoming| {
            let mut body = ResponseBody { incoming, connection: Mutex::new(Some(connection)), pool };
            if body.incoming.is_end_stream() {
                body.release_connection();
            }
            HttpResponseBody::new(body)
        }))
    }
}

fn convert_error(error: hyper::Error) -> HttpError {
    HttpError::new(HttpErrorKind::Interrupted, error)
}

/// Returns its connection to the pool at its end, and closes it if it is dropped earlier.
struct ResponseBody {
    incoming: Incoming,
    /// The mutex only makes the body `Sync`.
    connection: Mutex<Option<Connection>>,
    pool: Arc<Pool>,
}

impl ResponseBody {
    fn release_connection(&mut self) {
        // A server can answer before it has read the whole request.
        if let Some(connection) = self.connection.get_mut().take().filter(|connection| !connection.is_writing()) {
            self.pool.0.lock().push_back((connection, Instant::now()));
        }
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let body = self.get_mut();
        let mut poll_incoming = |context: &mut Context<'_>| Pin::new(&mut body.incoming).poll_frame(context);
        let frame = ready!(match body.connection.get_mut() {
            Some(connection) => connection.drive(context, poll_incoming),
            None => poll_incoming(context),
        });
        if frame.is_none() || body.incoming.is_end_stream() {
            body.release_connection();
        }
        Poll::Ready(frame.map(|result| result.map_err(convert_error)))
    }

    fn is_end_stream(&self) -> bool {
        self.incoming.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.incoming.size_hint()
    }
}
