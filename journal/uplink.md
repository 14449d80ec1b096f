# Ordering uploads by TCP's acknowledgements

On a full link, a commit waited behind packs in the bottleneck's FIFO queue, and lost packets when that overflowed.
Admitting whole requests cannot prevent it: packs need tens of megabytes unanswered to cover the store's latency, and TCP
puts as much of that into the queue as fits. The gate in `crates/store/src/transport/uplink` keeps those bytes in the host
instead, where a commit can overtake them.

## Design

Every socket write of an upload over 32 KiB needs a grant. Grants go to four priorities by weighted fair queueing
(64:16:4:1), so none starves, and within a priority to the smaller or older upload, [a quarter of the window at a time](#real-paths). They stop while the unacknowledged
bytes of all sockets fill the **window**; small commits may use twice as much. A thread reads `TCP_INFO` every 0.5 ms while
anything waits.

A byte is *overdue* once it has been in flight for 9/8 of its own socket's minimum round trip, so near and far stores can
share the window. Once per round trip, Little's law turns the overdue bytes into a queueing delay, and the window moves
halfway to where that would equal the **target**, which is 2 ms or [as much as the path needs](#real-paths).

| Tried or considered | Result |
|---|---|
| The prototype's window: delivery rate × (1.25 × minimum RTT + 3 ms), over all queued bytes | The rate is measured under the window, so any feedback delay above 3 ms shrinks both. Bytes that wait for one slow receiver use up everyone's window. See [below](#why-the-prototypes-together-lost-a-third) |
| Control the mean queueing delay of each round | On a busy machine, 70-80 of 125 MB/s with a real RTT, and 1.4 instead of 3.1 GB/s on an unlimited link. A descheduled receiver looks like a queue |
| Shrink only if three rounds in a row are late, and ignore rounds in which a quarter of the bytes were on time | Chosen. 112-119 MB/s, and 1.5 instead of 1.6 GB/s. A shared queue delays every byte, and a slow receiver only its own |
| Yield to any queue | Not built: a guest's own traffic would hold the window at its minimum. At first, a delay that remained at the minimum counted as foreign for 10 s. The search for the target has replaced that |
| Allow a quarter of the foreign delay on top of it, measured every 5 s | 46-65% of the link in the unit tests' model, because the window regrew slowly. Half, every 10 s, gives over 70% |

## The gate by itself

Twelve writers of 4 MiB packs and a commit of 100 KiB every 5 ms, straight on `S3Backend`, against a store without latency.
1 Gbit/s with a queue of 20 ms; single runs of 4 s on a busy machine; without, then with the gate.

| Link | MB/s | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| `tbf`, BBR | 123, 121 | 27, 5.5 | 83, 17 |
| `tbf`, Reno | 124, 120 | 36, 5.4 | 96, 14 |
| RTT 2 ms, Reno | 122, 112 | 25, 6.9 | 214, 21 |
| The same with TLS, ended by `socat` | 118, 102 | 27, 12 | 274, 306 |
| RTT 20 ms, Reno | 120, 119 | 39, 29 | 267, 63 |
| RTT 20 ms, BBR | 116, 115 | 77, 35 | 504, 182 |
| `tbf` at 50 Mbit/s, commits of 4 KiB | 6, 6 | 104, 97 | 435, 432 |

On a slow link the gate gains nothing: the smallest window and each socket's unsent 128 KiB fill the queue. CUBIC was not
measured, because the test machine does not allow it in a network namespace. Like Reno, it fills the queue until it loses
a packet.

Beside bulk writers on the zonal log, none of these changed the small guests' p99 beyond the noise, in two runs each: a
target of 1 ms (23, 34 ms), 32 KiB unsent per socket (28, 36), a prompt fraction of 0.6 (26, 48), slower growth (34, 37),
or all four (26, 31). The defaults gave 26 and 28.

A request's future polls its own connection, so one that waited unpolled in a buffered stream could keep its grant, and
with it the whole window, forever. A grant now stops counting after 25 ms.

## Real paths

[Between machines](ten-hosts.md) the gate left up to half of the link unused. `cargo run --example uplink` is the load of the
previous section. It ran between two pairs of VMs, limited to 1 Gbit/s, with a round trip of 2-4 ms and BBR. A path's
capacity changed from 57 to over 120 MB/s and back to 36 within a quarter of an hour, so only alternating runs of a few seconds
compare. A trace of the window's rounds showed two causes.

**One connection is slower than the link.** One path carried 96 MB/s on one connection and 170 on eight. The gate gave the
whole window to the oldest upload, so that connection's queue delayed every byte, and passed for the link's. I had
suspected only jitter, until a fixed window of 1,000 KiB gave 100 MB/s while commits took 5 ms: half of the window
was waiting where it delayed no other connection. That is also why a longer target was no fix. S3 limits each connection too.

| That path, a fixed target of 2 ms; three runs | MB/s | Commit p50, ms |
|---|---|---|
| The window goes to the oldest upload | 96-110 | 5.9-6.4 |
| A quarter of it at a time (chosen) | 105-118 | 5.7-7.1 |
| An eighth, with the search below | 109-118 | 5.4-7.7 |
| No gate | 118-120 | 28-29 |

With the window spread, a socket can wait in a slow link's queue for longer than the stall timeout. It then stopped counting, and
the gate let 7 MB into a link of 50 Mbit/s. Now a socket has not stalled while bytes that were sent before its own are acknowledged.

**Jitter is no queue.** The minimum round trip comes from the luckiest small packet. Where large segments take 2 ms
more on average, no window reaches the target. The window then fell to its minimum, took the delay for foreign, and kept a
queue of 13 ms for 10 s. Now the window alternates between two sizes every four rounds, and the target follows the ratio of
their delivery rates: half as many queued bytes again must deliver 4% more.

| With 0-6 ms of added jitter | MB/s | Commit p50, ms |
|---|---|---|
| A fixed target of 2 ms, without the foreign delay | 53-71 | 9.2-9.9 |
| Alternating the target between 1 and 1.5 times its value | 69-95 | 8.8-10.0 |
| Alternating the window between 1 and 1.25 times its size | 118-121 | 10.0-12.5 |
| No gate | 120-121 | 31-33 |

Alternating the target failed because the window only integrates it: under jitter the rate followed a quarter of a cycle late.
Alternating the whole window failed in the unit tests' model at a round trip of 20 ms, where the smaller size emptied the queue
and commits waited 22 ms. So the larger size adds half of the overdue bytes instead.

| Both changes; five alternating runs of 10 s | Before, MB/s | After | Commit p50 / p99 before, ms | After |
|---|---|---|---|---|
| First path | 107-117 | 122-124 | 3.9-4.8 / 8-15 | 5.1-5.5 / 9-10 |
| Second path, with the added jitter | 89-103 | 114-119 | 9.3-13.0 / 18-48 | 10.5-11.9 / 20-24 |

The target changes only while uploads wait. In a ten-minute storm on a loopback device, where compaction's downloads share
the queue, the gate was full for 0-2% of the time after 180 s although the link was. The likely cause is a target that rose
against those downloads and then stayed. The storm's worst 5 s had a p99 of 271 ms, and nothing was changed.

## The gate, the response window, or both

The response window is the scheduler in `crates/store/src/uploads`. These are builds of ea54f62 with one of the two
disabled. Without the response window, nothing limits whole requests, and the gate's `is_full` stops copies and background
work. `scripts/scenarios/run_scenario.py` ran on aged disks, from the first second, on 8-core VMs that also held the store
and the load. Every run was verified after a host kill. Cells list all runs, in ms. Pairs of rows are standard and zonal.

| Kernel-shaped 1 Gbit/s | Target | Gate | Response window | Both |
|---|---|---|---|---|
| Storm of 30 s, p99 of the worst 5 s | 280 | 221, 224, 231 | 282, 317, 631 | **289, 312, 339** |
| Zonal storm, p99 | 40 | 31, 33, 36 | 364, 1016, 1528 | 32, 38, **620** |
| p99 beside bulk writers, link 96-98% used | 160 | 160, 164, 175 | 165, 167, 180 | 158, **161, 164** |
| | 30 | 25, 25, 41 | 50, 56, 59 | 26, 28, **33** |
| p99 beside 4 MiB flushers | 170 | 168, 175, 196 | 162, 169, 205 | 168, **171, 182** |
| | 40 | 23, 23, 30 | 43, 46, 49 | 23, 23, 27 |
| Those flushers' own p99 | | 367, 376, 454 | 1252, 1472, 1992 | 2479, 2512, 2605 |
| | | 288, 289, 290 | 325, 341, 358 | 341, 354, 375 |
| Halved link, zonal: p50 | 30 | 24, 25, 25 | 64, 85, 167 | 23, 25, **46** |
| A light guest's p99 meanwhile, usually 22 | 44 | 58, 59, 60 | 616, 716, 1229 | **50, 59, 117** |
| Recovery, in seconds | 5 | 2, 2, 16 | 2, 16, 16 | 2, 2, **16** |

Behind a buffering proxy the gate sees no queue, so the response window alone was not run there.

| `dev-store --link-rate 1Gbit` | Gate | Both |
|---|---|---|
| Storm, p99 of the worst 5 s | 29310, 29444, 29444 | 361, 431, 699 |
| Zonal storm, p99 | 179, 302, 395 | 167, 954, 1158 |
| p99 beside bulk writers | 499, 512, 527 | 174, 179, 180 |
| | 53, 55, 58 | 32, 35, 76 |
| p99 beside 4 MiB flushers | 278, 300, 430 | 154, 181, 190 |
| | 48, 49, 55 | 23, 25 |
| Halved link, zonal: p50 | 39, 43 | 34, 40 |

| Unlimited link | Gate | Response window | Both |
|---|---|---|---|
| MB/s of three bulk writers that offer 629 | 629, 629 | 626, 627, 629 | 629, 629, 629 |
| Storm, p99 | | 192, 196 | 187, 194, 497 |
| Storm, host CPU per flush in µs | | 329, 331 | 251, 285, 305 |

The slowest runs of both in the zonal storm, the halved link's p50 and the unlimited storm came from one VM, on which the
light guests' p99 was 139 ms even before the disturbance. Bursts and 503s were not part of this comparison.

**Each design lost by itself, so both stay.** The gate alone collapses behind a proxy, where copies then fill the link. The
response window alone cannot keep a queue shorter than the store's own variation in latency, which ruins the zonal log.

The combination has a price: on a real link with the standard log, the gate alone is better in a storm, and six times
better for large flushers. With both, the link carries 82% instead of 62% beside those flushers, for the same guest data,
so the likely cause is that the response window allows more copies than the gate's signal would. Letting `is_full` also
cut copies [removed most of that price](upload-scheduler.md#steps).

## Why the prototypes together lost a third

The loss does not appear when three writers offer 315 MB/s. At 629 MB/s for 10 s, on the prototypes:

| MB/s | Idle 8-core VMs | A busy machine, one run |
|---|---|---|
| Neither | 623, 625, 631 | 542 |
| ACK window | 569, 588, 629 | 472 |
| The same with a target of 30 ms instead of 3 | 599, 613, 628 | |
| Response window with a gain of 1.1 | 485, 517, 541 | 421 |
| The same with a gain of 2 | 582, 589, 600 | |
| Both | 482, 508, 524 | 363 |
| Both, with 30 ms and a gain of 2 | 588, 596, 604 | |

The two do not interact: there are two separate losses, and 0.87 × 0.78 is the busy machine's third. The response window
started at 2 MB and grew by little more than a tenth per PUT latency, so a write waited up to 2 s at the start of a burst.
The ACK window shrank whenever its feedback came later than 3 ms, which happens when the CPUs are busy. Now the response
window starts open and closes only once uploads have queued, and the gate shrinks only for a standing, shared queue.

## Appends to log servers

Appends do not pass the gate. On separate machines, with the host's link limited to 500 Mbit/s and 4,000 flushes/s taking 60% of it, two bulk writers raised the flush p50 from 8.7 to 37 ms,
and the window stood at 0.8 to 1.1 MB. The search for the target was the cause: a larger window delivered more, by taking it from the appends.

| Option | Result |
|---|---|
| Pass appends through the gate | Not built. It puts a process-wide lock and reads of `TCP_INFO` on the path of every flush |
| No search while a host has log servers | Not built. With jitter it halves the uploads, as above, and checkpoints must keep pace |
| **Count the appends' acknowledged bytes in the rates that the search compares** | Chosen. It costs an atomic addition for each answer |

In the unit tests' model of 1 Gbit/s and 2 ms, appends that need 60% of the link, with 5 ms of their rate in flight, got 16% before and all of it now. Without that limit in flight they
always got it, but behind a window of 11 MB instead of 220 kB. With only 4 ms in flight they still get 53%, since the queue's target of 2 ms is added to the round trip.

**On the machines, the gain is not established.** The same load with the bulk writers, in three alternating runs of 30 s. The build without the change was fa589976, which differs in other ways too.

| Flush p50 / p99, ms; uploaded MB/s | Without | With |
|---|---|---|
| First pair | 25 / 221; 32 | 39 / 258; 21 |
| Second | 20 / 88; 28 | 12 / 46; 26 |
| Third | 83 / 471; 32 | 29 / 136; 27 |

The window no longer ran away to 6 MB, but still reached 2 MB once. A rate over three rounds is noisy on this path, and a random walk of the target is the likely cause. The next step is to
let the appends' own round trip bound the target.
