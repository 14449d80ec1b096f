# K151: a snapshot failed with `conflict` during a conditional sleep

**Found by** an independent check of request histories, in three random runs. While a `wake --force --if-content-version` had the holder
sleep the disk, a snapshot got 409, "is awake on this host". No release has the bug: the conditional sleep came with the fix of K10.

**Cause.** The sleep set `Phase::Closing` and drained the export before it took the engine's name lock. Meanwhile `get_owned_disk`
returned `None`, so an edit treated the disk as released.

**Fix.** `sleep_disk_conditionally` holds the name lock from the comparison of versions to the release. Every edit thus runs wholly
before or after the sleep.

**Cost.** An edit waits for the guest's requests in flight, and the comparison waits for a running edit.

**Tests.** `snapshot_succeeds_while_a_conditional_sleep_drains_the_export` and `history/snapshot_refused_during_conditional_sleep.py`.
