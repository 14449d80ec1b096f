//! Deadlines, which keep a request that was delayed in the network from running after its caller has given up.
//!
//! The caller reads the host's clock, adds its timeout and sends the sum. No two machines' clocks are compared.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use crate::ApiError;

/// The host's current [`HostTime`], in the response to `GET /v1/host`.
pub const CLOCK_HEADER: &str = "wakedisk-clock";
/// The [`HostTime`] at which a request expires.
pub const DEADLINE_HEADER: &str = "wakedisk-deadline";

/// The share of its timeout that a caller gives the host. The rest allows for clocks that run at different rates, and
/// lets the host's timeout error, which names the cause, arrive first.
const TIMEOUT_SHARE: f64 = 0.9;

/// Whether a late request for `path` could affect what its caller does after an error. The others collect garbage, back up, or
/// name an import, an export or a log, none of which is ever reused.
pub(crate) fn can_affect_later_requests(path: &str) -> bool {
    ![
        "/v1/imports/",
        "/v1/exports",
        "/v1/gc",
        "/v1/fsck",
        "/v1/host/repack",
        "/v1/host/disk-updates",
        "/v1/host/backup-jobs",
    ]
    .iter()
    .any(|start| path.starts_with(start))
}

/// A time on the monotonic clock of one host process, written as `CLOCK_ID:MILLISECONDS`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HostTime {
    pub clock_id: u64,
    pub time: Duration,
}

impl HostTime {
    /// Returns the deadline for a caller that has received this time, and waits for `timeout` from now on.
    pub(crate) fn compute_deadline(self, timeout: Duration) -> Self {
        Self { time: self.time.saturating_add(timeout.mul_f64(TIMEOUT_SHARE)), ..self }
    }
}

impl fmt::Display for HostTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.clock_id, u64::try_from(self.time.as_millis()).unwrap_or(u64::MAX))
    }
}

impl FromStr for HostTime {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let parse = |(clock_id, time): (&str, &str)| {
            Some(Self { clock_id: clock_id.parse().ok()?, time: Duration::from_millis(time.parse().ok()?) })
        };
        text.split_once(':').and_then(parse).ok_or_else(|| {
            ApiError::invalid_argument(format!("invalid {DEADLINE_HEADER} {text:?}: expected CLOCK_ID:MILLISECONDS"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_precedes_the_callers_timeout() {
        let now: HostTime = "7:5000".parse().unwrap();
        assert_eq!(now.compute_deadline(Duration::from_secs(90)).to_string(), "7:86000");
        assert_eq!(now.compute_deadline(Duration::MAX).to_string(), format!("7:{}", u64::MAX));
    }

    #[test]
    fn rejects_malformed_times() {
        for text in ["", "5000", "7:", "7:-1", "7:1.5", "host:5000", "7:5000:1"] {
            assert!(text.parse::<HostTime>().is_err_and(|error| error.message.contains(DEADLINE_HEADER)), "{text:?}");
        }
    }
}
