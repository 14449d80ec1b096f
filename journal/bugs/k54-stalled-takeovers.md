# K54: takeovers waited without end

Independent tests of takeover and of the log stores found three hangs, each a request that is retried for ever.

**A recoverer whose uploads failed kept renewing its claim**, so healthy hosts only followed it. A claim now reports a
stall after 10 s without a further phase or a released disk. This is not the kind of stall that lets `accept-checkpoint`
discard a log. A takeover that is merely that slow may now be repeated by other hosts.

**A log store answered small requests, but no read of records.** A read without progress for 5 s (doubling with each
attempt) now restarts the takeover, which treats that store as silent unless the others are too few. Reading only other
copies was rejected: an unacknowledged record may have none.

**One unavailable head blocked all disks.** After 5 s, the disks whose heads have arrived are released, and each late
one on its own. A disk without records used to need the `Recovered` state; if an operation waits for it that long, its
head is now swapped.

**Tests.** `recoverer_without_progress_gives_up_its_claim`,
`takeover_does_without_a_zone_that_fails_only_reads_of_records` and `unavailable_head_blocks_only_its_own_disk`.

**Second attempt.** An independent review silenced one log store, and failed the reads of records from another. The takeover needed
that store for its quorum, restarted for ever and reported no stall, so `accept-checkpoint` timed out. A later attempt now reads
each record from another copy if there is one. If reads from a store stall a second time, it reports a stall that names the store.
The test is `takeover_without_one_zone_reads_other_copies_or_else_reports_its_stall`.
