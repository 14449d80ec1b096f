//! The encoding of a segment: entries at multiples of 8 bytes, each with one fragment of a batch.

use std::ops::Range;

use bytes::{Buf, BufMut};
use wakedisk_log_protocol::{MAX_BATCH_SIZE, MAX_INDEX_SIZE, compute_checksum};

/// A batch is cut at multiples of this. A read verifies whole fragments.
pub const FRAGMENT_SIZE: usize = 16 << 10;
const HEADER_SIZE: usize = 48;
const CHECKSUM_OFFSET: usize = HEADER_SIZE - 4;
const ENTRY_ALIGNMENT: usize = 8;
pub const MAX_ENTRY_SIZE: usize = HEADER_SIZE + FRAGMENT_SIZE;

/// What all fragments of a batch have in common.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchHeader {
    pub number: u64,
    pub size: u32,
    pub index_size: u32,
    pub checksum: u32,
}

impl BatchHeader {
    /// An empty batch has one empty fragment.
    pub fn get_fragment_count(&self) -> usize {
        (self.size as usize).div_ceil(FRAGMENT_SIZE).max(1)
    }

    pub fn get_fragment_range(&self, fragment_index: usize) -> Range<usize> {
        fragment_index * FRAGMENT_SIZE..(self.size as usize).min((fragment_index + 1) * FRAGMENT_SIZE)
    }

    pub fn get_entry_size(&self, fragment_index: usize) -> usize {
        HEADER_SIZE + self.get_fragment_range(fragment_index).len().next_multiple_of(ENTRY_ALIGNMENT)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EntryHeader {
    /// Drawn for each allocation of the segment, so that neither its earlier content nor a guest's data has it.
    pub nonce: u64,
    /// Counts the entries of the segment.
    pub entry_index: u32,
    /// The number of the segment's entries that were synced before this one was written.
    pub synced_entry_count: u32,
    pub batch: BatchHeader,
    pub fragment_index: u32,
}

impl EntryHeader {
    /// Writes the entry to the start of `output`, and returns its size. `content` is that of the whole batch.
    pub fn encode_entry(&self, content: &[u8], output: &mut [u8]) -> usize {
        let Self { nonce, entry_index, synced_entry_count, batch, fragment_index } = *self;
        let fragment = &content[batch.get_fragment_range(fragment_index as usize)];
        let entry = &mut output[..batch.get_entry_size(fragment_index as usize)];
        let mut cursor = &mut entry[..];
        cursor.put_u64_le(nonce);
        cursor.put_u64_le(batch.number);
        for value in [batch.size, batch.index_size, batch.checksum, fragment_index, entry_index, synced_entry_count] {
            cursor.put_u32_le(value);
        }
        cursor.put_u64_le(0);
        cursor.put_slice(fragment);
        cursor.fill(0);
        let checksum = compute_checksum([&entry[..CHECKSUM_OFFSET], fragment]);
        (&mut entry[CHECKSUM_OFFSET..]).put_u32_le(checksum);
        entry.len()
    }
}

/// Returns the header and the fragment of the entry with which `input` starts, if that is valid.
pub fn decode_entry(input: &[u8]) -> Option<(EntryHeader, &[u8])> {
    let mut cursor = input.get(..HEADER_SIZE)?;
    let (nonce, number) = (cursor.get_u64_le(), cursor.get_u64_le());
    let [size, index_size, checksum, fragment_index, entry_index, synced_entry_count, _, entry_checksum] =
        [(); 8].map(|()| cursor.get_u32_le());
    let batch = BatchHeader { number, size, index_size, checksum };
    let is_in_range = size as usize <= MAX_BATCH_SIZE
        && index_size as usize <= MAX_INDEX_SIZE.min(size as usize)
        && (fragment_index as usize) < batch.get_fragment_count();
    let fragment_size = is_in_range.then(|| batch.get_fragment_range(fragment_index as usize).len())?;
    let fragment = input[HEADER_SIZE..].get(..fragment_size)?;
    let header = EntryHeader { nonce, entry_index, synced_entry_count, batch, fragment_index };
    (compute_checksum([&input[..CHECKSUM_OFFSET], fragment]) == entry_checksum).then_some((header, fragment))
}

/// Returns the offset, header and fragment of each valid entry with `nonce`, including those after an invalid one.
pub fn scan_entries(segment: &[u8], nonce: u64) -> impl Iterator<Item = (usize, EntryHeader, &[u8])> {
    let (mut next_offset, nonce) = (0, nonce.to_le_bytes());
    std::iter::from_fn(move || {
        loop {
            let (words, _) = segment.get(next_offset..)?.as_chunks::<ENTRY_ALIGNMENT>();
            let offset = next_offset + ENTRY_ALIGNMENT * words.iter().position(|word| *word == nonce)?;
            next_offset = offset + ENTRY_ALIGNMENT;
            if let Some((header, fragment)) = decode_entry(&segment[offset..]) {
                next_offset = offset + header.batch.get_entry_size(header.fragment_index as usize);
                return Some((offset, header, fragment));
            }
        }
    })
}
