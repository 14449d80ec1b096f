# K612: steady forks of a sleeping disk blocked its GC

**Found by** an independent test of the lifecycle.

**Cause.** The release of snapshots swapped the version from before the check of the pins, and a conflict ended the examination
before any deletion.

**Fix.** A conflict applies the releases to the newer version, up to eight times, as a holder does. The garbage is deleted in
either case.

**Cost.** A GET and a swap for each conflict.

**Test.** `releases_snapshots_beside_steady_forks_of_the_current_content`, seen to fail without the fix.
