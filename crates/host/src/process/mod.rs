//! Start-up, signals and exit.

pub mod config_check;
mod credentials;
pub mod handover;
pub mod log_server;
mod master_keys;

use std::convert::Infallible;
use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use axum::extract::{Request, State};
use axum::middleware::map_request_with_state;
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::net::TcpSocket;
use tokio::signal::unix::{SignalKind, signal};
use wakedisk_cache::{Cache, FileStorage, StoreVersion};
use wakedisk_export::SharedFd;
use wakedisk_store::{S3Backend, SystemEnvironment, probe_store};

use crate::api::routes;
use crate::api::routes::RequestGate;
use crate::api::server::{ServerHandle, serve_api};
use crate::config::{DaemonConfig, DaemonDependencies};
use crate::daemon::Daemon;
use crate::export::crash_attribution::enable_crash_attribution;
use crate::export::restart;
use crate::export::resumption::resume_exports;
use crate::export::socket_directory::{SocketDirectory, refuse_block_devices};
use crate::export::unix_sockets::UnixSockets;
use crate::process::config_check::load_credentials;
use crate::process::credentials::Credentials;
use crate::process::handover::{
    ControlSocket, Predecessor, Resources, SharedResources, close_leaked_descriptors, leave_successor_group,
    supervise_successors, write_failure_report,
};
use crate::runtime::GUEST_EXECUTOR;
use crate::settings::Settings;
use crate::settings::config_file::HostArgs;
use crate::settings::log_servers::create_server_connector;
use crate::settings::log_stores::create_connector;
use crate::signals::{ABORT_MESSAGE, TerminationSignals, get_forwarded_signal};

/// Thousands of wakes can arrive at once. The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;
/// API requests run after this long even if some disks have not been resumed yet.
const RESUME_WAIT: Duration = Duration::from_secs(10);
/// The host starts after this long even if the cache device has not responded.
const CACHE_OPEN_TIMEOUT: Duration = Duration::from_secs(5);
const SOCKET_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// How long responses in flight may take once every disk is asleep.
const RESPONSE_GRACE: Duration = Duration::from_secs(1);
/// How long API requests in flight may take before a hand-over. Meanwhile new requests wait.
const HANDOVER_RESPONSE_GRACE: Duration = Duration::from_secs(5);

/// Runs the daemon until a termination signal or a hand-over. Once it is ready, it prints `listening on URL` on standard output.
pub async fn run(args: HostArgs) -> anyhow::Result<()> {
    let result = run_daemon(&args).await;
    if let Err(error) = &result
        && args.is_replacement()
        && let Some(socket_directory) = args.find_socket_directory()
    {
        write_failure_report(&socket_directory, error);
    }
    result
}

async fn run_daemon(args: &HostArgs) -> anyhow::Result<()> {
    let mut signals = TerminationSignals::register_for_daemon()?;
    let (hangup, key_hangup) = (signal(SignalKind::hangup())?, signal(SignalKind::hangup())?);
    let settings = args.load_settings()?;
    refuse_block_devices(&settings.socket_dir)?;
    let credentials = load_credentials(&settings, args.is_replacement()).await?;
    if args.is_replacement() {
        close_leaked_descriptors();
    }
    let Credentials { tokens, tls_config, .. } = credentials.clone();
    let predecessor = tokio::select! {
        result = Predecessor::connect(&settings), if args.is_replacement() => result.context("cannot replace the running host")?,
        name = signals.receive(), if args.is_replacement() => bail!("interrupted by {name} during start-up"),
        else => None,
    };
    let has_predecessor = predecessor.is_some();
    let inherited = predecessor.as_ref().map(|predecessor| &predecessor.resources);
    let listener = match inherited.filter(|resources| resources.api_address == settings.listen) {
        Some(resources) => resources.api_listener.duplicate()?,
        None => bind_listener(settings.resolve_listen_address().await?)
            .with_context(|| format!("cannot listen on {:?}", settings.listen))?,
    };
    let address = listener.local_addr()?;
    settings.check_token_protection(address)?;
    // The heads of the disks that the predecessor still serves name its address, which it stops serving.
    let previous_listener = inherited.filter(|resources| resources.api_address != settings.listen);
    let mut previous_listener: Option<TcpListener> =
        previous_listener.map(|resources| resources.api_listener.duplicate()).transpose()?;
    if let Some(listener) = &previous_listener {
        let result = settings.check_token_protection(listener.local_addr()?);
        result.context("cannot serve the previous address while disks move; change only --listen in this upgrade")?;
    }

    let (daemon, shared) = tokio::select! {
        result = start_daemon(&settings, &listener, &credentials, inherited) => result?,
        name = signals.receive() => bail!("interrupted by {name} during start-up"),
    };
    tokio::spawn(credentials.reload_on_change(Some(daemon.clone()), settings.api.clone(), hangup));
    if settings.encryption.has_key_store() {
        tokio::spawn(master_keys::reload_on_change(daemon.clone(), settings.encryption.clone(), key_hangup));
    }
    let (sockets, control_listener) =
        (shared.sockets.clone(), inherited.map(|resources| resources.control_listener.clone()));
    let (cache, own_sockets) = (shared.cache.clone(), sockets.clone());
    let (store_name, capabilities) = (settings.describe_store(), daemon.engine.store().capabilities());
    // Without the file, the next process checks the store again.
    drop(sockets.run_job(move |directory| directory.journals.write_capabilities(&store_name, capabilities)).await);
    let mut control = ControlSocket::open(&settings.socket_dir, control_listener, daemon.exports.clone(), shared)?;
    let (listener, gate) = (Arc::new(listener), RequestGate::default());
    let mut router = routes::build_router(daemon.clone(), tokens);
    if !has_predecessor {
        router = router.layer(map_request_with_state(gate.clone(), hold_health_check));
    }
    let serve_listener = |listener, gate: RequestGate| {
        let (handle, router) = (ServerHandle::default(), router.clone().layer(axum::Extension(gate)));
        let (tls_config, server_handle) = (tls_config.clone(), handle.clone());
        let server = tokio::spawn(async move {
            let listener = duplicate_listener(listener).await;
            serve_api(listener, tls_config, router, server_handle, wakedisk_api::IDLE_TIMEOUT).await
        });
        (handle, server)
    };
    let start_server = || serve_listener(listener.clone(), gate.clone());
    let mut serve_previous_address = || {
        let Some(listener) = previous_listener.take() else { return };
        let ((handle, _), transfer_end) =
            (serve_listener(Arc::new(listener), gate.clone()), gate.has_transfer_ended.clone());
        tokio::spawn(
            transfer_end.cancelled_owned().then(async move |()| handle.stop_gracefully(HANDOVER_RESPONSE_GRACE).await),
        );
    };
    let (mut early_server, mut first_attempts) = (None, None);
    let transfer = match predecessor {
        Some(predecessor) => {
            let start_early_server = &mut || {
                early_server = Some(start_server());
                serve_previous_address();
            };
            Some(predecessor.begin_transfer(daemon.exports.clone(), sockets, cache, start_early_server).await?)
        }
        None => {
            // Guests continue as their disks are resumed, and a peer takes those of a host that answers no probe.
            first_attempts = Some(resume_exports(daemon.exports.clone()).await?);
            early_server = Some(start_server());
            None
        }
    };
    serve_previous_address();
    // Until this completes, disks can arrive that a shutdown or another hand-over would miss.
    let transfer = tokio::spawn(OptionFuture::from(transfer)).map(drop).shared();
    let (exports, transfer_end, has_transfer_ended) =
        (daemon.exports.clone(), transfer.clone(), gate.has_transfer_ended.clone());
    let resumption = tokio::spawn(async move {
        transfer_end.await;
        has_transfer_ended.cancel();
        match first_attempts {
            Some(attempts) => attempts.await,
            None => resume_exports(exports).await?.await,
        }
        anyhow::Ok(())
    });
    let wait_for_resumption = async { tokio::time::timeout(RESUME_WAIT, resumption).await.unwrap_or(Ok(Ok(())))? };
    let url = settings.format_url(address);
    if has_predecessor {
        let (daemon, gate) = (daemon.clone(), gate.clone());
        tokio::spawn(async move {
            // An exit would end the guests that have arrived.
            if let Err(error) = wait_for_resumption.await {
                tracing::error!(error = format!("{error:#}"), "cannot resume disks");
            }
            announce_readiness(&daemon, &gate, &url);
        });
    } else {
        wait_for_resumption.await?;
        announce_readiness(&daemon, &gate, &url);
    }

    let mut is_replaced = false;
    let (handle, server, server_result) = loop {
        let (handle, mut server) = early_server.take().unwrap_or_else(start_server);
        let wait_for_successor = async {
            transfer.clone().await;
            tokio::select! {
                successor = control.wait_for_successor() => successor,
                never = monitor_socket_directory(&daemon) => match never {},
            }
        };
        let mut successor = tokio::select! {
            _ = signals.receive() => break (handle, server, None),
            result = &mut server => break (handle, server, Some(result)),
            failure = daemon.engine.wait_for_failure() => bail!("the engine stopped: {failure}"),
            successor = wait_for_successor => successor,
        };
        // The successor shares `listener`. Until it accepts connections, they wait in the backlog.
        let hand_over = async {
            tokio::join!(biased; handle.stop_gracefully(HANDOVER_RESPONSE_GRACE), control.pass_api_listener(&mut successor));
            drop(server.await);
            let gate = RequestGate { is_ready: gate.is_ready.clone(), ..RequestGate::default() };
            let _guard = gate.has_transfer_ended.clone().drop_guard();
            let start_early_server = &mut || early_server = Some(serve_listener(listener.clone(), gate.clone()));
            control.hand_over(successor, start_early_server).await
        };
        tokio::select! {
            is_complete = hand_over => if is_complete {
                is_replaced = true;
                break (handle, tokio::spawn(async { Ok(()) }), None);
            } else {
                // The successor may have died with some of the disks.
                tokio::spawn(resume_exports(daemon.exports.clone()).map(drop));
            },
            failure = daemon.engine.wait_for_failure() => bail!("the engine stopped: {failure}"),
        }
    };
    let successor = control.started_process.take();
    let successor_group = successor.as_ref().filter(|_| control.is_awaited_by_init).map(|process| process.spawned_pid);
    let mut is_successor_stopping = false;
    let wait_for_abort = async {
        if is_replaced {
            let signal = get_forwarded_signal(signals.receive().await);
            // The signal was meant for the service, which the started process now is.
            successor.iter().for_each(|process| process.send_signal(signal));
            is_successor_stopping = true;
        }
        signals.receive_abort(has_predecessor || is_replaced).await;
    };
    drop((control, listener));
    tracing::info!("shutting down: making every completed write durable");
    let result = tokio::select! {
        biased;
        () = wait_for_abort => bail!(ABORT_MESSAGE),
        result = transfer.then(|()| restart::shut_down(&daemon.exports)) => result,
        () = report_shutdown_progress(&daemon) => Ok(()),
        failure = daemon.engine.wait_for_failure() => Err(anyhow!("the engine stopped: {failure}")),
    };
    if let Some(process_group) = successor_group {
        let error = result.err().map(|error| format!("{error:#}"));
        tracing::info!(error, "waiting for the new process, since the container's init may exit with this one");
        return supervise_successors(process_group, &mut signals).await;
    }
    // A supervisor may kill the remaining processes once this one has exited.
    if let Some(process) = successor.as_ref().filter(|_| is_successor_stopping) {
        process.wait_for_exit().await;
    }
    if successor.is_some() {
        leave_successor_group();
    }
    if !is_replaced {
        // A directory that remains is used by the next process.
        drop(own_sockets.run_job(|directory| directory.journals.close()).await);
    }
    result?;
    handle.stop_gracefully(RESPONSE_GRACE).await;
    match server_result {
        Some(result) => result?,
        None => server.await?,
    }
    .context("the API server failed")
}

/// After a start, a response from `/healthz` means that the disks of the previous process have been resumed.
async fn hold_health_check(State(gate): State<RequestGate>, request: Request) -> Request {
    if request.uri().path() == "/healthz" {
        gate.is_ready.cancelled().await;
    }
    request
}

fn announce_readiness(daemon: &Daemon, gate: &RequestGate, url: &str) {
    gate.is_ready.cancel();
    tracing::info!(host = daemon.name, api_url = daemon.api_url, version = env!("CARGO_PKG_VERSION"), "host is ready");
    // Nobody may be reading standard output, so the write can fail or block.
    let line = format!("listening on {url}\n");
    tokio::task::spawn_blocking(move || std::io::stdout().write_all(line.as_bytes()));
}

async fn start_daemon(
    settings: &Settings,
    listener: &TcpListener,
    credentials @ Credentials { tokens, authorities, .. }: &Credentials,
    inherited: Option<&Resources>,
) -> anyhow::Result<(Arc<Daemon>, SharedResources)> {
    let address = listener.local_addr()?;
    let (name, api_url) = (settings.get_host_name(address), settings.get_advertised_url(address)?);
    let store_options = settings.get_store_options();
    let backend = S3Backend::new(&settings.store, &store_options)?;
    let backend = Arc::new(backend.with_pack_storage_class(settings.engine.gc.get_pack_storage_class()));
    if let Some(resources) = inherited.filter(|_| store_options.has_credentials_file()) {
        backend.add_accepted_keys(&resources.accepted_keys);
    }
    let key_store = settings.encryption.load_key_store(&backend, &settings.store, store_options.clone()).await?;
    let log_store_connector = Some(create_connector(backend.clone(), &settings.store, store_options));
    let log_server_connector = create_server_connector(credentials.clone());
    let mut engine = settings.to_engine_config(name, api_url, &log_server_connector)?;
    if !engine.log_servers.is_empty() && !settings.log_servers.no_busy_polling {
        GUEST_EXECUTOR.enable_polling();
    }
    let directory = match inherited {
        Some(resources) => SocketDirectory::inherit(&settings.socket_dir, &resources.directory_lock)?,
        None => SocketDirectory::open(&settings.socket_dir)?,
    };
    if inherited.is_none() && !directory.list_journals()?.is_empty() {
        engine.known_capabilities = directory.journals.read_capabilities(&settings.describe_store());
    }
    enable_crash_attribution(&directory.journals.get_path())?;
    let sockets = Arc::new(UnixSockets::new(directory, settings.mount_socket.clone()));
    if inherited.is_none() {
        sockets.remove_stale_mounts()?;
    }
    let cache_version =
        inherited.map(|resources| resources.cache_version).map(|(log_id, nonce)| StoreVersion { log_id, nonce });
    let cache_storage =
        Arc::new(FileStorage::new(&settings.cache_dir, settings.cache_size).with_inherited_version(cache_version));
    let cache = Arc::new(open_cache(settings, cache_storage.clone()).await?);
    let shared = SharedResources {
        sockets: sockets.clone(),
        api_listener: SharedFd::new(listener.try_clone()?),
        api_address: settings.listen.clone(),
        cache: cache.clone(),
        cache_storage,
        backend: backend.clone(),
    };

    let config = DaemonConfig {
        journal_size: settings.limits.get_journal_size(engine.memory_limit),
        engine,
        store_name: settings.describe_store(),
        api_timeout: settings.api_timeout,
        tls_ca: authorities.clone(),
        is_cleartext_allowed: settings.api.allow_cleartext_tokens,
        max_awake_disks: settings.limits.max_awake_disks,
        default_limits: settings.limits.get_default_limits(),
        backup: settings.backup.to_config(settings.api.allow_cleartext_tokens)?,
    };
    let environment = Arc::new(SystemEnvironment::new());
    let dependencies = DaemonDependencies {
        key_store,
        backend,
        log_store_connector,
        log_server_connector: Some(log_server_connector),
        cache,
        environment,
        sockets,
        transport: None,
    };
    loop {
        let result = Daemon::start(config.clone(), &tokens.get_host_token(), dependencies.clone()).await;
        // The predecessor uses the same store, so it is configured correctly.
        if result.is_ok() || inherited.is_none() || !wait_for_store(&dependencies).await {
            return result.map(|daemon| (daemon, shared));
        }
    }
}

/// Waits for the end of an outage of the store. Returns false if there was none.
async fn wait_for_store(DaemonDependencies { backend, environment, .. }: &DaemonDependencies) -> bool {
    let mut has_waited = false;
    while let Err(error) = probe_store(&**backend, &**environment).await
        && error.is_outage()
    {
        tracing::warn!(%error, "the upgrade waits for the store");
        has_waited = true;
    }
    has_waited
}

async fn open_cache(settings: &Settings, storage: Arc<FileStorage>) -> anyhow::Result<Cache> {
    let cache = Cache::with_storage(storage.clone(), settings.cache_size).with_store_name(settings.describe_store());
    match tokio::time::timeout(CACHE_OPEN_TIMEOUT, tokio::task::spawn_blocking(move || storage.open_directory())).await
    {
        Ok(result) => result??,
        Err(_) => tracing::warn!(timeout = ?CACHE_OPEN_TIMEOUT, "--cache-dir does not respond, and is bypassed"),
    }
    Ok(cache)
}

/// Keeps the host's state current while no wake arrives.
async fn monitor_socket_directory(daemon: &Daemon) -> Infallible {
    loop {
        let _ = daemon.exports.check_sockets().await;
        tokio::time::sleep(SOCKET_CHECK_INTERVAL).await;
    }
}

/// Waits for a free descriptor, since an exit would end the guests.
async fn duplicate_listener(listener: Arc<TcpListener>) -> TcpListener {
    loop {
        match listener.try_clone() {
            Ok(duplicate) => return duplicate,
            Err(error) => tracing::warn!(%error, "cannot serve the API yet"),
        }
        tokio::time::sleep(SOCKET_CHECK_INTERVAL).await;
    }
}

fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?.into_std()?)
}

async fn report_shutdown_progress(daemon: &Daemon) {
    loop {
        tokio::time::sleep(SHUTDOWN_REPORT_INTERVAL).await;
        let host = daemon.get_host();
        tracing::warn!(
            awake_disk_count = host.awake_disk_count,
            store_error = host.error,
            "still shutting down; SIGINT or SIGQUIT stops at once and can lose writes that were not flushed"
        );
    }
}
