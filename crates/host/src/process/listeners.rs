//! The API's listeners, which outlast a hand-over, and the servers that accept their connections.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::map_request_with_state;
use axum_server::tls_rustls::RustlsConfig;
use tokio::net::TcpSocket;
use tokio::task::JoinHandle;

use super::credentials::Credentials;
use super::handover::Resources;
use crate::api::routes::{RequestGate, build_router};
use crate::api::server::{ServerHandle, serve_api};
use crate::daemon::Daemon;
use crate::settings::Settings;

/// Thousands of wakes can arrive at once. The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;
/// How long API requests in flight may take before a hand-over. Meanwhile new requests wait.
pub const HANDOVER_RESPONSE_GRACE: Duration = Duration::from_secs(5);
const DUPLICATION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Listeners {
    pub current: Arc<TcpListener>,
    /// The predecessor's, if `--listen` has changed. The heads of the disks that it still serves name that address.
    previous: Option<TcpListener>,
}

impl Listeners {
    pub async fn open(settings: &Settings, inherited: Option<&Resources>) -> anyhow::Result<Self> {
        let current = match inherited.filter(|resources| resources.api_address == settings.listen) {
            Some(resources) => resources.api_listener.duplicate()?,
            None => bind_listener(settings.resolve_listen_address().await?)
                .with_context(|| format!("cannot listen on {:?}", settings.listen))?,
        };
        settings.check_token_protection(current.local_addr()?)?;
        let previous = inherited.filter(|resources| resources.api_address != settings.listen);
        let previous: Option<TcpListener> = previous.map(|resources| resources.api_listener.duplicate()).transpose()?;
        if let Some(listener) = &previous {
            let result = settings.check_token_protection(listener.local_addr()?);
            result
                .context("cannot serve the previous address while disks move; change only --listen in this upgrade")?;
        }
        Ok(Self { current: Arc::new(current), previous })
    }
}

pub struct Server {
    pub handle: ServerHandle,
    pub task: JoinHandle<std::io::Result<()>>,
}

/// Starts servers on the listeners of this process.
pub struct ServerFactory {
    pub gate: RequestGate,
    listeners: Listeners,
    router: Router,
    tls_config: Option<RustlsConfig>,
}

impl ServerFactory {
    pub fn new(daemon: Arc<Daemon>, listeners: Listeners, credentials: Credentials, has_predecessor: bool) -> Self {
        let (gate, mut router) = (RequestGate::default(), build_router(daemon, credentials.tokens));
        if !has_predecessor {
            router = router.layer(map_request_with_state(gate.clone(), hold_health_check));
        }
        Self { gate, listeners, router, tls_config: credentials.tls_config }
    }

    pub fn start_server(&self) -> Server {
        self.start_server_with_gate(self.gate.clone())
    }

    pub fn start_server_with_gate(&self, gate: RequestGate) -> Server {
        self.serve_listener(self.listeners.current.clone(), gate)
    }

    /// Serves the predecessor's address until its disks have arrived. Only the first call has an effect.
    pub fn serve_previous_address(&mut self) {
        let Some(listener) = self.listeners.previous.take() else { return };
        let Server { handle, .. } = self.serve_listener(Arc::new(listener), self.gate.clone());
        let has_transfer_ended = self.gate.has_transfer_ended.clone();
        tokio::spawn(async move {
            has_transfer_ended.cancelled().await;
            handle.stop_gracefully(HANDOVER_RESPONSE_GRACE).await;
        });
    }

    fn serve_listener(&self, listener: Arc<TcpListener>, gate: RequestGate) -> Server {
        let (handle, router) = (ServerHandle::default(), self.router.clone().layer(axum::Extension(gate)));
        let (tls_config, server_handle) = (self.tls_config.clone(), handle.clone());
        let task = tokio::spawn(async move {
            let listener = duplicate_listener(listener).await;
            serve_api(listener, tls_config, router, server_handle, wakedisk_api::IDLE_TIMEOUT).await
        });
        Server { handle, task }
    }
}

/// After a start, a response from `/healthz` means that the disks of the previous process have been resumed.
async fn hold_health_check(State(gate): State<RequestGate>, request: Request) -> Request {
    if request.uri().path() == "/healthz" {
        gate.is_ready.cancelled().await;
    }
    request
}

/// Waits for a free descriptor, since an exit would end the guests.
async fn duplicate_listener(listener: Arc<TcpListener>) -> TcpListener {
    loop {
        match listener.try_clone() {
            Ok(duplicate) => return duplicate,
            Err(error) => tracing::warn!(%error, "cannot serve the API yet"),
        }
        tokio::time::sleep(DUPLICATION_RETRY_INTERVAL).await;
    }
}

fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    Ok(socket.listen(LISTEN_BACKLOG)?.into_std()?)
}
