//! Estimates by what factor this host should slow down. See `journal/throttling.md`.

use std::time::Duration;

use tokio::time::Instant;

const MAX_FACTOR: f64 = 10.0;
/// A 503 raises the factor by this times the squared fraction of recent responses that were 503 too. A store at its
/// limit refuses requests in runs, so sporadic 503s count for little.
const INCREASE_GAIN: f64 = 0.75;
const MAX_INCREASE: f64 = 0.08;
/// The weight of one response in that fraction.
const RESPONSE_WEIGHT: f64 = 0.25;
/// A store's burst allowance hides an excess for seconds, so a factor that decays faster overshoots the limit further.
const HALF_LIFE_SECONDS: f64 = 30.0;
/// An increase goes to `lasting_factor` only if requests accepted outside a run of 503s, or by a congested store, have
/// earned the credit for it. A long run of 503s, as after a bulk delete, does not indicate the store's limit, so the
/// remainder goes to `transient_factor`.
const CREDIT_PER_ACCEPTED_REQUEST: f64 = 0.01;
const MAX_CREDIT: f64 = 0.4;
const TRANSIENT_HALF_LIFE_SECONDS: f64 = 0.7;
/// Once there has been no 503 for half the length of `overload_period`, within these bounds, recovery speeds up.
const MIN_RECOVERY_SECONDS: f64 = 2.0;
/// A host at a lasting limit meets it about every 30 s. A recovery that speeds up within that time exceeds the limit further.
const MAX_RECOVERY_SECONDS: f64 = 60.0;
/// The time without a run of 503s that ends `overload_period`. It exceeds the time that a throttled host takes to reach
/// the limit again, or that host would recover too fast and oscillate.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RUN_FRACTION: f64 = 0.1;
/// Above this fraction of 503s among about the last `1 / SUSTAINED_RESPONSE_WEIGHT` responses, retries are most of the load.
const MIN_CONGESTED_FRACTION: f64 = 0.65;
const SUSTAINED_RESPONSE_WEIGHT: f64 = 0.02;

/// 503s raise the factor, and only time lowers it. Every host recovers equally fast, and the busiest gets the most
/// 503s, so hosts that share a limit converge on equal request rates.
pub(crate) struct Throttle {
    /// The factor is `lasting_factor * transient_factor`. Both are at least 1.
    lasting_factor: f64,
    transient_factor: f64,
    /// The sum of the increases that may still go to `lasting_factor`.
    increase_credit: f64,
    throttled_fraction: f64,
    sustained_throttled_fraction: f64,
    updated_at: Instant,
    /// When the first and the last 503 of the latest overload arrived.
    overload_period: Option<(Instant, Instant)>,
}

impl Throttle {
    pub fn new() -> Self {
        Self {
            lasting_factor: 1.0,
            transient_factor: 1.0,
            increase_credit: 0.0,
            throttled_fraction: 0.0,
            sustained_throttled_fraction: 0.0,
            updated_at: Instant::now(),
            overload_period: None,
        }
    }

    /// Returns the halvings, beyond those of the half-life, between the end of `overload_period` and `time`.
    fn count_extra_halvings(&self, time: Instant) -> f64 {
        let Some((first_at, last_at)) = self.overload_period else { return 0.0 };
        let recovery_seconds =
            ((last_at - first_at).as_secs_f64() / 2.0).clamp(MIN_RECOVERY_SECONDS, MAX_RECOVERY_SECONDS);
        ((time - last_at).as_secs_f64() / recovery_seconds).powi(3)
    }

    pub fn update_factor(&mut self) -> f64 {
        let now = Instant::now();
        let seconds = (now - self.updated_at).as_secs_f64();
        let halving_count =
            seconds / HALF_LIFE_SECONDS + self.count_extra_halvings(now) - self.count_extra_halvings(self.updated_at);
        self.lasting_factor = (self.lasting_factor / halving_count.exp2()).max(1.0);
        self.transient_factor = (self.transient_factor / (seconds / TRANSIENT_HALF_LIFE_SECONDS).exp2()).max(1.0);
        self.updated_at = now;
        self.lasting_factor * self.transient_factor
    }

    /// Returns the factor for commits, which a transient overload slows less than the writes that no guest waits for.
    /// A congested store earns credit slowly, so there the whole factor applies, or the host would stay above the limit.
    pub fn update_commit_factor(&mut self) -> f64 {
        self.update_factor();
        self.lasting_factor * if self.is_congested() { self.transient_factor } else { self.transient_factor.sqrt() }
    }

    fn is_congested(&self) -> bool {
        self.sustained_throttled_fraction > MIN_CONGESTED_FRACTION
    }

    /// Returns whether the latest responses are part of a run of 503s.
    pub fn is_in_run(&self) -> bool {
        self.throttled_fraction > MIN_RUN_FRACTION
    }

    pub fn record_response(&mut self, is_throttled: bool) {
        if is_throttled {
            let increase = (INCREASE_GAIN * self.throttled_fraction.powi(2)).min(MAX_INCREASE);
            let factor = (self.update_factor() * (1.0 + increase)).min(MAX_FACTOR);
            let lasting_increase = increase.min(self.increase_credit);
            self.increase_credit -= lasting_increase;
            self.lasting_factor = (self.lasting_factor * (1.0 + lasting_increase)).min(factor);
            self.transient_factor = factor / self.lasting_factor;
        } else if self.throttled_fraction < MIN_RUN_FRACTION || self.is_congested() {
            // Without credit from congestion, commits return to the rate that caused it, and the run never ends.
            self.increase_credit = (self.increase_credit + CREDIT_PER_ACCEPTED_REQUEST).min(MAX_CREDIT);
        }
        if is_throttled && self.is_in_run() {
            let now = self.updated_at;
            let current_period = self.overload_period.filter(|(_, last_at)| now - *last_at < OVERLOAD_TIMEOUT);
            self.overload_period = Some((current_period.map_or(now, |(first_at, _)| first_at), now));
        }
        self.sustained_throttled_fraction +=
            SUSTAINED_RESPONSE_WEIGHT * (f64::from(is_throttled) - self.sustained_throttled_fraction);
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
    async fn keeps_commits_slow_after_congestion_unless_every_request_was_refused() {
        for (accepts_requests, expected_factors) in [(true, 8.0..MAX_FACTOR), (false, 1.0..5.0)] {
            let mut throttle = Throttle::new();
            for index in 0..2000 {
                tokio::time::advance(Duration::from_millis(10)).await;
                throttle.record_response(!(accepts_requests && index % 4 == 0));
            }
            assert!(throttle.is_congested());
            // The run of 503s continues below `MIN_CONGESTED_FRACTION`.
            record_responses(&mut throttle, 2, 2).await;
            assert!(throttle.is_in_run() && !throttle.is_congested());
            let factor = throttle.update_commit_factor();
            assert!(expected_factors.contains(&factor), "accepts_requests={accepts_requests} factor={factor}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn recovery_from_a_lasting_limit_speeds_up_only_after_the_usual_interval_between_runs() {
        let mut throttle = Throttle::new();
        for _ in 0..70 {
            record_responses(&mut throttle, 1, u32::MAX).await;
            record_responses(&mut throttle, 1, 2).await;
        }
        let first_factor = record_responses(&mut throttle, 4, u32::MAX).await;
        let factor = record_responses(&mut throttle, 24, u32::MAX).await;
        assert!(first_factor > 8.0 && factor > first_factor / 2.0, "first_factor={first_factor} factor={factor}");
        assert_eq!(record_responses(&mut throttle, 40, u32::MAX).await, 1.0);
    }

    #[tokio::test(start_paused = true)]
    async fn recovers_within_seconds_unless_slowing_down_has_helped() {
        // A real limit refuses requests in runs, between which it accepts them.
        for (overload_seconds, is_intermittent, is_recovered) in
            [(2, false, true), (60, false, true), (60, true, false)]
        {
            let mut throttle = Throttle::new();
            for _ in 0..overload_seconds / 2 {
                record_responses(&mut throttle, 1, if is_intermittent { u32::MAX } else { 2 }).await;
                assert!((record_responses(&mut throttle, 1, 2).await - MAX_FACTOR).abs() < 1e-9);
            }
            assert_eq!(record_responses(&mut throttle, 4, u32::MAX).await == 1.0, is_recovered);
            assert_eq!(record_responses(&mut throttle, 40, u32::MAX).await, 1.0);
        }
    }
}
