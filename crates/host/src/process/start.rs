//! From the settings to a process that serves its API, and the disks of its predecessor or of a crashed process.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::signal::unix::{SignalKind, signal};
use wakedisk_cache::Cache;

use super::components::start_daemon;
use super::config_check::load_credentials;
use super::handover::{ControlSocket, Predecessor, close_leaked_descriptors};
use super::listeners::{Listeners, Server, ServerFactory};
use super::master_keys;
use crate::api::routes::RequestGate;
use crate::daemon::Daemon;
use crate::export::resumption::resume_exports;
use crate::export::socket_directory::refuse_block_devices;
use crate::export::unix_sockets::UnixSockets;
use crate::settings::config_file::HostArgs;
use crate::signals::TerminationSignals;

/// API requests run after this long even if some disks have not been resumed yet.
const RESUME_WAIT: Duration = Duration::from_secs(10);

pub struct Process {
    pub daemon: Arc<Daemon>,
    pub sockets: Arc<UnixSockets>,
    pub control: ControlSocket,
    pub servers: ServerFactory,
    /// A server that has started before [`super::serve`] needed it.
    pub early_server: Option<Server>,
    /// Until this completes, disks can arrive that a shutdown or another hand-over would miss.
    pub transfer: Shared<BoxFuture<'static, ()>>,
    pub has_predecessor: bool,
}

pub async fn start_process(args: &HostArgs, signals: &mut TerminationSignals) -> anyhow::Result<Process> {
    let (hangup, key_hangup) = (signal(SignalKind::hangup())?, signal(SignalKind::hangup())?);
    let settings = args.load_settings()?;
    refuse_block_devices(&settings.socket_dir)?;
    let credentials = load_credentials(&settings, args.is_replacement()).await?;
    if args.is_replacement() {
        close_leaked_descriptors();
    }
    let predecessor = tokio::select! {
        result = Predecessor::connect(&settings), if args.is_replacement() => result.context("cannot replace the running host")?,
        name = signals.receive(), if args.is_replacement() => bail!("interrupted by {name} during start-up"),
        else => None,
    };
    let (has_predecessor, inherited) =
        (predecessor.is_some(), predecessor.as_ref().map(|predecessor| &predecessor.resources));
    let listeners = Listeners::open(&settings, inherited).await?;
    let url = settings.format_url(listeners.current.local_addr()?);
    let (daemon, shared) = tokio::select! {
        result = start_daemon(&settings, &listeners.current, &credentials, inherited) => result?,
        name = signals.receive() => bail!("interrupted by {name} during start-up"),
    };
    tokio::spawn(credentials.clone().reload_on_change(Some(daemon.clone()), settings.api.clone(), hangup));
    if settings.encryption.has_key_store() {
        tokio::spawn(master_keys::reload_on_change(daemon.clone(), settings.encryption.clone(), key_hangup));
    }
    let (sockets, cache) = (shared.sockets.clone(), shared.cache.clone());
    let control_listener = inherited.map(|resources| resources.control_listener.clone());
    let control = ControlSocket::open(&settings.socket_dir, control_listener, daemon.exports.clone(), shared)?;
    let servers = ServerFactory::new(daemon.clone(), listeners, credentials, has_predecessor);
    let transfer = async {}.boxed().shared();
    let mut process = Process { daemon, sockets, control, servers, early_server: None, transfer, has_predecessor };
    match predecessor {
        Some(predecessor) => process.receive_disks(predecessor, cache, url).await?,
        None => process.resume_disks(&url).await?,
    }
    Ok(process)
}

impl Process {
    /// Returns once the process is ready.
    async fn resume_disks(&mut self, url: &str) -> anyhow::Result<()> {
        // Guests continue as their disks are resumed, and a peer takes those of a host that answers no probe.
        let first_attempts = resume_exports(self.daemon.exports.clone()).await?;
        self.early_server = Some(self.servers.start_server());
        self.servers.gate.has_transfer_ended.cancel();
        _ = tokio::time::timeout(RESUME_WAIT, first_attempts).await;
        announce_readiness(&self.daemon, &self.servers.gate, url);
        Ok(())
    }

    /// Returns once the transfer has begun.
    async fn receive_disks(&mut self, predecessor: Predecessor, cache: Arc<Cache>, url: String) -> anyhow::Result<()> {
        let (daemon, gate) = (self.daemon.clone(), self.servers.gate.clone());
        let start_servers = &mut || {
            self.early_server = Some(self.servers.start_server());
            self.servers.serve_previous_address();
        };
        let transfer =
            predecessor.begin_transfer(daemon.exports.clone(), self.sockets.clone(), cache, start_servers).await?;
        self.servers.serve_previous_address();
        self.transfer = tokio::spawn(transfer).map(drop).boxed().shared();
        let (exports, transfer, has_transfer_ended) =
            (daemon.exports.clone(), self.transfer.clone(), gate.has_transfer_ended.clone());
        let resumption = tokio::spawn(async move {
            transfer.await;
            has_transfer_ended.cancel();
            match resume_exports(exports).await {
                Ok(first_attempts) => first_attempts.await,
                // An exit would end the guests that have arrived.
                Err(error) => tracing::error!(error = format!("{error:#}"), "cannot resume disks"),
            }
        });
        tokio::spawn(async move {
            drop(tokio::time::timeout(RESUME_WAIT, resumption).await);
            announce_readiness(&daemon, &gate, &url);
        });
        Ok(())
    }
}

fn announce_readiness(daemon: &Daemon, gate: &RequestGate, url: &str) {
    gate.is_ready.cancel();
    tracing::info!(host = daemon.name, api_url = daemon.api_url, version = env!("CARGO_PKG_VERSION"), "host is ready");
    // Nobody may be reading standard output, so the write can fail or block.
    let line = format!("listening on {url}\n");
    tokio::task::spawn_blocking(move || std::io::stdout().write_all(line.as_bytes()));
}
