//! The objects that wakedisk stores, and their encodings. `docs/formats.md` is the specification.
//!
//! Structures are encoded with postcard, which has no field tags: any change to a serialized type is a new
//! [`FORMAT_VERSION`].

mod head;
mod history;
mod ids;
pub mod keys;
mod log;
mod manifest;
mod pack;
mod section;

pub use head::{DiskState, FINAL_TOMBSTONE_SIZE, Head, Holder, Parent, Pin, Snapshot};
pub use history::{AccessHistory, HistoryEntry};
pub use ids::{
    AttachmentId, DiskId, DiskKey, DiskName, LogId, NameError, PackId, PackPosition, PinId, SnapshotId, SnapshotName,
};
pub use log::{CommitEntry, CommitHeader, LogDescriptor, LogState, Record, RecordId, RecoveryOutcome};
pub use manifest::{BlockMask, ChangeSet, Fragment, Leaf, LocationTable, ManifestRef, Masks, PackUsage, Root};
pub use pack::{Location, PackBuilder, decode_pack_entry};
pub use section::{Codec, FORMAT_VERSION, FormatError, decode_object, deserialize_value, encode_object};
pub use wakedisk_block::BLOCK_SIZE;

/// A chunk is the most that one frame holds.
pub const BLOCKS_PER_CHUNK: u64 = 16;
pub const CHUNK_SIZE: u64 = BLOCKS_PER_CHUNK * BLOCK_SIZE as u64;
/// One leaf page maps 64 MiB.
pub const CHUNKS_PER_LEAF: u32 = 1024;
/// Keeps the root page, which every checkpoint rewrites, under about 1 MiB.
pub const MAX_DISK_SIZE: u64 = 4 << 40;
