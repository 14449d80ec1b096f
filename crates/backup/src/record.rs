//! The record of one disk's backup, and its transitions. Nothing here does I/O. Times are Unix seconds.
//!
//! Release 0.5.0 drops the fields with a `serde` default when it writes a record. Their absence only delays an expiry.

mod expiry;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wakedisk_api::{Disk, Labels, Snapshot, is_backup_snapshot};
use wakedisk_engine::{DiskName, SnapshotName};

pub(crate) use self::expiry::Expiry;
use crate::clock::{ClockTime, Timer};

/// A point that seems older than its predecessor by more than this shows a wrong clock, which must not affect later points.
const MAX_CLOCK_SKEW_SECONDS: u64 = 15 * 60;

/// Returns whether `snapshot` belongs to neither a backup nor a running fork.
pub(crate) fn is_user_snapshot(snapshot: &Snapshot) -> bool {
    let is_id = |id: &str| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_temporary = snapshot.expires_at.is_some() && snapshot.name.strip_prefix("fork-").is_some_and(is_id);
    !is_backup_snapshot(&snapshot.name) && !is_temporary
}

/// Returns a key that only snapshots with the same bytes share, whichever disks they belong to.
pub(crate) fn get_content_key(snapshot: &Snapshot) -> &String {
    snapshot.content_version.as_ref().unwrap_or(&snapshot.version)
}

/// Returns the content version of `disk`, unless it is awake or its holder may re-attach it with further writes.
pub(crate) fn get_settled_version(disk: &Disk) -> Option<&String> {
    disk.content_version.as_ref().filter(|_| !disk.may_lack_writes)
}

/// Hashes everything that a restore point has of `disk`. `None` unless its head has every completed write.
pub(crate) fn compute_fingerprint(disk: &Disk) -> Option<u64> {
    let state = (get_settled_version(disk)?, disk.snapshots_version.as_ref()?, &disk.labels);
    Some(xxhash_rust::xxh3::xxh3_64(&serde_json::to_vec(&state).expect("strings always serialize")))
}

/// A snapshot of a replica.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub replica: DiskName,
    pub snapshot: SnapshotName,
    /// Its content version at the target.
    pub version: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub name: DiskName,
    /// It is not written while this is set.
    pub is_damaged: bool,
    /// Only failed reads have set `is_damaged`, so a verification that reads everything clears it.
    #[serde(default)]
    pub is_damage_recoverable: bool,
    /// The snapshot that has each content key.
    pub contents: BTreeMap<String, Location>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub sequence: u64,
    /// It has no write that began after this time.
    pub time: u64,
    /// When the next point was committed, by the target's clock.
    pub superseded_at: Option<u64>,
    pub size: u64,
    pub content_key: String,
    pub labels: Labels,
    #[serde(default)]
    pub started_at: Option<u64>,
    #[serde(default)]
    pub superseded_timer: Option<Timer>,
    #[serde(default)]
    pub may_lack_writes: bool,
    /// Another point has or had the same `content_key`.
    #[serde(default)]
    pub has_shared_content: bool,
}

impl Point {
    /// The point has every write that completed before this time.
    pub fn get_start_time(&self) -> u64 {
        self.started_at.unwrap_or(self.time)
    }
}

/// The state of a disk just after the creation of the source snapshot `snapshot_id`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Capture {
    pub snapshot_id: String,
    pub time: u64,
    pub labels: Labels,
    pub may_lack_writes: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UserSnapshot {
    pub id: String,
    pub name: SnapshotName,
    pub content_key: String,
    pub created_at: u64,
    pub expires_at: Option<u64>,
    /// The `sequence` of the first and the last point that has it.
    pub first_point: u64,
    pub last_point: u64,
}

/// What a replica contains beyond the offset that a transfer has reached, apart from blocks of that transfer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Base {
    Zeros,
    Unknown,
    /// The content of this snapshot of the source.
    Snapshot {
        disk: String,
        name: String,
        id: String,
    },
}

impl From<&Snapshot> for Base {
    fn from(snapshot: &Snapshot) -> Self {
        Self::Snapshot { disk: snapshot.disk.clone(), name: snapshot.name.clone(), id: snapshot.version.clone() }
    }
}

/// An unfinished transfer. `location` has the bytes of `content_key` below `offset`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartialContent {
    pub content_key: String,
    pub base: Base,
    pub offset: u64,
    pub location: Location,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    /// Oldest first. Each is named here before it is created, and until it is purged. Only the last one is written.
    pub replicas: Vec<Replica>,
    /// Oldest first.
    pub points: Vec<Point>,
    /// Oldest first.
    pub snapshots: Vec<UserSnapshot>,
    /// The `id` of the source snapshot that becomes the next point, if its transfer takes several jobs.
    pub pending_snapshot_id: Option<String>,
    pub partial: Option<PartialContent>,
    /// The result of [`compute_fingerprint`] for a state of the source that equals the newest point.
    pub fingerprint: Option<u64>,
    /// The `snapshots_version` of the current replica when that had everything of `fingerprint`.
    #[serde(default)]
    pub replica_version: Option<u64>,
    /// When a job first found the disk deleted. It proves nothing without `deletion_timer`.
    pub deleted_at: Option<u64>,
    /// Started once the source has shown a tombstone of the disk, or an operator has accepted its deletion.
    #[serde(default)]
    pub deletion_timer: Option<Timer>,
    /// When the source first had neither the disk nor a tombstone.
    #[serde(default)]
    pub missing_since: Option<u64>,
    /// It is missing at a source that reports tombstones, so it was lost rather than deleted.
    #[serde(default)]
    pub lacks_tombstone: bool,
    /// When a job first found the disk. It outlasts the first point.
    #[serde(default)]
    pub first_seen_at: Option<u64>,
    /// The earlier periods in which the disk did not have its name, oldest first. An empty one marks its return after it
    /// was missing.
    #[serde(default)]
    pub absences: Vec<Range<u64>>,
    /// Belongs to `pending_snapshot_id`.
    #[serde(default)]
    pub pending_capture: Option<Capture>,
    /// XORed with the target's id in the names of this disk's source snapshots, once another target has used that id.
    #[serde(default)]
    pub target_id_mask: u32,
}

impl BackupRecord {
    pub fn cancel_transfer(&mut self) {
        (self.pending_snapshot_id, self.pending_capture, self.partial) = (None, None, None);
    }

    /// Requires a tombstone at the source, or an operator's acceptance.
    pub fn mark_deleted(&mut self, now: &ClockTime) {
        // A source of release 0.5.0 could not confirm the deletion when a pass first saw it.
        let first_absence = self.missing_since.filter(|_| !self.lacks_tombstone);
        self.deleted_at.get_or_insert(first_absence.unwrap_or(now.get_unix_seconds_ceiling()));
        now.ensure_timer(&mut self.deletion_timer);
        (self.missing_since, self.fingerprint) = (None, None);
        self.cancel_transfer();
    }

    /// Records that the source has the disk.
    pub fn mark_present(&mut self, now: u64) {
        (self.first_seen_at, self.lacks_tombstone) = (self.get_first_seen_time().or(Some(now)), false);
        let missing_start = self.missing_since.take().map(|_| now);
        self.absences.extend(self.deleted_at.take().or(missing_start).map(|start| start.min(now)..now));
        self.deletion_timer = None;
    }

    /// Returns 0 if release 0.5.0 has removed the first point, so that the disk may have existed at any earlier time.
    pub fn get_first_seen_time(&self) -> Option<u64> {
        self.first_seen_at.or(self.points.first().map(|point| if point.sequence == 0 { point.time } else { 0 }))
    }

    /// Returns since when the disk was deleted at `time`, or `None` if it had its name then.
    pub fn find_deletion(&self, time: u64) -> Option<u64> {
        let earlier = self.absences.iter().find(|absence| absence.contains(&time)).map(|absence| absence.start);
        earlier.or(self.deleted_at.filter(|deleted_at| *deleted_at <= time))
    }

    /// Returns when the disk last got its name back, up to `time`.
    pub fn find_return(&self, time: u64) -> Option<u64> {
        self.absences.iter().map(|absence| absence.end).filter(|end| *end <= time).max()
    }

    /// Returns the newest point up to `time`, or of all.
    pub fn find_point(&self, time: Option<u64>) -> Option<&Point> {
        let Some(time) = time else { return self.points.last() };
        self.points.iter().filter(|point| point.time <= time).max_by_key(|point| point.time)
    }

    /// Returns the replica that jobs write.
    pub fn get_current_replica(&self) -> Option<&Replica> {
        self.replicas.last().filter(|replica| !replica.is_damaged)
    }

    /// Marks the replica `name` for good, as for wrong content, which no checksum shows. Returns whether that changed the record.
    pub fn mark_damaged(&mut self, name: &DiskName) -> bool {
        let is_new = self.mark_unreadable(name);
        let replica = self.replicas.iter_mut().find(|replica| replica.name == *name);
        replica.is_some_and(|replica| std::mem::take(&mut replica.is_damage_recoverable)) || is_new
    }

    /// Like [`Self::mark_damaged`] for an object that is lost or fails its checksum, and that an operator can put back.
    pub fn mark_unreadable(&mut self, name: &DiskName) -> bool {
        let replica = self.replicas.iter_mut().find(|replica| replica.name == *name && !replica.is_damaged);
        self.fingerprint.take_if(|_| replica.is_some());
        replica.map(|replica| (replica.is_damaged, replica.is_damage_recoverable) = (true, true)).is_some()
    }

    /// Undoes [`Self::mark_unreadable`]. Returns whether that changed the record.
    pub fn mark_readable(&mut self, name: &DiskName) -> bool {
        let replica = self.replicas.iter_mut().find(|replica| replica.name == *name && replica.is_damage_recoverable);
        replica.map(|replica| (replica.is_damaged, replica.is_damage_recoverable) = (false, false)).is_some()
    }

    fn iter_content_keys<'a>(&'a self, point: &'a Point) -> impl Iterator<Item = &'a String> {
        self.iter_snapshots(point).map(|snapshot| &snapshot.content_key).chain([&point.content_key])
    }

    /// Returns the newest replica that has `point` and all its snapshots, and an intact one if possible.
    pub fn find_replica(&self, point: &Point) -> Option<&Replica> {
        let has_point =
            |replica: &&Replica| self.iter_content_keys(point).all(|key| replica.contents.contains_key(key));
        self.replicas.iter().filter(has_point).max_by_key(|replica| !replica.is_damaged)
    }

    pub fn iter_snapshots(&self, point: &Point) -> impl Iterator<Item = &UserSnapshot> {
        self.snapshots.iter().filter(|snapshot| (snapshot.first_point..=snapshot.last_point).contains(&point.sequence))
    }

    /// Returns whether the newest point has exactly this content, these labels and these user snapshots.
    pub fn has_state(&self, content_key: &str, labels: &Labels, snapshots: &[&Snapshot]) -> bool {
        self.points.last().is_some_and(|point| {
            let ids: BTreeSet<_> = self.iter_snapshots(point).map(|snapshot| &snapshot.id).collect();
            (point.content_key.as_str(), &point.labels) == (content_key, labels)
                && ids == snapshots.iter().map(|snapshot| &snapshot.version).collect()
        })
    }

    /// Makes `content` the newest point, unless that has the same state. The current replica has it and all of `snapshots`.
    pub fn add_point(&mut self, content: &Snapshot, capture: Capture, snapshots: &[&Snapshot], now: &ClockTime) {
        self.cancel_transfer();
        let (content_key, Capture { time, labels, may_lack_writes, .. }) = (get_content_key(content).clone(), capture);
        if self.has_state(&content_key, &labels, snapshots) {
            return self.set_may_lack_writes(may_lack_writes);
        }
        let (sequence, previous_time) = self.points.last().map_or((0, 0), |last| (last.sequence + 1, last.time));
        let mut added: BTreeSet<_> = snapshots.iter().map(|snapshot| &snapshot.version).collect();
        for snapshot in &mut self.snapshots {
            if snapshot.last_point + 1 == sequence && added.remove(&snapshot.id) {
                snapshot.last_point = sequence;
            }
        }
        let added = snapshots.iter().filter(|snapshot| added.contains(&snapshot.version));
        self.snapshots.extend(added.filter_map(|snapshot| {
            Some(UserSnapshot {
                id: snapshot.version.clone(),
                name: snapshot.name.parse().ok()?,
                content_key: get_content_key(snapshot).clone(),
                created_at: snapshot.created_at,
                expires_at: snapshot.expires_at,
                first_point: sequence,
                last_point: sequence,
            })
        }));
        let time = if previous_time <= time + MAX_CLOCK_SKEW_SECONDS { time.max(previous_time) } else { time };
        if let Some(last) = self.points.last_mut() {
            last.superseded_at = Some(now.get_unix_seconds_ceiling().max(time));
            last.superseded_timer = Some(now.start_timer());
        }
        let mut has_shared_content = false;
        for point in self.points.iter_mut().filter(|point| point.content_key == content_key) {
            (point.has_shared_content, has_shared_content) = (true, true);
        }
        self.points.push(Point {
            sequence,
            time,
            superseded_at: None,
            size: content.size,
            content_key,
            labels,
            started_at: Some(content.created_at.min(time)),
            superseded_timer: None,
            may_lack_writes,
            has_shared_content,
        });
    }

    /// Applies to the newest point, which equals the disk's last flush.
    pub fn set_may_lack_writes(&mut self, may_lack_writes: bool) {
        self.points.last_mut().into_iter().for_each(|last| last.may_lack_writes = may_lack_writes);
    }

    pub fn iter_locations(&self) -> impl Iterator<Item = &Location> {
        self.replicas
            .iter()
            .flat_map(|replica| replica.contents.values())
            .chain(self.partial.as_ref().map(|partial| &partial.location))
    }
}
