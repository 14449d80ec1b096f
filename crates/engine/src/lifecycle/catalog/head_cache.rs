//! Live heads from earlier listings. A LIST of `heads/` shows the ETags of many, and costs as much as 12 GETs.

use std::collections::BTreeMap;

use rustc_hash::FxBuildHasher;
use wakedisk_format::{DiskName, DiskState};

use super::REQUESTER;
use crate::bucket::{HeadStore, StoredHead};

const CAPACITY: usize = 100_000;

pub(super) struct HeadCache(quick_cache::sync::Cache<DiskName, StoredHead, quick_cache::UnitWeighter, FxBuildHasher>);

impl HeadCache {
    pub fn new() -> Self {
        let weighter = quick_cache::UnitWeighter;
        Self(quick_cache::sync::Cache::with(1024, CAPACITY as u64, weighter, FxBuildHasher, Default::default()))
    }

    pub fn insert_head(&self, stored: &StoredHead) {
        if stored.head.state == DiskState::Live {
            self.0.insert(stored.key.name.clone(), stored.clone());
        }
    }

    /// Returns cached heads that a new listing shows to be current. `names` are in the order of listings.
    pub async fn find_current_heads(&self, heads: &HeadStore, names: &[&DiskName]) -> BTreeMap<DiskName, StoredHead> {
        let cached = Vec::from_iter(names.iter().filter_map(|name| self.0.get(*name)));
        if 2 * cached.len() <= names.len() {
            return BTreeMap::new();
        }
        let cached_keys = Vec::from_iter(cached.iter().map(|stored| &stored.key));
        let listed = heads.list_selected_heads(REQUESTER, &cached_keys).await;
        let current = cached
            .into_iter()
            .filter(|stored| listed.get(&stored.key).is_some_and(|listed| listed.etag == stored.etag));
        current.map(|stored| (stored.key.name.clone(), stored)).collect()
    }
}
