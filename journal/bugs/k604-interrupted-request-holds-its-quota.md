# K604: an interrupted request blocked its own repetition

**Found by** independent tests of tenants and of the promises. After a crash, the repetition of an import or undelete failed with `quota_exceeded`, although the account had no disk.

**Cause.** There were three. The quota was checked before the unfinished import of the same name was cancelled. A count included an undelete's reservation before its link, when it is no disk.
And a request was refused after 5 s if only grants kept it from fitting, although an abandoned request keeps its permit for 15 s, and a crashed host its grant for 60 s.

**Fix.** A create, fork, import or undelete that does not fit reserves what it needs beyond the unfinished import of its name, cancels that, and waits for a count. A count includes only linked
reservations. A request outwaits an abandoned permit and a silent host's grant, so it succeeds, or gets `timeout`. The simulator no longer accepts `quota_exceeded` beside an abandoned undelete.

An independent test of this fix found that an account above a lowered limit cancelled the import, and then refused the request. [That is partly open](k961-refused-create-cancels-import.md).

**Cost.** A refusal reads the name's head. One that only running requests cause takes 20 s instead of 5 s. A repetition within a minute of the crash can wait for the rest of that minute, counted from the first
request after it. Ending a grant with its host's takeover would be faster, but a host that was taken over may still commit.

**Tests.** In `rules/quotas.rs`: `unfinished_import_leaves_its_share_to_the_request_that_cancels_it`, `undelete_that_a_crash_has_interrupted_can_be_repeated_in_a_full_quota` and
`abandoned_creation_can_be_repeated_in_a_full_quota`. All three failed before the fix.
