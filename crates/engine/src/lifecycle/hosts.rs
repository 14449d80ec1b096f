//! Listing hosts.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use wakedisk_format::{LogDescriptor, LogId, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use crate::error::Result;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HostInfo {
    pub name: String,
    pub api_url: String,
    pub log_id: LogId,
    /// The release that the host runs.
    pub version: String,
    pub awake_disk_count: u64,
}

impl DiskManager {
    /// Lists the registered hosts. One that was killed stays listed until it is taken over.
    ///
    /// A host in `known_hosts` costs no GET: it is returned unchanged for as long as its log is listed.
    pub async fn list_hosts(&self, known_hosts: &[HostInfo]) -> Result<Vec<HostInfo>> {
        let known_by_id: BTreeMap<LogId, &HostInfo> = known_hosts.iter().map(|host| (host.log_id, host)).collect();
        let describe_host = async |log_id: LogId| {
            if let Some(&host) = known_by_id.get(&log_id) {
                return Ok(Some(host.clone()));
            }
            let LogDescriptor { state, host_name: name, api_url, host_version: version, awake_disk_count, .. } =
                self.descriptors.read_descriptor(Class::Control, log_id).await?.descriptor;
            Ok((state == LogState::Active).then_some(HostInfo { name, api_url, log_id, version, awake_disk_count }))
        };
        let log_ids = self.descriptors.list_logs(Class::Control).await;
        try_join_all(log_ids.into_iter().map(describe_host)).await.map(|hosts| hosts.into_iter().flatten().collect())
    }
}
