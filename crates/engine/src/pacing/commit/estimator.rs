//! Estimates the distribution of the store's latency from completed PUTs. All times are in seconds.
//!
//! A PUT of `size` bytes takes `base * get_scale(size) + size / CONNECTION_BYTES_PER_SECOND + queueing_delay`, where
//! `base` is the latency of a small PUT. The upload scheduler measures `queueing_delay`.

use std::collections::VecDeque;

use az::SaturatingAs;
use tokio::time::Instant;
use wakedisk_store::{CONNECTION_BYTES_PER_SECOND, Class, Priority, PutSample, SMALL_PUT_BYTES};

use super::SendHistory;

/// The upper bound of size class 0. Each further class doubles it.
const SMALL_PUT_SIZE: f64 = SMALL_PUT_BYTES as f64;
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
/// A growing queue looks like perfect correlation.
const MIN_INDEPENDENCE: f64 = 0.6;
/// Older commits say nothing about the current load.
const MAX_COMMIT_AGE_SECONDS: f64 = 5.0;
/// A response that is this much later than the p99 has waited for an overloaded partition of the store.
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
    mean_commit_size: f64,
    /// The time that commits currently wait for the link.
    pub queueing_delay: f64,
    pub is_link_full: bool,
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
    pub fn record_put(&mut self, sample: &PutSample) {
        let (size, sent_at, completed_at) = (sample.byte_count as f64, sample.sent_at, sample.sent_at + sample.latency);
        let latency = (sample.latency.as_secs_f64() - size / CONNECTION_BYTES_PER_SECOND).max(0.0);
        let class_index = get_class_position(size).round().saturating_as::<usize>();
        let scale = self.get_scale(size);
        if class_index == 0 {
            push_sample(&mut self.small_latencies, latency);
        }
        if class_index == 0 || self.queueing_delay == 0.0 && !self.is_link_full {
            let moments = &mut self.size_classes[class_index];
            moments.weight += 1.0;
            moments.sum += latency;
            moments.square_sum += latency * latency;
        }
        if sample.class == Class::Commit && sample.priority == Priority::SmallCommit {
            push_sample(&mut self.commits, CommitSample { sent_at, completed_at, size, base: latency / scale });
        }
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
            self.summarize_commits(now);
        }
    }

    fn fit_distribution(&mut self) {
        let mut sorted = Vec::from(self.small_latencies.clone());
        sorted.sort_unstable_by(f64::total_cmp);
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

    /// An overloaded partition of the store answers a few commits very late.
    fn summarize_commits(&mut self, now: Instant) {
        let late_base = self.get_p99_base() + self.queueing_delay + LATE_RESPONSE_SECONDS;
        let is_recent = |commit: &&CommitSample| (now - commit.completed_at).as_secs_f64() < MAX_COMMIT_AGE_SECONDS;
        let commits = self.commits.iter().take(SAMPLE_COUNT / 2).take_while(is_recent);
        self.mean_commit_size =
            commits.clone().map(|commit| commit.size).sum::<f64>() / commits.clone().count().max(1) as f64;
        self.is_store_overloaded = commits.filter(|commit| commit.base > late_base).count() > 1;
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

    /// Returns the expected time by which a copy that is sent `now` lands before all of `sends`, given that none of
    /// those has landed. They are taken to be evenly spaced.
    pub fn compute_copy_gain(&self, sends: SendHistory, now: Instant) -> f64 {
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
