//! Entries of the index of each host's disks that share one object.

use crate::DiskName;

/// Stands for one [`HolderEntry`](crate::keys::HolderEntry) for each of `disk_names`, until those are written.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HolderBatch {
    pub disk_names: Vec<DiskName>,
}
