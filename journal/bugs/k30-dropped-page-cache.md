# A block device continued after its page cache had dropped writes

Found by an independent test of the clients and connectors.

Linux drops a page whose writeback fails, and reports that once. Later flushes and sleeps succeeded without the write.
Writeback failed at `--request-deadline`, and after the 10 minutes for which a device waits for a restart.

**Fix.** Writeback has no deadline. If it fails anyway, or if a restart takes 590 s or more, the host releases the disk
as a takeover does. An unlimited wait was rejected: without a next daemon, `sync` would hang on the whole machine.

**Cost.** A late restart also ends a guest that wrote nothing. For a record of 0.3.0 the age is its wall-clock
modification time, which misses an outage during that stop.

**Tests.** `page_cache_that_outwaited_a_restart_is_not_resumed`,
`page_cache_keeps_its_writes_beyond_the_request_deadline`. No test has a writeback that fails on damaged data.

A later review found two more paths. A resumption or adoption whose export failed put the disk to sleep, which claims
every completed write, and a resumption without its kernel device connected a new one. The first now releases the disk as
a takeover does, and the second is refused: `page_cache_that_a_failed_resumption_loses_is_reported`.

**Open.** The age is checked before and after the reconnection. If the daemon stalls for 10 s between the first check and
the reconnection, a flush can precede the second.
