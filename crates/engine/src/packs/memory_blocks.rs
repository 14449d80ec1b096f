//! The blocks of one chunk that are in memory, each either as it was written or in a compressed frame.

use az::StrictAs;
use bytes::Bytes;
use smallvec::SmallVec;
use wakedisk_format::{BLOCK_SIZE, BLOCKS_PER_CHUNK, BlockMask, CompressedPayload, Masks};

pub(crate) fn get_chunk_index(block: u64) -> u32 {
    (block / BLOCKS_PER_CHUNK).strict_as::<u32>()
}

pub(crate) fn get_block_bit(block: u64) -> BlockMask {
    1 << (block % BLOCKS_PER_CHUNK)
}

/// Returns the index of the block with `bit` among those of `mask`.
fn get_position(mask: BlockMask, bit: BlockMask) -> usize {
    (mask & (bit - 1)).count_ones() as usize
}

/// The blocks of `masks.stored`, as a pack would store them. Those of `masks.live` have not been overwritten.
#[derive(Clone)]
pub(crate) struct CompressedFrame {
    pub payload: CompressedPayload,
    pub masks: Masks,
}

/// No two of its blocks have the same index.
#[derive(Default)]
pub(crate) struct MemoryBlocks {
    /// Block indices with their data.
    pub uncompressed: SmallVec<[(u64, Bytes); 1]>,
    pub frames: Vec<CompressedFrame>,
}

impl MemoryBlocks {
    /// Divides `blocks`, which are in ascending order, by chunk.
    pub fn group_by_chunk(blocks: impl IntoIterator<Item = (u64, Bytes)>) -> Vec<(u32, Self)> {
        let mut chunks: Vec<(u32, Self)> = Vec::new();
        for (block, data) in blocks {
            match chunks.last_mut() {
                Some((chunk, blocks)) if *chunk == get_chunk_index(block) => blocks.uncompressed.push((block, data)),
                _ => chunks
                    .push((get_chunk_index(block), Self { uncompressed: [(block, data)].into(), frames: Vec::new() })),
            }
        }
        chunks
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn get_mask(&self) -> BlockMask {
        let uncompressed = self.uncompressed.iter().map(|(block, _)| get_block_bit(*block));
        uncompressed.chain(self.frames.iter().map(|frame| frame.masks.live)).fold(0, |mask, bits| mask | bits)
    }

    /// Returns the size of the blocks after decompression.
    pub fn get_block_bytes(&self) -> usize {
        self.get_mask().count_ones() as usize * BLOCK_SIZE
    }

    /// Returns the payload that has exactly these blocks, if there is one.
    pub fn get_whole_payload(&self) -> Option<&CompressedPayload> {
        match &*self.frames {
            [frame] if self.uncompressed.is_empty() && frame.masks.live == frame.masks.stored => Some(&frame.payload),
            _ => None,
        }
    }

    /// Passes each block's index within the chunk, and its data, to `visit`, in any order.
    pub fn visit_blocks(&self, mut visit: impl FnMut(u64, &[u8])) {
        self.uncompressed.iter().for_each(|(block, data)| visit(block % BLOCKS_PER_CHUNK, data));
        for CompressedFrame { payload, masks } in &self.frames {
            let raw = payload.decompress();
            for offset in (0..BLOCKS_PER_CHUNK).filter(|offset| masks.live & get_block_bit(*offset) != 0) {
                visit(offset, &raw[get_position(masks.stored, get_block_bit(offset)) * BLOCK_SIZE..][..BLOCK_SIZE]);
            }
        }
    }

    /// Replaces the content of `raw` with the blocks in ascending order.
    pub fn concatenate_blocks(&self, raw: &mut Vec<u8>) {
        let mask = self.get_mask();
        raw.resize(self.get_block_bytes(), 0);
        self.visit_blocks(|offset, data| {
            raw[get_position(mask, get_block_bit(offset)) * BLOCK_SIZE..][..BLOCK_SIZE].copy_from_slice(data);
        });
    }
}
