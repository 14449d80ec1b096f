//! Logs whose descriptor is missing or damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_format::{
    BucketId, LANES_PER_RANGE, LOG_STORE_COUNT, LaneGroup, LogDescriptor, LogId, LogState, LogStoreAddress,
    ServerGroup, ServerMember, get_first_lane,
};
use wakedisk_store::Class;

use super::{Goal, Recoverer, TakeoverRequest};
use crate::bucket::SlotId;
use crate::config::{EngineConfig, SERVER_LEASE_DURATION};
use crate::error::Result;
use crate::protocol::descriptor::{HostStatus, LOST_CHECKPOINT_TABLE, copy_with_sources, open_log};
use crate::util::request_scope::check_request_scope;

/// A log store whose listing takes longer counts as lost, as a silent one does in any salvage.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);

impl Recoverer {
    /// Replaces a descriptor that stays lost by one that lists all the log's disks as damaged.
    pub async fn abandon_lost_descriptor(self: &Arc<Self>, log_id: LogId) -> Result<()> {
        // A running host moves its disks to a new log meanwhile, and a corruption of responses may end.
        sleep(EngineConfig::default().failure_timeout).await;
        // A commit in any lane could extend the lease of the log's host.
        let mut floors = vec![0; LANES_PER_RANGE];
        for id in self.slots.list_slots(Class::Recovery, log_id, LANES_PER_RANGE).await.into_iter().rev() {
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

    /// Returns the replacement `descriptor` with the log's newest checkpoint table, and with its streams and lanes in the log
    /// servers and log stores of this host and of the other listed hosts. Those prove nothing, so the result is only for a
    /// salvage, and must not be stored.
    pub async fn find_lost_parts(&self, log_id: LogId, descriptor: &LogDescriptor) -> LogDescriptor {
        let log_ids = self.descriptors.list_logs(Class::Control).await;
        let logs = join_all(log_ids.into_iter().map(|log_id| self.descriptors.read_listed_descriptor(log_id))).await;
        let logs = Vec::from_iter(logs.into_iter().flatten().flatten().map(|log| log.descriptor));
        let (bucket_id, server_groups) = self.find_server_groups(log_id, &logs).await;
        let table_number = self.slots.find_newest_table(Class::Recovery, log_id).await;
        copy_with_sources(
            descriptor,
            table_number,
            bucket_id,
            server_groups,
            self.find_lane_groups(log_id, &logs).await,
        )
    }

    /// Returns the first id of the bucket under which the servers of this host and of `other_logs` have streams of the log,
    /// with a group of all those servers for each stream.
    async fn find_server_groups(&self, log_id: LogId, other_logs: &[LogDescriptor]) -> (BucketId, Vec<ServerGroup>) {
        let other_members = other_logs.iter().flat_map(|log| &log.server_groups).flat_map(|group| &group.members);
        let urls = BTreeSet::from_iter(other_members.map(|member| &member.url).chain(&self.config.log_servers));
        let create_member =
            |url: &String| ServerMember { url: url.clone(), zone: String::new(), incarnation: 0.into() };
        let members = Vec::from_iter(urls.into_iter().map(create_member));
        let create_group = |number| ServerGroup { number, members: members.clone(), ..ServerGroup::default() };
        let mut other_ids = BTreeSet::from_iter(other_logs.iter().filter_map(|log| log.bucket_id));
        other_ids.remove(&self.config.bucket_id);
        for bucket_id in [self.config.bucket_id].into_iter().chain(other_ids) {
            let sources = copy_with_sources(
                &LogDescriptor::default(),
                None,
                bucket_id,
                vec![create_group(0)],
                Default::default(),
            );
            let (streams, _) = self.list_log_streams(log_id, &sources).await;
            let numbers = BTreeSet::from_iter(streams.iter().map(|listed| listed.summary.stream.group_number));
            if !numbers.is_empty() {
                return (bucket_id, numbers.into_iter().map(create_group).collect());
            }
        }
        (self.config.bucket_id, Vec::new())
    }

    /// Returns the first set of log stores that has lane groups of the log, with those groups.
    async fn find_lane_groups(
        &self,
        log_id: LogId,
        other_logs: &[LogDescriptor],
    ) -> (Vec<LogStoreAddress>, Vec<LaneGroup>) {
        let list_slots = async |address: &LogStoreAddress| {
            let slots = &self.log_stores.connect(address).ok()?.slots;
            timeout(LISTING_TIMEOUT, slots.list_slots(Class::Recovery, log_id, usize::MAX)).await.ok()
        };
        let mut other_sets = BTreeSet::from_iter(other_logs.iter().map(|log| log.log_stores.clone()));
        other_sets.remove(&self.config.log_stores);
        for addresses in [self.config.log_stores.clone()].into_iter().chain(other_sets) {
            let listings = join_all(addresses.iter().map(&list_slots)).await;
            let groups = build_lane_groups(listings.into_iter().flatten().flatten());
            if !groups.is_empty() {
                return (addresses, groups);
            }
        }
        Default::default()
    }
}

/// Returns a mirrored group for each one that has any of `slots`. The first slot of each lane is its floor.
fn build_lane_groups(slots: impl Iterator<Item = SlotId>) -> Vec<LaneGroup> {
    let mut floors_by_group: BTreeMap<u32, BTreeMap<usize, u64>> = BTreeMap::new();
    for SlotId { lane, slot } in slots.filter(|id| id.lane >= LANES_PER_RANGE) {
        let Ok(number) = u32::try_from((lane / LANES_PER_RANGE - 1) / LOG_STORE_COUNT) else { continue };
        let floor = floors_by_group.entry(number).or_default().entry(lane).or_insert(slot);
        *floor = slot.min(*floor);
    }
    let build_group = |(number, floors): (u32, BTreeMap<usize, u64>)| {
        let lane_count = floors.keys().map(|lane| lane % LANES_PER_RANGE + 1).max().unwrap_or(1);
        let first_lanes = (0..LOG_STORE_COUNT).map(|member| get_first_lane(number, member));
        let lanes = first_lanes.flat_map(|first_lane| first_lane..first_lane + lane_count);
        LaneGroup {
            number,
            members: (0..).take(LOG_STORE_COUNT).collect(),
            floors: lanes.map(|lane| floors.get(&lane).copied().unwrap_or(0)).collect(),
            ends: Vec::new(),
            is_mirrored: true,
        }
    };
    floors_by_group.into_iter().map(build_group).collect()
}
