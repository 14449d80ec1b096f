# Bursts on a store that all hosts share

## Problem

[At full size](time-budget.md), 100,000 wakes, the takeovers after a zone's loss and 100,000 sleeps each need more requests than the store allows in several seconds. It refused
54 to 79% of the PUTs meanwhile. Only the classes that no user waits for slowed down, and a store refuses all classes alike. So 72% of the heartbeats were refused during the wakes. After
the loss, checkpoints waited in their backoff, memory filled, and guests on healthy hosts stalled for up to 9 s.

A burst cannot be shorter than its accepted requests take. The refused ones only cost the others their share.

## Options

| Option | Result |
|---|---|
| A delay before each request, as for checkpoints | Not built. With hundreds of requests waiting, 450 ms leaves 1,500 a second on a host whose share is 112 |
| A longer backoff | Not built. The rate still grows with the size of the burst, and the unlucky requests make a long tail |
| **A window on the requests of `Class::Control` in flight, for each direction** | Chosen. A 503 shrinks it by one, and any other response adds 0.05 and the inverse of its size |

The window exists only from 15% of 503s until 2 s after the last one. A takeover's claim and the checkpoint table bypass it: behind 400 disks
a claim would expire, and the log could not be truncated. Guests' reads have no window, since one hot partition would then slow all of them.

## Measured

In the model of [throttling.md](throttling.md), two loaded hosts wake 300 disks each at once. One run of each.

| The store | Wakes without the window; with it, s | Refused writes | Flush p99 in those 10 s, ms |
|---|---|---|---|
| No limit | 0.40; 0.40 | | 178; 178 |
| 117 writes/s for each host | 3.4; 3.2 | 54%; 25% | 707; 289 |
| Refuses 5% at random | 0.55; 0.60 | | 188; 205 |
| Refuses 25% at random | **1.9; 5.7** | | 442; 491 |
| Refuses 50% at random | **10.5; 14.6** | | 428; 437 |

The last two rows are the price: refusals that do not depend on the rate hold the window at its minimum of 8. One overloaded partition of four looks like that to a host.

At full size, the refused PUTs fell from 79% to 33% during the wakes, and to 11% after their first 2 s; from 54% to 12% during the recovery; and from 75% to 16% during the sleeps.
The sleeps took 20.4 s instead of 17.5. Other changes lie between those two runs.

**The window had no priorities** until [later](recovery-priority.md). Under a lasting overload of sandboxes, [takeovers did not finish](time-budget.md#all-rows-at-once) until the limits were lifted. There is no such run without the window, so it may have made that worse:
a refused pack's retry queues behind the backlog, and counts as failing after 8 s. Takeovers should go ahead of new sandboxes, and a retry ahead of first attempts.

## A slow log server in a group of two

A member counted as slow only while the others were a punctual quorum, which one other member never is. So after the loss of a zone, eleven hosts kept a server whose syncs took 7 ms,
and sent their flushes to the throttled bucket. A member is now slow if it alone is late. It also stays in use until the next group is published, because a group of two has no quorum without it.

The test of that rule still failed, for a second cause. A member was late if it had given fewer answers than it had had requests at the previous tick, so a prompt answer to a later
check hid a late batch. Requests are now counted by the tick in which they were sent.
