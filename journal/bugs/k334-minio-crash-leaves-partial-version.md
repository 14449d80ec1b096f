# K334: a crash of MinIO leaves a version on half of its drives

An independent test of the rollback guard killed MinIO with four drives under load. Afterwards a host stayed `stalled` with "it refuses a PUT whose
If-None-Match holds". In a repetition that took three kills: the commit object was on two drives, listings had it, and GETs answered `NoSuchKey`.

**Cause.** MinIO RELEASE.2025-01-20 is not strongly consistent for such an object. A PUT's condition asks all drives and sees it. A GET ends once two drives agree, so its
result depends on which answer first. Of 120 objects on two drives, each read five times, 17 were always found, 37 never, and the others sometimes. None was healed
within 11 s. A replaced object whose versions each have two drives alternates in the same way.

That has two effects on a conditional write that is resent after the crash, and refused:

- While GETs omit the version, the host repeats the PUT. Other lanes serve the guests, but the host is `stalled`.
- Once a GET returns it, the write counted as done, **and a flush could be acknowledged**. A later takeover that got `NoSuchKey` failed with `damaged`.

**Fix.** In both cases the host sends the body again with `If-Match: <MD5 of the body>`. That replaces only identical bytes and keeps the ETag, so it is safe at any delay, and
cannot replace a seal. On the real MinIO, it completed 60 of 60 created and 60 of 60 replaced objects. A heartbeat that a GET shows is not rewritten, because the next one
replaces it. A DELETE before the PUT was rejected: it could remove a seal. So was `If-Match` with the ETag of the GET: with SSE-KMS a late rewrite would change the ETag.

**Cost.** One more PUT, also on S3, for a conditional write whose response was lost, or whose duplicate was answered first.

**Limits.** A store whose ETags are not MD5s, as with KMS encryption, gets no repair. Nor does a version whose writer has died or was cancelled: see [K335](k335-partial-commit-blocks-takeover.md),
[K337](k337-partial-swap-alternates.md) and [K338](k338-partial-head-blocks-name.md).

**Tests.** `partial_writes.rs`, and `leads/minio_crash_leaves_partial_commit.py` on the real MinIO.
