//! The target's tenants. Each has keys of its own, and follows the state of the source's tenant with its name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use wakedisk_api::{Client, Tenant, TenantState as SourceState};
use wakedisk_engine::{
    DiskName, Engine, EngineError, RequestScope, TenantAdmin, TenantInfo, TenantName, TenantScope, TenantState,
};
use wakedisk_format::is_replica_name;
use wakedisk_store::MAX_KEYS_PER_REQUEST;

use crate::clock::RunningClock;
use crate::error::{BackupError, Result, allow_absent};
use crate::settings::StoredSettings;
use crate::worker::Worker;

const CONCURRENT_CHANGE_COUNT: usize = 64;

/// Returns the target's tenant for the disks of the source's tenant `name`, and creates it if necessary.
pub(crate) async fn ensure_tenant(tenants: &TenantAdmin, source: &Client, name: &str) -> Result<TenantName> {
    let describe_error =
        |cause: String| EngineError::InvalidArgument(format!("tenant {name:?} of the source: {cause}"));
    let own_name = name.parse::<TenantName>().map_err(|error| describe_error(error.to_string()))?;
    if allow_absent(tenants.get_tenant(&own_name).await)?.is_none() {
        let Tenant { id, shared, .. } = source.get_tenant(name).await?;
        tenants.create_tenant(&own_name, shared, Some(id.parse().map_err(describe_error)?)).await?;
    }
    Ok(own_name)
}

/// What a pass can do for the disks of a tenant.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum TenantStatus {
    Usable,
    /// The source refuses to read its disks.
    DisabledAtSource,
    DestroyedAtSource,
    /// Its disks can neither be copied nor be restored, for this reason.
    Unusable(String),
}

#[derive(Default)]
pub(crate) struct TenantReport {
    /// Omits a tenant that is enabled at the source, and that the target lacks or cannot read.
    pub statuses: BTreeMap<String, TenantStatus>,
    pub warnings: Vec<String>,
    /// The first failure.
    pub error: Option<BackupError>,
}

/// Returns a live or retained disk that is no replica, and belongs to `tenant` or has a damaged head.
async fn find_ordinary_disk(engine: &Engine, tenant: &TenantName) -> Result<Option<DiskName>> {
    let is_ordinary = |name: &DiskName| !is_replica_name(name.as_str());
    let find = async {
        let (mut after, mut has_page) = (None, true);
        while has_page {
            let page = engine.catalog.list_disks(after.as_ref(), MAX_KEYS_PER_REQUEST).await?;
            if let Some(name) = page.disks.into_iter().map(|info| info.name).chain(page.damaged_names).find(is_ordinary)
            {
                return Ok(Some(name));
            }
            (has_page, after) = (page.next_after.is_some(), page.next_after);
        }
        let mut after = None;
        loop {
            let page = engine.catalog.list_deleted_disks(after.as_ref()).await?;
            let name = page.disks.into_iter().map(|info| info.name).chain(page.damaged_names).find(is_ordinary);
            if name.is_some() || page.next_after.is_none() {
                return Ok(name);
            }
            after = page.next_after;
        }
    };
    let scope = TenantScope { tenant: tenant.clone(), name_prefix: String::new() };
    RequestScope::run_for_tenant(Some(Arc::new(scope)), Box::pin(find)).await
}

/// `followed_id` is the result of [`TenantFollower::get_followed_id`].
fn get_tenant_status(own: &TenantInfo, followed_id: Option<String>, source: Option<&Tenant>) -> TenantStatus {
    let name = &own.name;
    match (source.map(|source| source.state), own.state) {
        _ if source.is_some_and(|source| source.id == own.id.to_string()) => TenantStatus::Unusable(format!(
            "target: tenant {name} has the source's keys, which the source can erase: a target needs its own key store"
        )),
        _ if source.zip(followed_id).is_some_and(|(source, id)| source.id != id) => TenantStatus::Unusable(format!(
            "target: tenant {name} follows another tenant than the source's with that name; see `wakedisk backup accept tenant {name}`"
        )),
        (Some(SourceState::Destroyed), _) => TenantStatus::DestroyedAtSource,
        (_, TenantState::Destroyed) => TenantStatus::Unusable(format!("target: tenant {name} is destroyed")),
        (Some(SourceState::Disabled), _) => TenantStatus::DisabledAtSource,
        (_, TenantState::Disabled) => TenantStatus::Unusable(format!("target: tenant {name} is disabled")),
        (_, TenantState::Enabled) => TenantStatus::Usable,
    }
}

pub(crate) struct TenantFollower<'a> {
    pub worker: &'a Worker,
    pub settings: &'a StoredSettings,
    pub clock: RunningClock,
}

impl TenantFollower<'_> {
    /// Returns the id of the source's tenant whose state `own` follows. `None` for a tenant that was created by hand.
    fn get_followed_id(&self, own: &TenantInfo) -> Option<String> {
        let accepted_id = self.settings.accepted_tenant_ids.get(own.name.as_str()).cloned();
        accepted_id.or_else(|| Some(own.source_id?.to_string()))
    }

    /// Returns whether `own` has been disabled for the target's `tenant-destroy-delay`, on both clocks. Starts its timer.
    async fn is_destruction_due(&self, own: &TenantInfo) -> Result<bool> {
        let (Some(disabled_at), Some(destroyable_at)) = (own.disabled_at, own.destroyable_at) else { return Ok(false) };
        let (now, delay) = (self.clock.get_time(), Duration::from_secs(destroyable_at.saturating_sub(disabled_at)));
        let stored = self.settings.destroy_timers.get(own.name.as_str()).filter(|(time, _)| *time == disabled_at);
        if let Some(elapsed) = stored.and_then(|(_, timer)| now.get_elapsed(timer)) {
            return Ok(elapsed >= delay && self.worker.catalog.get_unix_seconds() >= destroyable_at);
        }
        let start_timer = |settings: &mut StoredSettings| {
            settings.destroy_timers.insert(own.name.to_string(), (disabled_at, now.start_timer()));
        };
        self.worker.catalog.update_settings(start_timer).await.map(|_| false)
    }

    /// Gives `own` the state of the source. Returns the disk that prevents that, since it exists only in the target.
    /// Only the target's own delay ends in a destruction, so a faulty source cannot erase a backup at once.
    async fn follow_tenant(&self, own: &mut TenantInfo, source_state: SourceState) -> Result<Option<DiskName>> {
        let (engine, tenants) = (&self.worker.engine, &self.worker.engine.tenants);
        match (source_state, own.state) {
            (SourceState::Enabled, TenantState::Disabled) => *own = tenants.enable_tenant(&own.name).await?,
            (SourceState::Disabled | SourceState::Destroyed, TenantState::Enabled) => {
                if let Some(name) = find_ordinary_disk(engine, &own.name).await? {
                    return Ok(Some(name));
                }
                *own = tenants.disable_tenant(&own.name).await?;
            }
            _ => {}
        }
        if own.state == TenantState::Disabled
            && self.is_destruction_due(own).await?
            && source_state == SourceState::Destroyed
        {
            // A disabled tenant gains no disk, so this listing stays complete.
            if let Some(name) = find_ordinary_disk(engine, &own.name).await? {
                return Ok(Some(name));
            }
            *own = tenants.destroy_tenant(&own.name, own.id).await?;
            tracing::warn!(tenant = %own.name, "destroyed the tenant, since the source has");
            self.worker
                .catalog
                .update_settings(|settings| _ = settings.destroy_timers.remove(own.name.as_str()))
                .await?;
        }
        Ok(None)
    }

    async fn list_own_tenants(&self) -> Result<Vec<TenantInfo>> {
        let (mut tenants, mut after) = (Vec::new(), None);
        loop {
            let page = self.worker.engine.tenants.list_tenants(after.as_ref()).await?;
            tenants.extend(page.tenants);
            let Some(next_after) = page.next_after else { return Ok(tenants) };
            after = Some(next_after);
        }
    }

    async fn list_source_tenants(&self) -> Result<Vec<Tenant>> {
        Ok(self.worker.source.select_host(self.settings.source.as_ref()).await?.list_tenants().await?.tenants)
    }

    /// Gives each tenant that a backup has created the state of the source's. One that the source lacks stays unchanged.
    pub async fn follow_tenants(&self) -> TenantReport {
        let mut report = TenantReport::default();
        if !self.worker.engine.tenants.keys.has_key_store() {
            return report;
        }
        let (own_tenants, sources) = futures::join!(self.list_own_tenants(), self.list_source_tenants());
        let own_tenants = own_tenants.map_err(|error| report.error = Some(error)).unwrap_or_default();
        // A source without a key store answers with an error.
        let has_follower =
            own_tenants.iter().any(|own| own.state != TenantState::Destroyed && self.get_followed_id(own).is_some());
        let sources = sources.map_err(|error| report.error = report.error.take().or(has_follower.then_some(error)));
        let sources = sources.unwrap_or_default().into_iter().map(|source| (source.name.clone(), source));
        let sources = &BTreeMap::from_iter(sources);
        report.statuses.extend(sources.iter().filter_map(|(name, source)| match source.state {
            SourceState::Enabled => None,
            SourceState::Disabled => Some((name.clone(), TenantStatus::DisabledAtSource)),
            SourceState::Destroyed => Some((name.clone(), TenantStatus::DestroyedAtSource)),
        }));
        let follow = |mut own: TenantInfo| async move {
            let source = sources.get(own.name.as_str());
            let result = match source.filter(|source| Some(&source.id) == self.get_followed_id(&own).as_ref()) {
                Some(source) => self.follow_tenant(&mut own, source.state).await,
                None => Ok(None),
            };
            (get_tenant_status(&own, self.get_followed_id(&own), source), own.name, result)
        };
        let mut results = stream::iter(own_tenants).map(follow).buffered(CONCURRENT_CHANGE_COUNT).boxed();
        while let Some((status, name, result)) = results.next().await {
            report.statuses.insert(name.to_string(), status);
            match result {
                Ok(disk) => report.warnings.extend(disk.map(|disk| {
                    format!("tenant {name} does not follow the source's disable or destroy, because disk {disk} of the target may need its keys")
                })),
                Err(error) => _ = report.error.get_or_insert(error),
            }
        }
        report
    }
}

/// Release 0.5.0 lets a target use the source's key store.
#[test]
fn a_tenant_with_the_keys_of_the_source_is_unusable() {
    let get_status = |source_id: &str| {
        let source = serde_json::json!({
            "name": "acme", "id": source_id, "state": "enabled", "shared": false, "created_at": 0, "key_version": 1
        });
        let own = TenantInfo {
            name: "acme".parse().unwrap(),
            id: "0000000000000001".parse().unwrap(),
            state: TenantState::Enabled,
            is_shared: false,
            created_at: 0,
            disabled_at: None,
            destroyable_at: None,
            key_version: 1,
            master_key_id: None,
            source_id: None,
        };
        get_tenant_status(&own, None, Some(&serde_json::from_value(source).unwrap()))
    };
    assert!(matches!(get_status("0000000000000001"), TenantStatus::Unusable(_)));
    assert_eq!(get_status("0000000000000002"), TenantStatus::Usable);
}
