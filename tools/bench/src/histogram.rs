//! Latency histograms that can be saved and merged without losing percentiles.

use std::time::Duration;

use az::SaturatingAs;
use base64::prelude::{BASE64_STANDARD, Engine};
use hdrhistogram::Histogram;
use hdrhistogram::serialization::{Deserializer, Serializer, V2DeflateSerializer};
use serde::{Deserialize, Serialize};

/// Durations, to three significant digits.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct LatencyHistogram {
    nanoseconds: Histogram<u64>,
}

/// The statistics of a [`LatencyHistogram`], in milliseconds.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub mean: f64,
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self { nanoseconds: Histogram::new(3).expect("3 significant digits are within the supported range") }
    }
}

impl LatencyHistogram {
    pub fn record(&mut self, latency: Duration) {
        self.nanoseconds
            .record(latency.as_nanos().saturating_as::<u64>())
            .expect("the histogram resizes automatically");
    }

    pub fn merge(&mut self, other: &Self) {
        self.nanoseconds.auto(true);
        self.nanoseconds.add(&other.nanoseconds).expect("the histogram resizes automatically");
    }

    pub fn count(&self) -> u64 {
        self.nanoseconds.len()
    }

    pub fn summarize(&self) -> LatencySummary {
        let get_quantile = |quantile| self.nanoseconds.value_at_quantile(quantile) as f64 / 1e6;
        LatencySummary {
            count: self.count(),
            mean: self.nanoseconds.mean() / 1e6,
            p50: get_quantile(0.5),
            p90: get_quantile(0.9),
            p99: get_quantile(0.99),
            p999: get_quantile(0.999),
            max: self.nanoseconds.max() as f64 / 1e6,
        }
    }
}

impl FromIterator<Duration> for LatencyHistogram {
    fn from_iter<I: IntoIterator<Item = Duration>>(latencies: I) -> Self {
        let mut histogram = Self::default();
        latencies.into_iter().for_each(|latency| histogram.record(latency));
        histogram
    }
}

/// HdrHistogram's standard compressed encoding, in base64.
impl From<LatencyHistogram> for String {
    fn from(histogram: LatencyHistogram) -> Self {
        let mut encoded = Vec::new();
        V2DeflateSerializer::new().serialize(&histogram.nanoseconds, &mut encoded).expect("writing to a Vec succeeds");
        BASE64_STANDARD.encode(encoded)
    }
}

impl TryFrom<String> for LatencyHistogram {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        let encoded = BASE64_STANDARD.decode(text)?;
        Ok(Self { nanoseconds: Deserializer::new().deserialize(&mut encoded.as_slice())? })
    }
}
