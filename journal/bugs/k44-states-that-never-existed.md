# K44: responses described states that never existed

Independent tests of the API, of request histories and of leads each found one case.

| Symptom | Cause | Fix |
|---|---|---|
| `list` and `status` showed a takeover during a graceful restart | They combined an old head with a newer descriptor | The head is read again once its log is found `Recovered` |
| An overtaken `sleep` returned a size of 0 | An edit that changed nothing in the conflicting head returned it, even a redirect or a tombstone | Only a deletion accepts those. Other edits fail with `not_found` |
| A disk with a damaged log had the content version from before its flushes | The descriptor's list of damaged disks was ignored | Its version is null |

**Cost.** One more GET for each head that names a recovered log, once per host and version.

**Tests.** `listing_during_a_graceful_stop_reports_no_takeover`, `overtaken_sleep_describes_no_redirect_or_tombstone` and
`disk_with_a_damaged_record_has_no_content_version`.
