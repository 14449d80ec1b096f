//! The messages of descriptors, commit objects and records.

use super::{ChangeSetMessage, DiskKeyMessage, EmptyMessage, Wire, convert_field, require_field};
use crate::{
    Claim, CommitEntry, CommitHeader, CommitMode, DiskEpoch, DiskKey, FormatError, GroupEnds, GroupMarker,
    HeadGenerations, LaneGroup, LogArchive, LogDescriptor, LogLocations, LogState, LogStoreAddress, RecordId,
    RecoveryOutcome, ServerGroup, ServerMember,
};

define_message!(LogDescriptor => DescriptorMessage {
    #[prost(uint64, tag = "1")] swap_count: u64,
    #[prost(fixed64, tag = "2")] nonce: u64,
    #[prost(oneof = "StateVariant", tags = "3, 4, 5")] state: Option<StateVariant>,
    #[prost(uint64, repeated, tag = "6")] floors: Vec<u64>,
    #[prost(uint64, tag = "7")] lease_milliseconds: u64,
    #[prost(bytes = "vec", optional, tag = "8")] evicted_attachment: Option<IdBytes>,
    #[prost(string, tag = "9")] host_name: String,
    #[prost(string, tag = "10")] api_url: String,
    #[prost(string, optional, tag = "63")] zone: Option<String>,
    #[prost(uint64, tag = "11")] awake_disk_count: u64,
    #[prost(bool, tag = "12")] is_draining: bool,
    #[prost(string, tag = "13")] host_version: String,
    #[prost(uint32, tag = "14")] host_format_version: u32,
    #[prost(bool, tag = "15")] is_gc_disabled: bool,
    #[prost(uint64, tag = "70")] reattach_timeout_milliseconds: u64,
    #[prost(uint64, tag = "230")] sealing_swap_count: u64,
    #[prost(message, repeated, tag = "20")] log_stores: Vec<LogStoreMessage>,
    #[prost(message, repeated, tag = "21")] lane_groups: Vec<LaneGroupMessage>,
    #[prost(uint64, optional, tag = "40")] checkpoint_table: Option<u64>,
    #[prost(message, optional, tag = "30")] claim: Option<ClaimMessage>,
    #[prost(uint64, optional, tag = "31")] commit_lease_milliseconds: Option<u64>,
    #[prost(uint64, repeated, tag = "32")] ends: Vec<u64>,
    #[prost(bytes = "vec", repeated, tag = "33")] other_evicted_attachments: Vec<IdBytes>,
    #[prost(uint64, repeated, tag = "34")] head_generations: Vec<u64>,
    #[prost(bool, tag = "870")] is_degraded: bool,
    #[prost(bool, tag = "35")] is_abandoned: bool,
    #[prost(uint64, tag = "41")] features: u64,
    #[prost(message, repeated, tag = "45")] server_groups: Vec<ServerGroupMessage>,
    #[prost(uint32, tag = "46")] next_server_group_number: u32,
    #[prost(bytes = "vec", optional, tag = "47")] bucket_id: Option<IdBytes>,
});

define_message!(ServerGroup => ServerGroupMessage {
    #[prost(uint32, tag = "1")] number: u32,
    #[prost(message, repeated, tag = "2")] members: Vec<ServerMemberMessage>,
    #[prost(uint64, tag = "3")] floor: u64,
    #[prost(uint64, tag = "4")] end: u64,
});

define_message!(ServerMember => ServerMemberMessage {
    #[prost(string, tag = "1")] url: String,
    #[prost(string, tag = "2")] zone: String,
    #[prost(bytes = "vec", tag = "3")] incarnation: Vec<u8>,
});

/// Pairs of the distance from the previous first number, and the generation plus 1, so that `RELEASED` takes one byte.
impl Wire<Vec<u64>> for HeadGenerations {
    fn to_wire(&self) -> Vec<u64> {
        let mut previous_number = 0;
        let encode_range = |(&number, generation): (&u64, &u64)| {
            [number - std::mem::replace(&mut previous_number, number), generation.wrapping_add(1)]
        };
        self.by_first_number.iter().flat_map(encode_range).collect()
    }

    fn from_wire(wire: Vec<u64>) -> Result<Self, FormatError> {
        let (pairs, []) = wire.as_chunks::<2>() else {
            return Err(FormatError::from_cause(format!("the count of values is {}, which is odd", wire.len())));
        };
        let (mut generations, mut number) = (Self::default(), 0_u64);
        for &[distance, value] in pairs {
            let next_number = number.checked_add(distance).filter(|_| distance > 0);
            number = next_number
                .ok_or_else(|| FormatError::from_cause(format!("distance {distance} follows number {number}")))?;
            generations.by_first_number.insert(number, value.wrapping_sub(1));
        }
        Ok(generations)
    }
}

define_message!(DiskEpoch => DiskEpochMessage {
    #[prost(bytes = "vec", tag = "1")] disk_id: Vec<u8>,
    #[prost(uint64, tag = "2")] epoch: u64,
});

define_message!(Claim => ClaimMessage {
    #[prost(string, tag = "1")] host_name: String,
    #[prost(bool, tag = "2")] is_stalled: bool,
    #[prost(string, tag = "3")] status: String,
    #[prost(string, tag = "140")] api_url: String,
    #[prost(bytes = "vec", optional, tag = "141")] own_log_id: Option<IdBytes>,
    #[prost(string, repeated, tag = "626")] awaited_disks: Vec<String>,
});

define_message!(LogStoreAddress => LogStoreMessage {
    #[prost(string, tag = "1")] url: String,
    #[prost(string, tag = "2")] endpoint: String,
});

define_message!(LogLocations => LogLocationsMessage {
    #[prost(bytes = "vec", tag = "1")] bucket_id: IdBytes,
    #[prost(string, repeated, tag = "2")] log_servers: Vec<String>,
    #[prost(message, repeated, tag = "3")] log_stores: Vec<LogStoreMessage>,
});

define_message!(LaneGroup => LaneGroupMessage {
    #[prost(uint32, tag = "1")] number: u32,
    #[prost(uint32, repeated, tag = "2")] members: Vec<u32>,
    #[prost(uint64, repeated, tag = "3")] floors: Vec<u64>,
    #[prost(uint64, repeated, tag = "4")] ends: Vec<u64>,
    #[prost(bool, tag = "5")] is_mirrored: bool,
});

define_message!(GroupEnds => GroupEndsMessage {
    #[prost(uint32, tag = "1")] number: u32,
    #[prost(uint64, repeated, tag = "2")] ends: Vec<u64>,
});

define_message!(GroupMarker => GroupMarkerMessage {
    #[prost(uint32, optional, tag = "1")] store_index: Option<u32>,
});

type IdBytes = Vec<u8>;

define_message!(RecoveryOutcome => OutcomeMessage {
    #[prost(uint64, repeated, tag = "1")] seals: Vec<u64>,
    #[prost(message, repeated, tag = "2")] damaged_disks: Vec<DiskKeyMessage>,
    #[prost(message, repeated, tag = "3")] released_epochs: Vec<DiskEpochMessage>,
    #[prost(message, optional, tag = "180")] archive: Option<ArchiveMessage>,
});

#[derive(Clone, PartialEq, prost::Message)]
struct ArchiveMessage {
    #[prost(message, repeated, tag = "1")]
    disks: Vec<DiskKeyMessage>,
    #[prost(uint64, repeated, tag = "2")]
    slots: Vec<u64>,
}

/// An empty archive is omitted.
impl Wire<Option<ArchiveMessage>> for LogArchive {
    fn to_wire(&self) -> Option<ArchiveMessage> {
        (*self != Self::default()).then(|| ArchiveMessage { disks: self.disks.to_wire(), slots: self.slots.clone() })
    }

    fn from_wire(wire: Option<ArchiveMessage>) -> Result<Self, FormatError> {
        let ArchiveMessage { disks, slots } = wire.unwrap_or_default();
        Ok(Self { disks: convert_field("disks", disks)?, slots })
    }
}

#[derive(Clone, PartialEq, prost::Oneof)]
enum StateVariant {
    #[prost(message, tag = "3")]
    Active(EmptyMessage),
    #[prost(message, tag = "4")]
    Sealing(EmptyMessage),
    #[prost(message, tag = "5")]
    Recovered(OutcomeMessage),
}

impl Wire<Option<StateVariant>> for LogState {
    fn to_wire(&self) -> Option<StateVariant> {
        Some(match self {
            Self::Active => StateVariant::Active(EmptyMessage {}),
            Self::Sealing => StateVariant::Sealing(EmptyMessage {}),
            Self::Recovered(outcome) => StateVariant::Recovered(outcome.to_wire()),
        })
    }

    fn from_wire(wire: Option<StateVariant>) -> Result<Self, FormatError> {
        Ok(match require_field(wire)? {
            StateVariant::Active(_) => Self::Active,
            StateVariant::Sealing(_) => Self::Sealing,
            StateVariant::Recovered(outcome) => Self::Recovered(convert_field("recovered", outcome)?),
        })
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct CommitHeaderMessage {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<CommitEntryMessage>,
    #[prost(bool, tag = "2")]
    is_seal: bool,
    #[prost(uint64, repeated, tag = "3")]
    ends: Vec<u64>,
    #[prost(uint32, optional, tag = "4")]
    store_index: Option<u32>,
    #[prost(message, repeated, tag = "5")]
    group_ends: Vec<GroupEndsMessage>,
    #[prost(bool, tag = "6")]
    is_degraded: bool,
    #[prost(uint64, tag = "7")]
    skipped_slot_count: u64,
}

impl Wire<CommitHeaderMessage> for CommitHeader {
    fn to_wire(&self) -> CommitHeaderMessage {
        match self {
            Self::Records { entries, ends, store_index, group_ends, mode } => CommitHeaderMessage {
                entries: entries.to_wire(),
                is_seal: false,
                ends: ends.clone(),
                store_index: store_index.to_wire(),
                group_ends: group_ends.to_wire(),
                is_degraded: mode.is_degraded,
                skipped_slot_count: mode.skipped_slot_count,
            },
            Self::Seal => CommitHeaderMessage { is_seal: true, ..CommitHeaderMessage::default() },
        }
    }

    fn from_wire(message: CommitHeaderMessage) -> Result<Self, FormatError> {
        match (message.is_seal, message.entries.len()) {
            (false, _) => Ok(Self::Records {
                entries: convert_field("entries", message.entries)?,
                ends: message.ends,
                store_index: convert_field("store_index", message.store_index)?,
                group_ends: convert_field("group_ends", message.group_ends)?,
                mode: CommitMode { is_degraded: message.is_degraded, skipped_slot_count: message.skipped_slot_count },
            }),
            (true, 0) => Ok(Self::Seal),
            (true, entry_count) => Err(FormatError::from_cause(format!("a seal has {entry_count} entries"))),
        }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct BatchIndexMessage {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<CommitEntryMessage>,
}

impl Wire<BatchIndexMessage> for Vec<CommitEntry> {
    fn to_wire(&self) -> BatchIndexMessage {
        BatchIndexMessage { entries: self.to_wire() }
    }

    fn from_wire(message: BatchIndexMessage) -> Result<Self, FormatError> {
        convert_field("entries", message.entries)
    }
}

/// Flat, because every copy of every record has one.
#[derive(Clone, PartialEq, prost::Message)]
pub struct CommitEntryMessage {
    #[prost(string, tag = "1")]
    disk_name: String,
    #[prost(uint32, tag = "2")]
    incarnation: u32,
    #[prost(bytes = "vec", tag = "3")]
    disk_id: Vec<u8>,
    #[prost(uint64, tag = "4")]
    epoch: u64,
    #[prost(uint64, tag = "5")]
    generation: u64,
    #[prost(uint32, tag = "6")]
    length: u32,
    #[prost(bool, tag = "7")]
    is_copy: bool,
    #[prost(uint32, tag = "8")]
    dependency_count: u32,
}

impl Wire<CommitEntryMessage> for CommitEntry {
    fn to_wire(&self) -> CommitEntryMessage {
        CommitEntryMessage {
            disk_name: self.disk_key.name.to_wire(),
            incarnation: self.disk_key.incarnation,
            disk_id: self.id.disk_id.to_wire(),
            epoch: self.id.epoch,
            generation: self.id.generation,
            length: self.length,
            is_copy: self.is_copy,
            dependency_count: self.dependency_count,
        }
    }

    fn from_wire(message: CommitEntryMessage) -> Result<Self, FormatError> {
        let CommitEntryMessage {
            disk_name,
            incarnation,
            disk_id,
            epoch,
            generation,
            length,
            is_copy,
            dependency_count,
        } = message;
        let disk_key = DiskKey { name: convert_field("disk_name", disk_name)?, incarnation };
        let id = RecordId { disk_id: convert_field("disk_id", disk_id)?, epoch, generation };
        Ok(Self { disk_key, id, length, is_copy, dependency_count })
    }
}

/// Names the dictionary of a record.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ReferencesMessage {
    #[prost(uint32, tag = "1")]
    pub dependency_count: u32,
    #[prost(uint32, repeated, tag = "2")]
    pub distances: Vec<u32>,
}

/// The data of the blocks follows the message, so that decoding does not copy it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RecordMessage {
    #[prost(message, optional, tag = "1")]
    pub changes: Option<ChangeSetMessage>,
    #[prost(uint64, repeated, tag = "2")]
    pub block_indices: Vec<u64>,
}
