//! Clients of the other hosts' APIs.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use parking_lot::Mutex;
use wakedisk_api::{ApiError, Client, ClientOptions, ErrorKind, SleepQuery};
use wakedisk_engine::{AttachmentId, DiskName, Peers};

use crate::settings::Settings;

/// How long a forced wake waits for any sign of life from the holder.
const HOLDER_RESPONSE_TIMEOUT: Duration = Duration::from_millis(300);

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
}

#[async_trait]
impl Peers for PeerClients {
    async fn request_sleep(&self, api_url: &str, name: &DiskName, attachment_id: AttachmentId) -> bool {
        let query = SleepQuery { attachment: Some(attachment_id.to_string()) };
        let request = async {
            let client = self.get_client(api_url)?;
            // A holder that answers at all is given time to upload its writes.
            let check_health = async {
                let result = tokio::time::timeout(HOLDER_RESPONSE_TIMEOUT, client.check_health()).await;
                anyhow::Ok(result.context("the holder is unresponsive")??)
            };
            tokio::try_join!(async { Ok(client.sleep_attachment(name.as_str(), &query).await?) }, check_health)
        };
        let result: anyhow::Result<_> = request.await;
        result.inspect_err(|error| tracing::info!(disk = %name, %error, "the holder did not release the disk")).is_ok()
    }
}
