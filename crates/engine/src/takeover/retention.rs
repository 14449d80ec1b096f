//! Delays the deletion of a recovered log's records from the log stores by `gc.log_retention`.
//!
//! A copy of the main bucket shares the log stores with the original, which needs the records until its own takeover.
//! No wall clock decides: a host that has seen a log's highest marker for some time stores one that is higher by that
//! time, so no interval counts twice. See `journal/log-retention.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use wakedisk_format::LogId;

use super::Recoverer;

/// Bounds a log's markers. A restart of the measuring host loses at most one step.
const STEP_COUNT: u32 = 56;
const MIN_STEP: Duration = Duration::from_secs(1);

pub(super) async fn run_retention(recoverer: Arc<Recoverer>) {
    let retention = recoverer.config.gc.log_retention;
    if retention.is_zero() {
        // The clean-ups and sweeps of this host delete the records at once.
        return std::future::pending().await;
    }
    // The highest marker of each log, and a boot time at which it existed.
    let mut observations: BTreeMap<LogId, (Duration, Duration)> = BTreeMap::new();
    loop {
        let mut previous_observations = std::mem::take(&mut observations);
        for (log_id, markers) in recoverer.slots.list_retention_markers().await {
            let mut elapsed = markers.into_iter().max().unwrap_or_default();
            if let Some((_, observed_at)) = previous_observations.remove(&log_id).filter(|(last, _)| *last == elapsed)
                && elapsed < retention
            {
                let measured = recoverer.environment.get_boot_time().saturating_sub(observed_at);
                if measured < MIN_STEP {
                    // Markers count whole seconds.
                    observations.insert(log_id, (elapsed, observed_at));
                    continue;
                }
                elapsed += Duration::from_secs(measured.as_secs());
                recoverer.slots.create_retention_marker(log_id, elapsed).await;
            }
            observations.insert(log_id, (elapsed, recoverer.environment.get_boot_time()));
            if elapsed >= retention {
                recoverer.start_zonal_clean_up(log_id);
            }
        }
        sleep((retention / STEP_COUNT).max(MIN_STEP)).await;
    }
}
