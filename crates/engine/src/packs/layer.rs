//! Layers: sets of changes that stack on a manifest.

use std::collections::BTreeMap;
use std::ops::Range;

use az::StrictAs;
use bytes::Bytes;
use smallvec::SmallVec;
use wakedisk_format::{
    BLOCK_SIZE, BLOCKS_PER_CHUNK, BlockMask, ChangeSet, CompressedPayload, Fragment, Masks, PackPosition,
};

use super::memory_blocks::{CompressedFrame, MemoryBlocks};
pub(crate) use super::memory_blocks::{get_block_bit, get_chunk_index};
use crate::util::range_set::RangeSet;

/// The memory of one entry of a `BTreeMap`, whose nodes are half full after insertions in ascending order.
const FRAGMENT_MEMORY_SIZE: usize = 160;
const ZEROED_RANGE_MEMORY_SIZE: usize = 40;

pub(crate) fn get_chunk_blocks(chunk: u32) -> Range<u64> {
    u64::from(chunk) * BLOCKS_PER_CHUNK..(u64::from(chunk) + 1) * BLOCKS_PER_CHUNK
}

/// Returns the chunks that `blocks` touches.
pub(crate) fn get_chunk_range(blocks: &Range<u64>) -> Range<u32> {
    get_chunk_index(blocks.start)..blocks.end.div_ceil(BLOCKS_PER_CHUNK).strict_as::<u32>()
}

/// Returns the mask of those of `blocks` that lie in `chunk`.
pub(crate) fn get_block_mask(chunk: u32, blocks: &Range<u64>) -> BlockMask {
    let first_block = get_chunk_blocks(chunk).start;
    let get_bits_below = |block: u64| (1_u32 << block.saturating_sub(first_block).min(BLOCKS_PER_CHUNK)) - 1;
    (get_bits_below(blocks.end) & !get_bits_below(blocks.start)).strict_as::<BlockMask>()
}

/// Where some blocks of one chunk are found. It is filled in from the newest layer down to the manifest; blocks
/// that end up neither in `memory` nor in `fragments` are zeros.
pub(crate) struct ChunkView {
    pub chunk: u32,
    pub unresolved: BlockMask,
    pub memory: MemoryBlocks,
    /// Each live mask is narrowed to the blocks that this view takes from the fragment.
    pub fragments: SmallVec<[Fragment; 1]>,
}

impl ChunkView {
    pub fn new(chunk: u32, blocks: BlockMask) -> Self {
        Self { chunk, unresolved: blocks, memory: MemoryBlocks::default(), fragments: SmallVec::new() }
    }

    pub fn add_fragment(&mut self, fragment: Fragment) {
        let live = fragment.masks.live & self.unresolved;
        if live != 0 {
            self.unresolved &= !live;
            self.fragments.push(Fragment { masks: Masks { live, ..fragment.masks }, ..fragment });
        }
    }

    /// Returns the blocks that have data.
    pub fn get_allocated_mask(&self) -> BlockMask {
        self.fragments.iter().fold(self.memory.get_mask(), |mask, fragment| mask | fragment.masks.live)
    }
}

/// A [`ChunkView`] reduced to which blocks have data.
#[derive(Clone, Copy)]
pub(crate) struct ChunkAllocation {
    pub unresolved: BlockMask,
    pub allocated: BlockMask,
}

impl ChunkAllocation {
    /// Passes a view of the unresolved blocks to `resolve_view`, and records which of them it resolves.
    pub fn resolve_blocks<T>(&mut self, chunk: u32, resolve_view: impl FnOnce(&mut ChunkView) -> T) -> T {
        let mut view = ChunkView::new(chunk, self.unresolved);
        let result = resolve_view(&mut view);
        self.unresolved = view.unresolved;
        self.allocated |= view.get_allocated_mask();
        result
    }
}

/// `blocks`, `frames` and `fragments` never overlap, and all take precedence over `zeroed`.
#[derive(Clone, Default)]
pub(crate) struct Layer {
    blocks: BTreeMap<u64, Bytes>,
    /// Blocks that are compressed in memory. Only committed generations have any, so no record or journal omits them.
    frames: BTreeMap<u32, SmallVec<[CompressedFrame; 1]>>,
    frame_count: usize,
    frame_bytes: u64,
    fragments: BTreeMap<u32, SmallVec<[Fragment; 1]>>,
    fragment_count: usize,
    zeroed: RangeSet,
    /// The lowest pack that the layer has ever named, even if those blocks were overwritten since: a log record
    /// may still name it.
    lowest_pack: Option<PackPosition>,
}

impl Layer {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.frames.is_empty() && self.get_metadata_count() == 0
    }

    /// Returns the size of the uncompressed blocks.
    pub fn get_memory_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_SIZE) as u64
    }

    pub fn get_compressed_bytes(&self) -> u64 {
        self.frame_bytes
    }

    /// Returns the number of fragments and zeroed ranges.
    pub fn get_metadata_count(&self) -> usize {
        self.fragment_count + self.zeroed.get_range_count()
    }

    /// Returns the memory of the fragments, the zeroed ranges and the entries of compressed frames.
    pub fn get_metadata_bytes(&self) -> u64 {
        ((self.fragment_count + self.frame_count) * FRAGMENT_MEMORY_SIZE
            + self.zeroed.get_range_count() * ZEROED_RANGE_MEMORY_SIZE) as u64
    }

    pub fn lowest_pack(&self) -> Option<PackPosition> {
        self.lowest_pack
    }

    pub fn zeroed(&self) -> &RangeSet {
        &self.zeroed
    }

    /// Omits the compressed blocks.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (u64, Bytes)> {
        self.blocks.iter().map(|(block, data)| (*block, data.clone()))
    }

    pub fn iter_block_data(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.blocks.iter().map(|(block, data)| (*block, &data[..]))
    }

    /// Returns all blocks in memory, by chunk in ascending order.
    pub fn list_memory_chunks(&self) -> Vec<(u32, MemoryBlocks)> {
        let mut chunks = BTreeMap::from_iter(MemoryBlocks::group_by_chunk(self.iter_blocks()));
        self.frames.iter().for_each(|(chunk, frames)| chunks.entry(*chunk).or_default().frames = frames.to_vec());
        chunks.into_iter().collect()
    }

    pub fn iter_fragments(&self, chunks: Range<u32>) -> impl Iterator<Item = (u32, Fragment)> {
        self.fragments.range(chunks).flat_map(|(chunk, fragments)| fragments.iter().map(|fragment| (*chunk, *fragment)))
    }

    fn remove_from_fragments(&mut self, chunk: u32, blocks: BlockMask) {
        let Some(fragments) = self.fragments.get_mut(&chunk) else { return };
        self.fragment_count -= fragments.len();
        fragments.retain(|fragment| {
            fragment.masks.live &= !blocks;
            fragment.masks.live != 0
        });
        self.fragment_count += fragments.len();
        if fragments.is_empty() {
            self.fragments.remove(&chunk);
        }
    }

    fn remove_from_frames(&mut self, chunk: u32, blocks: BlockMask) {
        let Some(frames) = self.frames.get_mut(&chunk) else { return };
        frames.retain(|frame| {
            frame.masks.live &= !blocks;
            if frame.masks.live == 0 {
                self.frame_count -= 1;
                self.frame_bytes -= frame.payload.get_size();
            }
            frame.masks.live != 0
        });
        if frames.is_empty() {
            self.frames.remove(&chunk);
        }
    }

    fn remove_blocks(&mut self, chunk: u32, blocks: BlockMask) {
        self.blocks.extract_if(get_chunk_blocks(chunk), |block, _| blocks & get_block_bit(*block) != 0).for_each(drop);
        self.remove_from_frames(chunk, blocks);
        self.remove_from_fragments(chunk, blocks);
    }

    fn write_frame(&mut self, chunk: u32, frame: CompressedFrame) {
        self.remove_blocks(chunk, frame.masks.live);
        self.frame_count += 1;
        self.frame_bytes += frame.payload.get_size();
        self.frames.entry(chunk).or_default().push(frame);
    }

    /// Replaces those of `source` that the layer still has with `payload`, which has all of them.
    pub fn replace_blocks(&mut self, chunk: u32, source: &MemoryBlocks, payload: CompressedPayload) {
        // `source` keeps its buffers allocated, so no later write can have the same address.
        let is_current =
            |(block, data): &&(u64, Bytes)| self.blocks.get(block).is_some_and(|other| other.as_ptr() == data.as_ptr());
        let live =
            source.uncompressed.iter().filter(is_current).fold(0, |mask, (block, _)| mask | get_block_bit(*block));
        if live != 0 {
            self.write_frame(chunk, CompressedFrame { payload, masks: Masks { stored: source.get_mask(), live } });
        }
    }

    fn include_pack(&mut self, pack: Option<PackPosition>) {
        self.lowest_pack = self.lowest_pack.into_iter().chain(pack).min();
    }

    pub fn write_block(&mut self, block: u64, data: Bytes) {
        self.remove_from_frames(get_chunk_index(block), get_block_bit(block));
        self.remove_from_fragments(get_chunk_index(block), get_block_bit(block));
        self.blocks.insert(block, data);
    }

    pub fn write_fragment(&mut self, chunk: u32, fragment: Fragment) {
        let live = fragment.masks.live;
        self.remove_blocks(chunk, live);
        let fragments = self.fragments.entry(chunk).or_default();
        if let Some(same_frame) = fragments.iter_mut().find(|other| other.location == fragment.location) {
            same_frame.masks.live |= live;
        } else {
            fragments.push(fragment);
            self.fragment_count += 1;
        }
        self.include_pack(Some(fragment.location.pack.position));
    }

    pub fn write_zeroes(&mut self, blocks: Range<u64>) {
        if blocks.is_empty() {
            return;
        }
        self.blocks.extract_if(blocks.clone(), |_, _| true).for_each(drop);
        let mut chunks: Vec<u32> = self.fragments.range(get_chunk_range(&blocks)).map(|(chunk, _)| *chunk).collect();
        chunks.extend(self.frames.range(get_chunk_range(&blocks)).map(|(chunk, _)| *chunk));
        for chunk in chunks {
            self.remove_from_frames(chunk, get_block_mask(chunk, &blocks));
            self.remove_from_fragments(chunk, get_block_mask(chunk, &blocks));
        }
        self.zeroed.insert(blocks);
    }

    /// Keeps the first `byte_count` of the blocks in memory. Returns the others, as a layer on top of this.
    pub fn split_off_blocks(&mut self, byte_count: u64) -> Layer {
        let first_block = self.blocks.keys().nth(byte_count.strict_as::<usize>().div_ceil(BLOCK_SIZE)).copied();
        Layer { blocks: first_block.map(|block| self.blocks.split_off(&block)).unwrap_or_default(), ..Layer::default() }
    }

    /// Applies `newer` on top of this layer.
    pub fn apply_layer(&mut self, newer: Layer) {
        if self.is_empty() && self.lowest_pack.is_none() {
            *self = newer;
            return;
        }
        self.include_pack(newer.lowest_pack);
        newer.zeroed.iter().for_each(|blocks| self.write_zeroes(blocks));
        newer.iter_fragments(0..u32::MAX).for_each(|(chunk, fragment)| self.write_fragment(chunk, fragment));
        for (chunk, frames) in newer.frames {
            frames.into_iter().for_each(|frame| self.write_frame(chunk, frame));
        }
        newer.blocks.into_iter().for_each(|(block, data)| self.write_block(block, data));
    }

    pub fn apply_change_set(&mut self, changes: &ChangeSet) {
        changes.zeroed.iter().for_each(|blocks| self.write_zeroes(blocks.clone()));
        changes
            .fragments
            .iter_fragments(0..u32::MAX)
            .for_each(|(chunk, fragment)| self.write_fragment(chunk, fragment));
    }

    /// Returns everything but the blocks in memory.
    pub fn to_change_set(&self) -> ChangeSet {
        let fragments = self.iter_fragments(0..u32::MAX);
        ChangeSet {
            zeroed: self.zeroed.iter().collect(),
            fragments: fragments.map(|(chunk, fragment)| (chunk, fragment.location, fragment.masks)).collect(),
        }
    }

    /// Returns this layer with its blocks in memory replaced by `fragments`, which hold the same data.
    pub fn with_stored_blocks(&self, fragments: impl IntoIterator<Item = (u32, Fragment)>) -> Layer {
        let mut stored = Layer {
            fragments: self.fragments.clone(),
            fragment_count: self.fragment_count,
            zeroed: self.zeroed.clone(),
            lowest_pack: self.lowest_pack,
            ..Layer::default()
        };
        fragments.into_iter().for_each(|(chunk, fragment)| stored.write_fragment(chunk, fragment));
        stored
    }

    /// Resolves those of the view's unresolved blocks that this layer changes.
    pub fn resolve_view(&self, view: &mut ChunkView) {
        if view.unresolved == 0 {
            return;
        }
        let first_block = get_chunk_blocks(view.chunk).start;
        let blocks = first_block + u64::from(view.unresolved.trailing_zeros())
            ..first_block + BLOCKS_PER_CHUNK - u64::from(view.unresolved.leading_zeros());
        for (block, data) in self.blocks.range(blocks.clone()) {
            if view.unresolved & get_block_bit(*block) != 0 {
                view.unresolved &= !get_block_bit(*block);
                view.memory.uncompressed.push((*block, data.clone()));
            }
        }
        for CompressedFrame { payload, masks } in self.frames.get(&view.chunk).into_iter().flatten() {
            let live = masks.live & view.unresolved;
            if live != 0 {
                view.unresolved &= !live;
                view.memory.frames.push(CompressedFrame { payload: payload.clone(), masks: Masks { live, ..*masks } });
            }
        }
        self.fragments.get(&view.chunk).into_iter().flatten().for_each(|fragment| view.add_fragment(*fragment));
        for zeroed in self.zeroed.iter_intersection(blocks) {
            view.unresolved &= !get_block_mask(view.chunk, &zeroed);
        }
    }
}

#[test]
fn frame_replaces_only_the_blocks_that_are_unchanged_since_its_compression_began() {
    let (mut layer, create_block) = (Layer::default(), |value| Bytes::from(vec![value; BLOCK_SIZE]));
    (0..4).for_each(|block| layer.write_block(block, create_block(block.strict_as::<u8>() + 1)));
    let ((chunk, source), mut raw) = (layer.list_memory_chunks().remove(0), Vec::new());
    source.concatenate_blocks(&mut raw);
    let payload = CompressedPayload::compress(wakedisk_format::Codec::Zstd, &raw, Bytes::copy_from_slice);
    layer.write_block(1, create_block(9));
    layer.write_zeroes(2..3);
    layer.replace_blocks(chunk, &source, payload);
    assert_eq!(layer.get_memory_bytes(), BLOCK_SIZE as u64);

    // A failed checkpoint applies the layer to an older one.
    let mut older = Layer::default();
    (0..5).for_each(|block| older.write_block(block, create_block(7)));
    older.apply_layer(layer);
    older.list_memory_chunks()[0].1.concatenate_blocks(&mut raw);
    assert!(raw == [1, 9, 4, 7].map(create_block).concat());
    older.write_zeroes(0..4);
    assert_eq!((older.get_compressed_bytes(), older.frame_count), (0, 0));
}
