# K55: each seal evicted only one disk

**Found by** an independent test of takeover. Of 200 concurrent forced wakes from a live host that its peers could not reach, over
half timed out.

**Cause.** A descriptor named one evicted attachment. The holder moved all other disks to its next log during the recoverer's wait
for the lease, so each of their wakes had to seal another log.

**Fix.** A forced wake registers its attachment until it ends, and a claim that evicts one attachment also lists the registered ones
of that host. A wake with an expected version does not register, since it may yet be refused.

**Cost.** An optional field in the descriptor, still in format 3. A holder of 0.3.0 ignores it, and behaves as before. Wakes on
different hosts need a seal per host.

**Test.** `concurrent_forced_wakes_share_a_seal_and_evict_no_other_disk`.
