//! The target's tenants. Each has keys of its own, and follows the state of the source's tenant with its name.

use futures::{StreamExt, stream};
use wakedisk_api::{Client, Tenant, TenantState as SourceState};
use wakedisk_engine::{EngineError, TenantAdmin, TenantInfo, TenantName, TenantState};

use crate::error::{BackupError, Result, allow_absent};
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

/// Only the target's own delay ends in a destruction, so a faulty source cannot erase a backup at once.
async fn follow_tenant(worker: &Worker, own: &TenantInfo, source_state: SourceState) -> Result<(), EngineError> {
    let tenants = &worker.engine.tenants;
    let own = match (source_state, own.state) {
        (SourceState::Enabled, TenantState::Disabled) => tenants.enable_tenant(&own.name).await?,
        (SourceState::Disabled | SourceState::Destroyed, TenantState::Enabled) => {
            tenants.disable_tenant(&own.name).await?
        }
        _ => own.clone(),
    };
    let is_due = own.destroyable_at.is_some_and(|time| time <= worker.catalog.get_unix_seconds());
    if source_state == SourceState::Destroyed && is_due {
        tenants.destroy_tenant(&own.name, own.id).await?;
        tracing::warn!(tenant = %own.name, "destroyed the tenant, since the source has");
    }
    Ok(())
}

/// Gives each tenant that a backup has created the state of the source's. One that the source lacks stays unchanged.
/// Returns the first failure.
pub(crate) async fn follow_tenants(worker: &Worker) -> Result<()> {
    let (tenants, mut followers, mut after) = (&worker.engine.tenants, Vec::new(), None);
    let mut has_page = tenants.keys.has_key_store();
    while has_page {
        let page = tenants.list_tenants(after.as_ref()).await?;
        followers.extend(
            page.tenants.into_iter().filter(|own| own.source_id.is_some() && own.state != TenantState::Destroyed),
        );
        (has_page, after) = (page.next_after.is_some(), page.next_after);
    }
    if followers.is_empty() {
        return Ok(());
    }
    let sources = &worker.source.select_host().await?.list_tenants().await?.tenants;
    let follow = |own: TenantInfo| async move {
        let source =
            sources.binary_search_by_key(&own.name.as_str(), |source| &source.name).map(|index| &sources[index]);
        match source.ok().filter(|source| source.id.parse().ok() == own.source_id) {
            Some(source) => follow_tenant(worker, &own, source.state).await,
            None => Ok(()),
        }
    };
    let results: Vec<_> =
        stream::iter(followers).map(follow).buffer_unordered(CONCURRENT_CHANGE_COUNT).boxed().collect().await;
    results.into_iter().try_for_each(|result| result.map_err(BackupError::from))
}
