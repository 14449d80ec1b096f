//! Keeps a tenant's request from resolving a name to a disk of another tenant, or of none.

use wakedisk_format::{DiskKey, DiskName, DiskState, Head, Reservation, TenantName};

use super::request_scope::{RequestScope, TenantScope};
use crate::error::{EngineError, Result};

/// Fails if the current request must not use the disk `name`, which belongs to `tenant`.
pub fn check_tenant(name: &DiskName, tenant: Option<&TenantName>) -> Result<()> {
    match RequestScope::get_current_tenant().as_deref() {
        Some(TenantScope { tenant: expected, name_prefix })
            if name.as_str().starts_with(name_prefix) && tenant != Some(expected) =>
        {
            Err(EngineError::Forbidden(format!("disk {name} does not belong to tenant {expected}")))
        }
        _ => Ok(()),
    }
}

/// Like [`check_tenant`]. A head that has no content passes.
pub(crate) fn check_head_tenant(key: &DiskKey, head: &Head) -> Result<()> {
    if head.is_final_tombstone() || head.state == DiskState::Moved || head.reservation == Some(Reservation::Fork) {
        return Ok(());
    }
    check_tenant(&key.name, head.get_tenant_name())
}
