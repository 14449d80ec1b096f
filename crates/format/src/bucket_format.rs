//! What a bucket may contain, and what each host can do with it.

use crate::ClusterId;

/// The version of the objects that only a finalized bucket has. Release 0.4.0 refuses them.
pub const FINALIZED_VERSION: u8 = 5;

/// Exists from the moment at which a finalization begins. A later release keeps this one from starting by raising
/// the version of the object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BucketFormat {
    /// Every migration has finished.
    pub is_finalized: bool,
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
    }
}
