//! The rules of the commit log and takeover.

/// A protocol rule that [`super::TakeoverModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A flush is acknowledged only when its record and all its ancestors are durable.
    AcknowledgeUnbrokenChain,
    /// A lane retries a slot whose outcome is unknown. It skips one only under the rules of [`crate::degraded_log`].
    RetryUndecidedSlot,
    /// A 412 for a slot counts as success only if the slot holds the writer's own bytes.
    ReadBackSlot,
    /// A head swap with an unknown outcome counts as success only after a read-back.
    ReadBackSwap,
    /// A holder swaps a head only while the head names its log and epoch.
    SwapOnlyOwnHead,
    /// The floor passes only slots whose records, for all disks, are checkpointed or of a superseded epoch.
    TruncateOnlyCheckpointed,
    /// Slots are deleted only after the floor has passed them.
    RaiseFloorBeforeDelete,
    /// The floor rises only in an `Active` descriptor.
    TruncateOnlyActive,
    /// The seals that a `Recovered` descriptor lists are never deleted.
    KeepSeals,
    /// A commit counts only if afterwards the lease is valid, or the descriptor is read and is `Active`.
    ValidateMainWrite,
    /// Once the lease has expired, a recoverer checks its seals, and continues in each lane that has lost one.
    CheckMainSealsAfterLease,
    /// A recoverer fails instead of sealing a missing slot below the published end of its lane.
    CheckMainEnds,
    /// A `Recovered` descriptor is never rewritten.
    KeepRecoveredDescriptor,
    /// A recoverer seals every lane before it reads a head.
    SealBeforeReadingHeads,
    /// Recovery stops at the first missing generation.
    RecoverUnbrokenChain,
    /// Recovery ignores records whose epoch differs from the head's.
    RecoverOnlyHeadEpoch,
    /// A recoverer swaps a head only while the head names the log under recovery.
    RecheckHolder,
    /// A recoverer recomputes its delta if the head's generation or epoch changed.
    RecomputeDelta,
    /// A recoverer swaps the head of every disk that has a record, even if the chain does not advance.
    SwapHeadWithBrokenChain,
    /// A recoverer proposes a version of a head to a wake only when it could swap the head itself.
    ProposeOnlyWhenSwappable,
    /// After a proposal, a recoverer finishes only once its own store has shown a later version of the head.
    ConfirmJointSwap,
    /// A wake or re-attachment requires that the head names no log, or a `Recovered` one.
    OpenOnlyAfterRecovery,
    /// A recoverer releases no disk until a lease duration after it observed the descriptor.
    WaitForLeaseExpiry,
    /// A lease is measured from when its heartbeat was first sent.
    StartLeaseAtFirstSend,
    /// A recoverer measures the commit lease from when it has seen the last commit below each seal.
    WaitForLeaseOfLastCommit,
    /// The commit lease is measured from when its commit was first sent.
    StartCommitLeaseAtFirstSend,
    /// Every swap has a unique body, so that each heartbeat changes the descriptor's ETag.
    UseUniqueSwapBodies,
    /// A heartbeat succeeds only on an `Active` descriptor.
    RenewLeaseOnlyActive,
    /// A slot confirms an empty flush only if it was first issued after the flush arrived.
    WaitForNewSlot,
    /// A read of the `Active` descriptor confirms an empty flush only if it began after the flush arrived.
    WaitForNewRead,
    /// An empty flush waits until all earlier generations are durable.
    WaitForEarlierGenerations,
    /// An empty flush uses the lease and slots of the log that its head names, not of the host's newest log.
    FlushThroughOwnLog,
    /// Recovery replaces the attachment id of the disk that a forced wake requested.
    ReplaceForcedAttachment,
    /// Re-attachment requires an unchanged attachment id.
    CompareAttachmentOnReattach,
    /// Re-attachment requires that the descriptor of the head's log does not name the attachment as evicted.
    CheckEvictionOnReattach,
    /// A host does not re-attach a disk that its own undecided sleep has released.
    SkipSleepingDiskOnReattach,
    /// After re-attachment, only a checkpoint acknowledges generations newer than the recovered one.
    CheckpointAfterReattach,
    /// Re-attachment discards the checkpoint in flight.
    DiscardCheckpointOnReattach,
    /// A checkpoint replaces a recoverer's manifest only if it has the recovered generation.
    RepeatOnlyNewerCheckpoint,
    /// A checkpoint that begins an epoch does not complete the chain of a record that landed in the previous one.
    BeginEpochBeforeAcknowledging,
    /// A record that lands in an abandoned log acknowledges no flush.
    IgnoreAbandonedRecords,
    /// A slot or the descriptor of an abandoned log acknowledges no empty flush.
    IgnoreAbandonedSlots,
    /// Abandoning a log ends its lease.
    RevokeAbandonedLease,
    /// A late heartbeat response does not renew the lease of an abandoned log.
    IgnoreAbandonedHeartbeats,
    /// A host skips the lease wait only for a log that it has abandoned.
    AbandonBeforeOwnRecovery,
    /// A log switch publishes every generation that has a record.
    PublishAllOnLogSwitch,
    /// For the evicted attachment, a log switch clears the holder instead of naming the new log.
    ReleaseEvictedOnLogSwitch,
    /// For the evicted attachment, a log switch replaces the attachment id.
    ReplaceEvictedOnLogSwitch,
    /// A forced wake that sees the holder change proceeds only if the head is now released.
    RecheckChangedHolder,
    /// A resume requires an unchanged attachment id.
    CompareAttachmentOnResume,
    /// A resume requires that the last holder released the head by sleeping, not through recovery.
    ResumeOnlyAfterSleep,
}
