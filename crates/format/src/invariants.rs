//! What holds for every single version of an object. It is checked in production, on writing and on reading.

use std::collections::BTreeSet;

use wakedisk_block::SECTOR_SIZE;

use crate::{
    AccessHistory, BLOCK_SIZE, BucketFormat, CHUNK_SIZE, ChangeSet, ClusterIdentity, CommitHeader, CordonState,
    Directory, DiskState, Features, FormatError, FragmentTable, GcAudit, GcBatch, GcClock, GroupMarker, Head,
    KeyStoreBinding, LANES_PER_RANGE, LOG_STORE_COUNT, LaneGroup, LogDescriptor, LogState, MAX_DISK_SIZE, ManifestRef,
    Marker, MasterKeyRecord, PackPosition, Pin, Record, RunUsage, SERVER_GROUP_SIZES, ServerGroup, Snapshot,
    SnapshotDirectory, SnapshotPage, TenantRecord, TenantState, WRITE_QUORUM,
};

const MAX_BLOCK_COUNT: u64 = MAX_DISK_SIZE / BLOCK_SIZE as u64;
const MAX_CHUNK_COUNT: u64 = MAX_DISK_SIZE / CHUNK_SIZE;

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(FormatError::Malformed(format!($($message)+)));
        }
    };
}

pub trait Invariants: Sized {
    fn check_invariants(&self) -> Result<(), FormatError> {
        Ok(())
    }

    fn into_checked(self) -> Result<Self, FormatError> {
        self.check_invariants().map(|()| self)
    }

    /// Keeps a bug from storing an object that no reader would accept.
    fn assert_invariants(&self) {
        if let Err(error) = self.check_invariants() {
            panic!("refusing to encode {}: {error}", std::any::type_name::<Self>());
        }
    }
}

impl Invariants for AccessHistory {}
impl Invariants for CommitHeader {}
impl Invariants for CordonState {}
impl Invariants for BucketFormat {}
impl Invariants for ClusterIdentity {}
impl Invariants for GcClock {}
impl Invariants for GcBatch {}
impl Invariants for GcAudit {}
impl Invariants for crate::QuotaLedger {}
impl Invariants for crate::PurgeNotice {}
impl Invariants for Marker {}
impl Invariants for crate::HolderBatch {}
impl Invariants for crate::LogLocations {}
impl Invariants for crate::HeadEntry {}
impl Invariants for KeyStoreBinding {}
impl Invariants for crate::KeyStoreOwner {}
impl Invariants for crate::TenantMarker {}
impl Invariants for MasterKeyRecord {}
impl Invariants for GroupMarker {}
impl Invariants for RunUsage {}
impl Invariants for Pin {}
impl Invariants for SnapshotDirectory {}

fn check_disk_size(size: u64) -> Result<(), FormatError> {
    ensure!(
        (1..=MAX_DISK_SIZE).contains(&size) && size.is_multiple_of(SECTOR_SIZE),
        "size {size} is not a positive multiple of {SECTOR_SIZE} up to {MAX_DISK_SIZE}"
    );
    Ok(())
}

impl Invariants for Head {
    fn check_invariants(&self) -> Result<(), FormatError> {
        let Self { state, holder, watermark, snapshots, .. } = self;
        if self.is_final_tombstone() {
            ensure!(
                self.count_snapshots() == 0 && self.parent.is_none(),
                "a final tombstone has snapshots or a parent"
            );
        } else if *state != DiskState::Moved {
            check_disk_size(self.size)?;
        }
        ensure!(
            *state == DiskState::SoftDeleted || self.destination.is_some() == (*state == DiskState::Moved),
            "destination is {:?} in state {state:?}",
            self.destination
        );
        if *state == DiskState::Deleted {
            ensure!(*watermark == PackPosition::MAX, "a tombstone has the watermark {watermark:?}");
            ensure!(self.manifest == ManifestRef::default(), "a tombstone has a manifest");
            ensure!(self.count_named_snapshots() == 0, "a tombstone has a named snapshot");
        }
        ensure!(self.reservation.is_none() || *state == DiskState::Creating, "a head in state {state:?} is reserved");
        ensure!(holder.is_none() || *state == DiskState::Live, "a head in state {state:?} has a holder");
        ensure!(holder.is_none() || !self.is_resumable, "a head has both holder and is_resumable set");
        ensure!(
            self.suspended_by.is_none() || self.is_resumable && *state == DiskState::Live,
            "suspended_by is set in state {state:?} with is_resumable={}",
            self.is_resumable
        );
        ensure!(
            self.successor.is_none()
                || *state == DiskState::Deleted && self.count_snapshots() == 0 && !self.is_final_tombstone(),
            "successor is set in a head that is live, has snapshots or is final"
        );
        check_snapshots(snapshots)?;
        Ok(())
    }
}

impl Invariants for TenantRecord {
    fn check_invariants(&self) -> Result<(), FormatError> {
        let Self { state, disabled_at, wrapped_keys, .. } = self;
        let length = wrapped_keys.len();
        ensure!(
            (*state == TenantState::Destroyed) == (length == 0),
            "wrapped_keys has {length} bytes in state {state:?}"
        );
        ensure!(
            (*state == TenantState::Enabled) == disabled_at.is_none(),
            "disabled_at is {disabled_at:?} in state {state:?}"
        );
        Ok(())
    }
}

fn check_snapshots(snapshots: &[Snapshot]) -> Result<(), FormatError> {
    let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
    for snapshot in snapshots {
        let is_unique = ids.insert(snapshot.id) && snapshot.name.as_ref().is_none_or(|name| names.insert(name));
        ensure!(is_unique, "snapshot {} repeats an id or a name", snapshot.id);
        check_disk_size(snapshot.size)?;
    }
    Ok(())
}

impl Invariants for SnapshotPage {
    fn check_invariants(&self) -> Result<(), FormatError> {
        check_snapshots(&self.snapshots)
    }
}

impl Invariants for LogDescriptor {
    fn check_invariants(&self) -> Result<(), FormatError> {
        let floors = &self.floors;
        ensure!(!floors.is_empty(), "a log has no lanes");
        let store_count = self.log_stores.len();
        ensure!([0, LOG_STORE_COUNT].contains(&store_count), "a log has {store_count} log stores");
        for LaneGroup { number, members, floors, ends, .. } in &self.lane_groups {
            ensure!(
                members.len() >= WRITE_QUORUM
                    && members.is_sorted_by(|left, right| left < right)
                    && members.iter().all(|member| usize::from(*member) < store_count)
                    && floors.len().is_multiple_of(members.len())
                    && (1..=LANES_PER_RANGE).contains(&(floors.len() / members.len())),
                "lane group {number} has {} lanes in members {members:?} of {store_count} log stores",
                floors.len()
            );
            ensure!(
                [0, floors.len()].contains(&ends.len()),
                "lane group {number} has {} ends for {} lanes",
                ends.len(),
                floors.len()
            );
        }
        check_server_groups(self)?;
        ensure!(
            !self.is_degraded || self.features.contains(Features::WRITES_FORMAT_6),
            "is_degraded is set in a descriptor without format 6"
        );
        ensure!(
            self.state != LogState::Active || self.evicted_attachment.is_none(),
            "an active log has evicted_attachment set"
        );
        if let LogState::Recovered(outcome) = &self.state {
            let seals = &outcome.seals;
            ensure!(
                seals.len() == floors.len() && seals.iter().zip(floors).all(|(seal, floor)| seal >= floor),
                "seals {seals:?} are not at or above the floors {floors:?}"
            );
            let damaged_disks = BTreeSet::from_iter(&outcome.damaged_disks);
            let unlisted = outcome.archive.disks.iter().find(|key| !damaged_disks.contains(key));
            ensure!(unlisted.is_none(), "the archived disk {unlisted:?} is not in damaged_disks");
        }
        Ok(())
    }
}

fn check_server_groups(descriptor: &LogDescriptor) -> Result<(), FormatError> {
    let LogDescriptor { server_groups: groups, next_server_group_number: next_number, features, .. } = descriptor;
    ensure!(groups.is_sorted_by(|left, right| left.number < right.number), "server groups are not in order of number");
    for ServerGroup { number, members, .. } in groups {
        ensure!(
            features.contains(Features::WRITES_FORMAT_5) && descriptor.bucket_id.is_some(),
            "server group {number} is in a descriptor without format 5 or without bucket_id"
        );
        ensure!(number < next_number, "server group {number} is not below next_server_group_number={next_number}");
        let zone_count = BTreeSet::from_iter(members.iter().map(|member| &member.zone)).len();
        let incarnation_count = BTreeSet::from_iter(members.iter().map(|member| member.incarnation)).len();
        ensure!(
            SERVER_GROUP_SIZES.contains(&members.len()) && [zone_count, incarnation_count] == [members.len(); 2],
            "server group {number} has {} members with {zone_count} zones and {incarnation_count} incarnations",
            members.len()
        );
    }
    Ok(())
}

impl Invariants for Directory {
    fn check_invariants(&self) -> Result<(), FormatError> {
        let mut end_chunk = 0;
        for entry in self.entries() {
            let first_chunk = u64::from(entry.index);
            ensure!(
                first_chunk >= end_chunk && entry.detail > 0,
                "the page at chunk {first_chunk} overlaps or is empty"
            );
            end_chunk = first_chunk + u64::from(entry.detail);
        }
        ensure!(end_chunk <= MAX_CHUNK_COUNT, "a page ends at chunk {end_chunk}, beyond {MAX_CHUNK_COUNT}");
        Ok(())
    }
}

impl Invariants for FragmentTable {
    fn check_invariants(&self) -> Result<(), FormatError> {
        for fragments in self.entries().chunk_by(|left, right| left.index == right.index) {
            let mut live_blocks = 0;
            for fragment in fragments {
                let (chunk, masks) = (fragment.index, fragment.detail);
                ensure!(
                    masks.live & !masks.stored == 0,
                    "chunk {chunk} has live blocks that are not stored: {masks:?}"
                );
                ensure!(masks.live & live_blocks == 0, "chunk {chunk} has a block that is live in two fragments");
                live_blocks |= masks.live;
            }
        }
        // A table is sorted by construction.
        let last_chunk = self.entries().last().map_or(0, |entry| u64::from(entry.index));
        ensure!(last_chunk < MAX_CHUNK_COUNT, "table index {last_chunk} is not below {MAX_CHUNK_COUNT}");
        Ok(())
    }
}

impl Invariants for ChangeSet {
    fn check_invariants(&self) -> Result<(), FormatError> {
        for range in &self.zeroed {
            ensure!(
                range.start <= range.end && range.end <= MAX_BLOCK_COUNT,
                "zeroed range {range:?} is reversed or ends beyond block {MAX_BLOCK_COUNT}"
            );
        }
        ensure!(
            self.zeroed.is_sorted_by(|left, right| left.end <= right.start),
            "zeroed ranges overlap or are unsorted"
        );
        self.fragments.check_invariants()
    }
}

impl Invariants for Record {
    fn check_invariants(&self) -> Result<(), FormatError> {
        for (index, data) in &self.blocks {
            ensure!(*index < MAX_BLOCK_COUNT, "block index {index} is not below {MAX_BLOCK_COUNT}");
            ensure!(data.len() == BLOCK_SIZE, "block {index} has {} bytes", data.len());
        }
        self.changes.check_invariants()
    }
}
