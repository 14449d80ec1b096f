//! The commit log: descriptors, commit objects and records.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};

use crate::object::decode_leading_object;
use crate::schema::{RecordMessage, Wire};
use crate::section::{append_section, decode_section, get_raw_size};
use crate::{
    AttachmentId, BLOCK_SIZE, ChangeSet, Codec, DiskId, DiskKey, FormatError, Invariants, LaneGroup, LogStoreAddress,
    format1,
};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum LogState {
    #[default]
    Active,
    Sealing,
    /// Every disk with records has been released, except for the damaged ones.
    Recovered(RecoveryOutcome),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RecoveryOutcome {
    /// The slot of the seal of each lane in the main bucket.
    pub seals: Vec<u64>,
    /// Disks whose head or records are unreadable. They stay held, and while there are any, no slot is deleted.
    pub damaged_disks: Vec<DiskKey>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogDescriptor {
    /// With `nonce`, makes each body and therefore each ETag unique.
    pub swap_count: u64,
    pub nonce: u64,
    pub state: LogState,
    /// The first slot of each lane that recovery must read.
    pub floors: Vec<u64>,
    /// How long a heartbeat lets the host acknowledge empty flushes; zero if it never does.
    pub lease_milliseconds: u64,
    /// The attachment that a forced wake sealed this log to end. Its holder must not re-attach it.
    pub evicted_attachment: Option<AttachmentId>,
    pub host_name: String,
    pub api_url: String,
    pub awake_disk_count: u64,
    pub is_draining: bool,
    /// The release that the log's host runs, such as `0.2.0`.
    pub host_version: String,
    /// The [`FORMAT_VERSION`](crate::FORMAT_VERSION) of that release. It cannot recover a log with a higher one.
    pub host_format_version: u8,
    /// The zonal buckets of this log: none or [`LOG_STORE_COUNT`](crate::LOG_STORE_COUNT).
    pub log_stores: Vec<LogStoreAddress>,
    /// The lanes in `log_stores` that recovery must read, in order of number.
    pub lane_groups: Vec<LaneGroup>,
}

/// Names a record. Its parent is the previous generation of the same disk and epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId {
    pub disk_id: DiskId,
    pub epoch: u64,
    pub generation: u64,
}

impl RecordId {
    /// Returns the checksum context of the record's section.
    fn encode_context(self) -> Vec<u8> {
        let mut context = Vec::with_capacity(36);
        context.extend(u128::from(self.disk_id).to_be_bytes());
        prost::encoding::encode_varint(self.epoch, &mut context);
        prost::encoding::encode_varint(self.generation, &mut context);
        context
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CommitEntry {
    pub disk_key: DiskKey,
    pub id: RecordId,
    /// The encoded size of the record.
    pub length: u32,
    /// Whether an earlier commit object was given this record too. Originals come first.
    pub is_copy: bool,
}

/// The first section of a slot. The records follow it in the order of the entries.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CommitHeader {
    Records(Vec<CommitEntry>),
    Seal,
}

impl CommitHeader {
    /// Decodes the header from a prefix of the object, and returns it with the offset of the first record.
    pub fn decode(key: &str, prefix: &[u8]) -> Result<(Self, usize), FormatError> {
        decode_leading_object(key, prefix)
    }
}

/// The difference between one generation and its parent.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Record {
    pub changes: ChangeSet,
    /// Block indices with their data. They take precedence over `changes`.
    pub blocks: Vec<(u64, Bytes)>,
}

impl Record {
    const VERSION: u8 = 2;

    /// The encoding does not depend on the slot, so every copy of a record shares one buffer.
    pub fn encode(&self, id: RecordId, codec: Codec) -> Vec<u8> {
        self.assert_invariants();
        let message = RecordMessage {
            changes: (self.changes != ChangeSet::default()).then(|| self.changes.to_wire()),
            block_indices: self.blocks.iter().map(|(index, _)| *index).collect(),
        };
        let mut raw = message.encode_length_delimited_to_vec();
        raw.reserve_exact(self.blocks.len() * BLOCK_SIZE);
        for (_, data) in &self.blocks {
            raw.extend_from_slice(data);
        }
        let mut output = Vec::new();
        append_section(&mut output, &id.encode_context(), Self::VERSION, codec, &raw);
        output
    }

    /// Returns the size to which [`Self::decode`] decompresses `bytes` if they are intact.
    pub fn get_decompressed_size(bytes: &[u8]) -> u64 {
        get_raw_size(bytes) as u64
    }

    pub fn decode(id: RecordId, bytes: &[u8]) -> Result<Self, FormatError> {
        let section = decode_section(&id.encode_context(), Self::VERSION, bytes)?;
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
        Self { changes, blocks }.into_checked()
    }
}
