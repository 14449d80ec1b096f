# A fast scan evicts more than a quarter of a small cache (K364, open)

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
its own unread data, whose second fetch ends its probation: the scan fetches each byte once.

**Lead.** Count the segments of the scan that `find_probation_victim` promotes as reread, and what marked them. No fix was tried.

**Script.** `upgrade/small_cache_scan_evicts_idle_data.py`.
