//! Re-attachment: continuing under a new log after this host's log was sealed.
//!
//! Memory still has every change since this host's last checkpoint, so the guest sees only a stall. If the head is
//! unchanged, one checkpoint publishes those changes and moves the disk to the new log. If a recoverer was faster,
//! applying the changes again on its manifest gives the same disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use wakedisk_format::{Head, PackPosition, RecordId};
use wakedisk_store::Class;

use super::Disk;
use super::checkpoint::CheckpointExtras;
use crate::bucket::{HeadWrite, StoredHead};
use crate::error::{EngineError, Result};
use crate::log::Log;
use crate::packs::manifest::Manifest;

impl Disk {
    /// Leaves a sealed log. Every error closes the disk, which reports it.
    pub(super) async fn leave_sealed_log(&self) -> Result<()> {
        let mut stored = self.head.lock().await;
        let old_log = self.state.lock().log.clone();
        if !old_log.is_sealed() {
            return Ok(());
        }
        let requester = self.get_requester(Class::Control);
        let (evicted_attachment, log, current) = futures::join!(
            old_log.read_evicted_attachment(),
            self.services.logs.wait_for_active(),
            self.services.heads.read_existing_head(requester, &self.key)
        );
        if let Some(current) = current.ok().filter(|current| current.etag != stored.etag) {
            return self.reattach(&mut stored, current).await;
        }
        let is_evicted = evicted_attachment == Some(self.attachment_id);
        // The old log acknowledges nothing any more, so this checkpoint covers every record in it that counts.
        let move_head = |head: &mut Head| {
            if is_evicted {
                (head.holder, head.attachment_id) = (None, self.services.environment.generate_id());
            } else {
                (head.holder, head.epoch) = (Some(log.get_holder()), head.epoch + 1);
            }
            Ok(())
        };
        let extras = &mut CheckpointExtras::default();
        if let Some(conflicting) = self.attempt_checkpoint(&mut stored, requester, extras, &move_head).await? {
            return self.reattach(&mut stored, conflicting).await;
        } else if is_evicted {
            return Err(self.close_as_fenced());
        }
        self.begin_epoch(&stored.head, log);
        Ok(())
    }

    /// Takes the head back in a new epoch, or closes the disk permanently. `stored` is the locked [`Disk::head`],
    /// and `current` a newer version. Must not be cancelled.
    pub(super) async fn reattach(&self, stored: &mut StoredHead, current: StoredHead) -> Result<()> {
        if let Some(reason) = self.progress.get_close_reason() {
            return Err(EngineError::Fenced(reason));
        }
        // The checkpoint that ends the guest's stall needs the recoverer's delta.
        let (services, manifest) = (self.services.clone(), Manifest::new(current.head.manifest.clone()));
        let requester = self.get_requester(Class::Control);
        self.services.supervisor.spawn_task("disk reattach", async move {
            drop(manifest.load_top(&services.packs.pages, requester).await)
        });
        let log = match self.reclaim_head(stored, current).await {
            Ok(Some(log)) => log,
            Ok(None) => return Err(self.close_as_fenced()),
            Err(error) => return Err(self.close_as_damaged(&error)),
        };
        self.begin_epoch(&stored.head, log);
        Ok(())
    }

    /// Continues from `head`, which names `log` in a new epoch.
    fn begin_epoch(&self, head: &Head, log: Arc<Log>) {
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
        self.services.counters.reattachment_count.fetch_add(1, Relaxed);
        // Generations that missed the old log are in no log now, so only a checkpoint can make them durable.
        self.request_checkpoint();
    }

    /// Returns the log that the head now names, or `None` if the disk is no longer this host's to take back.
    async fn reclaim_head(&self, stored: &mut StoredHead, mut current: StoredHead) -> Result<Option<Arc<Log>>> {
        let (services, requester) = (&self.services, self.get_requester(Class::Control));
        let mut recovered_log = None;
        loop {
            if (current.head.attachment_id, current.head.wake_nonce) != (self.attachment_id, stored.head.wake_nonce) {
                return Ok(None);
            }
            if current.head.is_resumable {
                // This host's own sleep landed, although the response was lost.
                self.progress.record_checkpoint(current.head.generation);
                return Ok(None);
            }
            if let Some(holder) = current.head.holder.as_ref().filter(|holder| Some(holder.log_id) != recovered_log) {
                if services.recoverer.release_from_log(&self.key, holder.log_id, None, None).await?.evicted_attachment
                    == Some(self.attachment_id)
                {
                    return Ok(None);
                }
                recovered_log = Some(holder.log_id);
                current = services.heads.read_existing_head(requester, &self.key).await?;
                continue;
            }
            let log = services.logs.wait_for_active().await;
            let (epoch, holder) = (current.head.epoch + 1, Some(log.get_holder()));
            let head = Head { epoch, holder, is_resumable: false, ..current.head.clone() };
            match services.heads.swap_head(requester, &current, head).await? {
                HeadWrite::Written(written) => {
                    *stored = written;
                    return Ok(Some(log));
                }
                HeadWrite::Conflict(conflicting) => current = conflicting,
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
            let current = disk.services.heads.read_existing_head(disk.get_requester(Class::Control), &disk.key).await?;
            if current.etag == stored.etag {
                Ok(false)
            } else {
                disk.reattach(&mut stored, current).await.map(|()| true)
            }
        };
        self.services.environment.run_detached(check_head).await
    }
}
