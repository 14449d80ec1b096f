//! The message of a checkpoint table.

use super::head::ManifestMessage;
use super::{DiskKeyMessage, Wire, convert_field, require_field};
use crate::{CheckpointTable, FormatError, InterimCheckpoint};

define_message!(CheckpointTable => CheckpointTableMessage {
    #[prost(message, repeated, tag = "1")] entries: Vec<InterimCheckpointMessage>,
});

define_message!(InterimCheckpoint => InterimCheckpointMessage {
    #[prost(message, optional, tag = "1")] disk_key: Option<DiskKeyMessage>,
    #[prost(bytes = "vec", tag = "2")] disk_id: Vec<u8>,
    #[prost(uint64, tag = "3")] epoch: u64,
    #[prost(uint64, tag = "4")] generation: u64,
    #[prost(message, optional, tag = "5")] manifest: Option<ManifestMessage>,
});
