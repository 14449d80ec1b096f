//! Bounds the free memory that mimalloc keeps resident, which no reservation counts. See `journal/sequential-write.md`.
//!
//! mimalloc returns a free page to the kernel after 1 s, and a takeover frees memory fast enough to exceed the host's
//! bound within that time. A shorter delay makes every write fault its buffers in again, so it applies only near the bound.

use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Process;

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The next check is due when resident memory that grows at this rate would reach the threshold.
const MAX_BYTES_PER_SECOND: f64 = 8e9;
/// Purging starts this far below the bound. A busy host keeps 1.7 times its limit resident, and must stay below that point.
const MAX_MARGIN_BYTES: u64 = 256 << 20;

unsafe extern "C" {
    /// With `force`, returns the free pages of all arenas to the kernel. Any thread may call it.
    safe fn mi_collect(force: bool);
}

/// Does not count the guest memory that vhost-user maps.
fn read_private_bytes(process: &Process) -> Result<u64> {
    let pages = process.statm()?;
    Ok(pages.resident.saturating_sub(pages.shared) * procfs::page_size())
}

/// Purges free pages if more than `threshold_bytes` are resident. Returns the time until the next check.
fn purge_above_threshold(process: &Process, threshold_bytes: u64) -> Duration {
    // Purging is always safe, so a failed read, such as at the limit of open files, counts as an excess.
    let free_bytes = read_private_bytes(process).map_or(0, |byte_count| threshold_bytes.saturating_sub(byte_count));
    if free_bytes == 0 {
        mi_collect(true);
    }
    Duration::from_secs_f64(free_bytes as f64 / MAX_BYTES_PER_SECOND).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
}

/// Starts the thread that purges. A host's bound is twice its `memory_limit` plus its caches.
pub fn start_purging(memory_limit: u64) -> Result<()> {
    let process = Process::myself().context("cannot open /proc/self")?;
    let threshold_bytes = memory_limit.saturating_mul(2) - (memory_limit / 2).min(MAX_MARGIN_BYTES);
    let run_checks = move || {
        loop {
            std::thread::sleep(purge_above_threshold(&process, threshold_bytes));
        }
    };
    std::thread::Builder::new().name("purge".to_owned()).spawn(run_checks).context("cannot start the purge thread")?;
    Ok(())
}

#[test]
fn purges_free_pages_only_above_the_threshold() {
    const FREED_BYTES: usize = 256 << 20;
    let process = Process::myself().unwrap();
    let measure_freed_bytes = |threshold_bytes| {
        let buffer = std::hint::black_box(vec![1u8; FREED_BYTES]);
        let byte_count = read_private_bytes(&process).unwrap();
        drop(buffer);
        purge_above_threshold(&process, threshold_bytes);
        byte_count.saturating_sub(read_private_bytes(&process).unwrap())
    };
    assert_eq!([u64::MAX, 0].map(|threshold| measure_freed_bytes(threshold) > FREED_BYTES as u64 / 2), [false, true]);
}
