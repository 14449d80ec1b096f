//! Decides when disks upload what they hold in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use crate::{Disk, Engine};

const TICK: Duration = Duration::from_millis(100);

pub(crate) async fn run_maintenance(engine: Arc<Engine>) {
    loop {
        tokio::time::sleep(TICK).await;
        relieve_memory_pressure(&engine, &engine.get_open_disks());
    }
}

/// Starts uploads, largest first, until those that are running will bring memory use under its target.
fn relieve_memory_pressure(engine: &Engine, disks: &[Arc<Disk>]) {
    let mut excess_bytes = engine.context.memory.get_excess_bytes();
    let mut candidates = Vec::new();
    for disk in disks.iter().filter(|disk| excess_bytes > 0 || disk.is_near_memory_limit()).collect::<Vec<_>>() {
        let (uploading_bytes, releasable_bytes) = disk.get_releasable_bytes();
        excess_bytes = excess_bytes.saturating_sub(uploading_bytes);
        if releasable_bytes > uploading_bytes {
            candidates.push((releasable_bytes, disk));
        }
    }
    candidates.sort_by_key(|(releasable_bytes, _)| Reverse(*releasable_bytes));
    for (releasable_bytes, disk) in candidates {
        if excess_bytes > 0 || disk.is_near_memory_limit() {
            disk.release_memory();
            excess_bytes = excess_bytes.saturating_sub(releasable_bytes);
        }
    }
}
