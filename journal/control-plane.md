# State for a control plane

A control plane could not ask which disks a dead host had held, nor whether a disk had slept or lost its unflushed writes.

**The last holder** is derived in `prepare_swap` from the two versions of the head, not set by each transition: sleep,
recovery, eviction and a wake over a recovered holder all pass there. Recovery leaves idle heads alone, so readers derive
the same value from the descriptor. For that reason it has no time: the first swap can come months later.

**Dead hosts.** Memory on each host would be empty on the newly started one, and keeping the log's marker would keep the
dead host's share of GC. The host that seals another's log writes a marker under the time, off the takeover's path, and
`hosts` lists the last hour. Markers are never deleted, like the descriptors that they name.

**A cordon** is stored in the bucket, since maintenance usually includes a reboot. A drain stays in memory.

**Content versions of forks.** Accepting a set of versions for each head was the first idea, but it grows along a chain
of forks. Instead a snapshot stores the one version of its content, and a fork or restore reports that as its own until
its generation or size changes. The check stays an equality.

**A fork of the current content** is a snapshot, a fork and a snapshot deletion, with an expiry in case of a crash. An
unnamed snapshot as in an export would save one swap, but is a new interleaving with GC that the model does not have.

**Expiry** reads the wall clock, unlike the retention of deleted disks. Deducting monotonic time costs a PUT an hour for
each disk, and users expect a date. S3 refuses a host whose clock is 15 minutes off.

**Activity** is counted under a lock per export instead of sampled by a timer. Each request already takes the disk's lock.
Its cost for cached reads was not measured.

## Listing

The target was a page within 1 s at 40,000 disks. An index in the bucket would add a PUT to every wake and could disagree
with the heads, so filters scan, with the existing cache of heads by ETag. The old bound of four LISTs a page would allow
4,000 uncached reads; a page now also starts no LIST after 300 ms. Figures are in
[the manual](benchmarks-before-0.5.0.md#listing): the slowest of about 460 pages took 788 ms, on a build of the test
profile and a machine with a load average of 80 on 32 cores. A page whose first LIST is fast and cached and whose second is
not could take about 1.1 s; that was not observed.

A whole filtered scan stays at 6 s with a warm cache, which is 40 LISTs in sequence. Listing key ranges in parallel would
shorten it, and was not tried. A drain now includes such a scan, because after a reboot only the heads know which disks the
host had suspended.

## A slow store made peers look stalled

A host checks a sender's log with one GET, and gave up on it after 1.5 s to answer before the sender's probe timed out.
Giving up cancelled the GET, so at 1.8 s of latency the check never succeeded. It now continues after the answer, and
the probe gets the host's own state meanwhile. Other requests wait for it. At 1.8 s, `hosts` lists none of six as stalled.
