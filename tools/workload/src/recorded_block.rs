//! Recorded block contents, made verifiable and unique without making them more compressible.

use crc_fast::CrcAlgorithm;
use wakedisk_block::BLOCK_SIZE;

use crate::payload::{compute_block_key, mix_bits};

/// The end of each block is replaced by its write number and a checksum, which also covers its disk and index.
const WRITE_NUMBER_OFFSET: usize = CHECKSUM_OFFSET - 8;
const CHECKSUM_OFFSET: usize = BLOCK_SIZE - CHECKSUM_SIZE;
const CHECKSUM_SIZE: usize = 4;

/// A permutation of the nonzero byte values. It preserves every repetition and byte frequency within one replay of a
/// trace, while replays with different substitutions have only their zeros in common.
pub struct Substitution([u8; 256]);

impl Substitution {
    pub fn new(seed: u64) -> Self {
        let mut table = [0; 256];
        table.iter_mut().zip(0..=u8::MAX).for_each(|(entry, value)| *entry = value);
        table[1..].sort_by_cached_key(|&value| mix_bits(mix_bits(seed) ^ u64::from(value)));
        Self(table)
    }

    pub(crate) fn substitute_bytes(&self, data: &[u8]) -> Vec<u8> {
        data.iter().map(|&value| self.0[usize::from(value)]).collect()
    }
}

pub(crate) fn write_trailer(disk_id: u64, block_index: u64, write_number: u64, block: &mut [u8; BLOCK_SIZE]) {
    block[WRITE_NUMBER_OFFSET..CHECKSUM_OFFSET].copy_from_slice(&write_number.to_le_bytes());
    let checksum = compute_checksum(disk_id, block_index, block);
    block[CHECKSUM_OFFSET..].copy_from_slice(&checksum[..CHECKSUM_SIZE]);
}

/// Returns the write number, if the checksum is valid.
pub(crate) fn read_trailer(disk_id: u64, block_index: u64, block: &[u8; BLOCK_SIZE]) -> Option<u64> {
    let is_valid = block[CHECKSUM_OFFSET..] == compute_checksum(disk_id, block_index, block)[..CHECKSUM_SIZE];
    block[WRITE_NUMBER_OFFSET..].first_chunk().filter(|_| is_valid).map(|bytes| u64::from_le_bytes(*bytes))
}

fn compute_checksum(disk_id: u64, block_index: u64, block: &[u8; BLOCK_SIZE]) -> [u8; 8] {
    let crc = crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &block[..CHECKSUM_OFFSET]);
    mix_bits(crc ^ compute_block_key(disk_id, block_index)).to_le_bytes()
}
