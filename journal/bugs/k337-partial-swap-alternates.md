# K337: a head's swap on half of MinIO's drives gives alternating answers

Open. An independent test of the fix of [K334](k334-minio-crash-leaves-partial-version.md) found it, with the previous version restored by hand on two of four drives. MinIO and the
host crash during the swap of `snapshot create`. Its repetition says "already exists", and then up to 30 of 30 `snapshot list` lack the snapshot, and `export` can say that it does not exist.

In some runs the repetition times out instead.

**Cause.** Each GET returns the version of the two drives that answer first, so MinIO is not strongly consistent for that key. Only the original writer completes a partial version.

**Why it is open.** A GET does not show that its version is partial, and a reader that gets the old version does not learn of the new one. A repair by readers would
take a PUT for every read of a head, which read-only credentials cannot send.

**Fixed: the repeated request.** An edit of a sleeping disk that answers "already exists" or "does not exist" first rewrites the head that it has read, with `If-Match` set to its MD5, and reads it again if that is refused. It costs one PUT for such
a refusal. `repeated_request_completes_the_partial_swap_that_it_reports` was seen to fail without it. Until some request rewrites or swaps the head, readers still alternate, and no fix for them is possible in a client.

The copy that fixed [K335](k335-partial-commit-blocks-takeover.md) does not help. It needs a sign of the fault, and here each GET returns a valid head. A listing beside each read would show the sign only when
it picks the other version, and would cost every request on every store a LIST.

**Workaround.** After a crash of MinIO, heal the bucket (`mc admin heal --recursive`) before repeating the request. That was measured only for new objects.

**Test.** `tests/reproductions/k337_partial_swap_alternates_answers.py`.
