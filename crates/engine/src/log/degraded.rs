//! The degraded mode, in which flushes continue while a partition of the main bucket is silent: lanes skip undecided slots,
//! and commits extend the lease while heartbeats are late. See `journal/silent-partitions.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use wakedisk_format::{Features, LogDescriptor};

use super::Log;
use super::confirmations::RequestNumber;
use super::lanes::{Lanes, Skipping};
use crate::protocol::get_extension_duration;

/// Empty commits renew the lease only once a heartbeat has been in flight for this long.
const LATE_HEARTBEAT_DELAY: Duration = Duration::from_millis(200);
/// Each may be in the silent partition too, so they are repeated until one has succeeded.
pub(super) const EMPTY_COMMIT_INTERVAL: Duration = Duration::from_millis(40);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The first is sent when the lease has this much left. On a slower store they would only add requests.
const RENEWAL_TIME: Duration = Duration::from_millis(300);

/// Counts the heartbeats without `is_degraded`.
pub(super) type ModeNumber = u64;

impl Log {
    fn needs_degraded_mode(&self, lanes: &Lanes) -> bool {
        lanes.skipping != Skipping::Unsupported && (lanes.needs_skipping() || self.needs_lease_extension())
    }

    /// Returns the number for [`Self::record_degraded_commit`] if the next commit has `is_degraded`. The queue is locked.
    pub(super) fn choose_commit_mode(&self, lanes: &Lanes) -> Option<ModeNumber> {
        self.needs_degraded_mode(lanes).then(|| self.main.mode_number.load(Relaxed))
    }

    /// Records a durable commit with `is_degraded`. Rule `EndModeBeforeHeartbeat`: a recoverer ignores that flag below the
    /// descriptor's ends.
    pub(super) fn record_degraded_commit(&self, mode_number: ModeNumber, first_sent_at: Duration) {
        let mut lanes = self.main.lanes.lock();
        if mode_number == self.main.mode_number.load(Relaxed) {
            lanes.skipping = Skipping::Allowed;
            self.ownership.update_lease(|lease| lease.record_extension(first_sent_at, &self.config));
        }
    }

    /// Returns `is_degraded` for the next heartbeat, and ends the mode if that is false. The queue is locked until the
    /// heartbeat has the lanes' ends.
    pub(super) fn choose_heartbeat_mode(&self) -> bool {
        let mut lanes = self.main.lanes.lock();
        let is_degraded = self.needs_degraded_mode(&lanes);
        if !is_degraded && lanes.skipping != Skipping::Unsupported {
            lanes.skipping = Skipping::Supported;
            self.main.mode_number.fetch_add(1, Relaxed);
            self.ownership.update_lease(|lease| lease.end_extension());
        }
        is_degraded
    }

    /// Records a successful heartbeat. Release 0.5.0 refuses a descriptor of format 6, and so never recovers its log.
    pub(super) fn record_published_mode(&self, descriptor: &LogDescriptor) {
        let mut lanes = self.main.lanes.lock();
        if descriptor.is_degraded {
            lanes.skipping = Skipping::Allowed;
        } else if lanes.skipping == Skipping::Unsupported && descriptor.features.contains(Features::WRITES_FORMAT_6) {
            lanes.skipping = Skipping::Supported;
        }
    }

    /// Runs beside a heartbeat. A lease that has ended needs the descriptor, so empty commits keep that of a host without
    /// flushes valid. They also confirm empty flushes.
    pub(super) async fn substitute_late_heartbeat(&self) -> ! {
        sleep(LATE_HEARTBEAT_DELAY).await;
        loop {
            let (remaining_time, needs_extension) = (self.get_remaining_lease_time(), self.needs_lease_extension());
            let is_due = if needs_extension {
                remaining_time < get_extension_duration(&self.config) / 2
                    || self.ownership.confirmations.has_waiter_between(0, RequestNumber::MAX)
            } else {
                // Log servers renew the commit lease themselves.
                self.config.log_servers.is_empty() && !remaining_time.is_zero() && remaining_time <= RENEWAL_TIME
            };
            if is_due
                && self.main.lanes.lock().skipping != Skipping::Unsupported
                && self.slots.get_store().get_idle_latency() < RENEWAL_TIME.as_secs_f64()
            {
                self.main.request_commit();
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
