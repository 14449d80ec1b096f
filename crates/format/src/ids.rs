//! Names and identifiers.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

const MAX_NAME_LENGTH: usize = 128;
pub const REPLICA_PREFIX: &str = "backup-replica-";

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct NameError(String);

/// A name that is safe in keys, paths, URLs and metric labels.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DiskName(Arc<str>);

impl DiskName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns the name of a disk whose snapshots are restore points. Clients cannot create such a name.
    pub fn from_replica_id(id: u128) -> Self {
        Self(format!("{REPLICA_PREFIX}{id:032x}").into())
    }
}

/// Returns whether `name` has the form of [`DiskName::from_replica_id`].
pub fn is_replica_name(name: &str) -> bool {
    name.strip_prefix(REPLICA_PREFIX)
        .is_some_and(|id| id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

impl FromStr for DiskName {
    type Err = NameError;

    fn from_str(name: &str) -> Result<Self, NameError> {
        let is_allowed = |character: &char| character.is_ascii_alphanumeric() || "._-".contains(*character);
        let problem = if name.is_empty() {
            "it is empty".to_owned()
        } else if name.len() > MAX_NAME_LENGTH {
            return Err(NameError(format!("invalid name: {} bytes exceed the limit of {MAX_NAME_LENGTH}", name.len())));
        } else if let Some(character) = name.chars().find(|character| !is_allowed(character)) {
            format!("it contains {character:?}; use ASCII letters, digits, '.', '_' and '-'")
        } else if !name.as_bytes()[0].is_ascii_alphanumeric() {
            "it must start with a letter or digit".to_owned()
        } else {
            return Ok(Self(name.into()));
        };
        Err(NameError(format!("invalid name {name:?}: {problem}")))
    }
}

impl TryFrom<String> for DiskName {
    type Error = NameError;

    fn try_from(name: String) -> Result<Self, NameError> {
        name.parse()
    }
}

impl From<DiskName> for String {
    fn from(name: DiskName) -> String {
        name.as_str().to_owned()
    }
}

impl fmt::Display for DiskName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// Snapshot names follow the rules of disk names.
pub type SnapshotName = DiskName;
/// Tenant names follow the rules of disk names, and are never used again.
pub type TenantName = DiskName;

/// Addresses a head. A name gets its next incarnation when it is created again after a delete.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskKey {
    pub name: DiskName,
    pub incarnation: u32,
}

macro_rules! define_random_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name([u8; 16]);

        impl From<u128> for $name {
            fn from(value: u128) -> Self {
                Self(value.to_be_bytes())
            }
        }

        impl From<$name> for u128 {
            fn from(id: $name) -> u128 {
                u128::from_be_bytes(id.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:032x}", u128::from(*self))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = NameError;

            fn from_str(text: &str) -> Result<Self, NameError> {
                match u128::from_str_radix(text, 16) {
                    Ok(value) if text.len() == 32 => Ok(value.into()),
                    _ => Err(NameError(format!("invalid id {text:?}: expected 32 hexadecimal digits"))),
                }
            }
        }
    };
}

define_random_id! {
    /// Identifies one disk for all time.
    DiskId
}
define_random_id! {
    /// Identifies one commit log.
    LogId
}
define_random_id! {
    /// Identifies one unbroken view of a disk by a guest. It changes whenever completed writes may have been lost.
    AttachmentId
}
define_random_id! {
    /// Identifies one snapshot for all time, whereas its name can be used again.
    SnapshotId
}

define_random_id! {
    /// Identifies a cluster. A copy of its bucket has the same id.
    ClusterId
}
define_random_id! {
    /// A hash of the address at which a host reaches the main bucket, which tells that bucket from its copies.
    BucketId
}
define_random_id! {
    /// Identifies one opening of a stream on one log server.
    StreamIncarnation
}

/// Names a pin.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PinId {
    pub disk_id: DiskId,
    pub snapshot_id: SnapshotId,
    /// The fork's disk id, or a random id for an export.
    pub owner_id: DiskId,
}

/// Orders the packs of one disk.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackPosition {
    pub epoch: u64,
    pub sequence: u64,
}

impl PackPosition {
    /// Holders count up from at most half of this. Recoverers draw random sequences at or above this, so that they collide with
    /// nobody and stay above every watermark of the epoch.
    pub const FIRST_RECOVERY_SEQUENCE: u64 = 1 << 63;
    /// The watermark of a deleted disk.
    pub const MAX: Self = Self { epoch: u64::MAX, sequence: u64::MAX };

    /// Returns a holder's first pack, given the random `head_nonce` of the swap that began `epoch`. A bucket that was
    /// restored from a backup repeats epochs, but must not repeat the ids under which hosts have cached packs.
    pub fn choose_first(epoch: u64, head_nonce: u64) -> Self {
        let sequence = head_nonce % (Self::FIRST_RECOVERY_SEQUENCE / 2);
        Self { epoch, sequence: sequence.next_multiple_of(crate::manifest::PACK_GROUP_SIZE.into()) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub disk_id: DiskId,
    pub position: PackPosition,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_names_that_are_unsafe_in_keys() {
        for name in ["", ".", "..", "-a", "a/b", "a b", "a@b", "é", "a\n", &"a".repeat(129)] {
            assert!(name.parse::<DiskName>().is_err(), "name={name:?}");
        }
        assert_eq!("Agent-7_v1.2".parse::<DiskName>().unwrap().as_str(), "Agent-7_v1.2");
    }

    #[test]
    fn parses_displayed_id() {
        let id = LogId::from(0xabc);
        assert_eq!(id.to_string().parse(), Ok(id));
        assert!("abc".parse::<LogId>().is_err());
    }
}
