# K630: flushes took a minute to recover from a burst (no bug of the host)

**Found by** an independent test of overload: after 12 s of threefold load on a nearly full link, flushes took 68 s to return to normal.

**Run.** `run_scenario.py burst --burst-factor=3 --disturbance-duration=12s --duration=110s`, once, on a busy machine, with the release build of 4997cb48. Its `guest_queue_s` was 58. The burst ends at 32 s.

| Seconds | 15 | 25 | 30 | 35 | 40 | 50 | 60 | 70 | 80 | 85 |
|---|---|---|---|---|---|---|---|---|---|---|
| p50, ms | 150 | 417 | 455 | 195 | 195 | 171 | 167 | 172 | 176 | 169 |
| p99, s | 0.5 | 17.4 | 19.2 | 17.8 | 16.0 | 12.4 | 9.1 | 5.7 | 1.8 | 0.3 |
| Uploads, MB/s of 125 | 107 | 98 | 114 | 122 | 92 | 91 | 95 | 98 | 92 | 98 |

**The link's limit.** The usual load needs 58 MB/s, so the burst adds 1,392 MB. The 67 MB/s that are spare carry that in 21 s from its start, which is 9 s after its end. The link was full until 8 s after it, and the median was
back by then.

**The guest's limit.** The busiest disk flushes 964 times a second, and has at most 256 in flight. At 195 ms each, it completes 1,313 a second, and so gains 0.36 s on its backlog in each second. From 40 to 80 s, the p99 fell by 0.355 s a second.
The rest of the minute is thus that one guest's queue depth, and only a lower latency of the store would shorten it.

Nothing was changed.
