# Chunk size and partial writes

## Chunk size

A chunk is the unit of compression, of fetching and of the index. These figures are computed from 128 MiB of a Debian
system's files and from the three tuning traces; the engine was built with 64 KiB only.

| Chunk | zstd-1 ratio | Reads that miss, no prefetch | MiB of chunks for 57–69 MiB read | Index of 200 GiB in memory |
|---|---|---|---|---|
| 4 KiB | 2.20 | 1,349–1,586 | 57–69 | 1,000 MiB |
| 16 KiB | 2.41 | 1,011–1,221 | 61–74 | 250 MiB |
| 64 KiB | 2.47 | 713–855 | 72–87 | 63 MiB |
| 256 KiB | 2.58 | 367–445 | 104–126 | 16 MiB |
| 1 MiB | 2.56 | 167–209 | 168–216 | 4 MiB |

No size removes the need for prefetch: even 1 MiB leaves 18 s of round trips. Once prefetch hides the misses, what
counts is the bytes of a history, which every wake fetches. 64 KiB costs a quarter more than was read, and 256 KiB
about 70% more for 4% better compression. 16 KiB would save 15% of the bytes for four times the index.

## Partial writes

If a chunk were one frame, writing 4 KiB of a cold chunk would need a GET (110 ms) before the flush or the checkpoint,
and would upload 16 times the data. A chunk is instead a list of fragments with block masks, and a write adds one. The
test `overwrites_part_of_cold_chunk_without_reading_it` writes to 63 cold chunks, flushes and sleeps with no GET of data.
Only a write smaller than a 4 KiB block reads first.

Reads pay for it. After 50 checkpoints of 500 overwrites, half of them in what the start reads, a seen cold start takes
0.75 to 1.2 s instead of 0.45 to 0.65 s and fetches two to three times the bytes, and an unseen one takes about twice the
GETs. [Prefetch](prefetch.md) describes what limits that.
