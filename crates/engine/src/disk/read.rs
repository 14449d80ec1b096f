//! Guest reads and block status.

use std::ops::Range;
use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use wakedisk_block::{BLOCK_BYTES, Extent};
use wakedisk_format::{BLOCK_SIZE, CHUNK_SIZE};
use wakedisk_store::Class;

use super::Disk;
use super::state::Access;
use crate::error::{EngineError, Result};
use crate::packs::layer::{
    ChunkAllocation, ChunkView, get_block_bit, get_block_mask, get_chunk_blocks, get_chunk_range,
};
use crate::packs::manifest::Manifest;
use crate::packs::views::try_read_view;

/// Bounds the work of one block status request.
const MAX_EXTENT_BYTES: u64 = 8192 * CHUNK_SIZE;
/// Bounds the memory of one block status reply.
const MAX_EXTENT_COUNT: usize = 4096;

/// Returns the blocks that `bytes` touches.
pub(super) fn get_block_range(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

fn clamp_to_chunk(blocks: &Range<u64>, chunk: u32) -> Range<u64> {
    let chunk_blocks = get_chunk_blocks(chunk);
    blocks.start.max(chunk_blocks.start)..blocks.end.min(chunk_blocks.end)
}

impl Disk {
    /// Like `try_read`, but the read is not the guest's: it causes no prefetch, and stays out of the access history.
    pub fn try_peek(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.check_payload(offset, buffer.len()).is_ok() && self.try_read_blocks(offset, buffer).is_some()
    }

    /// Returns the blocks that it has read.
    pub(super) fn try_read_blocks(&self, offset: u64, buffer: &mut [u8]) -> Option<Range<u64>> {
        if buffer.is_empty() || !offset.is_multiple_of(BLOCK_BYTES) || !buffer.len().is_multiple_of(BLOCK_SIZE) {
            return None;
        }
        let blocks = get_block_range(&(offset..offset + buffer.len() as u64));
        let mut remaining = buffer;
        for chunk in get_chunk_range(&blocks) {
            let mut view = ChunkView::new(chunk, get_block_mask(chunk, &blocks));
            {
                let state = self.lock_open_state().ok()?;
                (state.access != Access::Paused && state.log.has_valid_leases()).then_some(())?;
                state.layers.resolve_view(&mut view);
                state.manifest.try_resolve_view(&self.services.packs.pages, &mut view)?;
            }
            let view_blocks = clamp_to_chunk(&blocks, chunk);
            let output =
                remaining.split_off_mut(..(view_blocks.end - view_blocks.start).strict_as::<usize>() * BLOCK_SIZE)?;
            try_read_view(self.services.packs.fetcher.cache(), &self.keys, &view, view_blocks.start, output)
                .then_some(())?;
        }
        Some(blocks)
    }

    /// Resolves `blocks` in the layers, and returns them with the manifest beneath those layers.
    pub(super) fn capture_views(&self, blocks: &Range<u64>) -> Result<(Vec<ChunkView>, Arc<Manifest>)> {
        let mut views: Vec<ChunkView> =
            get_chunk_range(blocks).map(|chunk| ChunkView::new(chunk, get_block_mask(chunk, blocks))).collect();
        let state = self.lock_open_state()?;
        views.iter_mut().for_each(|view| state.layers.resolve_view(view));
        Ok((views, state.manifest.clone()))
    }

    async fn load_blocks(&self, blocks: Range<u64>) -> Result<Vec<u8>> {
        let (requester, mut are_keys_refreshed) = (self.get_requester(Class::DemandRead), false);
        loop {
            let (mut views, manifest) = self.capture_views(&blocks)?;
            if views.iter().any(|view| view.unresolved != 0) {
                self.wait_for_history_admission().await;
            }
            let mut result =
                manifest.resolve_views(&self.services.packs.pages, requester, &mut views).await.map(|()| Vec::new());
            if result.is_ok() {
                self.wait_for_readahead_plans(&views).await;
                let layout: Vec<_> = views.iter().map(|view| (view, clamp_to_chunk(&blocks, view.chunk))).collect();
                let neighbors = self.record_resolved_read(&views);
                result = self.services.packs.fetcher.read_views(requester, &self.keys, &layout, &neighbors).await;
            }
            match result {
                // GC may have deleted a pack that a newer manifest of this holder no longer needs.
                Err(EngineError::Damaged(_)) if self.refresh_manifest(manifest.clone()).await? => {}
                // The disk was woken during an outage of the key store, and another host had seen a rotation.
                Err(EngineError::KeyUnavailable(_)) if !std::mem::replace(&mut are_keys_refreshed, true) => {
                    self.run_until_closed(Box::pin(self.keys.wait_for_refresh())).await?;
                }
                result => return result,
            }
        }
    }

    pub(super) async fn read_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        let blocks = get_block_range(&(offset..offset + length as u64));
        self.record_read(&blocks);
        let data = self.load_blocks(blocks).await?;
        let start = (offset % BLOCK_BYTES) as usize;
        Ok(Bytes::from(data).slice(start..start + length))
    }

    /// Returns the allocation of each chunk of `blocks`. It holds four bytes per chunk while it waits for the store.
    async fn load_allocations(&self, blocks: &Range<u64>) -> Result<Vec<ChunkAllocation>> {
        let (requester, chunks) = (self.get_requester(Class::DemandRead), get_chunk_range(blocks));
        loop {
            let (mut allocations, manifest): (Vec<_>, _) = {
                let state = self.lock_open_state()?;
                let resolve_chunk = |chunk| {
                    let mut allocation = ChunkAllocation { unresolved: get_block_mask(chunk, blocks), allocated: 0 };
                    allocation.resolve_blocks(chunk, |view| state.layers.resolve_view(view));
                    allocation
                };
                (chunks.clone().map(resolve_chunk).collect(), state.manifest.clone())
            };
            match manifest
                .resolve_allocations(&self.services.packs.pages, requester, chunks.start, &mut allocations)
                .await
            {
                Err(EngineError::Damaged(_)) if self.refresh_manifest(manifest.clone()).await? => {}
                result => return result.map(|()| allocations),
            }
        }
    }

    pub(super) async fn list_extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>> {
        let bytes = offset..offset + length.min(MAX_EXTENT_BYTES);
        let blocks = get_block_range(&bytes);
        let mut extents: Vec<Extent> = Vec::new();
        for (chunk, ChunkAllocation { allocated, .. }) in
            get_chunk_range(&blocks).zip(self.load_allocations(&blocks).await?)
        {
            for block in clamp_to_chunk(&blocks, chunk) {
                let is_full = extents.len() == MAX_EXTENT_COUNT;
                let length = bytes.end.min((block + 1) * BLOCK_BYTES) - bytes.start.max(block * BLOCK_BYTES);
                let is_allocated = allocated & get_block_bit(block) != 0;
                match extents.last_mut() {
                    Some(last) if last.is_allocated == is_allocated => last.length += length,
                    _ if is_full => return Ok(extents),
                    _ => extents.push(Extent { length, is_allocated }),
                }
            }
        }
        Ok(extents)
    }
}
