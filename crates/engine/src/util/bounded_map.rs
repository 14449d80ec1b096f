//! A map that evicts entries beyond its capacity, in a deterministic order.

use std::hash::Hash;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

pub(crate) type BoundedMap<K, T> = Mutex<Cache<K, T, UnitWeighter, FxBuildHasher>>;

pub(crate) fn create_bounded_map<K: Eq + Hash, T>(capacity: u64) -> BoundedMap<K, T> {
    Mutex::new(Cache::with(1024, capacity, UnitWeighter, FxBuildHasher, DefaultLifecycle::default()))
}
