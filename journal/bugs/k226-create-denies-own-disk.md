# K226: `create` and an import denied their own disk

An independent test of the clients lost the response to the PUT of a new head, and resized or deleted the disk before the retry.
`create` failed with `already_exists`, and an import said that it was cancelled.

**Cause.** Both judged their outcome by the size and state of the current head, which other requests had changed.

**Fix.** `create` compares the disk id first, and answers with the head that it wrote. An import whose head is retained or moved has
been live, so it succeeds. After a purge it reports an unknown outcome: the tombstone may replace a damaged head of any state.

**Tests.** `create_succeeds_although_its_disk_has_changed`, `finished_import_is_not_reported_as_cancelled`,
`lifecycle/create_denies_own_disk.py`.
