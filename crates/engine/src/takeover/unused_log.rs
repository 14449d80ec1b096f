//! Ends the takeover of a damaged log that holds no disk, through which a request could abandon it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use wakedisk_format::{DiskKey, LogId, LogState};
use wakedisk_store::Class;

use super::progress::Takeover;
use super::{Goal, Recoverer, TakeoverRequest};
use crate::error::{EngineError, Result};

/// After a check that failed, since each can read every head.
const RETRY_DELAY: Duration = Duration::from_secs(600);

/// What a watcher knows of one log.
#[derive(Default)]
pub(super) struct UnusedLogCheck {
    last_takeover: Mutex<Option<Arc<Takeover>>>,
    /// The disks that the log may hold, as of the last search. While it holds one, no further search reads every head. The
    /// running check has the lock.
    candidate_disks: Arc<tokio::sync::Mutex<Vec<DiskKey>>>,
}

impl UnusedLogCheck {
    /// If the takeover before `takeover` has failed as damaged, abandons the log in the background unless it holds a disk.
    pub fn record_takeover(&self, recoverer: &Arc<Recoverer>, takeover: Arc<Takeover>) {
        let Some(previous) = self.last_takeover.lock().replace(takeover) else { return };
        let Some(Err(EngineError::Damaged(_))) = previous.result.get() else { return };
        let Ok(mut candidate_disks) = self.candidate_disks.clone().try_lock_owned() else { return };
        let (task_recoverer, log_id) = (recoverer.clone(), previous.log_id);
        recoverer.supervisor.spawn_task("unused log check", async move {
            if let Err(error) = task_recoverer.abandon_unused_log(log_id, &mut candidate_disks).await {
                tracing::warn!(log = %log_id, %error, "cannot end the takeover of the damaged log");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        });
    }
}

impl Recoverer {
    /// These reads only decide whether to abandon the log. [`Goal::Abandon`] reads the heads again after the seals and the
    /// lease, when every disk with a flush in the log names it, and keeps the log for each one that it finds.
    async fn abandon_unused_log(self: &Arc<Self>, log_id: LogId, candidate_disks: &mut Vec<DiskKey>) -> Result<()> {
        if self.has_held_disk(log_id, candidate_disks).await {
            return Ok(());
        }
        let descriptor = self.descriptors.read_descriptor(Class::Gc, log_id).await?.descriptor;
        if descriptor.state != LogState::Sealing {
            return Ok(());
        }
        // A missing head is in no listing, and may be restored.
        let table = self.slots.read_table(Class::Gc, log_id, &descriptor).await.unwrap_or_default();
        let logged_disks = Mutex::new(BTreeSet::from_iter(table.entries.into_iter().map(|entry| entry.disk_key)));
        self.visit_readable_entries(log_id, &descriptor, |entry| _ = logged_disks.lock().insert(entry.disk_key)).await;
        *candidate_disks = Vec::from_iter(logged_disks.into_inner());
        if self.has_held_disk(log_id, candidate_disks).await {
            return Ok(());
        }
        *candidate_disks = self.find_held_disks(log_id).await?;
        if candidate_disks.is_empty() {
            tracing::warn!(log = %log_id, "abandoning the damaged log, which holds no disk");
            self.start_takeover(TakeoverRequest::new(log_id, Goal::Abandon)).wait_for_result().await?;
        }
        Ok(())
    }
}
