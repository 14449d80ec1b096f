//! The immutable objects that hold the snapshots for which a head has no room.

use crate::{Snapshot, SnapshotId, SnapshotName};

/// Identifies a [`SnapshotPage`] or a [`SnapshotDirectory`] of one disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SnapshotObjectId {
    /// The only version of the head that can publish the object.
    pub swap_count: u64,
    pub nonce: u64,
}

/// The snapshots of a disk that are not in [`crate::Head::snapshots`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PagedSnapshots {
    /// May have been deleted if `snapshot_count` is 0.
    pub directory: SnapshotObjectId,
    /// The pages of `directory` that do not count, because their snapshots were moved into the head.
    pub inlined_pages: Vec<SnapshotObjectId>,
    /// The snapshots in all other pages.
    pub snapshot_count: u64,
    /// Those of them that have a name.
    pub named_count: u64,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotPage {
    pub snapshots: Vec<Snapshot>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SnapshotDirectory {
    pub pages: Vec<SnapshotPageEntry>,
    /// An older directory without a base, whose pages count too, except `dropped_pages`.
    pub base: Option<SnapshotObjectId>,
    pub dropped_pages: Vec<SnapshotObjectId>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SnapshotPageEntry {
    pub id: SnapshotObjectId,
    /// The hash of each id and name in the page, so that a lookup reads only the page that it needs.
    pub hashes: Vec<u32>,
}

impl SnapshotPageEntry {
    pub fn new(id: SnapshotObjectId, page: &SnapshotPage) -> Self {
        let ids = page.snapshots.iter().map(|snapshot| hash_snapshot_id(snapshot.id));
        let names = page.snapshots.iter().filter_map(|snapshot| snapshot.name.as_ref()).map(hash_snapshot_name);
        Self { id, hashes: ids.chain(names).collect() }
    }
}

pub fn hash_snapshot_id(id: SnapshotId) -> u32 {
    crc_fast::crc32_iscsi(&u128::from(id).to_be_bytes())
}

pub fn hash_snapshot_name(name: &SnapshotName) -> u32 {
    crc_fast::crc32_iscsi(name.as_str().as_bytes())
}
