//! The objects that wakedisk stores, and their encodings. `docs/internals/formats.md` is the specification.
//!
//! The public types are what the engine works with. `schema` maps each to its protobuf message, `invariants` checks it
//! on writing and on reading, and `format1` reads what release 0.1.0 stored.

mod backup;
mod bucket_format;
mod checkpoint_table;
mod cipher;
mod format1;
mod gc_queue;
mod head;
mod head_generations;
mod history;
mod holder_batch;
mod ids;
mod invariants;
pub mod keys;
mod log;
mod log_servers;
mod log_stores;
mod manifest;
mod object;
mod pack;
mod page;
mod peer_message;
mod quota;
mod record;
mod run;
mod schema;
mod section;
mod snapshot_pages;
mod tenant;
mod zone;

pub use backup::{
    BACKUP_CLOCK_KEY, BACKUP_SCHEDULE_KEY, BACKUP_SETTINGS_KEY, BackupKey, decode_backup_object, encode_backup_object,
};
pub use bucket_format::{BucketFormat, ClusterIdentity, FINALIZED_VERSION, FORMAT_6_VERSION, Features};
pub use checkpoint_table::{CheckpointTable, InterimCheckpoint};
pub use cipher::{KEY_SIZE, KeyBytes, KeyId, SecretKey, SectionCipher};
pub use format1::FORMAT_1_FINAL_TOMBSTONE_SIZE;
pub use gc_queue::{
    GC_AUDIT_KEY, GC_CLOCK_KEY, GC_QUEUE_PREFIX, GcAudit, GcBatch, GcBatchKey, GcClock, GcEntry, GcScan, GcTimer,
    IdScanKey, PurgeNotice,
};
pub use head::{
    BaseTenant, ContentId, DiskState, DiskTenant, Head, Holder, InheritedContent, Labels, LastHolder, Parent, Pin,
    ReleaseReason, Reservation, Snapshot, Successor,
};
pub use head_generations::{DiskEpoch, HeadGenerations};
pub use history::{AccessHistory, HistoryEntry};
pub use holder_batch::HolderBatch;
pub use ids::{
    AttachmentId, BucketId, ClusterId, DiskId, DiskKey, DiskName, LogId, NameError, PackId, PackPosition, PinId,
    REPLICA_PREFIX, SnapshotId, SnapshotName, StreamIncarnation, TenantName, is_replica_name,
};
pub use invariants::Invariants;
pub use log::{
    ARCHIVE_LANE, Claim, CommitEntry, CommitHeader, CommitMode, LogArchive, LogDescriptor, LogState,
    MAX_SKIPPED_SLOT_COUNT, RecordId, RecoveryOutcome,
};
pub use log_servers::{
    BatchId, SERVER_GROUP_SIZES, SERVER_WRITE_QUORUM, ServerGroup, ServerMember, decode_batch_index, encode_batch_index,
};
pub use log_stores::{
    GroupEnds, GroupLane, GroupMarker, LANES_PER_RANGE, LOG_STORE_COUNT, LaneGroup, LogLocations, LogStoreAddress,
    WRITE_QUORUM, get_first_lane,
};
pub use manifest::{BlockMask, ChangeSet, Fragment, FragmentTable, LocationTable, ManifestRef, Masks, PackUsage};
pub use object::{
    CordonState, HeadEntry, Marker, StoredObject, decode_object, encode_finalized_object, encode_object,
    is_finalized_object,
};
pub use pack::{Location, PackBuilder, decode_frame, decode_pack_entry};
pub use page::{StoredPage, decode_page, encode_page};
pub use peer_message::{decode_peer_message, encode_peer_message};
pub use quota::{Account, QUOTAS_PREFIX, QuotaAmount, QuotaGrant, QuotaLedger};
pub use record::{Dictionary, Record, RecordDecoder, RecordWindow};
pub use run::{Directory, RunLayout, RunRef, RunUsage, Spread, WINDOW_CHUNK_COUNT};
pub use section::{Codec, CompressedPayload, FormatError, get_section_key_id};
pub use snapshot_pages::{
    PagedSnapshots, SnapshotDirectory, SnapshotObjectId, SnapshotPage, SnapshotPageEntry, hash_snapshot_id,
    hash_snapshot_name,
};
pub use tenant::{
    KEY_STORE_BINDING_KEY, KEY_STORE_OWNER_KEY, KeyStoreBinding, KeyStoreOwner, MASTER_KEY_RECORD_KEY, MasterKeyRecord,
    StoreAddresses, TENANTS_PREFIX, TenantMarker, TenantRecord, TenantState, format_tenant_key, parse_tenant_key,
};
pub use wakedisk_block::BLOCK_SIZE;

/// The version of messages between hosts, and the `host_format_version` of a descriptor.
pub const FORMAT_VERSION: u8 = 3;
/// A chunk is the most that one frame holds.
pub const BLOCKS_PER_CHUNK: u64 = 16;
pub const CHUNK_SIZE: u64 = BLOCKS_PER_CHUNK * BLOCK_SIZE as u64;
/// Keeps the directory of a full disk, which a wake loads whole, at about 65,000 rows.
pub const MAX_DISK_SIZE: u64 = 4 << 40;
