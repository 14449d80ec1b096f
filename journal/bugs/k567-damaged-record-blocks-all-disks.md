# K567: one damaged record blocked all disks beside an emptied log server

**Found by** an independent test of log servers. The takeover started again every second.

**Cause.** The emptied server's `UnknownStream` counted as a failure since the fence.

**Fix.** A failed read counts only if that member's fence listed a batch that is still missing.

**Cost.** None.

**Tests.** `damaged_record_fails_only_its_disk_beside_an_emptied_server`, which was seen to fail.
