# K568: small flushes overflowed small log servers

**Found by** an independent test of log servers. One guest with 600 compressible flushes a second exceeded `--max-log-size 48M` after 23 s, and spent 60 of 100 s in flushes through the bucket.
Four busy hosts filled the servers of `wakedisk dev`.

**Cause.** Checkpoints were paced by the compressed bytes of records, but a server pads each write to 4 KiB, and limits the memory of indexes. Each host also planned with `--max-log-size`, which is half of the capacity,
however many hosts shared that.

**Fix.** The host counts the space of each batch, and every decision on checkpoints uses the smaller of two limits: `--max-log-size` less a reserve for segments, and its own space plus what a member has free below 85%. Dividing the
capacity by the number of hosts was rejected, since a hundred idle hosts would leave a busy one nothing. If even the most frequent checkpoints within the PUT budget do not fit, `hosts` names the server, the limit and the need. The servers of `wakedisk dev` have 1 GiB instead of 256 MiB.

| The finder's script, 100 s | Flushes | Refusals | Seconds in flushes of over 20 ms |
|---|---|---|---|
| 0.5.0, as reported | 22,615 | repeated | 60 |
| Now, at a load average of 90 | 33,414 | 0 | 4 |

Four hosts on servers of 1 GiB carried 8,000 flushes a second with a p50 of 38 ms and a p99 of 157. The build before, on 256 MiB, completed 6,957 with 77 and 5,100 ms. That is one run each at a load average of 120, which dominates the latencies.

**Cost.** More checkpoints on servers that are short of space: 11 in that run. `wakedisk dev --log-servers 3` writes 3 GiB when it starts.

**Tests.** `padding_of_small_flushes_stays_within_the_limit_of_the_servers`, `four_busy_hosts_share_the_capacity_of_their_servers` and `reports_servers_that_are_too_small_for_the_load`. All failed with only the records' bytes counted, and the second also without the limit from the capacity.

## One bad server

One guest flushed every 5 ms for 16 s on the real binary, with a bucket of 100 ms and a load average of 100. No flush went to the bucket in any case.

| One of three servers | Median, ms | p99 | Maximum |
|---|---|---|---|
| Works | 1.4 | 21 | 48 |
| Answers 400 ms late | 1.9 | 11 | 73 |
| Is stopped | 1.6 | 12 | 84 |
| Is full, with flushes of 192 KiB instead of 8 | 3.6 | 29 | 87 |
| Is killed and replaced by an empty one | 1.8 | 19 | 42 |
| Has a name that does not resolve | 1.5 | 16 | 35 |
