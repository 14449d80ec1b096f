# K338: a new head on half of MinIO's drives blocked its name

**Found by** an independent test of the fix of [K334](k334-minio-crash-leaves-partial-version.md). MinIO crashes during the PUT of a new disk's head, and the client of `create` disconnects during the outage.
Requests for that name then failed until an operator healed the bucket.

**Cause.** Listings and conditions find the key, while GETs may answer `NoSuchKey`. The disconnection cancels the write that would have completed the version.

**Fix.** The next request completes it from a copy, as in [K335](k335-partial-commit-blocks-takeover.md). Replacing the head was rejected: that of a disk with data can look the same.

**Test.** `partial_head_is_completed_by_the_next_request_for_its_name`, seen to fail without the fix.
