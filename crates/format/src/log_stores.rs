//! The part of a log that lies in log stores: zonal buckets, of which two must confirm each record.

use serde::{Deserialize, Serialize};

/// A log has this many log stores, or none.
pub const LOG_STORE_COUNT: usize = 3;
/// A record is durable in this many log stores.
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
}

impl LaneGroup {
    pub fn iter_members(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|member| usize::from(*member))
    }

    /// Iterates over the number and floor of each lane in the log store `store_index`.
    pub fn iter_lanes(&self, store_index: usize) -> impl Iterator<Item = (usize, u64)> {
        let mut chunks = self.iter_members().zip(self.floors.chunks(self.floors.len() / self.members.len()));
        let floors = chunks.find_map(|(member, floors)| (member == store_index).then_some(floors));
        (get_first_lane(self.number, store_index)..).zip(floors.unwrap_or_default().iter().copied())
    }
}

pub fn get_first_lane(group_number: u32, store_index: usize) -> usize {
    (1 + group_number as usize * LOG_STORE_COUNT + store_index) * LANES_PER_RANGE
}

/// Returns the index of the log store that has `lane`, or `None` for the main bucket.
pub fn get_log_store_index(lane: usize) -> Option<usize> {
    Some((lane / LANES_PER_RANGE).checked_sub(1)? % LOG_STORE_COUNT)
}
