//! The parts of a disk that guests use, and the data that they write.
//!
//! The unit of the oracle is a cell: a part of a block, at odd byte offsets so that writes can be unaligned. Every
//! write gives each of its cells a unique stamp, from which all of the cell's bytes are derived.

use std::ops::Range;

use az::StrictAs;
use bytes::Bytes;
use wakedisk_format::{BLOCK_SIZE, BLOCKS_PER_CHUNK};

use crate::Random;

pub const CELLS_PER_BLOCK: usize = 4;
const CELL_OFFSETS: [usize; CELLS_PER_BLOCK + 1] = [0, 512, 1027, 3001, BLOCK_SIZE];
const REGION_STRIDE: u64 = BLOCKS_PER_CHUNK * 1024;
/// Records that are too large to be resent (1 MiB), to be copied (2 MiB), and to be logged unconditionally (4 MiB).
pub const LARGE_RECORD_BLOCK_COUNTS: [u64; 3] = [300, 560, 1100];

/// Identifies the content of a cell. Zero is a cell of zeros.
pub type Stamp = u64;
/// The stamp of every cell of a disk.
pub type Image = Vec<Stamp>;

/// Four regions of equal length: at the start, across a chunk boundary, at the end, and at the end after a resize.
pub struct Layout {
    region_blocks: usize,
    first_blocks: [u64; 4],
}

impl Layout {
    pub fn generate(random: &Random, has_large_records: bool) -> Self {
        let region_blocks =
            if has_large_records { LARGE_RECORD_BLOCK_COUNTS[2] } else { random.choose(&[2, 9, 20, 40]) };
        let second = REGION_STRIDE - random.draw(1..region_blocks);
        let third = (random.choose(&[1, 2, 40]) * REGION_STRIDE + random.draw(64..200)).max(second + region_blocks);
        let fourth = third + region_blocks + random.choose(&[0, 3, REGION_STRIDE]);
        Self { region_blocks: region_blocks.strict_as::<usize>(), first_blocks: [0, second, third, fourth] }
    }

    fn get_region_cell_count(&self) -> usize {
        self.region_blocks * CELLS_PER_BLOCK
    }

    pub fn get_cell_count(&self) -> usize {
        self.first_blocks.len() * self.get_region_cell_count()
    }

    pub fn get_initial_size(&self) -> u64 {
        self.get_byte_range(0..3 * self.get_region_cell_count()).end
    }

    pub fn get_grown_size(&self) -> u64 {
        self.get_byte_range(0..self.get_cell_count()).end
    }

    /// Returns the cells of each region of a disk of `size` bytes.
    pub fn list_regions(&self, size: u64) -> impl Iterator<Item = Range<usize>> + use<> {
        let (length, count) = (self.get_region_cell_count(), if size < self.get_grown_size() { 3 } else { 4 });
        (0..count).map(move |index| index * length..(index + 1) * length)
    }

    /// The range includes the gaps between regions, which are never written.
    pub fn get_byte_range(&self, cells: Range<usize>) -> Range<u64> {
        let get_block_offset = |cell: usize| {
            let block = cell / CELLS_PER_BLOCK;
            (self.first_blocks[block / self.region_blocks] + (block % self.region_blocks) as u64) * BLOCK_SIZE as u64
        };
        let last = cells.end - 1;
        get_block_offset(cells.start) + CELL_OFFSETS[cells.start % CELLS_PER_BLOCK] as u64
            ..get_block_offset(last) + CELL_OFFSETS[last % CELLS_PER_BLOCK + 1] as u64
    }
}

/// Write id zero writes zeros.
pub fn make_stamp(write_id: u64, cell: usize) -> Stamp {
    if write_id == 0 { 0 } else { write_id << 16 | cell as u64 }
}

pub fn format_stamp(stamp: Stamp) -> String {
    if stamp == 0 { "zeros".to_owned() } else { format!("write {} to cell {}", stamp >> 16, stamp & 0xffff) }
}

fn get_cell_length(cell: usize) -> usize {
    CELL_OFFSETS[cell % CELLS_PER_BLOCK + 1] - CELL_OFFSETS[cell % CELLS_PER_BLOCK]
}

pub fn is_incompressible(write_id: u64) -> bool {
    write_id % 4 == 1
}

/// The first word is the stamp. Half of the writes share the other words, so that their records reference each other.
fn fill_cell(stamp: Stamp, buffer: &mut [u8]) {
    let step = if is_incompressible(stamp >> 16) { stamp.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1 } else { 0 };
    let mut word = if (stamp >> 16) % 4 >= 2 { stamp % 3 + 1 } else { stamp };
    let (words, tail) = buffer.as_chunks_mut::<8>();
    for bytes in words {
        *bytes = word.to_le_bytes();
        word = word.wrapping_add(step);
    }
    tail.copy_from_slice(&word.to_le_bytes()[..tail.len()]);
    buffer[..8].copy_from_slice(&stamp.to_le_bytes());
}

/// `cells` must lie in one region.
pub fn encode_cells(cells: Range<usize>, get_stamp: impl Fn(usize) -> Stamp) -> Bytes {
    let mut data = vec![0; cells.clone().map(get_cell_length).sum()];
    let mut offset = 0;
    for cell in cells {
        fill_cell(get_stamp(cell), &mut data[offset..][..get_cell_length(cell)]);
        offset += get_cell_length(cell);
    }
    data.into()
}

/// Fails if a cell holds bytes that no write produces.
pub fn decode_cells(cells: Range<usize>, mut data: &[u8]) -> Result<Vec<Stamp>, String> {
    let expected_length: usize = cells.clone().map(get_cell_length).sum();
    if data.len() != expected_length {
        return Err(format!("a read of {expected_length} bytes returned {}", data.len()));
    }
    let mut buffer = [0; BLOCK_SIZE];
    let decode_cell = |cell| {
        let (actual, rest) = data.split_at(get_cell_length(cell));
        data = rest;
        let stamp = u64::from_le_bytes(*actual.first_chunk().expect("a cell is longer than a stamp"));
        let expected = &mut buffer[..actual.len()];
        fill_cell(stamp, expected);
        if actual == expected { Ok(stamp) } else { Err(format!("cell {cell} holds bytes that nobody wrote")) }
    };
    cells.map(decode_cell).collect()
}
