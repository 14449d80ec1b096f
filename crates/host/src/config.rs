//! The configuration of a daemon, and what it is given to reach the outside.

use std::sync::Arc;
use std::time::Duration;

use wakedisk_api::{Certificate, Limits, Transport};
use wakedisk_backup::BackupConfig;
use wakedisk_cache::Cache;
use wakedisk_engine::{EngineConfig, KeyStoreAccess, LogStoreConnector};
use wakedisk_log_protocol::LogServerConnector;
use wakedisk_store::{Backend, Environment};

use crate::sockets::Sockets;

#[derive(Clone)]
pub struct DaemonConfig {
    pub engine: EngineConfig,
    /// Identifies the store in write journals.
    pub store_name: String,
    pub api_timeout: Duration,
    /// All that this host trusts in other hosts, until a reload.
    pub tls_ca: Option<Vec<Certificate>>,
    /// Whether the token may be sent to other machines without TLS.
    pub is_cleartext_allowed: bool,
    pub max_awake_disks: usize,
    pub default_limits: Limits,
    /// Bounds the write journals of all disks.
    pub journal_size: u64,
    /// Makes this host back up another cluster.
    pub backup: Option<BackupConfig>,
}

impl DaemonConfig {
    /// Returns `store_name` without the endpoint, in which the hosts of one cluster may differ.
    pub fn get_store_url(&self) -> &str {
        self.store_name.rsplit_once(" at ").map_or(&self.store_name, |(url, _)| url)
    }
}

/// Everything through which the daemon reaches the outside, so that the simulator can replace it.
#[derive(Clone)]
pub struct DaemonDependencies {
    pub backend: Arc<dyn Backend>,
    pub log_store_connector: Option<LogStoreConnector>,
    pub log_server_connector: Option<LogServerConnector>,
    pub key_store: Option<KeyStoreAccess>,
    pub cache: Arc<Cache>,
    pub environment: Arc<dyn Environment>,
    pub sockets: Arc<dyn Sockets>,
    /// Replaces HTTP for requests to other hosts.
    pub transport: Option<Arc<dyn Transport>>,
}
