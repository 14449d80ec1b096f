//! Listing hosts, and cordoning this one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use wakedisk_format::{LogDescriptor, LogId, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use crate::error::Result;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostInfo {
    pub name: String,
    pub api_url: String,
    pub zone: Option<String>,
    pub log_id: LogId,
    /// The release that the host runs.
    pub version: String,
    pub awake_disk_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TakeoverInfo {
    pub host: HostInfo,
    /// Unix seconds.
    pub began_at: u64,
    pub is_complete: bool,
}

impl HostInfo {
    fn new(log_id: LogId, descriptor: LogDescriptor) -> Self {
        let LogDescriptor { host_name: name, api_url, zone, host_version: version, awake_disk_count, .. } = descriptor;
        Self { name, api_url, zone, log_id, version, awake_disk_count }
    }
}

impl DiskManager {
    /// Deletes what recovered logs have left behind. Returns how many keep their records in log stores until their
    /// retention has passed.
    pub async fn sweep_logs(&self) -> u64 {
        self.recoverer.sweep_logs(None).await.len() as u64
    }

    /// Returns the takeovers that began within `max_age`, oldest first, except those of superseded logs.
    pub async fn list_takeovers(&self, max_age: Duration) -> Result<Vec<TakeoverInfo>> {
        let describe_takeover = async |(began_at, log_id)| {
            if self.descriptors.has_superseded_marker(log_id).await {
                return Ok(None);
            }
            Result::Ok(self.descriptors.read_listed_descriptor(log_id).await?.map(|stored| TakeoverInfo {
                began_at,
                is_complete: stored.is_recovered(),
                host: HostInfo::new(log_id, stored.descriptor),
            }))
        };
        let takeovers = self.descriptors.list_takeovers(max_age).await;
        Ok(try_join_all(takeovers.into_iter().map(describe_takeover)).await?.into_iter().flatten().collect())
    }

    /// Removes this host's earlier logs from [`Self::list_takeovers`] with `max_age`, since it is stopping gracefully.
    ///
    /// With `includes_active_logs`, also those at its URL that await their takeover. The caller must have no successor.
    pub async fn supersede_earlier_logs(&self, max_age: Duration, includes_active_logs: bool) {
        let supersede_log = async |log_id| {
            let Ok(stored) = self.descriptors.read_descriptor(Class::Control, log_id).await else { return };
            let LogDescriptor { host_name, api_url, state, .. } = stored.descriptor;
            let is_earlier = state != LogState::Active || includes_active_logs && api_url == self.config.api_url;
            if host_name == self.config.host_name && is_earlier {
                self.descriptors.create_superseded_marker(log_id).await;
            }
        };
        let (log_ids, takeovers) =
            futures::join!(self.descriptors.list_logs(Class::Control), self.descriptors.list_takeovers(max_age));
        let mut log_ids = BTreeSet::from_iter(log_ids);
        log_ids.retain(|&log_id| self.logs.get_newest().is_none_or(|log| log.id != log_id));
        log_ids.extend(takeovers.into_iter().map(|(_, log_id)| log_id));
        join_all(log_ids.into_iter().map(supersede_log)).await;
    }

    /// Returns once the main bucket has answered a request.
    pub async fn probe_store(&self) -> Result<()> {
        self.descriptors.read_descriptor(Class::Control, self.logs.wait_for_active().await.id).await.map(drop)
    }

    /// Returns this host's log with the number of its last heartbeat.
    pub async fn get_last_heartbeat(&self) -> (LogId, u64) {
        let log = self.logs.wait_for_active().await;
        (log.id, log.get_heartbeat_number())
    }

    /// Returns whether the bucket has had the heartbeat `number` of the log `log_id`. Descriptors are never deleted, so a
    /// copy of the bucket has exactly the heartbeats that preceded it, and those of its own hosts.
    pub async fn has_heartbeat(&self, log_id: LogId, number: u64) -> bool {
        if log_id == self.logs.wait_for_active().await.id {
            return true;
        }
        match self.descriptors.read_descriptor(Class::Control, log_id).await {
            Ok(stored) => !crate::protocol::descriptor::lacks_heartbeat(&stored.descriptor, number),
            Err(_) => self.descriptors.has_descriptor(log_id).await,
        }
    }

    /// Returns what [`Self::write_cordon`] last stored under this host's name.
    pub async fn read_cordon(&self) -> bool {
        self.descriptors.read_cordon(&self.config.host_name).await
    }

    pub async fn write_cordon(&self, is_cordoned: bool) {
        self.descriptors.write_cordon(&self.config.host_name, is_cordoned).await;
    }

    /// Lists the registered hosts. One that was killed stays listed until it is taken over.
    ///
    /// A host in `known_hosts` costs no GET: it is returned unchanged for as long as its log is listed.
    pub async fn list_hosts(&self, known_hosts: &[HostInfo]) -> Result<Vec<HostInfo>> {
        let known_by_id: BTreeMap<LogId, &HostInfo> = known_hosts.iter().map(|host| (host.log_id, host)).collect();
        let describe_host = async |log_id: LogId| {
            if let Some(&host) = known_by_id.get(&log_id) {
                return Ok(Some(host.clone()));
            }
            let Some(stored) = self.descriptors.read_listed_descriptor(log_id).await? else { return Ok(None) };
            Ok((stored.descriptor.state == LogState::Active).then(|| HostInfo::new(log_id, stored.descriptor)))
        };
        let log_ids = self.descriptors.list_logs(Class::Control).await;
        try_join_all(log_ids.into_iter().map(describe_host)).await.map(|hosts| hosts.into_iter().flatten().collect())
    }
}
