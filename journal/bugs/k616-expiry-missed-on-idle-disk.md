# K616: an idle awake disk missed the expiry of a snapshot

**Found by** an independent test of the lifecycle.

**Cause.** A snapshot that became due during a collection gave a delay of zero, which was ignored, so the disk counted as idle for
a day.

**Fix.** A due snapshot is work, so the next collection follows within `--gc-interval`.

**Cost.** None.

**Test.** `expires_the_snapshots_of_idle_awake_forks`, seen to fail without the fix.
