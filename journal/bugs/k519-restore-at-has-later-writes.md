# K519: `restore --at` had later writes

**Found by** an independent test of backups. A point of 13:21:39 had a write of 13:21:53.

**Cause.** Its time was the snapshot's `created_at`, which is that of the request.

**Fix.** A point's `time` is taken after the snapshot exists, and rounded up. `started_at` keeps the earlier time for the lag. A transfer that takes several jobs keeps the time and labels of its snapshot. This works with a source of 0.5.0; existing points keep their times.

**Cost.** None.

**Test.** `a_point_has_no_write_that_is_later_than_its_time`. Seen to fail with the fix disabled.
