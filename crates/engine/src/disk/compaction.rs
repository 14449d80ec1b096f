//! Moving an awake disk's live data to new packs, beneath the changes of a checkpoint.

use std::collections::BTreeSet;
use std::sync::Weak;

use tokio::sync::oneshot;
use tokio::time::Instant;
use wakedisk_format::{BlockMask, CHUNK_SIZE, Location, PackPosition};
use wakedisk_store::Class;

use super::Disk;
use super::checkpoint::CheckpointExtras;
use crate::error::Result;
use crate::gc::{MovedFragment, Rewrite, move_fragments, select_unchanged};
use crate::layer::ChunkView;
use crate::pack_writer::PackWriter;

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
    /// Dropped when a checkpoint takes the rewrite.
    _taken: Option<oneshot::Sender<()>>,
}

impl Disk {
    /// Runs `rewrite_chunks` in the background. It is abandoned if the disk sleeps first.
    pub fn request_rewrite(&self, chunks: BTreeSet<u32>) {
        let disk = self.to_arc();
        self.context.spawn_background(async move {
            if let Err(error) = disk.rewrite_chunks(&chunks).await {
                tracing::debug!(disk = %disk.name(), %error, "rewrite abandoned");
            }
        });
    }

    /// Stores the checkpointed data of `chunks` next to each other, in ascending order. What is read does not change.
    /// It costs three PUTs for each 64 MiB.
    pub(super) async fn rewrite_chunks(&self, chunks: &BTreeSet<u32>) -> Result<()> {
        let chunks: Vec<u32> = chunks.iter().copied().collect();
        for batch in chunks.chunks((4 * self.context.config.pack_size).div_ceil(CHUNK_SIZE) as usize) {
            self.rewrite_batch(batch).await?;
        }
        Ok(())
    }

    async fn rewrite_batch(&self, chunks: &[u32]) -> Result<()> {
        let mut views: Vec<ChunkView> = chunks.iter().map(|chunk| ChunkView::new(*chunk, BlockMask::MAX)).collect();
        let manifest = self.lock_open_state()?.manifest.clone();
        manifest.resolve_views(&self.context.pages, self.get_requester(Class::Prefetch), &mut views).await?;
        let fragments = views.iter().flat_map(|view| view.fragments.iter().map(|fragment| (view.chunk, *fragment)));
        let rewrite = Rewrite { fragments: fragments.collect(), ..Rewrite::default() };
        self.publish_rewrite(self.upload_rewrite(Class::Prefetch, rewrite).await?, true).await;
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
        let writer = PackWriter { context: &self.context, requester: self.get_requester(class), is_cached: true };
        let moved = move_fragments(writer, self.get_pack_id(reservation.position), rewrite.fragments).await?;
        Ok(PendingRewrite {
            moved,
            leaves: rewrite.leaves,
            history: rewrite.history,
            _reservation: reservation,
            _taken: None,
        })
    }

    /// Hands `rewrite` to the next background checkpoint, and waits until that has ended. The checkpoint starts now if
    /// `is_urgent`, and otherwise when it is due, so that it costs no request.
    pub(crate) async fn publish_rewrite(&self, rewrite: PendingRewrite, is_urgent: bool) {
        let (sender, mut taken) = oneshot::channel();
        self.pending_rewrites.lock().push(PendingRewrite { _taken: Some(sender), ..rewrite });
        if is_urgent {
            self.request_checkpoint();
        }
        // A snapshot's checkpoint takes no rewrite, but resets the timer.
        while !self.is_closed() {
            self.state.lock().uncheckpointed_since.get_or_insert_with(Instant::now);
            if tokio::time::timeout(self.context.config.checkpoint_interval, &mut taken).await.is_ok() {
                break;
            }
        }
        drop(self.head.lock().await);
    }

    /// Returns the moved data that has not been overwritten since it was copied. The caller holds the head's lock
    /// until its checkpoint ends, which keeps the watermark below the packs whose reservations end here.
    pub(super) async fn take_rewrites(&self) -> Option<CheckpointExtras> {
        let rewrites = std::mem::take(&mut *self.pending_rewrites.lock());
        let mut extras: Option<CheckpointExtras> = None;
        for PendingRewrite { moved, leaves, history, .. } in rewrites {
            let (manifest, requester) = (self.state.lock().manifest.clone(), self.get_requester(Class::Checkpoint));
            match select_unchanged(&self.context, requester, &manifest, moved).await {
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
