//! Chooses how many bytes all sockets together may have in flight, from the queue that those bytes cause.
//!
//! Once per round trip, the window moves by half of the difference between the target queue and the measured one. It
//! needs no estimate of the link's capacity, and late polls or a long path only make it larger.

use std::time::Duration;

use az::SaturatingAs;

use super::target::TargetDelay;
use crate::SaturatingDuration;

const MIN_SIZE: f64 = (128 << 10) as f64;
const INITIAL_SIZE: f64 = (512 << 10) as f64;
/// A shared queue delays every byte. If more than this fraction is on time, the late ones wait for their receivers.
const MAX_PROMPT_FRACTION: f64 = 0.25;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(5);

/// What happened between two polls.
pub(super) struct Period {
    pub duration: Duration,
    pub acknowledged_bytes: u64,
    /// Those of `acknowledged_bytes` that were never seen overdue.
    pub prompt_bytes: u64,
    /// Log servers have acknowledged these, which share the link but do not pass the gate.
    pub appended_bytes: u64,
    /// The bytes that count towards the window at the end of the period.
    pub used_bytes: u64,
    /// Those of `used_bytes` that an idle link would have acknowledged by then.
    pub overdue_bytes: u64,
    /// Whether an upload waited for the window.
    pub is_limited: bool,
}

#[derive(Default)]
struct Round {
    duration: Duration,
    acknowledged_bytes: f64,
    prompt_bytes: f64,
    appended_bytes: f64,
    used_byte_seconds: f64,
    overdue_byte_seconds: f64,
    is_limited: bool,
    /// Whether for a time no upload waited.
    has_gap: bool,
}

pub(super) struct UplinkWindow {
    size: f64,
    round: Round,
    target: TargetDelay,
    /// In the latest round that found a queue.
    delivery_rate: Option<f64>,
    /// The queueing delays of the latest rounds in seconds, newest first. One slow round is only a pause of the path.
    delays: [f64; 3],
    has_queue: bool,
}

impl UplinkWindow {
    pub fn new() -> Self {
        let (round, target) = (Round::default(), TargetDelay::new());
        Self { size: INITIAL_SIZE, round, target, delivery_rate: None, delays: [0.0; 3], has_queue: false }
    }

    pub fn get_size(&self) -> u64 {
        (self.size + self.target.get_probe_bytes()).saturating_as()
    }

    pub fn get_delivery_rate(&self) -> Option<f64> {
        self.delivery_rate
    }

    pub fn get_delay(&self) -> Duration {
        Duration::saturating_from_secs_f64(self.delays[0])
    }

    /// Returns false while only the window, and not the link, holds uploads back.
    pub fn has_queue(&self) -> bool {
        self.has_queue
    }

    pub fn record_period(&mut self, period: &Period) {
        self.round.has_gap |= !period.is_limited;
        if !period.is_limited && (period.overdue_bytes as f64) < MIN_SIZE {
            return;
        }
        let (round, seconds) = (&mut self.round, period.duration.as_secs_f64());
        round.duration += period.duration;
        round.acknowledged_bytes += period.acknowledged_bytes as f64;
        round.prompt_bytes += period.prompt_bytes as f64;
        round.appended_bytes += period.appended_bytes as f64;
        round.used_byte_seconds += period.used_bytes as f64 * seconds;
        round.overdue_byte_seconds += period.overdue_bytes as f64 * seconds;
        round.is_limited |= period.is_limited;
        if round.duration >= MIN_ROUND_DURATION
            && round.acknowledged_bytes * round.duration.as_secs_f64() > round.used_byte_seconds
        {
            self.finish_round();
        }
    }

    fn finish_round(&mut self) {
        let round = std::mem::take(&mut self.round);
        let seconds = round.duration.as_secs_f64();
        let (rate, used_bytes) = (round.acknowledged_bytes / seconds, round.used_byte_seconds / seconds);
        let has_shared_queue = round.prompt_bytes < MAX_PROMPT_FRACTION * round.acknowledged_bytes;
        // Little's law.
        let delay = if has_shared_queue { round.overdue_byte_seconds / round.acknowledged_bytes } else { 0.0 };
        self.delays = [delay, self.delays[0], self.delays[1]];
        let standing_delay = self.delays.into_iter().fold(f64::INFINITY, f64::min);
        let target_delay = self.target.get_seconds();
        // One round without a queue does not end it: the window has just alternated to its smaller size.
        self.has_queue = if self.has_queue { delay.max(self.delays[1]) } else { standing_delay } >= target_delay / 4.0;

        if !round.has_gap {
            // What a larger window takes from the appends is no gain.
            self.target.record_round(
                round.acknowledged_bytes + round.appended_bytes,
                round.overdue_byte_seconds,
                seconds,
            );
        }
        if standing_delay > target_delay {
            self.size = (self.size.min(2.0 * used_bytes) - rate * (standing_delay - target_delay) / 2.0).max(MIN_SIZE);
        } else if round.is_limited && delay < target_delay / 4.0 {
            self.size *= if self.delivery_rate.is_none() { 2.0 } else { 1.25 };
        } else if round.is_limited {
            self.size += rate * (target_delay - delay).max(0.0) / 2.0;
        }
        if self.has_queue {
            self.delivery_rate = Some(self.delivery_rate.map_or(rate, |previous| previous + (rate - previous) / 4.0));
        }
    }
}
