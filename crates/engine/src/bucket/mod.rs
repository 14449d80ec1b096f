//! Typed access to heads, pins, descriptors and slots. No other module builds their keys.

mod ancestors;
mod checkpoint_tables;
mod cluster_id;
mod content_version;
mod deleter;
mod descriptors;
mod duplicate_ids;
mod export_id;
mod format_gate;
mod gc_queue;
mod head_scan;
mod header_limits;
mod heads;
mod holder_batcher;
mod incarnations;
mod index;
mod index_writer;
mod key_ranges;
mod listing;
mod locations;
mod log_locations;
mod log_servers;
mod log_stores;
mod omitted_heads;
mod pins;
mod precondition;
mod recent_heads;
mod references;
mod reservations;
mod retention_markers;
mod slots;
mod snapshot_pages;
mod undeletion;
mod used_keys;

pub(crate) use self::cluster_id::read_or_create_cluster_id;
pub use self::content_version::ContentVersion;
pub(crate) use self::content_version::check_content_version;
pub(crate) use self::deleter::{DeleteError, Deleter, KeyGroup};
pub(crate) use self::descriptors::{DescriptorStore, DescriptorWrite, StoredDescriptor};
pub(crate) use self::duplicate_ids::IdScan;
pub use self::export_id::ExportId;
pub(crate) use self::format_gate::{FormatGate, FormatStage};
pub(crate) use self::gc_queue::{
    GcQueue, MAX_ENTRIES_PER_BATCH, Requests, StoredBatch, add_duration, parse_gc_entry, read_object,
};
pub(crate) use self::head_scan::{ListedHead, MIN_HEADS_PER_LIST};
pub(crate) use self::header_limits::{HeaderLimits, HeaderPermit, get_max_slot_read_count};
pub(crate) use self::heads::{HeadStore, HeadWrite, MAX_PROMPT_REFUSAL_DURATION, SnapshotLoad, StoredHead};
pub(crate) use self::index::{AttributeEntries, AuditedKey, HeadIndex, NamePage};
pub(crate) use self::index_writer::{DueBatch, HolderEntryGuard, IndexWriter, RetiredEntry};
pub(crate) use self::key_ranges::{IndexPage, KeyRange, compare_keys, compare_names, get_last_key, scan_pages};
pub(crate) use self::listing::has_confirmed_packs;
pub(crate) use self::locations::{
    ReadUnit, RecordLocation, SlotId, SourceId, StoredRecord, compute_read_size, locate_copies,
};
pub(crate) use self::log_servers::{LogServers, create_stream_id};
pub use self::log_stores::LogStoreConnector;
pub(crate) use self::log_stores::{LogStore, LogStores};
pub(crate) use self::pins::{PinCursor, PinStore};
pub(crate) use self::precondition::{Precondition, SwapHistory};
pub(crate) use self::references::check_later_packs;
pub(crate) use self::slots::{IndexedCommit, SlotStore, estimate_decoding_size};
pub(crate) use self::snapshot_pages::SnapshotQuery;
pub(crate) use self::undeletion::{ClaimOutcome, ResolvedDisk};
pub(crate) use self::used_keys::describe_lost_head;
