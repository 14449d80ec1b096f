//! The parsers and formatters of values that several settings share.

use std::ops::RangeInclusive;
use std::time::Duration;

use clap::builder::RangedU64ValueParser;
use wakedisk_api::{format_size, parse_size};

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_in_range = (Duration::from_millis(1)..=Duration::from_secs(24 * 3600)).contains(&duration);
    if is_in_range { Ok(duration) } else { Err("expected a duration from 1ms to 24h".into()) }
}

/// No timer runs for a retention, so it can be zero or long.
pub fn parse_retention(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_in_range = duration <= Duration::from_secs(3650 * 24 * 3600);
    if is_in_range { Ok(duration) } else { Err("expected a duration from 0s to 3650days".into()) }
}

/// Unlike `format_size` this never rounds, so a default parses back to the same value.
pub fn format_exact_size(size: u64) -> String {
    let exponent = size.max(1).trailing_zeros().min(40) as usize / 10;
    format!("{}{}", size >> (10 * exponent), ["", "K", "M", "G", "T"][exponent])
}

pub fn parse_size_in(range: RangeInclusive<u64>) -> impl Fn(&str) -> Result<u64, String> + Clone {
    move |text| {
        let describe_range = || format!("expected {} to {}", format_size(*range.start()), format_size(*range.end()));
        Some(parse_size(text)?).filter(|size| range.contains(size)).ok_or_else(describe_range)
    }
}

pub fn parse_count_in(range: RangeInclusive<u64>) -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(range)
}
