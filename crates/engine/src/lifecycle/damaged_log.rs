//! Cleaning up a log that its recovery kept because of damaged records.

use std::sync::Arc;

use wakedisk_format::{LogId, LogState};
use wakedisk_store::Class;

use crate::context::Context;
use crate::error::Result;

impl Context {
    /// Deletes the slots of the `Recovered` log `log_id` in the background, unless one of its damaged disks still names
    /// it as the holder. No head starts to name a `Recovered` log again, so one read of each head decides that.
    pub(crate) fn start_damaged_log_clean_up(self: &Arc<Self>, log_id: LogId) {
        let context = self.clone();
        self.spawn_background(async move {
            if let Err(error) = context.clean_up_damaged_log(log_id).await {
                tracing::warn!(log = %log_id, %error, "cannot clean up the damaged log");
            }
        });
    }

    async fn clean_up_damaged_log(self: &Arc<Self>, log_id: LogId) -> Result<()> {
        let mut descriptor = self.read_descriptor(Class::Gc, log_id).await?.descriptor;
        let LogState::Recovered(outcome) = &mut descriptor.state else { return Ok(()) };
        let damaged_disks = std::mem::take(&mut outcome.damaged_disks);
        for key in &damaged_disks {
            let holder = self.read_existing_head(Class::Gc.into(), key).await?.head.holder;
            if holder.is_some_and(|holder| holder.log_id == log_id) {
                return Ok(());
            }
        }
        if !damaged_disks.is_empty() {
            self.start_log_clean_up(log_id, descriptor);
        }
        Ok(())
    }
}
