//! The newest version of each head that this process has seen lately. A DELETE of packs looks up their disks here, so its
//! check does not depend on `RecentHeads`, which a scan of all heads overflows.

use std::collections::{BTreeMap, BTreeSet};

use wakedisk_format::{DiskId, Head};

/// A version is kept for this many heartbeats, which is more than a takeover usually adds to a descriptor's `swap_count`.
pub(super) const RETAINED_HEARTBEAT_COUNT: u64 = 10;
/// At this size, the entries that were not recorded by the last `MAX_ENTRY_COUNT / 2` reads and writes are evicted.
const MAX_ENTRY_COUNT: usize = 65_536;

#[derive(Debug, Clone, Copy)]
pub(super) struct VersionId {
    disk_id: DiskId,
    swap_count: u64,
    nonce: u64,
}

impl VersionId {
    /// Returns `None` if `body` is damaged.
    pub fn decode(key: &str, body: &[u8]) -> Option<Self> {
        let head = Head::decode(key, body).ok()?;
        Some(Self { disk_id: head.id, swap_count: head.swap_count, nonce: head.nonce })
    }

    /// Returns whether `current` is a version of the same disk that cannot have followed `self`.
    pub fn is_rolled_back_to(self, current: Self) -> bool {
        self.disk_id == current.disk_id
            && (self.swap_count > current.swap_count
                || self.swap_count == current.swap_count && self.nonce != current.nonce)
    }
}

struct Entry {
    version: VersionId,
    sequence: u64,
    heartbeat_count: u64,
    /// The value of [`PackOwnerHeads::check_count`] when the head was last requested.
    check_count: u64,
    /// A DELETE of the disk's packs has been attempted, and none has succeeded since.
    has_pending_delete: bool,
}

#[derive(Default)]
pub(super) struct PackOwnerHeads {
    entries: BTreeMap<String, Entry>,
    next_sequence: u64,
    heartbeat_count: u64,
    /// The number of completed checks of the bucket. A restore may have preceded each of them.
    pub check_count: u64,
}

impl PackOwnerHeads {
    /// `version` is `None` for a missing or damaged head, whose repair may go back to an older version. `check_count` is
    /// from before the request.
    pub fn record_version(&mut self, key: &str, version: Option<VersionId>, check_count: u64) {
        let Some(version) = version else {
            self.entries.remove(key);
            return;
        };
        let previous = self.entries.get(key);
        if previous.is_some_and(|entry| entry.version.is_rolled_back_to(version)) {
            return;
        }
        let has_pending_delete = previous.is_some_and(|entry| entry.has_pending_delete);
        let (sequence, heartbeat_count) = (self.next_sequence, self.heartbeat_count);
        self.next_sequence += 1;
        let entry = Entry { version, sequence, heartbeat_count, check_count, has_pending_delete };
        self.entries.insert(key.to_owned(), entry);
        if self.entries.len() >= MAX_ENTRY_COUNT {
            self.entries.retain(|_, entry| sequence - entry.sequence < MAX_ENTRY_COUNT as u64 / 2);
        }
    }

    pub fn record_heartbeat(&mut self) {
        self.heartbeat_count += 1;
    }

    /// The caller must have ruled out a rollback. A version stays until the retry of its pending DELETE has checked it.
    pub fn remove_expired_versions(&mut self) {
        let min_heartbeat_count = self.heartbeat_count.saturating_sub(RETAINED_HEARTBEAT_COUNT);
        self.entries.retain(|_, entry| {
            entry.heartbeat_count >= min_heartbeat_count
                || entry.has_pending_delete && entry.check_count < self.check_count
        });
    }

    fn iter_entries(&mut self, disk_ids: &BTreeSet<DiskId>) -> impl Iterator<Item = (&String, &mut Entry)> {
        let entries = (!disk_ids.is_empty()).then(|| self.entries.iter_mut());
        entries.into_iter().flatten().filter(|(_, entry)| disk_ids.contains(&entry.version.disk_id))
    }

    pub fn set_pending_delete(&mut self, disk_ids: &BTreeSet<DiskId>, has_pending_delete: bool) {
        self.iter_entries(disk_ids).for_each(|(_, entry)| entry.has_pending_delete = has_pending_delete);
    }

    /// Returns the heads of `disk_ids` that have not been requested since check number `check_count` ended.
    pub fn list_unchecked(&mut self, disk_ids: &BTreeSet<DiskId>, check_count: u64) -> Vec<(String, VersionId)> {
        let entries = self.iter_entries(disk_ids).filter(|(_, entry)| entry.check_count < check_count);
        entries.map(|(key, entry)| (key.clone(), entry.version)).collect()
    }

    pub fn mark_checked(&mut self, versions: &[(String, VersionId)], check_count: u64) {
        for (key, _) in versions {
            if let Some(entry) = self.entries.get_mut(key) {
                entry.check_count = entry.check_count.max(check_count);
            }
        }
    }
}

#[test]
fn eviction_bounds_the_entries_and_keeps_the_newest_half() {
    let (mut heads, record_count) = (PackOwnerHeads::default(), 2 * MAX_ENTRY_COUNT);
    for index in 0..record_count {
        let version = VersionId { disk_id: 1.into(), swap_count: 0, nonce: 0 };
        heads.record_version(&index.to_string(), Some(version), 0);
        assert!(heads.entries.len() < MAX_ENTRY_COUNT);
    }
    let mut newest_indices = record_count - MAX_ENTRY_COUNT / 2..record_count;
    assert!(newest_indices.all(|index| heads.entries.contains_key(&index.to_string())));
}
