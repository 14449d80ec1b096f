# K801: `restore --at` fell back to a deleted disk

**Found by** an independent test of the fixes of K510 to K527. It did so once the successor's points up to that time had expired.

**Cause.** Only disks with such a point were ranked.

**Fix.** A record keeps when its disk was first seen. The disk is selected first, and the restore fails if it has no point.

**Cost.** None.

**Test.** `restores_no_earlier_disk_for_a_time_whose_points_have_expired`. Seen to fail with the fix disabled.
