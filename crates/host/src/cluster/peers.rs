//! Clients of the other hosts' APIs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::body::Bytes;
use axum::http::Uri;
use parking_lot::Mutex;
use tokio::time::Instant;
use wakedisk_api::{
    ApiError, Certificate, Client, ClientOptions, ErrorKind, ErrorReason, SleepQuery, Transport,
    is_cleartext_network_url, parse_api_url,
};
use wakedisk_engine::{
    AttachmentId, AttachmentState, ContentVersion, DiskName, EngineError, Peer, Peers, SleepOutcome,
    TAKEOVER_PROBE_TIMEOUT,
};

use crate::config::DaemonConfig;

/// How long another host has to describe itself before it counts as unreachable.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A host that uses the other scheme closes a connection, or answers a health check, within this time.
const SCHEME_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a former holder has to show that it can write to the store, for which it may have to open a new log.
const ATTACHMENT_PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A holder that has answered about any attachment within this time is busy, not lost.
const HOLDER_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Lets the other host's timeout error, which names the cause, arrive before ours.
const FORWARDING_MARGIN: Duration = Duration::from_secs(5);
/// Bounds the state kept for hosts that have left the cluster.
pub const MAX_PEER_COUNT: usize = 4096;

pub struct PeerClients {
    own_url: String,
    is_cleartext_allowed: bool,
    state: Mutex<State>,
}

struct State {
    token: String,
    options: ClientOptions,
    /// Each has the current `token` and `options`.
    clients: HashMap<String, Client>,
}

impl PeerClients {
    pub fn new(config: &DaemonConfig, token: &str, transport: Option<Arc<dyn Transport>>) -> Result<Self, ApiError> {
        let (own_url, timeout) = (config.engine.api_url.clone(), config.api_timeout + FORWARDING_MARGIN);
        let options =
            ClientOptions { loaded_tls_ca: config.tls_ca.clone(), timeout, transport, ..ClientOptions::default() };
        let state = State { token: token.to_owned(), options, clients: HashMap::new() };
        Ok(Self { own_url, is_cleartext_allowed: config.is_cleartext_allowed, state: Mutex::new(state) })
    }

    pub fn replace_token(&self, token: String) {
        let mut state = self.state.lock();
        (state.token, state.clients) = (token, HashMap::new());
    }

    pub fn replace_authorities(&self, authorities: Option<Vec<Certificate>>) {
        let mut state = self.state.lock();
        (state.options.loaded_tls_ca, state.clients) = (authorities, HashMap::new());
    }

    /// Fails for this host's own URL: whoever registered it before this process cannot answer there.
    pub fn get_client(&self, Peer { api_url, binding }: &Peer) -> Result<Client, ApiError> {
        Ok(self.get_unbound_client(api_url)?.with_peer_binding(binding.to_string()))
    }

    /// Its requests can reach a host of another store, so they must have no effect.
    fn get_unbound_client(&self, api_url: &str) -> Result<Client, ApiError> {
        if api_url == self.own_url {
            return Err(ApiError::from_replaced_process(api_url));
        }
        if !self.is_cleartext_allowed && is_cleartext_network_url(api_url) {
            let message = format!("the host at {api_url} has no TLS, and this host has no --allow-cleartext-tokens");
            return Err(ApiError::new(ErrorKind::PeerRefused, message));
        }
        let State { token, options, clients } = &mut *self.state.lock();
        if options.loaded_tls_ca.is_none() && api_url.starts_with("https:") {
            let message = format!("the host at {api_url} has TLS, and this host has no --tls-ca");
            return Err(ApiError::new(ErrorKind::PeerRefused, message));
        }
        if let Some(client) = clients.get(api_url) {
            return Ok(client.clone());
        }
        if clients.len() == MAX_PEER_COUNT {
            clients.clear();
        }
        let client = Client::with_options(api_url, token, options)?;
        clients.insert(api_url.to_owned(), client.clone());
        Ok(client)
    }

    fn get_takeover_client(&self, peer: &Peer) -> Result<Client, ApiError> {
        Ok(self.get_client(peer)?.with_probe_timeout(TAKEOVER_PROBE_TIMEOUT))
    }

    /// Runs `send_probe` with a client of `peer`, and again with the other scheme if the connection fails within `timeout`.
    async fn probe_either_scheme<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        peer: &Peer,
        timeout: Duration,
        send_probe: impl Fn(Client) -> F,
    ) -> Result<T, ApiError> {
        let start = Instant::now();
        let result = send_probe(self.get_client(peer)?).await;
        if result.as_ref().is_err_and(|error| {
            error.reason.is_none() && !matches!(error.kind, ErrorKind::NotFound | ErrorKind::Fenced)
        }) && start.elapsed() < timeout.min(SCHEME_CHECK_TIMEOUT)
            && let Some(api_url) = self.find_url_after_tls_change(&peer.api_url).await
            && let Ok(client) = self.get_client(&Peer { api_url, ..*peer })
        {
            let other_result = send_probe(client).await;
            if !other_result.as_ref().is_err_and(|error| error.kind == ErrorKind::HostUnreachable) {
                return other_result;
            }
        }
        result
    }

    /// Returns `api_url` with the other scheme. During an upgrade that turns TLS on or off, the successor answers there
    /// for the disks whose heads still name `api_url`.
    async fn find_url_after_tls_change(&self, api_url: &str) -> Option<String> {
        // Another transport than HTTP has no TLS.
        let options = Some(self.state.lock().options.clone()).filter(|options| options.transport.is_none())?;
        let other_url = swap_scheme(api_url)?;
        if other_url.starts_with("http:") {
            self.get_unbound_client(&other_url).ok()?;
            // The token must not be sent in clear text to a host that still has TLS.
            let client = Client::with_options(&other_url, "none", &options).ok()?;
            client.with_timeout(SCHEME_CHECK_TIMEOUT).check_health().await.ok()?;
        }
        Some(other_url)
    }

    async fn send_sleep(
        &self,
        peer: &Peer,
        name: &DiskName,
        attachment_id: AttachmentId,
        expected_version: Option<ContentVersion>,
    ) -> Result<(), ApiError> {
        let query = SleepQuery {
            attachment: Some(attachment_id.to_string()),
            if_content_version: expected_version.map(|version| version.to_string()),
            provisional: expected_version.is_some(),
            // An open file must not refuse the sleep. A provisional release only pauses its requests.
            discard_unflushed: expected_version.is_none(),
        };
        let send_request = async {
            let client = self.get_takeover_client(peer)?.with_silence_timeout(HOLDER_SILENCE_TIMEOUT);
            client.sleep_attachment(name.as_str(), &query).await.map(drop)
        };
        let result = send_request.await;
        result.inspect_err(|error| tracing::info!(disk = %name, %error, "the holder did not release the disk"))
    }
}

/// Exchanges `http` and `https`, and keeps the port.
fn swap_scheme(api_url: &str) -> Option<String> {
    let uri: Uri = api_url.parse().ok()?;
    let (scheme, default_port) = if uri.scheme_str()? == "https" { ("http", 443) } else { ("https", 80) };
    parse_api_url(&format!("{scheme}://{}:{}{}", uri.host()?, uri.port_u16().unwrap_or(default_port), uri.path())).ok()
}

#[async_trait]
impl Peers for PeerClients {
    async fn request_release(
        &self,
        peer: &Peer,
        name: &DiskName,
        attachment_id: AttachmentId,
        expected_version: Option<ContentVersion>,
    ) -> Result<SleepOutcome, EngineError> {
        let is_conditional = expected_version.is_some();
        let Err(error) = self.send_sleep(peer, name, attachment_id, expected_version).await else {
            return Ok(if is_conditional { SleepOutcome::Confirmed } else { SleepOutcome::HeadChanged });
        };
        match error.kind {
            _ if error.is_upgrade_refusal() => Ok(SleepOutcome::HandingOver),
            ErrorKind::ContentChanged => Err(EngineError::ContentChanged(error.message)),
            ErrorKind::UnflushedWrites | ErrorKind::Conflict => Ok(SleepOutcome::HeadChanged),
            ErrorKind::PeerRefused => Err(EngineError::PeerRefused(error.message)),
            ErrorKind::HostUnreachable => Ok(SleepOutcome::Unreachable),
            _ => Ok(SleepOutcome::Failed),
        }
    }

    async fn probe_host(&self, peer: &Peer) -> bool {
        let send_probe = |client: Client| async move { client.with_timeout(PROBE_TIMEOUT).get_host_unverified().await };
        let result = self.probe_either_scheme(peer, PROBE_TIMEOUT, send_probe).await;
        result.err().is_none_or(|error| error.reason == Some(ErrorReason::HandoverRunning))
    }

    async fn probe_attachment(
        &self,
        peer: &Peer,
        attachment_id: AttachmentId,
        answer_timeout: Duration,
    ) -> AttachmentState {
        let (id, deadline) = (&attachment_id.to_string(), Instant::now() + ATTACHMENT_PROBE_TIMEOUT);
        let send_probe = |client: Client| async move {
            let client = client.with_timeout(ATTACHMENT_PROBE_TIMEOUT).with_probe_timeout(answer_timeout);
            client.with_silence_timeout(HOLDER_SILENCE_TIMEOUT).probe_attachment(id).await
        };
        match self.probe_either_scheme(peer, answer_timeout, send_probe).await.map_err(|error| error.kind) {
            Ok(is_uploading) => AttachmentState::Open { is_uploading },
            Err(ErrorKind::NotFound) => AttachmentState::Absent,
            Err(ErrorKind::Fenced) => AttachmentState::Evictable,
            Err(ErrorKind::PeerRefused) => {
                // A holder that can write re-attaches the disk meanwhile, so the caller's swap of the head conflicts.
                tokio::time::sleep_until(deadline).await;
                AttachmentState::Absent
            }
            Err(_) => AttachmentState::Unconfirmed,
        }
    }

    async fn has_writes_after(&self, peer: &Peer, name: &DiskName, generation: u64) -> bool {
        let result = async { self.get_client(peer)?.get_disk_status(name.as_str()).await }.await;
        result.is_ok_and(|status| {
            status.export.is_some_and(|export| export.has_unflushed_writes || status.disk.generation > generation)
        })
    }

    async fn request_repack(&self, peer: &Peer, request: Bytes) -> Option<Bytes> {
        let result = async { self.get_takeover_client(peer)?.repack_share(request).await }.await;
        result
            .inspect_err(|error| tracing::info!(peer.api_url, %error, "a peer did not repack its share of a log"))
            .ok()
    }

    async fn request_disk_updates(&self, peer: &Peer, request: Bytes) -> Option<Bytes> {
        self.get_client(peer).ok()?.with_timeout(PROBE_TIMEOUT).get_disk_updates(request).await.ok()
    }
}

#[tokio::test]
async fn probe_sends_no_token_in_clear_text_to_a_host_that_refuses_http() {
    use tokio::io::AsyncReadExt;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api_url = format!("https://{}", listener.local_addr().unwrap());
    let state = State { token: "secret".to_owned(), options: ClientOptions::default(), clients: HashMap::new() };
    let peers = PeerClients { own_url: String::new(), is_cleartext_allowed: true, state: Mutex::new(state) };
    let read_request = async move {
        let mut buffer = Vec::with_capacity(4096);
        listener.accept().await.unwrap().0.read_buf(&mut buffer).await.unwrap();
        String::from_utf8(buffer).unwrap()
    };
    let (other_url, request) = tokio::join!(peers.find_url_after_tls_change(&api_url), read_request);
    assert_eq!(other_url, None);
    assert!(request.starts_with("GET /healthz") && !request.contains("secret"), "{request}");
    assert_eq!(swap_scheme("https://[::1]/path").unwrap(), "http://[::1]:443/path");
}

#[tokio::test]
async fn dead_host_is_unreachable_although_the_other_scheme_is_not_allowed() {
    // The socket reserves a port that refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let binding = wakedisk_engine::PeerBinding { sender_log_id: 1.into(), receiver_log_id: 2.into() };
    let peer = Peer { api_url: format!("http://{}", socket.local_addr().unwrap()), binding };
    let state = State { token: "secret".to_owned(), options: ClientOptions::default(), clients: HashMap::new() };
    let peers = PeerClients { own_url: String::new(), is_cleartext_allowed: true, state: Mutex::new(state) };
    let send_probe = |client: Client| async move { client.get_host().await };
    let error = peers.probe_either_scheme(&peer, PROBE_TIMEOUT, send_probe).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::HostUnreachable);
}
