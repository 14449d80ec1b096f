//! The limits on awake disks.

use std::num::NonZeroU64;

use wakedisk_api::{Limits, parse_bandwidth, parse_iops};

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct LimitSettings {
    /// Maximum number of disks awake on this host
    #[arg(long, env = "WAKEDISK_MAX_AWAKE_DISKS", value_name = "COUNT", default_value_t = 4096)]
    pub max_awake_disks: usize,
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
    pub fn get_default_limits(&self) -> Limits {
        Limits { iops: self.disk_iops, bandwidth: self.disk_bandwidth }
    }
}
