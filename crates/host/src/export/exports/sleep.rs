//! Sleeps, plain and conditional, of disks with and without an export.

use std::sync::Arc;

use wakedisk_api::ErrorKind;
use wakedisk_engine::{AttachmentId, ContentVersion, DiskInfo, DiskName, EngineError};

use super::Exports;
use crate::error::{HostError, HostResult};
use crate::export::Export;

/// Answers a sleep with `expected_version` for a disk that this host does not hold. Such a sleep changes nothing, so it
/// succeeds only if the attachment has ended.
fn check_conditional_sleep(
    info: DiskInfo,
    attachment_id: Option<AttachmentId>,
    expected_version: Option<ContentVersion>,
) -> HostResult<DiskInfo> {
    let name = info.name.clone();
    if let Some(holder) = info.holder {
        return Err(HostError::HeldElsewhere { name, holder });
    }
    let interrupted_id = info.details.interrupted_holder.as_ref().map(|last| last.attachment_id);
    let last_id = interrupted_id.or(info.details.last_holder.as_ref().map(|last| last.attachment_id));
    let (kind, cause) = if attachment_id.zip(last_id).is_some_and(|(id, last_id)| id != last_id) {
        // The version would be taken for that of the attachment.
        return Ok(DiskInfo { content_version: None, ..info });
    } else if interrupted_id.is_some() {
        (ErrorKind::UnflushedWrites, "may lack writes that its guest had not flushed")
    } else if info.suspended_by.is_some() {
        (ErrorKind::Conflict, "is suspended")
    } else if info.content_version != expected_version {
        (ErrorKind::ContentChanged, "is asleep, and has been written or restored since")
    } else if attachment_id.is_some_and(|id| Some(id) != info.details.slept_attachment_id) {
        // `last_holder` outlasts a discard, an eviction and a restore.
        return Ok(DiskInfo { content_version: None, ..info });
    } else {
        return Ok(info);
    };
    Err(HostError::new(kind, format!("disk {name} does not satisfy `if_content_version`: it {cause}")))
}

impl Exports {
    /// With `attachment_id`, leaves any other attachment of the disk awake. Fails if the holder was taken over or the file
    /// is open, unless `may_discard_unflushed`. With `expected_version`, affects only an export of this host that has this content.
    pub async fn sleep_disk(
        self: &Arc<Self>,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
        expected_version: Option<ContentVersion>,
    ) -> HostResult<DiskInfo> {
        self.run_exclusively(name, async move |this, name| match this.get_export(&name) {
            Some(export) if attachment_id.is_none_or(|id| id == export.disk().attachment_id()) => {
                let info = this.sleep_export(&export, may_discard_unflushed, expected_version).await?;
                if attachment_id.is_none() {
                    export.disk().check_sleep_repeatable()?;
                }
                if !export.disk().is_fenced() {
                    Ok(info)
                } else if expected_version.is_some() {
                    check_conditional_sleep(this.engine.get_disk_info(&name).await?, attachment_id, expected_version)
                } else {
                    this.finish_fenced_sleep(&name, attachment_id, may_discard_unflushed).await
                }
            }
            Some(_) if this.engine.get_unpurged_disk(&name).await.is_some() => {
                Ok(this.engine.get_disk_info(&name).await?)
            }
            _ if expected_version.is_some() => {
                check_conditional_sleep(this.engine.get_disk_info(&name).await?, attachment_id, expected_version)
            }
            _ => Ok(this.engine.end_attachment(&name, attachment_id, may_discard_unflushed).await?),
        })
        .await
    }

    /// Like [`Self::sleep_disk`] with `expected_version`, but the guest continues unless a forced wake follows.
    pub async fn release_disk_provisionally(
        self: &Arc<Self>,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        expected_version: ContentVersion,
    ) -> HostResult<DiskInfo> {
        let release = self.run_exclusively(name, async move |this, name| {
            let export = this.get_export(&name);
            let export = export.filter(|export| attachment_id.is_none_or(|id| id == export.disk().attachment_id()));
            let Some(export) = export else { return Ok(None) };
            let device = export.device.clone();
            let finish_requests = async move { device.finish_delayed_requests().await };
            match this.engine.release_disk_provisionally(export.disk(), expected_version, finish_requests).await {
                Err(_) if export.disk().is_fenced() => Ok(None),
                result => Ok(Some(result?)),
            }
        });
        match release.await? {
            Some(info) => Ok(info),
            None => self.sleep_disk(name, attachment_id, false, Some(expected_version)).await,
        }
    }

    /// Resolves `name` again after a sleep found its disk lost: by now it may belong to another attachment or disk.
    /// With `attachment_id`, leaves that one awake if it has a holder.
    async fn finish_fenced_sleep(
        &self,
        name: &DiskName,
        attachment_id: Option<AttachmentId>,
        may_discard_unflushed: bool,
    ) -> HostResult<DiskInfo> {
        loop {
            match self.engine.end_attachment(name, attachment_id, may_discard_unflushed).await {
                Err(EngineError::HeldElsewhere { .. }) if attachment_id.is_some() => {}
                result => return Ok(result?),
            }
            let info = self.engine.get_disk_info(name).await?;
            if info.holder.is_some() {
                return Ok(info);
            }
        }
    }

    /// Closes `export` and puts its disk to sleep. The guest continues if the disk lacks `expected_version`, or if its
    /// file is open and not `may_discard_unflushed`. The caller runs exclusively.
    pub async fn sleep_export(
        &self,
        export: &Arc<Export>,
        may_discard_unflushed: bool,
        expected_version: Option<ContentVersion>,
    ) -> HostResult<DiskInfo> {
        let _barrier = if may_discard_unflushed { None } else { export.refuse_opens().await? };
        let info = match expected_version {
            Some(version) => {
                let (device, closing_export) = (export.device.clone(), export.clone());
                let finish_requests = async move { device.finish_delayed_requests().await };
                let drain_export = async move { closing_export.close().await };
                self.engine.sleep_disk_conditionally(export.disk(), version, finish_requests, drain_export).await?
            }
            None => {
                // The wait for the barrier can outlast the request, whose caller then expects the guest to continue.
                self.engine.check_request_scope()?;
                export.close().await;
                self.engine.sleep_disk(export.disk().name()).await?
            }
        };
        self.remove_export(export);
        self.report_export_totals(export);
        let attachment = export.disk().attachment_id();
        self.remove_attachment(attachment).await;
        tracing::info!(disk = %info.name, generation = info.generation, %attachment, "disk is asleep");
        Ok(info)
    }
}
