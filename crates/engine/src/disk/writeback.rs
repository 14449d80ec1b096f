//! Decides when disks upload what they hold in memory.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use az::SaturatingAs;
use wakedisk_store::{Direction, Store};

use super::compression::run_compression;
use super::{Disk, OpenDisks};
use crate::config::EngineConfig;
use crate::log::{Log, OwnLogs, ServerPool, SpaceLimit};
use crate::metrics::Counters;
use crate::pacing::checkpoints::{
    CheckpointBudget, CheckpointSchedule, choose_checkpoint_interval, choose_overfull_interval, compute_max_log_span,
    compute_min_log_span, compute_urgency, exceeds_put_share, select_excess_disks,
};
use crate::pacing::postponement::{Postponement, WriteShortageDetector};
use crate::util::memory::MemoryBudget;
use crate::util::rate_meter::RateMeter;

const TICK: Duration = Duration::from_millis(100);
/// The checkpoint interval while the log is overfull and the link is full, so that more checkpoints would only queue.
const FULL_LINK_INTERVAL: Duration = Duration::from_secs(5);
/// A takeover decompresses the log, so records that compress better than this count as larger than they are stored.
/// A lower value takes more PUTs from commits. See `journal/fast-takeover.md`.
const MAX_COUNTED_COMPRESSION: f64 = 3.0;
/// The record windows of all disks together hold at most the limit of written data divided by this.
const RECORD_WINDOW_DIVISOR: u64 = 8;
/// The checkpoints that release a retired group take up to this many ticks. All at once would delay every flush.
const MAX_RETIREMENT_TICK_COUNT: usize = 50;
const MIN_RETIREMENT_BATCH_SIZE: usize = 8;
/// Checkpoints are not postponed once a member of the log's group has used more of its capacity.
const MAX_SERVER_USED_FRACTION: f64 = 0.8;
/// While the store is short of writes, no further upload starts for memory once this many checkpoints are running, and
/// hold the limit of written data divided by `FROZEN_BYTES_DIVISOR`. One that queues frees only what it began with.
const MIN_RUNNING_CHECKPOINT_COUNT: usize = 16;
const FROZEN_BYTES_DIVISOR: u64 = 8;
/// Nor does a due checkpoint start once the disks' count divided by this, or `MIN_RUNNING_DUE_COUNT`, are running. The
/// store serves disks in turn, so the many packs of a checkpoint that an overfull log waits for would each queue behind all.
const RUNNING_DUE_DIVISOR: usize = 8;
const MIN_RUNNING_DUE_COUNT: usize = 32;
/// Older checkpoints do not count towards either, or a partition that refuses some disks' packs would stall all disks.
const MAX_COUNTED_CHECKPOINT_AGE: Duration = Duration::from_secs(3);

/// The components that [`run_writeback`] uses.
pub(crate) struct WritebackServices {
    pub config: Arc<EngineConfig>,
    pub counters: Arc<Counters>,
    pub memory: Arc<MemoryBudget>,
    pub store: Arc<Store>,
    pub logs: Arc<OwnLogs>,
    pub server_pool: Arc<ServerPool>,
    pub budget: Arc<CheckpointBudget>,
}

impl WritebackServices {
    fn list_space_limits(&self, log: &Log) -> Vec<SpaceLimit> {
        self.server_pool.list_space_limits(&log.list_working_members(), log.get_server_space())
    }

    /// Returns whether the log has three times its size target, or all the space that its servers have for it.
    fn is_log_overfull(&self, log: &Log) -> bool {
        log.get_retained_bytes() > 3 * self.config.log_size_target
            || self.list_space_limits(log).iter().min().is_some_and(|limit| log.get_server_space() > limit.byte_count)
    }
}

pub(crate) async fn run_writeback(services: Arc<WritebackServices>, open_disks: Arc<OpenDisks>) {
    tokio::join!(run_uploads(&services, &open_disks), run_compression(&services.memory, &open_disks));
}

async fn run_uploads(services: &WritebackServices, open_disks: &OpenDisks) {
    let mut pacer = CheckpointPacer {
        record_bytes: RateMeter::new(Duration::from_secs(3), 0),
        block_bytes: RateMeter::new(Duration::from_secs(3), 0),
        space_bytes: RateMeter::new(Duration::from_secs(3), 0),
        schedule: CheckpointSchedule::default(),
        previous_interval: Duration::ZERO,
        postponement: Postponement::default(),
    };
    let mut detector = WriteShortageDetector::new();
    loop {
        tokio::time::sleep(TICK).await;
        let disks = open_disks.get_all();
        services.memory.advance_displacement();
        let is_write_limited = detector.detect_shortage(&services.store);
        pacer.request_due_checkpoints(services, &disks, is_write_limited);
        expire_record_windows(services, &disks);
        disks.iter().for_each(|disk| disk.start_overdue_upload(TICK));
        disks.iter().for_each(|disk| disk.trim_journal());
        services.store.set_checkpoints_urgent(are_checkpoints_urgent(services, &disks));
        relieve_memory_pressure(services, &disks, is_write_limited);
    }
}

/// Returns whether the checkpoints that are merely due should leave the store's writes to others.
fn should_postpone_checkpoints(services: &WritebackServices, log: &Log, is_write_limited: bool) -> bool {
    let has_servers = !services.config.log_servers.is_empty();
    let member_indices = if has_servers { log.list_working_members() } else { Vec::new() };
    let has_room = |index: &usize| {
        let status = services.server_pool.servers[*index].get_status().and_then(Result::ok);
        status.is_none_or(|status| status.used_bytes as f64 <= status.capacity_bytes as f64 * MAX_SERVER_USED_FRACTION)
    };
    // The bucket's log has its own response to throttling, since a longer one also defers the deletion of its slots.
    (services.store.is_recovery_waiting() || is_write_limited && !member_indices.is_empty())
        && member_indices.iter().all(has_room)
}

/// Returns whether guests would soon wait for memory or for room in the log.
fn are_checkpoints_urgent(services: &WritebackServices, disks: &[Arc<Disk>]) -> bool {
    services.memory.get_excess_bytes() > 0
        || disks.iter().any(|disk| disk.is_near_memory_limit())
        || services.logs.get_newest().is_some_and(|log| services.is_log_overfull(&log))
}

/// Returns the count of the checkpoints that began within `MAX_COUNTED_CHECKPOINT_AGE`, and the memory that they hold.
fn measure_running_checkpoints(disks: &[Arc<Disk>]) -> (usize, u64) {
    let get_frozen_bytes = |disk: &Arc<Disk>| {
        let layers = &disk.state.lock().layers;
        layers
            .get_frozen_bytes()
            .filter(|_| layers.frozen_at.is_some_and(|time| time.elapsed() < MAX_COUNTED_CHECKPOINT_AGE))
    };
    disks.iter().filter_map(get_frozen_bytes).fold((0, 0), |(count, sum), size| (count + 1, sum + size))
}

/// Bounds the memory of the windows, and how far apart in the log the records lie that a takeover decodes together.
fn expire_record_windows(services: &WritebackServices, disks: &[Arc<Disk>]) {
    let max_bytes = services.memory.get_target_limit() / RECORD_WINDOW_DIVISOR;
    let min_start = services.counters.record_block_bytes.load(Relaxed).saturating_sub(max_bytes);
    disks.iter().for_each(|disk| disk.expire_record_window(min_start));
}

/// Requests the checkpoints that are due by age, oldest first, and those that keep a takeover short.
struct CheckpointPacer {
    record_bytes: RateMeter,
    block_bytes: RateMeter,
    space_bytes: RateMeter,
    schedule: CheckpointSchedule,
    /// That of the previous tick, without `postponement`.
    previous_interval: Duration,
    postponement: Postponement,
}

struct CheckpointLimits {
    interval: Duration,
    /// For the blocks in the records that no checkpoint covers, which a takeover decodes.
    max_logged_bytes: u64,
}

impl CheckpointPacer {
    /// Returns the bytes per second at which `log_size_target` would fill as fast as the log's space on its servers does.
    /// Reports the servers that are too small for `disk_count` disks at that rate.
    fn measure_server_rate(&mut self, services: &WritebackServices, log: &Log, disk_count: usize) -> f64 {
        let (config, limits) = (&services.config, services.list_space_limits(log));
        let space_rate = self.space_bytes.update_rate(services.counters.server_space_bytes.load(Relaxed));
        let needed_bytes = (space_rate * compute_min_log_span(config, disk_count)).saturating_as();
        let is_too_small =
            |limit: &&SpaceLimit| limit.byte_count < needed_bytes && limit.get_size_target() < config.log_size_target;
        limits.iter().filter(is_too_small).for_each(|limit| services.server_pool.record_shortage(*limit, needed_bytes));
        let scale_rate =
            |limit: SpaceLimit| space_rate * config.log_size_target as f64 / limit.get_size_target() as f64;
        limits.into_iter().min().map_or(0.0, scale_rate)
    }

    /// Returns `None` if the checkpoints of this tick are postponed.
    fn choose_limits(
        &mut self,
        services: &WritebackServices,
        disk_count: usize,
        is_write_limited: bool,
    ) -> Option<CheckpointLimits> {
        let (config, log) = (&services.config, services.logs.get_newest());
        let server_rate = log.as_ref().map_or(0.0, |log| self.measure_server_rate(services, log, disk_count));
        services.budget.set_server_rate(server_rate);
        let stored_rate = self.record_bytes.update_rate(services.counters.record_bytes.load(Relaxed)).max(server_rate);
        let decompressed_rate = self.block_bytes.update_rate(services.counters.record_block_bytes.load(Relaxed));
        let bytes_per_second = stored_rate.max(decompressed_rate / MAX_COUNTED_COMPRESSION);
        let throttle_factor = services.store.get_throttle_factor(Direction::Write);
        let equal_interval = choose_checkpoint_interval(config, disk_count, bytes_per_second, throttle_factor);
        if let Some(log) = log.as_ref().filter(|log| services.is_log_overfull(log)) {
            self.postponement = Postponement::default();
            let max_interval = choose_overfull_interval(config, disk_count, throttle_factor)
                .max(if log.is_link_full() { FULL_LINK_INTERVAL } else { Duration::ZERO });
            return Some(CheckpointLimits { interval: equal_interval.min(max_interval), max_logged_bytes: u64::MAX });
        }
        // A server reads any ranges, so quiet disks may stay in its log for as long as that has room. A takeover then
        // decodes as much as with equal intervals. See `journal/checkpoint-bill.md`.
        let has_servers = log.as_ref().is_some_and(|log| log.count_server_groups() > 0);
        let long_interval = choose_checkpoint_interval(config, disk_count, stored_rate, throttle_factor);
        let interval = match has_servers {
            true if exceeds_put_share(config, disk_count, equal_interval) => long_interval,
            // A sudden return to equal intervals would make hundreds of quiet disks due at once.
            true => long_interval.min(self.previous_interval.saturating_sub(TICK)),
            false => equal_interval,
        };
        let interval = interval.max(equal_interval);
        self.previous_interval = interval;
        let should_yield = log.is_some_and(|log| should_postpone_checkpoints(services, &log, is_write_limited));
        let max_postponement = compute_max_log_span(config, stored_rate).saturating_sub(interval);
        if self.postponement.advance_time(TICK, should_yield, max_postponement) {
            return None;
        }
        let postponement = self.postponement.get_duration();
        let max_logged_bytes = match interval > equal_interval {
            true => (decompressed_rate * (equal_interval / 2 + postponement).as_secs_f64()).saturating_as(),
            false => u64::MAX,
        };
        Some(CheckpointLimits { interval: interval.saturating_add(postponement), max_logged_bytes })
    }

    fn request_due_checkpoints(&mut self, services: &WritebackServices, disks: &[Arc<Disk>], is_write_limited: bool) {
        let mut waiting: Vec<_> =
            disks.iter().filter_map(|disk| Some((disk.get_uncheckpointed_since()?, disk))).collect();
        waiting.sort_by_key(|((since, _), _)| *since);
        let limits = self.choose_limits(services, waiting.len(), is_write_limited);
        let max_logged_bytes = limits.as_ref().map_or(u64::MAX, |limits| limits.max_logged_bytes);
        let ages: Vec<_> = waiting.iter().map(|((since, _), _)| since.elapsed()).collect();
        let due_count = limits.map_or(0, |limits| self.schedule.take_due_count(&ages, limits.interval, TICK));
        // Records up to this time are in a group that the fast tier has retired.
        let retired_at = services.logs.get_newest().and_then(|log| log.get_retirement_time());
        let retired_count = waiting.partition_point(|((since, _), _)| Some(*since) <= retired_at);
        let retired_count = retired_count.min((disks.len() / MAX_RETIREMENT_TICK_COUNT).max(MIN_RETIREMENT_BATCH_SIZE));
        let (due, others) = waiting.split_at(due_count.max(retired_count));
        let backlogs = Vec::from_iter(others.iter().map(|((since, byte_count), _)| (*byte_count, since.elapsed())));
        let excess = select_excess_disks(&backlogs, max_logged_bytes).into_iter().map(|index| &others[index]);
        let max_count = match is_write_limited {
            true => (disks.len() / RUNNING_DUE_DIVISOR)
                .max(MIN_RUNNING_DUE_COUNT)
                .saturating_sub(measure_running_checkpoints(disks).0)
                .max(retired_count),
            false => usize::MAX,
        };
        due.iter().chain(excess).take(max_count).for_each(|(_, disk)| disk.request_due_checkpoint());
    }
}

/// Starts uploads until those that are running will bring memory use under its target. The largest go first, or with log
/// servers or a store that is short of writes the most urgent.
fn relieve_memory_pressure(services: &WritebackServices, disks: &[Arc<Disk>], is_write_limited: bool) {
    let mut excess_bytes = services.memory.get_excess_bytes();
    let mut candidates = Vec::new();
    for disk in disks.iter().filter(|disk| excess_bytes > 0 || disk.is_near_memory_limit()).collect::<Vec<_>>() {
        let (uploading_bytes, releasable_bytes) = disk.get_releasable_bytes();
        excess_bytes = excess_bytes.saturating_sub(uploading_bytes);
        if releasable_bytes > uploading_bytes {
            candidates.push((releasable_bytes, disk));
        }
    }
    let is_limited = is_write_limited && !candidates.is_empty();
    candidates.sort_by_cached_key(|(releasable_bytes, disk)| {
        let since = disk.get_uncheckpointed_since().filter(|_| is_limited || !services.config.log_servers.is_empty());
        let age = since.map_or(services.config.checkpoint_interval, |(since, _)| since.elapsed());
        Reverse((compute_urgency(*releasable_bytes, age), *releasable_bytes))
    });
    let (mut running_count, mut frozen_bytes) = if is_limited { measure_running_checkpoints(disks) } else { (0, 0) };
    let max_frozen_bytes =
        if is_limited { services.memory.get_target_limit() / FROZEN_BYTES_DIVISOR } else { u64::MAX };
    for (releasable_bytes, disk) in candidates {
        if running_count >= MIN_RUNNING_CHECKPOINT_COUNT && frozen_bytes >= max_frozen_bytes {
            break;
        }
        if excess_bytes > 0 || disk.is_near_memory_limit() {
            disk.release_memory();
            excess_bytes = excess_bytes.saturating_sub(releasable_bytes);
            (running_count, frozen_bytes) = (running_count + 1, frozen_bytes + releasable_bytes);
        }
    }
}
