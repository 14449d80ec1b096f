# A late PUT of an index entry

**Problem.** `list-names` printed every key of `live/` that `deleted/` lacked. GC removes both, so a PUT of the entry that the store applied after that
brought the name back. Hedging made it likelier, since a fork does not wait for its slower copies. The model had late PUTs, but no property about the answer.

## No index that GC empties can decide

A store has no condition on another key, and a create-only PUT succeeds on any absent key. Take a disk whose deletable objects were all created that way, and
replay their PUTs after its collection: the bucket then differs from one with the live disk only in objects that are never deleted. An exact listing must
therefore consult such an object for each name, or rely on a bound on lateness.

| Option | Why not |
|---|---|
| Keep the entry in `deleted/` for 30 minutes, beyond the validity of a signature | A paused host signs its retry later. At 1,000 purges/s, `list-deleted` would also read 1.8 million more heads |
| Keep it for ever if a PUT of the live entry had no response | The head would have to say so. That delays the commit until the slowest copy, or leaves it unknown for each disk that moves before its next swap |
| Confirm the entry by a swap, which fails on an absent key | MinIO omits a key from listings while it is overwritten, which would hide a disk |
| A second key, once all PUTs of the first are answered | One more PUT and twice the keys, and still wrong if a proxy repeats both |
| Read each head | 91 s for two million at the store's limit |
| **List `heads/` beside the index, and read heads only where that is cheaper** | Chosen |

The size of a final tombstone was already fixed, but a redirect, or a tombstone that only keeps its ancestors, has no entry either and looks like a live head.
A head of version 5 is therefore padded until its size is a multiple of 61 exactly if it is live. Parity would do, except that one corrupted digit of a listing
changes it. The listing of `deleted/` is gone, and unfinished creations are no longer printed.

**The price:** the cost depends on the purged names again, up to a bound. Beyond about 70 of them for each disk, it is one GET for each disk.

## The objects themselves

A late pack, pin or entry cannot be prevented, so it must only cost space. Only the copies of hedged PUTs were reported to GC, and once. Now the one function that
sends requests reports every PUT that was cancelled or had no definite response, and GC looks again after 20 minutes, when S3 no longer accepts its signature. What a
crashed host has in flight is left to the audit and to `wakedisk gc`.

No stored object is empty, but GC's reports count a pin as 0 bytes. Three "objects of zero bytes" in an earlier run of churn were therefore probably pins; that run was not kept.

## Measured

With the PUT delayed by 25 s in `dev-store`, the previous build printed the purged name and this one does not. `list-names` of two million disks and two million purged names
went from 11 s to 42 s, all on one core. Parsing full pages on other threads, and shortening the last LIST of each range, gave 28 s on a machine with a load of 100. That
**misses** the 20 s. The host receives 1.7 GB of XML for it; the run was not repeated on an idle machine.

One task had still listed a page, waited for its two round trips of confirmation, and processed all keys. A profile showed 45 s of CPU time, most of it parsing XML. The scan now runs ahead, and each page is confirmed in a
task of its own. Three runs took 20.7 to 20.9 s on 1.9 cores each, at the same time as one another and as ten other benchmarks, which **misses** the target by 4%. The limit is about 7 s: 30 dependent LISTs to divide
the names, beside 30 s of parsing on six threads. How much of the rest was the machine's load is not known.
