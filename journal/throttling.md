# Sharing a throttled store

## Problem

Two tests: one host at the open-loop load on a store limited to 57 writes/s, half its budget; and 30 hosts on one
partition of 3,500 writes/s. Every deleted key counts as a write, so truncating the log doubles a host's demand.

Each host keeps a slowdown factor: times 1.05 on a 503, slightly less on a success, decaying with time. It divides the
commit rate, and delays the low classes.

## Steps

| Change | One host, p99 in ms | 30 hosts, p50 / p99 |
|---|---|---|
| First version: times 0.99 on success, half-life 10 s | 4,912 | |
| Delete batches shrink with the factor | 306, 292 | 140 / 451 |
| Recovery mostly by time: times 0.997, half-life 2 s | 345, 491 | |
| GC follows the factor's recent peak (half-life 30 s) | 278, 283, 311 | 109 / 197 |

- One bulk delete of 400 keys put the store 7 s into debt, and every flush behind it got 503.
- Multiplicative increase and decrease do not converge to fairness. With the first constants, hosts' p99 ranged from
  293 to 838 ms on the same store. Decay with time gives every host the same recovery, whatever its rate.
- That alone made the single host worse: whenever the factor dipped, a large delete went out.

## The cost

The last row is not free. In the measured 30 s, the 30 hosts deleted 20 keys/s instead of 2,900: flushes had the whole
partition, and old commit objects piled up at 6 GB/s. They are garbage below the floors, so they do not slow a takeover,
and they are deleted once the throttling has passed. If it lasts, deletes return in bursts as the peak decays, and p99
will lie between the two measured values. That longer run was not measured: the in-memory store could not hold it.
