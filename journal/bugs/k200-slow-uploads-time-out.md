# K200: large uploads timed out again and again on a slow link behind a proxy

**Found by** a long run for [K20](k20-compaction-lags.md), on 60 Mbit/s with guests that wanted four times as much. After seven minutes,
142 of the checkpoints' 326 PUTs and 13 of compaction's 26 had timed out. Checkpoints had sent 1.6 GiB for 0.5 GiB of packs, and compaction
had moved 22 MiB.

**Cause.** A proxy hides a request's progress, so its timeout assumes 1 MiB/s. Each of about 40 connections got a fifth of that. Every pack
used up its shorter timeouts first, and those attempts took the link from the others.

**Fix.** After two large PUTs in a row that took half of their shortest timeout, large PUTs start with the longest one. One fast PUT ends that.

**Cost.** On such a link, a large PUT that hangs is repeated four times later.

**Not tried.** The window of packs stays open there, because a sample counts as at most four idle latencies, which at such a low rate is less
than the slack of 1 MiB. Closing it would leave one pack to compete with 25 commit objects, until the log is full.

**Test.** `large_puts_stop_timing_out_on_a_slow_link_that_hides_their_progress`.
