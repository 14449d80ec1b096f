//! The limits on awake disks.

use std::num::NonZeroU64;

use wakedisk_api::{Limits, parse_bandwidth, parse_iops, parse_size};

/// Gives each of 800 guests a few segments.
const MIN_DEFAULT_JOURNAL_SIZE: u64 = 256 << 20;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct LimitSettings {
    /// Maximum number of disks awake on this host
    #[arg(long, env = "WAKEDISK_MAX_AWAKE_DISKS", value_name = "COUNT", default_value_t = 4096)]
    pub max_awake_disks: usize,
    /// Maximum of tmpfs space for the write journals, with which guests survive a crash of the daemon
    /// [default: 1.5 times --memory-limit, and at least 256M]
    #[arg(long, env = "WAKEDISK_JOURNAL_SIZE", value_name = "SIZE", value_parser = parse_size)]
    journal_size: Option<u64>,
    // These two keep one guest from taking a host's capacity. Off, because no one value suits every machine. Set them
    // on hosts that run several tenants' guests. See journal/safe-defaults.md.
    /// Requests per second of a disk whose wake gives no --iops [default: unlimited]
    #[arg(long, env = "WAKEDISK_DISK_IOPS", value_name = "COUNT", value_parser = parse_iops)]
    pub disk_iops: Option<NonZeroU64>,
    /// Bytes per second of a disk whose wake gives no --bandwidth [default: unlimited]
    #[arg(long, env = "WAKEDISK_DISK_BANDWIDTH", value_name = "SIZE", value_parser = parse_bandwidth)]
    pub disk_bandwidth: Option<NonZeroU64>,
}

impl LimitSettings {
    /// By default, bulk writes wait for `memory_limit` before their journals are full.
    pub fn get_journal_size(&self, memory_limit: u64) -> u64 {
        self.journal_size.unwrap_or((memory_limit / 2 * 3).max(MIN_DEFAULT_JOURNAL_SIZE))
    }

    pub fn get_default_limits(&self) -> Limits {
        Limits { iops: self.disk_iops, bandwidth: self.disk_bandwidth }
    }
}
