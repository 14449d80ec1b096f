//! Reports of the guests that this process has yet to resume.

use wakedisk_api::{ApiError, ErrorKind};
use wakedisk_engine::{AttachmentId, DiskInfo, HolderInfo};

use super::Exports;

/// Returns the attachment of `info` whose guest may still run, with its host.
pub fn find_guest(info: &DiskInfo) -> Option<(AttachmentId, HolderInfo)> {
    match &info.details.interrupted_holder {
        Some(last) => Some((last.attachment_id, last.holder.clone().into())),
        None => info.attachment_id.zip(info.holder.clone().or_else(|| info.suspended_by.clone())),
    }
}

impl Exports {
    /// Returns why this process has yet to resume the guest of `info`, if it has that guest's journal.
    pub fn find_postponement(&self, info: &DiskInfo) -> Option<ApiError> {
        let (id, _) = find_guest(info).filter(|(id, _)| self.pending_resumptions.lock().contains(id))?;
        let cause = self.postponement_causes.lock().get(&id).cloned();
        let ApiError { kind, message, .. } =
            cause.unwrap_or_else(|| ApiError::new(ErrorKind::Busy, "it has just started"));
        let (host_name, name) = (&self.config.engine.host_name, &info.name);
        Some(ApiError::new(kind, format!("host {host_name} has yet to resume the guest of disk {name}: {message}")))
    }

    /// Describes the guests whose resumption has been postponed, if there are any.
    pub fn describe_waiting_guests(&self) -> Option<String> {
        let causes = self.postponement_causes.lock();
        let cause = &causes.values().next()?.message;
        Some(format!("guests that wait for their resumption: {}; the first cause: {cause}", causes.len()))
    }
}
