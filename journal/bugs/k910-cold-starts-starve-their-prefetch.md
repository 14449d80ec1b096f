# K910: on a throttling store, cold starts starved their own prefetch

**Found by** an independent test of reads. 100 disks with a history woke at once on a store with 176 reads a second. The median cold start took 46 to 48 s, against 7.2 with release 0.5.0.

**Cause.** A small read overtakes a queued prefetch with a GET of its own while the hedging budget has tokens. Since [admission](../admission.md) stops the copies under throttling, the budget never ran out. Each read thus spent a
scarce GET on one frame, and the waiting reads kept the prefetch preempted.

**Fix.** Overtaking has the same conditions as copies. Otherwise the read promotes its prefetch, whose GET brings the whole range. The finder's script measured 6.0 s, with 529 accepted demand GETs instead of 8,660, in one run.

**Cost.** Under throttling, and beside 384 other reads, a read waits for the transfer of its range, and for a prefetch that is slow.

**Test.** `reads_share_their_prefetch_while_the_store_throttles` takes 8.8 simulated seconds, and failed with 45.5 without the fix.
