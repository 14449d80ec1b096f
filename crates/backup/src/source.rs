//! The clients of the source cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use parking_lot::Mutex;
use wakedisk_api::{ApiError, Client, ClientOptions, trim_setting, validate_token};
use wakedisk_store::{Environment, Pool};

use crate::error::Result;

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub enum SourceToken {
    /// Is read for each job, so that the token can be rotated.
    File(PathBuf),
    Fixed(String),
}

impl std::fmt::Debug for SourceToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SourceToken").finish_non_exhaustive()
    }
}

#[derive(Debug, Clone)]
pub struct SourceConfig {
    /// At least one. Any host of the source can serve any request.
    pub api_urls: Vec<String>,
    pub token: SourceToken,
    pub options: ClientOptions,
}

impl SourceToken {
    fn read(&self) -> Result<String, ApiError> {
        let path = match self {
            Self::Fixed(token) => return Ok(token.clone()),
            Self::File(path) => path,
        };
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
        let token = text.map(|text| trim_setting(&text).to_owned());
        let token = token.and_then(|token| validate_token(&token).map(|()| token).map_err(|error| error.message));
        token.map_err(|cause| ApiError::invalid_argument(format!("--backup-token-file {}: {cause}", path.display())))
    }
}

impl SourceConfig {
    /// Fails if the token or the certificates cannot be read. Sends no request.
    pub fn check_files(&self) -> Result<(), ApiError> {
        self.create_clients(&self.token.read()?).map(drop)
    }

    fn create_clients(&self, token: &str) -> Result<Vec<Client>, ApiError> {
        self.api_urls.iter().map(|url| Client::with_options(url, token, &self.options)).collect()
    }
}

struct Clients {
    token: String,
    clients: Vec<Client>,
    next_index: usize,
}

pub(crate) struct Source {
    config: SourceConfig,
    environment: Arc<dyn Environment>,
    clients: Mutex<Option<Clients>>,
}

impl Source {
    pub fn new(config: SourceConfig, environment: Arc<dyn Environment>) -> Self {
        Self { config, environment, clients: Mutex::default() }
    }

    /// Returns a client of the next host of the source that answers, or of the last one tried.
    pub async fn select_host(&self) -> Result<Client> {
        let mut clients = self.connect().await?;
        let last = clients.pop().expect("a source has a URL");
        for client in clients {
            if client.with_timeout(PROBE_TIMEOUT).get_host().await.is_ok() {
                return Ok(client);
            }
        }
        Ok(last)
    }

    /// Returns a client of each host, starting with another one at each call. Sends no request.
    async fn connect(&self) -> Result<Vec<Client>> {
        let token = self.config.token.clone();
        let token = self.environment.run_job(Pool::Io, move || token.read()).await?;
        let mut cached = self.clients.lock();
        if cached.as_ref().is_none_or(|cached| cached.token != token) {
            let clients = self.config.create_clients(&token)?;
            let next_index = (self.environment.generate_random() % clients.len() as u64).strict_as::<usize>();
            *cached = Some(Clients { clients, token, next_index });
        }
        let Clients { clients, next_index, .. } = cached.as_mut().expect("it was just set");
        *next_index = (*next_index + 1) % clients.len();
        Ok([&clients[*next_index..], &clients[..*next_index]].concat())
    }
}
