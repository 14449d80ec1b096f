# K335: a commit on half of MinIO's drives blocked a takeover

**Found during** the fix of [K334](k334-minio-crash-leaves-partial-version.md), whose repair needs the writer. If the host dies together with MinIO, a lane's last slot can be
listed while GETs answer `NoSuchKey`. Forced wakes of that host's disks then failed until an operator healed the bucket.

**Rejected: replace the slot with a seal.** A commit that was acknowledged, and whose drives lost their copies later, gives the same listing and the same GETs. The seal would silently drop its flush.

**Wrong guess.** We concluded that a reader cannot get the body, and closed the bug as an assumption about the store. But only MinIO's GET and HEAD stop at the first half of the drives. With the copies of two of four drives
removed from 60 objects of 300 bytes and 600 kB, on RELEASE.2025-01-20:

| Request | Succeeded for |
|---|---|
| Any of ten GETs | 27 |
| All of ten GETs | 3 |
| CopyObject to another key, whose GET then had the right body | 60 |
| All of ten GETs after that copy | 4 |
| All of ten GETs after a PUT of that body, with its MD5 in `If-Match` | 60 |

**Fix.** A host copies a head or commit that is listed but unreadable, or that refuses its `If-None-Match`, to a scratch key. It reads that, and writes the same bytes back. This equals a late duplicate of the original PUT,
which the protocol already tolerates, and it keeps the flush in both histories.

**Cost.** Five requests for such an object, and none otherwise. If the store refuses the copy, or its ETags are not MD5s, the request still fails with `store_inconsistent`.

**Test.** `partial_commit_is_completed_by_the_takeover`, seen to fail without the fix. On the real MinIO, with every commit of six crashed hosts on two of four drives, 0 of 6 disks woke before, and 6 of 6 with all their flushes after.
The earlier script hid the object behind a proxy in front of dev-store, which has no CopyObject, so it could not show this fix.
