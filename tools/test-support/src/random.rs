//! A seeded generator that tasks can share.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub struct Random(Mutex<SmallRng>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(SmallRng::seed_from_u64(seed)))
    }

    pub fn draw_u64(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn draw_with<T>(&self, draw: impl FnOnce(&mut SmallRng) -> T) -> T {
        draw(&mut self.0.lock())
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// Draws from a log-uniform distribution, in which every order of magnitude is equally likely.
    pub fn draw_log_uniform(&self, range: Range<u64>) -> u64 {
        let maximum = range.start.saturating_add(1).max(range.end) - 1;
        let width = self.draw((range.start.max(1).ilog2())..=maximum.max(1).ilog2());
        self.draw((1 << width).clamp(range.start, maximum)..=((2 << width) - 1).clamp(range.start, maximum))
    }

    pub fn draw_duration(&self, milliseconds: Range<u64>) -> Duration {
        Duration::from_millis(self.draw_log_uniform(milliseconds))
    }

    pub fn choose<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw(0..items.len())].clone()
    }

    /// At least one weight must be positive.
    pub fn choose_weighted<T: Copy>(&self, items: &[(T, u32)]) -> T {
        let mut remaining = self.draw(0..items.iter().map(|item| item.1).sum::<u32>());
        for &(item, weight) in items {
            match remaining.checked_sub(weight) {
                Some(rest) => remaining = rest,
                None => return item,
            }
        }
        unreachable!("the drawn value is below the sum of the weights")
    }
}
