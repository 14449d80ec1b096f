# K312: the rollback guard blocks deletes while its reads fail

**Found by** an independent test of the fix of [K275](k275-delete-in-restored-bucket.md). A host cannot reach the partition with its
descriptor, is taken over, and opens a new log. It then deletes nothing until that partition answers. The same holds while all GETs of a host fail
and its PUTs succeed. Garbage and the host's log stay stored, and no data is lost.

**Cause.** After a failed request, each DELETE waits for a read of the descriptors of the process's logs. The new log proves nothing, since it may
have been created in a restored bucket.

**Tests.** `leads/silent_old_descriptor_blocks_deletes.py` and `leads/failing_reads_block_deletes.py`.

**Resolution.** [Validated deletion](../validated-deletion.md) replaced the guard.
