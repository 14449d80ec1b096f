# K158: an edit that took effect reports its undeleted disk as missing

**Found by** an independent test of the [fix of K152](k152-snapshot-deletion-runs-twice.md). Release 0.3.0 has it too.

**Cause.** After a lost response and an undelete, `edit_released_head` answers `not_found` if the undeleted disk sleeps.

**Fix.** If the swap may have landed and the disk has been deleted since, the answer is `conflict`, unless `not_found` is provably right:

| Case | Why `not_found` is right | Existing test |
|---|---|---|
| The retained or undeleted disk lacks the edit | The swap has not landed | `snapshot_deletion_that_an_undelete_preempts_fails` |
| A `sleep` of a disk that had already slept with every write | No request can observe its effect, so it can count as having run while the name was free | `overtaken_sleep_describes_no_redirect_or_tombstone` |

A `sleep` that ends a suspension is observable, since it allows the deletion, and gets `conflict`. Both tests are unchanged.

**Wrong guess.** Answering `conflict` for every unknown outcome seemed to need a change of the second test. It only discards knowledge.

**Cost.** A GET for each undelete, in that race.

**Tests.** `history/edit_reports_undeleted_disk_as_missing.py`, and
`edit_that_took_effect_before_a_deletion_does_not_report_a_missing_disk`.
