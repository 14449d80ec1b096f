//! Refuses a hand-over whose successor could run out of file descriptors.

use anyhow::ensure;
use rustix::process::{Resource, getrlimit};

/// The rest of the limit is for the successor's store connections, and for the descriptors of disks in transit.
const MAX_USED_PERCENT: u64 = 70;

pub fn get_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Checks that the descriptors of the process `pid` fit the successor's `limit`. Succeeds if they cannot be counted.
pub fn check_descriptor_limit(pid: u32, limit: u64) -> anyhow::Result<()> {
    let used_count = std::fs::read_dir(format!("/proc/{pid}/fd")).map_or(0, Iterator::count) as u64;
    ensure!(
        used_count * 100 <= limit.saturating_mul(MAX_USED_PERCENT),
        "the running host uses {used_count} file descriptors, over {MAX_USED_PERCENT}% of the limit of {limit}: \
         raise the limit, or sleep some disks"
    );
    Ok(())
}
