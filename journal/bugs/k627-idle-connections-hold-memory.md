# K627: idle connections held memory outside every bound (partly fixed)

**Found by** an independent test at scale: after a burst of uncached reads, a host without awake disks kept 545 to 570 MiB.

**Cause.** Each of 1,100 idle connections kept a read buffer that had grown to about 400 KiB.

**Partial fix.** The buffer now has at most 64 KiB. The script measured 299 MiB in one run, and 193 once the connections had expired. It allows 175, so it still fails:
the remainder is not the connections', and was not divided further.

**Cost.** A large response takes more reads from its socket. The throughput of cold reads was not compared.

**Test.** `large_response_does_not_grow_the_read_buffer_that_an_idle_connection_keeps`. Without the change, it saw a read of 504 KiB.

## The remainder

A walk of mimalloc's pages, at an RSS of 137 MiB, showed 57 MiB in pages for blocks of 64 to 128 KiB, of which 17 were in use. Each thread keeps a page for each size class, of 512 KiB, or of 4 MiB for blocks above 80 KiB, and only that
thread can release it. One idle connection's buffer also pins a whole page. The host starts with 12 MiB, and its bound allows 81 more.

| | RSS 9 s after the drain, MiB | After 24 s |
|---|---|---|
| Before | 299 | 193 |
| Idle connections beyond 128 close after 2 s, and the thread pools follow `memory-limit` | 170 | 145 |
| The pools alone | 282 | 166 |
| **Both, and above the purge threshold a block of 80 to 512 KiB gets a page of its own** | 128, 137, 159 | 111, 97, 129 |
| The same on four cores, which halves the other threads | 133, 149, 156 | 98, 134, 117 |
| Own pages from 64 KiB | 108, 109, 111 | 84, 83, 84 |

The last row was rejected. Write buffers have 64 KiB, and each then pins 576 KiB of reused memory: `bench io` with a limit of 64M had a peak of 279 and 298 MiB, against 228 and 234, and 239 and 245 without own pages.
Its speed did not differ beyond the noise of a busy machine. The pool now keeps 64 idle connections.

The finder's script, which allowed twice the bound, passes. It now asserts the bound itself, and fails. Not tried: a collection by each idle thread, for which tokio's workers would have to be woken, and a mimalloc built without large pages.

**Tests.** `pool_closes_the_connections_of_a_burst_before_the_others`, seen to fail without its fix, and `large_blocks_of_an_idle_thread_are_released_only_if_allocated_above_the_threshold`, which runs both ways.
