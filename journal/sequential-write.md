# Sequential writes, and the allocator's purge delay

## Problem

One disk's sequential write fell from 1,250 MB/s in 0.3.0 to between 925 and 1,000 in 0.4.0.

## Finding the cause

The host's peak RSS was 200 MiB lower than with 0.3.0, so I guessed that the [share of memory](memory-shares.md) now limited the bytes in
flight. Doubling `--memory-limit` did not close the gap (837 against 980 MB/s), so that was wrong. `perf` then showed page faults,
the zeroing of pages, `madvise` and TLB shootdowns in the guest's and the compute threads: about a fifth of the samples, against 3% in 0.3.0.

The fix of [K22](bugs/k22-concurrent-takeovers-exceed-memory-limit.md) had cut mimalloc's purge delay from 1,000 to 10 ms, without measuring
the cost. A pack's buffers are freed when its upload ends, and were returned to the kernel before the guest could reuse them. The thread that
reads one connection is the serial stage, and it took those faults.

## Options

`bench io --size 4G --rounds 0`, alternating, at a load average of 30 to 55 on 32 cores.

| | MB/s | Peak RSS, MiB |
|---|---|---|
| 0.3.0 | 943, 1,027, 1,067 | 686 to 729 |
| A delay of 10 ms | 799, 805, 831 | 565 to 583 |
| **1,000 ms, and a thread that purges every 10 ms while RSS exceeds 1.5 times `--memory-limit`** | **982, 1,031, 1,195** | 676 to 771 |

On an idle machine the last row gave 1,499, 1,509 and 1,557 MB/s. Release 0.3.0 did not run there.

| Not built | Why |
|---|---|
| The long delay alone | It reopens K22 |
| The short delay only during a takeover | mimalloc's options are not synchronized, and any other burst of frees could exceed the bound too |
| A pool of write buffers | It would cover only one of the three buffers that a block passes through, and its idle memory would need a policy of its own |

The bound is twice the limit plus the caches, so free pages below the threshold cannot break it, and above it the host behaves as before.
The thread sleeps for as long as RSS needs to reach the threshold at 8 GB/s, so an idle host wakes it five times a second. It does not count
shared pages, since vhost-user maps the guests' memory.
