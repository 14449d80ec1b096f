# K5: a paused machine acknowledged an empty flush

**Found by** an independent test of the documented caveats. A holder ran in QEMU, which was stopped during a forced wake
elsewhere. After `cont`, a flush with nothing to publish succeeded in 4 of 4 runs.

**Cause.** Such a flush relied on the lease alone, and `CLOCK_BOOTTIME` does not advance in a stopped VM.

**Fix.** Every empty flush waits for a commit that is first sent after it arrived, so a seal stops it like any other flush.

| Rejected | Why |
|---|---|
| Comparing the boot clock with the wall clock | Both stop in a VM until something sets the time |
| `--no-lease` by default | It adds a GET from the main bucket to every commit, which removes the purpose of log stores, and to every read |

**Cost.** An empty flush takes as long as any other.

**Remainder.** With a stopped clock, only seals fence the old holder. If its seals are also deleted, or were never written
because `accept-checkpoint` gave up on silent log stores, it can acknowledge a flush for the rest of its lease. It sees the same
responses and clock as a holder that was never replaced, so only a further request, as with `--no-lease`, tells the two apart.

**Test.** `rules::ownership::holder_whose_clock_stopped_acknowledges_no_empty_flush`. The tests of the lease rules used an empty
flush to show that a lease had ended, which no longer shows anything. They now also try a read.
