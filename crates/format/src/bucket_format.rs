//! What a bucket may contain, and what each host can do with it.

use crate::ClusterId;

/// The version of the objects that only a finalized bucket has. Release 0.4.0 refuses them.
pub const FINALIZED_VERSION: u8 = 5;
/// The version of the objects that release 0.5.0 must refuse.
pub const FORMAT_6_VERSION: u8 = 6;

/// Exists from the moment at which a finalization begins. A later release keeps this one from starting by raising
/// the version of the object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BucketFormat {
    /// Every migration to this object's format has finished.
    pub is_finalized: bool,
    /// The object has [`FORMAT_6_VERSION`], and the migrations to format 5 have finished.
    pub is_format_6: bool,
}

/// Created on first use, and never changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClusterIdentity {
    pub id: ClusterId,
}

bitflags::bitflags! {
    /// What the host of a log does. Hosts choose their behaviour towards each other by these flags.
    #[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
    pub struct Features: u64 {
        const READS_FORMAT_5 = 1;
        /// The host has seen the [`BucketFormat`], and writes every head and descriptor with [`FINALIZED_VERSION`].
        const WRITES_FORMAT_5 = 1 << 1;
        /// The host records in a tenant's marker what it changes in the key store.
        const WRITES_TENANT_MARKERS = 1 << 2;
        const READS_FORMAT_6 = 1 << 3;
        /// The host has seen a [`BucketFormat`] of format 6, and its descriptor has [`FORMAT_6_VERSION`].
        const WRITES_FORMAT_6 = 1 << 4;
    }
}
