//! Re-attachment: carrying on under a new log after this host's log was sealed.
//!
//! Memory still has every change since this host's last checkpoint, including those that recovery put in a delta.
//! Applying them again on the recovered manifest gives the same disk, so the guest sees only a stall.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wakedisk_format::{Head, PackPosition, RecordId};
use wakedisk_store::Class;

use super::Disk;
use crate::error::{EngineError, Result};
use crate::heads::{HeadWrite, StoredHead};
use crate::log::Log;
use crate::manifest::Manifest;

impl Disk {
    pub(super) async fn reattach_if_sealed(&self) {
        let mut stored = self.head.lock().await;
        if self.state.lock().log.is_sealed() {
            // Every error closes the disk, which reports it.
            drop(self.reattach(&mut stored).await);
        }
    }

    /// Takes the head back in a new epoch, or closes the disk for good. `stored` is the locked [`Disk::head`].
    /// Must not be cancelled.
    pub(super) async fn reattach(&self, stored: &mut StoredHead) -> Result<()> {
        if let Some(reason) = self.progress.get_close_reason() {
            return Err(EngineError::Fenced(reason));
        }
        let log = match self.reclaim_head(stored).await {
            Ok(Some(log)) => log,
            Ok(None) => return Err(self.close_as_fenced()),
            Err(error) => return Err(self.close_as_damaged(&error)),
        };
        let head = &stored.head;
        {
            let mut state = self.state.lock();
            state.log.remove_disk(self.id, state.next_pack.epoch);
            let id = RecordId { disk_id: self.id, epoch: head.epoch, generation: head.generation };
            log.add_disk(self.key.clone(), id, self.progress.clone());
            state.log = log;
            state.next_pack = PackPosition { epoch: head.epoch, sequence: 0 };
            state.manifest = Manifest::new(head.manifest.clone());
            state.checkpoint_generation = head.generation;
            self.progress.begin_epoch(head.epoch, head.generation);
        }
        self.size.store(head.size, Relaxed);
        self.context.counters.reattachment_count.fetch_add(1, Relaxed);
        // Generations that missed the old log are in no log now, so only a checkpoint can make them durable.
        self.request_checkpoint();
        Ok(())
    }

    /// Returns the log that the head now names, or `None` if the disk is no longer this host's to take back.
    async fn reclaim_head(&self, stored: &mut StoredHead) -> Result<Option<Arc<Log>>> {
        let (context, requester) = (&self.context, self.get_requester(Class::Control));
        let mut recovered_log = None;
        loop {
            let current = context.read_existing_head(requester, &self.key).await?;
            if (current.head.attachment_id, current.head.wake_nonce) != (self.attachment_id, stored.head.wake_nonce) {
                return Ok(None);
            }
            if current.head.is_resumable {
                // This host's own sleep landed, although the response was lost.
                self.progress.record_checkpoint(current.head.generation);
                return Ok(None);
            }
            if let Some(holder) = current.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log) {
                if context.release_from_log(&self.key, holder.log_id, None, None).await?.evicted_attachment
                    == Some(self.attachment_id)
                {
                    return Ok(None);
                }
                recovered_log = Some(holder.log_id);
                continue;
            }
            let log = context.logs.wait_for_active().await;
            let (epoch, holder) = (current.head.epoch + 1, Some(log.get_holder()));
            let head = Head { epoch, holder, is_resumable: false, ..current.head.clone() };
            if let HeadWrite::Written(written) = context.swap_head(requester, &current, head).await? {
                *stored = written;
                return Ok(Some(log));
            }
        }
    }

    /// Decides, after a read through `manifest` found an object missing, whether to read again. Fails if the disk
    /// is no longer this host's.
    pub(super) async fn is_manifest_superseded(&self, manifest: Arc<Manifest>) -> Result<bool> {
        let disk = self.to_arc();
        let check_head = async move {
            // A checkpoint may be in the store, and its garbage collected, before this host has seen the response.
            let mut stored = disk.head.lock().await;
            if !Arc::ptr_eq(&disk.lock_open_state()?.manifest, &manifest) {
                return Ok(true);
            }
            let current = disk.context.read_existing_head(disk.get_requester(Class::Control), &disk.key).await?;
            if current.etag == stored.etag { Ok(false) } else { disk.reattach(&mut stored).await.map(|()| true) }
        };
        self.context.environment.run_detached(check_head).await
    }
}
