//! The leases, which let a host rely on its ownership without a request. All times are on the local boot clock.
//!
//! The *heartbeat lease* starts with a swap of the `Active` descriptor, and validates writes to the fast tier. The shorter
//! *commit lease* also starts with each commit. Reads and writes to the main bucket need both, so a recoverer waits out
//! either. While heartbeats are late, each commit with `is_degraded` grants an *extension*, which replaces both for reads and
//! for writes to the main bucket.

use std::time::Duration;

use wakedisk_format::LogDescriptor;
use wakedisk_store::SaturatingDuration;

use crate::config::EngineConfig;

/// A recoverer waits this much longer than a lease, to allow for clocks that run at different rates.
const LEASE_MARGIN: f64 = 1.1;
/// An extension lasts this long, but no longer than a heartbeat lease. It is part of format 6.
const MAX_EXTENSION_DURATION: Duration = Duration::from_millis(2500);
/// Release 0.4.0 adds this to the `lease_milliseconds` of a log with log stores.
const LEASE_OFFSET_MILLISECONDS: u64 = 1 << 40;

/// The leases of one log, as its host sees them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lease {
    Granted {
        heartbeat_end: Duration,
        commit_end: Duration,
        extension_end: Duration,
    },
    /// Rules `RevokeAbandonedLease` and `IgnoreAbandonedHeartbeats`: this state is final.
    Revoked,
}

impl Default for Lease {
    fn default() -> Self {
        Self::Granted { heartbeat_end: Duration::ZERO, commit_end: Duration::ZERO, extension_end: Duration::ZERO }
    }
}

impl Lease {
    /// Records a successful swap of the `Active` descriptor. Rule `StartLeaseAtFirstSend`.
    pub fn record_heartbeat(&mut self, first_sent_at: Duration, config: &EngineConfig) {
        if let Self::Granted { heartbeat_end, .. } = self {
            *heartbeat_end = first_sent_at + config.lease_duration;
        }
        self.record_commit(first_sent_at, config);
    }

    /// Records a commit that is durable. Rule `StartCommitLeaseAtFirstSend`.
    pub fn record_commit(&mut self, first_sent_at: Duration, config: &EngineConfig) {
        if let Self::Granted { commit_end, .. } = self {
            *commit_end = (*commit_end).max(first_sent_at + config.get_commit_lease_duration());
        }
    }

    /// Records a durable commit with `is_degraded`.
    pub fn record_extension(&mut self, first_sent_at: Duration, config: &EngineConfig) {
        if let Self::Granted { extension_end, .. } = self {
            *extension_end = (*extension_end).max(first_sent_at + get_extension_duration(config));
        }
    }

    /// Rule `EndModeBeforeHeartbeat`.
    pub fn end_extension(&mut self) {
        if let Self::Granted { extension_end, .. } = self {
            *extension_end = Duration::ZERO;
        }
    }

    /// Returns whether the heartbeat lease is about to end or has ended, while a commit can still extend the lease.
    pub fn needs_extension(self, now: Duration, config: &EngineConfig) -> bool {
        !self.is_valid(now + get_extension_duration(config) * 2 / 5) && !self.get_remaining_time(now).is_zero()
    }

    /// Returns whether the heartbeat lease is valid.
    pub fn is_valid(self, now: Duration) -> bool {
        matches!(self, Self::Granted { heartbeat_end, .. } if now < heartbeat_end)
    }

    /// Returns for how long after `now` no recoverer can have released any of the log's disks.
    pub fn get_remaining_time(self, now: Duration) -> Duration {
        let Self::Granted { heartbeat_end, commit_end, extension_end } = self else { return Duration::ZERO };
        heartbeat_end.min(commit_end).max(extension_end).saturating_sub(now)
    }
}

pub(crate) fn get_extension_duration(config: &EngineConfig) -> Duration {
    config.lease_duration.min(MAX_EXTENSION_DURATION)
}

/// Returns the time at which every extension has ended that a commit stored before `sealed_at` has granted. Rule
/// `WaitForLeaseExtension`.
pub(crate) fn compute_extension_expiry(descriptor: &LogDescriptor, sealed_at: Duration) -> Duration {
    let duration = Duration::from_millis(descriptor.lease_milliseconds).min(MAX_EXTENSION_DURATION);
    sealed_at + duration.saturating_mul_f64(LEASE_MARGIN)
}

/// Returns the time from which a recoverer may release the log's disks. `observed_at` is when it first saw the last
/// `Active` version of `descriptor`, or any later version. Rules `WaitForLeaseExpiry` and `AbandonBeforeOwnRecovery`:
/// only the log's own process, or one with its write journal, can know that the lease `is_revoked`.
pub(crate) fn compute_lease_expiry(descriptor: &LogDescriptor, observed_at: Duration, is_revoked: bool) -> Duration {
    let milliseconds = descriptor.lease_milliseconds;
    let milliseconds = milliseconds.checked_sub(LEASE_OFFSET_MILLISECONDS).unwrap_or(milliseconds);
    let lease_duration = Duration::from_millis(if is_revoked { 0 } else { milliseconds });
    observed_at + lease_duration.saturating_mul_f64(LEASE_MARGIN)
}

/// Shortens `lease_end`, the result of [`compute_lease_expiry`], once the log is known to accept no commit that is first
/// sent after `last_commit_at`. Rule `WaitForLeaseOfLastCommit`. A descriptor of format 1 or 2 has no commit lease.
pub(crate) fn shorten_lease_wait(
    descriptor: &LogDescriptor,
    lease_end: Duration,
    last_commit_at: Duration,
) -> Duration {
    let compute_end =
        |milliseconds| last_commit_at + Duration::from_millis(milliseconds).saturating_mul_f64(LEASE_MARGIN);
    descriptor.commit_lease_milliseconds.map_or(lease_end, compute_end).min(lease_end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_before_a_recoverer_proceeds_and_stays_revoked() {
        let at = Duration::from_millis;
        let config = &EngineConfig { commit_lease_duration: at(500), ..EngineConfig::default() };
        let mut lease = Lease::default();
        assert!(!lease.is_valid(Duration::ZERO));
        lease.record_heartbeat(at(10_000), config);
        assert!(lease.is_valid(at(12_499)) && !lease.is_valid(at(12_500)));
        assert_eq!(lease.get_remaining_time(at(10_100)), at(400));
        [11_000, 10_900].into_iter().for_each(|sent_at| lease.record_commit(at(sent_at), config));
        assert_eq!(lease.get_remaining_time(at(11_100)), at(400));
        lease.record_commit(at(12_400), config);
        assert_eq!(lease.get_remaining_time(at(12_400)), at(100));

        let mut descriptor = LogDescriptor { lease_milliseconds: 2000, ..LogDescriptor::default() };
        let lease_end = compute_lease_expiry(&descriptor, at(10_000), false);
        assert_eq!([lease_end, shorten_lease_wait(&descriptor, lease_end, at(10_300))], [at(12_200); 2]);
        let with_offset = LogDescriptor { lease_milliseconds: LEASE_OFFSET_MILLISECONDS + 2000, ..descriptor.clone() };
        assert_eq!(compute_lease_expiry(&with_offset, at(10_000), false), lease_end);
        descriptor.commit_lease_milliseconds = Some(500);
        assert_eq!(shorten_lease_wait(&descriptor, lease_end, at(10_300)), at(10_850));
        assert_eq!(shorten_lease_wait(&descriptor, lease_end, at(12_000)), lease_end);

        lease = Lease::Revoked;
        lease.record_heartbeat(at(10_000), config);
        assert!(!lease.is_valid(at(10_000)) && lease.get_remaining_time(at(10_000)).is_zero());
    }
}
