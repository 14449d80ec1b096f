# K518: an outage of a log store marked points as damaged

**Found by** an independent test of backups. 15 of 16 intact points stayed `damaged`.

**Cause.** Any text in fsck's report counted as damage.

**Fix.** fsck counts the problems of heads, manifests and packs apart, and only those mark a replica. Marks that 0.5.0 has set stay until their points expire: they do not say whether the content differed, which no checksum would show.

**Cost.** None.

**Test.** `verify_marks_no_point_for_a_problem_outside_its_data`, which removes an index entry, the deterministic case of this kind. Seen to fail with the fix disabled.
