//! Clients of the other hosts' APIs.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use axum::body::Bytes;
use parking_lot::Mutex;
use wakedisk_api::{ApiError, Client, ClientOptions, ErrorKind, SleepQuery};
use wakedisk_engine::{AttachmentId, DiskName, Peers};

use crate::settings::Settings;

/// How long a takeover waits for any sign of life from another host.
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_millis(300);

/// Lets the other host's timeout error, which names the cause, arrive before ours.
const FORWARDING_MARGIN: Duration = Duration::from_secs(5);
/// Bounds the clients kept for hosts that have left the cluster.
const MAX_CLIENT_COUNT: usize = 4096;

pub struct PeerClients {
    own_url: String,
    token: String,
    options: ClientOptions,
    clients: Mutex<HashMap<String, Client>>,
}

impl PeerClients {
    pub fn new(settings: &Settings, own_url: &str, token: &str) -> Result<Self, ApiError> {
        let timeout = settings.api_timeout + FORWARDING_MARGIN;
        let options = ClientOptions { tls_ca: settings.tls_ca.clone(), timeout, is_forwarding: true };
        // Reports an unusable `tls_ca` at start.
        Client::with_options(own_url, token, &options)?;
        Ok(Self { own_url: own_url.to_owned(), token: token.to_owned(), options, clients: Mutex::default() })
    }

    /// Fails for this host's own URL: whoever registered it before this process cannot answer there.
    pub fn get_client(&self, api_url: &str) -> Result<Client, ApiError> {
        if api_url == self.own_url {
            let message = format!("the process that listened at {api_url} has been replaced");
            return Err(ApiError::new(ErrorKind::HostUnreachable, message));
        }
        let mut clients = self.clients.lock();
        if let Some(client) = clients.get(api_url) {
            return Ok(client.clone());
        }
        if clients.len() == MAX_CLIENT_COUNT {
            clients.clear();
        }
        let client = Client::with_options(api_url, &self.token, &self.options)?;
        clients.insert(api_url.to_owned(), client.clone());
        Ok(client)
    }

    /// Fails quickly if the host is unresponsive. One that answers at all is given time for the request.
    async fn send_if_responsive<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        api_url: &str,
        send_request: impl FnOnce(Client) -> F,
    ) -> anyhow::Result<T> {
        let client = self.get_client(api_url)?;
        let check_health = async {
            let result = tokio::time::timeout(HEALTH_CHECK_TIMEOUT, client.check_health()).await;
            anyhow::Ok(result.context("the host is unresponsive")??)
        };
        Ok(tokio::try_join!(async { Ok(send_request(client.clone()).await?) }, check_health)?.0)
    }
}

#[async_trait]
impl Peers for PeerClients {
    async fn request_sleep(&self, api_url: &str, name: &DiskName, attachment_id: AttachmentId) -> bool {
        let query = SleepQuery { attachment: Some(attachment_id.to_string()) };
        let send_request = async |client: Client| client.sleep_attachment(name.as_str(), &query).await;
        let result = self.send_if_responsive(api_url, send_request).await;
        result.inspect_err(|error| tracing::info!(disk = %name, %error, "the holder did not release the disk")).is_ok()
    }

    async fn request_repack(&self, api_url: &str, request: Bytes) -> Option<Bytes> {
        let result = self.send_if_responsive(api_url, async |client| client.repack_share(request).await).await;
        result.inspect_err(|error| tracing::info!(api_url, %error, "a peer did not repack its share of a log")).ok()
    }
}
