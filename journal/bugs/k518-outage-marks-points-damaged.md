# K518: an outage of a log store marked points as damaged

**Found by** an independent test of backups. 15 of 16 intact points stayed `damaged`.

**Cause.** Any text in fsck's report counted as damage.

**Fix.** fsck counts the problems of heads, manifests and packs apart, and only those mark a replica. Marks that 0.5.0 has set stay until their points expire: they do not say whether the content differed, which no checksum would show.

**Cost.** None.

**Test.** `verify_marks_no_point_for_a_problem_outside_its_data`, which removes an index entry, the deterministic case of this kind. Seen to fail with the fix disabled.

**The remainder.** A mark also outlasted a head or pack that was put back. It now records whether only a failed read has set it, and a `verify` that reads the whole replica clears such a mark. One for wrong
content stays. `verify` reads those replicas again, which it had skipped. `verify_clears_the_mark_of_a_replica_whose_object_was_put_back` was seen to fail without the fix.
