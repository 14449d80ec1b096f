# K225: a purge answered `not_found` for a disk that existed

An independent test of the clients undeleted a disk during its purge. The purge answered `not_found`, which callers take for
"already purged", and the disk stayed live.

**Cause.** The purge looks for a live disk and then for a retained one. A disk that moved in between escaped both searches.

**Fix.** Before it answers `not_found`, a purge without an id looks up the name's last disk again, and fails with `conflict` if
there is one. Starting again was rejected: it could irreversibly delete a disk that was created after the request began.

**Tests.** `purge_does_not_deny_a_disk_that_is_undeleted_meanwhile`, `lifecycle/purge_denies_undeleted_disk.py`.
