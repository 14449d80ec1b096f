//! Logs whose descriptor is missing or damaged.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::time::sleep;
use wakedisk_format::{LANES_PER_RANGE, LogDescriptor, LogId, LogState, ServerGroup, ServerMember};
use wakedisk_store::Class;

use super::{Goal, Recoverer, TakeoverRequest};
use crate::config::{EngineConfig, SERVER_LEASE_DURATION};
use crate::error::Result;
use crate::protocol::descriptor::{HostStatus, LOST_CHECKPOINT_TABLE, copy_with_sources, open_log};
use crate::util::request_scope::check_request_scope;

impl Recoverer {
    /// Replaces a descriptor that stays lost by one that lists all the log's disks as damaged.
    pub async fn abandon_lost_descriptor(self: &Arc<Self>, log_id: LogId) -> Result<()> {
        // A running host moves its disks to a new log meanwhile, and a corruption of responses may end.
        sleep(EngineConfig::default().failure_timeout).await;
        let mut floors = vec![0; self.config.lane_count];
        for id in self.slots.list_slots(Class::Recovery, log_id, LANES_PER_RANGE).await.into_iter().rev() {
            floors.resize(floors.len().max(id.lane + 1), 0);
            floors[id.lane] = id.slot;
        }
        // The log's host had the default lease, or none, or that of log servers.
        let mut config = EngineConfig::default();
        if self.descriptors.has_log_server_marker().await {
            config.lease_duration = SERVER_LEASE_DURATION;
        }
        let defaults = open_log(&config, self.environment.generate_random(), HostStatus::default());
        let descriptor = LogDescriptor {
            state: LogState::Sealing,
            floors,
            checkpoint_table: Some(LOST_CHECKPOINT_TABLE),
            nonce: defaults.nonce,
            lease_milliseconds: defaults.lease_milliseconds,
            host_format_version: defaults.host_format_version,
            ..LogDescriptor::default()
        };
        check_request_scope(&*self.environment)?;
        if self.descriptors.replace_lost_descriptor(log_id, &descriptor).await {
            tracing::warn!(log = %log_id, "replaced the log's missing or damaged descriptor");
            self.start_takeover(TakeoverRequest::new(log_id, Goal::Abandon)).wait_for_result().await?;
        }
        Ok(())
    }

    /// Returns the replacement `descriptor` with the log's newest checkpoint table, and with its streams on this host's log
    /// servers. Those prove nothing, so the result is only for a salvage, and must not be stored.
    pub(super) async fn find_lost_parts(&self, log_id: LogId, descriptor: &LogDescriptor) -> LogDescriptor {
        let (streams, _) = self.list_log_streams(log_id, descriptor).await;
        let numbers = BTreeSet::from_iter(streams.iter().map(|listed| listed.summary.stream.group_number));
        let create_member =
            |url: &String| ServerMember { url: url.clone(), zone: String::new(), incarnation: 0.into() };
        let members = Vec::from_iter(self.config.log_servers.iter().map(create_member));
        let create_group = |number| ServerGroup { number, members: members.clone(), ..ServerGroup::default() };
        let table_number = self.slots.find_newest_table(Class::Recovery, log_id).await;
        copy_with_sources(
            descriptor,
            table_number,
            self.config.bucket_id,
            numbers.into_iter().map(create_group).collect(),
        )
    }
}
