//! Moving an awake disk's live data to new packs, beneath the changes of a checkpoint.

use std::collections::BTreeSet;
use std::sync::Weak;
use std::time::Duration;

use az::StrictAs;
use wakedisk_format::{BlockMask, CHUNK_SIZE, Location, PackId, PackPosition};
use wakedisk_store::Class;

use super::Disk;
use crate::error::Result;
use crate::packs::layer::ChunkView;
use crate::packs::rewrite::{MovedFragment, Rewrite, move_fragments};
use crate::packs::writer::PackWriter;

/// Counts from the wake.
const CHAIN_COMPACTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps the watermark at or below a pack that is uploaded while other checkpoints run.
pub(crate) struct PackReservation {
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
    pub(super) moved: Vec<MovedFragment>,
    pub(super) evacuated_packs: BTreeSet<PackId>,
    pub(super) history: Option<(Location, Vec<u8>)>,
    _reservation: PackReservation,
}

impl Disk {
    /// Returns the `limit` that [`Self::get_unflushed_extents`] would return.
    pub(crate) fn get_unflushed_limit(&self) -> Option<PackPosition> {
        self.state.lock().get_unflushed_limit()
    }

    /// Runs `rewrite_chunks` in the background. It is abandoned if the disk sleeps first.
    pub fn request_rewrite(&self, chunks: BTreeSet<u32>) {
        let disk = self.to_arc();
        self.services.supervisor.spawn_task("chunk rewrite", async move {
            if let Err(error) = disk.rewrite_chunks(&chunks).await {
                tracing::debug!(disk = %disk.name(), %error, "rewrite abandoned");
            }
        });
    }

    /// Stores the checkpointed data of `chunks` next to each other, in ascending order. What is read does not change.
    /// It costs three PUTs for each 64 MiB.
    pub(super) async fn rewrite_chunks(&self, chunks: &BTreeSet<u32>) -> Result<()> {
        let chunks: Vec<u32> = chunks.iter().copied().collect();
        for batch in chunks.chunks((4 * self.services.config.pack_size).div_ceil(CHUNK_SIZE).strict_as::<usize>()) {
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
        self.publish_rewrites(vec![self.upload_rewrite(Class::Prefetch, rewrite).await?]).await
    }

    /// Makes [`Self::wait_for_chain_compaction`] wait until the result is dropped.
    pub(crate) fn begin_chain_compaction(&self) -> impl Send + use<> {
        self.chain_compaction.clone().try_lock_owned().ok()
    }

    /// Lets the next fork start from compacted packs. A caller must hold no lock that a forced wake's release needs,
    /// because that takes this host over if it is slow.
    pub async fn wait_for_chain_compaction(&self) {
        drop(tokio::time::timeout_at(self.opened_at + CHAIN_COMPACTION_TIMEOUT, self.chain_compaction.lock()).await);
    }

    pub(crate) fn reserve_pack(&self) -> Result<PackReservation> {
        let mut state = self.lock_open_state()?;
        let position = state.allocate_pack();
        state.layers.reserved_packs.insert(position);
        Ok(PackReservation { disk: self.this.clone(), position })
    }

    /// Copies the fragments of `rewrite` to a new pack. Checkpoints go on meanwhile.
    pub(crate) async fn upload_rewrite(&self, class: Class, rewrite: Rewrite) -> Result<PendingRewrite> {
        let reservation = self.reserve_pack()?;
        let writer = PackWriter { packs: &self.services.packs, requester: self.get_requester(class), is_cached: true };
        let moved =
            move_fragments(writer, &self.keys, self.get_pack_id(reservation.position), rewrite.fragments).await?;
        Ok(PendingRewrite {
            moved,
            evacuated_packs: rewrite.evacuated_packs,
            history: rewrite.history,
            _reservation: reservation,
        })
    }
}
