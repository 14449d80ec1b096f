# K511: the source's `destroy` erased restored disks

**Found by** an independent follow-up of earlier testers' leads. A tenant was moved by a restore and retired at the source. The target destroyed its live disk.

**Cause.** A restored disk shares the tenant of its replica, and the target followed the tenant whatever it held.

**Fix.** Before it disables a tenant, and again before it destroys it, the target lists its live and retained disks. Any that is no replica stops it, with a warning in each pass.

**Cost.** One listing of the tenant's disks for each such step, and in each pass while a disk prevents it. A forgotten drill disk keeps the tenant enabled.

**Test.** `a_tenant_with_a_restored_disk_does_not_follow_the_source`. Seen to fail with the fix disabled.
