//! Decides when a restore point expires.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use humantime::format_duration;
use serde::{Deserialize, Serialize};

/// Keeps the state that a disk had at each multiple of `spacing` within the last `age`. Both are in seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeepRule {
    age: u64,
    spacing: Option<u64>,
}

impl KeepRule {
    /// Returns whether this rule keeps every state that `other` does.
    fn covers_rule(&self, other: &Self) -> bool {
        self.age >= other.age && other.spacing.unwrap_or(1).is_multiple_of(self.spacing.unwrap_or(1))
    }
}

impl fmt::Display for KeepRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // `humantime` would write 365 days as months, days, hours, minutes and seconds.
        let format_seconds = |seconds: u64| match seconds.is_multiple_of(DAY_SECONDS) {
            true => format!("{}d", seconds / DAY_SECONDS),
            false => format_duration(Duration::from_secs(seconds)).to_string().replace(' ', ""),
        };
        let spacing = self.spacing.map(|spacing| format!("/{}", format_seconds(spacing)));
        write!(formatter, "{}{}", format_seconds(self.age), spacing.unwrap_or_default())
    }
}

impl FromStr for KeepRule {
    type Err = String;

    /// Parses `AGE` or `AGE/SPACING`.
    fn from_str(text: &str) -> Result<Self, String> {
        let parse_seconds = |part: &str| {
            let seconds = humantime::parse_duration(part.trim()).map(|duration| duration.as_secs());
            seconds.map_err(|error| format!("{error}; expected AGE or AGE/SPACING, such as 30d/1d"))
        };
        let (age, spacing) = text.split_once('/').map_or((text, None), |(age, spacing)| (age, Some(spacing)));
        let (age, spacing) = (parse_seconds(age)?, spacing.map(parse_seconds).transpose()?);
        if !(1..=age).contains(&spacing.unwrap_or(1)) || age > MAX_AGE {
            return Err("expected an AGE from 1s to 100years, and a SPACING from 1s to AGE".to_owned());
        }
        Ok(Self { age, spacing })
    }
}

const DAY_SECONDS: u64 = 24 * 3600;
const MAX_AGE: u64 = 100 * 366 * DAY_SECONDS;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub rules: Vec<KeepRule>,
    /// How long the backup of a disk outlasts its deletion at the source.
    pub keep_deleted: Duration,
}

impl fmt::Display for Retention {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rules = Vec::from_iter(self.rules.iter().map(KeepRule::to_string)).join(",");
        let keep_deleted = KeepRule { age: self.keep_deleted.as_secs(), spacing: None };
        write!(formatter, "backup-keep={rules} backup-keep-deleted={keep_deleted}")
    }
}

impl Retention {
    /// Applies while the stored retention is unknown.
    pub(crate) fn create_maximum() -> Self {
        Self { rules: vec![KeepRule { age: MAX_AGE, spacing: None }], keep_deleted: Duration::from_secs(MAX_AGE) }
    }

    /// Returns the retention that keeps whatever `self` or `other` does. It equals `self` if that keeps no less.
    pub(crate) fn merge_with(&self, other: &Self) -> Self {
        let is_needed = |rule: &&KeepRule| !self.rules.iter().any(|own| own.covers_rule(rule));
        let rules = self.rules.iter().chain(other.rules.iter().filter(is_needed)).copied().collect();
        Self { rules, keep_deleted: self.keep_deleted.max(other.keep_deleted) }
    }

    /// Returns whether `self` keeps whatever `other` does.
    pub(crate) fn covers_retention(&self, other: &Self) -> bool {
        self.merge_with(other) == *self
    }

    /// Returns the expiry of a restore point that was the newest during the seconds of `period`. Ages count from the
    /// end of `period`, so the point of a disk that has slept for a year outlasts its next write.
    pub(crate) fn compute_expiry(&self, period: Range<u64>) -> u64 {
        let apply_rule = |KeepRule { age, spacing }: &KeepRule| {
            let last_multiple = period.end - period.end % spacing.unwrap_or(1);
            // A clock was wrong if `period` is reversed, so it may have had any multiple.
            (last_multiple >= period.start || period.end < period.start).then_some(last_multiple + age)
        };
        self.rules.iter().filter_map(apply_rule).max().unwrap_or(period.end)
    }

    /// Returns how many restore points a disk has if it changes in every `interval`.
    pub fn estimate_point_count(&self, interval: Duration) -> u64 {
        let interval = interval.as_secs().max(1);
        self.rules.iter().map(|rule| rule.age / rule.spacing.unwrap_or(1).max(interval)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3600;

    fn parse_rules(text: &str) -> Retention {
        Retention { rules: text.split(',').map(|rule| rule.parse().unwrap()).collect(), keep_deleted: Duration::ZERO }
    }

    #[test]
    fn keeps_the_state_at_each_multiple_of_the_spacing() {
        let retention = parse_rules("1h,2d/1h,30d/1d");
        assert_eq!(retention.compute_expiry(HOUR + 10..HOUR + 310), 2 * HOUR + 310);
        assert_eq!(retention.compute_expiry(HOUR - 10..HOUR + 290), 49 * HOUR);
        assert_eq!(retention.compute_expiry(24 * HOUR - 10..24 * HOUR + 290), 31 * 24 * HOUR);
        assert_eq!(parse_rules("2d/1h").compute_expiry(10..310), 310);
    }

    #[test]
    fn counts_the_age_from_the_end_of_the_period() {
        assert_eq!(parse_rules("1h").compute_expiry(0..1000 * HOUR), 1001 * HOUR);
    }

    #[test]
    fn merges_two_retentions_into_one_that_covers_both() {
        let (first, second) = (parse_rules("2h,30d/1d"), parse_rules("1h,2d/1h,7d/2d"));
        let merged = first.merge_with(&second);
        assert_eq!(merged.to_string(), "backup-keep=2h,30d/1d,2d/1h backup-keep-deleted=0d");
        assert!(
            merged.covers_retention(&first) && merged.covers_retention(&second) && !first.covers_retention(&second)
        );
    }

    #[test]
    fn rejects_invalid_rules() {
        for text in ["", "7", "0s", "1d/0s", "1h/1d", "1d/1h/1m", "101years"] {
            assert!(text.parse::<KeepRule>().is_err(), "{text:?}");
        }
    }
}
