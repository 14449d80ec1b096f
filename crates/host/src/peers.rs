//! Clients of the other hosts' APIs.

use std::collections::HashMap;
use std::time::Duration;

use async_trait::async_trait;
use axum::body::Bytes;
use parking_lot::Mutex;
use wakedisk_api::{ApiError, Client, ClientOptions, ErrorKind, SleepQuery};
use wakedisk_engine::{AttachmentId, DiskName, Peers};

use crate::settings::Settings;

/// How long a takeover waits for another host to answer a probe. A host that does is given time for the request.
const TAKEOVER_PROBE_TIMEOUT: Duration = Duration::from_millis(300);

/// Lets the other host's timeout error, which names the cause, arrive before ours.
const FORWARDING_MARGIN: Duration = Duration::from_secs(5);
/// Bounds the clients kept for hosts that have left the cluster.
const MAX_CLIENT_COUNT: usize = 4096;

/// Returns the error for a request to an earlier process at this host's `api_url`.
pub fn describe_replaced_process(api_url: &str) -> ApiError {
    ApiError::new(ErrorKind::HostUnreachable, format!("the process that listened at {api_url} has been replaced"))
}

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
            return Err(describe_replaced_process(api_url));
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

    fn get_takeover_client(&self, api_url: &str) -> Result<Client, ApiError> {
        Ok(self.get_client(api_url)?.with_probe_timeout(TAKEOVER_PROBE_TIMEOUT))
    }
}

#[async_trait]
impl Peers for PeerClients {
    async fn request_sleep(&self, api_url: &str, name: &DiskName, attachment_id: AttachmentId) -> bool {
        let query = SleepQuery { attachment: Some(attachment_id.to_string()) };
        let result = async { self.get_takeover_client(api_url)?.sleep_attachment(name.as_str(), &query).await }.await;
        result.inspect_err(|error| tracing::info!(disk = %name, %error, "the holder did not release the disk")).is_ok()
    }

    async fn request_repack(&self, api_url: &str, request: Bytes) -> Option<Bytes> {
        let result = async { self.get_takeover_client(api_url)?.repack_share(request).await }.await;
        result.inspect_err(|error| tracing::info!(api_url, %error, "a peer did not repack its share of a log")).ok()
    }
}
