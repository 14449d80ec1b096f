//! The disks that are awake on this host.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_format::DiskName;

use super::Disk;

#[derive(Default)]
pub(crate) struct OpenDisks(Mutex<BTreeMap<DiskName, Arc<Disk>>>);

impl OpenDisks {
    pub fn get_all(&self) -> Vec<Arc<Disk>> {
        let mut disks = self.0.lock();
        disks.retain(|_, disk| !disk.is_closed());
        disks.values().cloned().collect()
    }

    pub fn get(&self, name: &DiskName) -> Option<Arc<Disk>> {
        self.0.lock().get(name).filter(|disk| !disk.is_closed()).cloned()
    }

    pub fn insert(&self, disk: Arc<Disk>) {
        self.0.lock().insert(disk.name().clone(), disk);
    }
}
