//! The lease, which lets a host acknowledge an empty flush without a request. All times are on the local boot clock.

use std::time::Duration;

use wakedisk_format::LogDescriptor;

/// A recoverer waits this much longer than the lease, to allow for clocks that run at different rates.
const LEASE_MARGIN: f64 = 1.1;

/// The lease of one log, as its host sees it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lease {
    ValidUntil(Duration),
    /// Rules `RevokeAbandonedLease` and `IgnoreAbandonedHeartbeats`: this state is final.
    Revoked,
}

impl Default for Lease {
    fn default() -> Self {
        Self::ValidUntil(Duration::ZERO)
    }
}

impl Lease {
    /// Records a successful swap of the `Active` descriptor. Rule `StartLeaseAtFirstSend`.
    pub fn record_heartbeat(&mut self, first_sent_at: Duration, lease_duration: Duration) {
        if let Self::ValidUntil(end) = self {
            *end = first_sent_at + lease_duration;
        }
    }

    /// Returns true only if no recoverer can have released any of the log's disks by `now`.
    pub fn is_valid(self, now: Duration) -> bool {
        matches!(self, Self::ValidUntil(end) if now < end)
    }
}

/// Returns the time from which a recoverer may release the log's disks. `observed_at` is when it first saw the last
/// `Active` version of `descriptor`, or any later version. Rules `WaitForLeaseExpiry` and `AbandonBeforeOwnRecovery`:
/// only the log's own host can know that the lease `is_revoked`.
pub(crate) fn compute_lease_expiry(descriptor: &LogDescriptor, observed_at: Duration, is_revoked: bool) -> Duration {
    let lease_duration = Duration::from_millis(if is_revoked { 0 } else { descriptor.lease_milliseconds });
    observed_at + lease_duration.mul_f64(LEASE_MARGIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_before_a_recoverer_proceeds_and_stays_revoked() {
        let (sent_at, lease_duration) = (Duration::from_secs(10), Duration::from_secs(2));
        let mut lease = Lease::default();
        assert!(!lease.is_valid(Duration::ZERO));
        lease.record_heartbeat(sent_at, lease_duration);
        assert!(lease.is_valid(Duration::from_millis(11_999)) && !lease.is_valid(Duration::from_secs(12)));
        let descriptor = LogDescriptor { lease_milliseconds: 2000, ..LogDescriptor::default() };
        assert_eq!(compute_lease_expiry(&descriptor, sent_at, false), Duration::from_millis(12_200));

        lease = Lease::Revoked;
        lease.record_heartbeat(sent_at, lease_duration);
        assert!(!lease.is_valid(sent_at));
    }
}
