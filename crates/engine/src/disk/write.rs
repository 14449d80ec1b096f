//! Guest writes: buffering with backpressure, and early upload of bulk data.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use az::StrictAs;
use bytes::Bytes;
use smallvec::SmallVec;
use tokio::time::Instant;
use wakedisk_block::{BLOCK_BYTES, BlockDevice, BlockError};
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE, PackPosition};
use wakedisk_store::Class;

use super::Disk;
use super::journal::{JournalCopy, record_uploads_in_journal};
use super::read::get_block_range;
use super::state::{Access, State};
use crate::error::{EngineError, Result};
use crate::packs::layer::Layer;
use crate::packs::writer::PackWriter;
use crate::util::memory::WriteCharge;

enum Change {
    Block(u64, Bytes),
    Zeroes(Range<u64>),
}

impl Change {
    fn to_journal_change(&self) -> wakedisk_journal::Change<'_> {
        match self {
            Self::Block(block, data) => wakedisk_journal::Change::Block(*block, data),
            Self::Zeroes(blocks) => wakedisk_journal::Change::Zeroes(blocks.clone()),
        }
    }
}

type Changes = SmallVec<[Change; 4]>;

/// Optimistic concurrency control for a read-modify-write: detects whether another request has written to `blocks`.
struct BlockWatch<'a> {
    disk: &'a Disk,
    blocks: &'a [u64],
    initial_write_count: u64,
}

impl<'a> BlockWatch<'a> {
    fn new(disk: &'a Disk, blocks: &'a [u64]) -> Self {
        let mut state = disk.state.lock();
        blocks.iter().for_each(|block| state.watched_blocks.entry(*block).or_default().watcher_count += 1);
        Self { disk, blocks, initial_write_count: Self::count_writes(&state, blocks) }
    }

    fn count_writes(state: &State, blocks: &[u64]) -> u64 {
        blocks.iter().map(|block| state.watched_blocks[block].write_count).sum()
    }

    fn has_conflict(&self, state: &State) -> bool {
        Self::count_writes(state, self.blocks) != self.initial_write_count
    }
}

impl Drop for BlockWatch<'_> {
    fn drop(&mut self) {
        let mut state = self.disk.state.lock();
        for block in self.blocks {
            let watched = state.watched_blocks.get_mut(block).expect("watcher_count includes this watch");
            watched.watcher_count -= 1;
            if watched.watcher_count == 0 {
                state.watched_blocks.remove(block);
            }
        }
    }
}

impl Disk {
    /// Copies whole blocks into charged buffers. Blocks of zeros become holes.
    fn append_blocks(charge: &mut WriteCharge, changes: &mut Changes, first_block: u64, data: &[u8]) {
        let mut block = first_block;
        // Small buffers keep one surviving block from holding on to a whole large write.
        for part in data.chunks(CHUNK_SIZE.strict_as::<usize>()) {
            let mut buffer = None;
            for (index, block_data) in part.chunks(BLOCK_SIZE).enumerate() {
                match changes.last_mut() {
                    _ if block_data != [0; BLOCK_SIZE] => {
                        let buffer = buffer.get_or_insert_with(|| charge.charge_buffer(part.to_vec()));
                        changes.push(Change::Block(block, buffer.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)));
                    }
                    Some(Change::Zeroes(blocks)) if blocks.end == block => blocks.end += 1,
                    _ => changes.push(Change::Zeroes(block..block + 1)),
                }
                block += 1;
            }
        }
    }

    /// Applies one request at a single point in the write order, so that no generation has only part of it.
    fn apply_changes(&self, state: &mut State, blocks: Range<u64>, changes: Changes, copy: &mut JournalCopy) {
        self.append_to_journal(&mut state.layers, changes.iter().map(Change::to_journal_change), copy);
        state.layers.apply_write(&self.memory, |open| {
            for change in changes {
                match change {
                    Change::Block(block, data) => open.write_block(block, data),
                    Change::Zeroes(blocks) => open.write_zeroes(blocks),
                }
            }
        });
        state.watched_blocks.range_mut(blocks).for_each(|(_, watched)| watched.write_count += 1);
        self.compact_journal(state);
        self.start_due_upload(state);
    }

    pub(super) fn start_due_upload(&self, state: &mut State) {
        let (open, config) = (&state.layers.open, &self.services.config);
        let has_full_pack = open.get_memory_bytes() >= config.pack_size;
        if open.get_metadata_count() >= config.index.spill_extent_count {
            self.start_upload(state);
        } else if has_full_pack && !self.may_defer_upload(state) {
            self.upload_full_packs(state);
        } else if has_full_pack {
            state.layers.upload_deferred_since.get_or_insert_with(Instant::now);
        }
    }

    /// Returns whether a flush that ends this burst of writes could still put them in its record. That takes one round
    /// trip, whereas a record that names a pack takes two.
    fn may_defer_upload(&self, state: &State) -> bool {
        state.layers.open.get_memory_bytes() <= self.services.config.inline_limit
            && state.layers.get_uploading_bytes() == 0
            && state.layers.get_staged_extent_count() == 0
            && !self.memory.is_near_limit()
    }

    /// Starts an upload that has been deferred for `max_delay`.
    pub(super) fn start_overdue_upload(&self, max_delay: Duration) {
        let mut state = self.state.lock();
        if state.layers.upload_deferred_since.take_if(|since| since.elapsed() >= max_delay).is_some() {
            self.upload_full_packs(&mut state);
        }
    }

    pub(super) fn try_write_blocks(&self, offset: u64, data: &[u8]) -> bool {
        if !offset.is_multiple_of(BLOCK_BYTES) || !data.len().is_multiple_of(BLOCK_SIZE) {
            return false;
        }
        let Some(mut charge) = self.memory.try_admit_write(data.len() as u64) else { return false };
        let blocks = get_block_range(&(offset..offset + data.len() as u64));
        let mut changes = Changes::new();
        Self::append_blocks(&mut charge, &mut changes, blocks.start, data);
        let mut copy = self.copy_to_journal(changes.iter().map(Change::to_journal_change));
        let is_writable =
            |state: &State| state.access == Access::ReadWrite && !state.is_quiesced && state.layers.has_journal_space();
        let state = self.lock_open_state().ok().filter(|state| is_writable(state));
        state.map(|mut state| self.apply_changes(&mut state, blocks, changes, &mut copy)).is_some()
    }

    async fn wait_for_memory(&self, byte_count: u64) -> Result<WriteCharge<'_>, EngineError> {
        match self.memory.try_admit_write(byte_count) {
            Some(charge) => Ok(charge),
            None => self.run_until_closed(self.memory.admit_write(byte_count)).await,
        }
    }

    /// Releases the disk as a takeover does, because it lacks a completed write. Every later request fails.
    pub async fn abandon_attachment(&self) {
        // The release leaves a head from which the next process could resume.
        self.abandon_journal();
        let disk = self.to_arc();
        // An error means that the disk is closed already.
        let release = async move { drop(disk.sleep(crate::protocol::head::clear_recovered_holder).await) };
        self.services.environment.run_detached(release).await;
    }

    /// Writes `data`, or zeros for `None`, to `bytes`.
    pub(super) async fn write_range(&self, bytes: Range<u64>, data: Option<&[u8]>) -> Result<(), BlockError> {
        if bytes.is_empty() {
            return Ok(self.lock_open_state().map(drop)?);
        }
        let blocks = get_block_range(&bytes);
        // The bytes of the last block that lie beyond the disk's size are always zeros.
        let zeroes_disk_end = || data.is_none() && bytes.end == self.size();
        let get_data = |range: Range<u64>| {
            data.map(|data| {
                &data[(range.start - bytes.start).strict_as::<usize>()..(range.end - bytes.start).strict_as::<usize>()]
            })
        };

        // An attempt is repeated only after a resize, another write or a wait. Its read is then served from memory.
        loop {
            let is_end_whole = zeroes_disk_end();
            let whole_blocks =
                bytes.start.div_ceil(BLOCK_BYTES)..if is_end_whole { blocks.end } else { bytes.end / BLOCK_BYTES };
            let mut partial_blocks: SmallVec<[u64; 2]> = [blocks.start, blocks.end - 1].into();
            partial_blocks.dedup();
            partial_blocks.retain(|block| !whole_blocks.contains(block));
            let watch = (!partial_blocks.is_empty()).then(|| BlockWatch::new(self, &partial_blocks));
            let reads = partial_blocks.iter().map(|block| self.read_bytes(block * BLOCK_BYTES, BLOCK_SIZE));
            let old_blocks = futures::future::try_join_all(reads).await?;
            if self.wait_for_journal_space().await? {
                continue;
            }
            let block_count = if data.is_some() { blocks.end - blocks.start } else { partial_blocks.len() as u64 };
            let mut charge = self.wait_for_memory(block_count * BLOCK_BYTES).await?;
            self.wait_for_journal_space().await?;
            let mut changes = Changes::new();
            for (block, old_data) in partial_blocks.iter().zip(old_blocks) {
                let block_start = block * BLOCK_BYTES;
                let overlap = bytes.start.max(block_start)..bytes.end.min(block_start + BLOCK_BYTES);
                let mut merged = old_data.to_vec();
                let target = &mut merged[(overlap.start - block_start).strict_as::<usize>()
                    ..(overlap.end - block_start).strict_as::<usize>()];
                match get_data(overlap) {
                    Some(data) => target.copy_from_slice(data),
                    None => target.fill(0),
                }
                Self::append_blocks(&mut charge, &mut changes, *block, &merged);
            }
            if !whole_blocks.is_empty() {
                match get_data(whole_blocks.start * BLOCK_BYTES..whole_blocks.end * BLOCK_BYTES) {
                    Some(data) => Self::append_blocks(&mut charge, &mut changes, whole_blocks.start, data),
                    None => changes.push(Change::Zeroes(whole_blocks.clone())),
                }
            }
            let paused_epoch = {
                let mut copy = self.copy_to_journal(changes.iter().map(Change::to_journal_change));
                let mut state = self.lock_open_state()?;
                let is_current =
                    is_end_whole == zeroes_disk_end() && watch.as_ref().is_none_or(|watch| !watch.has_conflict(&state));
                match state.access {
                    Access::ReadWrite if state.is_quiesced => None,
                    Access::ReadWrite if is_current => {
                        self.apply_changes(&mut state, blocks, changes, &mut copy);
                        return Ok(());
                    }
                    Access::ReadWrite => continue,
                    Access::ReadOnly => {
                        return Err(EngineError::Fenced(format!("disk {} is going to sleep", self.name())).into());
                    }
                    Access::Paused => Some(state.epoch()),
                }
            };
            drop((changes, charge));
            match paused_epoch {
                Some(epoch) => self.run_until_closed(self.durability.wait_for_epoch_after(epoch)).await?,
                None => self.unquiesce().await?,
            }
        }
    }

    /// Starts uploading the open layer, as many packs as it fills or else one. Nothing references them until a flush.
    pub(super) fn start_upload(&self, state: &mut State) {
        let pack_count = (state.layers.open.get_memory_bytes() / self.services.config.pack_size).max(1);
        for remaining_count in (1..=pack_count).rev() {
            self.upload_first_blocks(state, state.layers.open.get_memory_bytes() / remaining_count);
        }
        record_uploads_in_journal(state);
    }

    /// Like [`Self::start_upload`], but the blocks that do not fill a pack stay in the open layer.
    fn upload_full_packs(&self, state: &mut State) {
        let pack_size = self.services.config.pack_size;
        if state.layers.open.get_memory_bytes() < pack_size {
            return;
        }
        while state.layers.open.get_memory_bytes() >= pack_size {
            self.upload_first_blocks(state, pack_size);
        }
        record_uploads_in_journal(state);
    }

    fn upload_first_blocks(&self, state: &mut State, byte_count: u64) {
        let later_blocks = state.layers.open.split_off_blocks(byte_count);
        let pack = state.allocate_pack();
        let layer = state.layers.begin_upload(pack, later_blocks);
        let upload = self.get_guest_scope().instrument(self.to_arc().upload_layer(pack, layer));
        self.services.supervisor.spawn_task("pack upload", upload);
    }

    async fn upload_layer(self: Arc<Self>, pack: PackPosition, layer: Arc<Layer>) {
        let requester = self.get_requester(Class::Stream);
        let writer = PackWriter { packs: &self.services.packs, requester, is_cached: true };
        let fragments = writer.upload_blocks(&self.keys, self.get_pack_id(pack), layer.iter_blocks().collect()).await;
        let stored = layer.with_stored_blocks(fragments);
        let mut state = self.state.lock();
        if !state.phase.is_closed() {
            state.layers.finish_upload(pack, stored);
            self.publish_generations(state);
            self.journal_progress.notify_waiters();
        }
    }

    /// Returns the bytes that running uploads will free, and the bytes that [`Self::release_memory`] would.
    pub(crate) fn get_releasable_bytes(&self) -> (u64, u64) {
        let layers = &self.state.lock().layers;
        (layers.get_uploading_bytes(), layers.get_releasable_bytes().iter().sum())
    }

    pub(crate) fn is_near_memory_limit(&self) -> bool {
        self.memory.is_near_limit()
    }

    /// Starts uploading the largest of the open, the staged and the committed changes in memory.
    pub(crate) fn release_memory(&self) {
        let mut state = self.state.lock();
        let [open_bytes, staged_bytes, committed_bytes] = state.layers.get_releasable_bytes();
        if open_bytes > staged_bytes.max(committed_bytes) {
            self.start_upload(&mut state);
        } else if staged_bytes > committed_bytes {
            self.request_spill(&mut state);
        } else {
            drop(state);
            self.request_checkpoint();
        }
    }
}
