//! What all hosts of a target must agree on. A host's own settings can only lengthen the retention; anything that may
//! lose a restore point needs `backup accept`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wakedisk_format::BACKUP_SETTINGS_KEY;

use crate::catalog::Catalog;
use crate::clock::Timer;
use crate::error::Result;
use crate::retention::Retention;
use crate::source::SourceIdentity;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct StoredSettings {
    /// Tells this target's snapshots at the source from those of other targets. Zero until the first pass.
    pub target_id: u32,
    /// The store for which `target_id` was drawn. A copy of the bucket draws its own.
    pub store_url: String,
    /// `None` until a host of the source has reported it, which release 0.5.0 cannot.
    pub source: Option<SourceIdentity>,
    pub retention: Retention,
    /// By tenant name, the id of the source's tenant that replaces the `source_id` in the key store.
    pub accepted_tenant_ids: BTreeMap<String, String>,
    /// By tenant name, its `disabled_at` and the timer of `tenant-destroy-delay` that belongs to it.
    pub destroy_timers: BTreeMap<String, (u64, Timer)>,
}

impl StoredSettings {
    /// Returns the retention on a host whose settings are `own`. Absent settings may have had any.
    pub fn get_effective_retention(&self, own: &Retention) -> Retention {
        if self.retention.rules.is_empty() { Retention::create_maximum() } else { self.retention.merge_with(own) }
    }
}

impl Catalog {
    pub(crate) async fn read_settings(&self) -> Result<StoredSettings> {
        Ok(self.read_object(BACKUP_SETTINGS_KEY).await?.value)
    }

    /// Stores `source`, unless another pass or `backup accept` has replaced `previous`.
    pub(crate) async fn replace_source(
        &self,
        previous: &Option<SourceIdentity>,
        source: &Option<SourceIdentity>,
    ) -> Result<StoredSettings> {
        let replace = |settings: &mut StoredSettings| {
            if settings.source == *previous {
                settings.source.clone_from(source);
            }
        };
        self.update_settings(replace).await
    }

    /// Writes only if `edit` changes the settings, or if they are damaged.
    pub(crate) async fn update_settings(&self, mut edit: impl FnMut(&mut StoredSettings)) -> Result<StoredSettings> {
        let update = self.update_object(BACKUP_SETTINGS_KEY, |settings: &mut StoredSettings| {
            let previous = settings.clone();
            edit(settings);
            *settings != previous
        });
        update.await
    }
}
