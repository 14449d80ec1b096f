//! Describes and lists tenants.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use wakedisk_format::{
    TENANTS_PREFIX, TenantMarker, TenantName, TenantRecord, TenantState, format_tenant_key, parse_tenant_key,
};
use wakedisk_store::{Class, MAX_KEYS_PER_REQUEST};

use super::admin::TenantAdmin;
use super::info::{TenantETags, TenantInfo};
use super::markers::{CONCURRENT_RECORD_COUNT, check_keys, resolve_state};
use crate::error::{EngineError, Result};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct TenantPage {
    pub tenants: Vec<TenantInfo>,
    /// The tenants whose records are missing or outdated, or fail verification.
    pub unreadable_names: Vec<TenantName>,
    pub next_after: Option<TenantName>,
}

impl TenantAdmin {
    /// Returns `None` unless both `marker` and `record` are disabled. The later of their times counts.
    pub(super) fn get_destroyable_time(&self, marker: Option<&TenantMarker>, record: &TenantRecord) -> Option<u64> {
        let marker = marker.filter(|marker| marker.id.is_some());
        let disabled_at = record.disabled_at?.max(marker.map_or(record.disabled_at, |marker| marker.disabled_at)?);
        let is_disabled = resolve_state(marker, record) == TenantState::Disabled;
        is_disabled.then(|| disabled_at.saturating_add(self.config.tenant_destroy_delay.as_secs()))
    }

    pub(super) fn describe_tenant(
        &self,
        name: &TenantName,
        marker: Option<&TenantMarker>,
        record: &TenantRecord,
    ) -> TenantInfo {
        let &TenantRecord { id, is_shared, created_at, source_id, active_key_index, .. } = record;
        let state = resolve_state(marker, record);
        let disabled_at = record.disabled_at.max(marker.and_then(|marker| marker.disabled_at));
        TenantInfo {
            name: name.clone(),
            id,
            state,
            is_shared,
            created_at,
            disabled_at: disabled_at.filter(|_| state != TenantState::Enabled),
            destroyable_at: self.get_destroyable_time(marker, record),
            key_version: if state == TenantState::Destroyed { 0 } else { active_key_index.saturating_add(1) },
            master_key_id: record.get_master_key_id(),
            source_id,
        }
    }

    /// Fails with [`EngineError::KeyUnavailable`] for a record that is lost, outdated or unreadable.
    pub async fn get_tenant(&self, name: &TenantName) -> Result<TenantInfo> {
        let stores = self.keys.get_verified_stores().await?;
        let marker = stores.read_marker(name).await?;
        let record = stores.read_record(name, marker.as_ref()).await?;
        let info = self.describe_tenant(name, marker.as_ref(), &record);
        // A host that lacks the master key can still show its id.
        if let (Ok(keys), false) = (stores.key_store.unwrap_keys(name, &record), info.state == TenantState::Destroyed) {
            check_keys(name, marker.as_ref(), &keys)?;
        }
        Ok(info)
    }

    /// Returns the next page of the names that have a record or a marker, and the `after` of the page that follows.
    pub(super) async fn list_names(
        &self,
        after: Option<&TenantName>,
    ) -> Result<(BTreeMap<TenantName, TenantETags>, Option<TenantName>)> {
        let (stores, after_key) = (self.keys.get_verified_stores().await?, after.map(format_tenant_key));
        let (records, markers) = futures::join!(
            stores.key_store.list_tenant_keys(after_key.as_deref(), MAX_KEYS_PER_REQUEST),
            stores.main_store.list_page(
                Class::Control.into(),
                TENANTS_PREFIX,
                after_key.as_deref(),
                MAX_KEYS_PER_REQUEST
            )
        );
        let (mut names, mut last_names) = (BTreeMap::<_, TenantETags>::new(), Vec::new());
        for (index, page) in [records?, markers].into_iter().enumerate() {
            last_names.extend(
                page.objects
                    .iter()
                    .rev()
                    .find_map(|object| parse_tenant_key(&object.key))
                    .filter(|_| page.is_truncated),
            );
            for object in page.objects {
                if let Some(name) = parse_tenant_key(&object.key) {
                    names.entry(name).or_default()[index] = Some(object.etag);
                }
            }
        }
        let next_after = last_names.into_iter().min();
        names.retain(|name, _| next_after.as_ref().is_none_or(|last| name <= last));
        Ok((names, next_after))
    }

    pub async fn list_tenants(&self, after: Option<&TenantName>) -> Result<TenantPage> {
        let (names, next_after) = self.list_names(after).await?;
        let mut page = TenantPage { next_after, ..TenantPage::default() };
        let read_tenant = |(name, etags): (TenantName, TenantETags)| async move {
            let known = self.listed_tenants.lock().get(&name).filter(|(known_etags, _)| *known_etags == etags).cloned();
            let result = match known {
                Some((_, info)) => Ok(info),
                None => self.get_tenant(&name).await,
            };
            self.listed_tenants.lock().extend(result.iter().map(|info| (name.clone(), (etags.clone(), info.clone()))));
            (result, name)
        };
        let mut reads = stream::iter(names).map(read_tenant).buffered(CONCURRENT_RECORD_COUNT).boxed();
        while let Some((result, name)) = reads.next().await {
            match result {
                Err(EngineError::KeyUnavailable(_)) => page.unreadable_names.push(name),
                Err(EngineError::NotFound(_)) => {}
                result => page.tenants.push(result?),
            }
        }
        Ok(page)
    }
}
