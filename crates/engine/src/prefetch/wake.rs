//! The prefetch of a disk's access history, which starts while the wake's head swap is in flight.

use std::sync::Arc;

use futures::future::{OptionFuture, join};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{AccessHistory, BlockMask, CHUNK_SIZE, DiskId, Location, MAX_DISK_SIZE, ManifestRef};
use wakedisk_store::{Class, Requester};

use super::{Plan, Prefetcher, Purpose, get_group_chunks};
use crate::pacing::wakes::PERMIT_TIMEOUT;
use crate::packs::layer::ChunkView;
use crate::packs::manifest::Manifest;
use crate::packs::page_cache::CacheMode;
use crate::tenants::DiskKeys;

/// The cache owner of pages whose disk may never be opened here.
const PRELOAD_OWNER: u128 = u128::MAX - 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    /// On a busy host, the index is loaded after those of earlier wakes.
    Queued,
    /// For a disk whose index is in the local cache, and whose guest is running.
    Immediate,
}

pub(crate) struct WakePrefetch {
    pub manifest: Arc<Manifest>,
    pub keys: DiskKeys,
    /// Receives the history once its frames are claimed. It is empty if the disk has none that is readable.
    pub history: oneshot::Receiver<Arc<AccessHistory>>,
    /// Signals that no history is waiting for admission.
    pub admitted: CancellationToken,
    /// Dropping it cancels the requests that have not been sent.
    pub guard: DropGuard,
}

impl WakePrefetch {
    pub fn start(
        prefetcher: &Arc<Prefetcher>,
        disk_id: DiskId,
        keys: DiskKeys,
        manifest: Arc<Manifest>,
        admission: Admission,
    ) -> Self {
        prefetcher.packs.reader.hedges.add_start_credit();
        let (sender, history) = oneshot::channel();
        let (admitted, cancellation) = (CancellationToken::new(), CancellationToken::new());
        let guard = cancellation.clone().drop_guard();
        // The guest's first reads need these pages, so they are as urgent as those reads.
        let requester = Requester { class: Class::DemandRead, owner: disk_id.into() };
        let location = manifest.reference.history.filter(|_| prefetcher.limits.recorded_chunk_count > 0);
        let (loader, queued) = (
            Loader {
                prefetcher: prefetcher.clone(),
                manifest: manifest.clone(),
                keys: keys.clone(),
                requester,
                admission,
            },
            admitted.clone().drop_guard(),
        );
        prefetcher.supervisor.spawn_task("wake prefetch", async move {
            let prefetch = async {
                match location {
                    Some(location) => loader.prefetch_history(location, sender, queued).await,
                    None => {
                        drop((sender.send(Arc::default()), queued));
                        loader.prefetch_start().await;
                    }
                }
            };
            cancellation.run_until_cancelled(prefetch).await;
        });
        Self { manifest, keys, history, admitted, guard }
    }
}

/// Starts loading the pages that the prefetch of a wake begins with, unless wakes are waiting for admission.
pub(crate) fn preload_index(prefetcher: &Arc<Prefetcher>, reference: &ManifestRef) {
    let Some(permit) = prefetcher.wakes.try_admit(reference) else { return };
    let (packs, manifest) = (prefetcher.packs.clone(), Manifest::new(reference.clone()));
    let history = reference.history.filter(|_| prefetcher.limits.recorded_chunk_count > 0);
    let load = async move {
        let (pages, requester) = (&packs.pages, Requester { class: Class::DemandRead, owner: PRELOAD_OWNER });
        let history =
            history.map(|location| pages.load_page::<AccessHistory>(requester, CacheMode::ReadWrite, location));
        let mut views = [ChunkView::new(0, BlockMask::MAX)];
        // Errors are left to the reads that need the pages.
        drop(join(OptionFuture::from(history), manifest.resolve_views(pages, requester, &mut views)).await);
    };
    prefetcher
        .supervisor
        .spawn_task("index preload", async move { drop((timeout(PERMIT_TIMEOUT, load).await, permit)) });
}

struct Loader {
    prefetcher: Arc<Prefetcher>,
    manifest: Arc<Manifest>,
    keys: DiskKeys,
    requester: Requester,
    admission: Admission,
}

impl Loader {
    async fn run_when_admitted<T>(&self, load: impl Future<Output = T>) -> T {
        match self.admission {
            Admission::Queued => self.prefetcher.wakes.run_load(&self.manifest.reference, load).await,
            Admission::Immediate => load.await,
        }
    }

    /// Drops `queued` on admission.
    async fn prefetch_history(
        &self,
        location: Location,
        sender: oneshot::Sender<Arc<AccessHistory>>,
        queued: DropGuard,
    ) {
        let (pages, requester) = (&self.prefetcher.packs.pages, self.requester);
        let plan_history = async {
            drop(queued);
            let history = pages.load_page::<AccessHistory>(requester, CacheMode::ReadWrite, location);
            let (_, history) = join(self.manifest.load_directories(pages, requester), history).await;
            let is_valid = |history: &Arc<AccessHistory>| {
                history.entries.iter().all(|entry| u64::from(entry.chunk) < MAX_DISK_SIZE / CHUNK_SIZE)
            };
            let history = history.ok().filter(is_valid).unwrap_or_default();
            let entries = history.entries.iter().take(self.prefetcher.limits.replayed_chunk_count);
            let plan = self.plan_chunks(entries.map(|entry| entry.chunk).collect()).await;
            drop(sender.send(history));
            plan
        };
        self.run_when_admitted(plan_history).await.send_requests().await;
    }

    /// Every guest starts with the partition table or the superblock.
    async fn prefetch_start(&self) {
        let load_pages =
            self.manifest.prefetch_pages(&self.prefetcher.packs.pages, self.requester, get_group_chunks(0));
        let fetch_frames = async { self.plan_chunks(vec![0]).await.send_requests().await };
        drop(self.run_when_admitted(join(load_pages, fetch_frames)).await);
    }

    async fn plan_chunks(&self, chunks: Vec<u32>) -> Plan {
        let mut views: Vec<ChunkView> = chunks.into_iter().map(|chunk| ChunkView::new(chunk, BlockMask::MAX)).collect();
        // After an error, the views that remain unresolved have no frames.
        drop(self.manifest.resolve_views(&self.prefetcher.packs.pages, self.requester, &mut views).await);
        if let Some(view) = views.first() {
            self.prefetcher.packs.fetcher.start_hedged_fetch(self.requester, &self.keys, &view.fragments);
        }
        let fragments = views.into_iter().flat_map(|view| view.fragments);
        Plan::claim_frames(&self.prefetcher, self.requester.owner, &self.keys, fragments, Purpose::History)
    }
}
