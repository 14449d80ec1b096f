//! The rules of forks and pins.

/// A protocol rule that [`super::ForkModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A fork creates its head as a reservation before it creates its pin.
    ReserveBeforePin,
    /// A fork becomes live by a swap of its reservation, which fails once that is cancelled.
    CommitOnlyReservation,
    /// A fork of the current content creates its pin before it adds the snapshot, which is marked from the start.
    PinBeforeMarkedSnapshot,
    /// A fork reads the parent's head again after it created its pin.
    ConfirmAfterPin,
    /// The confirmation looks up the snapshot's id, not its reusable name.
    ConfirmSnapshotId,
    /// The confirmation fails if the parent is a tombstone.
    ConfirmParentIsLive,
    /// A fork that moves to the next incarnation starts again with a new disk id, pin and confirmation.
    PinEachAttempt,
    /// A fork does not delete its pin while its commit is undecided.
    KeepPinWhileUndecided,
    /// A restore refuses a snapshot that is marked as deleted.
    RestoreOnlyUnmarked,
    /// The collector reads the head before it lists the pins.
    ReadHeadBeforePins,
    /// A marked snapshot that has a pin is a root.
    RetainPinnedSnapshots,
    /// The pinned snapshots of a tombstone are roots.
    RetainTombstoneSnapshots,
    /// A pin is not released while its owner is live.
    ReleaseOnlyDeletedOwner,
    /// A pin is not released while its owner's snapshots have pins.
    ReleaseOnlyUnpinnedOwner,
    /// The collector reads the owner's tombstone before it lists the owner's pins.
    ReadOwnerBeforePins,
    /// The collector cancels a reservation before it releases that owner's pin.
    CancelBeforeRelease,
    /// The collector cancels the reservation of a fork that has crashed.
    CancelAbandonedReservations,
    /// The collector keeps a pin whose owner's key has no head, or that of another disk.
    KeepPinOfLostHead,
    /// A fork uses the manifest that its confirmation read.
    ForkConfirmedManifest,
    /// The manifest that a snapshot had before its compaction is a root while the snapshot has a pin.
    RetainPreviousManifests,
    /// A snapshot that has a previous manifest is not compacted again.
    CompactOnlyWithoutPreviousManifest,
    /// Only a tombstone transfers its packs to a successor.
    TransferOnlyFromTombstone,
    /// A tombstone transfers its packs only to the owner of its only pin.
    TransferOnlyToSoleFork,
    /// The collector does not delete packs on the evidence of a head that has a successor.
    SkipTransferredTombstone,
    /// A disk inherits its parent's packs only if the parent's successor has the disk's id.
    CompareSuccessorId,
    /// A tombstone whose successor is live becomes final only if it has no packs.
    FinalizeOnlyWithoutPacks,
    /// A tombstone whose successor is live becomes final only after its parent.
    FinalizeOnlyAfterParent,
    /// Any other tombstone gives up its successor only once the last successor has no snapshot and is deleted.
    FinalizeAfterLastSuccessor,
}
