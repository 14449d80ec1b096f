# K193: an unrelated failure cancels the slow passes of a takeover

An independent test of the fix of K190 found it. With `--memory-limit=2M`, a latency of 350 ms, and failing pack PUTs of a disk
outside the log, a forced wake timed out after 150 s instead of taking 23 s. No data was lost.

**Cause.** A pass counts as stalled after 10 s without progress while any request of the host fails, and copying records is no progress.

**Fix.** Each read of a slot's records, and each group whose packs are stored, is progress of the pass. Failing PUTs of other classes
than the takeover's no longer count. The wake takes 23 s again.

This time is kept apart from the takeover's own progress, which decides whether other hosts race it: an attempt that starts again repeats
these requests, and would keep its claim for ever. Probes and the second encoding of dropped packs are no progress either.

**Tests.** `unrelated_failure_cancels_no_pass_that_copies_records` and `stores/unrelated_failure_cancels_slow_passes.py`.
