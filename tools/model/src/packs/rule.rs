//! The rules of pack collection.

/// A protocol rule that [`super::PackModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A record names only packs whose upload has finished.
    UploadBeforeRecord,
    /// A head swap names only packs whose upload has finished.
    UploadBeforeSwap,
    /// The collector deletes only packs below the watermark.
    DeleteOnlyBelowWatermark,
    /// The collector takes the roots and the watermark from one read of the head.
    ReadRootsWithWatermark,
    /// Deltas, and the packs that they name, are roots.
    RetainDeltas,
    /// Snapshots are roots.
    RetainSnapshots,
    /// An error while reading a usage page stops the pass.
    AbortPassOnError,
    /// The watermark does not pass a pack that is uploading.
    ProtectUploadingPacks,
    /// The watermark does not pass a pack that an unflushed change names.
    ProtectUnflushedPacks,
    /// The watermark does not pass a pack that an uncheckpointed record names.
    ProtectLoggedPacks,
    /// A change holds back the watermark even if a later change overwrote its blocks.
    ProtectOverwrittenChanges,
    /// A change holds back the watermark even if its pack is of an earlier epoch.
    ProtectEarlierEpochs,
    /// The watermark does not pass a pack of moved blocks that a later checkpoint will publish.
    ProtectMovedPacks,
    /// The watermark does not pass a spilled run until the checkpoint that publishes it is confirmed.
    ProtectSpilledRuns,
    /// A holder deletes packs above the watermark only while the head has all its records.
    CollectUnflushedOnlyWithoutRecords,
    /// It then keeps the packs that its unflushed changes and its spilled runs name.
    RetainUnflushedPacks,
    /// It also keeps every pack from the first that is uploading or holds moved blocks.
    ProtectPendingPacks,
    /// A log switch computes its watermark like any checkpoint, although it increments the epoch.
    ProtectPacksOnLogSwitch,
    /// Recovery does not move the watermark.
    KeepWatermarkInRecovery,
    /// A recoverer's pack has a sequence number above every sequence number of the holder.
    NumberDeltaAboveWatermark,
    /// Re-attachment rebases on the head's manifest.
    RebaseOnReattach,
    /// Re-attachment requires an unchanged wake nonce.
    CompareWakeNonceOnReattach,
    /// A restore replaces the attachment id.
    ReplaceAttachmentOnRestore,
    /// Maintenance increments the epoch.
    IncrementEpochForMaintenance,
    /// Maintenance replaces the wake nonce.
    ReplaceWakeNonceInMaintenance,
    /// The packs of maintenance belong to the epoch after the head's.
    NumberMaintenanceInNextEpoch,
    /// The packs of maintenance have random sequence numbers, above those of any holder.
    RandomizeMaintenanceSequence,
    /// Maintenance swaps only the version of the head that it read.
    AbortPreemptedMaintenance,
    /// A sleeping disk with unreferenced packs at or above its watermark gets maintenance.
    MaintainToCollectOrphans,
}
