# K623: under throttling, the bucket of a host with 800 disks grows

**Found by** an independent test of limits. At 36 writes/s, the bucket grew from 1,399 to 2,207 MiB in 100 s.

**Open.** The finder blamed checkpoint retries, which keep every deletion waiting. That is only one of three causes:

| Cause | Evidence, at 36 writes/s |
|---|---|
| Little may be deleted. Commits get 20 PUTs/s and checkpoints 15, so one round over 800 disks takes about a minute, and the log's floor rose even more rarely | The retained records grew at nearly their whole rate, to 1.8 GiB after 480 s. The commit objects took three times as much |
| Nine of ten checkpoints are interim, and compaction gets no PUTs, so no pack is freed | 8,354 packs after 480 s, and 77 deleted. In simulated time, with 400 flushes/s, 30,000 packs after 1,800 s |
| Once slots may be deleted, each DELETE first yields for 9 s, and its window has the lowest rank | 6 keys/s were deleted while 32 objects/s were created |

**Tried, and not kept.**

| Change | Result |
|---|---|
| A DELETE that is 8 s old enters the window of guests' uploads | One run had no gain within 170 s. Another had 2.7 GiB after 235 s instead of 5.4, but 6.2 after 480 s. No change in simulated time |
| That, and a swap of the head after three interim checkpoints | No plateau in simulated time |

The runs were on a shared machine with a load above 100.

**What a fix needs.** A checkpoint costs about 3.5 writes once its head, its compaction and its deletion count. So this limit allows 5 a second, and a round takes 160 s. The pacer of
checkpoints would have to stretch its interval to that, and the log's bound would then slow the guests. Neither knows of GC's backlog. The script's 100 s are
shorter than one such round, so it would have to observe for longer too.

**Test.** `tests/reproductions/k623_throttled_bucket_grows.py`, an expected failure.
