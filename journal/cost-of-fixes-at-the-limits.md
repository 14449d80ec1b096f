# What the fixes at the limits cost

ad1bf272 against fb90aafd, release builds on 32 cores, three alternating runs of a few seconds for each row. **The comparison is mostly inconclusive:** two of the later build's runs waited
8 and 46 s for their machine's CPUs, and no run of the earlier one over 3 s.

| Medians | Before | After | Ranges overlap |
|---|---|---|---|
| Serial flush with the bucket, p50 / p99, ms | 46.8 / 149 | 52.4 / 130 | No; about 150 flushes in a run |
| Serial flush with log servers, p50, ms | 0.536 | 0.569 | No |
| 5,000 flushes/s with the bucket; with log servers, p50, ms | 92.4; 1.48 | 96.1; 1.65 | Yes |
| Sequential write; cold sequential read, MB/s | 1,298; 1,755 | 1,184; 1,528 | Yes |
| Cached reads/s at depth 1; 32 | 9,263; 115,994 | 8,028; 92,487 | Yes |
| Cached writes/s at depth 1; 32 | 11,038; 80,294 | 9,965; 77,049 | Yes |
| Fork, wake and first read, p50 / p99, ms | 384 / 556 | 385 / 566 | Yes |

In the one pair without contention, the ratios of the I/O rows were 0.83 to 1.07. Writes are now charged at their admission, and the cache looks more frames up, so a real cost is possible. It has not been isolated.
