# A fast scan evicts more than a quarter of a small cache (K364)

Found by an independent test of the documented bounds. It affects only speed.

With a cache of 64 MiB, a sequential read of 256 MiB evicts 15 to 42% of another disk's idle data on a loaded machine. With
256 MiB the finder measured 14 to 19%.

| Variant | Evicted |
|---|---|
| `--readahead-size=0` | 0% |
| A pause of 50 ms after each MiB | 15% in 4 of 4 runs |
| No pause, `--readahead-size=4M` | 31 to 42% in 6 of 6 runs |

**Cause.** Unknown. It needs readahead and a reader that does not pause.

**Wrong guesses.** That every segment of the scan is pinned, so that `take_segment` falls back to the least recently used one:
a pin lasts for one write, and `MAX_CACHE_WRITES` is 16, while the scan's share has 64 segments. That readahead evicts
its own unread data, whose second fetch ends its probation: the scan fetches each byte once. That a partly cached read copies
its first frames twice, which counts as reuse: it does, but only up to 128 KiB, and the scan reads 1 MiB. Checking the index first (34a96642, reverted) gave 15, 21,
27 and 35%, against 16, 23, 34 and 41% in alternating runs on a loaded machine.

**Lead.** Count the segments of the scan that `find_probation_victim` promotes as reread, and what marked them.

**Decision.** The manual states the measured figures. The script, which asserted a quarter, was `tests/reproductions/upgrade/small_cache_scan_evicts_idle_data.py` in 843c511.

## The cause, and the fix

A trace of the evictions showed that the scan itself evicted 35 of 224 segments, and that none of its own was promoted. The rest were evicted afterwards, by the idle disk's own misses.
A reader that has caught up with its readahead gets the frames from the request, not from the cache. They stayed "prefetched and unread", which rule 3 spares, so data in use was evicted instead.

After a prefetch's insert, the frames that a read has asked for are now marked as delivered. That is separate from the mask of read blocks, since the reader may still read the rest of a frame, which is no reread.
The script then measured 0 to 9% in eight runs.

My first fix inserted a whole range of readahead as unprotected if a read had asked for any of it. That measured 12, 75, 75 and 87%, probably because its unread rest was evicted, fetched again and so promoted.

**Cost.** Two lookups in the index for each such frame.

**Test.** `readahead_that_a_scan_has_consumed_is_evicted_before_data_in_use` allows 3%. It measured 0.9%, and 5.8% without the fix.
