//! The rules of a log on zonal buckets.

/// A protocol rule that [`super::QuorumModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Two copies of a record in one zonal bucket count as one.
    CountDistinctBuckets,
    /// An acknowledgement needs every ancestor of the record to be durable, not only stored once.
    RequireDurableAncestors,
    /// A zonal PUT counts only if the heartbeat lease is valid after it. Without a lease, it counts only if the
    /// bucket's marker is read after it.
    ValidateZonalWrite,
    /// Only a swap of the `Active` descriptor renews the heartbeat lease, never a commit.
    RenewLeaseOnlyByHeartbeat,
    /// Recovery seals every lane of the main bucket.
    SealMainBucket,
    /// Recovery seals every lane of at least two zonal buckets.
    SealZonalQuorum,
    /// A lane with a missing slot below its seal has not been read.
    RefuseMissingZonalSlot,
    /// A zonal bucket counts for recovery only if it still has its marker.
    CheckMarkers,
    /// Recovery waits out the heartbeat lease unless it has sealed and read all zonal buckets.
    WaitForHeartbeatLease,
    /// Recovery checks the markers after that wait.
    CheckMarkersAfterLease,
    /// A marker is written before the log is used, and never again.
    WriteMarkerOnce,
    /// Floors rise only while the log is `Active`.
    RaiseZonalFloorsOnlyWhileActive,
    /// Seals are never deleted.
    KeepZonalSeals,
    /// The host sends records to a lane group only after a swap of the `Active` descriptor has added it.
    UseOnlyPublishedGroups,
    /// A swap of the `Active` descriptor drops a lane group only once heads include every record that was sent to it.
    DropOnlyCheckpointedGroups,
}
