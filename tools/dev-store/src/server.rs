//! The command line and the HTTP listener.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryFutureExt;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONNECTION, EXPECT, HeaderValue};
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::operations::{Store, parse_bucket_name};
use crate::response::Body;
use crate::router::Router;
use crate::service::Service;
use crate::zonal::SESSION_DURATION;
use crate::{ControlClient, DEFAULT_BUCKET, LISTENING_PREFIX, Settings};

/// Clients open thousands of connections at once, and a dropped SYN costs a second. The kernel caps this value.
const LISTEN_BACKLOG: u32 = 65_535;
const RESERVED_DESCRIPTOR_COUNT: u64 = 65_536;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, clap::Args)]
pub struct DevStoreArgs {
    /// Address to listen on; port 0 selects a free port. Anyone who can connect has full access
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:9000")]
    pub listen: String,
    /// Keep objects in this directory instead of in memory
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// Start with the objects that --dir left in this directory, and keep all changes in memory
    #[arg(long = "base-dir", value_name = "DIR", conflicts_with = "directory")]
    pub base_directory: Option<PathBuf>,
    /// Bucket to create at start; can be repeated. One named NAME--ZONE--x-s3 is zonal
    #[arg(long = "bucket", value_name = "NAME", default_value = DEFAULT_BUCKET, value_parser = parse_bucket_name)]
    pub buckets: Vec<String>,
    /// How long a zonal bucket's session is valid
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_session_duration)]
    pub session_duration: Duration,
    #[command(flatten)]
    pub settings: Settings,
    /// Store nothing, and route requests to these dev-stores. Every router must list them in the same order
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', value_parser = parse_shard_address)]
    #[arg(conflicts_with_all = ["directory", "base_directory", "buckets", "Settings"])]
    pub shards: Vec<Authority>,
}

impl DevStoreArgs {
    /// A store in memory on a free loopback port, with no latency and no rate limits.
    pub fn for_tests() -> Self {
        Self {
            listen: "127.0.0.1:0".to_owned(),
            directory: None,
            base_directory: None,
            buckets: vec![DEFAULT_BUCKET.to_owned()],
            session_duration: SESSION_DURATION,
            settings: Settings::UNLIMITED,
            shards: Vec::new(),
        }
    }
}

fn parse_session_duration(text: &str) -> Result<Duration> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(duration <= SESSION_DURATION, "a session lasts at most {SESSION_DURATION:?}");
    Ok(duration)
}

fn parse_shard_address(text: &str) -> Result<Authority, String> {
    let address = text.trim().trim_start_matches("http://").trim_end_matches('/').parse::<Authority>();
    address.ok().filter(|address| address.port().is_some()).ok_or_else(|| format!("shard {text:?} is not HOST:PORT"))
}

/// A store or router in this process. Dropping it stops it.
pub struct DevStore {
    address: SocketAddr,
    _acceptor: Acceptor,
}

impl DevStore {
    pub async fn start(args: &DevStoreArgs) -> Result<Self> {
        args.settings.validate()?;
        let listener =
            bind_listener(&args.listen).await.with_context(|| format!("cannot listen on {:?}", args.listen))?;
        let address = listener.local_addr()?;
        let acceptor = if args.shards.is_empty() {
            let directory = args.directory.as_deref().or(args.base_directory.as_deref());
            let mut store = Store::open(directory, args.directory.is_some(), &args.buckets)
                .with_context(|| format!("cannot open the store in {:?}", directory.unwrap_or("memory".as_ref())))?;
            store.session_duration = args.session_duration;
            spawn_acceptor(serve_connections(listener, Service::new(store, args.settings), Service::handle_request))
        } else {
            spawn_acceptor(serve_connections(listener, Router::new(args.shards.clone())?, Router::handle_request))
        };
        Ok(Self { address, _acceptor: acceptor })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn create_control_client(&self) -> ControlClient {
        ControlClient::new(&self.endpoint())
    }
}

/// Grows the kernel's descriptor table once. In a multithreaded process, each doubling of the table waits for an RCU
/// grace period, and blocks every `accept` and `connect` meanwhile.
pub fn reserve_descriptor_table() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let highest = limit.unwrap_or(u64::MAX).min(RESERVED_DESCRIPTOR_COUNT).saturating_sub(1);
    if let Err(error) = rustix::io::fcntl_dupfd_cloexec(std::io::stdout(), highest as i32) {
        tracing::warn!(%error, highest, "cannot grow the descriptor table");
    }
}

/// Serves until the future is dropped.
pub async fn run(args: DevStoreArgs) -> Result<()> {
    reserve_descriptor_table();
    let store = DevStore::start(&args).await?;
    writeln!(std::io::stdout(), "{LISTENING_PREFIX}{}", store.endpoint())?;
    std::future::pending().await
}

async fn bind_listener(address: &str) -> Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().context("the host name has no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted connections inherit this option.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?)
}

/// Runs `accept_loop` on its own thread until the result is dropped. As a task it would queue behind thousands of
/// connections, while clients that wait for it open even more.
fn spawn_acceptor(accept_loop: impl Future<Output = ()> + Send + 'static) -> Acceptor {
    let (runtime, stop) = (tokio::runtime::Handle::current(), CancellationToken::new());
    let accept_until_stopped = stop.clone().run_until_cancelled_owned(accept_loop);
    Acceptor { stop, thread: Some(std::thread::spawn(move || _ = runtime.block_on(accept_until_stopped))) }
}

struct Acceptor {
    stop: CancellationToken,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for Acceptor {
    /// Waits for the thread, which would panic if it outlived the runtime.
    fn drop(&mut self) {
        self.stop.cancel();
        drop(self.thread.take().map(std::thread::JoinHandle::join));
    }
}

async fn serve_connections<S, F>(listener: TcpListener, state: S, handle_request: fn(Arc<S>, Request<Incoming>) -> F)
where
    S: Send + Sync + 'static,
    F: Future<Output = Result<Response<Body>>> + Send + 'static,
{
    let state = Arc::new(state);
    let mut connections = JoinSet::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let state = state.clone();
        connections.spawn(async move {
            let service = service_fn(|request: Request<Incoming>| {
                // hyper sends no 100 Continue for an empty body, after which botocore misreads the connection's next
                // response and waits for its timeout.
                let must_close = request.headers().contains_key(EXPECT) && request.body().is_end_stream();
                handle_request(state.clone(), request).map_ok(move |mut response| {
                    if must_close {
                        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    response
                })
            });
            if let Err(error) = http1::Builder::new().serve_connection(TokioIo::new(stream), service).await {
                tracing::debug!(?error, "connection failed");
            }
        });
    }
}
