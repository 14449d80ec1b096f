//! Deterministic, self-identifying block contents.
//!
//! A block is a header and pseudorandom bytes, repeated until the block is full. LZ4 and zstd both reduce it to about
//! one period, no two blocks share content, and every sector depends on the write that produced it.

use std::str::FromStr;

use az::{StrictAs, WrappingAs};
use bytes::Bytes;
use wakedisk_block::BLOCK_SIZE;

use crate::recorded_block::read_trailer;

const HEADER_SIZE: usize = 32;
const PERIOD_UNIT: usize = BLOCK_SIZE / 256;

/// How well a block compresses. The value `n` leaves `(n + 1) / 256` of its size.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Compressibility(pub u8);

impl Compressibility {
    pub const NONE: Self = Self(255);
    pub const TWO_TO_ONE: Self = Self(127);
    pub const MAXIMUM: Self = Self(1);

    /// `ratio` is the original size divided by the compressed size, and is clamped to 1..=128.
    pub fn from_ratio(ratio: f64) -> Self {
        Self(((256.0 / ratio).round().clamp(2.0, 256.0) - 1.0).strict_as())
    }

    pub fn get_ratio(self) -> f64 {
        BLOCK_SIZE as f64 / self.get_period() as f64
    }

    fn get_period(self) -> usize {
        ((usize::from(self.0) + 1) * PERIOD_UNIT).max(HEADER_SIZE)
    }
}

impl FromStr for Compressibility {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.strip_suffix(":1").unwrap_or(text).parse() {
            Ok(ratio) if (1.0..=128.0).contains(&ratio) => Ok(Self::from_ratio(ratio)),
            _ => Err(format!("compression ratio {text:?} is not a number from 1 to 128, such as 2 or 2.5:1")),
        }
    }
}

/// What a block read from a disk holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockContent {
    Zeroes,
    /// Exactly the bytes that the write with this number puts in this block of this disk.
    Written(u64),
    /// Anything else: damaged, torn, or written to another block or disk.
    Invalid,
}

impl BlockContent {
    /// Verifies every byte of `block`, which was read from `block_index` of `disk_id`.
    pub fn identify(disk_id: u64, block_index: u64, block: &[u8]) -> Self {
        let Ok(block) = <&[u8; BLOCK_SIZE]>::try_from(block) else { return Self::Invalid };
        if block == &[0; BLOCK_SIZE] {
            return Self::Zeroes;
        }
        let header = block.as_chunks::<8>().0;
        let mask = compute_block_key(disk_id, block_index);
        let write_number = u64::from_le_bytes(header[0]) ^ mask;
        let level = u64::from_le_bytes(header[1]) ^ mix_bits(mask ^ mix_bits(write_number));
        let Ok(compressibility) = u8::try_from(level).map(Compressibility) else {
            return read_trailer(disk_id, block_index, block).map_or(Self::Invalid, Self::Written);
        };
        let mut expected = [0; BLOCK_SIZE];
        Payload { disk_id, write_number, compressibility }.fill_block(block_index, &mut expected);
        if block == &expected { Self::Written(write_number) } else { Self::Invalid }
    }
}

/// The data of one write.
#[derive(Debug, Clone, Copy)]
pub struct Payload {
    pub disk_id: u64,
    pub write_number: u64,
    pub compressibility: Compressibility,
}

impl Payload {
    pub fn generate(&self, first_block: u64, block_count: usize) -> Bytes {
        let mut buffer = vec![0; block_count * BLOCK_SIZE];
        self.fill(first_block, &mut buffer);
        buffer.into()
    }

    /// Fills `buffer`, whose length must be a multiple of `BLOCK_SIZE`.
    pub fn fill(&self, first_block: u64, buffer: &mut [u8]) {
        let (blocks, remainder) = buffer.as_chunks_mut::<BLOCK_SIZE>();
        assert!(remainder.is_empty(), "buffer length is not a multiple of {BLOCK_SIZE}");
        for (block_index, block) in (first_block..).zip(blocks) {
            self.fill_block(block_index, block);
        }
    }

    fn fill_block(&self, block_index: u64, block: &mut [u8; BLOCK_SIZE]) {
        let period = self.compressibility.get_period();
        let mask = compute_block_key(self.disk_id, block_index);
        let mut state = mix_bits(mask ^ mix_bits(self.write_number));
        // The header is masked so that it is as incompressible as the bytes after it.
        let words = block[..period].as_chunks_mut::<8>().0;
        words[0] = (self.write_number ^ mask).to_le_bytes();
        words[1] = (u64::from(self.compressibility.0) ^ state).to_le_bytes();
        for word in &mut words[2..] {
            state = state.wrapping_add(0x9e37_79b9_7f4a_7c15);
            let product = u128::from(state) * u128::from(state ^ 0xd6e8_feb8_6659_fd93);
            *word = (product ^ (product >> 64)).wrapping_as::<u64>().to_le_bytes();
        }
        let mut filled_length = period;
        while filled_length < BLOCK_SIZE {
            let length = filled_length.min(BLOCK_SIZE - filled_length);
            block.copy_within(..length, filled_length);
            filled_length += length;
        }
    }
}

pub(crate) fn compute_block_key(disk_id: u64, block_index: u64) -> u64 {
    mix_bits(mix_bits(disk_id).wrapping_add(block_index))
}

/// The SplitMix64 bijection.
pub fn mix_bits(value: u64) -> u64 {
    let mut value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate(write_number: u64, ratio: f64, block_count: usize) -> Bytes {
        Payload { disk_id: 7, write_number, compressibility: Compressibility::from_ratio(ratio) }
            .generate(5, block_count)
    }

    #[test]
    fn identifies_only_the_exact_block() {
        for ratio in [1.0, 2.0, 3.3, 128.0] {
            let block = generate(9, ratio, 1);
            assert_eq!(BlockContent::identify(7, 5, &block), BlockContent::Written(9));
            assert_eq!(BlockContent::identify(8, 5, &block), BlockContent::Invalid);
            assert_eq!(BlockContent::identify(7, 6, &block), BlockContent::Invalid);
            assert_eq!(BlockContent::identify(7, 5, &block[..512]), BlockContent::Invalid);
            for index in 0..BLOCK_SIZE {
                let mut damaged = block.to_vec();
                damaged[index] ^= 1 << (index % 8);
                assert_eq!(BlockContent::identify(7, 5, &damaged), BlockContent::Invalid, "index={index}");
            }
            let torn = [&block[..3584], &generate(10, ratio, 1)[3584..]].concat();
            assert_eq!(BlockContent::identify(7, 5, &torn), BlockContent::Invalid);
        }
        assert_eq!(BlockContent::identify(7, 5, &[0; BLOCK_SIZE]), BlockContent::Zeroes);
    }

    #[test]
    fn compresses_at_the_chosen_ratio_with_lz4_and_zstd() {
        for expected in [1.0, 1.3, 2.0, 4.0, 7.0] {
            let data = [generate(1, expected, 256), generate(2, expected, 256)].concat();
            for frame_size in [BLOCK_SIZE, 4 * BLOCK_SIZE, 16 * BLOCK_SIZE, data.len()] {
                let compress_lz4: fn(&[u8]) -> Vec<u8> = lz4_flex::block::compress;
                let compress_zstd: fn(&[u8]) -> Vec<u8> = |frame| zstd::bulk::compress(frame, 1).unwrap();
                for (codec, compress) in [("lz4", compress_lz4), ("zstd", compress_zstd)] {
                    let size: usize = data.chunks(frame_size).map(|frame| compress(frame).len()).sum();
                    let ratio = data.len() as f64 / size as f64;
                    assert!(
                        (0.93..1.02).contains(&(ratio / expected)),
                        "codec={codec} frame_size={frame_size} expected={expected} ratio={ratio}"
                    );
                }
            }
        }
    }

    #[test]
    fn parses_ratios() {
        assert_eq!("2".parse(), Ok(Compressibility::TWO_TO_ONE));
        assert_eq!("1:1".parse(), Ok(Compressibility::NONE));
        for text in ["0.5", "NaN", "", "2:3"] {
            assert!(text.parse::<Compressibility>().is_err(), "text={text}");
        }
    }
}
