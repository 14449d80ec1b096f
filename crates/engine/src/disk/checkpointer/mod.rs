//! The one task that owns an awake disk's head.
//!
//! It serves [`Request`]s one at a time, in order, each to completion whether or not its sender still waits. Only it
//! swaps the head, freezes layers, replaces the disk's manifest, log or epoch, and closes the disk.

mod checkpoint;
mod interim;
mod merge;
mod provisional_release;
mod quiescence;
mod reattach;
mod spill;
mod unflushed;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use wakedisk_format::{Head, PackId};
use wakedisk_journal::WriteJournal;
use wakedisk_store::{Class, Direction, Environment};

use self::checkpoint::CheckpointExtras;
use self::merge::{CompletedMerge, MergeState};
use super::Disk;
use super::compaction::PendingRewrite;
use super::head_edit::HeadEdit;
use super::layers::Layers;
use super::state::{Access, CloseCause, Phase};
use crate::bucket::{ContentVersion, HeadStore, SnapshotLoad, SnapshotQuery, StoredHead};
use crate::config::EngineConfig;
use crate::error::{EngineError, Result};
use crate::log::OwnLogs;
use crate::metrics::Counters;
use crate::pacing::checkpoints::CheckpointBudget;
use crate::packs::PackStore;
use crate::packs::manifest::Manifest;
use crate::packs::rewrite::{UnflushedExtents, select_unchanged};
use crate::protocol;
use crate::protocol::head::SleepOutcome;
use crate::takeover::Recoverer;
use crate::util::request_scope::RequestScope;
use crate::util::supervisor::Supervisor;

/// The longest that a due checkpoint waits for compaction to upload its packs.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(3);
/// Covers the checkpoint that prepares a hand-over, and the drain of the guest's requests.
const POSTPONEMENT: Duration = Duration::from_secs(1);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Dropped without a value if the disk is closed before its request is served.
pub(super) type Reply<T> = oneshot::Sender<Result<T>>;

pub(super) enum Request {
    /// Publishes the committed generations, if there are any.
    Checkpoint,
    /// A checkpoint that is due by age, and that `DeferCheckpoint` may therefore delay.
    DueCheckpoint,
    /// A checkpoint that a request waits for, and that is interim if it can be.
    UploadCheckpoint(Reply<()>),
    /// Replies at the next background checkpoint. A `DueCheckpoint` then waits for `PublishRewrites`.
    DeferCheckpoint(Reply<()>),
    PublishRewrites(Vec<PendingRewrite>, Reply<()>),
    /// Moves the extents of unflushed, uploaded changes from memory to an unpublished run.
    Spill,
    /// Replies with what unflushed writes have stored, unless a flush is waiting for its checkpoint.
    GetUnflushedExtents(Reply<Option<UnflushedExtents>>),
    /// Redirects unflushed writes to their copies, unless a flush has ended the given generation.
    MoveUnflushedExtents(u64, PendingRewrite, Reply<()>),
    /// Starts a merge that is due, or that releases the given packs. Replies with the error of a merge that failed.
    MergeRuns(BTreeSet<PackId>, Reply<()>),
    InstallMerge(CompletedMerge),
    SaveHistory(Reply<()>),
    /// Holds back the checkpoints that nobody waits for, so that a `Release` which follows soon does not wait for one.
    PostponeBackgroundWork,
    /// Sets the head's `is_quiesced`, unless the disk has changed since it had these values.
    Quiesce {
        generation: u64,
        client_change_count: u64,
    },
    /// Replies once writes may complete.
    Unquiesce(Reply<()>),
    GetHead(Reply<StoredHead>),
    EditHead(Class, SnapshotQuery, Box<dyn HeadEdit>, Reply<StoredHead>),
    /// Re-attaches the disk if its head has changed. Replies whether the disk's manifest differs from the given one.
    RefreshManifest(Arc<Manifest>, Reply<bool>),
    /// Closes a disk whose head has been replaced by a tombstone with another disk id.
    ClosePurged(Reply<()>),
    /// Replies once the head is released, and re-attaches the disk unless a wake takes it soon.
    ReleaseProvisionally(ContentVersion, RequestScope, Reply<StoredHead>),
    /// Publishes the last checkpoint of a disk in [`Phase::Closing`], and closes it.
    Release(Box<dyn Fn(&mut Head) + Send + Sync>, Reply<StoredHead>),
}

/// The components that [`Checkpointer`] uses.
pub(crate) struct CheckpointerServices {
    pub config: Arc<EngineConfig>,
    pub environment: Arc<dyn Environment>,
    pub supervisor: Arc<Supervisor>,
    pub counters: Arc<Counters>,
    pub budget: Arc<CheckpointBudget>,
    pub heads: Arc<HeadStore>,
    pub packs: Arc<PackStore>,
    pub logs: Arc<OwnLogs>,
    pub recoverer: Arc<Recoverer>,
}

pub(super) struct Checkpointer {
    services: Arc<CheckpointerServices>,
    disk: Arc<Disk>,
    /// The last version of the head that this host wrote.
    stored: StoredHead,
    /// The pending [`Request::DeferCheckpoint`].
    deferral: Option<Reply<()>>,
    /// When a deferred checkpoint starts without its rewrites.
    deferral_deadline: Option<Instant>,
    merge: MergeState,
    postponed_until: Option<Instant>,
    postponed_requests: VecDeque<Request>,
}

impl Checkpointer {
    pub fn new(services: Arc<CheckpointerServices>, disk: Arc<Disk>, stored: StoredHead) -> Self {
        let (deferral, deferral_deadline, merge, postponed_until, postponed_requests) = Default::default();
        Self { services, disk, stored, deferral, deferral_deadline, merge, postponed_until, postponed_requests }
    }

    /// Returns once it has closed the disk.
    pub async fn serve_requests(mut self, mut requests: mpsc::UnboundedReceiver<Request>) {
        while !self.disk.is_closed() {
            let log = self.disk.state.lock().log.clone();
            let deferral_deadline = self.deferral_deadline.and(self.deferral_deadline.max(self.postponed_until));
            let deferral_timer = OptionFuture::from(deferral_deadline.map(sleep_until));
            let postponement_timer = OptionFuture::from(self.postponed_until.map(sleep_until));
            tokio::select! {
                biased;
                // Every error closes the disk, which reports it.
                () = log.wait_until_sealed() => drop(self.leave_sealed_log(&log).await),
                Some(()) = deferral_timer => drop(self.write_background_checkpoint(Vec::new()).await),
                Some(()) = postponement_timer => match self.postponed_requests.pop_front() {
                    Some(request) => self.serve_request(request).await,
                    None => self.postponed_until = None,
                },
                Some(request) = requests.recv() => match request {
                    Request::DueCheckpoint | Request::PublishRewrites(..) | Request::InstallMerge(_) | Request::SaveHistory(_)
                        if self.postponed_until.is_some() => self.postponed_requests.push_back(request),
                    request => self.serve_request(request).await,
                },
            }
        }
    }

    async fn serve_request(&mut self, request: Request) {
        match request {
            Request::Checkpoint => {
                self.disk.state.lock().is_checkpoint_queued = false;
                drop(self.write_background_checkpoint(Vec::new()).await);
            }
            Request::DueCheckpoint => {
                if self.complete_deferral() {
                    self.deferral_deadline.get_or_insert(Instant::now() + MAX_CHECKPOINT_DELAY);
                } else {
                    self.disk.request_checkpoint();
                }
            }
            Request::UploadCheckpoint(reply) => drop(reply.send(self.write_urgent_interim().await)),
            Request::DeferCheckpoint(reply) => self.deferral = Some(reply),
            Request::PublishRewrites(rewrites, reply) => {
                drop(reply.send(self.write_background_checkpoint(rewrites).await))
            }
            Request::Spill => drop(self.spill_staged_extents().await),
            Request::GetUnflushedExtents(reply) => drop(reply.send(Ok(self.get_unflushed_extents()))),
            Request::MoveUnflushedExtents(generation, rewrite, reply) => {
                drop(reply.send(self.move_unflushed_extents(generation, rewrite).await))
            }
            Request::MergeRuns(packs, reply) => drop(reply.send(self.restart_merges(packs).await)),
            Request::InstallMerge(merge) => drop(self.install_merge(merge).await),
            Request::SaveHistory(reply) => drop(reply.send(self.save_history().await)),
            Request::PostponeBackgroundWork => self.postponed_until = Some(Instant::now() + POSTPONEMENT),
            Request::Quiesce { generation, client_change_count } => {
                drop(self.quiesce_disk(generation, client_change_count).await)
            }
            Request::Unquiesce(reply) => drop(reply.send(self.unquiesce_disk().await)),
            Request::GetHead(reply) => drop(reply.send(Ok(self.stored.clone()))),
            Request::EditHead(class, query, edit, reply) => {
                let result = self.edit_head(class, &query, &edit).await;
                *self.disk.details.lock() = (&self.stored.head).into();
                drop(reply.send(result));
            }
            Request::RefreshManifest(manifest, reply) => drop(reply.send(self.refresh_manifest(&manifest).await)),
            Request::ClosePurged(reply) => drop(reply.send(Err(self.close_disk(CloseCause::Fenced)))),
            Request::ReleaseProvisionally(version, scope, reply) => {
                self.release_provisionally(version, scope, reply).await
            }
            Request::Release(transition, reply) => drop(reply.send(self.release_head(transition).await)),
        }
    }

    /// Replies to the pending [`Request::DeferCheckpoint`]. Returns whether its sender was waiting.
    fn complete_deferral(&mut self) -> bool {
        self.deferral.take().is_some_and(|reply| reply.send(Ok(())).is_ok())
    }

    async fn write_background_checkpoint(&mut self, rewrites: Vec<PendingRewrite>) -> Result<()> {
        self.complete_deferral();
        self.deferral_deadline = None;
        let extras = self.merge_rewrites(rewrites).await;
        if extras.is_none() && !self.disk.state.lock().layers.has_committed_changes() {
            return Ok(());
        }
        // A flush waits for the checkpoint of an unlogged generation.
        let is_awaited = self.disk.state.lock().layers.unlogged_generation > self.stored.head.generation;
        let class = if is_awaited { Class::Stream } else { Class::Checkpoint };
        let throttle_factor = self.disk.services.store.get_throttle_factor(Direction::Write);
        let is_head_affordable = self.services.budget.admit_checkpoint(&self.services.config, throttle_factor);
        let extras = extras.unwrap_or_else(|| CheckpointExtras {
            is_interim: !is_head_affordable && self.may_skip_head(),
            ..CheckpointExtras::default()
        });
        self.write_checkpoint(class, extras).await
    }

    /// Returns the moved data that has not been overwritten since it was copied. The reservations of its packs end
    /// here, so the next checkpoint, which may raise the watermark above them, must publish the result.
    async fn merge_rewrites(&mut self, rewrites: Vec<PendingRewrite>) -> Option<CheckpointExtras> {
        let manifest = {
            let state = self.disk.state.lock();
            state.manifest.create_successor(state.get_checkpointed_manifest())
        };
        let requester = self.disk.get_requester(Class::Checkpoint);
        let mut extras: Option<CheckpointExtras> = None;
        for PendingRewrite { moved, evacuated_packs, history, .. } in rewrites {
            match select_unchanged(&self.services.packs.pages, requester, &manifest, moved).await {
                Ok(layer) => {
                    let extras = extras.get_or_insert_default();
                    extras.rewritten_blocks.apply_layer(layer);
                    self.merge.evacuated_packs.extend(evacuated_packs);
                    if let Some((_, page)) = history.filter(|(source, _)| manifest.reference.history == Some(*source)) {
                        extras.history = Some(page);
                    }
                }
                Err(error) => tracing::warn!(disk = %self.disk.name(), %error, "rewrite abandoned"),
            }
        }
        extras
    }

    async fn edit_head(&mut self, class: Class, query: &SnapshotQuery, edit: &impl HeadEdit) -> Result<StoredHead> {
        let (requester, mut may_have_landed) = (self.disk.get_requester(class), false);
        loop {
            let conflicting =
                match self.services.heads.try_load_snapshots(requester, self.stored.clone(), query).await? {
                    SnapshotLoad::Loaded(loaded) => {
                        self.stored = loaded;
                        if may_have_landed {
                            let mut head = self.stored.head.clone();
                            if edit(&mut head).is_err() || head != self.stored.head {
                                return Err(EngineError::from_unknown_outcome(self.disk.name()));
                            }
                        }
                        self.attempt_checkpoint(requester, &mut CheckpointExtras::default(), edit).await?
                    }
                    SnapshotLoad::Superseded(current) => Some(current),
                };
            let Some(conflicting) = conflicting else { return Ok(self.stored.clone()) };
            // The edits of GC, which have another class, may be repeated.
            may_have_landed |= class.is_operation() && conflicting.may_follow_own_swap;
            self.reattach_disk(conflicting).await?;
        }
    }

    async fn save_history(&mut self) -> Result<()> {
        drop(self.disk.lock_open_state()?);
        let extras = CheckpointExtras { history: Some(self.disk.take_history_page()), ..CheckpointExtras::default() };
        self.write_checkpoint(Class::Checkpoint, extras).await
    }

    async fn release_head(&mut self, transition: impl Fn(&mut Head) + Sync) -> Result<StoredHead> {
        {
            let state = self.disk.state.lock();
            assert_eq!(state.phase, Phase::Closing, "a disk must refuse writes before its head is released");
            assert!(state.layers.is_fully_committed(), "the last checkpoint must include every completed write");
        }
        let proposed_head = Mutex::new(None);
        let release = |head: &mut Head| {
            transition(head);
            proposed_head.lock().replace(head.clone());
            Ok(())
        };
        let requester = self.disk.get_requester(Class::Control);
        let extras = &mut CheckpointExtras { history: self.disk.take_final_history(), ..CheckpointExtras::default() };
        while let Some(conflicting) = self.attempt_checkpoint(requester, extras, &release).await? {
            let mut proposed = proposed_head.lock().take().expect("each attempt applies `release`");
            protocol::head::prepare_swap(&self.stored.head, &mut proposed, 0);
            let outcome = protocol::head::find_sleep_outcome(&proposed, &conflicting.head);
            if outcome == SleepOutcome::Applied {
                // The result only describes the disk as of the sleep: its `etag` is that of the previous version.
                self.disk.durability.record_checkpoint(proposed.generation);
                self.stored.head = proposed;
                break;
            }
            self.disk.state.lock().may_have_slept = outcome == SleepOutcome::Unknown && conflicting.may_follow_own_swap;
            self.reattach_disk(conflicting).await?;
        }
        self.close_disk(CloseCause::Released);
        Ok(self.stored.clone())
    }

    async fn wait_before_retry(&self, error: &EngineError) {
        tracing::warn!(disk = %self.disk.name(), %error, "cannot change the disk's head; retrying");
        tokio::time::sleep(RETRY_DELAY).await;
    }

    /// Discards whatever is not durable. Returns the error with which every waiting and future request fails.
    fn close_disk(&self, cause: CloseCause) -> EngineError {
        let disk = &self.disk;
        match &cause {
            CloseCause::Released => {}
            CloseCause::Fenced if disk.state.lock().access == Access::Paused => {
                tracing::info!(disk = %disk.name(), "a forced wake has taken the released disk");
            }
            CloseCause::Fenced => {
                tracing::warn!(disk = %disk.name(), "disk was taken over");
                self.services.counters.fenced_disk_count.fetch_add(1, Relaxed);
            }
            CloseCause::Damaged(error) => {
                tracing::error!(disk = %disk.name(), %error, "closing disk");
                // The head may still name the log, so the disk's records must not be truncated. Recovery keeps them.
                let log = disk.state.lock().log.clone();
                log.mark_sealed();
            }
        }
        let (mut discarded_layers, may_be_suspended) = {
            let mut state = disk.state.lock();
            assert!(
                !state.phase.is_closed(),
                "disk {} is closed twice: {:?}, then {cause:?}",
                disk.name(),
                state.phase
            );
            // A suspension or hand-over whose response is lost can end as `Fenced`. The next process checks what the head has.
            let may_be_suspended = state.phase == Phase::Closing && state.layers.is_fully_committed();
            state.phase = Phase::Closed(cause);
            disk.closed.cancel();
            state.log.remove_disk(disk.id, state.epoch());
            let empty_layers = Layers::new(state.layers.generation);
            (std::mem::replace(&mut state.layers, empty_layers), may_be_suspended)
        };
        let close_journal = if may_be_suspended { WriteJournal::close } else { WriteJournal::abandon };
        discarded_layers.journal.take().into_iter().for_each(close_journal);
        drop(discarded_layers);
        self.services.packs.fetcher.cache().release_owner(disk.id.into());
        disk.get_close_error()
    }
}
