# Garbage collection

## Problem

40,000 disks, most asleep, leave dead packs behind, and there is no coordinator. Collection must not cost a request per
unchanged disk, must not make a host's load depend on the fleet's size, and must be safe with a grace period of zero.
[The model](model.md) settled safety; this entry is about cost.

## Awake disks

| Option | Requests per host with 100 busy disks |
|---|---|
| List and delete after each checkpoint | Not built: about 7 LISTs and 7 DELETEs per second, and a LIST is billed as a PUT. |
| The same once a minute | Not built: a small busy disk would hold more garbage than data. |
| List once, record each upload, and delete for all disks together every 2 s | Chosen: one LIST per wake that writes, and about one DELETE every 2 s. |

The roots come from the head in memory and the usage page in the page cache, so this needs no GET either.

## Sleeping disks

Names are chosen by users, so hosts cannot divide the heads by key prefix without giving up the ordered `list`. Every
host therefore lists all heads, and examines those that rendezvous hashing gives it and whose ETag it has not found
clean. A final tombstone is only its disk id, so its size in the listing identifies it without any memory.

The listing was first paced at one page per second. That put a floor of 40 s under every pass, however high the rate
limit, and each killed host's share needs another pass. A page now costs 100 operations of the one limit.

Skipping by ETag misses two things. Pins change without the head, so a head with a deleted snapshot is never counted as
clean; checking it stops at the first pin that is needed, so a base image with 40,000 forks costs three requests. A
fenced host's late upload changes nothing at all, so each pass also examines unchanged heads at random, once a day on
average.

## Where the rate goes

`bench gc` reaches 82% of the limit. Of the rest, about 5 points are the head, listing and usage page of each disk, and
2 the tombstones' swaps. The remainder is the benchmark's two host kills: a new host has a new share and no memory, and
the survivors examine the dead host's share in a second pass, 12,000 disks each instead of 8,000.

## Exports and imports

An export must keep its data alive, and must not leak if its client is killed. A named temporary snapshot would leak,
and a temporary fork leaves a tombstone each time. An export instead creates its pin and then a snapshot that is marked
as deleted from the start, so the ordinary rule drops it when the pin goes. The pin expires unless it is rewritten.
Expiry can only fail the export, since pack keys are never reused.

An unfinished import does not own its name. Making it the owner would have blocked the retry after a SIGKILL until a
timeout, whereas cancelling a concurrent import of the same name loses nothing.

## fsck

The first version remembered a leaf once it was verified. With 1,000 forks, the 128 that are checked at once each read
the parent's data before any had finished, and `bench fork` took five minutes. A leaf now has one
verification that the others wait for; the benchmark then took two, on a less busy machine.
