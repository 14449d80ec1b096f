//! Latency profiles.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

/// The longest latency or fault delay that a store accepts.
pub const MAX_DELAY: Duration = Duration::from_secs(3600);
const TRANSFER_BYTES_PER_SECOND: f64 = 100e6;
const ZONAL_TRANSFER_BYTES_PER_SECOND: f64 = 512.0 * 1024.0 * 1000.0;
const NORMAL_P99: f64 = 2.326_348;
/// Body size and median latency in milliseconds, fitted to Turso's published means for S3 Standard. The last segment,
/// 10 ms per MiB, is assumed, and extends to any size.
const S3_MEDIANS: [(f64, f64); 4] = [(4096.0, 27.0), (131_072.0, 45.0), (524_288.0, 72.0), (1_572_864.0, 82.0)];
const S3_SIGMA: f64 = 0.5;
const CORRELATION_WINDOW: Duration = Duration::from_millis(200);
/// Together with the tail, this gives a p99 of 10 ms for a mean of 6 ms.
const ZONAL_SIGMA: f64 = 0.222;
const ZONAL_TAIL_PROBABILITY: f64 = 0.002;
const CROSS_ZONE_MILLISECONDS: f64 = 1.5;
const PROFILES: [(&str, Latency); 8] = [
    ("standard", Latency::STANDARD),
    ("lognormal", Latency::LogNormal),
    ("log-normal", Latency::LogNormal),
    ("steady", Latency::STEADY),
    ("s3", Latency::S3),
    ("s3-correlated", Latency::S3Correlated),
    ("zonal", Latency::Zonal),
    ("zonal-slow", Latency::ZonalSlow),
];

/// The distribution of a request's duration. The default is the standard store.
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
    /// S3 Standard: a mean of 31, 53 and 83 ms at 4, 128 and 512 KiB.
    S3,
    /// `S3`, with correlation 0.5 between the log-latencies of a client's requests in one window of 200 ms.
    S3Correlated,
    /// S3 Express One Zone: mean 6 ms, p99 10 ms.
    Zonal,
    /// `Zonal`, scaled to a mean of 14 ms.
    ZonalSlow,
}

/// What a request's duration depends on.
#[derive(Debug, Clone, Copy, Default)]
pub struct RequestContext {
    /// Of the request, not of its response.
    pub body_size: usize,
    /// A random number that is constant for each client.
    pub client_seed: u64,
    /// Since any fixed origin.
    pub start_time: Duration,
    /// Only the zonal profiles charge for this.
    pub is_cross_zone: bool,
}

impl RequestContext {
    /// Returns the standard normal sample that all of the client's requests in this correlation window share.
    fn get_shared_normal(&self) -> f64 {
        let window_index = self.start_time.div_duration_f64(CORRELATION_WINDOW).floor();
        SmallRng::seed_from_u64(self.client_seed ^ window_index.to_bits()).sample(StandardNormal)
    }
}

impl Latency {
    pub const STANDARD: Self =
        Self::Uniform { minimum: Duration::from_millis(20), maximum: Duration::from_millis(200) };
    pub const STEADY: Self = Self::Uniform { minimum: Duration::from_millis(100), maximum: Duration::from_millis(120) };

    /// Draws the time until a response starts, once the request's body has spent `link_time` on the client's link.
    /// That time overlaps the profile's own transfer time.
    pub fn draw_remaining_time(self, request: &RequestContext, link_time: Duration, random: &mut impl Rng) -> Duration {
        self.draw_duration(request, random).saturating_sub(link_time.min(self.get_transfer_time(request.body_size)))
    }

    /// Draws the time from the start of a request to the start of its response, including the transfer of its body.
    fn draw_duration(self, request: &RequestContext, random: &mut impl Rng) -> Duration {
        let transfer_milliseconds = self.get_transfer_time(request.body_size).as_secs_f64() * 1e3;
        let mut draw_normal = || random.sample::<f64, _>(StandardNormal);
        let milliseconds = match self {
            Self::Zero => 0.0,
            Self::Uniform { minimum, maximum } => {
                random.random_range(minimum.as_secs_f64()..=maximum.as_secs_f64()) * 1e3 + transfer_milliseconds
            }
            Self::LogNormal => {
                let sigma = (180.0_f64 / 20.0).ln() / NORMAL_P99;
                20.0 + 20.0 * (sigma * draw_normal()).exp() + transfer_milliseconds
            }
            Self::S3 => compute_s3_milliseconds(request.body_size, draw_normal()),
            Self::S3Correlated => {
                let normal = (draw_normal() + request.get_shared_normal()) * std::f64::consts::FRAC_1_SQRT_2;
                compute_s3_milliseconds(request.body_size, normal)
            }
            Self::Zonal | Self::ZonalSlow => {
                let mean = if self == Self::Zonal { 6.0 } else { 14.0 };
                let base = mean * (ZONAL_SIGMA * (draw_normal() - ZONAL_SIGMA / 2.0)).exp();
                let tail =
                    if random.random_bool(ZONAL_TAIL_PROBABILITY) { random.random_range(10.0..50.0) } else { 0.0 };
                let cross_zone = if request.is_cross_zone { CROSS_ZONE_MILLISECONDS } else { 0.0 };
                base + tail + cross_zone + transfer_milliseconds
            }
        };
        Duration::from_secs_f64(milliseconds / 1e3)
    }

    /// Returns the time that one connection takes to transfer `byte_count` bytes.
    pub fn get_transfer_time(self, byte_count: usize) -> Duration {
        match self {
            Self::Zero => Duration::ZERO,
            Self::Zonal | Self::ZonalSlow => {
                Duration::from_secs_f64(byte_count as f64 / ZONAL_TRANSFER_BYTES_PER_SECOND)
            }
            _ => Duration::from_secs_f64(byte_count as f64 / TRANSFER_BYTES_PER_SECOND),
        }
    }
}

fn compute_s3_milliseconds(body_size: usize, normal: f64) -> f64 {
    let size = (body_size as f64).max(S3_MEDIANS[0].0);
    let end_index = S3_MEDIANS.partition_point(|point| point.0 <= size).min(S3_MEDIANS.len() - 1);
    let ((start_size, start_median), (end_size, end_median)) = (S3_MEDIANS[end_index - 1], S3_MEDIANS[end_index]);
    let median = start_median + (end_median - start_median) * (size - start_size) / (end_size - start_size);
    median * (S3_SIGMA * normal).exp()
}

impl Default for Latency {
    fn default() -> Self {
        Self::STANDARD
    }
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if let Some(&(_, latency)) = PROFILES.iter().find(|(name, _)| name.eq_ignore_ascii_case(text.trim())) {
            return Ok(latency);
        }
        let parse_bound = |bound: &str| {
            humantime::parse_duration(bound.trim()).map_err(|error| {
                let names = PROFILES.map(|(name, _)| name).join(", ");
                format!("latency {text:?} is not `0`, `50ms`, `20ms..200ms` or a profile ({names}): {error}")
            })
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
            Self::Uniform { minimum, maximum } => {
                write!(formatter, "{}..{}", humantime::format_duration(minimum), humantime::format_duration(maximum))
            }
            _ => {
                formatter.write_str(PROFILES.iter().find(|(_, latency)| latency == self).map_or("0", |(name, _)| name))
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_latency() {
        let ranges = [("0", Latency::Zero), ("0ms", Latency::Zero), ("20ms..200ms", Latency::STANDARD)];
        for (text, expected) in PROFILES.into_iter().chain(ranges) {
            assert_eq!(text.parse(), Ok(expected));
            assert_eq!(expected.to_string().parse(), Ok(expected));
        }
        for text in ["", "20", "200ms..20ms", "fast", "2h"] {
            assert!(text.parse::<Latency>().unwrap_err().contains(&format!("{text:?}")));
        }
    }

    #[test]
    fn samples_have_the_documented_minimum_mean_and_p99() {
        let mut random = SmallRng::seed_from_u64(1);
        for (profile, kibibytes, is_cross_zone, minimum, expected) in [
            ("standard", 0, false, 20.0, [110.0, 198.2]),
            ("standard", 1024, true, 30.0, [120.5, 208.7]),
            ("lognormal", 0, false, 20.0, [51.2, 200.0]),
            ("steady", 0, false, 100.0, [110.0, 119.8]),
            ("s3", 4, false, 0.0, [31.0, 86.0]),
            ("s3", 128, false, 0.0, [52.0, 144.0]),
            ("s3", 512, false, 0.0, [83.0, 233.0]),
            ("s3", 10_752, false, 0.0, [195.0, 550.0]),
            ("s3-correlated", 512, false, 0.0, [83.0, 233.0]),
            ("zonal", 0, false, 0.0, [6.0, 10.0]),
            ("zonal", 1024, true, 3.5, [9.5, 13.5]),
            ("zonal-slow", 0, false, 0.0, [14.0, 23.3]),
        ] {
            let latency: Latency = profile.parse().unwrap();
            let draw_milliseconds = |index| {
                let (body_size, start_time) = (kibibytes * 1024, Duration::from_secs(index));
                let request = RequestContext { body_size, client_seed: 7, start_time, is_cross_zone };
                latency.draw_duration(&request, &mut random).as_secs_f64() * 1e3
            };
            let mut samples: Vec<f64> = (0..200_000).map(draw_milliseconds).collect();
            samples.sort_by(f64::total_cmp);
            assert!(samples[0] >= minimum, "profile={profile}");
            for (actual, expected) in [samples.iter().sum::<f64>() / 200e3, samples[198_000]].into_iter().zip(expected)
            {
                assert!(
                    (actual / expected - 1.0).abs() < 0.04,
                    "profile={profile} actual={actual} expected={expected}"
                );
            }
        }
    }

    #[test]
    fn only_requests_of_one_client_in_one_window_are_correlated() {
        let mut random = SmallRng::seed_from_u64(1);
        for (latency, other_seed, offset_ms, expected) in [
            (Latency::S3Correlated, 7, 150, 0.5),
            (Latency::S3Correlated, 7, 250, 0.0),
            (Latency::S3Correlated, 8, 0, 0.0),
            (Latency::S3, 7, 0, 0.0),
        ] {
            let mut draw_normal = |client_seed, start_ms| {
                let request =
                    RequestContext { client_seed, start_time: Duration::from_millis(start_ms), ..Default::default() };
                (latency.draw_duration(&request, &mut random).as_secs_f64() / 0.027).ln() / S3_SIGMA
            };
            let products = (0..20_000)
                .map(|index| draw_normal(7, index * 1000 + 1) * draw_normal(other_seed, index * 1000 + 1 + offset_ms));
            let actual = products.sum::<f64>() / 20e3;
            assert!((actual - expected).abs() < 0.03, "latency={latency} actual={actual} expected={expected}");
        }
    }
}
