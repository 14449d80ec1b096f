# K161: a conditional sleep returned a version for an attachment whose write was gone

**Found by** an independent test of the [fix of K129](k129-conditional-sleep.md). After a discard or a restore,
`sleep?attachment=A&if_content_version=V` returned V, although the disk lacked a write that A had completed.

**Cause.** It took `last_holder` as proof that the content was that attachment's. That field outlasts a discard, an eviction and a restore.

**Fix.** The version is null unless the head is still resumable for that attachment, as for a sleep without the condition.

**Tests.** `conditional_sleep_returns_no_version_for_an_attachment_whose_write_is_gone` and
`fencing/conditional_sleep_vouches_for_discarded_writes.py`.
