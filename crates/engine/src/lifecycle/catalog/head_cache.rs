//! Live heads from earlier listings. A LIST of `heads/` shows the ETags of many, and costs as much as 12 GETs.

use std::collections::BTreeMap;

use futures::future::join_all;
use rustc_hash::FxBuildHasher;
use wakedisk_format::{DiskKey, DiskState};

use super::REQUESTER;
use crate::bucket::{HeadStore, StoredHead, compare_keys};

const CAPACITY: usize = 100_000;
/// Where tombstones leave fewer live heads in a LIST, they are read instead.
const MIN_HEADS_PER_LIST: usize = 32;

pub(super) struct HeadCache(quick_cache::sync::Cache<DiskKey, StoredHead, quick_cache::UnitWeighter, FxBuildHasher>);

impl HeadCache {
    pub fn new() -> Self {
        let weighter = quick_cache::UnitWeighter;
        Self(quick_cache::sync::Cache::with(1024, CAPACITY as u64, weighter, FxBuildHasher, Default::default()))
    }

    pub fn insert_head(&self, stored: &StoredHead) {
        if stored.head.state == DiskState::Live {
            self.0.insert(stored.key.clone(), stored.clone());
        }
    }

    /// Returns cached heads that a new listing shows to be current. `keys` are in the order of listings.
    pub async fn find_current_heads(&self, heads: &HeadStore, keys: &[DiskKey]) -> BTreeMap<DiskKey, StoredHead> {
        let cached = Vec::from_iter(keys.iter().filter_map(|key| self.0.get(key)));
        if 2 * cached.len() <= keys.len() {
            return BTreeMap::new();
        }
        let mut etags = heads.list_etags(REQUESTER, &cached[0].key.name).await;
        let is_covered =
            |stored: &StoredHead| etags.last().is_some_and(|(last, _)| compare_keys(&stored.key, last).is_le());
        let covered_count = cached.partition_point(is_covered);
        if covered_count >= MIN_HEADS_PER_LIST {
            // The listings overlap, since the share of tombstones varies.
            let starts = cached[covered_count..].iter().step_by(covered_count * 7 / 8);
            etags.extend(join_all(starts.map(|start| heads.list_etags(REQUESTER, &start.key.name))).await.concat());
        }
        let etags = BTreeMap::from_iter(etags);
        let current = cached.into_iter().filter(|stored| etags.get(&stored.key) == Some(&stored.etag));
        current.map(|stored| (stored.key.clone(), stored)).collect()
    }
}
