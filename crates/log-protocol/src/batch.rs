//! Bulk bytes, which are checksummed once and sent without a copy.

use std::fmt;
use std::sync::Arc;

use az::StrictAs;
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

/// Returns the CRC-32C of the concatenation of `parts`.
pub fn compute_checksum(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    parts.into_iter().for_each(|part| digest.update(part.as_ref()));
    digest.finalize().strict_as()
}

/// The bytes that follow a message in its frame. Clones share them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Payload {
    checksum: u32,
    #[serde(skip)]
    pub(crate) parts: Arc<[Bytes]>,
}

impl Payload {
    pub fn new(parts: impl IntoIterator<Item = Bytes>) -> Self {
        let parts: Arc<[Bytes]> = parts.into_iter().collect();
        Self { checksum: compute_checksum(parts.iter()), parts }
    }

    pub fn get_checksum(&self) -> u32 {
        self.checksum
    }

    pub fn get_size(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    /// Copies only if there are several parts. A decoded payload has one.
    pub fn to_bytes(&self) -> Bytes {
        match &self.parts[..] {
            [part] => part.clone(),
            parts => parts.concat().into(),
        }
    }
}

impl PartialEq for Payload {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Payload({} bytes)", self.get_size())
    }
}

/// The unit of an append. `Fence` returns its index, and `Read` returns ranges of its data. Clones share the bytes.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub number: u64,
    pub index_size: usize,
    /// The index, followed by the data.
    pub content: Payload,
}

impl Batch {
    /// The data is the concatenation of `data_parts`.
    pub fn new(number: u64, index: Bytes, data_parts: impl IntoIterator<Item = Bytes>) -> Self {
        Self { number, index_size: index.len(), content: Payload::new([index].into_iter().chain(data_parts)) }
    }

    /// Returns the size of the index and the data together.
    pub fn get_size(&self) -> usize {
        self.content.get_size()
    }
}
