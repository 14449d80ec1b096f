//! Decides when a restore point expires.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

/// Keeps the state that a disk had at each multiple of `spacing` within the last `age`. Both are in seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct KeepRule {
    age: u64,
    spacing: Option<u64>,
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

const MAX_AGE: u64 = 100 * 366 * 24 * 3600;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Retention {
    pub rules: Vec<KeepRule>,
    /// How long the backup of a disk outlasts its deletion at the source.
    pub keep_deleted: Duration,
}

impl Retention {
    /// Returns the expiry of a restore point that was the newest during the seconds of `period`. Ages count from the
    /// end of `period`, so the point of a disk that has slept for a year outlasts its next write.
    pub(crate) fn compute_expiry(&self, period: Range<u64>) -> u64 {
        let apply_rule = |KeepRule { age, spacing }: &KeepRule| {
            let last_multiple = period.end - period.end % spacing.unwrap_or(1);
            (last_multiple >= period.start).then_some(last_multiple + age)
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
    fn rejects_invalid_rules() {
        for text in ["", "7", "0s", "1d/0s", "1h/1d", "1d/1h/1m", "101years"] {
            assert!(text.parse::<KeepRule>().is_err(), "{text:?}");
        }
    }
}
