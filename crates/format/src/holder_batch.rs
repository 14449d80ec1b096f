//! Entries of the index of each host's disks that share one object.

use crate::DiskName;

/// Stands for one [`HolderEntry`](crate::keys::HolderEntry) for each of `disk_names`, until those are written.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HolderBatch {
    pub disk_names: Vec<DiskName>,
}

/// The marker of a log. It also decodes as a [`Marker`](crate::Marker), which releases before 0.6.0 write instead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LogMarker {
    /// Makes the object larger than any `Marker`, so a listing shows it.
    pub reads_holder_batches: bool,
}
