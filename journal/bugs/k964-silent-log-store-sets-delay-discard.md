# K964: each retired set of log stores added 30 s to a discard behind a lost descriptor

**Found by** an independent test of the fix of [K936](k936-discard-misses-last-log-server.md), which had caused it. With five sets, every attempt timed out.

**Cause.** The sets were asked one after the other.

**Fix.** All are asked at once, and the one in which the most stores have the log is used.

**Test.** `discard_behind_a_lost_descriptor_waits_for_all_silent_sets_of_log_stores_at_once`, seen to fail without the fix.
