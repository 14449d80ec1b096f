//! A map that evicts entries beyond its capacity, in a deterministic order.
//!
//! It is only for caches: a miss must be answered by reading or computing the value again. A scan of more keys than the
//! capacity can miss the same ones every time, so state that work waits for, such as a timer, must not be kept here.

use std::hash::Hash;

use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

pub(crate) type BoundedMap<K, T> = Mutex<Cache<K, T, UnitWeighter, FxBuildHasher>>;

pub(crate) fn create_bounded_map<K: Eq + Hash, T>(capacity: u64) -> BoundedMap<K, T> {
    Mutex::new(Cache::with(1024, capacity, UnitWeighter, FxBuildHasher, DefaultLifecycle::default()))
}
