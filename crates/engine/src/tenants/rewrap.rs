//! The change of the master key.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use az::StrictAs;
use futures::{StreamExt, stream};
use wakedisk_format::{
    KeyId, KeyStoreBinding, MASTER_KEY_RECORD_KEY, MasterKeyRecord, TenantMarker, TenantName, TenantRecord,
    TenantState, format_tenant_key,
};

use super::admin::TenantAdmin;
use super::binding::{BoundStores, Effect};
use super::key_store::COMMAND_TIMEOUT;
use super::markers::{CONCURRENT_RECORD_COUNT, describe_absent_tenant, require_record};
use crate::error::{EngineError, Result};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RewrapReport {
    pub master_key_id: KeyId,
    /// The tenants that had another master key.
    pub rewrapped_count: u64,
}

fn describe_race() -> EngineError {
    EngineError::Conflict("another rewrap has selected another master key".to_owned())
}

impl BoundStores {
    /// Wraps the keys of `name` with the key store's master key, and writes the record once for each `rewrap_id`, even if it
    /// has that key. `marker` is absent for a pending tenant. Also returns whether it had another master key.
    pub(super) async fn rewrap_record(
        &self,
        name: &TenantName,
        marker: Option<&TenantMarker>,
    ) -> Result<(TenantRecord, bool)> {
        let changed_count = &AtomicU64::new(0);
        let wrap_keys = |old: Option<TenantRecord>| async move {
            let mut record = require_record(name, marker, old)?;
            // Rule `ReadMasterKeyAfterRecord`: a later rewrap replaces the version that this write expects.
            let master = self.key_store.read_master_record(COMMAND_TIMEOUT).await?.ok_or_else(describe_race)?;
            let keys = self.unwrap_current_keys(name, marker, &record)?;
            let has_master_key = record.get_master_key_id() == Some(master.key_id);
            if record.state != TenantState::Destroyed && !(has_master_key && record.rewrap_id == master.rewrap_id) {
                record.wrap_keys(name, &keys, &self.key_store.create_master_cipher(master.key_id)?);
                (record.nonce, record.rewrap_id) = (self.generate_nonce(), master.rewrap_id);
                changed_count.fetch_add(u64::from(!has_master_key), Relaxed);
            }
            Ok(record)
        };
        let record = self.key_store.update_object(&format_tenant_key(name), wrap_keys).await?;
        Ok((record, changed_count.load(Relaxed) > 0))
    }

    /// Returns whether the tenant had another master key.
    async fn rewrap_tenant(&self, name: TenantName) -> Result<bool> {
        let mut marker = self.read_marker(&name).await?;
        if marker.as_ref().is_some_and(|marker| marker.is_pending) {
            // Rule `FencePendingCreation`: a creation that has read the previous master key must read it again.
            let keep_marker = |old: Option<_>| ready(old.ok_or_else(|| describe_absent_tenant(&name)));
            marker = Some(self.rewrite_marker(&name, keep_marker).await?);
        }
        let result = match &marker {
            // Keys that a copy of the key store has brought back become unreadable with the previous master key.
            Some(TenantMarker { is_destroyed: true, .. }) => return Ok(false),
            Some(TenantMarker { is_pending: true, .. }) => match self.rewrap_record(&name, None).await {
                Err(EngineError::NotFound(_) | EngineError::KeyUnavailable(_)) => return Ok(false),
                result => result,
            },
            marker => {
                let (record, is_changed) = match self.rewrap_record(&name, marker.as_ref()).await {
                    // It has neither a marker nor a record.
                    Err(EngineError::NotFound(_)) => return Ok(false),
                    result => result?,
                };
                // Rule `CheckMarkerAfterRewrap`: a rollback may have undone a rotation, and let the swap land.
                let marker = self.read_marker(&name).await?;
                if self.unwrap_current_keys(&name, marker.as_ref(), &record).is_err() {
                    self.rewrap_record(&name, marker.as_ref()).await?;
                }
                Ok((record, is_changed))
            }
        };
        result.map(|(_, is_changed)| is_changed)
    }

    /// Replaces the master keys' record by `new`, with a new nonce, unless another rewrap has begun since `old`.
    async fn swap_master_record(&self, old: &MasterKeyRecord, new: &MasterKeyRecord) -> Result<()> {
        let get_rewrap = |record: &MasterKeyRecord| (record.store_id, record.key_id, record.rewrap_id);
        let replace_record = |current: Option<MasterKeyRecord>| {
            let is_expected = current.is_some_and(|current| [old, new].map(get_rewrap).contains(&get_rewrap(&current)));
            let new = MasterKeyRecord { nonce: self.generate_nonce(), ..new.clone() };
            ready(is_expected.then_some(new).ok_or_else(describe_race))
        };
        self.key_store.update_object(MASTER_KEY_RECORD_KEY, replace_record).await.map(drop)
    }
}

impl TenantAdmin {
    /// Wraps every tenant's keys with this host's first master key. Until that has finished, hosts need the previous ones too.
    pub async fn rewrap_tenants(&self) -> Result<RewrapReport> {
        let stores = self.keys.get_stores()?;
        let previous = stores.authorize_command(Effect::ErasesKeys).await?;
        let (master_key_id, mut begun) = (stores.key_store.get_first_master_key_id()?, previous.clone());
        if previous.key_id != master_key_id {
            (begun.key_id, begun.rewrap_id) = (master_key_id, None);
            begun.previous_key_ids.retain(|id| *id != master_key_id);
            begun.previous_key_ids.push(previous.key_id);
        }
        begun.rewrap_id.get_or_insert_with(|| stores.generate_nonce());
        stores.swap_master_record(&previous, &begun).await?;

        let (mut names, mut after) = (BTreeSet::from_iter(stores.list_markers().await.into_keys()), None);
        loop {
            let (page, next_after) = self.list_names(after.as_ref()).await?;
            names.extend(page.into_keys());
            let Some(next_after) = next_after else { break };
            after = Some(next_after);
        }
        // A repetition after a timeout begins with another tenant, so that it does not spend its time on finished ones.
        let mut names = Vec::from_iter(names);
        let first_index = stores.generate_nonce().checked_rem(names.len() as u64);
        names.rotate_left(first_index.unwrap_or(0).strict_as());
        let rewraps = stream::iter(names).map(|name| stores.rewrap_tenant(name));
        let (mut rewraps, mut rewrapped_count) = (rewraps.buffer_unordered(CONCURRENT_RECORD_COUNT).boxed(), 0);
        while let Some(is_changed) = rewraps.next().await {
            rewrapped_count += u64::from(is_changed?);
        }
        stores.authorize_command(Effect::ErasesKeys).await?;
        stores.swap_master_record(&begun, &MasterKeyRecord { previous_key_ids: Vec::new(), ..begun.clone() }).await?;
        // A move that begins later refuses a copy without this rewrap. One that has begun makes it fail.
        let record_rewrap = |binding: &mut KeyStoreBinding| {
            if stores.check_copy(binding).is_ok() {
                binding.rewrap_id = begun.rewrap_id;
            }
        };
        stores.check_copy(&stores.edit_binding(record_rewrap).await?)?;
        Ok(RewrapReport { master_key_id, rewrapped_count })
    }
}
