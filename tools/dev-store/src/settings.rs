//! The latency profile and rate limits, which can change at run time.

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::{Latency, LinkRate, is_zonal_bucket};

const MAX_PARTITION_COUNT: u32 = 65_536;

/// The default is the standard store.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Duration of each request: standard, lognormal, steady, s3, s3-correlated, zonal or zonal-slow; `20ms..200ms` or
    /// `50ms`, plus its bytes at 100 MB/s; or `0`
    #[arg(long = "profile", visible_alias = "latency", value_name = "PROFILE", default_value = "standard")]
    #[serde(alias = "profile")]
    pub latency: Latency,
    /// Profile of the zonal buckets, which are named NAME--ZONE--x-s3 [default: --profile]
    #[arg(long = "zonal-profile", value_name = "PROFILE")]
    #[serde(rename = "zonal_profile")]
    pub zonal_latency: Option<Latency>,
    /// Capacity of each client's link in each direction, such as 1Gbit [default: unlimited]
    #[arg(long, value_name = "RATE")]
    pub link_rate: Option<LinkRate>,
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
        Self { latency: Latency::STANDARD, write_rate: 3500, read_rate: 5500, ..Self::UNLIMITED }
    }
}

impl Settings {
    /// No latency and no rate limits.
    pub const UNLIMITED: Self = Self {
        latency: Latency::Zero,
        zonal_latency: None,
        link_rate: None,
        error_rate: 0.0,
        partition_count: 4,
        write_rate: 0,
        read_rate: 0,
    };

    /// Returns the flags of `wakedisk dev-store` that select these settings.
    pub fn format_flags(&self) -> Vec<String> {
        let mut flags = vec![
            format!("--latency={}", self.latency),
            format!("--error-rate={}", self.error_rate),
            format!("--partitions={}", self.partition_count),
            format!("--write-rate={}", self.write_rate),
            format!("--read-rate={}", self.read_rate),
        ];
        flags.extend(self.zonal_latency.map(|latency| format!("--zonal-profile={latency}")));
        flags.extend(self.link_rate.map(|rate| format!("--link-rate={rate}")));
        flags
    }

    pub(crate) fn get_latency(&self, bucket: &str) -> Latency {
        self.zonal_latency.filter(|_| is_zonal_bucket(bucket)).unwrap_or(self.latency)
    }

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
