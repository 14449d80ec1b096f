//! `backup accept`: the changes that a target never follows by itself, because each may end in the loss of restore points.

use futures::{StreamExt, TryStreamExt, stream};
use wakedisk_api::{BackupAcceptRequest, BackupAcceptance};
use wakedisk_engine::{DiskName, EngineError, TenantName};
use wakedisk_format::BackupKey;

use crate::Backup;
use crate::error::Result;
use crate::record::BackupRecord;

const CONCURRENT_UPDATE_COUNT: usize = 64;

fn describe_invalid_name(error: impl std::fmt::Display) -> EngineError {
    EngineError::InvalidArgument(error.to_string())
}

impl Backup {
    pub(crate) async fn apply_acceptance(&self, request: &BackupAcceptRequest) -> Result<BackupAcceptance> {
        let BackupAcceptRequest { source, retention, tenant, deletion, all_deletions } = request;
        let mut changes = Vec::new();
        if *source {
            changes.push(self.accept_source().await?);
        }
        if *retention {
            let retention = &self.worker.retention;
            self.worker.catalog.update_settings(|settings| settings.retention = retention.clone()).await?;
            changes.push(format!("the retention is {retention}"));
        }
        if let Some(name) = tenant {
            changes.push(self.accept_tenant(&name.parse().map_err(describe_invalid_name)?).await?);
        }
        if deletion.is_some() || *all_deletions {
            let name = deletion.as_deref().map(str::parse).transpose().map_err(describe_invalid_name)?;
            changes.push(self.accept_deletions(name.as_ref()).await?);
        }
        changes.iter().for_each(|change| tracing::warn!(change, "a change of the backup was accepted"));
        Ok(BackupAcceptance { changes })
    }

    async fn accept_source(&self) -> Result<String> {
        let identity = self.worker.source.survey_hosts(None).await?.identify_source(None).await?;
        self.worker.catalog.update_settings(|settings| settings.source = identity.clone()).await?;
        Ok(match identity {
            Some(identity) => format!("the source is {identity}"),
            None => "the source is the first cluster in --backup-source that reports its id".to_owned(),
        })
    }

    async fn accept_tenant(&self, name: &TenantName) -> Result<String> {
        let (worker, settings) = (&self.worker, self.worker.catalog.read_settings().await?);
        worker.engine.tenants.get_tenant(name).await?;
        let id = worker.source.select_host(settings.source.as_ref()).await?.get_tenant(name.as_str()).await?.id;
        worker
            .catalog
            .update_settings(|settings| _ = settings.accepted_tenant_ids.insert(name.to_string(), id.clone()))
            .await?;
        Ok(format!("tenant {name} follows the source's tenant with id {id}"))
    }

    /// Affects only the disks that a pass has found missing.
    async fn accept_deletions(&self, name: Option<&DiskName>) -> Result<String> {
        let (catalog, clock) = (&self.worker.catalog, self.scheduler.clock.start_clock(None).await?);
        let keys: Vec<BackupKey> = match name {
            Some(_) => catalog.stream_records(name, None).map(|(key, _)| key).collect().await,
            None => {
                let retention = catalog.read_settings().await?.retention;
                let summaries = self.scheduler.refresh_summaries(&retention, clock.get_time().clock_id).await;
                summaries.by_key.iter().filter(|(_, summary)| summary.is_missing).map(|(key, _)| key.clone()).collect()
            }
        };
        let accept_deletion = |key: BackupKey| async move {
            let mut was_missing = false;
            let update = catalog.update_record(&key, |record: &mut BackupRecord| {
                let is_missing = record.missing_since.is_some();
                if is_missing {
                    record.mark_deleted(&clock.get_time());
                }
                was_missing |= is_missing;
                is_missing
            });
            update.await.map(|()| u64::from(was_missing))
        };
        let counts = stream::iter(keys).map(accept_deletion).buffer_unordered(CONCURRENT_UPDATE_COUNT);
        let disk_count: u64 = counts.boxed().try_collect::<Vec<_>>().await?.into_iter().sum();
        match name.filter(|_| disk_count == 0) {
            Some(name) => {
                Err(EngineError::NotFound(format!("no pass has found disk {name} missing at the source")).into())
            }
            None => Ok(format!("{disk_count} missing disks count as deleted")),
        }
    }
}
