# K837: GC ends the guest of a host that is away for over a day

**Open. Found by** an independent comparison of the manuals. No flushed write is lost, and the guest gets errors, never old data.

**Cause.** After `--gc-reattach-timeout`, GC maintains an interrupted disk like any sleeping one, if it has garbage or needs compaction. That begins a new epoch, so the former holder can no longer re-attach it. An elapsed time is no proof
that its guest has ended.

| Option | Why it was not built |
|---|---|
| No maintenance until a request ends the attachment | This would fix it. But the disks of a lost machine that nobody wakes again would keep their garbage for ever, and a purged parent's data with it |
| Maintain the disk, and let the holder re-attach over that | Its unflushed uploads are the garbage in question, and it no longer has that data in memory |

A longer `--gc-reattach-timeout` gives the first option.

**Test.** `tests/reproductions/k837_gc_ends_guest_of_absent_host.py`.
