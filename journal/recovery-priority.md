# Recovery on an overloaded store (K425)

## Problem

[At full size](time-budget.md#all-rows-at-once), a lost zone was recovered only after the store's limits were lifted, and waking each lost host's
disks on all survivors made them claim 42 logs 2,558 times. The causes:

1. A takeover has about ten steps in a row, and each waited in the one [request window](bursts.md) behind the whole backlog of starts.
2. After 10 s without a released disk, the claim counted as stalled. Another host began the same work, and stalled too. The earlier ones continued.
3. The fastest host won many logs, and each waited for the memory of the others, which counted as a stall too.
4. Every follower polled the descriptor up to 20 times a second, and got the updates of all the log's disks.

## Method

Real engines in simulated time, with three log servers and the store of [throttling.md](throttling.md). The store allows 112 writes and 176 reads a second for each
host, the shares of the full size. Each survivor starts 14 or 20 sandboxes a second, about twice what that allows. Each lost disk has one record,
and is woken by force, read and flushed. One run of each. `crates/engine/tests/integration/zone_loss.rs` has smaller versions. **Nothing was run at full size again.**

| Hosts, of which lost × their disks | Last disk before, s | After | Takeovers begun, before; after |
|---|---|---|---|
| 9, 3 × 200 | 37 | 6.3 | 8; 3 |
| The same without log servers | 71 | 6.2 | |
| 9, 3 × 800 | Over 90 | 16.2 | 18; 3 |
| The same, each host's disks on two survivors | Over 90 | 18.4 | 6; 3 |
| The same without starts | 14.9 | 11.5 | 3; 3 |
| 24, 8 × 400 | 46 | 11.3 | 84; 8 |
| 24, 1 × 800 | 61 | 6.5 | 27; 1 |
| 48, 16 × 100, without limits or starts | **1.1** | **2.0** | 16; 16 |

The limit for 3 × 800 is 9.5 s by its writes. It also sends ten GETs for each disk, five of them for the first read, which need 15 s.

## Priority

A store refuses all requests alike, so an order within one host gives a takeover only that host's share. The hosts share nothing but the fraction of
refusals, so that has to carry the priority: the class `recovery` has a window that is stable at 17 to 25%, where the other windows shrink.

| Variant, before the last section's change; last disk in s | 9, 3 × 800 | 24, 1 × 800 |
|---|---|---|
| **Chosen** | 19.4 | 8.2 |
| Its window grows like that of `control`, by 0.05 instead of 0.2 | | 36.3 |
| By 0.12 | 21.0 | |
| `control` keeps its window while `recovery` waits, instead of one request | 36.8 | |

The price is more refusals for everyone while a recovery lasts. Without log servers, the survivors' flush p99 went from 286 to 304 ms. Heartbeats and commits have no
window. GC already waits for the end of a run of 503s. A plain wake stays in `control`, since only its head would show that it recovers a disk.

The first four retries of a refused request go first in their window, or a pack would count as failing after 8 s in the queue. A request now enters its
window before the upload scheduler's: a sleep that waited for the one held the other, which recovery needs too.

## Claims

| Change | Effect by itself, in its test |
|---|---|
| Each finished request is progress, unless an earlier attempt got as far. Waiting for the window or for another takeover's memory is no stall. A stalled host does not overwrite another's claim | A takeover of 35 s with 32 followers is run by one host instead of 32 |
| A claim waits 0.4 s for each log that the host has claimed, and a random time for each that it may claim | Eight logs go to eight hosts, instead of all to the fastest. Among 48 hosts, 147 PUTs of descriptors instead of 1,044 |
| A follower does not poll while the recoverer answers it, and asks only for its own disks. Polls of heads slow down. With over eight hosts, only the winner of a claim reads early | Each further follower adds 2.4 requests for the descriptor instead of 99 |

The wait is the last row's price in the first table. It does not balance exactly: six logs on three throttled survivors went 1, 1 and 4.

Each host that wants a disk still tries the first claim once. Sending that to one agreed host would need another request between hosts, with its own
failures and the evictions of the sender. A takeover that really stalls, as for its log servers, is still tried by each follower in turn, because only that gives its wakes the cause.

## Requests for each disk

A pack of up to 256 KiB now waits for its disk's run, and both take one PUT. Such a disk costs 4 PUTs instead of 5: the pack, the recoverer's swap, the entry in `held/` and
the wake's swap. Hedged copies, which a throttled store does not get, and each further batch of a large log add to that. One swap for both
would leave 3, but needs [a new rule](takeover-round-trips.md#not-built).
