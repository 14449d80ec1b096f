//! The clients of the source cluster.

mod identity;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::timeout;
use wakedisk_api::{
    ApiError, Client, ClientOptions, Disk, DiskPage, ErrorKind, ListQuery, trim_setting, validate_token,
};
use wakedisk_format::BackupKey;
use wakedisk_store::{Environment, Pool};

use self::identity::{ProbedHost, probe_host};
pub(crate) use self::identity::{SourceIdentity, Survey};
use crate::dispatch::retry_transient_errors;
use crate::error::{BackupError, Result};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The next host is probed too if a probe has not been answered after this long.
const PROBE_HEDGE_DELAY: Duration = Duration::from_secs(1);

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

pub(crate) fn parse_key(disk: &Disk) -> Result<BackupKey, ApiError> {
    let parse = || Some(BackupKey { name: disk.name.parse().ok()?, id: disk.id.parse().ok()? });
    parse().ok_or_else(|| {
        ApiError::new(ErrorKind::Internal, format!("invalid disk {:?} with id {:?}", disk.name, disk.id))
    })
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

    /// Returns a client of the next host that reaches its store, and reports no other cluster than `expected`.
    pub async fn select_host(&self, expected: Option<&SourceIdentity>) -> Result<Client> {
        Ok(self.find_host(expected).await?.client)
    }

    pub async fn list_disks(&self, expected: Option<&SourceIdentity>, after: Option<String>) -> Result<DiskPage> {
        let query = &ListQuery { after, ..ListQuery::default() };
        retry_transient_errors(|| async move { Ok(self.select_host(expected).await?.list_disks(query).await?) }).await
    }

    async fn find_host(&self, expected: Option<&SourceIdentity>) -> Result<ProbedHost> {
        let (mut clients, mut probes) = (self.connect().await?.into_iter(), FuturesUnordered::new());
        let mut errors = Vec::<BackupError>::new();
        loop {
            probes.extend(clients.next().map(|client| probe_host(client, expected)));
            match timeout(PROBE_HEDGE_DELAY, probes.next()).await {
                Ok(Some(Err(error) | Ok(ProbedHost { mismatch: Some(error), .. }))) => errors.push(error.into()),
                Ok(Some(Ok(host))) => return Ok(host),
                Ok(None) => {
                    return Err(errors.into_iter().min_by_key(BackupError::is_permanent).expect("a source has a URL"));
                }
                Err(_) => {}
            }
        }
    }

    async fn probe_hosts(clients: Vec<Client>, expected: Option<&SourceIdentity>) -> Vec<ProbedHost> {
        let probes =
            Vec::from_iter(clients.into_iter().map(|client| timeout(PROBE_TIMEOUT, probe_host(client, expected))));
        join_all(probes).await.into_iter().flatten().flatten().collect()
    }

    /// Fails unless a host answers.
    pub async fn survey_hosts(&self, expected: Option<&SourceIdentity>) -> Result<Survey> {
        let hosts = Self::probe_hosts(self.connect().await?, expected).await;
        Ok(Survey(if hosts.is_empty() { vec![self.find_host(expected).await?] } else { hosts }))
    }

    /// Like [`Self::select_host`], but returns every such host except that of `excluded`.
    pub async fn list_other_hosts(&self, excluded: &Client, expected: Option<&SourceIdentity>) -> Result<Vec<Client>> {
        let mut clients = self.connect().await?;
        clients.retain(|client| client.api_url() != excluded.api_url());
        let hosts = Self::probe_hosts(clients, expected).await.into_iter();
        Ok(hosts.filter(|host| host.mismatch.is_none()).map(|host| host.client).collect())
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
