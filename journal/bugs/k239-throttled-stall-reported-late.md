# K239: a throttled request is reported up to 2 s late

An independent check of recorded histories found it. Ten hosts were still `healthy` 8.3 to 9.9 s after their first throttled response,
whereas the manual says 8 s.

**Cause.** The failure's age is compared only when an attempt ends, and the backoff is 1 to 2 s.

**Fix.** The first throttled response records when the failure becomes persistent, and `find_failure` compares that time.

**Rejected.** The age alone: after one 503, a slow upload that makes progress would report a stall. A retry that was sent before
the 8 s and transfers data therefore counts only once it fails.

**Tests.** `reports_throttling_after_8_seconds_whatever_the_backoff` and `history/throttled_stall_reported_late.py` fail without the fix.
`reports_no_slow_upload_that_makes_progress_after_one_error` covers the rejected variant.

**Hedged reads.** The script later measured 8.26 s once, on a loaded machine. Load cannot raise its result, since it starts its clock after the first
error and reads it before each poll. The product added the delay: each copy of a hedged GET is an operation of its own, and the retries that
follow when all have failed were another, whose 8 s began with its own first error. That is the slowest copy plus one round trip later. The retries
now inherit the time of the first error. `reports_a_throttled_hedged_read_8_seconds_after_the_first_error_of_a_copy` covers it.
