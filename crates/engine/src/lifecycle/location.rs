//! Where the data of a disk is probably cached, for the placement of its forks.

use wakedisk_format::DiskName;
use wakedisk_store::Class;

use super::Catalog;
use crate::error::Result;

/// A disk's id, and the API URL of the host on which it is awake.
pub type DiskLocation = (u128, Option<String>);

impl Catalog {
    pub async fn locate_disk(&self, name: &DiskName) -> Result<DiskLocation> {
        let head = self.heads.read_live_head(Class::Control.into(), name).await?.head;
        Ok((head.id.into(), head.holder.map(|holder| holder.api_url)))
    }

    /// Returns `None` unless `name` is a fork.
    pub async fn locate_parent(&self, name: &DiskName) -> Result<Option<DiskLocation>> {
        let requester = Class::Control.into();
        let Some(parent) = self.heads.read_live_head(requester, name).await?.head.parent else { return Ok(None) };
        let holder = self.heads.read_head(requester, &parent.key).await?.and_then(|stored| stored.head.holder);
        Ok(Some((parent.disk_id.into(), holder.map(|holder| holder.api_url))))
    }
}
