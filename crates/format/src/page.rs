//! Pages: the metadata entries of a pack.
//!
//! Caches and compaction handle the payload of an entry without its section, so the payload names its kind and version.

use prost::Message;

use crate::schema::{self, Wire, parse_message};
use crate::section::check_version;
use crate::{AccessHistory, ChangeSet, Directory, FormatError, Invariants, RunUsage, format1};

/// A page of format 1 starts with a minimal LEB128 count, which never starts with these bytes.
const SIGNATURE: [u8; 2] = [0x80, 0x00];

pub trait StoredPage: Invariants + Wire<Self::Message> {
    const KIND: u8;
    /// The version that this release writes, and the highest that it reads.
    const VERSION: u8;
    type Message: Message + Default;

    fn parse_format_1(payload: &[u8]) -> Result<Self, FormatError>;
}

macro_rules! define_page {
    ($name:ty, kind = $kind:literal, version = $version:literal, $message:ty, $parse_format_1:path) => {
        impl StoredPage for $name {
            const KIND: u8 = $kind;
            const VERSION: u8 = $version;
            type Message = $message;

            fn parse_format_1(payload: &[u8]) -> Result<Self, FormatError> {
                $parse_format_1(payload)
            }
        }
    };
}

define_page!(Directory, kind = 1, version = 2, schema::TableMessage, format1::parse_root);
define_page!(ChangeSet, kind = 2, version = 2, schema::ChangeSetMessage, format1::parse_delta);
define_page!(RunUsage, kind = 3, version = 2, schema::UsageMessage, parse_format_1_usage);
define_page!(AccessHistory, kind = 4, version = 2, schema::HistoryMessage, format1::parse_history);

fn parse_format_1_usage(payload: &[u8]) -> Result<RunUsage, FormatError> {
    format1::parse_usage(payload).map(RunUsage::from)
}

/// Returns the uncompressed payload of the page's entry.
///
/// # Panics
///
/// If `page` violates its [`Invariants`].
pub fn encode_page<T: StoredPage>(page: &T) -> Vec<u8> {
    page.assert_invariants();
    [&SIGNATURE[..], &[T::KIND, T::VERSION], &page.to_wire().encode_to_vec()].concat()
}

/// Parses a payload that [`decode_pack_entry`](crate::decode_pack_entry) has verified.
pub fn decode_page<T: StoredPage>(payload: &[u8]) -> Result<T, FormatError> {
    let page = match payload.strip_prefix(&SIGNATURE) {
        None => T::parse_format_1(payload)?,
        Some([kind, version, message @ ..]) => {
            check_version(*version, T::VERSION)?;
            if *kind != T::KIND {
                return Err(FormatError::from_cause(format!("page has kind {kind}, expected {}", T::KIND)));
            }
            parse_message::<T::Message, T>(message)?
        }
        Some(_) => return Err(FormatError::from_cause("page ends before its kind and version")),
    };
    page.into_checked()
}
