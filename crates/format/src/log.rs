//! The commit log: descriptors, commit objects and records.

use std::ops::Range;

use az::StrictAs;
use serde::{Deserialize, Serialize};

use crate::object::decode_leading_object;
use crate::{
    AttachmentId, BucketId, DiskEpoch, DiskId, DiskKey, Features, FormatError, GroupEnds, Head, HeadGenerations,
    LaneGroup, LogId, LogStoreAddress, Record, ServerGroup,
};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum LogState {
    #[default]
    Active,
    Sealing,
    /// Every disk with records has been released, except for the damaged ones.
    Recovered(RecoveryOutcome),
}

/// The lane of the main bucket that has the slots of a [`LogArchive`].
pub const ARCHIVE_LANE: usize = 0xffff_ffff;

/// Copies, in the main bucket, of the records that a takeover could not replay.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogArchive {
    /// Those of [`RecoveryOutcome::damaged_disks`] of which `slots` have every record.
    pub disks: Vec<DiskKey>,
    /// In [`ARCHIVE_LANE`]. Its other slots are leftovers of other attempts.
    pub slots: Vec<u64>,
}

impl LogArchive {
    pub fn append(&mut self, other: Self) {
        self.disks.extend(other.disks);
        self.slots.extend(other.slots);
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RecoveryOutcome {
    /// The slot of the seal that ends each lane in the main bucket. Further seals may follow it.
    pub seals: Vec<u64>,
    /// Disks whose head or records are unreadable. They stay held, and while there are any, no slot is deleted.
    pub damaged_disks: Vec<DiskKey>,
    /// The epochs with records in the log, whose heads no longer name it. Empty before release 0.4.0.
    pub released_epochs: Vec<DiskEpoch>,
    /// Empty unless the log has lane groups or server groups.
    pub archive: LogArchive,
}

impl RecoveryOutcome {
    /// Iterates over the damaged disks whose repair reads the log's own lanes, log stores and log servers.
    pub fn iter_unarchived_disks(&self) -> impl Iterator<Item = &DiskKey> {
        self.damaged_disks.iter().filter(|key| !self.archive.disks.contains(key))
    }
}

/// What the recoverer that last swapped a `Sealing` descriptor reports. No result depends on it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Claim {
    pub host_name: String,
    /// With `own_log_id`, a log of the recoverer, lets the hosts that wait ask it for the disks that it has released.
    pub api_url: String,
    pub own_log_id: Option<LogId>,
    /// It makes no progress, so other hosts do not wait for it.
    pub is_stalled: bool,
    /// What it is doing, or why it is stalled. Only displayed.
    pub status: String,
    /// Some disks whose forced wakes have given up on the log's host, and wait for this recoverer.
    pub awaited_disks: Vec<crate::DiskName>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogDescriptor {
    /// With `nonce`, makes each body and therefore each ETag unique.
    pub swap_count: u64,
    pub nonce: u64,
    pub state: LogState,
    /// The first slot of each lane that recovery must read.
    pub floors: Vec<u64>,
    /// The slot below which each lane has got commits. Empty before release 0.4.0.
    pub ends: Vec<u64>,
    /// See [`CommitMode::is_degraded`]. Requires [`Features::WRITES_FORMAT_6`].
    pub is_degraded: bool,
    /// The number of the [`CheckpointTable`](crate::CheckpointTable) that replaces some records below the floors.
    pub checkpoint_table: Option<u64>,
    /// Covers every swap of a head on which `floors` and `checkpoint_table` rely. Releases before 0.4.0 drop it.
    pub head_generations: HeadGenerations,
    /// How long a heartbeat lets the host rely on its ownership; zero if it never does.
    pub lease_milliseconds: u64,
    /// Except for writes to log stores, it also needs a commit or heartbeat that was sent this recently.
    pub commit_lease_milliseconds: Option<u64>,
    /// The attachment that a forced wake sealed this log to end. Its holder must not re-attach it.
    pub evicted_attachment: Option<AttachmentId>,
    /// Those that the recoverer's other forced wakes wait to end. Releases before 0.4.0 ignore and drop them.
    pub other_evicted_attachments: Vec<AttachmentId>,
    pub host_name: String,
    pub api_url: String,
    /// The host's `--zone`, which [`LogId::with_zone`](crate::LogId::with_zone) has put in the log's id.
    pub zone: Option<String>,
    pub awake_disk_count: u64,
    pub is_draining: bool,
    /// The host runs no GC passes, so other hosts assign it no disks. Releases before 0.4.0 ignore and drop it.
    pub is_gc_disabled: bool,
    /// The host's `--gc-reattach-timeout`, which no collector undercuts. Releases before 0.6.0 ignore and drop it.
    pub reattach_timeout_milliseconds: u64,
    /// The `swap_count` of the first version that is not `Active`. Zero until then, or if a release before 0.6.0 has dropped it.
    pub sealing_swap_count: u64,
    /// The release that the log's host runs, such as `0.2.0`.
    pub host_version: String,
    /// The [`FORMAT_VERSION`](crate::FORMAT_VERSION) of that release. It cannot recover a log with a higher one.
    pub host_format_version: u8,
    /// Empty before release 0.5.0. A recoverer of 0.4.0 drops them.
    pub features: Features,
    /// The zonal buckets of this log: none or [`LOG_STORE_COUNT`](crate::LOG_STORE_COUNT).
    pub log_stores: Vec<LogStoreAddress>,
    /// The lanes in `log_stores` that recovery must read, in order of number.
    pub lane_groups: Vec<LaneGroup>,
    /// The groups of log servers that recovery must read, in order of number.
    pub server_groups: Vec<ServerGroup>,
    /// Exceeds the number of every server group that any version has listed.
    pub next_server_group_number: u32,
    /// The [`BucketId`] of the log's host, which is part of the names of its streams. Absent before release 0.5.0.
    pub bucket_id: Option<BucketId>,
    pub claim: Option<Claim>,
    /// The log became `Recovered` without a replay, so it has released no disk. Releases before 0.4.0 ignore it.
    pub is_abandoned: bool,
}

impl LogDescriptor {
    /// Iterates over the main bucket's lanes, with the slots from each floor on that are known to have got commits.
    pub fn iter_main_lanes(&self) -> impl Iterator<Item = (usize, Range<u64>)> {
        let get_end = |lane: usize| self.ends.get(lane).copied().unwrap_or(0);
        self.floors.iter().enumerate().map(move |(lane, &floor)| (lane, floor..get_end(lane).max(floor)))
    }

    pub fn is_evicted(&self, attachment_id: AttachmentId) -> bool {
        self.evicted_attachment == Some(attachment_id) || self.other_evicted_attachments.contains(&attachment_id)
    }

    /// Returns the generation that `head`, which names this log, is known to have reached.
    pub fn get_min_generation(&self, head: &Head) -> u64 {
        let epoch = DiskEpoch { disk_id: head.id, epoch: head.epoch };
        match &self.state {
            LogState::Recovered(outcome) if outcome.released_epochs.contains(&epoch) => HeadGenerations::RELEASED,
            _ => HeadGenerations::resolve_holder_number(head)
                .map_or(0, |number| self.head_generations.get_generation(number)),
        }
    }

    /// Returns whether `head`, which names this log, was replaced before this version of the descriptor was written. Rule
    /// `RereadOutdatedHead`: that is damage only if the head was read after the descriptor.
    pub fn is_head_outdated(&self, head: &Head) -> bool {
        head.generation < self.get_min_generation(head)
    }

    /// Returns whether the log is `Recovered`, but has not released the disk at `key`, whose head names it. Rule
    /// `HoldUnlistedDisks`: that head may have been missing when the log was abandoned.
    pub fn is_damaged(&self, key: &DiskKey) -> bool {
        self.is_abandoned || self.is_listed_as_damaged(key)
    }

    pub fn get_archive(&self) -> Option<&LogArchive> {
        let LogState::Recovered(outcome) = &self.state else { return None };
        Some(&outcome.archive).filter(|archive| !archive.disks.is_empty())
    }

    pub fn is_listed_as_damaged(&self, key: &DiskKey) -> bool {
        matches!(&self.state, LogState::Recovered(outcome) if outcome.damaged_disks.contains(key))
    }
}

/// Names a record. Its parent is the previous generation of the same disk and epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RecordId {
    pub disk_id: DiskId,
    pub epoch: u64,
    pub generation: u64,
}

impl RecordId {
    pub(crate) fn is_parent_of(self, child: Self) -> bool {
        child.generation.checked_sub(1).is_some_and(|generation| self == Self { generation, ..child })
    }

    /// Returns the checksum context of the record's section.
    pub(crate) fn encode_context(self) -> Vec<u8> {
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
    /// [`Record::get_dependency_count`], by which a takeover divides the log.
    pub dependency_count: u32,
}

impl CommitEntry {
    /// Describes the encoded `record`.
    pub fn new(disk_key: DiskKey, id: RecordId, record: &[u8], is_copy: bool) -> Self {
        let (length, dependency_count) = (record.len().strict_as(), Record::get_dependency_count(record));
        Self { disk_key, id, length, is_copy, dependency_count }
    }
}

/// A lane of the main bucket skips at most this many slots in a row.
pub const MAX_SKIPPED_SLOT_COUNT: u64 = 8;

/// The part of a commit in the main bucket that only a log with [`Features::WRITES_FORMAT_6`] sets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct CommitMode {
    /// Once this object is stored, the log's host may skip slots, and such commits extend its lease without a heartbeat.
    pub is_degraded: bool,
    /// The slots directly before this one that the host has skipped. Each is absent, a seal, or an unacknowledged commit.
    pub skipped_slot_count: u64,
}

impl CommitMode {
    /// Returns the slots that the commit in `slot` has skipped.
    pub fn get_skipped_slots(self, slot: u64) -> Range<u64> {
        slot.saturating_sub(self.skipped_slot_count.min(MAX_SKIPPED_SLOT_COUNT))..slot
    }
}

/// The first section of a slot. The records follow it in the order of the entries.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CommitHeader {
    Records {
        entries: Vec<CommitEntry>,
        /// The [`LogDescriptor::ends`] when it was sent. In a log store, the [`LaneGroup::ends`] of its group precede them.
        ends: Vec<u64>,
        /// In a mirrored group, the log store to which it was sent. It makes the copies of a slot differ.
        store_index: Option<u8>,
        /// Of the log's lane groups when it was sent, except its own. Releases before 0.4.0 ignore them.
        group_ends: Vec<GroupEnds>,
        mode: CommitMode,
    },
    Seal,
}

impl CommitHeader {
    /// Decodes the header from a prefix of the object, and returns it with the offset of the first record.
    pub fn decode(key: &str, prefix: &[u8]) -> Result<(Self, usize), FormatError> {
        decode_leading_object(key, prefix)
    }

    /// Returns the bytes that follow the records in the main bucket: a copy of `encoded_header`, and its length.
    pub fn encode_trailer(encoded_header: &[u8]) -> Vec<u8> {
        [encoded_header, &encoded_header.len().strict_as::<u32>().to_le_bytes()].concat()
    }

    /// Like [`Self::decode`], but decodes the copy at the end of the whole `object`. Fails if there is none.
    pub fn decode_trailer(key: &str, object: &[u8]) -> Result<(Self, usize), FormatError> {
        let describe_absence = || FormatError::from_cause("the object has no trailer");
        let (sections, length) = object.split_last_chunk().ok_or_else(describe_absence)?;
        let header_size = u32::from_le_bytes(*length) as usize;
        let records_end = sections.len().checked_sub(header_size).ok_or_else(describe_absence)?;
        let (header, decoded_size) = Self::decode(key, &sections[records_end..])?;
        let Self::Records { entries, .. } = &header else { return Err(describe_absence()) };
        let record_bytes: u64 = entries.iter().map(|entry| u64::from(entry.length)).sum();
        if decoded_size != header_size || header_size as u64 + record_bytes != records_end as u64 {
            return Err(FormatError::from_cause(format!(
                "the trailer at offset {records_end} describes {decoded_size} bytes of header and {record_bytes} of records"
            )));
        }
        Ok((header, header_size))
    }
}
