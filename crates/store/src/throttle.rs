//! Estimates by what factor this host should slow down. See `journal/throttling.md`.

use std::time::Duration;

use tokio::time::Instant;

const MAX_FACTOR: f64 = 16.0;
/// A 503 raises the factor by this times the fraction of recent responses that were 503 too. A store at its limit
/// refuses requests in runs, so sporadic 503s count for little.
const INCREASE_GAIN: f64 = 0.25;
const MAX_INCREASE: f64 = 0.08;
/// The weight of one response in that fraction.
const RESPONSE_WEIGHT: f64 = 0.25;
const HALF_LIFE_SECONDS: f64 = 15.0;
/// An increase lasts only if accepted requests have earned the credit for it. A long run of 503s, as after a bulk delete,
/// says little about the store's limit, so the rest of its increase is a *surge*.
const CREDIT_PER_ACCEPTED_REQUEST: f64 = 0.01;
const MAX_CREDIT: f64 = 0.4;
const SURGE_HALF_LIFE_SECONDS: f64 = 0.7;
/// Once there has been no 503 for half as long as the episode lasted, within these bounds, recovery speeds up.
const MIN_RECOVERY_SECONDS: f64 = 2.0;
const MAX_RECOVERY_SECONDS: f64 = 30.0;
/// An episode consists of runs of 503s. The gap that ends it is longer than a throttled host takes to overrun the limit
/// again, or that host would recover too fast and oscillate.
const EPISODE_GAP: Duration = Duration::from_secs(60);
const MIN_RUN_FRACTION: f64 = 0.1;

/// 503s raise the factor, and only time lowers it. Every host recovers equally fast, and the busiest gets the most
/// 503s, so hosts that share a limit converge on equal request rates.
pub(crate) struct Throttle {
    factor: f64,
    /// The part of `factor` that decays quickly, at least 1.
    surge: f64,
    /// The increases that may still go to the lasting part of `factor`.
    increase_credit: f64,
    throttled_fraction: f64,
    updated_at: Instant,
    /// When the first and the last 503 of the latest episode arrived.
    episode: Option<(Instant, Instant)>,
}

impl Throttle {
    pub fn new() -> Self {
        Self {
            factor: 1.0,
            surge: 1.0,
            increase_credit: 0.0,
            throttled_fraction: 0.0,
            updated_at: Instant::now(),
            episode: None,
        }
    }

    /// Returns the halvings, beyond those of the half-life, between the episode's last 503 and `time`.
    fn count_extra_halvings(&self, time: Instant) -> f64 {
        let Some((first_at, last_at)) = self.episode else { return 0.0 };
        let recovery_seconds =
            ((last_at - first_at).as_secs_f64() / 2.0).clamp(MIN_RECOVERY_SECONDS, MAX_RECOVERY_SECONDS);
        ((time - last_at).as_secs_f64() / recovery_seconds).powi(3)
    }

    pub fn update_factor(&mut self) -> f64 {
        let now = Instant::now();
        let seconds = (now - self.updated_at).as_secs_f64();
        let halving_count =
            seconds / HALF_LIFE_SECONDS + self.count_extra_halvings(now) - self.count_extra_halvings(self.updated_at);
        let lasting_factor = (self.factor / self.surge / halving_count.exp2()).max(1.0);
        self.surge = (self.surge / (seconds / SURGE_HALF_LIFE_SECONDS).exp2()).max(1.0);
        (self.factor, self.updated_at) = (lasting_factor * self.surge, now);
        self.factor
    }

    pub fn record_response(&mut self, is_throttled: bool) {
        if is_throttled {
            let increase = (INCREASE_GAIN * self.throttled_fraction).min(MAX_INCREASE);
            let factor = self.update_factor();
            let lasting_increase = increase.min(self.increase_credit);
            self.increase_credit -= lasting_increase;
            self.factor = (factor * (1.0 + increase)).min(MAX_FACTOR);
            self.surge = (self.factor / (factor / self.surge * (1.0 + lasting_increase))).max(1.0);
        } else {
            self.increase_credit = (self.increase_credit + CREDIT_PER_ACCEPTED_REQUEST).min(MAX_CREDIT);
        }
        if is_throttled && self.throttled_fraction > MIN_RUN_FRACTION {
            let now = self.updated_at;
            let current_episode = self.episode.filter(|(_, last_at)| now - *last_at < EPISODE_GAP);
            self.episode = Some((current_episode.map_or(now, |(first_at, _)| first_at), now));
        }
        self.throttled_fraction += RESPONSE_WEIGHT * (f64::from(is_throttled) - self.throttled_fraction);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 100 responses per second, of which one in `period` is a 503, and returns the factor.
    async fn record_responses(throttle: &mut Throttle, seconds: u32, period: u32) -> f64 {
        for index in 1..=seconds * 100 {
            tokio::time::advance(Duration::from_millis(10)).await;
            throttle.record_response(index % period == 0);
        }
        throttle.update_factor()
    }

    #[tokio::test(start_paused = true)]
    async fn ignores_sporadic_throttling() {
        assert!(record_responses(&mut Throttle::new(), 60, 20).await < 1.01);
    }

    #[tokio::test(start_paused = true)]
    async fn recovers_sooner_after_a_short_episode() {
        for (episode_seconds, is_recovered) in [(2, true), (60, false)] {
            let mut throttle = Throttle::new();
            assert_eq!(record_responses(&mut throttle, episode_seconds, 2).await, MAX_FACTOR);
            assert_eq!(record_responses(&mut throttle, 4, u32::MAX).await == 1.0, is_recovered);
            assert_eq!(record_responses(&mut throttle, 40, u32::MAX).await, 1.0);
        }
    }
}
