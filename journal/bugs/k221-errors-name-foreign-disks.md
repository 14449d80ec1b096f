# K221: errors showed a tenant the names of other disks

An independent test of the operator's tools suspected the `conflict` of `delete --purge --damaged`, which names a damaged fork or
the other name of an unfinished undelete. A review of all messages added the `not_found` of an undelete that loses a race, which
has the disk's new name. Both were reproduced: `api/purge_error_names_foreign_disk.py`, `api/undelete_error_names_foreign_disk.py`.

**Cause.** The API removed only object keys from diagnostics, and the engine knows no scopes.

**Fix.** A `prefix=` token gets a fixed message for these two errors, whatever the engine's text is.

**Cost.** Such a token does not learn the other name even if it is within its prefix.

**Tests.** `refused_purge_shows_a_tenant_no_foreign_fork` and `concurrent_undelete_shows_a_tenant_no_foreign_name`.
