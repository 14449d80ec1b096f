//! The prefetch of a disk's access history, which starts while the wake's head swap is in flight.

use std::sync::Arc;

use futures::future::{OptionFuture, join};
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{AccessHistory, BlockMask, CHUNK_SIZE, DiskId, MAX_DISK_SIZE};
use wakedisk_store::{Class, Requester};

use super::{Plan, Prefetcher, Purpose, get_group_chunks};
use crate::pacing::wakes::WakePermit;
use crate::packs::layer::ChunkView;
use crate::packs::manifest::Manifest;
use crate::packs::page_cache::CacheMode;

pub(crate) struct WakePrefetch {
    /// Receives the history once its frames are claimed. It is empty if the disk has none that is readable.
    pub history: oneshot::Receiver<Arc<AccessHistory>>,
    /// Dropping it cancels the requests that have not been sent.
    pub guard: DropGuard,
}

impl WakePrefetch {
    /// Holds `permit` until the history's frames are claimed.
    pub fn start(prefetcher: &Arc<Prefetcher>, disk_id: DiskId, manifest: Arc<Manifest>, permit: WakePermit) -> Self {
        let (sender, history) = oneshot::channel();
        let cancellation = CancellationToken::new();
        let (planned, is_planned) = oneshot::channel();
        let prefetch = prefetch_history(prefetcher.clone(), disk_id, manifest, sender, planned);
        let prefetch = join(prefetch, permit.hold_until(is_planned));
        let guard = cancellation.clone().drop_guard();
        prefetcher
            .supervisor
            .spawn_task("wake prefetch", async move { _ = cancellation.run_until_cancelled(prefetch).await });
        Self { history, guard }
    }
}

async fn prefetch_history(
    prefetcher: Arc<Prefetcher>,
    disk_id: DiskId,
    manifest: Arc<Manifest>,
    sender: oneshot::Sender<Arc<AccessHistory>>,
    planned: oneshot::Sender<()>,
) {
    let (pages, limits) = (&prefetcher.packs.pages, prefetcher.limits);
    // The guest's first read needs these pages, so they are as urgent as that read.
    let requester = Requester { class: Class::DemandRead, owner: disk_id.into() };
    let location = manifest.reference.history.filter(|_| limits.recorded_chunk_count > 0);
    let history = location.map(|location| pages.load_page::<AccessHistory>(requester, CacheMode::ReadWrite, location));
    let (_, history) = futures::join!(manifest.load_directories(pages, requester), OptionFuture::from(history));
    let is_valid = |history: &Arc<AccessHistory>| {
        history.entries.iter().all(|entry| u64::from(entry.chunk) < MAX_DISK_SIZE / CHUNK_SIZE)
    };
    let history = history.and_then(Result::ok).filter(is_valid).unwrap_or_default();
    let mut chunks: Vec<u32> = history.entries.iter().map(|entry| entry.chunk).collect();
    if chunks.is_empty() {
        // Every guest starts with the partition table or the superblock.
        chunks.push(0);
    }
    chunks.truncate(limits.replayed_chunk_count);
    let mut views: Vec<ChunkView> = chunks.into_iter().map(|chunk| ChunkView::new(chunk, BlockMask::MAX)).collect();
    let is_unrecorded = history.entries.is_empty();
    let fetch_frames = async {
        // After an error, the views that remain unresolved have no frames.
        drop(manifest.resolve_views(pages, requester, &mut views).await);
        let plan = Plan::claim_frames(
            &prefetcher,
            requester.owner,
            views.into_iter().flat_map(|view| view.fragments),
            Purpose::History,
        );
        drop((sender.send(history), planned));
        plan.send_requests().await;
    };
    let fetch_pages = async {
        if is_unrecorded {
            drop(manifest.prefetch_pages(pages, requester, get_group_chunks(0)).await);
        }
    };
    futures::join!(fetch_pages, fetch_frames);
}
