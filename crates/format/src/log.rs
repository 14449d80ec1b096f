//! The commit log: descriptors, commit objects and records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::section::{append_section, decode_section, deserialize_value, get_raw_size, serialize_value};
use crate::{AttachmentId, BLOCK_SIZE, ChangeSet, Codec, DiskId, DiskKey, FormatError};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogState {
    Active,
    Sealing,
    /// Every disk with records has been released, except for the damaged ones.
    Recovered(RecoveryOutcome),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOutcome {
    /// The slot of each lane's seal.
    pub seals: Vec<u64>,
    /// Disks whose head or records are unreadable. They stay held, and while there are any, no slot is deleted.
    pub damaged_disks: Vec<DiskKey>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// Names a record. Its parent is the previous generation of the same disk and epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId {
    pub disk_id: DiskId,
    pub epoch: u64,
    pub generation: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitEntry {
    pub disk_key: DiskKey,
    pub id: RecordId,
    /// The encoded size of the record.
    pub length: u32,
    /// Whether an earlier commit object was given this record too. Originals come first.
    pub is_copy: bool,
}

/// The first section of a slot. The records follow it in the order of the entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitHeader {
    Records(Vec<CommitEntry>),
    Seal,
}

impl CommitHeader {
    /// Decodes the header from a prefix of the object, and returns it with the offset of the first record.
    pub fn decode(key: &str, prefix: &[u8]) -> Result<(Self, usize), FormatError> {
        let (raw, length) = decode_section(key.as_bytes(), prefix)?;
        Ok((deserialize_value(&raw)?, length))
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
    /// The encoding does not depend on the slot, so every copy of a record shares one buffer.
    pub fn encode(&self, id: RecordId, codec: Codec) -> Vec<u8> {
        let block_indices: Vec<u64> = self.blocks.iter().map(|(index, _)| *index).collect();
        let mut raw = serialize_value(&(&self.changes, block_indices));
        raw.reserve_exact(self.blocks.len() * BLOCK_SIZE);
        for (_, data) in &self.blocks {
            raw.extend_from_slice(data);
        }
        let mut output = Vec::new();
        append_section(&mut output, &serialize_value(&id), codec, &raw);
        output
    }

    /// Returns the size to which [`Self::decode`] decompresses `bytes` if they are intact.
    pub fn get_decompressed_size(bytes: &[u8]) -> u64 {
        get_raw_size(bytes) as u64
    }

    pub fn decode(id: RecordId, bytes: &[u8]) -> Result<Self, FormatError> {
        let raw = Bytes::from(decode_section(&serialize_value(&id), bytes)?.0);
        let ((changes, block_indices), data): ((ChangeSet, Vec<u64>), _) =
            postcard::take_from_bytes(&raw).map_err(FormatError::from_cause)?;
        if data.len() != block_indices.len() * BLOCK_SIZE {
            return Err(FormatError::from_cause(format!("{} bytes for {} blocks", data.len(), block_indices.len())));
        }
        let blocks = block_indices.into_iter().zip(data.chunks(BLOCK_SIZE).map(|block| raw.slice_ref(block))).collect();
        Ok(Self { changes, blocks })
    }
}
