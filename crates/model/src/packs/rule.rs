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
    /// Recovery does not move the watermark.
    KeepWatermarkInRecovery,
    /// A recoverer's pack has a sequence number above every sequence number of the holder.
    NumberDeltaAboveWatermark,
    /// Re-attachment rebases on the head's manifest.
    RebaseOnReattach,
    /// Re-attachment requires an unchanged epoch.
    CompareEpochOnReattach,
    /// A restore replaces the attachment id.
    ReplaceAttachmentOnRestore,
    /// A maintenance wake, which is one swap, increments the epoch and numbers its packs in the new one.
    IncrementEpochForMaintenance,
    /// A maintenance wake's packs have sequence numbers that no holder uses.
    NumberMaintenancePacksRandomly,
    /// A maintenance wake that was preempted does not swap the head.
    AbortPreemptedMaintenance,
    /// A sleeping disk with unreferenced packs at or above its watermark gets a maintenance wake.
    WakeToCollectOrphans,
}
