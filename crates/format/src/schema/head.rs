//! The messages of heads and pins.

use super::{DiskKeyMessage, LocationMessage, PackPositionMessage, Wire, convert_field, require_field};
use crate::{
    BaseTenant, ContentId, DiskKey, DiskState, DiskTenant, FormatError, Head, Holder, InheritedContent, Labels,
    LastHolder, ManifestRef, PagedSnapshots, Parent, Pin, ReleaseReason, Reservation, RunLayout, RunRef, Snapshot,
    SnapshotDirectory, SnapshotObjectId, SnapshotPage, SnapshotPageEntry, Successor,
};

define_message!(Head => HeadMessage {
    #[prost(uint64, tag = "1")] swap_count: u64,
    #[prost(fixed64, tag = "2")] nonce: u64,
    #[prost(bytes = "vec", tag = "3")] id: Vec<u8>,
    #[prost(uint32, tag = "4")] state: u32,
    #[prost(uint64, tag = "5")] created_at: u64,
    #[prost(uint64, tag = "6")] size: u64,
    #[prost(uint64, tag = "7")] epoch: u64,
    #[prost(message, optional, tag = "8")] holder: Option<HolderMessage>,
    #[prost(bytes = "vec", tag = "9")] attachment_id: Vec<u8>,
    #[prost(bool, tag = "10")] is_resumable: bool,
    #[prost(fixed64, tag = "11")] wake_nonce: u64,
    #[prost(fixed64, tag = "30")] content_nonce: u64,
    #[prost(uint64, tag = "12")] generation: u64,
    #[prost(message, optional, tag = "13")] manifest: Option<ManifestMessage>,
    #[prost(message, optional, tag = "14")] watermark: Option<PackPositionMessage>,
    #[prost(message, repeated, tag = "15")] snapshots: Vec<SnapshotMessage>,
    #[prost(message, optional, tag = "40")] paged_snapshots: Option<PagedSnapshotsMessage>,
    #[prost(uint64, tag = "41")] deleted_at: u64,
    #[prost(uint64, tag = "42")] retention_millis: u64,
    #[prost(message, optional, tag = "43")] destination: Option<DiskKeyMessage>,
    #[prost(message, optional, tag = "44")] reservation: Option<ReservationMessage>,
    #[prost(bool, tag = "45")] is_key_unchecked: bool,
    #[prost(message, optional, tag = "16")] parent: Option<ParentMessage>,
    #[prost(fixed64, tag = "17")] restore_nonce: u64,
    #[prost(message, optional, tag = "18")] suspended_by: Option<HolderMessage>,
    #[prost(message, optional, tag = "24")] successor: Option<SuccessorMessage>,
    #[prost(message, repeated, tag = "50")] labels: Vec<LabelMessage>,
    #[prost(message, optional, tag = "51")] last_holder: Option<LastHolderMessage>,
    #[prost(string, optional, tag = "52")] parent_snapshot_name: Option<String>,
    #[prost(message, optional, tag = "53")] inherited_content: Option<InheritedContentMessage>,
    #[prost(bool, tag = "54")] was_never_live: bool,
    // Release 0.4.0 writes tag 55.
    #[prost(bool, tag = "56")] is_quiesced: bool,
    #[prost(bool, tag = "65")] has_never_had_snapshot: bool,
    #[prost(uint64, tag = "66")] fork_depth: u64,
    // Tag 155 is that of `HeadPaddingMessage`.
    #[prost(uint64, tag = "156")] label_version: u64,
    #[prost(message, optional, tag = "25")] shortcut: Option<ParentMessage>,
    #[prost(message, optional, tag = "26")] shortcut_successor: Option<SuccessorMessage>,
    #[prost(message, optional, tag = "110")] tenant: Option<DiskTenantMessage>,
});

define_message!(DiskTenant => DiskTenantMessage {
    #[prost(string, tag = "1")] name: String,
    #[prost(fixed64, tag = "2")] id: u64,
    #[prost(message, repeated, tag = "3")] bases: Vec<BaseTenantMessage>,
    #[prost(bool, tag = "4")] has_plaintext_base: bool,
});

define_message!(BaseTenant => BaseTenantMessage {
    #[prost(string, tag = "1")] name: String,
    #[prost(fixed64, tag = "2")] id: u64,
});

/// Follows a [`HeadMessage`], whose readers skip it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeadPaddingMessage {
    #[prost(bytes = "vec", tag = "155")]
    pub padding: Vec<u8>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct ReservationMessage {
    #[prost(message, optional, tag = "1")]
    undelete_source: Option<DiskKeyMessage>,
}

impl Wire<ReservationMessage> for Reservation {
    fn to_wire(&self) -> ReservationMessage {
        match self {
            Self::Fork => ReservationMessage { undelete_source: None },
            Self::Undelete { source } => ReservationMessage { undelete_source: Some(source.to_wire()) },
        }
    }

    fn from_wire(message: ReservationMessage) -> Result<Self, FormatError> {
        let source: Option<DiskKey> = convert_field("undelete_source", message.undelete_source)?;
        Ok(source.map_or(Self::Fork, |source| Self::Undelete { source }))
    }
}

define_message!(Holder => HolderMessage {
    #[prost(bytes = "vec", tag = "1")] log_id: Vec<u8>,
    #[prost(string, tag = "2")] host_name: String,
    #[prost(string, tag = "3")] api_url: String,
    #[prost(uint64, tag = "4")] number: u64,
});

define_message!(ManifestRef => ManifestMessage {
    #[prost(message, repeated, tag = "1")] runs: Vec<RunMessage>,
    #[prost(message, optional, tag = "2")] history: Option<LocationMessage>,
});

define_message!(RunRef => RunMessage {
    #[prost(uint32, tag = "1")] layout: u32,
    #[prost(message, optional, tag = "2")] directory: Option<LocationMessage>,
    #[prost(message, optional, tag = "3")] usage: Option<LocationMessage>,
    #[prost(uint64, tag = "4")] extent_count: u64,
    #[prost(uint64, tag = "5")] block_count: u64,
});

define_message!(Snapshot => SnapshotMessage {
    #[prost(bytes = "vec", tag = "1")] id: Vec<u8>,
    #[prost(string, optional, tag = "2")] name: Option<String>,
    #[prost(uint64, tag = "3")] created_at: u64,
    #[prost(uint64, tag = "4")] size: u64,
    #[prost(uint64, tag = "5")] generation: u64,
    #[prost(message, optional, tag = "6")] manifest: Option<ManifestMessage>,
    #[prost(message, optional, tag = "7")] previous_manifest: Option<ManifestMessage>,
    #[prost(uint64, tag = "8")] sequence: u64,
    #[prost(message, optional, tag = "9")] content_id: Option<ContentIdMessage>,
    #[prost(uint64, optional, tag = "10")] expires_at: Option<u64>,
    #[prost(uint64, tag = "11")] fork_depth: u64,
    #[prost(uint64, optional, tag = "12")] expiry_clock_id: Option<u64>,
    #[prost(uint64, tag = "13")] expiry_clock_time: u64,
});

define_message!(ContentId => ContentIdMessage {
    #[prost(bytes = "vec", tag = "1")] disk_id: Vec<u8>,
    #[prost(uint64, tag = "2")] generation: u64,
    #[prost(uint64, tag = "3")] size: u64,
    #[prost(fixed64, tag = "4")] content_nonce: u64,
});

define_message!(InheritedContent => InheritedContentMessage {
    #[prost(uint64, tag = "1")] generation: u64,
    #[prost(message, optional, tag = "2")] id: Option<ContentIdMessage>,
});

define_message!(LastHolder => LastHolderMessage {
    #[prost(message, optional, tag = "1")] holder: Option<HolderMessage>,
    #[prost(bytes = "vec", tag = "2")] attachment_id: Vec<u8>,
    #[prost(uint32, tag = "3")] reason: u32,
    #[prost(bool, tag = "4")] has_discarded_flushes: bool,
});

impl Wire<u32> for ReleaseReason {
    fn to_wire(&self) -> u32 {
        match self {
            Self::Sleep => 1,
            Self::Suspension => 2,
            Self::Takeover => 3,
        }
    }

    fn from_wire(wire: u32) -> Result<Self, FormatError> {
        let reason =
            [Self::Sleep, Self::Suspension, Self::Takeover].into_iter().find(|reason| reason.to_wire() == wire);
        reason.ok_or_else(|| FormatError::from_cause(format!("unknown reason {wire}")))
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct LabelMessage {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    value: String,
}

impl Wire<Vec<LabelMessage>> for Labels {
    fn to_wire(&self) -> Vec<LabelMessage> {
        self.iter().map(|(key, value)| LabelMessage { key: key.clone(), value: value.clone() }).collect()
    }

    fn from_wire(messages: Vec<LabelMessage>) -> Result<Self, FormatError> {
        Ok(messages.into_iter().map(|LabelMessage { key, value }| (key, value)).collect())
    }
}

define_message!(Successor => SuccessorMessage {
    #[prost(message, optional, tag = "1")] key: Option<DiskKeyMessage>,
    #[prost(bytes = "vec", tag = "2")] disk_id: Vec<u8>,
});

define_message!(Parent => ParentMessage {
    #[prost(message, optional, tag = "1")] key: Option<DiskKeyMessage>,
    #[prost(bytes = "vec", tag = "2")] disk_id: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")] snapshot_id: Vec<u8>,
});

impl Wire<u32> for RunLayout {
    fn to_wire(&self) -> u32 {
        match self {
            Self::Paged => 0,
            Self::Format1Tree => 1,
            Self::Format1Delta => 2,
        }
    }

    fn from_wire(wire: u32) -> Result<Self, FormatError> {
        let layout =
            [Self::Paged, Self::Format1Tree, Self::Format1Delta].into_iter().find(|layout| layout.to_wire() == wire);
        layout.ok_or_else(|| FormatError::from_cause(format!("unknown layout {wire}")))
    }
}

define_message!(SnapshotObjectId => SnapshotObjectIdMessage {
    #[prost(uint64, tag = "1")] swap_count: u64,
    #[prost(fixed64, tag = "2")] nonce: u64,
});

define_message!(PagedSnapshots => PagedSnapshotsMessage {
    #[prost(message, optional, tag = "1")] directory: Option<SnapshotObjectIdMessage>,
    #[prost(message, repeated, tag = "2")] inlined_pages: Vec<SnapshotObjectIdMessage>,
    #[prost(uint64, tag = "3")] snapshot_count: u64,
    #[prost(uint64, tag = "4")] named_count: u64,
});

define_message!(SnapshotPage => SnapshotPageMessage {
    #[prost(message, repeated, tag = "1")] snapshots: Vec<SnapshotMessage>,
});

define_message!(SnapshotDirectory => SnapshotDirectoryMessage {
    #[prost(message, repeated, tag = "1")] pages: Vec<SnapshotPageEntryMessage>,
    #[prost(message, optional, tag = "2")] base: Option<SnapshotObjectIdMessage>,
    #[prost(message, repeated, tag = "3")] dropped_pages: Vec<SnapshotObjectIdMessage>,
});

define_message!(SnapshotPageEntry => SnapshotPageEntryMessage {
    #[prost(message, optional, tag = "1")] id: Option<SnapshotObjectIdMessage>,
    #[prost(fixed32, repeated, tag = "2")] hashes: Vec<u32>,
});

impl Wire<u32> for DiskState {
    fn to_wire(&self) -> u32 {
        match self {
            Self::Live => 1,
            Self::Deleted => 2,
            Self::Creating => 3,
            Self::SoftDeleted => 4,
            Self::Moved => 5,
        }
    }

    fn from_wire(wire: u32) -> Result<Self, FormatError> {
        match wire {
            1 => Ok(Self::Live),
            2 => Ok(Self::Deleted),
            3 => Ok(Self::Creating),
            4 => Ok(Self::SoftDeleted),
            5 => Ok(Self::Moved),
            _ => Err(FormatError::from_cause(format!("unknown value {wire}"))),
        }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct PinMessage {
    #[prost(oneof = "PinOwner", tags = "1, 2, 3")]
    owner: Option<PinOwner>,
    #[prost(bool, tag = "4")]
    is_pending: bool,
    #[prost(bool, tag = "5")]
    is_completed: bool,
}

#[derive(Clone, PartialEq, prost::Oneof)]
enum PinOwner {
    #[prost(message, tag = "1")]
    Fork(DiskKeyMessage),
    #[prost(fixed64, tag = "2")]
    ExportNonce(u64),
    #[prost(message, tag = "3")]
    Format1Fork(DiskKeyMessage),
}

impl Wire<PinMessage> for Pin {
    fn to_wire(&self) -> PinMessage {
        let owner = match self {
            Self::Fork(key) | Self::PendingFork(key) | Self::UnmarkedFork(key) => PinOwner::Fork(key.to_wire()),
            Self::Format1Fork(key) => PinOwner::Format1Fork(key.to_wire()),
            Self::Export { nonce } => PinOwner::ExportNonce(*nonce),
        };
        PinMessage { owner: Some(owner), is_pending: self.is_pending(), is_completed: self.is_completed() }
    }

    fn from_wire(message: PinMessage) -> Result<Self, FormatError> {
        Ok(match require_field(message.owner)? {
            PinOwner::Fork(key) if message.is_pending => Self::PendingFork(convert_field("fork", key)?),
            PinOwner::Fork(key) if message.is_completed => Self::Fork(convert_field("fork", key)?),
            PinOwner::Fork(key) => Self::UnmarkedFork(convert_field("fork", key)?),
            PinOwner::Format1Fork(key) => Self::Format1Fork(convert_field("format_1_fork", key)?),
            PinOwner::ExportNonce(nonce) => Self::Export { nonce },
        })
    }
}
