//! Replays one disk's records from whichever log servers answer, for an operator who has given up on the others.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use wakedisk_format::{Head, LogDescriptor, LogId};

use super::archive::ReplayScope;
use super::attempt::{EarlyReads, release_disks};
use super::progress::Takeover;
use super::{Goal, Recoverer};
use crate::bucket::StoredHead;
use crate::error::Result;

impl Recoverer {
    /// Returns the head of `stored`, released at the end of the unbroken chain that the servers still have, without publishing it. It
    /// may lack acknowledged flushes. `descriptor` is not `Active`. Returns `None` if the chain cannot be replayed, and fails
    /// if it lacks a key.
    pub async fn salvage_disk(
        self: &Arc<Self>,
        log_id: LogId,
        descriptor: &LogDescriptor,
        stored: &StoredHead,
    ) -> Result<Option<Head>> {
        if descriptor.server_groups.is_empty() {
            return Ok(None);
        }
        let mut takeover = Takeover::new(log_id, Goal::Repair, Arc::default());
        takeover.salvaged_disk = Some(stored.key.clone());
        let (scope, early_reads) =
            (ReplayScope::select_original(descriptor), EarlyReads::new(self, log_id, descriptor));
        let replay = release_disks(self, &takeover, descriptor, &scope, early_reads, Duration::ZERO);
        tokio::select! {
            biased;
            _ = replay.boxed() => {}
            _ = takeover.wait_for_stall() => {}
        }
        takeover.check_disk_keys(&stored.key)?;
        let salvaged = takeover.disks.wait_for_release(&stored.key).now_or_never();
        Ok(salvaged.filter(|salvaged| salvaged.etag == stored.etag).map(|salvaged| salvaged.head))
    }
}
