//! The operations of a disk that its checkpointer carries out.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::time::Instant;
use wakedisk_format::{Head, PackId};
use wakedisk_store::Class;

use super::Disk;
use super::checkpointer::{Reply, Request};
use super::compaction::PendingRewrite;
use super::head_edit::HeadEdit;
use super::state::{Phase, State};
use crate::bucket::{ContentVersion, SnapshotLoad, SnapshotQuery, StoredHead};
use crate::error::{EngineError, Result};
use crate::packs::manifest::Manifest;
use crate::packs::rewrite::UnflushedExtents;
use crate::protocol::head::can_resume;
use crate::util::request_scope::RequestScope;

/// Unflushed data up to this size adds little time to the last checkpoint before a hand-over.
const MAX_UNPREPARED_BYTES: u64 = 1 << 20;

impl Disk {
    pub(super) async fn call_checkpointer<T>(&self, create_request: impl FnOnce(Reply<T>) -> Request) -> Result<T> {
        let (reply, response) = oneshot::channel();
        drop(self.requests.send(create_request(reply)));
        response.await.unwrap_or_else(|_| Err(self.get_close_error()))
    }

    /// A head that interim checkpoints have left behind until its deadline counts as uncheckpointed from then on.
    /// Also returns the bytes of the blocks that the disk has logged since.
    pub(crate) fn get_uncheckpointed_since(&self) -> Option<(Instant, u64)> {
        let mut state = self.state.lock();
        let interim = state.layers.interim.as_mut();
        if let Some(deadline) =
            interim.and_then(|interim| interim.head_deadline.take_if(|time| *time <= Instant::now()))
        {
            state.uncheckpointed_since.get_or_insert(deadline);
        }
        Some((state.uncheckpointed_since?, state.layers.logged_bytes))
    }

    pub(super) fn request_checkpoint(&self) {
        let mut state = self.state.lock();
        state.uncheckpointed_since = None;
        if !std::mem::replace(&mut state.is_checkpoint_queued, true) {
            drop(self.requests.send(Request::Checkpoint));
        }
    }

    pub(super) fn request_spill(&self, state: &mut State) {
        if !std::mem::replace(&mut state.is_spill_queued, true) {
            drop(self.requests.send(Request::Spill));
        }
    }

    /// Requests a checkpoint that is due by age.
    pub(crate) fn request_due_checkpoint(&self) {
        let mut state = self.state.lock();
        (state.uncheckpointed_since, state.layers.logged_bytes) = (None, 0);
        drop(self.requests.send(Request::DueCheckpoint));
    }

    /// Waits until the next background checkpoint is due. That checkpoint then waits briefly for
    /// [`Self::publish_rewrites`], so that both share one swap. Waits only one interval if other checkpoints replace it.
    pub(crate) async fn defer_next_checkpoint(&self) -> Result<()> {
        let mut response = pin!(self.call_checkpointer(Request::DeferCheckpoint));
        loop {
            // An idle disk has no checkpoint coming.
            let since = *self.state.lock().uncheckpointed_since.get_or_insert_with(Instant::now);
            if let Ok(result) = tokio::time::timeout(self.services.config.checkpoint_interval, &mut response).await {
                return result;
            }
            // Each snapshot's checkpoint resets the timer, so frequent ones would make this wait indefinitely.
            if self.state.lock().uncheckpointed_since != Some(since) {
                return Ok(());
            }
        }
    }

    /// Publishes `rewrites` in a checkpoint now.
    pub(crate) async fn publish_rewrites(&self, rewrites: Vec<PendingRewrite>) -> Result<()> {
        self.call_checkpointer(|reply| Request::PublishRewrites(rewrites, reply)).await
    }

    pub(crate) async fn get_unflushed_extents(&self) -> Result<Option<UnflushedExtents>> {
        self.call_checkpointer(Request::GetUnflushedExtents).await
    }

    /// Applies `rewrite` to the unflushed writes that follow `generation`, unless a flush has ended them.
    pub(crate) async fn move_unflushed_extents(&self, generation: u64, rewrite: PendingRewrite) -> Result<()> {
        self.call_checkpointer(|reply| Request::MoveUnflushedExtents(generation, rewrite, reply)).await
    }

    /// Starts a merge that is due, or that includes every run which names one of `packs`. Fails if the last one failed.
    pub(crate) async fn request_merge(&self, packs: BTreeSet<PackId>) -> Result<()> {
        self.call_checkpointer(|reply| Request::MergeRuns(packs, reply)).await
    }

    pub(super) async fn save_history(&self) -> Result<()> {
        self.call_checkpointer(Request::SaveHistory).await
    }

    /// Re-attaches the disk if another host has changed its head, and fails if that host has opened it. Returns
    /// whether `manifest` has been replaced, in which case a read that found an object missing must be repeated.
    pub(super) async fn refresh_manifest(&self, manifest: Arc<Manifest>) -> Result<bool> {
        self.call_checkpointer(|reply| Request::RefreshManifest(manifest, reply)).await
    }

    /// Closes the disk, unless it is closed already. The caller has seen a head with another disk id at its key.
    pub(crate) async fn close_after_purge(&self) {
        drop(self.call_checkpointer(Request::ClosePurged).await);
    }

    /// Returns the last version of the head that this host wrote, once no checkpoint is running.
    pub(crate) async fn get_head(&self) -> Result<StoredHead> {
        self.call_checkpointer(Request::GetHead).await
    }

    /// Checkpoints every completed write, and applies `edit`, which sees the snapshots of `query`, in the same swap.
    pub(crate) async fn edit_head(&self, query: SnapshotQuery, edit: impl HeadEdit) -> Result<StoredHead> {
        let edit = self.check_edit(&query, edit).await?;
        self.commit_completed_writes().await?;
        self.call_checkpointer(|reply| Request::EditHead(Class::Control, query, Box::new(edit), reply)).await
    }

    /// Does the part of [`Self::edit_head`] that precedes its swap. Writes that complete later are left to that.
    pub(crate) async fn upload_completed_writes(&self) -> Result<()> {
        drop(self.lock_open_state()?);
        self.commit_completed_writes().await?;
        self.call_checkpointer(Request::UploadCheckpoint).await
    }

    /// Like [`Self::edit_head`] for an edit that does not depend on the content, so it cuts no generation.
    pub(crate) async fn edit_details(&self, edit: impl HeadEdit) -> Result<StoredHead> {
        let edit = Box::new(self.check_edit(&SnapshotQuery::NONE, edit).await?);
        self.call_checkpointer(|reply| Request::EditHead(Class::Control, SnapshotQuery::NONE, edit, reply)).await
    }

    /// Tries `edit` on the current head, and returns it bound to the deadline of the current request.
    async fn check_edit<E: HeadEdit>(&self, query: &SnapshotQuery, edit: E) -> Result<impl HeadEdit + use<E>> {
        drop(self.lock_open_state()?);
        let stored = self.get_head().await?;
        let epoch = stored.head.epoch;
        let load = self.services.heads.try_load_snapshots(self.get_requester(Class::Control), stored, query).await?;
        let (scope, environment) = (RequestScope::get_current(), self.services.environment.clone());
        scope.check_deadline(&*environment)?;
        // An edit that is refused from the start publishes nothing.
        if let SnapshotLoad::Loaded(mut loaded) = load {
            edit(&mut loaded.head)?;
        }
        Ok(move |head: &mut Head| {
            // Before a re-attachment, other hosts may have changed the snapshots.
            if head.epoch != epoch {
                scope.check_deadline(&*environment)?;
            }
            edit(head)
        })
    }

    /// Applies an edit of GC, which changes no content. Unlike [`Self::edit_head`], it cuts no generation.
    pub(crate) async fn edit_roots(&self, edit: impl Fn(&mut Head) + Send + Sync + 'static) -> Result<StoredHead> {
        let edit = move |head: &mut Head| {
            edit(head);
            Ok(())
        };
        self.call_checkpointer(|reply| Request::EditHead(Class::Checkpoint, SnapshotQuery::All, Box::new(edit), reply))
            .await
    }

    /// Uploads what is in memory while the guest continues, so that a hand-over has little left to wait for. Cuts no
    /// generation, and ignores a failure, which closes the disk.
    pub async fn prepare_handover(&self) {
        drop(self.requests.send(Request::PostponeBackgroundWork));
        let generation = {
            let mut state = self.state.lock();
            if state.phase == Phase::Open && state.layers.open.get_memory_bytes() > MAX_UNPREPARED_BYTES {
                self.start_upload(&mut state);
            }
            state.layers.generation
        };
        if generation > self.state.lock().checkpoint_generation {
            let edit = Box::new(|_: &mut Head| Ok(()));
            drop(
                self.call_checkpointer(|reply| Request::EditHead(Class::Control, SnapshotQuery::NONE, edit, reply))
                    .await,
            );
        }
    }

    /// Fails unless the disk has `expected_version`. Otherwise pauses it, and returns its released head.
    pub(crate) async fn release_provisionally(&self, expected_version: ContentVersion) -> Result<StoredHead> {
        let scope = RequestScope::get_current();
        self.call_checkpointer(|reply| Request::ReleaseProvisionally(expected_version, scope, reply)).await
    }

    /// Makes every completed write durable and applies the transition `release`. Must not be cancelled.
    pub(crate) async fn sleep(&self, release: impl Fn(&mut Head) + Send + Sync + 'static) -> Result<StoredHead> {
        if self.state.lock().phase != Phase::Closing {
            self.lock_open_state()?.phase = Phase::Closing;
        }
        let generation = self.commit_completed_writes().await?;
        match self.call_checkpointer(|reply| Request::Release(Box::new(release), reply)).await {
            // Another host has the disk already, with every write in it.
            Err(_) if self.durability.get_durable_generation() >= generation => {
                self.services.heads.read_existing_head(self.get_requester(Class::Control), &self.key).await
            }
            // Only this release can have made the attachment resumable. Compaction has replaced the wake nonce since.
            Err(error @ EngineError::Fenced(_)) => {
                let current =
                    self.services.heads.read_existing_head(self.get_requester(Class::Control), &self.key).await;
                current.ok().filter(|current| can_resume(&current.head, self.attachment_id)).ok_or(error)
            }
            result => result,
        }
    }

    /// Returns whether a sleep has ended the guest's writes, and a takeover would recover all of them.
    pub(crate) fn is_closing_durably(&self) -> bool {
        let state = self.state.lock();
        state.phase == Phase::Closing
            && !state.layers.has_unflushed_changes()
            && self.durability.get_durable_generation() >= state.layers.generation
    }

    /// Cuts a generation, and waits until the next checkpoint would include it. Returns its number.
    async fn commit_completed_writes(&self) -> Result<u64> {
        let generation = self.cut_generation(self.state.lock());
        loop {
            let committed = self.generation_committed.notified();
            if self.state.lock().layers.committed_generation >= generation {
                return Ok(generation);
            }
            self.run_until_closed(committed).await?;
        }
    }
}
