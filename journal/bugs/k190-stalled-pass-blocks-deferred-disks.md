# K190: a stalled pass blocked the disks of later passes

**Found by** an independent test of the takeover in several passes (K22), before any release had them. The store failed the head or
the packs of one disk, and disks that no fault concerned woke on no host. No data was lost.

**Cause.** The next pass began only once every disk of the current one was released. That brought K54 back for logs whose index does not
fit in memory.

**Fix.** Unless it has every unfinished disk, a pass is cancelled once it has made no progress for 10 s after the lease while a request to
the main bucket fails persistently. All its disks are *postponed*: like deferred ones, they are neither selected nor released as idle until
the other disks have had their pass. Then a new round begins, with twice the timeout, so a pass that is only slow finishes too. A cancelled pass
adds nothing to the outcome, and repeating it is the same as restarting an attempt.

Running the next pass beside the stalled one was rejected: each stalled pass would keep its index, which is K22 again.

**Cost.** Each stalled pass delays the later ones by 10 s. If failing disks need several passes, one whose fault ends waits for the
timeout of the other, which can be about as long as the fault has lasted.

**Tests.** `stalled_passes_block_no_other_disk` and `takeover/stalled_pass_blocks_deferred_disks.py`.
