//! Replays one disk's records from whichever parts of its log are readable, for an operator who has given up on the others.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use wakedisk_format::{Head, LogDescriptor, LogId, LogState};

use super::archive::ReplayScope;
use super::attempt::{EarlyReads, release_disks};
use super::progress::Takeover;
use super::{Goal, Recoverer};
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};
use crate::protocol::descriptor::is_replacement_descriptor;

impl Recoverer {
    /// Returns the head of `stored`, released at the end of the unbroken chain that the log still has, without publishing it. It
    /// may lack acknowledged flushes. `descriptor` is not `Active`. Returns `None` if the log has no record of the disk. Fails
    /// if it lacks a key, or cannot tell whether a record is readable.
    pub async fn salvage_disk(
        self: &Arc<Self>,
        log_id: LogId,
        descriptor: &LogDescriptor,
        stored: &StoredHead,
    ) -> Result<Option<Head>> {
        // Without a descriptor, nothing shows that the log's host has been fenced.
        if descriptor.floors.is_empty() {
            return Ok(None);
        }
        let (scope, descriptor) = &match &descriptor.state {
            LogState::Recovered(outcome) if outcome.archive.disks.contains(&stored.key) => {
                ReplayScope::select_archive(descriptor, outcome)
            }
            _ if is_replacement_descriptor(descriptor) => {
                (ReplayScope::default(), self.find_lost_parts(log_id, descriptor).await)
            }
            _ => (ReplayScope::select_original(descriptor), descriptor.clone()),
        };
        let mut takeover = Takeover::new(log_id, Goal::Repair, Arc::default());
        takeover.salvaged_disk = Some(stored.key.clone());
        let early_reads = EarlyReads::new(self, log_id, descriptor);
        let replay = release_disks(self, &takeover, descriptor, scope, early_reads, Duration::ZERO);
        let result = tokio::select! {
            biased;
            result = replay.boxed() => result,
            cause = takeover.wait_for_stall() => Err(cause),
        };
        takeover.check_disk_keys(&stored.key)?;
        if result?.damaged_disks.contains(&stored.key) {
            let name = &stored.key.name;
            return Err(EngineError::LogUnavailable(format!("the replay of disk {name} from log {log_id} has failed")));
        }
        let salvaged = takeover.disks.wait_for_release(&stored.key).now_or_never();
        Ok(salvaged.filter(|salvaged| salvaged.etag == stored.etag).map(|salvaged| salvaged.head))
    }
}
