# K239: a throttled request is reported up to 2 s late

An independent check of recorded histories found it. Ten hosts were still `healthy` 8.3 to 9.9 s after their first throttled response,
whereas the manual says 8 s.

**Cause.** The failure's age is compared only when an attempt ends, and the backoff is 1 to 2 s.

**Still open.** No fix has been attempted yet. `find_failure` could compare the age instead.

**Test.** `history/throttled_stall_reported_late.py` is an expected failure.
