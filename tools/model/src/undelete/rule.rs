//! The rules of soft deletion.

/// A protocol rule that [`super::UndeleteModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An undelete reserves its destination before the soft-deleted head names it. Without this rule, it makes a claim.
    ReserveBeforeLink,
    /// A reservation becomes live only once its source is a redirect to it.
    LinkBeforeCommit,
    /// Only the version of the source that a reservation has copied is linked to it.
    LinkOnlyCopiedVersion,
    /// That version is replaced before the reservation is cancelled.
    FenceSourceBeforeCancel,
    /// A reservation that its source leads to is committed, and never cancelled.
    CommitLinkedReservation,
    /// The tombstone of a cancelled reservation has a new disk id.
    CancelWithNewId,
    /// A reservation whose source is lost is neither committed nor cancelled.
    KeepReservationOfLostSource,
    /// A claim whose destination holds a reservation has failed, although that has the disk's id.
    IgnoreUnlinkedReservation,
    /// A claim swaps its destination into the soft-deleted head before a head is created there.
    ClaimSourceFirst,
    /// An undelete reads the soft-deleted head before it chooses its destination.
    ReadSourceBeforeDestination,
    /// A head becomes `Moved` only if the head at its destination has its disk id.
    CompareDestinationId,
    /// A destination is removed only once a head exists there. GC and purge create a tombstone if there is none.
    FenceAbsentDestination,
    /// A head that has a destination is not purged.
    PurgeOnlyWithoutDestination,
    /// The packs and the pin of a soft-deleted disk are kept.
    RetainSoftDeletedDisk,
    /// A `Moved` head is no tombstone: its packs and its pin belong to the head at its destination.
    RetainMovedDisk,
    /// Only a live head confirms a pin.
    ConfirmOnlyLiveHead,
    /// Retention is measured on a collector's monotonic clock.
    IgnoreWallClock,
    /// A collector deducts from the retention only the time for which it saw the version that it swaps.
    MeasureRetentionPerVersion,
}
