//! `wakedisk log-server`, which has the credentials and the signals of a host.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Router, middleware};
use clap::builder::BoolishValueParser;
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use wakedisk_api::parse_size;
use wakedisk_log_server::{DEFAULT_SEGMENT_SIZE, FileStorage, Journal, JournalOptions, Service, Storage};

use crate::api::routes::{check_scope, check_token};
use crate::api::server::{ServerHandle, serve_api};
use crate::metrics::METRICS_CONTENT_TYPE;
use crate::process::credentials::Credentials;
use crate::settings::{ApiSettings, parse_host_name};
use crate::signals::TerminationSignals;

const LISTEN_BACKLOG: u32 = 1024;
const DEFAULT_MAX_LOG_SIZE: u64 = 4 << 30;
/// A log needs segments for two groups at once.
const MIN_MAX_LOG_SIZE: u64 = 4 * DEFAULT_SEGMENT_SIZE as u64;

#[derive(Debug, Clone, clap::Args)]
pub struct LogServerArgs {
    /// Address for the hosts' connections. Port 0 selects a free port
    #[arg(long, env = "WAKEDISK_LISTEN", value_name = "HOST:PORT")]
    listen: String,
    /// Directory of the log, on a local disk. It is created if it is absent
    #[arg(long, env = "WAKEDISK_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Zone or rack of this server. A flush is acknowledged by servers of two zones
    #[arg(long, env = "WAKEDISK_ZONE", value_name = "NAME", value_parser = parse_host_name)]
    zone: String,
    /// Disk space, which the first start allocates. A later start can raise it [default: 4G, or the previous value]
    #[arg(long, env = "WAKEDISK_CAPACITY", value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
    /// Limit on the space of one host's log [default: half of --capacity, at most 4G]
    #[arg(long, env = "WAKEDISK_MAX_LOG_SIZE", value_name = "SIZE", value_parser = parse_size)]
    max_log_size: Option<u64>,
    /// Address that serves /metrics and /healthz over HTTP, with the same tokens and TLS files [default: none]
    #[arg(long, env = "WAKEDISK_METRICS_LISTEN", value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    /// Sleep instead of polling a busy connection for up to 0.5 ms. It saves CPU time, and adds about 0.1 ms to a flush
    #[arg(long, env = "WAKEDISK_NO_BUSY_POLLING", value_parser = BoolishValueParser::new())]
    no_busy_polling: bool,
    /// Accept a --data-dir in memory, for the clusters of `wakedisk dev`
    #[arg(long, hide = true, env = "WAKEDISK_ALLOW_VOLATILE_DATA_DIR", value_parser = BoolishValueParser::new())]
    allow_volatile_data_dir: bool,
    #[command(flatten)]
    api: ApiSettings,
}

impl LogServerArgs {
    /// The socket refuses connections until it listens, so hosts do not wait for a server that replays its log.
    async fn bind_socket(&self, address: &str) -> anyhow::Result<TcpSocket> {
        let context = || format!("cannot listen on {address:?}");
        let mut addresses =
            tokio::net::lookup_host(address).await.context("expected HOST:PORT").with_context(context)?;
        let address: SocketAddr = addresses.next().with_context(context)?;
        ensure!(
            self.api.tls_cert.is_some() || self.api.allow_cleartext_tokens || address.ip().to_canonical().is_loopback(),
            "tokens and guests' data would cross the network to {address} in clear text: pass --tls-cert, --tls-key \
             and --tls-ca, or --allow-cleartext-tokens if the network is trusted"
        );
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(context)?;
        Ok(socket)
    }

    fn open_journal(&self) -> anyhow::Result<Journal> {
        if !self.allow_volatile_data_dir {
            FileStorage::check_durability(&self.data_dir)?;
        }
        let storage = FileStorage::open(&self.data_dir, self.capacity)?;
        let options = JournalOptions {
            zone: self.zone.clone(),
            segment_size: DEFAULT_SEGMENT_SIZE,
            max_log_bytes: self.max_log_size.unwrap_or(DEFAULT_MAX_LOG_SIZE.min(storage.get_size() / 2)),
            generate_random: Box::new(rand::random),
        };
        Ok(Journal::open(storage, options)?)
    }
}

/// Serves until a termination signal, or until a write or sync fails. Once it is ready, it prints `listening on URL`.
pub async fn run_log_server(args: LogServerArgs) -> anyhow::Result<()> {
    let (mut signals, hangup) = (TerminationSignals::register_for_daemon()?, signal(SignalKind::hangup())?);
    let is_usable = |size| size >= MIN_MAX_LOG_SIZE;
    ensure!(args.max_log_size.is_none_or(is_usable), "--max-log-size must be at least {MIN_MAX_LOG_SIZE} bytes");
    let (credentials, validity_error) = Credentials::load(&args.api, None, false).await?;
    validity_error.inspect(|error| tracing::warn!("{error:#}"));
    let socket = args.bind_socket(&args.listen).await?;
    let metrics_socket = match &args.metrics_listen {
        Some(address) => Some(args.bind_socket(address).await?),
        None => None,
    };
    let journal_args = args.clone();
    let journal = tokio::select! {
        result = tokio::task::spawn_blocking(move || journal_args.open_journal()) => result?,
        _ = signals.receive() => return Ok(()),
    };
    let journal = journal.with_context(|| format!("cannot use --data-dir {}", args.data_dir.display()))?;
    let status = journal.get_status();
    let service = Service::new(journal, credentials.clone());
    if args.no_busy_polling {
        wakedisk_executor::disable_polling();
    }
    let listener = socket.listen(LISTEN_BACKLOG).context("cannot listen on --listen")?;
    if let Some(socket) = metrics_socket {
        start_metrics_server(socket, service.clone(), &credentials).context("cannot listen on --metrics-listen")?;
    }
    let url = format!("{}://{}", if args.api.tls_cert.is_some() { "tls" } else { "tcp" }, listener.local_addr()?);
    tokio::spawn(credentials.reload_on_change(None, args.api, hangup));
    tracing::info!(url, args.zone, status.capacity_bytes, status.stream_count, "log server is ready");
    drop(writeln!(std::io::stdout(), "listening on {url}"));
    service.serve(listener, signals.receive()).await.context("check the disk of --data-dir")
}

fn start_metrics_server(socket: TcpSocket, service: Arc<Service>, credentials: &Credentials) -> std::io::Result<()> {
    let router = Router::new()
        .route("/metrics", get(async move || ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], service.encode_metrics())))
        .route("/healthz", get(async || "ok"))
        .route_layer(middleware::from_fn(check_scope))
        .layer(middleware::from_fn_with_state(credentials.tokens.clone(), check_token));
    let (listener, tls_config) = (socket.listen(LISTEN_BACKLOG)?.into_std()?, credentials.tls_config.clone());
    tracing::info!(address = %listener.local_addr()?, "serving metrics");
    tokio::spawn(serve_api(listener, tls_config, router, ServerHandle::default(), wakedisk_api::IDLE_TIMEOUT));
    Ok(())
}
