# K338: a new head on half of MinIO's drives blocks its name

Open. An independent test of the fix of [K334](k334-minio-crash-leaves-partial-version.md) found it, with the copies of two of four drives removed by hand. MinIO crashes during the PUT
of a new disk's head, and the client of `create` disconnects during the outage. Afterwards `create` and `wake` of that name can fail with `damaged`, `gc` and `fsck` exit with 1,
and `delete --purge --damaged` can say that no head is damaged. The `create` was never confirmed, so no data is lost.

**Cause.** Listings have the key, while GETs may answer `NoSuchKey`. The disconnection cancels the write that would have completed the version.

**Why it is open.** A reader that gets `NoSuchKey` lacks the body. It could replace the head by `If-Match` with the listed ETag, but a disk with data whose head has lost its copies
later gives the same listing and the same GETs, as in [K335](k335-partial-commit-blocks-takeover.md). Replacing that head would lose a disk that MinIO can still restore. No fix was attempted.

**Lead.** The host could finish the PUT after its client has disconnected. But the disk would then appear arbitrarily long after the request has ended, and a crash of the host still leaves the bug.

**Workaround.** Heal the bucket in MinIO (`mc admin heal --recursive`), which was measured only for the objects of K335, or use another name.

**Test.** `leads/minio_crash_leaves_partial_head.py`.
