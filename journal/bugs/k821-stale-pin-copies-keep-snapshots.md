# K821: forks that 0.5.0 purged kept their snapshots

**Found by** an independent test of the fixes of GC. 40 MiB stayed for 1.

**Cause.** 0.5.0 deletes a pin but not its copy, and the fix of K614 trusted any listing of over 16 snapshots.

**Fix.** An examination checks 16 snapshots at a time, and stops only once all 16 are needed. A few unneeded pins among many
needed ones can still stay until the audit.

**Cost.** The pins of 16 snapshots in each such examination.

**Test.** `releases_many_snapshots_whose_pins_have_left_only_their_copies`, not run without the fix.
