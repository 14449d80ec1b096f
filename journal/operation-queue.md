# A queue for operations on an overloaded host

## Problem

Running operations share the store's requests in turn. With more arrivals than the store serves, each took longer than `api-timeout`, so [none finished](bugs/k628-overload-of-lifetimes.md).

## Options

`excess_lifetimes_are_refused_early_and_the_others_finish` runs a real daemon in simulated time: 30 lifetimes a second (fork, wake, sleep, purge) for 240 s, on a store with 60 writes a second,
beside one lifetime in 10 s of another token. One run of each.

| Operations start | Finished in the last 120 s | The other token's slowest, s |
|---|---|---|
| At once, as before | 0 | Timeouts |
| Every 50 ms, one for each eight requests that may still wait; four may wait for each in flight | 277 | 115 |
| Within a limit that changes by 1/32 every 50 ms; the same threshold | 183 | 80 |
| **The same, but one request may wait for four in flight, plus 16** | **622** | **6.6** |

I first wanted a deep queue at the store, to keep it busy. But when a request window ends, its whole backlog is sent, so a threshold that is a multiple of the requests in flight rose with it, and admitted
400 operations at a time. Their requests for hot directories then drained at the smallest window for 20 s.

| Rejected on paper | Why |
|---|---|
| Serving the oldest operation's requests first | Each operation would start just before its timeout, and fail halfway with its requests spent |
| A fixed number of running operations | It is either too small for an idle store or too large for a throttling one, and operations that wait for a lock or a takeover would hold its places |
| Refusing by the running count divided by the rate of completions | A burst arrives before any rate is known, and the rate is near zero for the seconds in which recovery preempts operations |
| Newest first | It keeps latency low, but refuses much of a mass wake that would have finished in time |

On real processes, 35 lifetimes a second for 160 s, with 25 writes a second in each partition of `dev-store`, one run each: the previous build finished 19, and none after the first minute. With the queue, 994 finished,
79 to 114 in each 20 s until the backlog ended 31 s after the load. Only forks were refused, 81% of them within a second.

In the simulation, 85% of the refusals came within a second. Sleeps do not queue, since the admitted wakes bound them.

## Limits

- An operation [does not count](bugs/k942-throttled-prefix-fills-queue.md) while one of its requests has failed eight times in a row.
- While a request window limits operations, only 16 start without queueing.
- Operations that arrive before the first 503 all start. If they alone need more than `api-timeout`, they time out, once.
- An admitted fork or wake of the overloading owner waits for 15 to 45 s.
- A forwarded request has its tenant, but not its token's prefix, so the `prefix=` tokens without a tenant share one turn on the other host.
