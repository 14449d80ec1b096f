# K139: the simulator excused `unflushed_writes` for any disk of a host

Found by a review of the checks.

**Cause.** The checks of a drain and of the final sleeps asked only whether the host had ever crashed or lost any disk. A
concurrent undo excused every error of a drain.

**Fix.** The disk that the error names must be one that a process of that host lost, or held or was waking when it crashed.
An attachment that was replaced before the request does not count. An undo excuses only `conflict`.

**Test.** `crash_excuses_unflushed_writes_only_for_a_disk_that_was_awake`.
