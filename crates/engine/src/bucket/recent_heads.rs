//! The versions of heads that this process has seen lately. They show the restore of a snapshot that is too recent for
//! the process's descriptors to show it.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use super::pack_owner_heads::{RETAINED_HEARTBEAT_COUNT, VersionId};

/// Applies to reads and to writes separately, so that a scan of all heads evicts no write.
const MAX_VERSION_COUNT: usize = 64;

struct HeadVersion {
    key: String,
    /// Only a check decodes it.
    body: Bytes,
    /// The value of [`RecentHeads::heartbeat_count`] when the version was last seen.
    heartbeat_count: u64,
}

#[derive(Default)]
pub(super) struct RecentHeads {
    /// Oldest first, like `writes`.
    reads: VecDeque<HeadVersion>,
    writes: VecDeque<HeadVersion>,
    heartbeat_count: u64,
}

impl RecentHeads {
    pub fn record_version(&mut self, key: &str, body: Bytes, is_write: bool) {
        let versions = if is_write { &mut self.writes } else { &mut self.reads };
        versions.retain(|version| version.key != key || version.body != body);
        if versions.len() == MAX_VERSION_COUNT {
            versions.pop_front();
        }
        versions.push_back(HeadVersion { key: key.to_owned(), body, heartbeat_count: self.heartbeat_count });
    }

    pub fn record_heartbeat(&mut self) {
        self.heartbeat_count += 1;
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty()
    }

    pub fn remove_key(&mut self, key: &str) {
        self.retain_versions(|version| version.key != key);
    }

    /// The caller must have ruled out a rollback, since the heartbeats may otherwise have reached a restored bucket.
    pub fn remove_expired_versions(&mut self) {
        let min_heartbeat_count = self.heartbeat_count.saturating_sub(RETAINED_HEARTBEAT_COUNT);
        self.retain_versions(|version| version.heartbeat_count >= min_heartbeat_count);
    }

    fn retain_versions(&mut self, is_retained: impl Fn(&HeadVersion) -> bool) {
        self.reads.retain(&is_retained);
        self.writes.retain(&is_retained);
    }

    /// Returns each key with its recorded bodies, starting with the newest write.
    pub fn list_versions(&self) -> Vec<(String, Vec<Bytes>)> {
        let versions = self.writes.iter().rev().chain(self.reads.iter().rev());
        let list_bodies = |key: &str| {
            versions.clone().filter(|version| version.key == key).map(|version| version.body.clone()).collect()
        };
        let mut listed_keys = BTreeSet::new();
        let keys = versions.clone().map(|version| &version.key).filter(|key| listed_keys.insert(*key));
        keys.map(|key| (key.clone(), list_bodies(key))).collect()
    }
}

/// Returns whether `current_body` cannot have followed all of `earlier_bodies` at `key`. Returns false if a body is
/// damaged, since the repair of a single head may go back to an older version.
pub(super) fn is_head_rolled_back(key: &str, earlier_bodies: &[Bytes], current_body: &[u8]) -> bool {
    let earlier_versions: Option<Vec<_>> = earlier_bodies.iter().map(|body| VersionId::decode(key, body)).collect();
    let (Some(earlier_versions), Some(current)) = (earlier_versions, VersionId::decode(key, current_body)) else {
        return false;
    };
    earlier_versions.iter().any(|earlier| earlier.is_rolled_back_to(current))
}
