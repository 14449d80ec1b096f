//! Decides when disks upload what they hold in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Disk, OpenDisks};
use crate::config::EngineConfig;
use crate::log::OwnLogs;
use crate::metrics::Counters;
use crate::util::memory::MemoryBudget;
use crate::util::rate_meter::RateMeter;

const TICK: Duration = Duration::from_millis(100);
/// Some stores allow only one write per second to a key.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// A pack and a head.
const PUTS_PER_CHECKPOINT: f64 = 2.0;
/// The share of `put_budget` for checkpoints that neither the log's size nor memory requires.
const CHECKPOINT_BUDGET_SHARE: f64 = 0.4;
/// The record windows of all disks together hold at most `memory_limit` divided by this.
const RECORD_WINDOW_DIVISOR: u64 = 8;

/// The components that [`run_writeback`] uses.
pub(crate) struct WritebackServices {
    pub config: Arc<EngineConfig>,
    pub counters: Arc<Counters>,
    pub memory: Arc<MemoryBudget>,
    pub logs: Arc<OwnLogs>,
}

pub(crate) async fn run_writeback(services: Arc<WritebackServices>, open_disks: Arc<OpenDisks>) {
    let mut pacer = CheckpointPacer { record_bytes: RateMeter::new(Duration::from_secs(3), 0), credit: 0.0 };
    loop {
        tokio::time::sleep(TICK).await;
        let disks = open_disks.get_all();
        pacer.request_due_checkpoints(&services, &disks);
        expire_record_windows(&services, &disks);
        disks.iter().for_each(|disk| disk.start_overdue_upload(TICK));
        relieve_memory_pressure(&services, &disks);
    }
}

/// Bounds the memory of the windows, and how far apart in the log the records lie that a takeover decodes together.
fn expire_record_windows(services: &WritebackServices, disks: &[Arc<Disk>]) {
    let max_bytes = services.config.memory_limit / RECORD_WINDOW_DIVISOR;
    let min_start = services.counters.record_block_bytes.load(Relaxed).saturating_sub(max_bytes);
    disks.iter().for_each(|disk| disk.expire_record_window(min_start));
}

/// Spreads checkpoints evenly over the interval, oldest first, even if all disks became busy at the same moment.
struct CheckpointPacer {
    record_bytes: RateMeter,
    /// Checkpoints that are due and have not been requested.
    credit: f64,
}

impl CheckpointPacer {
    fn choose_interval(&mut self, services: &WritebackServices, disk_count: usize) -> Duration {
        let config = &services.config;
        let bytes_per_second = self.record_bytes.update_rate(services.counters.record_bytes.load(Relaxed));
        let is_log_overfull = services
            .logs
            .get_newest()
            .is_some_and(|log| log.get_retained_bytes() > 3 * config.log_size_target || log.has_retired_lanes());
        let seconds_to_fill =
            if is_log_overfull { 0.0 } else { config.log_size_target as f64 / bytes_per_second.max(1.0) };
        let checkpoints_per_second = config.put_budget as f64 * CHECKPOINT_BUDGET_SHARE / PUTS_PER_CHECKPOINT;
        let max_interval =
            config.checkpoint_interval.max(Duration::from_secs_f64(disk_count as f64 / checkpoints_per_second));
        Duration::from_secs_f64(seconds_to_fill).max(MIN_CHECKPOINT_INTERVAL).min(max_interval)
    }

    fn request_due_checkpoints(&mut self, services: &WritebackServices, disks: &[Arc<Disk>]) {
        let mut waiting: Vec<_> =
            disks.iter().filter_map(|disk| Some((disk.get_uncheckpointed_since()?, disk))).collect();
        waiting.sort_by_key(|(since, _)| *since);
        let interval = self.choose_interval(services, waiting.len());
        self.credit += waiting.len() as f64 * TICK.div_duration_f64(interval.max(TICK));
        for (since, disk) in waiting {
            if self.credit < 1.0 && since.elapsed() < interval {
                break;
            }
            disk.request_due_checkpoint();
            self.credit = (self.credit - 1.0).max(0.0);
        }
    }
}

/// Starts uploads, largest first, until those that are running will bring memory use under its target.
fn relieve_memory_pressure(services: &WritebackServices, disks: &[Arc<Disk>]) {
    let mut excess_bytes = services.memory.get_excess_bytes();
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
