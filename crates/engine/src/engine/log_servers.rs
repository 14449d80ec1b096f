//! The host's own log servers at start-up, in its status and in the metrics.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::timeout;
use wakedisk_format::SERVER_GROUP_SIZES;
use wakedisk_log_protocol::LogServerError;

use super::Engine;
use crate::bucket::{DescriptorStore, FormatGate, LogServers};
use crate::config::{EngineConfig, StartKind};
use crate::error::{EngineError, Result};
use crate::log::{LogServerInfo, ServerPool};
use crate::metrics::{Metric, RecordDurations};
use crate::util::supervisor::Supervisor;

/// The host works without its log servers, so its start waits no longer than this for their first answers.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// Starts to monitor `config.log_servers`. Fails if the settings are wrong, but not if servers are down or guests wait.
pub(super) async fn start_server_pool(
    config: &EngineConfig,
    log_servers: &LogServers,
    gate: &FormatGate,
    descriptors: &DescriptorStore,
    has_server_marker: bool,
    supervisor: &Arc<Supervisor>,
) -> Result<Arc<ServerPool>> {
    let connect = |url: &String| Ok((url.clone(), log_servers.connect(url)?));
    let pool =
        ServerPool::new(config.log_servers.iter().map(connect).collect::<Result<Vec<_>>>()?, config.log_size_target);
    if pool.servers.is_empty() {
        return Ok(pool);
    }
    gate.require_format_5("--log-server").await?;
    for server_index in 0..pool.servers.len() {
        supervisor.spawn_service("log server status", pool.clone().monitor_server(server_index));
    }
    let create_marker = OptionFuture::from((!has_server_marker).then(|| descriptors.create_log_server_marker()));
    _ = futures::join!(timeout(STATUS_TIMEOUT, pool.wait_for_statuses()), create_marker);
    match check_zones(&pool) {
        Err(error) if config.start_kind == StartKind::Restart => {
            tracing::warn!(%error, "starting anyway, because guests wait")
        }
        result => result.inspect_err(|_| supervisor.stop_tasks())?,
    }
    for LogServerInfo { url, error, .. } in pool.servers.iter().map(|server| server.get_info()) {
        error.inspect(|error| tracing::warn!(log_server = url, error, "a log server is not used until it works"));
    }
    let (log_size_target, limited_target) = (config.log_size_target, pool.get_limited_size_target());
    if limited_target < log_size_target {
        tracing::warn!(
            log_size_target,
            limited_target,
            "a log server's --max-log-size has no room for three times --log-size-target, so this host takes more checkpoints"
        );
    }
    Ok(pool)
}

/// Fails if the servers would span too few zones even once those that are down have returned.
fn check_zones(pool: &ServerPool) -> Result<()> {
    let (mut zones, mut unknown_count, mut descriptions) = (BTreeSet::new(), 0, Vec::new());
    for server in &pool.servers {
        match server.get_status() {
            Some(Ok(status)) => {
                descriptions.push(format!("{} is in zone {}", server.url, status.identity.zone));
                zones.insert(status.identity.zone);
            }
            Some(Err(error @ LogServerError::Refused(_))) => descriptions.push(format!("{}: {error}", server.url)),
            _ => unknown_count += 1,
        }
    }
    let expected_count = *SERVER_GROUP_SIZES.end();
    if zones.len() + unknown_count >= expected_count {
        return Ok(());
    }
    let has_refusal =
        pool.servers.iter().any(|server| matches!(server.get_status(), Some(Err(LogServerError::Refused(_)))));
    let problem = match has_refusal {
        true => "too many servers of --log-server refuse this host".to_owned(),
        false => format!("--log-server needs servers in {expected_count} zones, as their --zone names them"),
    };
    Err(EngineError::InvalidArgument(format!("{problem}: {}", descriptions.join("; "))))
}

impl Engine {
    /// Lists this host's log servers, in the order of its settings.
    pub fn list_log_servers(&self) -> Vec<LogServerInfo> {
        let member_indices = self.logs.get_newest().map(|log| log.list_working_members()).unwrap_or_default();
        let servers = self.server_pool.servers.iter().enumerate();
        servers
            .map(|(index, server)| LogServerInfo { is_member: member_indices.contains(&index), ..server.get_info() })
            .collect()
    }

    /// Returns `None` on a host without log servers.
    pub fn get_record_durations(&self) -> Option<&RecordDurations> {
        (!self.config.log_servers.is_empty()).then(|| &self.counters.record_durations)
    }

    pub(super) fn get_log_server_metrics(&self) -> Vec<Metric> {
        let servers = self.list_log_servers();
        if servers.is_empty() {
            return Vec::new();
        }
        let count_servers =
            |is_counted: fn(&LogServerInfo) -> bool| servers.iter().filter(|server| is_counted(server)).count() as f64;
        let group_count = self.logs.get_newest().map_or(0, |log| log.count_server_groups());
        let failure_count = servers.iter().map(|server| server.failure_count).sum();
        vec![
            Metric::from_gauge(
                "log_server_members",
                "Log servers that get this host's flushes",
                count_servers(|server| server.is_member),
            ),
            Metric::from_gauge(
                "log_servers_unusable",
                "Log servers that are down, full or in quarantine",
                count_servers(|server| server.error.is_some()),
            ),
            Metric::from_gauge(
                "log_server_groups",
                "Groups of log servers that a takeover of this host would read",
                group_count as f64,
            ),
            Metric::from_gauge(
                "log_server_size_target_bytes",
                "The --log-size-target, or less if a log server's --max-log-size has no room for it",
                self.server_pool.get_limited_size_target() as f64,
            ),
            Metric::from_count("log_server_failures", "Times that this host stopped using a log server", failure_count),
        ]
    }
}
