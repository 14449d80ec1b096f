//! The assignment of keys to shards, and the headers by which a router tells a shard its role.

use std::fmt;
use std::str::FromStr;

use az::StrictAs;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// `index/count` of the receiving shard.
pub(crate) const SHARD_HEADER: &str = "x-dev-store-shard";
/// Marks a copy of a request whose latency, faults and counters another shard has already modelled.
pub(crate) const SECONDARY_HEADER: &str = "x-dev-store-secondary";
/// Makes a key's shard independent of its partition and of its lock.
const SHARD_SEED: u64 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Shard {
    pub index: usize,
    pub count: usize,
}

impl Shard {
    /// The role of a store that clients reach without a router.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn owns_key(self, key: &str) -> bool {
        get_shard_index(key, self.count) == self.index
    }
}

pub(crate) fn get_shard_index(key: &str, shard_count: usize) -> usize {
    (xxh3_64_with_seed(key.as_bytes(), SHARD_SEED) % shard_count as u64).strict_as::<usize>()
}

impl fmt::Display for Shard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split_once('/')
            .and_then(|(index, count)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? }))
            .filter(|shard| shard.index < shard.count)
            .ok_or_else(|| format!("{SHARD_HEADER} {text:?} is not index/count"))
    }
}
