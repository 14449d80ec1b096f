//! Imports: a disk is built from packs under a head that says `Creating`, and appears in one swap at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::sync::Mutex as AsyncMutex;
use tokio::time::Instant;
use wakedisk_format::{
    BLOCK_SIZE, DiskId, DiskName, DiskState, DiskTenant, GcEntry, Head, ManifestRef, PackId, PackPosition, TenantName,
};
use wakedisk_store::{Class, Requester};

use super::create::check_disk_size;
use super::{DiskManager, MAX_TRANSFER_SIZE};
use crate::bucket::{HeadWrite, StoredHead};
use crate::disk::DiskInfo;
use crate::error::{EngineError, Result};
use crate::packs::index::{PackSink, update_manifest};
use crate::packs::layer::Layer;
use crate::packs::writer::PackWriter;
use crate::protocol;
use crate::quota::Admission;

/// Bounds the fragments in memory, whatever the image's size.
const MAX_UNFOLDED_FRAGMENT_COUNT: usize = 1 << 17;
/// Bounds `ImportState::request_sizes`.
const MAX_COUNTED_REQUEST_COUNT: usize = 1 << 19;
/// GC cancels an import whose head stays unchanged for its grace period.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);

struct ImportState {
    stored: StoredHead,
    swapped_at: Instant,
    /// Not published until the import finishes.
    manifest: ManifestRef,
    changes: Layer,
    /// The bytes of each successful `write_extents` by its first offset, so that a repetition counts once.
    request_sizes: BTreeMap<u64, u64>,
    /// A swap that publishes `manifest` was sent, and may land even if its `finish` was cancelled.
    is_finishing: bool,
}

/// A running import. Its methods are cancel-safe. If it is dropped unfinished, GC removes what it uploaded.
pub struct Import {
    manager: Arc<DiskManager>,
    name: DiskName,
    id: DiskId,
    size: u64,
    tenant: Option<DiskTenant>,
    /// Describes the disk as `finish` publishes it.
    info: DiskInfo,
    next_sequence: AtomicU64,
    state: AsyncMutex<ImportState>,
}

impl DiskManager {
    /// Starts importing a disk of `size` bytes. An unfinished import of the same name is cancelled.
    pub async fn begin_import(&self, name: &DiskName, size: u64) -> Result<Import> {
        self.begin_tenant_import(name, size, None).await
    }

    pub async fn begin_tenant_import(&self, name: &DiskName, size: u64, tenant: Option<&TenantName>) -> Result<Import> {
        check_disk_size(size)?;
        let tenant = self.creator.resolve_tenant(tenant, None).await?;
        let admission = Admission::new(&self.quotas, name);
        admission.reserve_disk(tenant.as_ref().map(|tenant| &tenant.name), size).await?;
        let claim_name = || async {
            let head = protocol::head::begin_import(self.creator.build_empty_head(size), tenant.clone());
            let (id, stored) = (head.id, self.creator.claim_name(name, head).await?);
            Ok((stored.head.state != DiskState::Deleted).then_some((id, stored)))
        };
        let result = self.creator.repeat_attempt(|| claim_name().boxed()).await;
        admission.finish(result.as_ref().map(|(id, stored)| stored.head.id == *id));
        let (id, stored) = result?;
        if stored.head.id != id {
            return Err(EngineError::AlreadyExists(format!("disk {name} already exists")));
        }
        // GC cancels the import if it is abandoned.
        self.heads.gc_queue.store_intent(GcEntry::from_key(&stored.key), false).await;
        let (info, manifest) = (DiskInfo::from(&stored), ManifestRef::default());
        let state = ImportState {
            stored,
            swapped_at: Instant::now(),
            manifest,
            changes: Layer::default(),
            request_sizes: BTreeMap::new(),
            is_finishing: false,
        };
        Ok(Import {
            manager: self.to_arc(),
            name: name.clone(),
            id,
            size,
            tenant,
            info,
            next_sequence: 0.into(),
            state: state.into(),
        })
    }
}

impl Import {
    /// Returns the id of the disk that is being created.
    pub fn get_disk_id(&self) -> String {
        self.id.to_string()
    }

    pub fn get_disk_name(&self) -> &DiskName {
        &self.name
    }

    pub fn get_tenant_name(&self) -> Option<&TenantName> {
        self.info.details.tenant.as_ref()
    }

    /// Uploads `extents`, pairs of a byte offset and data, as one pack. They must be in ascending order, and consist
    /// of whole blocks except at the end of the disk. Blocks of zeros are skipped, so no range may be written twice
    /// with different data.
    pub async fn write_extents(&self, extents: &[(u64, Bytes)]) -> Result<()> {
        let blocks = self.split_extents(extents)?;
        let keys = self.manager.packs.keys.load_tenant_keys(self.id, self.tenant.as_ref()).await?;
        let fragments = match blocks.is_empty() {
            true => Vec::new(),
            false => self.get_writer().upload_blocks(&keys, self.allocate_pack(), blocks).await,
        };
        let mut state = self.state.lock().await;
        if state.swapped_at.elapsed() >= RENEWAL_INTERVAL {
            self.swap_head(&mut state, |_| {}).await?;
        }
        self.collect_if_cancelled(&state.stored);
        check_state(&state.stored, DiskState::Creating)?;
        if state.is_finishing && !fragments.is_empty() {
            return Err(EngineError::Conflict(format!("the import of {} takes no data after `finish`", self.name)));
        }
        fragments.into_iter().for_each(|(chunk, fragment)| state.changes.write_fragment(chunk, fragment));
        if let Some((offset, _)) = extents.first().filter(|_| state.request_sizes.len() < MAX_COUNTED_REQUEST_COUNT) {
            state.request_sizes.insert(*offset, extents.iter().map(|(_, data)| data.len() as u64).sum());
        }
        if state.changes.get_metadata_count() >= MAX_UNFOLDED_FRAGMENT_COUNT {
            self.fold_changes(&mut state).await?;
        }
        Ok(())
    }

    /// Fails unless the extents that `write_extents` has taken have `expected_bytes`, not counting repetitions.
    pub async fn check_data_size(&self, expected_bytes: u64) -> Result<()> {
        let received_bytes: u64 = self.state.lock().await.request_sizes.values().sum();
        if received_bytes == expected_bytes {
            return Ok(());
        }
        Err(EngineError::Conflict(format!(
            "the import of {} has received {received_bytes} bytes of data, not data_bytes={expected_bytes}: a request \
             did not reach this host, or there were over {MAX_COUNTED_REQUEST_COUNT}",
            self.name
        )))
    }

    /// Publishes the disk, with every `write_extents` that has returned.
    pub async fn finish(&self) -> Result<DiskInfo> {
        let mut state = self.state.lock().await;
        self.fold_changes(&mut state).await?;
        state.is_finishing = true;
        let manifest = state.manifest.clone();
        let publish = |head: &mut Head| protocol::head::finish_import(head, manifest.clone());
        self.swap_head(&mut state, publish).await?;
        self.collect_if_cancelled(&state.stored);
        if state.stored.head.id == self.id && !state.stored.head.was_never_live {
            self.manager.heads.write_import_marker(Class::Control.into(), self.id).await;
        }
        // The swap may have landed without a response, and other requests may have deleted the disk since.
        match state.stored.head.state {
            DiskState::SoftDeleted | DiskState::Moved => Ok(self.info.clone()),
            DiskState::Deleted if !state.stored.head.was_never_live => {
                Err(EngineError::from_unknown_outcome(&self.name))
            }
            _ => check_state(&state.stored, DiskState::Live).map(|()| self.info.clone()),
        }
    }

    /// Discards the import, unless it has finished.
    pub async fn cancel(&self) -> Result<()> {
        let mut state = self.state.lock().await;
        state.stored = self.manager.creator.cancel_creation(state.stored.clone()).await?;
        self.collect_if_cancelled(&state.stored);
        Ok(())
    }

    /// Passes skip a final tombstone, so they do not find the packs that were uploaded after it became one.
    fn collect_if_cancelled(&self, stored: &StoredHead) {
        if stored.head.state == DiskState::Deleted {
            self.manager.collector.request_collection(&stored.key);
        }
    }

    fn split_extents(&self, extents: &[(u64, Bytes)]) -> Result<Vec<(u64, Bytes)>> {
        let byte_count: u64 = extents.iter().map(|(_, data)| data.len() as u64).sum();
        if byte_count > MAX_TRANSFER_SIZE {
            return Err(EngineError::InvalidArgument(format!("{byte_count} bytes exceed {MAX_TRANSFER_SIZE}")));
        }
        let (mut blocks, mut previous_end) = (Vec::new(), 0);
        for (offset, data) in extents {
            let end = offset.saturating_add(data.len() as u64);
            let is_aligned = |position: u64| position.is_multiple_of(BLOCK_SIZE as u64);
            if *offset < previous_end || end > self.size || !is_aligned(*offset) || !is_aligned(end) && end < self.size
            {
                return Err(EngineError::InvalidArgument(format!(
                    "extent {offset}..{end} is out of order, not aligned to {BLOCK_SIZE} or beyond the size of {}",
                    self.size
                )));
            }
            previous_end = end;
            for (block, part) in (offset / BLOCK_SIZE as u64..).zip(data.chunks(BLOCK_SIZE)) {
                let part = match part.len() {
                    BLOCK_SIZE => data.slice_ref(part),
                    length => [part, &[0; BLOCK_SIZE][length..]].concat().into(),
                };
                if *part != [0; BLOCK_SIZE] {
                    blocks.push((block, part));
                }
            }
        }
        Ok(blocks)
    }

    fn get_writer(&self) -> PackWriter<'_> {
        let requester = Requester { class: Class::Stream, owner: self.id.into() };
        PackWriter { packs: &self.manager.packs, requester, is_cached: false }
    }

    fn allocate_pack(&self) -> PackId {
        PackId {
            disk_id: self.id,
            position: PackPosition { epoch: 0, sequence: self.next_sequence.fetch_add(1, Relaxed) },
        }
    }

    async fn fold_changes(&self, state: &mut ImportState) -> Result<()> {
        if state.changes.is_empty() {
            return Ok(());
        }
        let allocate_pack = || self.allocate_pack();
        let mut sink = PackSink::new(self.get_writer(), &allocate_pack);
        let manifest = update_manifest(&mut sink, &state.manifest, &state.changes, &BTreeSet::new()).await?;
        sink.finish().await;
        (state.manifest, state.changes) = (manifest, Layer::default());
        Ok(())
    }

    /// Applies `edit` to the head, unless the import has ended.
    async fn swap_head(&self, state: &mut ImportState, edit: impl Fn(&mut Head)) -> Result<()> {
        while state.stored.head.state == DiskState::Creating {
            let mut head = state.stored.head.clone();
            edit(&mut head);
            match self.manager.heads.swap_head(Class::Control.into(), &state.stored, head).await? {
                HeadWrite::Conflict(current) => state.stored = current,
                HeadWrite::Written(written) => {
                    (state.stored, state.swapped_at) = (written, Instant::now());
                    break;
                }
            }
        }
        Ok(())
    }
}

fn check_state(stored: &StoredHead, expected: DiskState) -> Result<()> {
    let problem = match stored.head.state {
        state if state == expected => return Ok(()),
        DiskState::Deleted | DiskState::SoftDeleted | DiskState::Moved => {
            "was cancelled: it stalled, or another request deleted or created that name"
        }
        DiskState::Live | DiskState::Creating => "has already finished",
    };
    Err(EngineError::Conflict(format!("the import of {} {problem}", stored.key.name)))
}
