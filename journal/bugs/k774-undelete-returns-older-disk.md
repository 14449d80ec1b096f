# K774: an undelete by name returned an older disk

**Found by** an independent test of the operator's tools.

**Symptom.** Once the last disk of a name was purged, or undeleted under another name, `undelete NAME` succeeded with an earlier one.

**Cause.** The search skipped tombstones and redirects until it found any retained head.

**Fix.** Without `--id` it stops at the newest head that was deleted. It still skips failed imports, after which an operator wants the previous disk back.

**Cost.** None; a failing search reads fewer heads.

**Test.** `undelete::undelete_by_name_never_returns_a_disk_older_than_the_last_deleted_one`.
It was seen to fail with the fix disabled.
