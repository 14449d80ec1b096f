# Erasing purged disks from caches

**Problem.** A purge deleted a disk's packs, but its blocks stayed in the cache of every host that had read them. The cache's index has only a hash of each key, so it could not even
find them, and hosts had no channel on which to hear of a purge.

## What to erase

| Option | Why not |
|---|---|
| Everything with the disk's id, at the purge | The forks of a purged base refetch it on every host, and a chain of forks loses its working set in each generation |
| The same, once no fork is left | A parent's own data stays for as long as any fork lives |
| **What a listing of the disk's packs lacks** | Chosen. The cache mirrors the bucket, so GC's rules decide, and a wrong answer is only a miss. One LIST, only on hosts that have blocks of the disk |

## Finding the blocks

| Option | Why not |
|---|---|
| A tag in each node of the index | A 32-bit tag evicts an innocent disk every few minutes at 1,000 purges/s, and a scan reads 8 GB for each TB of cache |
| The disk id in the stored records | It changes their size, so an upgrade would start with an empty cache |
| Both | They describe *entries*. The first draft missed that the plaintext of an evicted entry stays in the file until something overwrites it, as does all that a crash leaves |
| **A file with the pack of each block, and in memory the disks of each segment** | Chosen. 0.6% of the capacity, 40 bytes of memory for each 256 KiB, and one more small write for each insert |

## Telling the hosts

A request to every host misses those that are restarting, and is 125 requests for each purge. Notices in the bucket cost an idle host 60 LISTs an hour, and the audit 15: $0.27 a month, counted in a test.
With 125 purging hosts, each reads 4 notices a second and lists 15 pages a minute: about $8 a month, computed. Storing notices with GC's queue, every 2 s, would make them
crash-proof at 15 times that. So a crash can lose 30 s of them, and the audit, at 360 disks a day, is a slow backstop.
