//! The part of a log that lies in log stores: zonal buckets, which confirm each record.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::LogDescriptor;

/// A log has this many log stores, or none.
pub const LOG_STORE_COUNT: usize = 3;
/// A record is durable in at least this many members of its [`LaneGroup`], and in all of a mirrored one.
pub const WRITE_QUORUM: usize = 2;
/// The main bucket, and each log store in each [`LaneGroup`], has a range of this many lane numbers.
pub const LANES_PER_RANGE: usize = 256;

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStoreAddress {
    /// `s3://BUCKET/PREFIX`.
    pub url: String,
    /// Empty for the endpoint that the reading host uses by default.
    pub endpoint: String,
}

/// Where the logs of some hosts are, besides the main bucket.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogLocations {
    /// The id under which the servers have their streams.
    pub bucket_id: crate::BucketId,
    pub log_servers: Vec<String>,
    pub log_stores: Vec<LogStoreAddress>,
}

impl std::fmt::Display for LogStoreAddress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}{}{}", self.url, if self.endpoint.is_empty() { "" } else { " at " }, self.endpoint)
    }
}

/// Lanes in the log stores that form quorums with each other. A host replaces its group when a store fails or returns.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LaneGroup {
    /// Unique in the log.
    pub number: u32,
    /// The indices of the log stores that got the group's marker. The host writes to no others.
    pub members: Vec<u8>,
    /// The floors of the first member's lanes, then those of the next. All members have equally many.
    pub floors: Vec<u64>,
    /// In the same order, the slot below which each lane is known to have got records. Empty in format 2.
    pub ends: Vec<u64>,
    /// Every member has the lanes of all members. A claim by release 0.3.0 drops this, so readers use
    /// [`LogDescriptor::list_lane_groups`].
    pub is_mirrored: bool,
}

impl LaneGroup {
    /// Returns the slot below which every member must have the commits of a lane, given one store's last commit and
    /// first seal in it. A lane never skips a slot, but its last commit may have missed members of a mirrored group.
    pub fn compute_proven_end(&self, last_commit: Option<u64>, first_seal: Option<u64>) -> u64 {
        last_commit.map(|slot| slot + 1).max(first_seal).unwrap_or(0).saturating_sub(self.is_mirrored.into())
    }

    pub fn iter_members(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|member| usize::from(*member))
    }

    /// Iterates over the lanes of all members, in the order of `floors`.
    pub fn iter_lanes(&self) -> impl Iterator<Item = GroupLane> {
        let lane_count = self.floors.len() / self.members.len();
        self.floors.iter().enumerate().map(move |(index, floor)| {
            let member = usize::from(self.members[index / lane_count]);
            let end = *self.ends.get(index).unwrap_or(floor).max(floor);
            let number = get_first_lane(self.number, member) + index % lane_count;
            GroupLane { number, member, slots: *floor..end, is_mirrored: self.is_mirrored }
        })
    }
}

impl LogDescriptor {
    /// Returns `lane_groups` as the log's host published them. Only two releases have groups that are not mirrored.
    pub fn list_lane_groups(&self) -> Vec<LaneGroup> {
        let is_mirrored = !matches!(self.host_version.as_str(), "0.2.0" | "0.3.0");
        self.lane_groups.iter().map(|group| LaneGroup { is_mirrored, ..group.clone() }).collect()
    }
}

/// The [`LaneGroup::ends`] of the group `number`, in a commit object outside that group.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupEnds {
    pub number: u32,
    pub ends: Vec<u64>,
}

/// One lane of a [`LaneGroup`].
pub struct GroupLane {
    pub number: usize,
    /// The index of its log store.
    pub member: usize,
    /// The slots that must hold records. Later ones may.
    pub slots: Range<u64>,
    is_mirrored: bool,
}

impl GroupLane {
    /// Returns whether the member `store_index` must have the lane's slots.
    pub fn is_stored_in(&self, store_index: usize) -> bool {
        self.is_mirrored || self.member == store_index
    }
}

pub fn get_first_lane(group_number: u32, store_index: usize) -> usize {
    (1 + group_number as usize * LOG_STORE_COUNT + store_index) * LANES_PER_RANGE
}

/// Shows that a log store has not been emptied since it joined a lane group, and which member it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct GroupMarker {
    /// `None` in format 2.
    pub store_index: Option<u8>,
}
