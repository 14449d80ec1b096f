# K164: a sleep succeeded without reaching the new disk of a purged name

**Found by** a review of K116's fix. After `delete --purge --damaged`, the former holder answered `sleep?attachment=` for the new disk's
attachment with the purged disk, and the new one stayed awake.

**Cause.** The branch for another attachment id checked only the lease, which such a purge does not end.

**Fix.** It reads the head, as the other requests do.

**Cost.** One GET for such a sleep.

**Tests.** `sleep_of_another_attachment_on_the_holder_of_a_purged_disk_reaches_the_new_disk` and
`fencing/sleep_of_other_attachment_describes_purged_disk.py`.
