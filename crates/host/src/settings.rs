//! The daemon's settings. Each is a flag, an environment variable and a key of the configuration file.
//!
//! A component has a struct in a file of its own, which [`Settings`] flattens.

mod api;
mod backup;
pub mod config_file;
mod encryption;
mod engine;
mod gc;
mod limits;
pub mod log_servers;
pub mod log_stores;
pub mod parsers;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use wakedisk_api::{AUTO_HOST, is_cleartext_network_url, parse_api_url, parse_size, trim_setting};
use wakedisk_engine::EngineConfig;
use wakedisk_log_protocol::LogServerConnector;
use wakedisk_store::S3Options;

pub use self::api::ApiSettings;
use self::backup::BackupSettings;
pub use self::encryption::{EncryptionSettings, parse_master_keys};
use self::engine::EngineSettings;
use self::limits::LimitSettings;
use crate::settings::log_servers::{LogServerSettings, compute_bucket_id};
use crate::settings::log_stores::LogStoreSettings;

/// The heading of the settings that only `--help-tuning` lists.
pub const TUNING_HEADING: &str = "Engine tuning";

#[derive(Debug, Clone, clap::Args)]
pub struct Settings {
    /// Bucket and prefix (required). The AWS_* variables give the endpoint and credentials
    #[arg(long, env = "WAKEDISK_STORE", value_name = "s3://BUCKET/PREFIX")]
    pub store: String,
    /// Address of the HTTP API (required). Port 0 selects a free port
    #[arg(long, env = "WAKEDISK_LISTEN", value_name = "HOST:PORT")]
    pub listen: String,
    /// Directory of the cache, which may be wiped at any time (required)
    #[arg(long, env = "WAKEDISK_CACHE_DIR", value_name = "DIR")]
    pub cache_dir: PathBuf,
    /// Directory of the disks' Unix sockets (required)
    #[arg(long, env = "WAKEDISK_SOCKET_DIR", value_name = "DIR")]
    pub socket_dir: PathBuf,
    /// Socket of the service that mounts the files of `--protocol file` [default: start one, which needs CAP_SYS_ADMIN]
    #[arg(long, env = "WAKEDISK_MOUNT_SOCKET", value_name = "PATH")]
    pub mount_socket: Option<PathBuf>,
    /// Maximum size of the cache
    #[arg(long, env = "WAKEDISK_CACHE_SIZE", value_name = "SIZE", value_parser = parse_size, default_value = "10G")]
    pub cache_size: u64,
    /// Name of this host in the cluster [default: HOSTNAME-PORT]
    #[arg(long, env = "WAKEDISK_NAME", value_parser = parse_host_name)]
    pub name: Option<String>,
    /// Zone or rack of this host. Hosts of other zones watch it, so that the loss of a whole zone is detected at once
    #[arg(long, env = "WAKEDISK_ZONE", value_name = "NAME", value_parser = parse_host_name)]
    pub zone: Option<String>,
    /// URL at which other hosts reach this one [default: the --listen address, with the hostname for a wildcard]
    #[arg(long, env = "WAKEDISK_ADVERTISE_URL", value_name = "URL", value_parser = parse_api_url)]
    pub advertise_url: Option<String>,
    // Avoids static keys. Off, so that a host with missing keys fails at once instead of probing the metadata service
    // or using an unintended role. Turn it on where the machine has a role. See journal/safe-defaults.md.
    /// Without static keys, take S3 credentials from web identity, the container or the instance metadata service
    #[arg(long, env = "WAKEDISK_INSTANCE_CREDENTIALS", value_parser = BoolishValueParser::new())]
    pub instance_credentials: bool,

    #[command(flatten)]
    pub api: ApiSettings,
    /// Time after which an API request is answered with a timeout error
    #[arg(long, env = "WAKEDISK_API_TIMEOUT", value_name = "DURATION", value_parser = parsers::parse_duration)]
    #[arg(default_value = "60s", help_heading = "API")]
    pub api_timeout: std::time::Duration,
    #[command(flatten)]
    pub limits: LimitSettings,
    #[command(flatten)]
    pub log_servers: LogServerSettings,
    #[command(flatten)]
    pub log_stores: LogStoreSettings,
    #[command(flatten)]
    pub backup: BackupSettings,
    #[command(flatten)]
    pub encryption: EncryptionSettings,
    #[command(flatten)]
    pub engine: EngineSettings,
}

impl Settings {
    pub async fn resolve_listen_address(&self) -> anyhow::Result<SocketAddr> {
        let context = || format!("cannot listen on {:?}: expected HOST:PORT, such as 0.0.0.0:7070", self.listen);
        tokio::net::lookup_host(&self.listen).await.with_context(context)?.next().with_context(context)
    }

    pub fn get_host_name(&self, bound_address: SocketAddr) -> String {
        self.name.clone().unwrap_or_else(|| format!("{}-{}", get_hostname(), bound_address.port()))
    }

    /// Returns the URL of the API at `authority`, which is a host and port.
    pub fn format_url(&self, authority: impl std::fmt::Display) -> String {
        format!("{}://{authority}", if self.api.tls_cert.is_some() { "https" } else { "http" })
    }

    pub fn get_advertised_url(&self, bound_address: SocketAddr) -> anyhow::Result<String> {
        if let Some(url) = &self.advertise_url {
            return Ok(url.clone());
        }
        let host = match self.listen.rsplit_once(':') {
            Some((host, _)) if !bound_address.ip().is_unspecified() => host.to_owned(),
            _ => get_hostname(),
        };
        parse_api_url(&self.format_url(format!("{host}:{}", bound_address.port()))).context("pass --advertise-url")
    }

    /// Fails if tokens would reach the API at `bound_address` over the network without TLS, unless that is allowed.
    pub fn check_token_protection(&self, bound_address: SocketAddr) -> anyhow::Result<()> {
        let url = match &self.advertise_url {
            _ if self.api.tls_cert.is_none() && !bound_address.ip().to_canonical().is_loopback() => {
                self.format_url(bound_address)
            }
            Some(url) if is_cleartext_network_url(url) => url.clone(),
            _ => return Ok(()),
        };
        anyhow::ensure!(
            self.api.allow_cleartext_tokens,
            "API tokens would cross the network to {url} in clear text: pass --tls-cert and --tls-key, \
             or --allow-cleartext-tokens if the network is trusted"
        );
        Ok(())
    }

    pub fn get_store_options(&self) -> S3Options {
        let mut options = S3Options::from_environment();
        options.use_instance_credentials = self.instance_credentials;
        options
    }

    /// Fails if the settings of the log servers or log stores are invalid, or contradict others.
    pub fn to_engine_config(
        &self,
        host_name: String,
        api_url: String,
        connector: &LogServerConnector,
    ) -> anyhow::Result<EngineConfig> {
        let config = EngineConfig {
            log_servers: self.log_servers.get_urls(connector)?,
            log_stores: self.log_stores.get_addresses()?,
            zone: self.zone.clone(),
            is_encryption_required: self.encryption.require_encryption,
            tenant_destroy_delay: self.encryption.tenant_destroy_delay,
            bucket_id: compute_bucket_id(&self.describe_store()),
            ..self.engine.to_config(host_name, api_url)
        };
        if !config.log_servers.is_empty() {
            anyhow::ensure!(
                config.log_stores.is_empty(),
                "--log-server and --log-store exclude each other: remove one"
            );
            anyhow::ensure!(
                !config.lease_duration.is_zero(),
                "--no-lease makes every flush wait for the bucket, which leaves --log-server without effect: remove one"
            );
        }
        Ok(config)
    }

    /// Identifies the store by `store` and the endpoint. Its contents cannot, since a copy of the bucket has the same.
    pub fn describe_store(&self) -> String {
        let normalize = |url: &str| trim_setting(url).trim_end_matches('/').to_owned();
        let endpoint = S3Options::from_environment().get_endpoint().map(normalize);
        format!("{} at {}", normalize(&self.store), endpoint.as_deref().unwrap_or("the default endpoint"))
    }
}

fn get_hostname() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

pub fn parse_host_name(text: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    if (1..=128).contains(&text.len()) && text.bytes().all(is_allowed) && text != AUTO_HOST {
        return Ok(text.to_owned());
    }
    Err(format!("expected 1 to 128 letters, digits, '.', '_' and '-', other than {AUTO_HOST:?}"))
}
