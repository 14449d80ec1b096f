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
use crate::error::{EngineError, Result};

/// Returns `None` for a damaged part of a log if `is_salvage`. Any chain of the other parts is a prefix of the disk's history.
pub(super) fn skip_damage<T>(is_salvage: bool, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(EngineError::Damaged(_)) if is_salvage => Ok(None),
        result => result.map(Some),
    }
}

impl Recoverer {
    /// Returns the head of `stored`, released at the end of the unbroken chain that the servers still have, without publishing it. It
    /// may lack acknowledged flushes. `descriptor` is not `Active`. Returns `None` if the log has no record of the disk. Fails
    /// if it lacks a key, or cannot tell whether a record is readable.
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
