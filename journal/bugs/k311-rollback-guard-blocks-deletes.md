# K311: the rollback guard blocks deletes after the loss of a descriptor

**Found by** an independent test of the fix of [K275](k275-delete-in-restored-bucket.md). A host is taken over, the clean-up deletes its
log's marker, and another tool deletes the descriptor. The host then sends no DELETE until it is restarted. Garbage and its log stay stored, and no data is lost.

**Cause.** The guard takes the absence of both objects for a restore.

**Lead.** The seals in the log's lanes might tell the two cases apart, but only if nobody can write them in a restored bucket, which has not been shown.

**Test.** `leads/lost_descriptor_stops_deletes.py`.

**Resolution.** [Validated deletion](../validated-deletion.md) replaced the guard.
