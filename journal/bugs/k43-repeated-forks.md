# K43 and K107: the repetition of a fork was misjudged

An independent test of the lifecycle found both cases. A repeated fork failed with `not_found` once its source was deleted.
And a first `create NAME --from DISK` succeeded, with old content, if `NAME` was a fork that 0.2.0 had made of a snapshot.

**Cause.** A fork resolved its source before it looked at the name. And a head without `parent_snapshot_name` counted as a
fork of the current content, although earlier releases never wrote that field.

An independent test of the fix of K1 found a third case, K107: the repetition failed with `unflushed_writes` after the source's host had
crashed.

**Fix.** After `not_found` or `unflushed_writes`, the request compares the names that the existing head has for its source. A
fork of the current content must also have the `inherited_content` of generation 0, which earlier releases did not write.

**Cost.** A restore replaces that field, so the repetition then gets `already_exists`. A fork of 0.2.0 has no snapshot name to
compare, so its repetition still needs the snapshot.

**Tests.** `repeated_fork_succeeds_without_its_source` and `fork_of_an_earlier_release_is_no_fork_of_the_current_content`.
