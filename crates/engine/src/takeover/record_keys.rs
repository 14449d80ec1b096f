//! The keys of the disks whose records a takeover copies.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wakedisk_format::{DiskId, DiskTenant};

use crate::error::Result;
use crate::tenants::{DiskKeys, KeyProvider};

/// The disks with a tenant. The records of any other must be plaintext, so an omission here leaks nothing.
pub(super) type DiskTenants = BTreeMap<DiskId, DiskTenant>;

#[derive(Default)]
pub(super) struct RecordKeys(Mutex<BTreeMap<DiskId, (DiskTenant, Result<DiskKeys>)>>);

impl RecordKeys {
    /// Waits for the key store for at most a second.
    pub async fn load_keys(&self, provider: &KeyProvider, disk_id: DiskId, tenant: Option<&DiskTenant>) {
        if let Some(tenant) = tenant {
            let keys = provider.load_record_keys(disk_id, Some(tenant)).await;
            self.0.lock().insert(disk_id, (tenant.clone(), keys));
        }
    }

    pub fn get_keys(&self, disk_id: DiskId) -> Result<DiskKeys> {
        self.0.lock().get(&disk_id).map_or(Ok(DiskKeys::PLAINTEXT), |(_, keys)| keys.clone())
    }

    pub fn select_tenants(&self, disk_ids: impl Iterator<Item = DiskId>) -> DiskTenants {
        let (disks, mut tenants) = (self.0.lock(), DiskTenants::new());
        for (disk_id, (tenant, _)) in disk_ids.filter_map(|disk_id| disks.get_key_value(&disk_id)) {
            tenants.entry(*disk_id).or_insert_with(|| tenant.clone());
        }
        tenants
    }
}
