# K372: a request by id accepts another disk at the key of its lost head

An independent test of the fix of [K322](k322-delete-of-lost-head-succeeds.md) found it. During the request's swap, the retained head was lost, and another
disk of that name was created and deleted. An `undelete` by id then undeleted and returned the other disk. If the other disk had been purged, a purge by id
succeeded, and its own packs stayed.

**Cause.** `move_head` compared no disk id after a conflict, and `purge_head` accepted any tombstone.

**Fix.** Both fail with `not_found` at a head with another id, and change nothing more. As in an edit, a purge still accepts the replacement tombstone of a damaged head.

**Tests.** `fencing/undelete_by_id_returns_other_disk.py`, also with `--purge`, and `request_by_id_does_not_accept_another_disk_at_the_key_of_a_lost_head`.
