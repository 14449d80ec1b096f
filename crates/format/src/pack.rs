//! Packs: immutable sequences of sections, each a frame of blocks or a page of metadata.

use az::StrictAs;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::section::{Envelope, decode_section_with_key, verify_section};
use crate::{Codec, CompressedPayload, FormatError, PackId, SecretKey, SectionCipher, StoredPage, encode_page};

/// The version of the sections of a pack. A frame is the same in both versions, and a page has a version of its own.
const ENTRY_VERSION: u8 = 2;

/// The byte range of one entry of a pack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// Encrypts frames. Pages are plaintext, so that GC and fsck need no key.
    cipher: Option<SectionCipher>,
    bytes: Vec<u8>,
}

impl PackBuilder {
    pub fn new(id: PackId, codec: Codec, capacity: usize) -> Self {
        Self { id, codec, cipher: None, bytes: Vec::with_capacity(capacity) }
    }

    pub fn with_cipher(self, cipher: Option<SectionCipher>) -> Self {
        Self { cipher, ..self }
    }

    pub fn id(&self) -> PackId {
        self.id
    }

    pub fn get_size(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn append_entry<T>(&mut self, append: impl FnOnce(Envelope, &mut Vec<u8>) -> T) -> (Location, T) {
        let offset = u32::try_from(self.bytes.len()).expect("a pack is smaller than 4 GiB");
        let context = &encode_context(self.id, offset);
        let result =
            append(Envelope { context, version: ENTRY_VERSION, cipher: self.cipher.as_ref() }, &mut self.bytes);
        (Location { pack: self.id, offset, length: (self.bytes.len() - offset as usize).strict_as::<u32>() }, result)
    }

    pub fn append_frame(&mut self, raw: &[u8]) -> Location {
        let codec = self.codec;
        self.append_entry(|envelope, output| envelope.append_section(output, codec, raw)).0
    }

    pub fn append_compressed_frame(&mut self, payload: &CompressedPayload) -> Location {
        self.append_entry(|envelope, output| envelope.append_compressed_section(output, payload)).0
    }

    /// Verifies the frame at `source`, which starts at `bytes[0]` and is encrypted with `key`, and appends it without
    /// compressing it again.
    pub fn copy_frame(
        &mut self,
        source: Location,
        bytes: &[u8],
        key: Option<&SecretKey>,
    ) -> Result<Location, FormatError> {
        let old_context = encode_context(source.pack, source.offset);
        let (location, result) =
            self.append_entry(|envelope, output| envelope.copy_section(output, &old_context, key, bytes));
        result.map(|()| location)
    }

    pub fn append_page(&mut self, page: &impl StoredPage) -> Location {
        self.append_page_payload(&encode_page(page))
    }

    /// `payload` is a result of [`encode_page`].
    pub fn append_page_payload(&mut self, payload: &[u8]) -> Location {
        let codec = self.codec;
        self.append_entry(|envelope, output| {
            Envelope { cipher: None, ..envelope }.append_section(output, codec, payload)
        })
        .0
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

/// Verifies and decompresses the plaintext entry at `location`, which starts at `bytes[0]`.
pub fn decode_pack_entry(location: Location, bytes: &[u8]) -> Result<Bytes, FormatError> {
    decode_frame(location, bytes, None)
}

/// Like [`decode_pack_entry`]. The frame must be encrypted if `key` is given.
pub fn decode_frame(location: Location, bytes: &[u8], key: Option<&SecretKey>) -> Result<Bytes, FormatError> {
    let context = encode_context(location.pack, location.offset);
    Ok(decode_section_with_key(&context, ENTRY_VERSION, bytes, key)?.payload.into())
}
