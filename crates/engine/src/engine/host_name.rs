//! Refuses a host whose name a running host has.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{sleep, timeout};
use wakedisk_format::{LogDescriptor, LogId, LogState};
use wakedisk_store::Class;

use crate::bucket::DescriptorStore;
use crate::config::{EngineConfig, NameCheck};
use crate::error::{EngineError, Result};

/// A silent descriptor delays a start by no more than this.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The last heartbeat of a process that has crashed may arrive late, so one proves nothing.
const MIN_HEARTBEAT_COUNT: usize = 2;
const READS_PER_INTERVAL: u32 = 4;
/// A log whose descriptor stays the same for this many reads has no running host.
const MAX_UNCHANGED_READ_COUNT: u32 = 7;

/// Fails if a log with `config.host_name` gets heartbeats. Those show a host at any URL, and without a connection to it.
pub(super) async fn check_host_name(config: &EngineConfig, descriptors: &DescriptorStore) -> Result<()> {
    let check = async {
        let is_checked = match config.name_check {
            NameCheck::Never => false,
            NameCheck::Always => true,
            NameCheck::UnlessNameOf(log_id) => {
                let predecessor = descriptors.read_descriptor(Class::Control, log_id).await;
                predecessor.is_ok_and(|stored| stored.descriptor.host_name != config.host_name)
            }
        };
        let log_ids = if is_checked { descriptors.list_logs(Class::Control).await } else { Vec::new() };
        try_join_all(log_ids.into_iter().map(|log_id| check_log(config, descriptors, log_id))).await.map(drop)
    };
    timeout(CHECK_TIMEOUT, check).await.unwrap_or(Ok(()))
}

async fn check_log(config: &EngineConfig, descriptors: &DescriptorStore, log_id: LogId) -> Result<()> {
    let (mut previous_etag, mut heartbeat_count, mut unchanged_count) = (None, 0, 0);
    while unchanged_count < MAX_UNCHANGED_READ_COUNT
        && let Ok(stored) = descriptors.read_descriptor(Class::Control, log_id).await
        && let LogDescriptor { state: LogState::Active, host_name, api_url, .. } = stored.descriptor
        && host_name == config.host_name
    {
        match previous_etag.replace(stored.etag.clone()) {
            Some(etag) if etag != stored.etag => (heartbeat_count, unchanged_count) = (heartbeat_count + 1, 0),
            _ => unchanged_count += 1,
        }
        if heartbeat_count == MIN_HEARTBEAT_COUNT {
            return Err(EngineError::InvalidArgument(format!(
                "a host named {host_name} is running at {api_url}: pass another --name, or stop that host"
            )));
        }
        sleep(config.heartbeat_interval / READS_PER_INTERVAL).await;
    }
    Ok(())
}
