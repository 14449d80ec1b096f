//! Fits background checkpoints into their share of the PUT budget. A checkpoint takes one PUT for its pack, and one for
//! its head unless it is interim.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use az::SaturatingAs;
use parking_lot::Mutex;
use wakedisk_store::SaturatingDuration;

use crate::config::EngineConfig;
use crate::util::rate_meter::RateMeter;
use crate::util::token_bucket::TokenBucket;

/// Some stores allow only one write per second to a key.
pub(crate) const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
const PUT_BUDGET_SHARE: f64 = 0.4;
/// With log servers, checkpoints are nearly all of a host's cost. See `journal/log-server-commits.md`.
const PUT_BUDGET_SHARE_WITH_SERVERS: f64 = 0.22;
const PUTS_WITH_HEAD: f64 = 2.0;

/// The log spans at most this many times its size target.
const MAX_LOG_FACTOR: f64 = 2.0;
/// Throttling alone stretches it less, since its slots are then also deleted later.
const MAX_THROTTLED_LOG_FACTOR: f64 = 1.4;
/// With the records that checkpoints have yet to release, the log holds at most this many times its size target. Not far
/// above that, new records wait.
const MAX_RETAINED_FACTOR: f64 = 3.0;
/// The heartbeat intervals from the start of a checkpoint until a heartbeat releases its records. An interim one also
/// waits for the next table, and for the heartbeat that names it.
const HEAD_RELEASE_DELAY: f64 = 2.0;
const INTERIM_RELEASE_DELAY: f64 = 4.0;

fn get_put_rate(config: &EngineConfig, throttle_factor: f64) -> f64 {
    let share = if config.log_servers.is_empty() { PUT_BUDGET_SHARE } else { PUT_BUDGET_SHARE_WITH_SERVERS };
    config.put_budget as f64 * share / throttle_factor
}

fn get_seconds_to_fill(config: &EngineConfig, bytes_per_second: f64) -> f64 {
    config.log_size_target as f64 / bytes_per_second.max(1.0)
}

/// Returns the longest interval, in seconds, that leaves the log room for `release_delay` heartbeat intervals.
fn get_max_interval(config: &EngineConfig, seconds_to_fill: f64, release_delay: f64) -> f64 {
    seconds_to_fill * MAX_RETAINED_FACTOR - release_delay * config.heartbeat_interval.as_secs_f64()
}

/// Gives heads what the packs leave of the share.
pub(crate) struct CheckpointBudget {
    tokens: Mutex<TokenBucket>,
    record_bytes: Mutex<RateMeter>,
    /// The bytes per second at which `log_size_target` would fill as fast as the log's space on its servers does.
    server_rate: Mutex<f64>,
}

impl CheckpointBudget {
    pub fn new(config: &EngineConfig) -> Self {
        let rate = get_put_rate(config, 1.0);
        Self {
            tokens: Mutex::new(TokenBucket::new(rate, rate.max(PUTS_WITH_HEAD))),
            record_bytes: Mutex::new(RateMeter::new(MIN_CHECKPOINT_INTERVAL, 0)),
            server_rate: Mutex::default(),
        }
    }

    pub fn set_server_rate(&self, bytes_per_second: f64) {
        *self.server_rate.lock() = bytes_per_second;
    }

    /// Returns whether the log has room for the records that arrive while an interim checkpoint waits to be published.
    /// `record_bytes` counts all records of the host.
    pub fn has_room_for_interim(&self, config: &EngineConfig, record_bytes: &AtomicU64) -> bool {
        let bytes_per_second =
            self.record_bytes.lock().update_rate(record_bytes.load(Relaxed)).max(*self.server_rate.lock());
        let seconds_to_fill = get_seconds_to_fill(config, bytes_per_second);
        get_max_interval(config, seconds_to_fill, INTERIM_RELEASE_DELAY) >= seconds_to_fill * MAX_LOG_FACTOR
    }

    /// Charges a checkpoint, and returns whether that includes its head.
    pub fn admit_checkpoint(&self, config: &EngineConfig, throttle_factor: f64) -> bool {
        let (mut tokens, rate) = (self.tokens.lock(), get_put_rate(config, throttle_factor));
        tokens.set_rate(rate);
        let has_head = tokens.try_take(PUTS_WITH_HEAD).is_ok();
        // Checkpoints come in bursts, so packs run up a debt, of at most one second, that later heads wait for.
        if !has_head && tokens.get_token_count() > -rate {
            tokens.take(1.0);
        }
        has_head
    }
}

/// Returns the time between two checkpoints of each of `disk_count` disks, which together log `bytes_per_second`.
///
/// The log normally spans `log_size_target`, and a takeover copies half of that. If even the packs exceed the budget,
/// or the store throttles writes, it spans more.
pub(crate) fn choose_checkpoint_interval(
    config: &EngineConfig,
    disk_count: usize,
    bytes_per_second: f64,
    throttle_factor: f64,
) -> Duration {
    let seconds_for_packs = disk_count as f64 / get_put_rate(config, 1.0);
    let seconds_to_fill = get_seconds_to_fill(config, bytes_per_second);
    let max_interval =
        config.checkpoint_interval.max(Duration::saturating_from_secs_f64(PUTS_WITH_HEAD * seconds_for_packs));
    let interval = seconds_for_packs
        .max(seconds_to_fill * throttle_factor.min(MAX_THROTTLED_LOG_FACTOR))
        .min(seconds_to_fill * MAX_LOG_FACTOR)
        .min(get_max_interval(config, seconds_to_fill, HEAD_RELEASE_DELAY).max(seconds_to_fill));
    Duration::saturating_from_secs_f64(interval).max(MIN_CHECKPOINT_INTERVAL).min(max_interval)
}

/// Returns the time between two checkpoints of each of `disk_count` disks while the log is overfull. A store that
/// throttles gets only twice their share of PUTs: further refusals would delay the last ones, which the log waits for.
pub(crate) fn choose_overfull_interval(config: &EngineConfig, disk_count: usize, throttle_factor: f64) -> Duration {
    let seconds = disk_count as f64 / (2.0 * get_put_rate(config, 1.0));
    let seconds = if throttle_factor > super::MIN_THROTTLE_FACTOR { seconds } else { 0.0 };
    Duration::saturating_from_secs_f64(seconds).max(MIN_CHECKPOINT_INTERVAL)
}

/// Returns the longest time for which the log has room to keep records, if it stores `bytes_per_second`.
pub(crate) fn compute_max_log_span(config: &EngineConfig, bytes_per_second: f64) -> Duration {
    let seconds_to_fill = get_seconds_to_fill(config, bytes_per_second);
    let max_interval = get_max_interval(config, seconds_to_fill, INTERIM_RELEASE_DELAY);
    Duration::saturating_from_secs_f64(max_interval.min(seconds_to_fill * MAX_LOG_FACTOR))
}

/// Returns the seconds of records that a log must have room for, if `disk_count` disks keep to their share of PUTs.
pub(crate) fn compute_min_log_span(config: &EngineConfig, disk_count: usize) -> f64 {
    let interval = (disk_count as f64 / get_put_rate(config, 1.0)).max(MIN_CHECKPOINT_INTERVAL.as_secs_f64());
    interval + HEAD_RELEASE_DELAY * config.heartbeat_interval.as_secs_f64()
}

/// Returns whether a checkpoint of each of `disk_count` disks in every `interval` takes more than their share of PUTs.
pub(crate) fn exceeds_put_share(config: &EngineConfig, disk_count: usize, interval: Duration) -> bool {
    disk_count as f64 > get_put_rate(config, 1.0) * interval.as_secs_f64()
}

/// Ranks a disk that has collected `byte_count` bytes in the `age` since its last checkpoint. If the highest goes first, each disk's
/// interval is inversely proportional to the square root of its rate, which takes the fewest checkpoints for a given sum of bytes.
pub(crate) fn compute_urgency(byte_count: u64, age: Duration) -> u128 {
    u128::from(byte_count) * age.as_millis()
}

/// Returns the indices of the most urgent of `backlogs`, without which the others have at most `max_bytes`. Each is the
/// bytes of a disk that no checkpoint covers, and their age.
pub(crate) fn select_excess_disks(backlogs: &[(u64, Duration)], max_bytes: u64) -> Vec<usize> {
    let mut byte_count: u64 = backlogs.iter().map(|(byte_count, _)| byte_count).sum();
    let mut indices = Vec::from_iter((0..backlogs.len()).filter(|_| byte_count > max_bytes));
    indices.sort_by_cached_key(|index| Reverse(compute_urgency(backlogs[*index].0, backlogs[*index].1)));
    indices.retain(|index| {
        let is_excess = byte_count > max_bytes && backlogs[*index].1 >= MIN_CHECKPOINT_INTERVAL;
        byte_count -= if is_excess { backlogs[*index].0 } else { 0 };
        is_excess
    });
    indices
}

/// Spreads checkpoints evenly up to their deadlines, even if all disks became busy at the same moment. A burst of them
/// would fill the link, and cost the commits their copies for seconds. See `journal/mass-wake.md`.
#[derive(Default)]
pub(crate) struct CheckpointSchedule {
    /// The fraction of a checkpoint that is due and has not been requested.
    credit: f64,
}

impl CheckpointSchedule {
    /// Returns how many disks to checkpoint in this `tick`, from the start of `ages`. Those are the times for which
    /// the disks have been uncheckpointed, longest first. None may exceed `interval`, which can change in each call.
    pub fn take_due_count(&mut self, ages: &[Duration], interval: Duration, tick: Duration) -> usize {
        // The lowest constant rate at which each disk's predecessors have started by its deadline.
        let compute_share = |(index, age): (usize, &Duration)| {
            index as f64 * tick.div_duration_f64(interval.saturating_sub(*age).max(tick))
        };
        self.credit += ages.iter().enumerate().map(compute_share).fold(0.0, f64::max);
        let due_count = ages.partition_point(|age| *age >= interval).max(self.credit.saturating_as()).min(ages.len());
        self.credit = (self.credit - due_count as f64).max(0.0);
        due_count
    }
}

#[test]
fn spreads_checkpoints_while_the_interval_shrinks() {
    const TICK: Duration = Duration::from_millis(100);
    for disk_count in [1, 3, 100, 1000] {
        let (mut schedule, mut ages) = (CheckpointSchedule::default(), vec![Duration::ZERO; disk_count]);
        let mut due_counts = Vec::new();
        for tick_index in 1..=1300 {
            // A rate meter with a time constant of 3 s converges on a load that fills the log in 13 s.
            let interval =
                Duration::saturating_from_secs_f64((13.0 / (1.0 - (f64::from(-tick_index) / 30.0).exp())).min(30.0));
            ages.iter_mut().for_each(|age| *age += TICK);
            let due_count = schedule.take_due_count(&ages, interval, TICK);
            ages.rotate_left(due_count);
            ages[disk_count - due_count..].fill(Duration::ZERO);
            assert!(ages[0] < interval, "disk_count={disk_count} tick_index={tick_index}");
            due_counts.push(due_count);
        }
        let total_count: usize = due_counts.iter().sum();
        let peak_count = due_counts.windows(10).map(|second| second.iter().sum::<usize>()).max().unwrap();
        assert!(peak_count <= 1 + 2 * disk_count / 13, "disk_count={disk_count} peak_count={peak_count}");
        assert!(total_count <= 11 * disk_count, "disk_count={disk_count} total_count={total_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn gives_heads_only_what_bursts_of_packs_leave() {
    let config = EngineConfig { put_budget: 100, ..EngineConfig::default() };
    for (burst_size, expected_head_counts) in [(2, 200..=200), (3, 95..=140), (5, 0..=40)] {
        let (budget, mut head_count) = (CheckpointBudget::new(&config), 0);
        for _ in 0..100 {
            tokio::time::advance(Duration::from_millis(100)).await;
            head_count += (0..burst_size).filter(|_| budget.admit_checkpoint(&config, 1.0)).count();
        }
        assert!(expected_head_counts.contains(&head_count), "burst_size={burst_size} head_count={head_count}");
    }
}
