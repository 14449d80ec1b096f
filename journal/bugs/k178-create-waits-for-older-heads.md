# K178: a create waited for the heads of older disks of its name

An independent test of the fix of [K157](k157-purge-destroys-retained-disk.md) found it; no release had it. While the store failed the GETs
of a purged disk's head, a `create` of that name timed out.

**Cause.** The create reads up to seven older heads to end their unfinished undeletes, and the store's client repeats a read for ever.

**Fix.** Each read has a timeout of 5 s. GC ends an undelete that the create has skipped.

**Tests.** `create_does_not_wait_for_the_head_of_an_older_incarnation` and `leads/create_waits_for_older_head.py`.
