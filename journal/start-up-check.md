# The start-up check races its conditions

**Problem.** The check sent each condition once when true and once when false. SeaweedFS 4.09 passed it, although it evaluates a
condition and writes without a lock, so two wakes of one disk could both succeed and a flush was lost. Other stores passed and
then failed on listings across directories, or on a range that covers a whole object. The check runs at every start and upgrade,
so it was to keep its six round trips.

## Races

Races with several winners on SeaweedFS 4.09, of 100 each, from a Python client with a new connection per PUT, on a busy machine:

| Simultaneous PUTs | 2 | 3 | 4 | 6 | 8 |
|---|---|---|---|---|---|
| `If-None-Match` | 96 | 98 | 88 | 95 | 95 |
| `If-Match` | 98 | 96 | 85 | 97 | 97 |

I expected the rate to rise with the count, and it does not. One race is not enough, so there are four, two for each condition, in
round trips that existed already. Six PUTs are kept as a margin for a store with a shorter window or several gateways; that is not measured.

A duplicate or late request cannot make two winners on a correct store, provided that the first DELETE names no raced key. The old
check's first DELETE named all its keys, and now names only one that is never written. 2,000 seeds with faults refuse no correct store.

## Adapt or refuse

| Difference | Choice | Rejected |
|---|---|---|
| Listing in directory order | Refuse | Emulating byte order: every cursor of the engine assumes it, and a page would take several requests |
| A reserved suffix of a directory | Refuse such new names on every store | A trial listing in each create: three more requests, for two known suffixes. A trial of nine suspicious names found only `.versions`, on SeaweedFS 4.18; `xl.meta` is listed by MinIO |
| One write per second and key | Infer it when the swap after a create is throttled twice while a simultaneous create is not | Waiting inside the store's client: a heartbeat's lease counts from before the wait. Measuring the interval: it would delay every start |
| An echoed but unverified checksum | Upload a wrong one, and use the MD5 or a read if it is echoed | SHA-256 on every upload, which costs all stores CPU |
| Size of a bulk delete | Assume 1,000 | Testing it: each key counts against the write limit |
| Connect timeout | Overlapping attempts under one timeout | A longer timeout: hyper-util would still divide it |

The rejected options were not built.

## Results

The check takes six round trips in virtual time, as before, and sends 30 PUTs instead of 6. Ceph RGW 16.2.15 and MinIO pass the contract
suite. SeaweedFS 4.09 is refused for its races, and 4.18 for its listings.

More requests at start shift the random latencies of every simulated test. That exposed a test which also counted a watcher's probes.
