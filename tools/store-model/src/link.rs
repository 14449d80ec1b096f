//! A client's network link.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Concurrent transfers are served round-robin in segments of this size, which approximates TCP's fair sharing.
const SEGMENT_SIZE: usize = 64 << 10;
const UNITS: [(&str, f64); 3] = [("g", 1e9), ("m", 1e6), ("k", 1e3)];

/// The capacity of each direction of a link, in bits of payload per second.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct LinkRate(f64);

impl FromStr for LinkRate {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let lowercase = text.trim().to_ascii_lowercase();
        let quantity = ["bit/s", "bit", "bps"].into_iter().find_map(|suffix| lowercase.strip_suffix(suffix));
        let parse_with_unit =
            |(prefix, factor)| Some(quantity?.strip_suffix(prefix)?.trim().parse::<f64>().ok()? * factor);
        let rate = UNITS.into_iter().find_map::<f64, _>(parse_with_unit).filter(|rate| (1e3..=1e13).contains(rate));
        rate.map(Self)
            .ok_or_else(|| format!("link rate {text:?} is not from 1kbit to 10000Gbit, such as 1Gbit or 500Mbit/s"))
    }
}

impl fmt::Display for LinkRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}Mbit/s", self.0 / 1e6)
    }
}

impl From<LinkRate> for String {
    fn from(rate: LinkRate) -> Self {
        rate.to_string()
    }
}

impl TryFrom<String> for LinkRate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

/// One direction of a link.
#[derive(Debug, Default)]
pub struct Link {
    busy_until: Mutex<Option<Instant>>,
}

impl Link {
    /// Transfers `byte_count` bytes from `start_time` on, and returns at the returned time, when the last has passed.
    /// A cancelled transfer uses no capacity beyond its current segment. A late timer wastes no capacity.
    pub async fn transfer_bytes<F: Future<Output = ()>>(
        &self,
        rate: LinkRate,
        byte_count: usize,
        start_time: Instant,
        sleep_until: impl Fn(Instant) -> F,
    ) -> Instant {
        let mut end_time = start_time;
        for offset in (0..byte_count).step_by(SEGMENT_SIZE) {
            let segment_time = Duration::from_secs_f64(SEGMENT_SIZE.min(byte_count - offset) as f64 * 8.0 / rate.0);
            {
                let mut busy_until = self.busy_until.lock();
                end_time = busy_until.map_or(end_time, |time| time.max(end_time)) + segment_time;
                *busy_until = Some(end_time);
            }
            sleep_until(end_time).await;
        }
        end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_rates() {
        for text in ["1Gbit", "1 gbit/s", "1000Mbps", "1000000kbit", &LinkRate(1e9).to_string()] {
            assert_eq!(text.parse(), Ok(LinkRate(1e9)));
        }
        for text in ["", "0Gbit", "1G", "125MB/s", "NaNGbit", "-1Gbit"] {
            assert!(text.parse::<LinkRate>().unwrap_err().contains(&format!("{text:?}")));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_transfers_share_the_whole_capacity_equally() {
        let (link, start_time) = (Link::default(), tokio::time::Instant::now().into_std());
        let measure_milliseconds = async |byte_count| {
            let sleep_until = |time: Instant| tokio::time::sleep_until(time.into());
            (link.transfer_bytes(LinkRate(1e9), byte_count, start_time, sleep_until).await - start_time).as_millis()
        };
        let (large, small) = tokio::join!(measure_milliseconds(112_500_000), measure_milliseconds(12_500_000));
        assert!(large.abs_diff(1000) <= 1 && small.abs_diff(200) <= 10, "large={large} small={small}");
    }
}
