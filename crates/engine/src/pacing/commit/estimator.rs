//! Estimates the store's latency and the link's load from completed PUTs. All times are in seconds.
//!
//! A PUT of `size` bytes takes `base * get_scale(size) + size / CONNECTION_BYTES_PER_SECOND + queueing_delay`, where
//! `base` is the latency of a small PUT. Connections share a link equally, so a full link hardly delays small PUTs.

use std::collections::VecDeque;

use az::SaturatingAs;
use tokio::time::Instant;
use wakedisk_store::{Class, PutSample};

use super::Sends;

/// The assumed transfer rate of one request. `get_scale` measures what size costs beyond it.
const CONNECTION_BYTES_PER_SECOND: f64 = 100e6;
/// The upper bound of size class 0. Each further class doubles it.
const SMALL_PUT_SIZE: f64 = 32768.0;
const SIZE_CLASS_COUNT: usize = 10;
/// The time constant with which a size class forgets its samples, so that an avoided size is tried again.
const SIZE_CLASS_SECONDS: f64 = 60.0;
const SAMPLE_COUNT: usize = 256;
const MIN_SAMPLE_COUNT: usize = 16;
const REFIT_SECONDS: f64 = 0.25;
const GRID_SIZE: usize = 32;
/// The share of the slowest requests that count as never answered.
const TAIL_PROBABILITY: f64 = 0.01;
/// Commits that are sent within this time of each other are a sample of the correlation between copies.
const PAIR_SECONDS: f64 = 0.02;
const MIN_PAIR_COUNT: usize = 96;
/// A growing queue looks like perfect correlation, and must still be detected.
const MIN_INDEPENDENCE: f64 = 0.6;
/// The numbers of latest commits that are tested for a queueing delay, and each test's false positive rate.
const TEST_SIZES: [usize; 6] = [4, 8, 16, 32, 64, 128];
const SIGNIFICANCE_LEVEL: f64 = 0.01;
const MIN_PERSISTENT_TEST_SIZE: usize = 64;
/// Commits that are sent within this time of each other cross the link together.
const BURST_SECONDS: f64 = 0.004;
/// Older commits say nothing about the current load.
const MAX_COMMIT_AGE_SECONDS: f64 = 5.0;
/// With this queueing delay, the link is saturated.
const SATURATION_SECONDS: f64 = 0.02;
/// A response that is this much later than the p99 has waited for an overloaded link, or partition of the store.
const LATE_RESPONSE_SECONDS: f64 = 1.0;

/// Exponentially weighted sums of latencies.
#[derive(Clone, Copy, Default)]
struct Moments {
    weight: f64,
    sum: f64,
    square_sum: f64,
}

impl Moments {
    fn get_mean(&self) -> f64 {
        self.sum / self.weight
    }

    fn get_variance_of_mean(&self) -> f64 {
        (self.square_sum / self.weight - self.get_mean().powi(2)).max(0.0) / self.weight
    }
}

#[derive(Clone, Copy)]
struct CommitSample {
    sent_at: Instant,
    completed_at: Instant,
    size: f64,
    scale: f64,
    /// The latency without the effects of `size`.
    base: f64,
}

#[derive(Default)]
pub(super) struct Estimator {
    small_latencies: VecDeque<f64>,
    commits: VecDeque<CommitSample>,
    size_classes: [Moments; SIZE_CLASS_COUNT],
    fitted_at: Option<Instant>,
    /// By how much the scale of each size class exceeds 1.
    excess_scales: [f64; SIZE_CLASS_COUNT],
    /// `survival[index]` is the probability that `base` exceeds `grid_start + (index + 0.5) * grid_step`.
    survival: [f64; GRID_SIZE],
    grid_start: f64,
    grid_step: f64,
    /// The spread between simultaneous requests relative to independent ones: `sqrt(1 - correlation)`.
    independence: f64,
    /// For each of `TEST_SIZES`, the `base` that the fastest commit exceeds only if there is a queue.
    test_thresholds: [f64; TEST_SIZES.len()],
    mean_commit_size: f64,
    /// A lower bound on the time that commits currently wait for the link.
    queueing_delay: f64,
    /// The same for more commits than can be in flight at once, so that a pause of the store or host does not count.
    persistent_delay: f64,
    /// Since when every large PUT has completed late, and how many of them were also sent after that time.
    late_period: Option<(Instant, usize)>,
    pub is_store_overloaded: bool,
    /// The share of recent commits that outlasted the p99 latency, mostly because a request hung or was refused.
    overdue_fraction: f64,
}

fn push_sample<T>(samples: &mut VecDeque<T>, sample: T) {
    samples.truncate(SAMPLE_COUNT - 1);
    samples.push_front(sample);
}

/// Returns a number that rounds to the index of the size class.
fn get_class_position(size: f64) -> f64 {
    ((size / SMALL_PUT_SIZE).log2() + 0.5).clamp(0.0, (SIZE_CLASS_COUNT - 1) as f64)
}

impl Estimator {
    /// Returns whether `sample` is a large PUT that crossed a saturated link.
    pub fn record_put(&mut self, sample: &PutSample) -> bool {
        let (size, sent_at, completed_at) = (sample.byte_count as f64, sample.sent_at, sample.sent_at + sample.latency);
        let latency = (sample.latency.as_secs_f64() - size / CONNECTION_BYTES_PER_SECOND).max(0.0);
        let class_index = get_class_position(size).round().saturating_as::<usize>();
        let scale = self.get_scale(size);
        if class_index == 0 {
            push_sample(&mut self.small_latencies, latency);
        } else if latency > self.get_p99_base() * scale + LATE_RESPONSE_SECONDS {
            let (started_at, late_count) = self.late_period.get_or_insert((completed_at, 0));
            *late_count += usize::from(sent_at >= *started_at);
        } else {
            self.late_period = None;
        }
        if class_index == 0 || self.queueing_delay < SATURATION_SECONDS && self.late_period.is_none() {
            let moments = &mut self.size_classes[class_index];
            moments.weight += 1.0;
            moments.sum += latency;
            moments.square_sum += latency * latency;
        }
        if sample.class == Class::Commit {
            push_sample(&mut self.commits, CommitSample { sent_at, completed_at, size, scale, base: latency / scale });
        }
        // On a very slow link, too few commits complete for `persistent_delay`.
        let is_overloaded = self.late_period.is_some_and(|(_, late_count)| late_count > 1);
        class_index > 0 && (is_overloaded || self.persistent_delay >= SATURATION_SECONDS)
    }

    /// `duration` includes all attempts to write the commit.
    pub fn record_commit_duration(&mut self, duration: f64) {
        let is_overdue = duration > self.get_p99_commit_latency();
        self.overdue_fraction += (f64::from(is_overdue) - self.overdue_fraction) / SAMPLE_COUNT as f64;
    }

    /// Brings the estimates up to date with the recorded PUTs.
    pub fn update_estimates(&mut self, now: Instant) {
        let elapsed = self.fitted_at.map_or(REFIT_SECONDS, |fitted_at| (now - fitted_at).as_secs_f64());
        if elapsed >= REFIT_SECONDS {
            self.fitted_at = Some(now);
            self.independence = self.measure_independence().unwrap_or(1.0).clamp(MIN_INDEPENDENCE, 1.0);
            self.fit_distribution();
            self.fit_scales(elapsed);
        }
        self.detect_queues(now);
    }

    fn fit_distribution(&mut self) {
        let mut sorted = Vec::from(self.small_latencies.clone());
        sorted.sort_unstable_by(f64::total_cmp);
        // A rank test: `probability` is the chance that `test_size` further samples all exceed `sorted[rank]`.
        self.test_thresholds = TEST_SIZES.map(|test_size| {
            // Correlated commits count as fewer samples.
            let (test_size, mut probability) = (test_size as f64 * self.independence.powi(4), 1.0);
            let rank = (0..sorted.len()).find(|rank| {
                probability *= (sorted.len() - rank) as f64 / ((sorted.len() - rank) as f64 + test_size);
                probability <= SIGNIFICANCE_LEVEL
            });
            rank.map_or(f64::INFINITY, |rank| sorted[rank])
        });
        if sorted.len() < MIN_SAMPLE_COUNT {
            // Until it is measured, the store is assumed to take 20 to 200 ms.
            sorted = (20..=200).map(|milliseconds| f64::from(milliseconds) / 1e3).collect();
        }
        let count = sorted.len() as f64;
        let grid_end = sorted[(count * (1.0 - TAIL_PROBABILITY)).saturating_as::<usize>()];
        // Outliers must not leave the bulk of the distribution in one cell.
        let range = (grid_end - sorted[0]).min(8.0 * (sorted[sorted.len() * 3 / 4] - sorted[0]));
        (self.grid_start, self.grid_step) = (sorted[0], (range / GRID_SIZE as f64).max(1e-6));
        self.survival = std::array::from_fn(|index| {
            let time = self.grid_start + (index as f64 + 0.5) * self.grid_step;
            (1.0 - sorted.partition_point(|latency| *latency <= time) as f64 / count).max(TAIL_PROBABILITY)
        });
    }

    /// Counts only differences above three standard errors. A class with few samples gets the scale of the one below.
    fn fit_scales(&mut self, elapsed: f64) {
        let small = self.size_classes[0];
        for (index, moments) in self.size_classes.iter().enumerate().skip(1) {
            self.excess_scales[index] = if moments.weight.min(small.weight) < MIN_SAMPLE_COUNT as f64 {
                self.excess_scales[index - 1]
            } else {
                let standard_error = (moments.get_variance_of_mean() + small.get_variance_of_mean()).sqrt();
                (moments.get_mean() - small.get_mean() - 3.0 * standard_error).max(0.0) / self.get_mean_base()
            };
        }
        let decay = (-elapsed / SIZE_CLASS_SECONDS).exp();
        for Moments { weight, sum, square_sum } in &mut self.size_classes {
            [weight, sum, square_sum].into_iter().for_each(|value| *value *= decay);
        }
    }

    fn measure_independence(&self) -> Option<f64> {
        let mut commits = Vec::from(self.commits.clone());
        commits.sort_by_key(|commit| commit.sent_at);
        // Simultaneous commits are in order of completion, so neighbours alone would understate their spread.
        let (mut pair_count, mut pair_spread, mut distant_spread) = (0, 0.0, 0.0);
        for (index, first) in commits.iter().enumerate() {
            let is_paired = |second: &&CommitSample| (second.sent_at - first.sent_at).as_secs_f64() < PAIR_SECONDS;
            for second in commits[index + 1..].iter().take_while(is_paired) {
                pair_count += 1;
                pair_spread += (first.base - second.base).abs();
            }
            distant_spread += (first.base - commits[(index + commits.len() / 3) % commits.len()].base).abs();
        }
        (pair_count >= MIN_PAIR_COUNT && distant_spread > 0.0)
            .then(|| pair_spread / pair_count as f64 * commits.len() as f64 / distant_spread)
    }

    /// A queue on the link delays every commit, so it shows in the fastest of several, which the store's own tail does
    /// not. An overloaded partition instead answers a few commits very late.
    fn detect_queues(&mut self, now: Instant) {
        let late_base = self.get_p99_base() + LATE_RESPONSE_SECONDS;
        let is_recent = |commit: &&CommitSample| (now - commit.completed_at).as_secs_f64() < MAX_COMMIT_AGE_SECONDS;
        let mut commits = self.commits.iter().take_while(is_recent);
        let (mut count, mut late_count, mut total_size, mut fastest) = (0, 0, 0.0, (f64::INFINITY, 1.0));
        (self.queueing_delay, self.persistent_delay) = (0.0, 0.0);
        for (test_size, threshold) in TEST_SIZES.into_iter().zip(self.test_thresholds) {
            for commit in commits.by_ref().take(test_size - count) {
                count += 1;
                late_count += usize::from(commit.base > late_base);
                total_size += commit.size;
                fastest = if commit.base < fastest.0 { (commit.base, commit.scale) } else { fastest };
            }
            if count == test_size && total_size > count as f64 * SMALL_PUT_SIZE {
                let delay = (fastest.0 - threshold) * fastest.1;
                self.queueing_delay = self.queueing_delay.max(delay);
                if test_size >= MIN_PERSISTENT_TEST_SIZE {
                    self.persistent_delay = self.persistent_delay.max(delay);
                }
            }
        }
        self.mean_commit_size = total_size / count.max(1) as f64;
        self.is_store_overloaded = late_count > 1;
    }

    /// Returns a lower bound on the bytes per second at which the link carried recent simultaneous commits.
    pub fn measure_burst_rate(&self) -> f64 {
        let commits = self.commits.iter().take(MIN_PERSISTENT_TEST_SIZE);
        let measure_rate = |commit: &CommitSample| {
            let burst = commits.clone().filter(|other| {
                (other.sent_at.max(commit.sent_at) - other.sent_at.min(commit.sent_at)).as_secs_f64() < BURST_SECONDS
            });
            let transfer_time = (commit.completed_at - commit.sent_at).as_secs_f64() - self.grid_start;
            burst.map(|other| other.size.min(commit.size)).sum::<f64>() / transfer_time.max(SATURATION_SECONDS)
        };
        commits.clone().take(MIN_SAMPLE_COUNT * 2).map(measure_rate).fold(0.0, f64::max)
    }

    fn get_scale(&self, size: f64) -> f64 {
        let position = get_class_position(size);
        let [lower, upper] =
            [position.floor(), position.ceil()].map(|index| self.excess_scales[index.saturating_as::<usize>()]);
        1.0 + lower + (upper - lower) * position.fract()
    }

    fn get_mean_base(&self) -> f64 {
        self.size_classes[0].get_mean().max(1e-3)
    }

    fn get_p99_base(&self) -> f64 {
        self.grid_start + GRID_SIZE as f64 * self.grid_step
    }

    /// Returns the mean latency of a PUT of `size` bytes on an idle link.
    pub fn get_mean_latency(&self, size: f64) -> f64 {
        self.get_mean_base() * self.get_scale(size) + size / CONNECTION_BYTES_PER_SECOND
    }

    pub fn get_p99_commit_latency(&self) -> f64 {
        self.get_p99_base() * self.get_scale(self.mean_commit_size) + self.get_commit_transfer_time()
    }

    fn get_commit_transfer_time(&self) -> f64 {
        self.mean_commit_size / CONNECTION_BYTES_PER_SECOND + self.queueing_delay
    }

    /// Returns the mean of the latest small PUTs, which follows a change of the store within seconds.
    pub fn get_round_trip_time(&self) -> f64 {
        let latest = self.small_latencies.iter().take(MIN_SAMPLE_COUNT / 2);
        latest.clone().sum::<f64>() / latest.len().max(1) as f64
    }

    /// Returns the expected time by which a copy that is sent `now` lands before all of `sends`, given that none of
    /// those has landed. They are taken to be evenly spaced.
    pub fn compute_copy_gain(&self, sends: Sends, now: Instant) -> f64 {
        let scale = self.get_scale(self.mean_commit_size);
        let step = self.grid_step * scale;
        let min_latency = self.grid_start * scale + self.get_commit_transfer_time();
        let spacing = (sends.last_at - sends.first_at).as_secs_f64() / (sends.count - 1).max(1) as f64;
        let get_survival = |index: usize| {
            let survival = self.survival.get(index).copied().unwrap_or(TAIL_PROBABILITY);
            survival + (1.0 - survival) * (self.overdue_fraction - TAIL_PROBABILITY).max(0.0)
        };
        // The probability, at each time of the grid, that the copy has landed and no earlier send has.
        let mut probabilities = self.survival.map(|survival| 1.0 - survival);
        for send_index in 0..sends.count {
            let age = (now - sends.last_at).as_secs_f64() + send_index as f64 * spacing;
            let offset = (age / step).round().saturating_as::<usize>();
            let survival_now =
                if age < min_latency { 1.0 } else { get_survival(((age - min_latency) / step).saturating_as()) };
            for (index, probability) in probabilities.iter_mut().enumerate() {
                *probability *= get_survival(index + offset) / survival_now;
            }
        }
        probabilities.iter().sum::<f64>() * step * self.independence
    }
}
