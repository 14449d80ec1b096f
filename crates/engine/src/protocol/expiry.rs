//! The expiry of snapshots. A wall clock says when one is due, and GC's clock, which cannot jump, proves its age.

use std::collections::BTreeSet;
use std::time::Duration;

use az::SaturatingAs;
use wakedisk_format::{GcClock, Head, Snapshot, SnapshotId};

/// Returns the time of GC's clock `duration` after `time`.
pub(crate) fn add_duration(time: u64, duration: Duration) -> u64 {
    time.saturating_add(duration.as_millis().saturating_as())
}

/// Is combined with the `add_snapshot` of `id`. `clock` has the current time.
pub(crate) fn set_snapshot_expiry(head: &mut Head, id: SnapshotId, lifetime: Duration, clock: &GcClock) {
    for snapshot in head.snapshots.iter_mut().filter(|snapshot| snapshot.id == id) {
        // `created_at` is rounded down, and a snapshot must not expire early.
        snapshot.expires_at = Some(lifetime.as_secs().saturating_add(snapshot.created_at + 1));
        start_lifetime(snapshot, clock);
    }
}

fn start_lifetime(snapshot: &mut Snapshot, clock: &GcClock) {
    let expiry_time = add_duration(clock.time, snapshot.get_lifetime().unwrap_or_default());
    (snapshot.expiry_clock_id, snapshot.expiry_clock_time) = (Some(clock.id), expiry_time);
}

/// Returns whether `clock` shows that the lifetime of `snapshot` has passed. A reading lags by up to `max_step`, and that
/// tolerance leaves the exact second to the wall clock.
pub(crate) fn has_lifetime_passed(snapshot: &Snapshot, clock: &GcClock) -> bool {
    let tolerance = Duration::from_millis(clock.max_step);
    snapshot.get_lifetime().is_some_and(|lifetime| lifetime <= tolerance)
        || snapshot.expiry_clock_id == Some(clock.id)
            && snapshot.expiry_clock_time <= add_duration(clock.time, tolerance)
}

/// An edit of the snapshots that are due by a wall clock.
pub(crate) struct ExpiryEdit {
    pub clock: GcClock,
    /// Their lifetime has passed, so they are marked as deleted.
    pub expired_ids: BTreeSet<SnapshotId>,
    /// They have no time on `clock`, so their lifetime begins now.
    pub unmeasured_ids: BTreeSet<SnapshotId>,
}

impl ExpiryEdit {
    pub fn apply_to(&self, head: &mut Head) {
        for snapshot in &mut head.snapshots {
            if self.expired_ids.contains(&snapshot.id) {
                snapshot.name = None;
            } else if self.unmeasured_ids.contains(&snapshot.id) {
                start_lifetime(snapshot, &self.clock);
            }
        }
    }
}
