# K773: the purge of an unfinished import also purged the older, retained disk

**Found by** an independent test of the operator's tools.

**Symptom.** `delete db`, an interrupted `import db`, and `delete db --purge` destroyed the first disk.

**Cause.** The purge cancelled the import, and went on to the last head that had ever been live. A test asserted that.

**Fix.** A purge by name ends with the import that it cancels, and does not look past a failed import or fork, unless the request names a version.

**Cost.** None. A retained disk behind a failed import needs `--id`.

**Test.** `undelete::purge_of_an_import_keeps_the_deleted_disks_of_its_name`, which replaces the test of the old rule.
It was seen to fail with the fix disabled.
