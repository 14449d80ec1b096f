//! Repeating a swap after a gap in the heartbeats, during which the bucket may have been restored.
//!
//! Rule `AbandonSwapAfterGap`: everything on which the swap relies is read again first.

use wakedisk_format::Head;

use super::GcContext;
use super::roots::Roots;
use crate::bucket::StoredHead;
use crate::error::{EngineError, Result};

/// Work that this many gaps in a row have interrupted is left to the next pass.
pub(super) const MAX_GAP_COUNT: usize = 8;

fn describe_repeated_gaps() -> EngineError {
    EngineError::Store(format!("{MAX_GAP_COUNT} attempts to swap its head were ended by gaps in the host's heartbeats"))
}

impl GcContext<'_> {
    /// Runs `operation` until a run has no gap. It must itself read everything on which its swaps rely.
    pub(super) async fn retry_after_gaps<T, F: Future<Output = Result<T>>>(
        self,
        operation: impl Fn() -> F,
    ) -> Result<T> {
        for _ in 0..MAX_GAP_COUNT {
            let start_time = self.collector.environment.get_boot_time();
            if let Some(result) = self.collector.logs.run_while_continuous(start_time, Box::pin(operation())).await? {
                return result;
            }
        }
        Err(describe_repeated_gaps())
    }

    /// Like [`Self::swap_head`], for a `head` that has the content of `stored` in other packs. A gap does not discard
    /// those. Pins need no second read, since each snapshot keeps its previous manifest.
    pub(super) async fn swap_rewritten_head(self, stored: &mut StoredHead, head: Head) -> Result<bool> {
        if let Some(is_written) = self.try_swap_head(stored, head.clone()).await? {
            return Ok(is_written);
        }
        let describe_restore = || EngineError::Conflict("the bucket changed during a gap in the heartbeats".to_owned());
        let mut roots = Roots::new(&head, &[]);
        match self.update_roots(&mut roots, &head).await {
            Err(EngineError::Damaged(_)) => return Err(describe_restore()),
            result => result?,
        }
        for _ in 1..MAX_GAP_COUNT {
            let attempt = self.restart();
            if !attempt.validate_rewrite(stored, &roots).await? {
                return Err(describe_restore());
            } else if let Some(is_written) = attempt.try_swap_head(stored, head.clone()).await? {
                return Ok(is_written);
            }
        }
        Err(describe_repeated_gaps())
    }

    /// Returns whether `stored` is current and not held, and every pack of `roots` exists.
    async fn validate_rewrite(self, stored: &StoredHead, roots: &Roots) -> Result<bool> {
        self.charge_operations(1).await;
        // The abandoned swap may have taken effect.
        let current = self.collector.heads.read_existing_head(self.get_requester(), &stored.key).await?;
        if current.etag != stored.etag || self.is_held(stored).await? {
            return Ok(false);
        }
        Ok(roots.find_missing_pack(&self.list_packs(&roots.disk_ids).await).is_none())
    }
}
