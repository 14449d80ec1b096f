# Ordering uploads by TCP's acknowledgements

On a full link, a commit waited behind packs in the bottleneck's FIFO queue, and lost packets when that overflowed.
Admitting whole requests cannot prevent it: packs need tens of megabytes unanswered to cover the store's latency, and TCP
puts as much of that into the queue as fits. The gate in `crates/store/src/transport/uplink` keeps those bytes in the host
instead, where a commit can overtake them.

## Design

Every socket write of an upload over 32 KiB needs a grant. Grants go to four priorities by weighted fair queueing
(64:16:4:1), so none starves, and within a priority to the smaller or older upload. They stop while the unacknowledged
bytes of all sockets fill the **window**; small commits may use twice as much. A thread reads `TCP_INFO` every 0.5 ms while
anything waits.

A byte is *overdue* once it has been in flight for 9/8 of its own socket's minimum round trip, so near and far stores can
share the window. Once per round trip, Little's law turns the overdue bytes into a queueing delay, and the window moves
halfway to where that would be 2 ms.

| Tried or considered | Result |
|---|---|
| The prototype's window: delivery rate × (1.25 × minimum RTT + 3 ms), over all queued bytes | The rate is measured under the window, so any feedback delay above 3 ms shrinks both. Bytes that wait for one slow receiver use up everyone's window. |
| Control the mean queueing delay of each round | On a busy machine, 70-80 of 125 MB/s with a real RTT, and 1.4 instead of 3.1 GB/s on an unlimited link. A descheduled receiver looks like a queue |
| Shrink only if three rounds in a row are late, and ignore rounds in which a quarter of the bytes were on time | Chosen. 112-119 MB/s, and 1.5 instead of 1.6 GB/s. A shared queue delays every byte, and a slow receiver only its own |
| Yield to any queue | Not built: a guest's own traffic would hold the window at its minimum. A delay that remains at the minimum counts as foreign, and is measured again every 10 s |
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
