//! Records, which may be compressed against blocks of the records before them.

mod parts;
mod window;

use std::collections::VecDeque;

use az::StrictAs;
use bytes::Bytes;
use prost::Message;

pub use self::window::RecordWindow;
use crate::schema::{RecordMessage, ReferencesMessage, Wire};
use crate::section::{
    Envelope, decode_section_with_dictionary, get_dictionary_name, get_raw_size, verify_section_version,
};
use crate::{BLOCK_SIZE, ChangeSet, Codec, FormatError, Invariants, RecordId, SecretKey, SectionCipher, format1};

/// A record references only this many blocks before its own.
const MAX_REFERENCE_DISTANCE: usize = 256;
/// Starts every dictionary, because zstd parses one that starts with its magic number, as a guest's block may.
const DICTIONARY_PREFIX: u8 = 0;

/// The difference between one generation and its parent.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Record {
    pub changes: ChangeSet,
    /// Block indices with their data. They take precedence over `changes`.
    pub blocks: Vec<(u64, Bytes)>,
}

/// The blocks of earlier records that one record is compressed against.
#[derive(Default)]
pub struct Dictionary {
    /// How many generations before the record the oldest block was written.
    dependency_count: u32,
    /// Each with its distance, which is 1 for the last block before the record.
    blocks: Vec<(u32, Bytes)>,
}

impl Dictionary {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }
}

impl Record {
    const VERSION: u8 = 2;

    /// Returns the number of blocks and extents.
    pub fn get_entry_count(&self) -> usize {
        self.blocks.len() + self.changes.zeroed.len() + self.changes.fragments.len()
    }

    /// Returns the part of the payload that precedes the blocks.
    fn encode_message(&self) -> Vec<u8> {
        self.assert_invariants();
        let message = RecordMessage {
            changes: (self.changes != ChangeSet::default()).then(|| self.changes.to_wire()),
            block_indices: self.blocks.iter().map(|(index, _)| *index).collect(),
        };
        message.encode_length_delimited_to_vec()
    }

    /// The encoding does not depend on the slot, so every copy of a record shares one buffer.
    pub fn encode(&self, id: RecordId, codec: Codec) -> Vec<u8> {
        self.encode_with_dictionary(id, codec, &Dictionary::default(), None)
    }

    /// Only [`Codec::Zstd`] uses `dictionary`.
    pub fn encode_with_dictionary(
        &self,
        id: RecordId,
        codec: Codec,
        dictionary: &Dictionary,
        cipher: Option<&SectionCipher>,
    ) -> Vec<u8> {
        // zstd is fastest if the payload directly follows the dictionary in memory.
        let dictionary_size = 1 + dictionary.blocks.len() * BLOCK_SIZE;
        let message = self.encode_message();
        let mut buffer = Vec::with_capacity(dictionary_size + message.len() + self.blocks.len() * BLOCK_SIZE);
        buffer.push(DICTIONARY_PREFIX);
        dictionary.blocks.iter().for_each(|(_, data)| buffer.extend_from_slice(data));
        buffer.extend(message);
        self.blocks.iter().for_each(|(_, data)| buffer.extend_from_slice(data));
        let ((content, raw), mut output) = (buffer.split_at(dictionary_size), Vec::new());
        let envelope = Envelope { context: &id.encode_context(), version: Self::VERSION, cipher };
        if dictionary.blocks.is_empty() || codec != Codec::Zstd {
            envelope.append_section(&mut output, codec, raw);
        } else {
            let distances = dictionary.blocks.iter().map(|(distance, _)| *distance).collect();
            let name = ReferencesMessage { dependency_count: dictionary.dependency_count, distances }.encode_to_vec();
            envelope.append_section_with_dictionary(&mut output, &name, content, raw);
        }
        output
    }

    /// Returns the size to which `bytes` decompress if they are intact.
    pub fn get_decompressed_size(bytes: &[u8]) -> u64 {
        get_raw_size(bytes) as u64
    }

    /// Returns how many of the preceding records are needed to decode `bytes`, if they are intact.
    pub fn get_dependency_count(bytes: &[u8]) -> u32 {
        let references = get_dictionary_name(bytes).and_then(|name| ReferencesMessage::decode(name).ok());
        references.map_or(0, |references| references.dependency_count)
    }

    /// Checks the checksum and the version, which needs neither another record nor a key.
    pub fn verify(id: RecordId, bytes: &[u8]) -> Result<(), FormatError> {
        verify_section_version(&id.encode_context(), Self::VERSION, bytes).map(drop)
    }

    /// Decodes a plaintext record that depends on no other.
    pub fn decode(id: RecordId, bytes: &[u8]) -> Result<Self, FormatError> {
        RecordDecoder::default().decode_record(id, bytes)
    }
}

/// Decodes one disk's records in order.
#[derive(Default)]
pub struct RecordDecoder {
    last_id: Option<RecordId>,
    /// The blocks of the consecutive records up to `last_id`, with their generations, newest first.
    blocks: VecDeque<(u64, Bytes)>,
}

impl RecordDecoder {
    /// Fails unless the records that `bytes` depend on were the last ones decoded. A failure changes nothing.
    pub fn decode_record(&mut self, id: RecordId, bytes: &[u8]) -> Result<Record, FormatError> {
        self.decode_record_with_key(id, bytes, None)
    }

    /// Like [`Self::decode_record`]. The record must be encrypted if `key` is given.
    pub fn decode_record_with_key(
        &mut self,
        id: RecordId,
        bytes: &[u8],
        key: Option<&SecretKey>,
    ) -> Result<Record, FormatError> {
        let load_dictionary = |name: &[u8]| self.load_dictionary(id, name);
        let section =
            decode_section_with_dictionary(&id.encode_context(), Record::VERSION, bytes, key, load_dictionary)?;
        let raw = Bytes::from(section.payload);
        let (changes, block_indices, data) = if section.version == format1::VERSION {
            format1::parse_record(&raw)?
        } else {
            let mut data = &raw[..];
            let message = RecordMessage::decode_length_delimited(&mut data).map_err(FormatError::from_cause)?;
            (ChangeSet::from_wire(message.changes.unwrap_or_default())?, message.block_indices, data)
        };
        if data.len() != block_indices.len() * BLOCK_SIZE {
            return Err(FormatError::from_cause(format!("{} bytes for {} blocks", data.len(), block_indices.len())));
        }
        let blocks = block_indices.into_iter().zip(data.chunks(BLOCK_SIZE).map(|block| raw.slice_ref(block))).collect();
        let record = Record { changes, blocks }.into_checked()?;
        if !self.has_parent(id) {
            self.blocks.clear();
        }
        self.last_id = Some(id);
        record.blocks.iter().for_each(|(_, data)| self.blocks.push_front((id.generation, data.clone())));
        self.blocks.truncate(MAX_REFERENCE_DISTANCE);
        Ok(record)
    }

    fn has_parent(&self, id: RecordId) -> bool {
        self.last_id.is_some_and(|last_id| last_id.is_parent_of(id))
    }

    fn load_dictionary(&self, id: RecordId, name: &[u8]) -> Result<Vec<u8>, FormatError> {
        let ReferencesMessage { dependency_count, distances } =
            ReferencesMessage::decode(name).map_err(FormatError::from_cause)?;
        if !distances.is_sorted_by(|older, newer| older > newer) {
            return Err(FormatError::from_cause("the distances of the referenced blocks are not descending"));
        }
        let mut content = vec![DICTIONARY_PREFIX];
        for distance in distances {
            let block = distance.checked_sub(1).and_then(|index| self.blocks.get(index.strict_as::<usize>()));
            let is_dependency =
                |generation| self.has_parent(id) && id.generation - generation <= dependency_count.into();
            let Some((_, data)) = block.filter(|(generation, _)| is_dependency(*generation)) else {
                return Err(FormatError::from_cause(format!(
                    "the block at distance {distance} is not in the {dependency_count} preceding records"
                )));
            };
            content.extend_from_slice(data);
        }
        Ok(content)
    }
}
