//! Serializes this host's operations on each disk name.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use wakedisk_format::DiskName;

#[derive(Default)]
pub(crate) struct NameLocks(Mutex<FxHashMap<DiskName, Weak<AsyncMutex<()>>>>);

impl NameLocks {
    pub async fn lock_name(&self, name: &DiskName) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            if locks.len() == locks.capacity() {
                locks.retain(|_, lock| lock.strong_count() > 0);
            }
            locks.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
                let lock = Arc::default();
                locks.insert(name.clone(), Arc::downgrade(&lock));
                lock
            })
        };
        lock.lock_owned().await
    }
}
