//! The last 16 bits of a log's id identify its host's zone, so that a listing of the logs shows their zones.

use crc_fast::{CrcAlgorithm, checksum};

use crate::LogId;

const ZONE_MASK: u128 = 0xffff;

impl LogId {
    #[must_use]
    pub fn with_zone(self, zone: &str) -> Self {
        let hash = u128::from(checksum(CrcAlgorithm::Crc32Iscsi, zone.as_bytes()));
        (u128::from(self) & !ZONE_MASK | hash & ZONE_MASK).into()
    }

    /// Is random for a host without a zone, which thus counts as a zone of its own.
    pub fn get_zone_hash(self) -> u128 {
        u128::from(self) & ZONE_MASK
    }
}
