//! Decides when disks upload what they hold in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::SaturatingAs;
use wakedisk_store::{Direction, Store};

use super::{Disk, OpenDisks};
use crate::config::EngineConfig;
use crate::log::{OwnLogs, ServerPool};
use crate::metrics::Counters;
use crate::pacing::checkpoints::{
    CheckpointSchedule, MIN_CHECKPOINT_INTERVAL, choose_checkpoint_interval, compute_urgency, exceeds_put_share,
    select_excess_disks,
};
use crate::util::memory::MemoryBudget;
use crate::util::rate_meter::RateMeter;

const TICK: Duration = Duration::from_millis(100);
/// The checkpoint interval while the log is overfull and the link is full, so that more checkpoints would only queue.
const FULL_LINK_INTERVAL: Duration = Duration::from_secs(5);
/// A takeover decompresses the log, so records that compress better than this count as larger than they are stored.
/// A lower value takes more PUTs from commits. See `journal/fast-takeover.md`.
const MAX_COUNTED_COMPRESSION: f64 = 3.0;
/// The record windows of all disks together hold at most `memory_limit` divided by this.
const RECORD_WINDOW_DIVISOR: u64 = 8;
/// The checkpoints that release a retired group take up to this many ticks. All at once would delay every flush.
const MAX_RETIREMENT_TICK_COUNT: usize = 50;
const MIN_RETIREMENT_BATCH_SIZE: usize = 8;

/// The components that [`run_writeback`] uses.
pub(crate) struct WritebackServices {
    pub config: Arc<EngineConfig>,
    pub counters: Arc<Counters>,
    pub memory: Arc<MemoryBudget>,
    pub store: Arc<Store>,
    pub logs: Arc<OwnLogs>,
    pub server_pool: Arc<ServerPool>,
}

pub(crate) async fn run_writeback(services: Arc<WritebackServices>, open_disks: Arc<OpenDisks>) {
    let mut pacer = CheckpointPacer {
        record_bytes: RateMeter::new(Duration::from_secs(3), 0),
        block_bytes: RateMeter::new(Duration::from_secs(3), 0),
        schedule: CheckpointSchedule::default(),
    };
    loop {
        tokio::time::sleep(TICK).await;
        let disks = open_disks.get_all();
        pacer.request_due_checkpoints(&services, &disks);
        expire_record_windows(&services, &disks);
        disks.iter().for_each(|disk| disk.start_overdue_upload(TICK));
        disks.iter().for_each(|disk| disk.trim_journal());
        relieve_memory_pressure(&services, &disks);
    }
}

/// Bounds the memory of the windows, and how far apart in the log the records lie that a takeover decodes together.
fn expire_record_windows(services: &WritebackServices, disks: &[Arc<Disk>]) {
    let max_bytes = services.config.memory_limit / RECORD_WINDOW_DIVISOR;
    let min_start = services.counters.record_block_bytes.load(Relaxed).saturating_sub(max_bytes);
    disks.iter().for_each(|disk| disk.expire_record_window(min_start));
}

/// Requests the checkpoints that are due by age, oldest first, and those that keep a takeover short.
struct CheckpointPacer {
    record_bytes: RateMeter,
    block_bytes: RateMeter,
    schedule: CheckpointSchedule,
}

struct CheckpointLimits {
    interval: Duration,
    /// For the blocks in the records that no checkpoint covers, which a takeover decodes.
    max_logged_bytes: u64,
}

impl CheckpointPacer {
    fn choose_limits(&mut self, services: &WritebackServices, disk_count: usize) -> CheckpointLimits {
        let config = &services.config;
        // The log must fit on its servers, so its bytes count for more if they have less room than its target needs.
        let size_factor = config.log_size_target as f64 / services.server_pool.get_limited_size_target() as f64;
        let stored_rate = self.record_bytes.update_rate(services.counters.record_bytes.load(Relaxed)) * size_factor;
        let decompressed_rate = self.block_bytes.update_rate(services.counters.record_block_bytes.load(Relaxed));
        let bytes_per_second = stored_rate.max(decompressed_rate / MAX_COUNTED_COMPRESSION);
        let throttle_factor = services.store.get_throttle_factor(Direction::Write);
        let interval = choose_checkpoint_interval(config, disk_count, bytes_per_second, throttle_factor);
        let interval = match services.logs.get_newest() {
            Some(log) if log.get_retained_bytes() > 3 * config.log_size_target => {
                interval.min(if log.is_link_full() { FULL_LINK_INTERVAL } else { MIN_CHECKPOINT_INTERVAL })
            }
            // A server reads any ranges, so quiet disks may stay in its log for as long as that has room. A takeover then
            // decodes as much as with equal intervals. See `journal/checkpoint-bill.md`.
            Some(log) if log.count_server_groups() > 0 && exceeds_put_share(config, disk_count, interval) => {
                let long_interval = choose_checkpoint_interval(config, disk_count, stored_rate, throttle_factor);
                if long_interval > interval {
                    let max_logged_bytes = (decompressed_rate * interval.as_secs_f64() / 2.0).saturating_as();
                    return CheckpointLimits { interval: long_interval, max_logged_bytes };
                }
                interval
            }
            _ => interval,
        };
        CheckpointLimits { interval, max_logged_bytes: u64::MAX }
    }

    fn request_due_checkpoints(&mut self, services: &WritebackServices, disks: &[Arc<Disk>]) {
        let mut waiting: Vec<_> =
            disks.iter().filter_map(|disk| Some((disk.get_uncheckpointed_since()?, disk))).collect();
        waiting.sort_by_key(|((since, _), _)| *since);
        let CheckpointLimits { interval, max_logged_bytes } = self.choose_limits(services, waiting.len());
        let ages: Vec<_> = waiting.iter().map(|((since, _), _)| since.elapsed()).collect();
        let due_count = self.schedule.take_due_count(&ages, interval, TICK);
        // Records up to this time are in a group that the fast tier has retired.
        let retired_at = services.logs.get_newest().and_then(|log| log.get_retirement_time());
        let retired_count = waiting.partition_point(|((since, _), _)| Some(*since) <= retired_at);
        let retired_count = retired_count.min((disks.len() / MAX_RETIREMENT_TICK_COUNT).max(MIN_RETIREMENT_BATCH_SIZE));
        let (due, others) = waiting.split_at(due_count.max(retired_count));
        let backlogs = Vec::from_iter(others.iter().map(|((since, byte_count), _)| (*byte_count, since.elapsed())));
        let excess = select_excess_disks(&backlogs, max_logged_bytes).into_iter().map(|index| &others[index]);
        due.iter().chain(excess).for_each(|(_, disk)| disk.request_due_checkpoint());
    }
}

/// Starts uploads until those that are running will bring memory use under its target. The largest go first, or with log
/// servers the most urgent.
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
    candidates.sort_by_cached_key(|(releasable_bytes, disk)| {
        let since = disk.get_uncheckpointed_since().filter(|_| !services.config.log_servers.is_empty());
        let age = since.map_or(services.config.checkpoint_interval, |(since, _)| since.elapsed());
        Reverse((compute_urgency(*releasable_bytes, age), *releasable_bytes))
    });
    for (releasable_bytes, disk) in candidates {
        if excess_bytes > 0 || disk.is_near_memory_limit() {
            disk.release_memory();
            excess_bytes = excess_bytes.saturating_sub(releasable_bytes);
        }
    }
}
