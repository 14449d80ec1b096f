//! One HTTP/1.1 connection.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use futures::FutureExt;
use http::header::{HOST, PROXY_AUTHORIZATION, USER_AGENT};
use http::{HeaderValue, Response, Uri};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::client::proxy::matcher::Intercept;
use hyper_util::rt::TokioIo;
use object_store::client::{HttpRequest, HttpRequestBody};
use tokio::io::{AsyncRead, AsyncWrite};

use super::socket::SharedSocketState;

const AGENT: HeaderValue = HeaderValue::from_static(concat!("wakedisk/", env!("CARGO_PKG_VERSION")));
/// An idle connection keeps its read buffer, which grows to this size with the responses.
const MAX_BUFFER_SIZE: usize = 64 << 10;

/// A socket with any layers of TLS and tunnels.
pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

type Driver = http1::Connection<TokioIo<Box<dyn Stream>>, HttpRequestBody>;

pub(super) struct Connection {
    sender: http1::SendRequest<HttpRequestBody>,
    /// Does the reads and writes. `None` once the connection is closed.
    driver: Option<Pin<Box<Driver>>>,
    socket: SharedSocketState,
    /// The proxy that forwards each request, as opposed to one that tunnels the connection.
    forwarding_proxy: Option<Intercept>,
}

impl Connection {
    pub async fn start(
        stream: Box<dyn Stream>,
        socket: SharedSocketState,
        forwarding_proxy: Option<Intercept>,
    ) -> hyper::Result<Self> {
        let (sender, driver) =
            http1::Builder::new().max_buf_size(MAX_BUFFER_SIZE).handshake(TokioIo::new(stream)).await?;
        Ok(Self { sender, driver: Some(Box::pin(driver)), socket, forwarding_proxy })
    }

    /// Returns false if the server has closed the idle connection, or has sent something on it.
    pub fn check_reusable(&mut self) -> bool {
        // A task that has used up its budget would not see that the socket is readable.
        let is_open = |driver| tokio::task::unconstrained(driver).now_or_never().is_none();
        self.driver.as_mut().is_some_and(is_open) && self.sender.is_ready()
    }

    pub fn is_writing(&self) -> bool {
        self.socket.lock().is_write_pending
    }

    /// Polls the connection, and then `poll_result`. An error of the connection appears in that result.
    pub fn drive<T>(
        &mut self,
        context: &mut Context<'_>,
        poll_result: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.driver.take_if(|driver| driver.as_mut().poll(context).is_ready());
        poll_result(context)
    }

    /// The URI of `request` must be absolute.
    pub async fn send_request(&mut self, mut request: HttpRequest) -> hyper::Result<Response<Incoming>> {
        let uri = request.uri().clone();
        let headers = request.headers_mut();
        if let Some(host) = uri.authority().and_then(|authority| authority.as_str().parse().ok()) {
            headers.entry(HOST).or_insert(host);
        }
        headers.entry(USER_AGENT).or_insert(AGENT);
        match &self.forwarding_proxy {
            Some(proxy) => headers.extend(proxy.basic_auth().map(|value| (PROXY_AUTHORIZATION, value.clone()))),
            None => *request.uri_mut() = uri.path_and_query().cloned().map_or_else(Uri::default, Uri::from),
        }
        self.socket.lock().start_request(request.body().content_length() as u64);
        let mut response = pin!(self.sender.send_request(request));
        let response = poll_fn(|context| self.drive(context, |context| response.as_mut().poll(context))).await;
        self.socket.lock().finish_upload();
        response
    }
}
