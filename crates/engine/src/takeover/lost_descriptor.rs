//! Logs whose descriptor is missing or damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wakedisk_format::{
    BucketId, LANES_PER_RANGE, LOG_STORE_COUNT, LaneGroup, LogDescriptor, LogId, LogLocations, LogState,
    LogStoreAddress, ServerGroup, ServerMember, get_first_lane,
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

    /// Returns the replacement `descriptor` with the log's newest checkpoint table, and with its streams and lanes in any log
    /// server or log store that the bucket names. Those prove nothing, so the result is only for a salvage, and must not be
    /// stored.
    pub async fn find_lost_parts(&self, log_id: LogId, descriptor: &LogDescriptor) -> LogDescriptor {
        let locations = self.list_log_locations().await;
        let (bucket_id, server_groups) = self.find_server_groups(log_id, &locations).await;
        let table_number = self.slots.find_newest_table(Class::Recovery, log_id).await;
        let lane_groups = self.find_lane_groups(log_id, &locations).await;
        copy_with_sources(descriptor, table_number, bucket_id, server_groups, lane_groups)
    }

    /// Those of this host come first. A host of release 0.5.0 has recorded its own only in its descriptor.
    async fn list_log_locations(&self) -> Vec<LogLocations> {
        let log_ids = self.descriptors.list_logs(Class::Control).await;
        let logs = join_all(log_ids.into_iter().map(|log_id| self.descriptors.read_listed_descriptor(log_id))).await;
        let convert_log = |LogDescriptor { bucket_id, server_groups, log_stores, .. }| LogLocations {
            bucket_id: bucket_id.unwrap_or(self.config.bucket_id),
            log_servers: server_groups.into_iter().flat_map(|group| group.members).map(|member| member.url).collect(),
            log_stores,
        };
        let listed = logs.into_iter().flatten().flatten().map(|log| convert_log(log.descriptor));
        [self.config.get_log_locations()]
            .into_iter()
            .chain(listed)
            .chain(self.descriptors.read_log_locations().await)
            .collect()
    }

    /// Returns the first id of the bucket under which the servers of `locations` have streams of the log,
    /// with a group of all those servers for each stream.
    async fn find_server_groups(&self, log_id: LogId, locations: &[LogLocations]) -> (BucketId, Vec<ServerGroup>) {
        let urls = BTreeSet::from_iter(locations.iter().flat_map(|location| &location.log_servers));
        let create_member =
            |url: &String| ServerMember { url: url.clone(), zone: String::new(), incarnation: 0.into() };
        let members = Vec::from_iter(urls.into_iter().map(create_member));
        let create_group = |number| ServerGroup { number, members: members.clone(), ..ServerGroup::default() };
        let find_groups = async |bucket_id| {
            let sources = vec![create_group(0)];
            let sources = copy_with_sources(&LogDescriptor::default(), None, bucket_id, sources, Default::default());
            let (streams, _) = self.list_log_streams(log_id, &sources).await;
            let numbers = BTreeSet::from_iter(streams.iter().map(|listed| listed.summary.stream.group_number));
            (bucket_id, Vec::from_iter(numbers.into_iter().map(create_group)))
        };
        let bucket_ids = remove_duplicates(locations.iter().map(|location| location.bucket_id));
        let results = join_all(bucket_ids.into_iter().map(&find_groups)).await;
        results.into_iter().find(|(_, groups)| !groups.is_empty()).unwrap_or((self.config.bucket_id, Vec::new()))
    }

    /// Returns the first of the sets in which the most log stores have slots of the log, with its lane groups.
    async fn find_lane_groups(
        &self,
        log_id: LogId,
        locations: &[LogLocations],
    ) -> (Vec<LogStoreAddress>, Vec<LaneGroup>) {
        let list_slots = async |address: &LogStoreAddress| {
            let slots = &self.log_stores.connect(address).ok()?.slots;
            timeout(LISTING_TIMEOUT, slots.list_slots(Class::Recovery, log_id, usize::MAX)).await.ok()
        };
        let find_groups = async |addresses: &Vec<LogStoreAddress>| {
            let listings = join_all(addresses.iter().map(&list_slots)).await;
            let store_count = listings.iter().flatten().filter(|slots| !slots.is_empty()).count();
            (store_count, addresses.clone(), build_lane_groups(listings.into_iter().flatten().flatten()))
        };
        let sets = remove_duplicates(locations.iter().map(|location| &location.log_stores));
        let results = join_all(sets.into_iter().map(&find_groups)).await;
        let found =
            results.into_iter().rev().filter(|(.., groups)| !groups.is_empty()).max_by_key(|(count, ..)| *count);
        found.map(|(_, addresses, groups)| (addresses, groups)).unwrap_or_default()
    }
}

/// Keeps the order of first occurrences.
fn remove_duplicates<T: Ord + Copy>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut seen = BTreeSet::new();
    items.filter(|item| seen.insert(*item)).collect()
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
