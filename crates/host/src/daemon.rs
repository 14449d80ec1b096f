//! The components of one host, and the time limits of the API requests that use them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use az::SaturatingAs;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use wakedisk_api::{ApiError, Client, ErrorKind, Host, HostState, HostTime, Limits, LogServer, Quota};
use wakedisk_backup::{Backup, Peers};
use wakedisk_engine::{Account, Dependencies, Engine, EngineError, HostInfo, LogId, LogServerInfo, QuotaAmount};
use wakedisk_store::Environment;

use crate::auth::restrictions::Restrictions;
use crate::cluster::host_directory::HostDirectory;
use crate::cluster::peers::PeerClients;
use crate::config::{DaemonConfig, DaemonDependencies};
use crate::error::{HostError, HostResult};
use crate::export::exports::Exports;
use crate::metrics::Metrics;
use crate::operation_queue::{OperationKind, OperationQueue};
use crate::transfers::Transfers;

/// The most gc and fsck requests that run at once.
pub const MAX_MAINTENANCE_JOB_COUNT: usize = 4;
/// The most list-names requests that run at once. They share the reads of `Class::Scan`, so this only bounds their memory.
pub const MAX_NAME_SCAN_COUNT: usize = 16;
/// A query that has taken this long fails if the most recent store request failed.
const QUERY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The jobs of a backup share one listing of hosts of this age at most.
const BACKUP_LISTING_AGE: Duration = Duration::from_secs(5);

tokio::task_local! {
    /// How much of the API timeout the current request has spent before its handler.
    pub static QUEUE_TIME: Duration;
}

pub struct Daemon {
    pub name: String,
    pub api_url: String,
    /// Tells this process's clock from any other.
    pub clock_id: u64,
    pub config: Arc<DaemonConfig>,
    /// The source of all tasks and randomness.
    pub environment: Arc<dyn Environment>,
    pub engine: Arc<Engine>,
    pub peers: Arc<PeerClients>,
    pub exports: Arc<Exports>,
    pub hosts: HostDirectory,
    /// Changes each time that a drain is undone.
    pub drain_undos: watch::Sender<()>,
    pub metrics: Arc<Metrics>,
    pub transfers: Arc<Transfers>,
    pub backup: Option<Arc<Backup>>,
    pub maintenance_permits: Arc<Semaphore>,
    pub name_scan_permits: Arc<Semaphore>,
    /// Why the token file or the TLS files are not in use.
    pub credential_error: Mutex<Option<String>>,
    /// The same for the master keys.
    pub master_key_error: Mutex<Option<String>>,
    quotas: Mutex<BTreeMap<Account, Quota>>,
    operations: Arc<OperationQueue>,
}

impl Daemon {
    /// Starts the engine. `token` is sent to other hosts.
    pub async fn start(
        config: DaemonConfig,
        token: &str,
        dependencies: DaemonDependencies,
    ) -> anyhow::Result<Arc<Self>> {
        let DaemonDependencies {
            backend,
            log_store_connector,
            log_server_connector,
            key_store,
            cache,
            environment,
            sockets,
            transport,
        } = dependencies;
        let peers = Arc::new(PeerClients::new(&config, token, transport)?);
        let dependencies = Dependencies {
            key_store,
            backend,
            log_store_connector,
            log_server_connector,
            cache,
            environment: environment.clone(),
            peers: peers.clone(),
        };
        let describe_error = |error| match error {
            // It names the setting, which need not be that of the store.
            EngineError::InvalidArgument(_) => anyhow::Error::new(error),
            _ => anyhow::Error::new(error).context(format!("cannot use {}", config.store_name)),
        };
        let engine = Engine::begin_start(config.engine.clone(), dependencies).await.map_err(describe_error)?;
        let (config, metrics) = (Arc::new(config.clone()), Arc::new(Metrics::new()));
        let exports = Exports::new(config.clone(), engine.clone(), sockets, environment.clone(), metrics.clone());
        futures::join!(engine.finish_start(), exports.cordon.load(&engine)).0.map_err(describe_error)?;
        let create_backup = |backup| {
            Backup::new(backup, &config.engine.host_name, config.get_store_url(), engine.clone(), environment.clone())
        };
        let backlog_source = engine.clone();
        let daemon = Arc::new(Self {
            operations: OperationQueue::new(environment.clone(), move || backlog_source.get_operation_backlog()).into(),
            backup: config.backup.as_ref().map(create_backup).map(Arc::new),
            exports,
            engine,
            name: config.engine.host_name.clone(),
            api_url: config.engine.api_url.clone(),
            clock_id: environment.generate_random(),
            config,
            environment,
            peers,
            hosts: HostDirectory::default(),
            drain_undos: watch::Sender::default(),
            metrics,
            transfers: Arc::default(),
            maintenance_permits: Arc::new(Semaphore::new(MAX_MAINTENANCE_JOB_COUNT)),
            name_scan_permits: Arc::new(Semaphore::new(MAX_NAME_SCAN_COUNT)),
            credential_error: Mutex::default(),
            master_key_error: Mutex::default(),
            quotas: Mutex::default(),
        });
        if let Some(backup) = daemon.backup.clone() {
            let peers = daemon.clone();
            daemon.environment.spawn(async move { backup.run_schedule(&*peers).await });
        }
        Ok(daemon)
    }

    /// Replaces all quotas, also those of the awake disks.
    pub fn set_quotas(&self, quotas: BTreeMap<Account, Quota>) {
        let (mut amounts, mut rates) = (BTreeMap::new(), BTreeMap::new());
        for (account, &Quota { disks, size, iops, bandwidth }) in &quotas {
            let amount = QuotaAmount { disk_count: disks.unwrap_or(u64::MAX), size: size.unwrap_or(u64::MAX) };
            amounts.extend((amount != QuotaAmount::UNLIMITED).then(|| (account.clone(), amount)));
            rates.insert(account.clone(), Limits { iops, bandwidth });
        }
        self.engine.quotas.set_limits(amounts);
        self.exports.rate_quotas.set_limits(rates);
        self.exports.list_exports().iter().for_each(|export| self.exports.rate_quotas.attach_device(&export.device));
        *self.quotas.lock() = quotas;
    }

    pub fn get_quota(&self, account: &Account) -> Option<Quota> {
        self.quotas.lock().get(account).copied()
    }

    pub fn get_host(&self) -> Host {
        let error = self.engine.get_store_error().or_else(|| self.exports.get_socket_error());
        let describe_server = |LogServerInfo { url, zone, is_member, error, warning, .. }| LogServer {
            url,
            zone,
            is_member,
            error,
            warning,
        };
        Host {
            name: self.name.clone(),
            api_url: self.api_url.clone(),
            zone: self.config.engine.zone.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            state: match error {
                _ if self.engine.is_draining() => HostState::Draining,
                _ if self.exports.cordon.is_set() => HostState::Cordoned,
                Some(_) => HostState::Stalled,
                None => HostState::Healthy,
            },
            awake_disk_count: self.exports.get_awake_count() as u64,
            log_servers: self.engine.list_log_servers().into_iter().map(describe_server).collect(),
            reason: None,
            error: error
                .or_else(|| self.exports.describe_waiting_guests())
                .or_else(|| self.engine.get_cache_error())
                .or_else(|| self.engine.get_deletion_error())
                .or_else(|| self.engine.tenants.keys.get_key_error())
                .or_else(|| self.master_key_error.lock().clone())
                .or_else(|| self.credential_error.lock().clone()),
        }
    }

    /// Returns a client of the host that registered `log_id` at `api_url`.
    pub fn get_peer_client(&self, api_url: &str, log_id: LogId) -> Result<Client, ApiError> {
        let describe_shutdown =
            || ApiError::new(ErrorKind::HostUnavailable, format!("host {} is shutting down", self.name));
        self.peers.get_client(&self.engine.bind_peer(api_url, log_id).ok_or_else(describe_shutdown)?)
    }

    /// Returns the highest rate limits that the current request may set on this host.
    pub fn get_limit_ceiling(&self) -> Limits {
        Restrictions::get_current().get_limit_ceiling(self.config.default_limits)
    }

    pub fn read_clock(&self) -> HostTime {
        HostTime { clock_id: self.clock_id, time: self.engine.get_boot_time() }
    }

    /// Shortens `timeout` to end by the deadline of the current request, in whole milliseconds.
    fn limit_timeout(&self, timeout: Duration) -> Duration {
        let round_down = |remaining: Duration| Duration::from_millis(remaining.as_millis().saturating_as::<u64>());
        self.engine.get_remaining_request_time().map_or(timeout, |remaining| timeout.min(round_down(remaining)))
    }

    /// Returns a client of another host whose next call has the current request's restrictions, and expires before it.
    pub fn get_forwarding_client(&self, api_url: &str, log_id: LogId) -> Result<Client, ApiError> {
        let client = self.get_peer_client(api_url, log_id)?;
        Ok(Restrictions::get_current().restrict_client(client.with_timeout(self.limit_timeout(client.timeout()))))
    }

    /// Fails after the API timeout, at the request's deadline, or once a stop has expired the requests. The error names
    /// the store's current failure.
    pub async fn run_with_timeout<T, E: Into<HostError>>(
        &self,
        operation: impl Future<Output = Result<T, E>>,
    ) -> HostResult<T> {
        self.run_with_longer_timeout(Duration::ZERO, operation).await
    }

    /// Like [`Self::run_with_timeout`], but `operation` waits for its turn, or is refused, while the host is overloaded.
    pub async fn run_admitted<T, E: Into<HostError>>(
        &self,
        kind: OperationKind,
        operation: impl Future<Output = Result<T, E>>,
    ) -> HostResult<T> {
        let (owner, max_duration) = (Restrictions::get_current().get_owner(), self.get_timeout(Duration::ZERO));
        // Each layer of futures around it would contain it twice.
        let operation = Box::pin(operation);
        self.run_with_timeout(async {
            let _permit = self.operations.admit_operation(owner, kind, max_duration).await.map_err(|wait_time| {
                let cause = self.engine.get_store_error().map_or(String::new(), |error| format!(": {error}"));
                let message = format!(
                    "host {} is overloaded, and did not run the request: such requests have waited {wait_time:.1?} for \
                     the store to serve earlier ones{cause}",
                    self.name
                );
                HostError::new(ErrorKind::HostUnavailable, message)
            })?;
            operation.await.map_err(Into::<HostError>::into)
        })
        .await
    }

    /// Returns the time that the current request has left, if it may wait for `wait_duration` besides its work.
    fn get_timeout(&self, wait_duration: Duration) -> Duration {
        let queue_time = Duration::from_millis(QUEUE_TIME.try_with(Duration::as_millis).unwrap_or(0).saturating_as());
        self.limit_timeout(self.config.api_timeout.saturating_add(wait_duration).saturating_sub(queue_time))
    }

    /// Like [`Self::run_with_timeout`], for an operation that may have to wait for `wait_duration` besides its work.
    pub async fn run_with_longer_timeout<T, E: Into<HostError>>(
        &self,
        wait_duration: Duration,
        operation: impl Future<Output = Result<T, E>>,
    ) -> HostResult<T> {
        let timeout = self.get_timeout(wait_duration);
        let result = tokio::select! {
            biased;
            result = tokio::time::timeout(timeout, operation) => {
                result.map_err(|_| format!("within {}", humantime::format_duration(timeout)))
            }
            () = self.exports.are_requests_expired.cancelled() => Err("before its shutdown".to_owned()),
        };
        let result = result.map_err(|limit| {
            let cause = self.engine.get_store_error().or_else(|| self.engine.get_takeover_stall());
            let cause = cause.map_or(String::new(), |error| format!(": {error}"));
            let message =
                format!("host {} did not finish the request {limit}, and it may still take effect", self.name);
            HostError::new(ErrorKind::Timeout, message + &cause)
        });
        result?.map_err(Into::into)
    }

    /// Like [`Self::run_with_timeout`] for an operation without effects, but returns early while the store fails.
    pub async fn run_query<T, E: Into<HostError>>(&self, query: impl Future<Output = Result<T, E>>) -> HostResult<T> {
        let wait_for_store_error = async {
            loop {
                tokio::time::sleep(QUERY_CHECK_INTERVAL).await;
                if let Some(error) = self.engine.get_store_error() {
                    return HostError::new(ErrorKind::Timeout, format!("host {} cannot answer: {error}", self.name));
                }
            }
        };
        tokio::select! {
            result = self.run_with_timeout(query) => result,
            error = wait_for_store_error => Err(error),
        }
    }
}

#[async_trait]
impl Peers for Daemon {
    async fn list_hosts(&self) -> Vec<HostInfo> {
        self.hosts.list_registered(&self.engine, BACKUP_LISTING_AGE).await.unwrap_or_default()
    }

    fn get_client(&self, host: &HostInfo) -> Result<Client, ApiError> {
        self.get_peer_client(&host.api_url, host.log_id)
    }
}
