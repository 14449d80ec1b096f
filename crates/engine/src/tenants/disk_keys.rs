//! The keys that one disk needs. They stay usable for as long as anything holds them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use wakedisk_cache::LocalCipher;
use wakedisk_format::{
    DiskId, DiskTenant, FormatError, KeyId, Location, SecretKey, SectionCipher, TenantName, decode_frame,
    get_section_key_id,
};
use wakedisk_store::Environment;
use zeroize::Zeroizing;

struct DataKeys {
    all: Vec<Arc<SecretKey>>,
    active: Arc<SecretKey>,
}

impl DataKeys {
    fn insert_keys(&mut self, keys: Vec<Arc<SecretKey>>) {
        let known_ids = BTreeSet::from_iter(self.all.iter().map(|key| key.id()));
        self.all.extend(keys.into_iter().filter(|key| !known_ids.contains(&key.id())));
    }
}

/// What the key store has last said about a loaded tenant.
#[derive(Clone, Default)]
pub(super) struct KeyStatus {
    /// When the last read was sent that has supplied every recorded key, or a revocation.
    pub read_at: Option<Instant>,
    /// Why the tenant's disks must sleep.
    pub revocation: Option<String>,
}

/// The unwrapped keys of one tenant.
pub(super) struct TenantKeys {
    pub name: TenantName,
    pub id: KeyId,
    /// Derived from the first key, so that the cache survives a rotation.
    local_cipher: Arc<LocalCipher>,
    data_keys: RwLock<DataKeys>,
    pub status: watch::Sender<KeyStatus>,
}

impl TenantKeys {
    /// `keys` has an element at `active_index`.
    pub fn new(name: TenantName, keys: Vec<Arc<SecretKey>>, active_index: usize) -> Arc<Self> {
        let (first, active) = (&keys[0], keys[active_index].clone());
        let id = first.id();
        let local_cipher = Arc::new(LocalCipher::new(id.0, &first.derive_secret("cache")));
        let data_keys = DataKeys { all: keys, active }.into();
        Arc::new(Self { name, id, local_cipher, data_keys, status: watch::Sender::default() })
    }

    /// Keeps the keys that `keys` lacks, since a restored key store may have lost some that are in use.
    pub fn add_keys(&self, keys: Vec<Arc<SecretKey>>, active_index: usize) {
        let mut data_keys = self.data_keys.write();
        data_keys.active = keys[active_index].clone();
        data_keys.insert_keys(keys);
    }

    /// Adds the keys of `other`, which has the same id, and returns `self`.
    pub fn merge_keys(self: &Arc<Self>, other: &Self) -> Arc<Self> {
        let keys = other.data_keys.read().all.clone();
        self.data_keys.write().insert_keys(keys);
        self.clone()
    }

    fn get_active_key(&self) -> Arc<SecretKey> {
        self.data_keys.read().active.clone()
    }

    fn find_key(&self, id: KeyId) -> Option<Arc<SecretKey>> {
        self.data_keys.read().all.iter().rfind(|key| key.id() == id).cloned()
    }
}

/// The keys of one tenant, as a process passes them to its successor. Has no `Debug` implementation.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExportedKeys {
    name: TenantName,
    active_index: usize,
    keys: Vec<u8>,
}

impl ExportedKeys {
    pub(super) fn into_tenant_keys(self) -> Option<Arc<TenantKeys>> {
        let keys =
            SecretKey::import_keys(&Zeroizing::new(self.keys)).ok().filter(|keys| self.active_index < keys.len())?;
        Some(TenantKeys::new(self.name, keys, self.active_index))
    }
}

struct Encryption {
    disk_id: DiskId,
    has_plaintext_base: bool,
    /// The disk's own, then those of its bases.
    tenants: Vec<Arc<TenantKeys>>,
    /// In the same order.
    local_ciphers: Vec<Arc<LocalCipher>>,
}

/// Encrypts what a disk writes, and decrypts what it reads.
#[derive(Clone)]
pub struct DiskKeys(Option<Arc<Encryption>>);

/// An uncompressed frame, with the cipher under which it may be cached.
#[derive(Clone)]
pub(crate) struct DecodedFrame {
    pub data: Bytes,
    pub cipher: Option<Arc<LocalCipher>>,
}

impl DiskKeys {
    /// For a disk without a tenant, and for pages.
    pub(crate) const PLAINTEXT: Self = Self(None);

    /// `tenants` are `tenant`, and then its bases.
    pub(super) fn new(disk_id: DiskId, tenant: &DiskTenant, tenants: Vec<Arc<TenantKeys>>) -> Self {
        let local_ciphers = tenants.iter().map(|tenant| tenant.local_cipher.clone()).collect();
        Self(Some(Arc::new(Encryption {
            disk_id,
            has_plaintext_base: tenant.has_plaintext_base,
            tenants,
            local_ciphers,
        })))
    }

    fn get_tenants(&self) -> &[Arc<TenantKeys>] {
        self.0.as_ref().map_or(&[], |encryption| &encryption.tenants)
    }

    /// Returns the cipher of one record, or of packs whose ids no other cipher with its salt is given.
    pub(crate) fn create_cipher(&self, environment: &(dyn Environment + 'static)) -> Option<SectionCipher> {
        Some(SectionCipher::new(self.get_tenants().first()?.get_active_key(), environment.generate_id()))
    }

    /// Returns the cipher for local files with the disk's own data.
    pub fn get_local_cipher(&self) -> Option<&Arc<LocalCipher>> {
        self.get_local_ciphers().first()
    }

    /// Includes those of the bases.
    pub(crate) fn get_local_ciphers(&self) -> &[Arc<LocalCipher>] {
        self.0.as_ref().map_or(&[], |encryption| &encryption.local_ciphers)
    }

    /// Returns the key that `section` names. If there is none, returns another, with which its decoding fails.
    fn select_key(&self, section: &[u8]) -> Option<(Arc<SecretKey>, &TenantKeys)> {
        let (own, id) = (self.get_tenants().first()?, get_section_key_id(section));
        let found = self.get_tenants().iter().find_map(|tenant| Some((tenant.find_key(id?)?, &**tenant)));
        Some(found.unwrap_or_else(|| (own.get_active_key(), own)))
    }

    pub(crate) fn select_record_key(&self, record: &[u8]) -> Option<Arc<SecretKey>> {
        self.select_key(record).map(|(key, _)| key)
    }

    fn select_frame_tenant(&self, location: Location, entry: &[u8]) -> Option<(Arc<SecretKey>, &TenantKeys)> {
        let Encryption { disk_id, has_plaintext_base, .. } = **self.0.as_ref()?;
        let is_plaintext =
            has_plaintext_base && location.pack.disk_id != disk_id && get_section_key_id(entry).is_none();
        if is_plaintext { None } else { self.select_key(entry) }
    }

    pub(crate) fn select_frame_key(&self, location: Location, entry: &[u8]) -> Option<Arc<SecretKey>> {
        self.select_frame_tenant(location, entry).map(|(key, _)| key)
    }

    pub(crate) fn decode_frame(&self, location: Location, entry: &[u8]) -> Result<DecodedFrame, FormatError> {
        let (key, tenant) = self.select_frame_tenant(location, entry).unzip();
        let cipher = tenant.map(|tenant| tenant.local_cipher.clone());
        Ok(DecodedFrame { data: decode_frame(location, entry, key.as_deref())?, cipher })
    }

    /// Waits until the key store has supplied each tenant's current record, for a read that was sent after this call.
    pub(crate) async fn wait_for_refresh(&self) {
        let start = Instant::now();
        for tenant in self.get_tenants() {
            drop(tenant.status.subscribe().wait_for(|status| status.read_at >= Some(start)).await);
        }
    }

    /// Waits until the disk's tenant is disabled or destroyed, and returns that cause. The caller must sleep the disk.
    pub async fn wait_until_revoked(&self) -> String {
        let Some(tenant) = self.get_tenants().first() else { return std::future::pending().await };
        let mut receiver = tenant.status.subscribe();
        let status = receiver.wait_for(|status| status.revocation.is_some()).await.expect("self holds the sender");
        status.revocation.clone().unwrap_or_default()
    }

    pub(crate) fn export_keys(&self) -> Vec<ExportedKeys> {
        let export_tenant = |tenant: &Arc<TenantKeys>| {
            let DataKeys { all, active } = &*tenant.data_keys.read();
            let active_index = all.iter().position(|key| key.id() == active.id()).expect("all includes active");
            ExportedKeys { name: tenant.name.clone(), active_index, keys: SecretKey::export_keys(all).to_vec() }
        };
        self.get_tenants().iter().map(export_tenant).collect()
    }
}
