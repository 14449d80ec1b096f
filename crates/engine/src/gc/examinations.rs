//! Merges the examinations of one disk that several jobs of this host request.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use wakedisk_format::DiskKey;

/// Each lock has the number of the last request before its holder began.
#[derive(Default)]
pub(super) struct ExaminationLocks {
    locks: Mutex<BTreeMap<DiskKey, Weak<AsyncMutex<u64>>>>,
    request_count: AtomicU64,
}

impl ExaminationLocks {
    /// Waits for the running examination of `key`. Returns `None` if `is_mergeable`, and another one has begun after this
    /// call, and has ended.
    pub async fn begin_examination(&self, key: &DiskKey, is_mergeable: bool) -> Option<OwnedMutexGuard<u64>> {
        let request_number = self.request_count.fetch_add(1, Relaxed) + 1;
        let lock = {
            let mut locks = self.locks.lock();
            if request_number.is_multiple_of(256) {
                locks.retain(|_, lock| lock.strong_count() > 0);
            }
            let lock = locks.get(key).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(key.clone(), Arc::downgrade(&lock));
            lock
        };
        let mut guard = lock.lock_owned().await;
        if is_mergeable && *guard >= request_number {
            return None;
        }
        *guard = self.request_count.load(Relaxed);
        Some(guard)
    }
}
