# K800: `verify` succeeded without any backup

**Found by** an independent test of the fixes of K510 to K527. It exited with 0 on an empty target whose source was down.

**Cause.** It contacted the source only for existing records.

**Fix.** It lists the source, and reports each disk from before the last pass that has no restore point.

**Cost.** One listing of the source.

**Test.** `verify_reports_a_disk_without_a_backup_and_an_unreachable_source`. Seen to fail with the fix disabled.
