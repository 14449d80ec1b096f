# A graceful stop without a free descriptor ended guests (K363)

Found by an independent test of resource limits, with a hard `RLIMIT_NOFILE` of 1,024.

Some guests' cold reads opened store connections up to the limit. The stop then logged `cannot save the resume record: Too many
open files` and exited with status 1, and the next daemon did not serve 4 to 8 of 14 disks. No write was lost.

**Cause.** The record's file is opened only at the stop, and the first `EMFILE` was final. The descriptors that closing
an export frees went to the reads of the disks that were still draining.

**Fix.** Each step of the stop that needs a descriptor is repeated for up to 60 s: saving the record, and for a block device
listing volumes (which its own timeout ends after 5 s), reading other records, flushing and setting the reconnection timeout. The engine already repeats its
store requests. Reads end with their exports, and the next store request closes the connections that have been idle for 15 s.

**Rejected.** Keeping each reservation open costs a third descriptor per export, and does nothing for block devices. A reserve
that the stop releases would go to the reads. Without a timeout, one disk could keep every other guest waiting.

**Limits.** A shortage of over 60 s still ends the guest. No test runs the steps of a block device during a shortage.

**Tests.** `stop_waits_for_a_descriptor_for_the_resume_record`, `repeats_only_a_descriptor_shortage_until_the_timeout`,
`upgrade/cold_reads_during_restart_lose_guests.py`.
