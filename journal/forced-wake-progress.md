# How long a forced wake waits for the holder

## Problem

A forced wake gave a holder 0.3 s to answer, 0.4 s to reach the store and 1.5 s to finish its sleep, or 30 s after a re-attachment. All but the first
stood in for "this holder cannot finish". A holder with a backlog of uploads, or on a slow store, was evicted with every write since its last flush (K550).

## Options

Only the last was built. The others were compared by reading.

| Option | Why not |
|---|---|
| 30 s for every holder that answers | A backlog on a slow link still exceeds it |
| Wait while the holder's heartbeats continue | A holder whose sleep hangs, or that reaches only some keys, could never be evicted |
| Wait while `dirty_bytes` in its status falls | That works with 0.5.0, but does not change while the disk's packs queue behind those of hundreds of others, and a guest changes it too |
| The holder says whether it has an upload of the disk that is not failing | Chosen |

The existing probe of an attachment carries that as a header, so it costs no further request. One function now waits for a sleep, a hand-over and a re-attachment.
The probe of the store, the two classes of holders and the deadline of a re-attachment are gone.

- **Only time in which the waking host is healthy counts.** Otherwise the wake would decide during an outage of the store, and seal the holder as soon as that ended.
- **An error of the holder is no reason to evict it.** The request is repeated, because the holder's `--api-timeout` may be the shorter one.
- **A silent holder still has only 0.3 s.** That is on the path of every lost machine.

## Cost

A holder that answers but is cut off from the store is given up after about 5.5 s instead of 0.4 s, and one whose sleep hangs after 30 s instead of 1.5 s. These are
the timeouts, not measurements. A wake whose holder sleeps the disk within 0.5 s sends up to three requests fewer; a longer one sends two probes a second.
