//! The objects under `gc/`.

use super::{DiskKeyMessage, Wire, convert_field, require_field};
use crate::keys::LabelEntry;
use crate::{FormatError, GcAudit, GcBatch, GcClock, GcEntry, GcScan, GcTimer, PinId, PurgeNotice};

type IdBytes = Vec<u8>;

define_message!(GcClock => GcClockMessage {
    #[prost(fixed64, tag = "1")] id: u64,
    #[prost(uint64, tag = "2")] time: u64,
    #[prost(uint64, tag = "3")] max_step: u64,
});

define_message!(GcTimer => GcTimerMessage {
    #[prost(fixed64, tag = "1")] version_hash: u64,
    #[prost(fixed64, tag = "2")] clock_id: u64,
    #[prost(uint64, tag = "3")] started_at: u64,
});

define_message!(PinId => PinIdMessage {
    #[prost(bytes = "vec", tag = "1")] disk_id: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")] snapshot_id: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")] owner_id: Vec<u8>,
});

define_message!(LabelEntry => LabelEntryMessage {
    #[prost(fixed64, tag = "1")] label_hash: u64,
    #[prost(message, optional, tag = "2")] disk_key: Option<DiskKeyMessage>,
    #[prost(uint64, tag = "3")] label_version: u64,
});

define_message!(GcEntry => GcEntryMessage {
    #[prost(message, optional, tag = "1")] key: Option<DiskKeyMessage>,
    #[prost(message, optional, tag = "2")] pin: Option<PinIdMessage>,
    #[prost(uint64, optional, tag = "3")] epoch: Option<u64>,
    #[prost(message, repeated, tag = "4")] timers: Vec<GcTimerMessage>,
    #[prost(uint32, tag = "5")] failure_count: u32,
    #[prost(uint64, optional, tag = "6")] expires_at: Option<u64>,
    #[prost(bytes = "vec", optional, tag = "7")] recovered_log: Option<IdBytes>,
    #[prost(message, repeated, tag = "155")] label_entries: Vec<LabelEntryMessage>,
    #[prost(string, optional, tag = "205")] tenant: Option<String>,
});

define_message!(GcBatch => GcBatchMessage {
    #[prost(message, repeated, tag = "1")] entries: Vec<GcEntryMessage>,
    #[prost(uint64, tag = "2")] claimed_until: u64,
    #[prost(fixed64, tag = "3")] nonce: u64,
});

define_message!(GcScan => GcScanMessage {
    #[prost(string, tag = "1")] prefix: String,
    #[prost(string, optional, tag = "2")] last_key: Option<String>,
    #[prost(uint64, tag = "3")] started_at: u64,
});

define_message!(GcAudit => GcAuditMessage {
    #[prost(message, repeated, tag = "1")] scans: Vec<GcScanMessage>,
    #[prost(fixed64, tag = "2")] nonce: u64,
});

define_message!(PurgeNotice => PurgeNoticeMessage {
    #[prost(bytes = "vec", repeated, tag = "1")] disk_ids: Vec<IdBytes>,
    #[prost(bytes = "vec", repeated, tag = "205")] collected_ids: Vec<IdBytes>,
});
