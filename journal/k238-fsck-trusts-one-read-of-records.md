# K238: `fsck` reports an intact commit object after one corrupted response

An independent test of the fix of K18 found it. Release 0.3.0 has it too.

**Cause.** `check_slot` confirms a damaged header or trailer with a second read, but not a damaged record.

**Still open.** No fix has been attempted yet.

**Test.** `leads/fsck_reports_corrupted_response_as_damage.py` is an expected failure.
