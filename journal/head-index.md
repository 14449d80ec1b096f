# Indexes of live disks and of each host's disks

**Problem.** Every listing read `heads/`, where a purged name leaves two keys for ever. With 0.4.0, `list --host` took 609 s at a million disks,
`drain` always timed out from 100,000 names even if all were purged, and `fsck` checked 190 disks/s. [Indexes](../docs/internals/indexes.md) has the result.

## Results

`bench scale` on 32 idle cores and the standard store, three runs, each beside four other runs with stores of their own. Every answer was verified.

| 2 million forks and 2 million purged names | Runs |
|---|---|
| `list-names` | 10.6, 11.5, 11.7 s, on one core |
| `drain` of 800 disks | 0.38, 0.49, 0.50 s |
| `list --host` of a running; of a dead host | 0.35 to 0.39 s; 0.39 to 0.53 s |
| A page of `list` with any filter, p50; the slowest of 240 | 359 to 445 ms; 887 ms |
| `list-deleted` of 100 disks | 0.27 to 0.41 s |
| Filling the store | 43 s |

| `fsck`, as many purged names as forks | Disks/s for each host |
|---|---|
| 100,000 forks, one host | 1,969, 1,884, 1,891 |
| 400,000 forks, four hosts | 1,025, 893, 1,021 |

The forks have no packs of their own, which would add reads. `finalize` of 200,000 disks did not finish in 200 s: each disk awaited the PUT of GC's queue behind one lock.
It now does that once for each page, which has not been timed. With 0.4.0, the cases `pages` and `hosts` did not finish in 200 s at 20,000 forks.

## When to write the entry

| Option | Cost | Why not |
|---|---|---|
| Before the head | None: it overlaps the lookup of the name | An entry without a head is then an unfinished creation or a lost head, and nothing tells which. Removing it races with a late PUT of the head, so GC would have to fence the key with a tombstone. That would also replace a lost head which an operator is about to restore |
| Beside the commit | None | A crash leaves a live disk that no listing shows |
| **After the reservation, before the commit** | None for a fork or an import. An empty disk takes three round trips instead of two, and an undelete one more | Chosen |

With the third, an entry implies a head. There is no fence and no timer, and a lost head of an empty disk is now reported, which nothing could do before.

The entries are written inside the two functions that write heads, in every stage of the bucket. Writing them only once it is finalized looked cheaper, but a
creation that began before the stage changed could land after the migration's listing.

## Layout

The first design had hash shards, `live/<hash>/<name>`, for parallel listing. With 32 shards, every page and every prefix would take 32 LISTs, also in a cluster of
ten disks. Keys in the order of names take one, and the only loss is that a full scan has no known split points. So the scan guesses them from each page. Over 1,000 pages with
64 LISTs at once:

| Names | Round trips | LISTs |
|---|---|---|
| Sequential, zero-padded | 28 | 1,502 |
| Sequential | 26 | 1,250 |
| Random | 23 | 1,121 |
| Random after a prefix of 31 characters | 24 | 1,166 |
| Tenants of doubling sizes | 26 | 1,277 |

The minimum is 16 and 1,000. A listing of heads was sent twice and checked against a third, because MinIO omits keys that are being overwritten and a LIST has no checksum. Entries
are create-only and carry a checksum in their key, so one LIST is enough.

Deleted heads have an index of their own. At 67 lifetimes/s and a retention of a day there are 5.8 million of them, which would otherwise dilute every page.

## All names

Two million GETs take 91 s at the standard store's limit, so no listing that describes the disks can meet 20 s. `list-names` answers from the two listings, and reads only the heads that are in both.
It cannot tell an unfinished creation from a disk. A second marker for each creation could, for one more PUT and DELETE in every fork; documenting it was cheaper.

`--label` and `--state` still read every live head, in pages of bounded cost. An index of labels would cost a PUT for each label of each fork, and labels change, so its entries would need the nonces of the holders' index.

## A host's disks

| Option | Why not |
|---|---|
| A table that the descriptor names, published with the heartbeat | A crash within the interval misses the newest wakes, unless the wake waits for it. At 800 disks it rewrites 30 kB for each |
| A record in the commit log | Is unreadable exactly when the log is lost |
| **One key for each disk and log** | Chosen. The PUT overlaps the wake's GET, and a wake within 10 s of a sleep reuses it |

The first draft let a disk keep its entry when it moved between two logs of one host. That fails if a wake's swap lands after its log was recovered and swept, and the host then switches logs:
the disk is held, and has no entry. The model's rule `IndexEachLog` is that case.

## What went wrong

- The nonce of a hand-over's entry was first added to the message between the two processes. That message is untagged, so 0.4.0 could not have read it. A test that decodes it failed. The nonce is now fixed.
- Without ETags in the listing, the cache of heads was dropped as useless. A backup lists every five minutes and promises no request for an unchanged disk, which for 40,000 disks would have cost $138 a month. The cache is back, and LISTs of
  `heads/` validate it where they are cheaper than the GETs.
- Dropping the `-final-` markers would have made `fsck` read every tombstone, and an ordinary tombstone is larger than an empty live head, so size did not tell them apart. Final tombstones now have a fixed size, as in format 1.
- `fsck` was meant to read only the index. It could then not find a missing entry, so it lists `heads/` too: three LISTs for 1,000 purged names.
- Filling `dev-store` one object at a time under its lock took 230 s on a busy machine.

## Seals

Each process leaves 33 objects under `logs/`. `hosts` and the watchers list only the markers of open logs, but each host's daily sweep listed all of `logs/`. It now lists 32 pages from a random log, so 125 hosts sample 125,000 logs a day.
`wakedisk gc` still lists all. So does the sweep of a log store, whose listings cannot start at a key.

Two of these decisions were later replaced: [`list-names` consults the heads](late-index-entries.md), and [labels have an index](label-index.md).

## `fsck` without the purged names

Listing `heads/` made `fsck` grow with history, only to find heads that lack an entry. But such a head almost always has a pin or packs, which `fsck` lists anyway. It now reads the heads of the indexes, and follows any other owner
of a pin or pack. That leaves a disk without either, and redirects, to `--all-names`. A live head before a newer incarnation is found as `list-names` confirms entries: by LISTs where live heads are dense, and otherwise by one GET each.

Four hosts share the standard store's 22,000 reads a second. A fork took four requests: its head, its pin, its label's entry and the listing of its packs. That allows 1,375 disks/s each, and 743 were measured on a busy machine. The entries
of labels and tenants are now collected and listed together, which leaves three requests, and a roofline of 1,830. Two million forks took 372 s, or 1,346 a second and host, on 2.9 cores in all. The two changes were measured only together. Beyond seven hosts,
the store's limit is below 1,000 each.

`owned/` was neither checked nor repaired, and an entry that a late PUT created again stayed for ever, since a final tombstone does not name its tenant. GC's entry now does.
