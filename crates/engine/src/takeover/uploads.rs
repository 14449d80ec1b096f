//! Packs of a takeover that are uploaded while the runs that name them are written.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use wakedisk_format::{BLOCK_SIZE, DiskId, PackBuilder, PackId, PackPosition, keys};
use wakedisk_store::{Class, Failure, Method, Requester};

use super::Recoverer;
use super::open_packs::OpenPacks;
use super::progress::WorkMeter;
use crate::error::{EngineError, Result};
use crate::packs::writer::{MAX_CONCURRENT_PACKS, PackWriter};
use crate::tenants::DiskKeys;
use crate::util::memory::{MemoryPool, Reservation};

const FAILURE_POLL_DELAY: Duration = Duration::from_millis(500);
/// The timeout of a probe beside running uploads, and the minimum delay before each.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Doubles each time that a group's packs are dropped again, as on a store that fails only large objects.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The urgent disk may need memory that the others hold, so they wait for it no longer than this.
const MAX_YIELD_TIME: Duration = Duration::from_millis(300);

/// Set when the packs of one group are stored, or cannot be encoded again.
type UploadResult = Arc<SetOnce<Result<()>>>;

/// What all calls of [`upload_packs`] for one disk share.
#[derive(Default)]
pub(super) struct DiskFailure {
    /// True from a drop until a group's packs are stored, since the store's health forgets a cancelled PUT.
    is_failing: AtomicBool,
    /// Held by the one group that is encoded again while `is_failing`: the store may accept only small packs.
    retry_lock: tokio::sync::Mutex<()>,
}

pub(super) struct PackUploads {
    results: Mutex<BTreeMap<DiskId, Vec<UploadResult>>>,
    failures: Mutex<BTreeMap<DiskId, Arc<DiskFailure>>>,
    cancellation: CancellationToken,
    /// The disk that is released before the others, with a token that is cancelled once all its uploads have begun.
    urgent_disk: Option<(DiskId, CancellationToken)>,
    pub work: Arc<WorkMeter>,
    /// `None` unless this host writes the runs.
    pub open_packs: Option<OpenPacks>,
}

impl PackUploads {
    pub fn new(urgent_disk_id: Option<DiskId>) -> Self {
        Self {
            results: Mutex::default(),
            failures: Mutex::default(),
            cancellation: CancellationToken::new(),
            urgent_disk: urgent_disk_id.map(|id| (id, CancellationToken::new())),
            work: Arc::default(),
            open_packs: None,
        }
    }

    /// Keeps the jobs and uploads of `disk_id` from queueing ahead of those of the urgent disk.
    pub async fn yield_to_urgent_disk(&self, disk_id: DiskId) {
        if let Some((_, is_uploading)) = self.urgent_disk.as_ref().filter(|(id, _)| *id != disk_id) {
            _ = timeout(MAX_YIELD_TIME, is_uploading.cancelled()).await;
        }
    }

    /// If `disk_id` is the urgent disk, the others yield to it until the result is dropped.
    pub fn get_urgency_guard(&self, disk_id: DiskId) -> Option<DropGuard> {
        let (_, is_uploading) = self.urgent_disk.as_ref().filter(|(id, _)| *id == disk_id)?;
        Some(is_uploading.clone().drop_guard())
    }

    pub fn get_disk_failure(&self, disk_id: DiskId) -> Arc<DiskFailure> {
        self.failures.lock().entry(disk_id).or_default().clone()
    }

    /// Runs `upload` until it ends, or `self` is dropped.
    pub fn start_upload(
        &self,
        recoverer: &Recoverer,
        disk_id: DiskId,
        upload: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let (result, cancellation) = (Arc::new(SetOnce::new()), self.cancellation.clone());
        self.results.lock().entry(disk_id).or_default().push(result.clone());
        let work = self.work.clone();
        recoverer.supervisor.spawn_task("takeover upload", async move {
            if let Some(upload_result) = cancellation.run_until_cancelled(upload).await {
                tracing::trace!(%disk_id, "stored the packs of a group");
                work.record_step();
                drop(result.set(upload_result));
            }
        });
    }

    /// Rule `UploadBeforeSwap`.
    pub async fn wait_for_disk(&self, disk_id: DiskId) -> Result<()> {
        let results = self.results.lock().get(&disk_id).cloned().unwrap_or_default();
        for result in results {
            result.wait().await.clone()?;
        }
        Ok(())
    }
}

impl Drop for PackUploads {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

/// The packs of one group of records, with their memory.
pub(super) struct EncodedPacks {
    packs: Vec<(PackId, Bytes)>,
    _reservation: Reservation,
}

impl EncodedPacks {
    pub fn new(builders: Vec<PackBuilder>, _reservation: Reservation) -> Self {
        Self { packs: builders.into_iter().map(|builder| (builder.id(), builder.into_bytes())).collect(), _reservation }
    }
}

/// Uploads `encoded`, which is not empty. While the store fails the disk's packs and other records wait for memory, they
/// are dropped. `encode_again` gets their ids once the store accepts a pack of that disk, and must return the same bytes.
pub(super) async fn upload_packs<F: Future<Output = Result<EncodedPacks>>>(
    recoverer: &Recoverer,
    DiskFailure { is_failing, retry_lock }: &DiskFailure,
    mut encoded: EncodedPacks,
    encode_again: impl Fn(Vec<PackId>) -> F,
) -> Result<()> {
    let ids = Vec::from_iter(encoded.packs.iter().map(|(id, _)| *id));
    let (disk_id, epoch) = (ids[0].disk_id, ids[0].position.epoch);
    let requester = Requester { class: Class::Recovery, owner: disk_id.into() };
    let (writer, mut delay) = (PackWriter { packs: &recoverer.packs, requester, is_cached: false }, Duration::ZERO);
    // Nothing refers to this pack, so GC deletes it. It is too small to wait for the upload window.
    let upload_probe = || {
        writer.upload_blocks(
            &DiskKeys::PLAINTEXT,
            allocate_pack(recoverer, disk_id, epoch),
            vec![(0, vec![0; BLOCK_SIZE].into())],
        )
    };
    let (prefix, health) = (keys::format_packs_prefix(disk_id), recoverer.slots.get_store().health());
    let (mut retry_guard, mut is_first_attempt) = (None, true);
    loop {
        // Inactivity drops a group only once, since behind a buffering proxy a slow upload is silent too.
        let is_pack_failure = |failure: &Failure| {
            failure.method == Method::Put
                && failure.key.starts_with(&prefix)
                && (is_first_attempt || !failure.is_in_flight)
        };
        let has_failure =
            || retry_guard.is_none() && is_failing.load(Relaxed) || health.find_failure(is_pack_failure).is_some();
        let uploads = Vec::from_iter(encoded.packs.iter().map(|(id, bytes)| writer.upload_bytes(*id, bytes.clone())));
        tokio::select! {
            biased;
            () = stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_PACKS).collect() => {
                is_failing.store(false, Relaxed);
                return Ok(());
            }
            () = wait_for_blocking_failure(recoverer, has_failure) => {}
            () = wait_for_probe_timeout(recoverer, upload_probe) => {}
        }
        is_failing.store(true, Relaxed);
        tracing::warn!(%disk_id, "dropping the failing packs of a takeover until the store accepts them");
        let expected_hash = FxBuildHasher.hash_one(&encoded.packs);
        drop(encoded);
        is_first_attempt = false;
        if retry_guard.is_none() {
            retry_guard = Some(retry_lock.lock().await).filter(|_| is_failing.load(Relaxed));
        }
        if retry_guard.is_some() {
            sleep(delay).await;
            delay = (delay * 2).clamp(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
            upload_probe().await;
        }
        encoded = encode_again(ids.clone()).await?;
        // Change sets already name locations in these packs.
        if FxBuildHasher.hash_one(&encoded.packs) != expected_hash {
            return Err(EngineError::Conflict(format!("the records of disk {disk_id} gave other packs than before")));
        }
    }
}

/// Returns once `has_failure` while the pool of decoded records is exhausted.
async fn wait_for_blocking_failure(recoverer: &Recoverer, has_failure: impl Fn() -> bool) {
    loop {
        sleep(FAILURE_POLL_DELAY).await;
        if recoverer.memory.is_exhausted(MemoryPool::DecodedRecords) && has_failure() {
            return;
        }
    }
}

/// Returns once `upload_probe` times out. It is called after PUTs have failed while the pool of decoded records is exhausted:
/// the retry of a PUT that hung waits for the upload window behind all others, so its failure becomes persistent only late.
async fn wait_for_probe_timeout<F: Future>(recoverer: &Recoverer, upload_probe: impl Fn() -> F) {
    let error_count = &recoverer.slots.get_store().get_counters(Class::Recovery, Method::Put).error_count;
    loop {
        let previous_count = error_count.load(Relaxed);
        sleep(PROBE_TIMEOUT).await;
        while error_count.load(Relaxed) == previous_count || !recoverer.memory.is_exhausted(MemoryPool::DecodedRecords)
        {
            sleep(FAILURE_POLL_DELAY).await;
        }
        if timeout(PROBE_TIMEOUT, upload_probe()).await.is_err() {
            return;
        }
    }
}

/// The pack lies above any watermark of `epoch`, and its name is unique among racing hosts.
pub(super) fn allocate_pack(recoverer: &Recoverer, disk_id: DiskId, epoch: u64) -> PackId {
    let sequence = recoverer.environment.generate_random() | PackPosition::FIRST_RECOVERY_SEQUENCE;
    PackId { disk_id, position: PackPosition { epoch, sequence } }
}
