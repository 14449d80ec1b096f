//! Moves a bucket that earlier releases have used to format 6. Every step can be repeated, so an interrupted
//! finalization is resumed by the next one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wakedisk_format::{DiskKey, DiskState, Features, GcEntry, Head, LogDescriptor, LogState, TENANTS_PREFIX};
use wakedisk_store::{Class, Requester};

use super::DiskManager;
use crate::bucket::{AuditedKey, FormatStage, IdScan, KeyRange, PinStore, StoredHead, scan_pages};
use crate::error::{EngineError, Result};
use crate::protocol::head::find_interrupted_attachment;
use crate::tenants::TenantAdmin;
use crate::util::reread::read_until_confirmed;

const REQUESTER: Requester = Requester { class: Class::Scan, owner: 1 };
const CONCURRENT_PAGE_COUNT: usize = 16;
const CONCURRENT_HEAD_COUNT: usize = 1024;
const MAX_NAMED_DISK_COUNT: usize = 100;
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

#[derive(Clone, Copy)]
pub(crate) struct Finalizer<'a> {
    pub manager: &'a DiskManager,
    pub tenants: &'a TenantAdmin,
    pub report: &'a Mutex<FinalizeReport>,
}

impl<'a> Finalizer<'a> {
    pub async fn finalize_bucket(&self) -> Result<()> {
        let gate = &self.manager.gate;
        let stage = gate.read_stage().await?;
        if stage == FormatStage::Format6 {
            self.report.lock().was_finalized = true;
            return Ok(());
        }
        self.check_key_store().await?;
        self.check_hosts().await?;
        self.check_guests().await?;
        self.check_hosts().await?;
        if stage < FormatStage::Format5 {
            self.begin_stage(FormatStage::FinalizingFormat5, Features::WRITES_FORMAT_5).await?;
            self.run_migrations().await?;
            self.check_hosts().await?;
            gate.advance_stage(FormatStage::Format5).await?;
        }
        self.begin_stage(FormatStage::FinalizingFormat6, Features::WRITES_FORMAT_6).await?;
        self.check_hosts().await?;
        // Each later undelete writes its references.
        let (heads, index) = (&self.manager.heads, &self.manager.index);
        IdScan { heads, index }.mark_duplicates(true).await?;
        self.tenants.migrate_markers().await?;
        gate.advance_stage(FormatStage::Format6).await
    }

    /// Fails if this host cannot migrate the markers of the cluster's tenants.
    async fn check_key_store(&self) -> Result<()> {
        let list_markers = || self.manager.store.list_page(REQUESTER, TENANTS_PREFIX, None, 1);
        if self.tenants.keys.has_key_store() || list_markers().await.objects.is_empty() {
            return Ok(());
        }
        Err(EngineError::Conflict("this cluster has tenants, so run `finalize` on a host with --key-store".to_owned()))
    }

    /// A starting host reads the stage again after it has opened its log, so it is either awaited here or informed.
    async fn begin_stage(&self, stage: FormatStage, feature: Features) -> Result<()> {
        self.manager.gate.advance_stage(stage).await?;
        self.wait_for_hosts(feature).await
    }

    /// Calls `visit_disk` with each head that is not a final tombstone. The report counts those of this scan.
    async fn scan_heads(&self, visit_disk: &(impl Fn(AuditedKey) -> BoxFuture<'a, Result<()>> + Sync)) -> Result<()> {
        *self.report.lock() = FinalizeReport::default();
        let permits = &Semaphore::new(CONCURRENT_HEAD_COUNT);
        let visit_row = async |row| {
            let _permit = permits.acquire().await;
            visit_disk(row).await.inspect(|()| self.report.lock().examined_disk_count += 1)
        };
        let visit_page = async |range: KeyRange| {
            let (mut rows, page) = self.manager.index.list_audit_page(REQUESTER, &range, true).await;
            rows.retain(AuditedKey::needs_read);
            self.report.lock().disk_count += rows.len() as u64;
            try_join_all(rows.into_iter().map(&visit_row)).await?;
            // These calls run one at a time, so one for each disk would limit the migration to a disk per round trip.
            self.manager.heads.gc_queue.store_deferred_entries().await;
            Ok(page)
        };
        scan_pages(KeyRange::default(), CONCURRENT_PAGE_COUNT, &visit_page).await
    }

    /// Rule `MigrateBeforeUse`.
    async fn run_migrations(self) -> Result<()> {
        self.scan_heads(&|row| async move { self.migrate_disk(&row).await }.boxed()).await
    }

    /// Fails if a guest may be waiting for a host that cannot read format 6. A recovered log does not show that its host
    /// is gone: it may be paused or restarting.
    async fn check_guests(self) -> Result<()> {
        let disks = Arc::new(Mutex::new(BTreeSet::new()));
        let check_disk = |row: AuditedKey| {
            let disks = disks.clone();
            let check = async move {
                if let Some(host_name) = self.find_excluded_holder(&row.key).await? {
                    disks.lock().insert(format!("{} (host {host_name})", row.key.name));
                }
                Ok(())
            };
            check.boxed()
        };
        self.scan_heads(&check_disk).await?;
        let disks = disks.lock();
        if disks.is_empty() {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "the guests of {} disks may be waiting for hosts that cannot read format 6, and would be ended: {}. Upgrade \
             those hosts. If they are gone for good, run `wakedisk sleep NAME --discard-unflushed` for each disk",
            disks.len(),
            Vec::from_iter(disks.iter().take(MAX_NAMED_DISK_COUNT).cloned()).join(", ")
        )))
    }

    /// Returns the host on which the disk's guest may still run, if that host cannot read format 6.
    async fn find_excluded_holder(&self, key: &DiskKey) -> Result<Option<String>> {
        let manager = self.manager;
        let head = match read_until_confirmed(|| manager.heads.read_existing_head(REQUESTER, key), Result::is_ok).await
        {
            Ok(stored) if stored.head.state == DiskState::Live => stored.head,
            Ok(_) => return Ok(None),
            Err(EngineError::Damaged(_)) => {
                self.report.lock().damaged_disk_count += 1;
                return Ok(None);
            }
            Err(error) => return Err(error),
        };
        let interrupted_holder = find_interrupted_attachment(&head).map(|last| last.holder);
        let Some(holder) = head.suspended_by.or(interrupted_holder) else { return Ok(None) };
        let is_compatible = match manager.descriptors.read_descriptor(REQUESTER.class, holder.log_id).await {
            Ok(log) => log.descriptor.features.contains(Features::READS_FORMAT_6),
            Err(EngineError::Damaged(_)) => false,
            Err(error) => return Err(error),
        };
        Ok((!is_compatible).then_some(holder.host_name))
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

    /// Fails if a host that cannot read format 6 may be running.
    async fn check_hosts(&self) -> Result<()> {
        let mut logs = self.list_open_logs().await?;
        logs.retain(|log| !log.features.contains(Features::READS_FORMAT_6));
        if logs.is_empty() {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "these hosts cannot read format 6: {}. Upgrade or stop them, and repeat the command. A host that has crashed \
             counts until it has been taken over",
            describe_hosts(&logs)
        )))
    }

    /// Waits until every host publishes `feature`.
    async fn wait_for_hosts(&self, feature: Features) -> Result<()> {
        let started_at = tokio::time::Instant::now();
        loop {
            let mut logs = self.list_open_logs().await?;
            logs.retain(|log| log.state == LogState::Active && !log.features.contains(feature));
            if logs.is_empty() {
                return Ok(());
            }
            if started_at.elapsed() > HOST_TIMEOUT {
                return Err(EngineError::Conflict(format!(
                    "these hosts have not begun to write the new format within {HOST_TIMEOUT:?}: {}. Repair or stop them, and \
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
