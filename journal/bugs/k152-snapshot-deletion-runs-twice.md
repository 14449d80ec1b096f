# K152: one `snapshot delete` also deleted a newer snapshot

**Found by** an independent check of request histories. The response to the deletion's swap was lost. Meanwhile the disk was deleted and
undeleted, or purged and created again, and got a snapshot of the same name on another host. The request deleted that one too.

**Cause.** A redirect or a tombstone does not show whether the swap had landed. The edit resolved the name again, and its `HeldElsewhere`
made the host forward the request. The fix of [K83](k83-edit-applied-twice.md) covered only edits that another request can undo.

**Fix.** Any edit whose swap may have landed ends if it then finds such a head: with `conflict` if a later disk of the name has a holder,
and otherwise with `not_found`, as before. That does not say whether the edit preceded the disk's deletion. A first attempt answered
`conflict` in both cases, which changed the answer of an overtaken `sleep`.

**Cost.** A request whose swap did not land can get `conflict` instead of being forwarded.

**Tests.** `snapshot_deletion_is_not_repeated_on_a_later_incarnation`, and `history/snapshot_delete_runs_twice.py`.
