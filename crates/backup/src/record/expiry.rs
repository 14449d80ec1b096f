//! When the points of a record expire. That needs both the time of day and a timer, so no jump of a clock suffices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wakedisk_engine::DiskName;

use super::{BackupRecord, Point, Replica};
use crate::clock::{ClockTime, Timer};
use crate::retention::Retention;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Expiry {
    pub unix_seconds: u64,
    /// `None` if the timer has not been started on the current clock.
    steady_time: Option<Duration>,
}

impl Expiry {
    /// For a period from the Unix second `start` to `end`, at whose start `timer` was started.
    fn new(start: u64, end: u64, timer: Option<Timer>, clock_id: u64) -> Self {
        let duration = Duration::from_secs(end.saturating_sub(start));
        Self { unix_seconds: end, steady_time: timer.and_then(|timer| timer.compute_end(clock_id, duration)) }
    }

    fn has_passed(&self, now: &ClockTime) -> bool {
        let has_elapsed = self.steady_time.is_some_and(|time| time <= now.steady_time);
        now.clock_id != 0 && has_elapsed && self.unix_seconds <= now.unix_time.as_secs()
    }

    /// Returns whether a job has something to remove, or a timer to start.
    pub fn is_due(&self, now: &ClockTime) -> bool {
        self.steady_time.is_none() || self.has_passed(now)
    }
}

impl BackupRecord {
    /// Returns when the whole backup of a disk expires whose deletion is confirmed.
    fn get_record_expiry(&self, retention: &Retention, clock_id: u64) -> Option<Expiry> {
        let (deleted_at, timer) = self.deleted_at.zip(self.deletion_timer)?;
        Some(Expiry::new(deleted_at, deleted_at + retention.keep_deleted.as_secs(), Some(timer), clock_id))
    }

    /// `point` is removed at the first of these. A missing disk keeps every point.
    fn iter_expiries(&self, point: &Point, retention: &Retention, clock_id: u64) -> impl Iterator<Item = Expiry> {
        let own_expiry = point
            .superseded_at
            .filter(|_| self.missing_since.is_none())
            .map(|end| Expiry::new(end, retention.compute_expiry(point.time..end), point.superseded_timer, clock_id));
        own_expiry.into_iter().chain(self.get_record_expiry(retention, clock_id))
    }

    /// Returns the earliest Unix second at which `point` can be removed.
    pub fn get_expiry_time(&self, point: &Point, retention: &Retention) -> Option<u64> {
        self.iter_expiries(point, retention, 0).map(|expiry| expiry.unix_seconds).min()
    }

    /// Returns a lower bound of all expiries.
    pub fn get_next_expiry(&self, retention: &Retention, clock_id: u64) -> Option<Expiry> {
        let expiries = self.points.iter().flat_map(|point| self.iter_expiries(point, retention, clock_id));
        expiries.chain(self.get_record_expiry(retention, clock_id)).reduce(|first, second| Expiry {
            unix_seconds: first.unix_seconds.min(second.unix_seconds),
            steady_time: first.steady_time.min(second.steady_time),
        })
    }

    /// Drops the points that have expired by `now`, and what only they need. The current replica keeps `pending_keys`.
    pub fn remove_expired(&mut self, retention: &Retention, now: &ClockTime, pending_keys: BTreeSet<String>) {
        let mut points = std::mem::take(&mut self.points);
        for point in points.iter_mut().filter(|point| point.superseded_at.is_some()) {
            now.ensure_timer(&mut point.superseded_timer);
        }
        points.retain(|point| !self.iter_expiries(point, retention, now.clock_id).any(|expiry| expiry.has_passed(now)));
        self.snapshots.retain(|snapshot| {
            let index = points.partition_point(|point| point.sequence < snapshot.first_point);
            points.get(index).is_some_and(|point| point.sequence <= snapshot.last_point)
        });
        self.absences.retain(|absence| points.iter().any(|point| point.time <= absence.end));
        let mut needed = BTreeMap::<DiskName, BTreeSet<String>>::new();
        needed.extend(self.get_current_replica().map(|replica| (replica.name.clone(), pending_keys)));
        for (point, replica) in points.iter().filter_map(|point| Some((point, self.find_replica(point)?))) {
            needed.entry(replica.name.clone()).or_default().extend(self.iter_content_keys(point).cloned());
        }
        for Replica { name, contents, .. } in &mut self.replicas {
            contents.retain(|key, _| needed.get(name).is_some_and(|keys| keys.contains(key)));
        }
        self.points = points;
    }
}
