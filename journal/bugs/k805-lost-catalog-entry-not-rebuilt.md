# K805: a record that was lost with its marker was not rebuilt

**Found by** an independent test of the fixes of K510 to K527. Intact restore points could not be restored.

**Cause.** Only a marker triggered the rebuild.

**Fix.** Each pass, even without a source, creates the markers that the replicas' labels imply. A restore of a name without records reads its replicas. A replica of 0.5.0 has no id in its labels, so it becomes a missing disk with its own id.

**Cost.** One more listing of the records per pass.

**Test.** `rebuilds_a_record_that_is_lost_with_its_marker`. Seen to fail with the fix disabled.
