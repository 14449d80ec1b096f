//! The record of one disk's backup, and its transitions. Nothing here does I/O. Times are Unix seconds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wakedisk_api::{Disk, Labels, Snapshot, is_backup_snapshot};
use wakedisk_engine::{DiskName, SnapshotName};

use crate::retention::Retention;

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

/// Hashes everything that a restore point has of `disk`. `None` for an awake disk, whose head can be minutes old.
pub(crate) fn compute_fingerprint(disk: &Disk) -> Option<u64> {
    let state = (disk.content_version.as_ref()?, disk.snapshots_version.as_ref()?, &disk.labels);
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
    /// It is never written again.
    pub is_damaged: bool,
    /// The snapshot that has each content key.
    pub contents: BTreeMap<String, Location>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub sequence: u64,
    pub time: u64,
    /// When the next point was committed, by the target's clock.
    pub superseded_at: Option<u64>,
    pub size: u64,
    pub content_key: String,
    pub labels: Labels,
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
    /// When the source first answered that the disk does not exist.
    pub deleted_at: Option<u64>,
}

impl BackupRecord {
    /// Returns the replica that jobs write.
    pub fn get_current_replica(&self) -> Option<&Replica> {
        self.replicas.last().filter(|replica| !replica.is_damaged)
    }

    /// Returns whether that changed the record.
    pub fn mark_damaged(&mut self, name: &DiskName) -> bool {
        let replica = self.replicas.iter_mut().find(|replica| replica.name == *name && !replica.is_damaged);
        self.fingerprint.take_if(|_| replica.is_some());
        replica.map(|replica| replica.is_damaged = true).is_some()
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
    pub fn add_point(&mut self, content: &Snapshot, labels: &Labels, snapshots: &[&Snapshot], now: u64) {
        (self.pending_snapshot_id, self.partial) = (None, None);
        if self.has_state(get_content_key(content), labels, snapshots) {
            return;
        }
        let (sequence, min_time) = self.points.last().map_or((0, 0), |last| (last.sequence + 1, last.time));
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
        // The source's clock must neither reorder the points nor shorten their retention.
        let time = content.created_at.min(now).max(min_time);
        self.points.last_mut().into_iter().for_each(|last| last.superseded_at = Some(now.max(time)));
        let (content_key, labels) = (get_content_key(content).clone(), labels.clone());
        self.points.push(Point { sequence, time, superseded_at: None, size: content.size, content_key, labels });
    }

    pub fn get_expiry(&self, point: &Point, retention: &Retention) -> Option<u64> {
        let own_expiry = point.superseded_at.map(|end| retention.compute_expiry(point.time..end));
        own_expiry.into_iter().chain(self.get_record_expiry(retention)).min()
    }

    /// Returns when the whole backup of a deleted disk expires.
    pub fn get_record_expiry(&self, retention: &Retention) -> Option<u64> {
        // `deleted_at` is rounded down.
        Some(self.deleted_at? + 1 + retention.keep_deleted.as_secs())
    }

    /// Returns when a job next has something to remove.
    pub fn get_next_expiry(&self, retention: &Retention) -> Option<u64> {
        let expiries = self.points.iter().filter_map(|point| self.get_expiry(point, retention));
        expiries.chain(self.get_record_expiry(retention)).min()
    }

    /// Drops the points that have expired by `now`, and what only they need. No transfer may be pending.
    pub fn remove_expired(&mut self, retention: &Retention, now: u64) {
        let mut points = std::mem::take(&mut self.points);
        points.retain(|point| self.get_expiry(point, retention).is_none_or(|expiry| now < expiry));
        self.snapshots.retain(|snapshot| {
            let index = points.partition_point(|point| point.sequence < snapshot.first_point);
            points.get(index).is_some_and(|point| point.sequence <= snapshot.last_point)
        });
        let mut needed = BTreeMap::<DiskName, BTreeSet<String>>::new();
        for (point, replica) in points.iter().filter_map(|point| Some((point, self.find_replica(point)?))) {
            needed.entry(replica.name.clone()).or_default().extend(self.iter_content_keys(point).cloned());
        }
        for Replica { name, contents, .. } in &mut self.replicas {
            contents.retain(|key, _| needed.get(name).is_some_and(|keys| keys.contains(key)));
        }
        self.points = points;
    }

    pub fn iter_locations(&self) -> impl Iterator<Item = &Location> {
        self.replicas
            .iter()
            .flat_map(|replica| replica.contents.values())
            .chain(self.partial.as_ref().map(|partial| &partial.location))
    }
}
