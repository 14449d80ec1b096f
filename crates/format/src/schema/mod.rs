//! The protobuf message of each stored type.
//!
//! To add a field, add it to the public type, and under an unused tag to its `define_message!`. Stored objects that
//! lack it, including those of format 1, read as its default. A reader drops the fields that it does not know, so once
//! a version is released, a field that must not be ignored or lost needs the next version of its object.

use prost::Message;

use crate::{
    AttachmentId, BucketFormat, BucketId, ClusterId, ClusterIdentity, CordonState, DiskId, DiskKey, DiskName, Features,
    FormatError, HeadEntry, HolderBatch, Location, LogId, Marker, PackId, PackPosition, SnapshotId, StreamIncarnation,
};

/// Defines `$message` with the fields of `$name`, and converts each through [`Wire`].
macro_rules! define_message {
    ($name:ident => $message:ident { $($(#[$attribute:meta])+ $field:ident: $type:ident $(<$element:ident>)?,)* }) => {
        #[derive(Clone, PartialEq, prost::Message)]
        pub struct $message {
            $($(#[$attribute])+ $field: $type $(<$element>)?,)*
        }

        impl Wire<$message> for $name {
            fn to_wire(&self) -> $message {
                $message { $($field: self.$field.to_wire(),)* }
            }

            fn from_wire(message: $message) -> Result<Self, FormatError> {
                Ok(Self { $($field: convert_field(stringify!($field), message.$field)?,)* })
            }
        }

        /// A required field.
        impl Wire<Option<$message>> for $name {
            fn to_wire(&self) -> Option<$message> {
                Some(self.to_wire())
            }

            fn from_wire(message: Option<$message>) -> Result<Self, FormatError> {
                Self::from_wire(require_field(message)?)
            }
        }
    };
}

mod checkpoint_table;
mod gc_queue;
mod head;
mod log;
mod pages;
mod quota;
mod tenant;

pub use checkpoint_table::CheckpointTableMessage;
pub use gc_queue::{GcAuditMessage, GcBatchMessage, GcClockMessage, PurgeNoticeMessage};
pub use head::{HeadMessage, HeadPaddingMessage, PinMessage, SnapshotDirectoryMessage, SnapshotPageMessage};
pub use log::{
    BatchIndexMessage, CommitHeaderMessage, DescriptorMessage, GroupMarkerMessage, LogLocationsMessage, RecordMessage,
    ReferencesMessage,
};
pub use pages::{ChangeSetMessage, HistoryMessage, TableMessage, UsageMessage};
pub use quota::QuotaLedgerMessage;
pub use tenant::{KeyStoreBindingMessage, KeyStoreOwnerMessage, MasterKeyMessage, TenantMarkerMessage, TenantMessage};

/// Converts a type to and from `W`, its protobuf representation.
pub trait Wire<W>: Sized {
    fn to_wire(&self) -> W;
    fn from_wire(wire: W) -> Result<Self, FormatError>;
}

pub(crate) fn parse_message<M: Message + Default, T: Wire<M>>(payload: &[u8]) -> Result<T, FormatError> {
    T::from_wire(M::decode(payload).map_err(FormatError::from_cause)?)
}

fn convert_field<W, T: Wire<W>>(field_name: &str, wire: W) -> Result<T, FormatError> {
    T::from_wire(wire).map_err(|error| match error {
        FormatError::Malformed(cause) => FormatError::Malformed(format!("{field_name}: {cause}")),
        error => error,
    })
}

fn require_field<T>(field: Option<T>) -> Result<T, FormatError> {
    field.ok_or_else(|| FormatError::from_cause("a required field is absent"))
}

impl<W, T: Wire<W>> Wire<Option<W>> for Option<T> {
    fn to_wire(&self) -> Option<W> {
        self.as_ref().map(T::to_wire)
    }

    fn from_wire(wire: Option<W>) -> Result<Self, FormatError> {
        wire.map(T::from_wire).transpose()
    }
}

impl<W, T: Wire<W>> Wire<Vec<W>> for Vec<T> {
    fn to_wire(&self) -> Vec<W> {
        self.iter().map(T::to_wire).collect()
    }

    fn from_wire(wire: Vec<W>) -> Result<Self, FormatError> {
        wire.into_iter().map(T::from_wire).collect()
    }
}

macro_rules! define_scalars {
    ($($name:ty => $wire:ty),*) => {$(
        impl Wire<$wire> for $name {
            fn to_wire(&self) -> $wire {
                self.to_owned().into()
            }

            fn from_wire(wire: $wire) -> Result<Self, FormatError> {
                wire.try_into().map_err(FormatError::from_cause)
            }
        }
    )*};
}

define_scalars!(bool => bool, u8 => u32, u16 => u32, u32 => u32, u64 => u64, String => String, DiskName => String);

macro_rules! define_ids {
    ($($name:ty),*) => {$(
        impl Wire<Vec<u8>> for $name {
            fn to_wire(&self) -> Vec<u8> {
                u128::from(*self).to_be_bytes().to_vec()
            }

            fn from_wire(wire: Vec<u8>) -> Result<Self, FormatError> {
                let describe_length = |_| FormatError::from_cause(format!("id has {} bytes, expected 16", wire.len()));
                Ok(u128::from_be_bytes(wire[..].try_into().map_err(describe_length)?).into())
            }
        }
    )*};
}

define_ids!(AttachmentId, BucketId, ClusterId, DiskId, LogId, SnapshotId, StreamIncarnation);

#[derive(Clone, PartialEq, Message)]
pub struct EmptyMessage {}

impl Wire<EmptyMessage> for Marker {
    fn to_wire(&self) -> EmptyMessage {
        EmptyMessage {}
    }

    fn from_wire(_: EmptyMessage) -> Result<Self, FormatError> {
        Ok(Self)
    }
}

define_message!(HolderBatch => HolderBatchMessage {
    #[prost(string, repeated, tag = "1")] disk_names: Vec<String>,
});

type IdBytes = Vec<u8>;

define_message!(HeadEntry => HeadEntryMessage {
    #[prost(bytes = "vec", optional, tag = "1")] disk_id: Option<IdBytes>,
});

define_message!(CordonState => CordonStateMessage {
    #[prost(bool, tag = "1")] is_set: bool,
    #[prost(fixed64, tag = "2")] nonce: u64,
});

define_message!(BucketFormat => BucketFormatMessage {
    #[prost(bool, tag = "1")] is_finalized: bool,
    #[prost(bool, tag = "2")] is_format_6: bool,
});

define_message!(ClusterIdentity => ClusterIdentityMessage {
    #[prost(bytes = "vec", tag = "1")] id: Vec<u8>,
});

/// Unknown flags are kept.
impl Wire<u64> for Features {
    fn to_wire(&self) -> u64 {
        self.bits()
    }

    fn from_wire(wire: u64) -> Result<Self, FormatError> {
        Ok(Self::from_bits_retain(wire))
    }
}

define_message!(DiskKey => DiskKeyMessage {
    #[prost(string, tag = "1")] name: String,
    #[prost(uint32, tag = "2")] incarnation: u32,
});

define_message!(PackPosition => PackPositionMessage {
    #[prost(uint64, tag = "1")] epoch: u64,
    #[prost(uint64, tag = "2")] sequence: u64,
});

define_message!(PackId => PackIdMessage {
    #[prost(bytes = "vec", tag = "1")] disk_id: Vec<u8>,
    #[prost(message, optional, tag = "2")] position: Option<PackPositionMessage>,
});

define_message!(Location => LocationMessage {
    #[prost(message, optional, tag = "1")] pack: Option<PackIdMessage>,
    #[prost(uint32, tag = "2")] offset: u32,
    #[prost(uint32, tag = "3")] length: u32,
});
