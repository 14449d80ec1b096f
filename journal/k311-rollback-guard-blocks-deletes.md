# K311 and K312: the rollback guard blocks deletes without a restore

An independent test of the fix of K275 found both. They are open. Garbage and the host's log stay stored, and no data is lost.

**K311.** A host is taken over, the clean-up deletes its log's marker, and another tool deletes the descriptor. The guard takes the absence
of both for a restore, and the host sends no DELETE until it is restarted. The seals in the log's lanes might tell the two cases apart, but
only if nobody can write them in a restored bucket, which has not been shown. Script: `leads/lost_descriptor_stops_deletes.py`.

**K312.** A host cannot reach the partition with its descriptor, is taken over, and opens a new log. Each DELETE then waits for a read of
the old descriptor, until that partition answers. The new log proves nothing, since it may have been created in a restored bucket.
Script: `leads/silent_old_descriptor_blocks_deletes.py`.
The same holds while all GETs of a host fail and its PUTs succeed: `leads/failing_reads_block_deletes.py`.
