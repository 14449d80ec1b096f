# K943: a host waited for a scan that another had only announced

**Found by** an independent test of the fixes of GC. After the restart of the host that had scanned, its GC deleted nothing and reported nothing.

**Cause.** A host that had announced a scan kept that marker when it relied on another's instead.

**Fix.** Each host ends this step with the marker of a complete scan, and repeats a scan that fails. Any running host therefore spares the others a scan. A wait of over five minutes counts as an error.

**Cost.** One PUT for each start of a host, before format 6.

**Test.** `host_waits_for_no_id_scan_that_another_host_has_only_announced`, not run without the fix. The finder's script fails without it.
