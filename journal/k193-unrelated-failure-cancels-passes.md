# K193: an unrelated failure cancels the slow passes of a takeover

An independent test of the fix of K190 found it. With `--memory-limit=2M`, a latency of 350 ms, and failing pack PUTs of a disk
outside the log, a forced wake timed out after 150 s instead of taking 23 s. No data was lost.

**Cause.** A pass counts as stalled after 10 s without progress while any request of the host fails, and copying records is no progress.

**Still open.** No fix has been attempted yet. K190's fix stays, since without it a failing disk blocks the deferred ones for as long as it
fails, whereas this timeout doubles in each round. Counting each stored pack as progress may remove it.

**Test.** `stores/unrelated_failure_cancels_slow_passes.py` is an expected failure.
