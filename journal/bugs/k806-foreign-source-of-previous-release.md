# K806: another cluster on 0.5.0 passed for an identified source

**Found by** an independent test of the fixes of K510 to K527. `backup run` succeeded with a lag of 0.

**Cause.** A host without an id was never refused, so that a source can go back to 0.5.0.

**Fix.** If only such hosts answer for a source that has reported its id, they must list one of its disks.

**Cost.** Usually one more page of the listing, in that state.

**Test.** `hosts_of_the_previous_release_must_have_a_disk_of_an_identified_source`. Seen to fail with the fix disabled.
