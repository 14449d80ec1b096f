//! The rules of a log on zonal buckets.

/// A protocol rule that [`super::QuorumModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// Two copies of a record in one zonal bucket count as one.
    CountDistinctBuckets,
    /// An acknowledgement needs every ancestor of the record to be durable, not only stored once.
    RequireDurableAncestors,
    /// A zonal PUT counts only if the heartbeat lease is valid after it. Without a lease, it counts only after a read.
    ValidateZonalWrite,
    /// That read is of the `Active` descriptor, not of the bucket's marker, which can outlive its seals.
    ReadDescriptorWithoutLease,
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
    /// A marker names its bucket, so one bucket never counts as another.
    CheckStoreIdentity,
    /// Recovery seals and reads every zonal bucket that answers, not only a quorum.
    ReadEveryAnsweringStore,
    /// Recovery reads a group's slots from whichever bucket has them.
    ReadMisroutedSlots,
    /// Recovery skips the heartbeat lease only if every zonal bucket has the seals of all lanes.
    SealLanesInEveryStore,
    /// A bucket counts only if it has every slot below the ends that the descriptor has for its lanes.
    CheckPublishedEnds,
    /// A bucket counts only if it has every slot below the ends that any commit object has for its lanes.
    CheckWitnessedEnds,
    /// With the markers, recovery checks that its seals still exist.
    CheckSealsAfterLease,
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
    /// The host sweeps the lanes of a group only once it has dropped it, not while it is not known to be published.
    SweepOnlyDroppedGroups,
}
