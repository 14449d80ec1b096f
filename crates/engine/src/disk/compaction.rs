//! Moving an awake disk's live data to new packs, beneath the changes of a checkpoint.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;
use wakedisk_format::{BlockMask, CHUNK_SIZE, Location, PackPosition};
use wakedisk_store::Class;

use super::Disk;
use super::checkpoint::CheckpointExtras;
use crate::error::Result;
use crate::packs::layer::ChunkView;
use crate::packs::rewrite::{MovedFragment, Rewrite, move_fragments, select_unchanged};
use crate::packs::writer::PackWriter;

const MAX_CHECKPOINT_DELAY: Duration = Duration::from_secs(3);

/// Keeps the watermark at or below a pack that is uploaded while other checkpoints run.
struct PackReservation {
    disk: Weak<Disk>,
    position: PackPosition,
}

impl Drop for PackReservation {
    fn drop(&mut self) {
        if let Some(disk) = self.disk.upgrade() {
            disk.state.lock().layers.reserved_packs.remove(&self.position);
        }
    }
}

/// Data that has been copied to a new pack, which no manifest names yet.
pub(crate) struct PendingRewrite {
    moved: Vec<MovedFragment>,
    leaves: BTreeSet<u32>,
    history: Option<(Location, Vec<u8>)>,
    _reservation: PackReservation,
}

/// What waits for the next background checkpoint.
#[derive(Default)]
pub(super) struct Rewrites {
    pending: Vec<PendingRewrite>,
    /// Dropped when a checkpoint takes `pending`.
    waiters: Vec<oneshot::Sender<()>>,
    /// Tells compaction that the checkpoint is due. It is dropped if the checkpoint starts for another reason.
    deferral: Option<oneshot::Sender<oneshot::Sender<()>>>,
}

impl Disk {
    /// Runs `rewrite_chunks` in the background. It is abandoned if the disk sleeps first.
    pub fn request_rewrite(&self, chunks: BTreeSet<u32>) {
        let disk = self.to_arc();
        self.services.supervisor.spawn_task("disk compaction", async move {
            if let Err(error) = disk.rewrite_chunks(&chunks).await {
                tracing::debug!(disk = %disk.name(), %error, "rewrite abandoned");
            }
        });
    }

    /// Stores the checkpointed data of `chunks` next to each other, in ascending order. What is read does not change.
    /// It costs three PUTs for each 64 MiB.
    pub(super) async fn rewrite_chunks(&self, chunks: &BTreeSet<u32>) -> Result<()> {
        let chunks: Vec<u32> = chunks.iter().copied().collect();
        for batch in chunks.chunks((4 * self.services.config.pack_size).div_ceil(CHUNK_SIZE) as usize) {
            self.rewrite_batch(batch).await?;
        }
        Ok(())
    }

    async fn rewrite_batch(&self, chunks: &[u32]) -> Result<()> {
        let mut views: Vec<ChunkView> = chunks.iter().map(|chunk| ChunkView::new(*chunk, BlockMask::MAX)).collect();
        let manifest = self.lock_open_state()?.manifest.clone();
        manifest.resolve_views(&self.services.packs.pages, self.get_requester(Class::Prefetch), &mut views).await?;
        let fragments = views.iter().flat_map(|view| view.fragments.iter().map(|fragment| (view.chunk, *fragment)));
        let rewrite = Rewrite { fragments: fragments.collect(), ..Rewrite::default() };
        self.publish_rewrites(vec![self.upload_rewrite(Class::Prefetch, rewrite).await?]).await;
        Ok(())
    }

    /// Copies the fragments of `rewrite` to a new pack. Checkpoints go on meanwhile.
    pub(crate) async fn upload_rewrite(&self, class: Class, rewrite: Rewrite) -> Result<PendingRewrite> {
        let reservation = {
            let mut state = self.lock_open_state()?;
            let position = state.allocate_pack();
            state.layers.reserved_packs.insert(position);
            PackReservation { disk: self.this.clone(), position }
        };
        let writer = PackWriter { packs: &self.services.packs, requester: self.get_requester(class), is_cached: true };
        let moved = move_fragments(writer, self.get_pack_id(reservation.position), rewrite.fragments).await?;
        Ok(PendingRewrite { moved, leaves: rewrite.leaves, history: rewrite.history, _reservation: reservation })
    }

    /// Publishes `rewrites` in a checkpoint now, and waits until that has ended.
    pub(crate) async fn publish_rewrites(&self, rewrites: Vec<PendingRewrite>) {
        let (sender, taken) = oneshot::channel();
        {
            let mut queue = self.rewrites.lock();
            queue.pending.extend(rewrites);
            queue.waiters.push(sender);
        }
        self.request_checkpoint();
        tokio::select! {
            biased;
            _ = self.wait_until_closed() => {}
            _ = taken => drop(self.head.lock().await),
        }
    }

    /// Waits until the next background checkpoint is due, and holds it back so that it can publish a rewrite too. It
    /// starts when the result is dropped, or after `MAX_CHECKPOINT_DELAY`. Sending to the result cancels it instead.
    pub(crate) async fn defer_next_checkpoint(&self) -> Option<oneshot::Sender<()>> {
        let (sender, mut due) = oneshot::channel();
        self.rewrites.lock().deferral = Some(sender);
        loop {
            // An idle disk has no checkpoint coming, and a snapshot's checkpoint resets the timer.
            self.state.lock().uncheckpointed_since.get_or_insert_with(Instant::now);
            if let Ok(result) = tokio::time::timeout(self.services.config.checkpoint_interval, &mut due).await {
                return result.ok();
            }
        }
    }

    /// Starts a checkpoint that is due by age, once compaction has added to it.
    pub(crate) fn request_due_checkpoint(&self) {
        let Some(deferral) = self.rewrites.lock().deferral.take() else { return self.request_checkpoint() };
        let (disk, (sender, released)) = (self.to_arc(), oneshot::channel());
        self.state.lock().uncheckpointed_since = None;
        drop(deferral.send(sender));
        self.services.supervisor.spawn_task("disk compaction", async move {
            // A message means that the rewrite has requested the checkpoint itself.
            if !matches!(tokio::time::timeout(MAX_CHECKPOINT_DELAY, released).await, Ok(Ok(()))) {
                disk.request_checkpoint();
            }
        });
    }

    /// Returns the moved data that has not been overwritten since it was copied. The caller holds the head's lock
    /// until its checkpoint ends, which keeps the watermark below the packs whose reservations end here.
    pub(super) async fn take_rewrites(&self) -> Option<CheckpointExtras> {
        let rewrites = std::mem::take(&mut *self.rewrites.lock()).pending;
        let mut extras: Option<CheckpointExtras> = None;
        for PendingRewrite { moved, leaves, history, .. } in rewrites {
            let (manifest, requester) = (self.state.lock().manifest.clone(), self.get_requester(Class::Checkpoint));
            match select_unchanged(&self.services.packs.pages, requester, &manifest, moved).await {
                Ok(layer) => {
                    let extras = extras.get_or_insert_default();
                    extras.rewritten_blocks.apply_layer(layer);
                    extras.rewritten_leaves.extend(leaves);
                    if let Some((_, page)) = history.filter(|(source, _)| manifest.reference.history == Some(*source)) {
                        extras.history = Some(page);
                    }
                }
                Err(error) => tracing::warn!(disk = %self.name(), %error, "rewrite abandoned"),
            }
        }
        extras
    }
}
