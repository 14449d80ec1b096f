//! Packs: immutable sequences of sections, each a frame of blocks or a page of metadata.

use az::StrictAs;
use bytes::Bytes;

use crate::section::{append_section, copy_section, decode_section, verify_section};
use crate::{Codec, FormatError, PackId, StoredPage, encode_page};

/// The version of the sections of a pack. A frame is the same in both versions, and a page has a version of its own.
const ENTRY_VERSION: u8 = 2;

/// The byte range of one entry of a pack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    pub pack: PackId,
    pub offset: u32,
    pub length: u32,
}

impl Location {
    pub fn get_end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

fn encode_context(pack: PackId, offset: u32) -> [u8; 36] {
    let mut context = [0; 36];
    context[..16].copy_from_slice(&u128::from(pack.disk_id).to_be_bytes());
    context[16..24].copy_from_slice(&pack.position.epoch.to_le_bytes());
    context[24..32].copy_from_slice(&pack.position.sequence.to_le_bytes());
    context[32..].copy_from_slice(&offset.to_le_bytes());
    context
}

pub struct PackBuilder {
    id: PackId,
    codec: Codec,
    bytes: Vec<u8>,
}

impl PackBuilder {
    pub fn new(id: PackId, codec: Codec, capacity: usize) -> Self {
        Self { id, codec, bytes: Vec::with_capacity(capacity) }
    }

    pub fn id(&self) -> PackId {
        self.id
    }

    pub fn get_size(&self) -> u64 {
        self.bytes.len() as u64
    }

    pub fn append_frame(&mut self, raw: &[u8]) -> Location {
        let offset = u32::try_from(self.bytes.len()).expect("a pack is smaller than 4 GiB");
        append_section(&mut self.bytes, &encode_context(self.id, offset), ENTRY_VERSION, self.codec, raw);
        Location { pack: self.id, offset, length: (self.bytes.len() - offset as usize).strict_as::<u32>() }
    }

    /// Verifies the entry at `source`, which starts at `bytes[0]`, and appends it without compressing it again.
    pub fn copy_entry(&mut self, source: Location, bytes: &[u8]) -> Result<Location, FormatError> {
        let offset = u32::try_from(self.bytes.len()).expect("a pack is smaller than 4 GiB");
        let old_context = encode_context(source.pack, source.offset);
        copy_section(&mut self.bytes, &encode_context(self.id, offset), &old_context, bytes)?;
        Ok(Location { pack: self.id, offset, length: (self.bytes.len() - offset as usize).strict_as::<u32>() })
    }

    pub fn append_page(&mut self, page: &impl StoredPage) -> Location {
        self.append_frame(&encode_page(page))
    }

    /// Returns the stored bytes at `location`, which this builder has returned.
    pub fn get_entry(&self, location: Location) -> &[u8] {
        assert_eq!(location.pack, self.id, "the entry is in another pack");
        &self.bytes[location.offset as usize..][..location.length as usize]
    }

    pub fn into_bytes(self) -> Bytes {
        self.bytes.into()
    }
}

impl Location {
    /// Whether `bytes` start with this entry and its correct checksum. Decompresses nothing.
    pub fn is_entry_intact(self, bytes: &[u8]) -> bool {
        verify_section(&encode_context(self.pack, self.offset), bytes).is_ok()
    }
}

/// Verifies and decompresses the entry at `location`, which starts at `bytes[0]`.
pub fn decode_pack_entry(location: Location, bytes: &[u8]) -> Result<Bytes, FormatError> {
    Ok(decode_section(&encode_context(location.pack, location.offset), ENTRY_VERSION, bytes)?.payload.into())
}
