//! Encodes a large record in parts, which different threads can compress. See `journal/commit-large-flushes.md`.

use bytes::Bytes;

use super::Record;
use crate::section::{Envelope, compress_zstd_frame};
use crate::{BLOCK_SIZE, RecordId, SectionCipher};

/// zstd's window at level 1 is as large, so dividing a payload loses few matches.
const PART_BLOCK_COUNT: usize = (512 << 10) / BLOCK_SIZE;

/// A range of a record's payload.
pub struct RecordPart(Vec<Bytes>);

pub struct CompressedPart {
    raw_length: usize,
    frame: Vec<u8>,
}

impl RecordPart {
    pub fn compress(self) -> CompressedPart {
        let raw = self.0.concat();
        CompressedPart { raw_length: raw.len(), frame: compress_zstd_frame(&raw) }
    }
}

impl Record {
    /// Divides the payload for [`crate::Codec::Zstd`] without a dictionary.
    pub fn into_parts(self) -> Vec<RecordPart> {
        let mut parts = vec![RecordPart(vec![self.encode_message().into()])];
        for (index, (_, data)) in self.blocks.into_iter().enumerate() {
            parts.resize_with(index / PART_BLOCK_COUNT + 1, || RecordPart(Vec::new()));
            parts[index / PART_BLOCK_COUNT].0.push(data);
        }
        parts
    }

    /// Returns the encoding of the record whose [`Self::into_parts`] were compressed to `parts`, in order.
    pub fn join_parts(id: RecordId, parts: &[CompressedPart], cipher: Option<&SectionCipher>) -> Vec<u8> {
        let frames: Vec<&[u8]> = parts.iter().map(|part| &*part.frame).collect();
        let (raw_length, mut output) = (parts.iter().map(|part| part.raw_length).sum(), Vec::new());
        Envelope { context: &id.encode_context(), version: Self::VERSION, cipher }.append_zstd_section(
            &mut output,
            raw_length,
            &frames,
        );
        output
    }
}
