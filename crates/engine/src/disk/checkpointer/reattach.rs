//! Re-attachment: continuing under a new log after this host's log was sealed.
//!
//! Memory still has every change since this host's last checkpoint, so the guest sees only a stall. One checkpoint
//! publishes those changes and moves the disk to the new log, and replaces the manifest of a recoverer that was faster.
//! If the head has changed in another way, applying the changes again on its manifest gives the same disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use wakedisk_format::{Head, PackPosition};
use wakedisk_store::Class;

use crate::bucket::{HeadStore, HeadWrite, StoredHead};
use crate::disk::checkpointer::Checkpointer;
use crate::disk::checkpointer::checkpoint::{CheckpointExtras, UploadedCheckpoint};
use crate::disk::state::{Access, CloseCause};
use crate::error::{EngineError, Result};
use crate::log::Log;
use crate::packs::manifest::Manifest;
use crate::protocol;
use crate::protocol::head::{Attachment, Reattachment};

const POLL_DELAY: Duration = Duration::from_millis(50);

/// Returns the first other version of `stored` that it reads.
pub(super) async fn wait_for_head_change(heads: &HeadStore, stored: &StoredHead) -> StoredHead {
    loop {
        sleep(POLL_DELAY).await;
        match heads.read_existing_head(Class::Checkpoint.into(), &stored.key).await {
            Ok(current) if current.etag != stored.etag => return current,
            _ => {}
        }
    }
}

/// Sets `changed` to another version of `stored`. A swap that finds one costs two round trips.
async fn poll_head(heads: &HeadStore, stored: &StoredHead, changed: &mut Option<StoredHead>) -> ! {
    if changed.is_none() {
        *changed = Some(wait_for_head_change(heads, stored).await);
    }
    std::future::pending().await
}

impl Checkpointer {
    /// Moves the disk from `old_log`, which is sealed, to an active log. Every error closes the disk.
    pub(super) async fn leave_sealed_log(&mut self, old_log: &Log) -> Result<()> {
        let requester = self.disk.get_requester(Class::Recovery);
        let read_head = || self.services.heads.read_existing_head(requester, &self.disk.key);
        let (is_evicted, current, has_waited) = futures::join!(
            old_log.is_evicted(self.disk.attachment_id),
            read_head(),
            self.services.recoverer.wait_for_forced_wake(old_log.id, self.disk.name(), self.disk.attachment_id)
        );
        let current = if has_waited { read_head().await } else { current };
        let mut changed = current.ok().filter(|current| current.etag != self.stored.etag);
        if let Some(current) = changed.take_if(|current| !self.can_repeat_checkpoint(current, u64::MAX)) {
            return self.reattach_disk(current).await;
        }
        // The old log acknowledges nothing any more, so this checkpoint covers every record in it that counts.
        let extras = &mut CheckpointExtras { is_urgent: true, ..CheckpointExtras::default() };
        let (services, stored) = (self.services.clone(), self.stored.clone());
        let checkpoint = tokio::select! {
            biased;
            checkpoint = self.upload_checkpoint(requester, extras) => checkpoint,
            never = poll_head(&services.heads, &stored, &mut changed) => never,
        };
        if let Some(current) = changed {
            return self.reattach_with_checkpoint(&checkpoint, current).await.map(drop);
        }
        let is_descriptor_lost = is_evicted.is_err();
        let is_evicted = match is_evicted {
            Ok(is_evicted) => is_evicted,
            // A takeover may have evicted any attachment, but it evicts none before it has sealed every lane.
            Err(error) => {
                let is_taken_over = self.services.recoverer.may_have_seals(old_log.id).await;
                tracing::error!(disk = %self.disk.name(), %error, is_taken_over, "cannot read the log's descriptor");
                is_taken_over
            }
        };
        let (environment, log) = (self.services.environment.clone(), self.services.logs.wait_for_active().await);
        let holder = (!is_evicted).then(|| log.allocate_holder());
        let move_head = |head: &mut Head| {
            if let Some(holder) = &holder {
                protocol::head::switch_log(head, holder.clone());
            } else if is_descriptor_lost {
                // No wake is known to have accepted the loss of unflushed writes, so the attachment counts as interrupted.
                protocol::head::clear_recovered_holder(head);
            } else {
                protocol::head::release_evicted(head, environment.generate_id());
            }
            Ok(())
        };
        if let Some(conflicting) = self.swap_checkpoint(requester, &checkpoint, None, &move_head).await? {
            holder.inspect(|holder| log.record_swap_conflict(holder, &conflicting.head));
            // That swap keeps the attachment id, so a later version of the head would allow a re-attachment.
            if is_evicted && is_descriptor_lost && conflicting.may_follow_own_swap {
                return Err(self.close_disk(CloseCause::Fenced));
            }
            return self.reattach_with_checkpoint(&checkpoint, conflicting).await.map(drop);
        } else if is_evicted {
            return Err(self.close_disk(CloseCause::Fenced));
        }
        self.begin_epoch(&self.stored.head, log);
        Ok(())
    }

    fn can_repeat_checkpoint(&self, current: &StoredHead, generation: u64) -> bool {
        protocol::head::can_repeat_checkpoint(&self.stored.head, &current.head, generation)
            && self.check_recovered_generation(&current.head).is_ok()
    }

    /// Rule `CheckpointOnlyDurableGenerations` makes this succeed unless the store has lost objects of the log.
    fn check_recovered_generation(&self, head: &Head) -> Result<()> {
        let checkpoint_generation = self.disk.state.lock().checkpoint_generation;
        if head.generation >= checkpoint_generation {
            return Ok(());
        }
        Err(EngineError::Damaged(format!(
            "a takeover recovered generation {} of disk {}, but generation {checkpoint_generation} was durable in its log",
            head.generation,
            self.disk.name()
        )))
    }

    /// Like [`Self::reattach_disk`], but publishes `checkpoint` in the same swap if it can, and returns whether it did.
    pub(super) async fn reattach_with_checkpoint(
        &mut self,
        checkpoint: &UploadedCheckpoint,
        mut current: StoredHead,
    ) -> Result<bool> {
        let (requester, attachment) = (self.disk.get_requester(Class::Recovery), Attachment::from(&self.stored.head));
        while self.can_repeat_checkpoint(&current, checkpoint.generation) {
            // The head shows the takeover, perhaps before a commit or heartbeat has failed.
            let old_log = self.disk.state.lock().log.clone();
            old_log.mark_sealed();
            let log = self.services.logs.wait_for_active().await;
            let holder = log.allocate_holder();
            let reattach = |head: &mut Head| {
                protocol::head::reattach_disk(head, holder.clone(), attachment);
                Ok(())
            };
            let Some(conflicting) = self.swap_checkpoint(requester, checkpoint, Some(&current), &reattach).await?
            else {
                self.begin_epoch(&self.stored.head, log);
                return Ok(true);
            };
            log.record_swap_conflict(&holder, &conflicting.head);
            current = conflicting;
        }
        self.disk.state.lock().layers.restore_frozen();
        self.reattach_disk(current).await.map(|()| false)
    }

    /// Reclaims the head in a new epoch, or closes the disk. `current` is newer than `self.stored`, or that released head.
    pub(super) async fn reattach_disk(&mut self, current: StoredHead) -> Result<()> {
        // The checkpoint that ends the guest's stall needs the recoverer's run.
        let (services, manifest) = (self.services.clone(), Manifest::new(current.head.manifest.clone()));
        let requester = self.disk.get_requester(Class::Recovery);
        self.services
            .supervisor
            .spawn_task("disk", async move { drop(manifest.load_directories(&services.packs.pages, requester).await) });
        let result = loop {
            match self.reclaim_head(current.clone()).await {
                Err(error) if error.is_temporary() => self.wait_before_retry(&error).await,
                result => break result,
            }
        };
        let log = match result {
            Ok(Some(log)) => log,
            Ok(None) => return Err(self.close_disk(CloseCause::Fenced)),
            Err(error) => return Err(self.close_disk(CloseCause::Damaged(error.to_string()))),
        };
        self.begin_epoch(&self.stored.head, log);
        Ok(())
    }

    /// Continues from `head`, which names `log` in a new epoch.
    fn begin_epoch(&self, head: &Head, log: Arc<Log>) {
        {
            let mut state = self.disk.state.lock();
            assert!(head.epoch > state.epoch(), "epoch {} does not follow epoch {}", head.epoch, state.epoch());
            state.log.remove_disk(self.disk.id, state.epoch());
            log.add_disk(self.disk.key.clone(), head, self.disk.durability.clone());
            state.log = log;
            if state.access == Access::Paused {
                state.access = Access::ReadWrite;
            }
            state.next_pack = PackPosition::choose_first(head.epoch, head.nonce);
            state.replace_manifest(&head.manifest);
            (state.checkpoint_generation, state.layers.interim) = (head.generation, None);
            state.layers.unlogged_generation = state.layers.committed_generation;
            self.disk.durability.begin_epoch(head.epoch, head.generation);
        }
        self.disk.set_size(head.size);
        *self.disk.details.lock() = head.into();
        tracing::debug!(disk = %self.disk.name(), epoch = head.epoch, "re-attached the disk");
        self.services.counters.reattachment_count.fetch_add(1, Relaxed);
        // Generations that missed the old log are in no log now, so only a checkpoint can make them durable.
        self.disk.request_checkpoint();
    }

    /// Returns the log that the head now names, or `None` if the disk is no longer this host's to take back.
    async fn reclaim_head(&mut self, mut current: StoredHead) -> Result<Option<Arc<Log>>> {
        let (services, requester) = (&self.services, self.disk.get_requester(Class::Recovery));
        let mut recovered_log = None;
        let attachment = Attachment::from(&self.stored.head);
        loop {
            if protocol::head::is_rolled_back(&self.stored.head, &current.head) {
                return Err(EngineError::from_outdated_head(self.disk.name(), self.disk.state.lock().log.id));
            }
            match protocol::head::check_reattachment(&current.head, attachment) {
                Reattachment::Allowed => {}
                Reattachment::AlreadySlept => {
                    self.disk.durability.record_checkpoint(current.head.generation);
                    return Ok(None);
                }
                Reattachment::Fenced => return Ok(None),
            }
            if current.head.holder.as_ref().is_some_and(|holder| Some(holder.log_id) != recovered_log) {
                let release = services.recoverer.release_attachment(current, &mut recovered_log).await?;
                let Some(released) = release else { return Ok(None) };
                current = released;
                continue;
            }
            self.check_recovered_generation(&current.head)?;
            let log = services.logs.wait_for_active().await;
            let (mut head, holder) = (current.head.clone(), log.allocate_holder());
            protocol::head::reattach_disk(&mut head, holder.clone(), attachment);
            match services.heads.swap_head(requester, &current, head).await? {
                HeadWrite::Written(written) => {
                    self.stored = written;
                    return Ok(Some(log));
                }
                HeadWrite::Conflict(conflicting) => {
                    log.record_swap_conflict(&holder, &conflicting.head);
                    current = conflicting;
                }
            }
        }
    }

    /// Serves [`super::Request::RefreshManifest`]. A checkpoint may be in the store, and its garbage collected, before
    /// this host has seen the response, so the manifests can only be compared between checkpoints.
    pub(super) async fn refresh_manifest(&mut self, manifest: &Arc<Manifest>) -> Result<bool> {
        if !Arc::ptr_eq(&self.disk.lock_open_state()?.manifest, manifest) {
            return Ok(true);
        }
        let current =
            self.services.heads.read_existing_head(self.disk.get_requester(Class::Recovery), &self.disk.key).await?;
        if current.etag == self.stored.etag {
            return Ok(false);
        }
        self.reattach_disk(current).await.map(|()| true)
    }
}
