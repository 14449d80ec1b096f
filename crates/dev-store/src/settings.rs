//! The latency profile and rate limits, which can change at run time.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};

/// The longest latency or fault delay that the store accepts.
pub(crate) const MAX_DELAY: Duration = Duration::from_secs(3600);
const MAX_PARTITION_COUNT: u32 = 65_536;
const TRANSFER_NANOSECONDS_PER_BYTE: u64 = 10;

/// The distribution of a request's duration, excluding its transfer time at 100 MB/s.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Latency {
    /// No latency and no transfer time.
    Zero,
    Uniform {
        minimum: Duration,
        maximum: Duration,
    },
    /// Floor 20 ms, median 40 ms, p99 200 ms.
    LogNormal,
}

impl Latency {
    pub const STANDARD: Self =
        Self::Uniform { minimum: Duration::from_millis(20), maximum: Duration::from_millis(200) };

    pub(crate) fn draw_sample(self) -> Duration {
        match self {
            Self::Zero => Duration::ZERO,
            Self::Uniform { minimum, maximum } => rand::random_range(minimum..=maximum),
            Self::LogNormal => {
                const NORMAL_P99: f64 = 2.326_348;
                let sigma = (180.0_f64 / 20.0).ln() / NORMAL_P99;
                let normal: f64 = rand::rng().sample(rand_distr::StandardNormal);
                Duration::from_secs_f64(0.020 + 0.020 * (sigma * normal).exp())
            }
        }
    }

    pub(crate) fn get_transfer_time(self, byte_count: usize) -> Duration {
        match self {
            Self::Zero => Duration::ZERO,
            _ => Duration::from_nanos(byte_count as u64 * TRANSFER_NANOSECONDS_PER_BYTE),
        }
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if matches!(text.to_ascii_lowercase().as_str(), "lognormal" | "log-normal") {
            return Ok(Self::LogNormal);
        }
        let parse_bound = |bound: &str| {
            humantime::parse_duration(bound.trim())
                .map_err(|error| format!("latency {text:?} is not `0`, `50ms`, `20ms..200ms` or `lognormal`: {error}"))
        };
        let (minimum, maximum) = text.split_once("..").unwrap_or((text, text));
        let (minimum, maximum) = (parse_bound(minimum)?, parse_bound(maximum)?);
        if minimum > maximum || maximum > MAX_DELAY {
            return Err(format!("latency {text:?} must satisfy minimum <= maximum <= 1h"));
        }
        Ok(if maximum.is_zero() { Self::Zero } else { Self::Uniform { minimum, maximum } })
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Zero => formatter.write_str("0"),
            Self::Uniform { minimum, maximum } => {
                write!(formatter, "{}..{}", humantime::format_duration(minimum), humantime::format_duration(maximum))
            }
            Self::LogNormal => formatter.write_str("lognormal"),
        }
    }
}

impl From<Latency> for String {
    fn from(latency: Latency) -> Self {
        latency.to_string()
    }
}

impl TryFrom<String> for Latency {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// The default is the standard store.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Duration of each request, plus its bytes at 100 MB/s: `20ms..200ms`, `50ms`, `lognormal`, or `0` for neither
    #[arg(long, default_value_t = Settings::default().latency)]
    pub latency: Latency,
    /// Fraction of requests that fail: equally often with 503, with 500, and with 500 after taking effect
    #[arg(long, value_name = "FRACTION", default_value_t = Settings::default().error_rate)]
    pub error_rate: f64,
    /// Number of partitions; a key's partition is the hash of the key up to its last '/'
    #[arg(long = "partitions", value_name = "COUNT", default_value_t = Settings::default().partition_count)]
    pub partition_count: u32,
    /// Writes per second and partition before 503 SlowDown, counting each deleted key; 0 is unlimited
    #[arg(long, value_name = "RATE", default_value_t = Settings::default().write_rate)]
    pub write_rate: u32,
    /// Reads per second and partition before 503 SlowDown; 0 is unlimited
    #[arg(long, value_name = "RATE", default_value_t = Settings::default().read_rate)]
    pub read_rate: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self { latency: Latency::STANDARD, error_rate: 0.0, partition_count: 4, write_rate: 3500, read_rate: 5500 }
    }
}

impl Settings {
    /// No latency and no rate limits.
    pub const UNLIMITED: Self =
        Self { latency: Latency::Zero, error_rate: 0.0, partition_count: 4, write_rate: 0, read_rate: 0 };

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        validate_fraction(self.error_rate).context("invalid error rate")?;
        ensure!(
            (1..=MAX_PARTITION_COUNT).contains(&self.partition_count),
            "partition count {} is not between 1 and {MAX_PARTITION_COUNT}",
            self.partition_count
        );
        Ok(())
    }
}

pub(crate) fn validate_fraction(value: f64) -> anyhow::Result<()> {
    ensure!((0.0..=1.0).contains(&value), "{value} is not between 0 and 1");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_latency() {
        for (text, expected) in [
            ("0", Latency::Zero),
            ("0ms", Latency::Zero),
            ("20ms..200ms", Latency::STANDARD),
            ("lognormal", Latency::LogNormal),
        ] {
            assert_eq!(text.parse(), Ok(expected));
            assert_eq!(expected.to_string().parse(), Ok(expected));
        }
        for text in ["", "20", "200ms..20ms", "fast", "2h"] {
            assert!(text.parse::<Latency>().unwrap_err().contains(&format!("{text:?}")));
        }
    }

    #[test]
    fn samples_have_the_documented_percentiles() {
        for (latency, expected) in [(Latency::STANDARD, [110.0, 198.2]), (Latency::LogNormal, [40.0, 200.0])] {
            let mut samples: Vec<Duration> = (0..400_000).map(|_| latency.draw_sample()).collect();
            samples.sort();
            assert!(samples[0] >= Duration::from_millis(20));
            for (index, expected) in [200_000, 396_000].into_iter().zip(expected) {
                let actual = samples[index].as_secs_f64() * 1000.0;
                assert!((actual / expected - 1.0).abs() < 0.04, "latency={latency} index={index} actual={actual}");
            }
        }
    }
}
