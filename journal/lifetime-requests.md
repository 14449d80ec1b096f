# The requests of a sandbox's lifetime

## Problem

A lifetime of `bench churn` took 29 PUTs and 77 GETs, against 11 and 21 on 0.4.0. At 1,000 a second, that exceeds the standard store's limits several times.

## Count

`bench churn --hosts 2 --duration 40s --bases 10` on dfededc3, through a proxy that logged each request: 640 lifetimes, a quarter of them moved, without log servers.
A request is a *copy* if an identical one was sent less than 18 ms before, which is below the store's shortest latency. The benchmark reported 33.1 PUTs and 79.9 GETs.

| Key | PUTs | Their copies | GETs | Their copies | Deleted | Cause |
|---|---|---|---|---|---|---|
| `heads/`: the heads | 5.7 | 9.3 | 13.2 | 40.1 | | PUTs: reservation, commit, sleep, purge, final tombstone, and the moves. GETs: see below |
| `heads/`: the marker of a second incarnation | | | 1.0 | 1.0 | | The name was not used before |
| `live/` | 1.0 | 2.0 | 1.4 | 7.1 | 1.0 | The name has no lost head; the read after a refused copy |
| `deleted/` | 1.0 | | 1.0 | 5.1 | 1.0 | The name has no lost head |
| `held/` | 1.3 | 0.6 | 0.1 | 0.6 | 0.9 | One entry for each wake |
| `pins/` | 1.0 | 3.0 | 0.5 | 3.5 | 1.0 | The read after a refused copy |
| `references/` | 1.0 | | | | 1.0 | And one LIST |
| `packs/` | 1.1 | 2.0 | 1.0 | 6.7 | 1.0 | The sleep; the base's index and first frame. And one LIST |
| `gc/queue/` | 1.1 | | | | 1.0 | Each purge waits for its own entry |
| `logs/` | 1.0 | 3.0 | | | 3.8 | The flush, on four lanes. Log servers remove this row |
| **Sum** | **14.2** | **19.9** | **18.2** | **64.1** | **10.7** | |

Traces of three lifetimes show these reads of the sandbox's own head: the checks of its name, up to three after refused copies of its swaps, the purge's, four of GC, and one 20 s later before its entry
in `held/` is deleted. The others are the base's.

## Result

**The growth since 0.4.0 is hedging: 58% of the PUTs and 78% of the GETs are copies.** Without them a lifetime has 14 PUTs and 18 GETs. No background request had a copy.
Each copy [was added for a measured gain](starts.md), so I removed none from a store with spare capacity:

| Candidate | Saves | Why it stays |
|---|---|---|
| The reads after refused copies | About 20 GETs, the price of 1.7 PUTs | They shorten each hedged PUT from 86 to 78 ms in the model, and a start has three in a row |
| Three copies of the name's checks instead of six | 9 GETs | The reservation waits for the slowest of the three: about 30 ms of 350, by calculation |
| The purge's read of the head, which this host has just written | 6 GETs and a round trip | Not tried |
| One entry in GC's queue for several purges | Up to 1 PUT and a deletion | A purge would wait for its batch. It belongs to the redesign of GC, like its reads |

Copies are instead dropped whenever they compete with other requests: [while the store throttles, and during bursts](admission.md#no-copies-in-a-burst). A store at its limit therefore sees the
first requests alone. With their deletions, those are 20 writes for a lifetime on a host with log servers, so 1,000 a second still exceed 14,000 writes.
