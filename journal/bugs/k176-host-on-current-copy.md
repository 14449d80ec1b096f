# K176: a host that continued on a current copy deleted the original's records

Found by an independent test of a fix for [K66](k66-trimmed-inherited-data.md), before its release. A host with log stores was paused, the
main bucket was copied, and another host took the log over in the copy. The paused host then continued on the copy. A later wake in the
original lacked 30 of 30 flushed blocks, without an error.

**Cause.** The fix made a host a witness of its own log if the bucket had its last heartbeat. So does a copy that is made during a pause.

**Fix.** That change is reverted.

**Cost.** K66's records stay in the log stores again.

**Tests.** `fencing/host_on_current_copy_deletes_own_records.py` and `host_keeps_the_records_of_a_log_that_only_a_copy_has_recovered`.
