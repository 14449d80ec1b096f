# K19: one silent partition stalled all flushes

**Found by** a test of an aged fleet. A stress test reproduced it by pausing one of four shards under 20 disks: no flush completed for
3 to 7 s, and those that did had waited for a checkpoint, for up to 13 s.

**Cause.** A lane never skips a slot, and its keys are spread over all partitions, so each commit had one chance in four of blocking its
lane until the partition returned. All 32 lanes were stuck after a second. Heartbeats added one lane for each that had been stuck for two
heartbeats, which lagged behind, and none at all after a heartbeat interval without a decided slot. At the full request rate, even all
256 lanes last only 10 s.

**Fix.**
- For each stuck slot, up to four undecided ones get a replacement. Without a decided slot, at most 32 further lanes are added.
- Commits slow down by `(256 / lanes that are not stuck)^3`, at most 100, through the factor that throttling uses. Objects become fewer
  and larger, so the lanes last for minutes.

| One of four partitions for 60 s, simulated: flush latency, s | p50 | p99 | Maximum |
|---|---|---|---|
| Silent, without both measures | 5.3 | 29 | 30 |
| Silent | 0.16 | 1.9 | 2.3 |
| Only 503s, without both measures | 0.29 | 1.4 | 2.1 |
| Only 503s | 0.27 | 1.1 | 1.5 |

On the real binary, with one of four shards paused for 30 s, the longest time without a completed flush is 0.6 s, and the slowest
flush takes 0.9 s (one run, on a machine with a load average of 150 on 32 cores).

**Cost.** None while no lane is stuck. Added lanes stay until the log ends, and a takeover seals each of them.

**What remained.** Flushes still pause for about a second, until a heartbeat has published new lanes. A disk's flushes stall if they wait
for a pack in the silent partition. Two more cases were measured on the
real binary, with 20 disks and one of four shards paused:

- The lanes are used up after five minutes (one run), or within 20 s with `--put-budget=2000`. Nearly all flushes then stall.
- If the shard has the log's descriptor, each disk completes no flush for 14 to 29 s of a pause of 30 s.
  The disks stall at different times, so the host's longest gap is only 3 to 5 s.

**The second fix**, in format 6, lets lanes skip slots and commits extend the lease: [silent-partitions.md](../silent-partitions.md) has the options, the cost and the rest.
The script of those two cases then had no disk without a flush for 10 s in either.

**Wrong guess.** The first test measured the longest time without any completed flush. It passed without the fix, because checkpoints
complete some flushes.

**Test.** `flushes_continue_while_one_partition_is_silent_or_throttles`.

For the second fix, `flushes_continue_while_a_partition_stays_silent_or_has_the_descriptor`, `idle_host_keeps_its_lease_while_the_descriptor_is_silent` and `large_record_in_a_silent_partition_is_sent_again`, which failed without it, and `rules::degraded_log`.
