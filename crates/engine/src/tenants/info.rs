//! The description of a tenant.

use wakedisk_format::{KeyId, TenantName, TenantState};
use wakedisk_store::ETag;

/// The ETags of a tenant's record and of its marker.
pub(crate) type TenantETags = [Option<ETag>; 2];

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TenantInfo {
    pub name: TenantName,
    pub id: KeyId,
    pub state: TenantState,
    pub is_shared: bool,
    /// Unix seconds.
    pub created_at: u64,
    pub disabled_at: Option<u64>,
    /// The Unix second from which a disabled tenant can be destroyed.
    pub destroyable_at: Option<u64>,
    /// Counts from 1, and rises with each rotation. It is 0 for a destroyed tenant.
    pub key_version: u32,
    /// A destroyed tenant has one only if a copy of the key store has brought its keys back.
    pub master_key_id: Option<KeyId>,
    /// The tenant of a backup's source whose state this one follows.
    pub source_id: Option<KeyId>,
}
