//! What a PUT to one store takes when nothing is queued on the link. All times are in seconds.

use az::SaturatingAs;
use tokio::time::Instant;

use super::PutSample;

/// A PUT up to this size hardly waits for a full link: it is admitted at once, and fits into one round of fair sharing.
pub const SMALL_PUT_BYTES: u64 = 32 << 10;
/// The assumed transfer rate of one request. Size classes learn what a store takes beyond it.
pub const CONNECTION_BYTES_PER_SECOND: f64 = 100e6;
/// Class 0 ends at twice `SMALL_PUT_BYTES`, and each further class doubles that.
const SIZE_CLASS_COUNT: usize = 10;
/// The weight, in samples, of the next lower class in the estimate of a class.
const PRIOR_WEIGHT: f64 = 4.0;
/// An excess below this share of the latency can be the noise of the first samples.
const NOISE_FRACTION: f64 = 0.3;
/// An underestimate looks like a queue and costs copies for good, so a store whose latency grows with size gets a margin.
const EXCESS_MARGIN: f64 = 2.5;
/// No store is taken to add more than this multiple of its latency for size, plus a transfer at this rate of the bytes
/// beyond those of a commit object.
const MAX_EXCESS_RATIO: f64 = 2.0;
const COMMIT_BYTES: u64 = 2 << 20;
const MIN_BYTES_PER_SECOND: f64 = 20e6;
/// Applies to the weight of each class, for each PUT that completes while a window is full.
const DISCOUNT_FACTOR: f64 = 0.8;
const SMALL_SAMPLE_COUNT: f64 = 256.0;
/// The samples of a size class. The first are taken whether or not the link is idle.
const LONG_SAMPLE_COUNT: f64 = 64.0;
const SHORT_SAMPLE_COUNT: f64 = 8.0;
/// No sample counts as more than this multiple of the expected latency, so that a hanging request distorts nothing.
pub(super) const MAX_LATENCY_RATIO: f64 = 4.0;

/// The mean of the first samples, which then becomes exponentially weighted.
#[derive(Clone, Copy, Default)]
struct Mean {
    value: f64,
    weight: f64,
}

impl Mean {
    fn add_sample(&mut self, sample: f64, max_weight: f64) {
        self.weight = (self.weight + 1.0).min(max_weight);
        self.value += (sample - self.value) / self.weight;
    }
}

/// The latency of a size class beyond that of a small PUT and the assumed transfer time.
#[derive(Clone, Copy, Default)]
struct SizeClass {
    idle_excess: Mean,
    recent_excess: Mean,
}

#[derive(Default)]
pub struct IdleLatency {
    small: Mean,
    /// Covers the last second, and at least `SHORT_SAMPLE_COUNT` PUTs. Simultaneous ones complete in order of
    /// latency, so the last few alone would look like a slower store.
    recent_small: Mean,
    small_completed_at: Option<Instant>,
    classes: [SizeClass; SIZE_CLASS_COUNT],
}

fn get_class_index(byte_count: u64) -> usize {
    (byte_count / SMALL_PUT_BYTES).max(1).ilog2().saturating_as::<usize>().min(SIZE_CLASS_COUNT - 1)
}

impl IdleLatency {
    /// Returns `None` until a small PUT has been measured. A class with few samples has about the excess of the one below.
    pub(crate) fn estimate_latency(&self, byte_count: u64) -> Option<f64> {
        let class_count = if byte_count > SMALL_PUT_BYTES { get_class_index(byte_count) + 1 } else { 0 };
        let excess = self.classes[..class_count].iter().fold(0.0, |lower_excess, class| {
            let Mean { value, weight } = class.idle_excess;
            ((value * weight + lower_excess * PRIOR_WEIGHT) / (weight + PRIOR_WEIGHT)).max(lower_excess)
        });
        // With enough samples, even a small excess is no noise.
        let means = self.classes[..class_count].iter().map(|class| class.idle_excess);
        let min_excess = means.map(|mean| mean.value * mean.weight / LONG_SAMPLE_COUNT).fold(0.0, f64::max);
        let excess = (EXCESS_MARGIN * (excess - NOISE_FRACTION * self.small.value)).max(min_excess);
        let slow_transfer_time = byte_count.saturating_sub(COMMIT_BYTES) as f64 / MIN_BYTES_PER_SECOND;
        let excess = excess.min(MAX_EXCESS_RATIO * self.small.value + slow_transfer_time);
        (self.small.weight > 0.0).then(|| self.small.value + byte_count as f64 / CONNECTION_BYTES_PER_SECOND + excess)
    }

    /// Lowers the weight of what large PUTs have shown, which may have been a queue.
    pub(super) fn discount_samples(&mut self) {
        self.classes.iter_mut().for_each(|class| class.idle_excess.weight *= DISCOUNT_FACTOR);
    }

    pub(super) fn has_own_samples(&self, byte_count: u64) -> bool {
        self.classes[get_class_index(byte_count)].idle_excess.weight >= LONG_SAMPLE_COUNT
    }

    /// `is_link_idle` says that the delay of this PUT is the store's own.
    pub(super) fn record_put(&mut self, sample: &PutSample, is_link_idle: bool) {
        let (byte_count, latency, now) =
            (sample.byte_count, sample.latency.as_secs_f64(), sample.sent_at + sample.latency);
        let expected = self.estimate_latency(byte_count);
        let latency = expected.map_or(latency, |expected| latency.min(expected * MAX_LATENCY_RATIO));
        let store_time = (latency - byte_count as f64 / CONNECTION_BYTES_PER_SECOND).max(1e-4);
        if byte_count <= SMALL_PUT_BYTES {
            self.small.add_sample(store_time, SMALL_SAMPLE_COUNT);
            let elapsed = now.saturating_duration_since(self.small_completed_at.replace(now).unwrap_or(now));
            let recent_count = self.recent_small.weight * (-elapsed.as_secs_f64()).exp() + 1.0;
            self.recent_small.add_sample(store_time, recent_count.max(SHORT_SAMPLE_COUNT));
            // The store has changed, so the older samples are useless.
            if !(0.5..1.75).contains(&(self.recent_small.value / self.small.value)) {
                self.small = Mean { weight: 1.0, ..self.recent_small };
            }
            return;
        }
        let (class, excess) = (&mut self.classes[get_class_index(byte_count)], store_time - self.small.value);
        class.recent_excess.add_sample(excess, LONG_SAMPLE_COUNT);
        if is_link_idle {
            class.idle_excess.add_sample(excess, LONG_SAMPLE_COUNT);
        } else if class.idle_excess.weight > 0.0
            && class.recent_excess.value < (1.0 - NOISE_FRACTION) * class.idle_excess.value
        {
            class.idle_excess.add_sample(class.recent_excess.value, LONG_SAMPLE_COUNT);
        }
    }
}
