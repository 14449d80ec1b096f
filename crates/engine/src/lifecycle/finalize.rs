//! Moves a bucket that hosts of 0.4.0 have used to format 5. Every step can be repeated, so an interrupted
//! finalization is resumed by the next one.

use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wakedisk_format::{DiskState, Features, GcEntry, Head, LogDescriptor, LogState};
use wakedisk_store::{Class, Requester};

use super::DiskManager;
use crate::bucket::{AuditedKey, FormatStage, KeyRange, PinStore, StoredHead, scan_pages};
use crate::error::{EngineError, Result};
use crate::util::reread::read_until_confirmed;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 1 };
const CONCURRENT_PAGE_COUNT: usize = 16;
const CONCURRENT_HEAD_COUNT: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the detection and takeover of a host that has just crashed.
const HOST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FinalizeReport {
    /// The bucket was finalized before this call, so nothing was examined.
    pub was_finalized: bool,
    /// The heads listed so far, including those of deleted disks.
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

    /// Rule `MigrateBeforeUse`.
    async fn run_migrations(&self) -> Result<()> {
        let permits = &Semaphore::new(CONCURRENT_HEAD_COUNT);
        let migrate_disk = async |row: &AuditedKey| {
            let _permit = permits.acquire().await;
            self.migrate_disk(row).boxed().await
        };
        let migrate_page = async |range: KeyRange| {
            let (mut rows, page) = self.manager.index.list_audit_page(REQUESTER, &range, true).await;
            rows.retain(AuditedKey::needs_read);
            self.report.lock().disk_count += rows.len() as u64;
            try_join_all(rows.iter().map(&migrate_disk)).await?;
            // These calls run one at a time, so one for each disk would limit the migration to a disk per round trip.
            self.manager.heads.gc_queue.store_deferred_entries().await;
            Ok(page)
        };
        scan_pages(KeyRange::default(), CONCURRENT_PAGE_COUNT, &migrate_page).await
    }

    async fn migrate_disk(&self, row: &AuditedKey) -> Result<()> {
        let (manager, key) = (self.manager, &row.key);
        let stored = read_until_confirmed(|| manager.heads.read_existing_head(REQUESTER, key), Result::is_ok).await;
        let upgrade_disk = async {
            let head = self.upgrade_head(stored.clone()?).await?;
            PinStore { store: &manager.store, requester: REQUESTER }.complete_pending_pin(&head).await;
            Ok(())
        };
        match futures::join!(upgrade_disk, manager.index.rebuild_entries(REQUESTER, row, stored.as_ref().ok())).0 {
            Err(error @ EngineError::Damaged(_)) => {
                tracing::warn!(disk = %key.name, %error, "the finalization skips a damaged disk");
                self.report.lock().damaged_disk_count += 1;
            }
            result => result?,
        }
        // Hosts of 0.4.0 have enqueued nothing, and the passes that found their work end with the finalization.
        manager.heads.gc_queue.defer_entry(GcEntry::from_key(key), Duration::ZERO);
        self.report.lock().examined_disk_count += 1;
        Ok(())
    }

    /// Gives `stored` version 5, so that a host of 0.4.0 that starts later cannot use the disk.
    async fn upgrade_head(&self, mut stored: StoredHead) -> Result<Head> {
        while !stored.is_format_5 && !stored.head.is_final_tombstone() && !self.has_writer(&stored.head).await? {
            stored = self.manager.heads.rewrite_head(REQUESTER, &stored).await?.into_current();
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
