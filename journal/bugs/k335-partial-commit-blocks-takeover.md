# K335: a commit on half of MinIO's drives blocks a takeover

Open. Found during the fix of [K334](k334-minio-crash-leaves-partial-version.md), whose repair needs the writer. If the host dies together with MinIO, a lane's last slot can be
listed while GETs answer `NoSuchKey`. Forced wakes of that host's disks then fail with `damaged`. With the copies of two of four drives removed by hand, the first wake failed
in 7 of 15 cases on the real MinIO, and 5 of those still failed at the fourth attempt. No flush was lost in those that succeeded.

**Why it is open.** The recoverer lacks the body, so it cannot complete the object. It could replace the slot with a seal, by `If-Match` with the listed ETag. But it cannot
tell this history from one in which the PUT succeeded, a flush was acknowledged, and drives lost their copies later: both give the same listing and the same GETs. In the
second, the seal would silently drop that flush, which MinIO can still restore.

**Workaround.** Heal the bucket in MinIO (`mc admin heal --recursive`), and wake again; do not abandon the log. A request to the heal API restored 12 of 12 such objects to all drives, and 4 of 4 failed wakes then succeeded.

**Test.** `leads/partial_commit_blocks_takeover.py`.
