//! The catalog lists the streams and their segments. Segments 0 and 1 each hold a copy.
//!
//! A copy is `MAGIC, version: u32, body_size: u32, checksum: u32` and the body in postcard's encoding. The body may
//! end with the identity of the storage, which release 0.5.0 ignores and drops. A change is
//! synced to one copy and then to the other before it takes effect. So a power loss tears at most one, and damage
//! to one never reverts a change that has taken effect.

use std::collections::BTreeSet;
use std::io;

use az::StrictAs;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use wakedisk_log_protocol::{Incarnation, StreamId, compute_checksum};

use crate::Storage;
use crate::storage::AlignedBuffer;

pub const COPY_COUNT: u32 = 2;
const MAGIC: &[u8; 8] = b"WDLOGSRV";
const VERSION: u32 = 1;
const HEADER_SIZE: usize = 20;
/// Upper bounds of the encoded sizes: of the header and the fixed fields, of a stream and of a segment.
const MAX_FIXED_SIZE: usize = 64;
const MAX_STREAM_SIZE: usize = 80;
const MAX_SEGMENT_SIZE: usize = 20;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Counts the changes.
    pub revision: u64,
    pub streams: Vec<CatalogStream>,
    /// The [`Storage::get_identity`] of the storage from which it was read, when it was written.
    #[serde(skip)]
    pub storage_identity: Option<u128>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CatalogStream {
    pub id: StreamId,
    pub incarnation: Incarnation,
    pub floor: u64,
    pub is_damaged: bool,
    pub segments: Vec<CatalogSegment>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CatalogSegment {
    pub index: u32,
    pub nonce: u64,
    /// A lower bound.
    pub synced_entry_count: u32,
}

/// Returns the number of streams for which a copy has room.
pub fn get_max_stream_count(segment_size: usize, segment_count: u32) -> usize {
    segment_size.saturating_sub(MAX_FIXED_SIZE + segment_count as usize * MAX_SEGMENT_SIZE) / MAX_STREAM_SIZE
}

impl Catalog {
    /// Returns the newest valid copy, and the index of a copy whose overwriting cannot lose it. Without a valid
    /// copy, the catalog is empty: a server that lacks a stream counts for nothing in a takeover. Fails instead
    /// if a copy cannot be read, since it may be valid.
    pub fn read(storage: &dyn Storage, segment_size: usize) -> io::Result<(Self, u32)> {
        let (mut buffer, mut copies, mut is_blank) = (AlignedBuffer::new(segment_size), Vec::new(), true);
        let mut read_error = None;
        for copy_index in 0..COPY_COUNT {
            if let Err(error) = storage.read_at(u64::from(copy_index) * segment_size as u64, &mut buffer) {
                tracing::error!(copy_index, %error, "cannot read a copy of the catalog");
                read_error = Some(error);
                continue;
            }
            is_blank &= buffer[..HEADER_SIZE] == [0; HEADER_SIZE];
            copies.extend(Self::decode(&buffer)?.map(|catalog| (catalog, COPY_COUNT - 1 - copy_index)));
        }
        if let Some(error) = read_error.filter(|_| copies.is_empty()) {
            return Err(error);
        } else if copies.is_empty() && !is_blank {
            tracing::error!("both copies of the catalog are damaged, so the server starts without streams");
        }
        Ok(copies.into_iter().max_by_key(|(catalog, _)| catalog.revision).unwrap_or_default())
    }

    /// Returns `None` for a torn or damaged copy, and an error for an intact one that this release cannot use.
    fn decode(copy: &[u8]) -> io::Result<Option<Self>> {
        let Some(mut cursor) = copy.strip_prefix(MAGIC) else { return Ok(None) };
        let [version, body_size, checksum] = [(); 3].map(|()| cursor.get_u32_le());
        let is_intact = |body: &&[u8]| compute_checksum([&copy[..HEADER_SIZE - 4], body]) == checksum;
        let Some(body) = cursor.get(..body_size as usize).filter(is_intact) else { return Ok(None) };
        if version != VERSION {
            return Err(io::Error::other(format!("its format is {version}, and this release reads only {VERSION}")));
        }
        let (catalog, rest) =
            postcard::take_from_bytes(body).map_err(|error| io::Error::other(format!("invalid catalog: {error}")))?;
        Ok(Some(Self { storage_identity: rest.first_chunk().copied().map(u128::from_le_bytes), ..catalog }))
    }

    /// Fails unless the streams are distinct, and their segments are distinct and within the pool.
    pub fn validate(&self, segment_count: u32, max_stream_count: usize) -> io::Result<()> {
        let (mut ids, mut indexes) = (BTreeSet::new(), BTreeSet::new());
        for stream in &self.streams {
            if !ids.insert(stream.id) || ids.len() > max_stream_count {
                return Err(io::Error::other(format!("invalid catalog: stream {} is repeated or excess", stream.id)));
            }
            for CatalogSegment { index, .. } in &stream.segments {
                if !(COPY_COUNT..segment_count).contains(index) || !indexes.insert(index) {
                    return Err(io::Error::other(format!(
                        "the catalog names segment {index} twice, or outside the pool of {segment_count} segments"
                    )));
                }
            }
        }
        Ok(())
    }

    /// Writes and syncs both copies, beginning with `first_copy_index`.
    pub fn write(&self, storage: &dyn Storage, segment_size: usize, first_copy_index: u32) -> io::Result<()> {
        let mut body = postcard::to_vec(self).expect("a catalog is serializable");
        body.extend(storage.get_identity().into_iter().flat_map(u128::to_le_bytes));
        let mut copy = AlignedBuffer::new(HEADER_SIZE + body.len());
        assert!(copy.len() <= segment_size, "the limit on streams keeps the catalog within a segment");
        let mut cursor = &mut copy[..];
        cursor.put_slice(MAGIC);
        cursor.put_u32_le(VERSION);
        cursor.put_u32_le(body.len().strict_as());
        let checksum = compute_checksum([&copy[..HEADER_SIZE - 4], &body]);
        let mut cursor = &mut copy[HEADER_SIZE - 4..];
        cursor.put_u32_le(checksum);
        cursor.put_slice(&body);
        for copy_index in [first_copy_index, COPY_COUNT - 1 - first_copy_index] {
            storage.write_at(u64::from(copy_index) * segment_size as u64, &copy)?;
            storage.sync_writes()?;
        }
        Ok(())
    }
}

#[test]
fn size_bounds_cover_the_largest_values() {
    let segment = CatalogSegment { index: u32::MAX, nonce: u64::MAX, synced_entry_count: u32::MAX };
    let id = StreamId { bucket_id: u128::MAX, log_id: u128::MAX, group_number: u32::MAX };
    let stream = CatalogStream { id, incarnation: u128::MAX, floor: u64::MAX, is_damaged: true, segments: Vec::new() };
    let max_length_size = 5;
    assert!(postcard::to_vec(&segment).unwrap().len() <= MAX_SEGMENT_SIZE);
    assert!(postcard::to_vec(&stream).unwrap().len() + max_length_size <= MAX_STREAM_SIZE);
}
