/// A protocol rule that [`super::LogServerModel::removed_rule`] can disable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A quorum consists of two different incarnations, whichever servers the addresses reach.
    CountDistinctServers,
    /// An answer counts only if it has an incarnation that a successful heartbeat has published, and is continuous.
    CountOnlyPublishedIncarnations,
    /// The host stops counting the answers of a group before the heartbeat that drops it.
    CountOnlyListedGroups,
    /// An answer counts only while the heartbeat lease is valid, which an abandonment waits out.
    CountOnlyWithinHeartbeatLease,
    /// An empty flush needs the quorum of a request that was sent after the flush arrived.
    CheckAfterEmptyFlush,
    /// A group gains no member. A server that returns joins a new group, which has no earlier record.
    CatchUpBeforeRejoin,
    /// A group loses a member only once both others have confirmed every batch that was sent to it.
    ShrinkOnlyToCompleteMembers,
    /// The host stops counting the answers of a member before the heartbeat that removes it.
    CountOnlyListedMembers,
    /// A group is dropped, and its floor is raised, only over records that a checkpoint covers.
    DropOnlyCheckpointedBatches,
    /// The request that reads a stream's index also fences the stream.
    FenceBeforeRead,
    /// Only a member with the published incarnation shows that a batch does not exist.
    TrustOnlyPublishedIncarnations,
    /// A member that has restarted shows that only together with the other member of a pair.
    RequireBothRestartedMembers,
    /// An answer is that of the member whose incarnation it has, at whichever address.
    MatchAnswersByIncarnation,
    /// Two members that run on copies of their files do not show that together.
    RefuseTwoCopiedMembers,
    /// A member that has found damage when it restarted shows nothing.
    RefuseDamagedStreams,
    /// A batch is replayed unless the members that lack it show that it was never acknowledged.
    UseEveryRecordRead,
    /// A member whose floor is above that of the descriptor shows nothing.
    CheckStreamFloor,
    /// A takeover fails if no member has a batch below the end in the descriptor.
    CheckServerGroupEnd,
    /// The wait for the commit lease starts when every group is fenced.
    WaitForLeaseAfterFence,
    /// A stream is truncated only up to a floor that the descriptor has published.
    TruncateOnlyPublishedFloors,
    /// Until its log is `Recovered`, a stream is deleted only if no later descriptor can list its group.
    DeleteOnlyDroppedGroups,
    /// The streams of a `Recovered` log are deleted at once only by a witness, whatever the bucket's URL.
    DeleteOnlyInOwnBucket,
    /// A request of the log's host makes its receiver a witness only once a heartbeat of the log has followed it.
    ObserveHeartbeatAfterBinding,
    /// A witness deletes only after a heartbeat of its own that follows its read of the `Recovered` descriptor.
    HeartbeatAfterRecovery,
    /// The end of the retention deletes no stream of a log that has an open one.
    RetainOpenStreams,
}
