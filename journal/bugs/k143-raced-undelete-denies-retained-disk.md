# K143: an overtaken `undelete` said that a retained disk was gone

An independent history checker found it. Another host completed a slow `undelete` and deleted the disk again. The slow
request failed with `not_found`.

**Cause.** `move_head` treated a soft-deleted destination like a purged one.

**Fix.** The disk was live there during the request, which therefore succeeds. Starting again would undo the later delete.

**Tests.** `stalled_undelete_succeeds_if_its_disk_has_been_undeleted_and_deleted_again`, and
`history/raced_undelete_denies_retained_disk.py`.

## A result that was moved or purged

An independent test of that fix found that the request still failed if its result was purged, or undeleted under a third name.

**Cause.** `move_head` answered from the end of the chain of redirects.

**Fix.** It succeeds at the first head of the chain that has the requested name. If that is a redirect or a tombstone by then, the
response describes the disk as it was undeleted.

**Tests.** `stalled_undelete_succeeds_if_its_result_has_been_moved_or_purged`, and
`fencing/effective_undelete_fails_with_not_found.py`, also with `--purge`.
