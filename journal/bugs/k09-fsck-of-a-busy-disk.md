# K9: `fsck` failed on a healthy, busy disk

**Found by** the simulator, in seed 12453: `changes too fast to be checked`. The failure was documented at first.

**Cause.** An attempt listed the packs, read the index pages and read the data one after another, and started again if GC had
deleted any of it meanwhile. After 20 attempts it gave up.

**Fix.** The pages, which a busy disk replaces soonest, are read first. A missing pack no longer restarts the check: it is
a problem only if the current head still references it. Only a missing page does, for as long as the head keeps changing.
A GET confirms each pack that a listing lacks.

**Cost.** None, but the check of a disk whose pages never outlast one round trip runs until it is interrupted.

**Tests.** `reports_no_problem_however_often_a_disk_replaces_its_pages`, `verifies_data_once_although_the_disk_changes_meanwhile`,
and the seed in `passes_the_seeds_that_found_bugs_of_fsck_and_gc`.
