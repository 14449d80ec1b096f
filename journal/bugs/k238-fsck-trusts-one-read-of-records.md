# K238: `fsck` reported an intact commit object after one corrupted response

An independent test of the fix of K18 found it. Release 0.3.0 has it too.

**Cause.** `check_slot` confirmed a damaged header or trailer with a second read, but not a damaged record.

**Fix.** It reads the records until they are intact, or four responses in a row are equal.

**Tests.** `fsck_reports_no_record_as_damaged_after_corrupted_responses` and `leads/fsck_reports_corrupted_response_as_damage.py`.
