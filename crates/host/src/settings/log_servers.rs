//! The settings of this host's log servers, and their clients.

use anyhow::{anyhow, ensure};
use clap::builder::BoolishValueParser;
use sha2::{Digest, Sha256};
use wakedisk_api::trim_setting;
use wakedisk_engine::{BucketId, SERVER_GROUP_SIZES};
use wakedisk_executor::Spawner;
use wakedisk_log_protocol::LogServerConnector;
use wakedisk_log_server::client::ClientCredentials;

use crate::runtime::GUEST_EXECUTOR;

/// The host asks each server for its status every second.
const MAX_SERVER_COUNT: usize = 256;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Log servers")]
pub struct LogServerSettings {
    // Off by default: see `EngineConfig::log_servers` and journal/log-server-commits.md.
    /// Log server, with which a flush takes about 1 ms. Give any number in each of three zones
    #[arg(long, env = "WAKEDISK_LOG_SERVER", value_name = "tls://HOST:PORT", value_delimiter = ',')]
    log_server: Vec<String>,
    /// With log servers, sleep instead of polling for up to 0.5 ms. It saves up to one core, and adds about 0.1 ms to a flush
    #[arg(long, env = "WAKEDISK_NO_BUSY_POLLING", value_parser = BoolishValueParser::new())]
    pub no_busy_polling: bool,
}

impl LogServerSettings {
    /// Returns the URLs that `connector` accepts, or else an error. It sends no request.
    pub fn get_urls(&self, connector: &LogServerConnector) -> anyhow::Result<Vec<String>> {
        let urls = self.log_server.iter().map(|url| trim_setting(url).trim_end_matches('/').to_owned());
        let urls = Vec::from_iter(urls.filter(|url| !url.is_empty()));
        for (index, url) in urls.iter().enumerate() {
            // A URL that is invalid may contain a password.
            connector(url).map_err(|cause| anyhow!("value {} of --log-server is invalid: {cause}", index + 1))?;
            ensure!(!urls[..index].contains(url), "--log-server names {url} twice");
        }
        let (url_count, zone_count) = (urls.len(), *SERVER_GROUP_SIZES.end());
        ensure!(
            url_count == 0 || (zone_count..=MAX_SERVER_COUNT).contains(&url_count),
            "--log-server has {url_count} values: expected {zone_count} to {MAX_SERVER_COUNT} servers in {zone_count} zones, or none"
        );
        Ok(urls)
    }
}

/// The answers of the servers are read on the guests' threads, so that a flush is answered without waking another.
pub fn create_server_connector(credentials: impl ClientCredentials) -> LogServerConnector {
    let spawner = Spawner::Executor(&GUEST_EXECUTOR);
    wakedisk_log_server::client::create_connector(move |task| spawner.spawn_task(task), credentials)
}

/// `store_name` identifies the main bucket by its address, which differs from that of every copy.
pub fn compute_bucket_id(store_name: &str) -> BucketId {
    let digest = Sha256::digest(store_name);
    u128::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")).into()
}
