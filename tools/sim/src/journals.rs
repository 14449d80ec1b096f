//! The write journals of one simulated machine, which outlive its processes, and their faults.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use wakedisk_engine::AttachmentId;
use wakedisk_journal::{MemoryStorage, Storage, StorageId};

use crate::Random;
use crate::world::DiskRecord;

#[derive(Clone)]
struct Journal {
    record: Arc<DiskRecord>,
    storage: MemoryStorage,
    /// A fault may have given the next process a reason to refuse it.
    is_impaired: bool,
}

#[derive(Default)]
pub struct Journals {
    current: Mutex<BTreeMap<AttachmentId, Journal>>,
    /// Each journal as it was when it was removed.
    removed: Mutex<BTreeMap<AttachmentId, Journal>>,
}

impl Journals {
    pub fn list_attachments(&self) -> Vec<AttachmentId> {
        self.current.lock().keys().copied().collect()
    }

    pub fn find_disk(&self, attachment_id: AttachmentId) -> Option<Arc<DiskRecord>> {
        self.current.lock().get(&attachment_id).map(|journal| journal.record.clone())
    }

    pub fn is_impaired(&self, attachment_id: AttachmentId) -> bool {
        [&self.current, &self.removed]
            .iter()
            .any(|journals| journals.lock().get(&attachment_id).is_some_and(|journal| journal.is_impaired))
    }

    pub fn create_journal(&self, attachment_id: AttachmentId, record: Arc<DiskRecord>) -> Box<dyn Storage> {
        let storage = MemoryStorage::default();
        self.current.lock().insert(attachment_id, Journal { record, storage: storage.clone(), is_impaired: false });
        Box::new(storage)
    }

    pub fn open_journal(&self, attachment_id: AttachmentId) -> Option<Box<dyn Storage>> {
        Some(Box::new(self.current.lock().get(&attachment_id)?.storage.clone()))
    }

    pub fn remove_journal(&self, attachment_id: AttachmentId) {
        self.removed.lock().extend(self.current.lock().remove_entry(&attachment_id));
    }

    /// Puts a removed journal back, as if its removal had failed. Returns whether there was one.
    pub fn restore_journal(&self, attachment_id: AttachmentId) -> bool {
        let journal =
            self.removed.lock().remove(&attachment_id).map(|journal| Journal { is_impaired: true, ..journal });
        journal.map(|journal| self.current.lock().insert(attachment_id, journal)).is_some()
    }

    /// Fills the filesystem, or frees it.
    pub fn set_full(&self, is_full: bool) {
        for journal in self.current.lock().values_mut() {
            journal.storage.set_full(is_full);
            journal.is_impaired |= is_full;
        }
    }

    /// Changes one bit of each journal, while no process runs.
    pub fn corrupt_journals(&self, random: &Random) {
        for Journal { storage, is_impaired, .. } in self.current.lock().values_mut() {
            let pages = storage.list_pages();
            let (offset, mut byte) = (random.draw(random.choose(&pages)), [0]);
            storage.read(offset, &mut byte);
            storage.write(offset, &[byte[0] ^ 1 << random.draw(0..8)]);
            *is_impaired = true;
        }
    }

    /// Keeps the journals across a reboot, as a filesystem other than tmpfs would.
    pub fn reboot_machine(&self, random: &Random) {
        for Journal { storage, is_impaired, .. } in self.current.lock().values_mut() {
            storage.set_id(StorageId { boot_id: random.draw_u64().into(), file_id: 0 });
            *is_impaired = true;
        }
    }
}
