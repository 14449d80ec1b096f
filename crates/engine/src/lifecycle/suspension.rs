//! Suspension: a sleep whose guest still runs, and continues after its host has restarted.
//!
//! It never expires. A wake ends it, as does [`DiskManager::end_attachment`]. See `journal/suspension.md`.

use wakedisk_format::{DiskName, Head};

use super::DiskManager;
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::protocol;

/// Fails if `head` is suspended. `verb` names the operation in the error.
pub(super) fn check_not_suspended(name: &DiskName, head: &Head, verb: &str) -> Result<()> {
    let Some(host) = &head.suspended_by else { return Ok(()) };
    Err(EngineError::Conflict(format!(
        "cannot {verb} disk {name}: it is suspended for a restart of host {}; sleep it first",
        host.host_name
    )))
}

impl DiskManager {
    /// Like [`Self::sleep_disk`], but reserves the disk for its attachment. Fails if this host has lost the disk, so
    /// success means that the head has every completed write.
    pub async fn suspend_disk(&self, name: &DiskName) -> Result<DiskInfo> {
        let stored = self.run_exclusively(name, async move |manager, name| {
            if let Some(disk) = manager.get_open_disk(&name) {
                let stored = disk.sleep(protocol::head::suspend_disk).await?;
                if protocol::head::can_resume(&stored.head, disk.attachment_id()) {
                    return Ok(stored);
                }
            }
            Err(EngineError::Fenced(format!("disk {name} is no longer held by this host")))
        });
        Ok(DiskInfo::from(&stored.await?))
    }

    /// Fails if another host has suspended `head`. This host serves no wake of a disk that it has yet to resume, so
    /// one that it still finds suspended has lost its write journal, as after a reboot.
    pub(super) fn check_not_suspended_elsewhere(&self, name: &DiskName, head: &Head) -> Result<()> {
        match &head.suspended_by {
            Some(host) if host.host_name != self.config.host_name || host.api_url != self.config.api_url => {
                Err(EngineError::Suspended(format!(
                    "disk {name} is suspended for a restart of host {} ({}), and its guest may still run: \
                     sleep it, or take it over with `wake --force`",
                    host.host_name, host.api_url
                )))
            }
            _ => Ok(()),
        }
    }
}
