# K510: an emptied source expired every backup

**Found by** an independent follow-up of earlier testers' leads. All disks counted as deleted, with a lag of 3 s, and expired after `backup-keep-deleted`.

**Cause.** `not_found` counted as a deletion, and the target did not know its source's identity.

**Fix.** A deletion needs the source's tombstone with the disk's id, or `backup accept deletion`. The target stores the source's cluster id and URL. See `journal/backup-proofs.md`.

**Cost.** By the code: per job, one GET of the settings at the target and up to two at the source; per deleted disk, once, two LISTs and its heads.

**Test.** `an_emptied_source_expires_nothing_until_each_step_is_accepted`, `a_disk_that_a_restored_source_lacks_is_kept_and_reported`, `deletions_in_a_copy_of_the_source_expire_nothing`, `keeps_what_a_source_of_the_previous_release_lacks_until_its_upgrade`. Seen to fail with the fix disabled.
