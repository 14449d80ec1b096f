//! Moves a bucket that hosts of 0.4.0 have used to format 5. Every step can be repeated, so an interrupted
//! finalization is resumed by the next one.

use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use wakedisk_format::{DiskKey, DiskState, Features, Head, LogDescriptor, LogState};
use wakedisk_store::Class;

use super::DiskManager;
use crate::bucket::FormatStage;
use crate::error::{EngineError, Result};

const CONCURRENT_HEAD_COUNT: usize = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the detection and takeover of a host that has just crashed.
const HOST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FinalizeReport {
    /// The bucket was finalized before this call, so nothing was examined.
    pub was_finalized: bool,
    /// The heads to examine, including those of deleted disks.
    pub disk_count: u64,
    pub examined_disk_count: u64,
    /// Heads that cannot be read. No release can use them, so they do not hold the finalization up.
    pub damaged_disk_count: u64,
}

pub(crate) struct Finalizer<'a> {
    pub manager: &'a DiskManager,
    pub report: &'a Mutex<FinalizeReport>,
}

impl Finalizer<'_> {
    pub async fn finalize_bucket(&self) -> Result<()> {
        let gate = &self.manager.gate;
        if gate.read_stage().await? == FormatStage::Finalized {
            self.report.lock().was_finalized = true;
            return Ok(());
        }
        self.check_hosts().await?;
        gate.advance_stage(FormatStage::Finalizing).await?;
        // A starting host reads the stage again after it has opened its log, so it is either awaited here or informed.
        self.wait_for_hosts().await?;
        self.run_migrations().await?;
        self.check_hosts().await?;
        gate.advance_stage(FormatStage::Finalized).await
    }

    async fn run_migrations(&self) -> Result<()> {
        let disk_keys = self.manager.heads.list_confirmed_heads(Class::Control.into()).await?;
        self.report.lock().disk_count = disk_keys.len() as u64;
        let migrations = stream::iter(disk_keys).map(|key| self.migrate_disk(key));
        migrations.buffer_unordered(CONCURRENT_HEAD_COUNT).try_collect().await
    }

    async fn migrate_disk(&self, key: DiskKey) -> Result<()> {
        match self.upgrade_head(&key).await {
            Err(error @ EngineError::Damaged(_)) => {
                tracing::warn!(disk = %key.name, %error, "the finalization skips a damaged disk");
                self.report.lock().damaged_disk_count += 1;
            }
            result => self.manager.get_pin_store().complete_pending_pin(&result?).await,
        }
        self.report.lock().examined_disk_count += 1;
        Ok(())
    }

    /// Gives the head at `key` version 5, so that a host of 0.4.0 that starts later cannot use the disk.
    async fn upgrade_head(&self, key: &DiskKey) -> Result<Head> {
        let (heads, requester) = (&self.manager.heads, Class::Control.into());
        let mut stored = heads.read_existing_head(requester, key).await?;
        while !stored.is_format_5 && !stored.head.is_final_tombstone() && !self.has_writer(&stored.head).await? {
            stored = heads.rewrite_head(requester, &stored).await?.into_current();
        }
        Ok(stored.head)
    }

    /// Returns whether a host relies on the ETag of `head`. Its next swap has version 5, and until then 0.4.0 cannot take
    /// the disk from it, because its descriptor has that version.
    async fn has_writer(&self, head: &Head) -> Result<bool> {
        let Some(holder) = &head.holder else { return Ok(head.state == DiskState::Creating) };
        Ok(!self.manager.descriptors.read_descriptor(Class::Control, holder.log_id).await?.is_recovered())
    }

    /// Returns the descriptors of the logs that are not recovered. The host of one that is being sealed may be alive.
    async fn list_open_logs(&self) -> Result<Vec<LogDescriptor>> {
        let descriptors = &self.manager.descriptors;
        let log_ids = descriptors.list_logs(Class::Control).await;
        let logs = try_join_all(log_ids.into_iter().map(|log_id| descriptors.read_listed_descriptor(log_id))).await?;
        Ok(logs.into_iter().flatten().filter(|log| !log.is_recovered()).map(|log| log.descriptor).collect())
    }

    /// Fails if a host that cannot read format 5 may be running.
    async fn check_hosts(&self) -> Result<()> {
        let mut logs = self.list_open_logs().await?;
        logs.retain(|log| !log.features.contains(Features::READS_FORMAT_5));
        if logs.is_empty() {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "these hosts cannot read format 5: {}. Upgrade or stop them, and repeat the command. A host that has crashed \
             counts until it has been taken over",
            describe_hosts(&logs)
        )))
    }

    /// Waits until every host writes format 5.
    async fn wait_for_hosts(&self) -> Result<()> {
        let started_at = tokio::time::Instant::now();
        loop {
            let mut logs = self.list_open_logs().await?;
            logs.retain(|log| log.state == LogState::Active && !log.features.contains(Features::WRITES_FORMAT_5));
            if logs.is_empty() {
                return Ok(());
            }
            if started_at.elapsed() > HOST_TIMEOUT {
                return Err(EngineError::Conflict(format!(
                    "these hosts have not begun to write format 5 within {HOST_TIMEOUT:?}: {}. Repair or stop them, and \
                     repeat the command",
                    describe_hosts(&logs)
                )));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn describe_hosts(logs: &[LogDescriptor]) -> String {
    let describe_host =
        |log: &LogDescriptor| format!("{} ({}, release {})", log.host_name, log.api_url, log.host_version);
    logs.iter().map(describe_host).collect::<Vec<_>>().join(", ")
}
