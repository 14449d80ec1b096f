//! Objects that have a key of their own. The version of the section is the version of the object.

use bytes::Bytes;
use prost::Message;

use crate::schema::{self, Wire, parse_message};
use crate::section::{append_section, decode_section};
use crate::{
    BucketFormat, CheckpointTable, ClusterIdentity, Codec, CommitHeader, FINALIZED_VERSION, FORMAT_6_VERSION, Features,
    FormatError, GcAudit, GcBatch, GcClock, GroupMarker, Head, Invariants, KeyStoreBinding, LogDescriptor,
    MasterKeyRecord, Pin, SnapshotDirectory, SnapshotPage, TenantRecord, format1,
};

const MIRRORED_COMMIT_VERSION: u8 = 4;

/// An object whose key is all its information.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Marker;

/// An entry in `live/` or `deleted/`. A [`Marker`] is one without `disk_id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct HeadEntry {
    /// That of the head for which the entry was written.
    pub disk_id: Option<crate::DiskId>,
}

/// Whether a host refuses wakes of further disks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CordonState {
    pub is_set: bool,
    /// Makes each body and therefore each ETag unique.
    pub nonce: u64,
}

pub trait StoredObject: Invariants + Wire<Self::Message> {
    /// The version that this release writes, unless [`Self::get_version`] returns another.
    const VERSION: u8;
    /// The highest version that this release reads.
    const MAX_VERSION: u8 = Self::VERSION;
    type Message: Message + Default;

    fn parse_format_1(payload: &[u8]) -> Result<Self, FormatError>;

    /// Returns the version with which this value is written.
    fn get_version(&self) -> u8 {
        Self::VERSION
    }
}

macro_rules! define_object {
    ($name:ty, version = $version:literal, $message:ty, $parse_format_1:path $(, max_version = $max_version:expr $(, $get_version:path)?)?) => {
        impl StoredObject for $name {
            const VERSION: u8 = $version;
            type Message = $message;

            fn parse_format_1(payload: &[u8]) -> Result<Self, FormatError> {
                $parse_format_1(payload)
            }

            $(const MAX_VERSION: u8 = $max_version;
            $(fn get_version(&self) -> u8 {
                $get_version(self)
            })?)?
        }
    };
}

define_object!(
    Head,
    version = 3,
    schema::HeadMessage,
    format1::parse_head,
    max_version = FINALIZED_VERSION,
    get_head_version
);
define_object!(Pin, version = 3, schema::PinMessage, format1::parse_pin, max_version = FINALIZED_VERSION);
define_object!(
    LogDescriptor,
    version = 3,
    schema::DescriptorMessage,
    format1::parse_descriptor,
    max_version = FORMAT_6_VERSION,
    get_descriptor_version
);
define_object!(
    CommitHeader,
    version = 3,
    schema::CommitHeaderMessage,
    format1::parse_commit_header,
    max_version = MIRRORED_COMMIT_VERSION,
    get_commit_version
);
define_object!(ClusterIdentity, version = 5, schema::ClusterIdentityMessage, refuse_format_1);
define_object!(
    BucketFormat,
    version = 5,
    schema::BucketFormatMessage,
    refuse_format_1,
    max_version = FORMAT_6_VERSION,
    get_bucket_format_version
);
define_object!(MasterKeyRecord, version = 5, schema::MasterKeyMessage, refuse_format_1);
define_object!(KeyStoreBinding, version = 5, schema::KeyStoreBindingMessage, refuse_format_1);
define_object!(crate::KeyStoreOwner, version = 5, schema::KeyStoreOwnerMessage, refuse_format_1);
define_object!(crate::TenantMarker, version = 5, schema::TenantMarkerMessage, refuse_format_1);
define_object!(TenantRecord, version = 5, schema::TenantMessage, refuse_format_1);
define_object!(GcClock, version = 3, schema::GcClockMessage, refuse_format_1);
define_object!(GcBatch, version = 3, schema::GcBatchMessage, refuse_format_1);
define_object!(GcAudit, version = 3, schema::GcAuditMessage, refuse_format_1);
define_object!(crate::QuotaLedger, version = 5, schema::QuotaLedgerMessage, refuse_format_1);
define_object!(crate::PurgeNotice, version = 3, schema::PurgeNoticeMessage, refuse_format_1);
define_object!(Marker, version = 2, schema::EmptyMessage, format1::parse_marker);
define_object!(crate::HolderBatch, version = 3, schema::HolderBatchMessage, refuse_format_1);
define_object!(crate::LogLocations, version = 3, schema::LogLocationsMessage, refuse_format_1);
define_object!(HeadEntry, version = 2, schema::HeadEntryMessage, refuse_format_1);
define_object!(CordonState, version = 3, schema::CordonStateMessage, refuse_format_1);
define_object!(GroupMarker, version = 3, schema::GroupMarkerMessage, refuse_format_1);
define_object!(CheckpointTable, version = 3, schema::CheckpointTableMessage, refuse_format_1);
define_object!(SnapshotPage, version = 3, schema::SnapshotPageMessage, refuse_format_1);
define_object!(SnapshotDirectory, version = 3, schema::SnapshotDirectoryMessage, refuse_format_1);

fn get_head_version(head: &Head) -> u8 {
    if head.tenant.is_some() { FINALIZED_VERSION } else { Head::VERSION }
}

/// A host that cannot read a descriptor can neither take its log over nor send its host a request.
fn get_descriptor_version(descriptor: &LogDescriptor) -> u8 {
    if descriptor.features.contains(Features::WRITES_FORMAT_6) {
        FORMAT_6_VERSION
    } else if descriptor.features.intersects(Features::WRITES_FORMAT_5 | Features::READS_FORMAT_6) {
        FINALIZED_VERSION
    } else {
        LogDescriptor::VERSION
    }
}

fn get_bucket_format_version(format: &BucketFormat) -> u8 {
    if format.is_format_6 { FORMAT_6_VERSION } else { BucketFormat::VERSION }
}

/// Release 0.3.0 must not recover a mirrored group: it would check each lane in only one store, and take one copy of a
/// slot for proof of the others.
fn get_commit_version(header: &CommitHeader) -> u8 {
    let is_mirrored = matches!(header, CommitHeader::Records { store_index: Some(_), .. });
    if is_mirrored { MIRRORED_COMMIT_VERSION } else { CommitHeader::VERSION }
}

fn refuse_format_1<T>(_payload: &[u8]) -> Result<T, FormatError> {
    Err(FormatError::from_cause("format 1 has no such object"))
}

/// # Panics
///
/// If `value` violates its [`Invariants`].
pub fn encode_object<T: StoredObject>(key: &str, value: &T) -> Bytes {
    encode_version(key, value, value.get_version())
}

/// Like [`encode_object`], but release 0.4.0 refuses the result whatever `value` is.
pub fn encode_finalized_object<T: StoredObject>(key: &str, value: &T) -> Bytes {
    const { assert!(T::MAX_VERSION == FINALIZED_VERSION) };
    encode_version(key, value, FINALIZED_VERSION)
}

/// Returns whether the object in `bytes`, which has been decoded, has [`FINALIZED_VERSION`].
pub fn is_finalized_object(bytes: &[u8]) -> bool {
    bytes.first() == Some(&FINALIZED_VERSION)
}

fn encode_version<T: StoredObject>(key: &str, value: &T, version: u8) -> Bytes {
    value.assert_invariants();
    let mut output = Vec::new();
    append_section(&mut output, key.as_bytes(), version, Codec::Lz4, &value.to_wire().encode_to_vec());
    output.into()
}

pub fn decode_object<T: StoredObject>(key: &str, bytes: &[u8]) -> Result<T, FormatError> {
    Ok(decode_leading_object(key, bytes)?.0)
}

/// Returns the object at the start of `bytes`, and its encoded length.
pub(crate) fn decode_leading_object<T: StoredObject>(key: &str, bytes: &[u8]) -> Result<(T, usize), FormatError> {
    let section = decode_section(key.as_bytes(), T::MAX_VERSION, bytes)?;
    let value = match section.version {
        format1::VERSION => T::parse_format_1(&section.payload)?,
        _ => parse_message::<T::Message, T>(&section.payload)?,
    };
    Ok((value.into_checked()?, section.encoded_length))
}
