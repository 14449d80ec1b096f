# K12: a replaced holder's guest read stale data

**Found by** an independent test of the documented caveats. A holder that was paused during a forced wake, and could not reach
the store, served a block 10 s after the next holder had flushed over it.

**Cause.** Reads and block status never asked whether the host still held the disk.

**Fix.** They need both leases, or else a read of the descriptor that began after them. Concurrent requests share that read.

The commit lease was 0.5 s and heartbeats come each second, so on a host without commits half of all cached reads would have
waited for the store. Renewing it with empty commits, as empty flushes did, makes reading cost PUTs. It is now 1.5 s, which
heartbeats alone sustain. A GET confirms instead of a commit, so that a host whose writes fail still serves reads.

**Cost.** Cached reads stall from 1.5 s into an outage of the store. A takeover waits 1.65 s after the last commit instead of
0.55 s. With `--no-lease`, every read waits for a GET.

**Remainder.** A host whose clock stopped during the takeover can serve reads for the rest of its lease. It cannot tell that from
no pause without a request for each read, which is `--no-lease`.

**Tests.** `rules::ownership::replaced_holder_answers_no_read`. The simulator now fails a read that a replaced holder answers.
