# K34: a corrupted listing made GC delete a fork's data

**Found by** an independent test of the stores, which flipped one bit of a pin's key in one LIST response. GC took the purged
parent for a disk without forks, and deleted all its packs.

**Cause.** A listing has no checksum, and three irreversible steps concluded an absence from one: that a snapshot has no pin,
that a tombstone has no pack left for its successor, and that a name has no newer incarnation, which decides what a purge takes.

**Fix.** `list_confirmed_page` lists twice, and decides by a GET each key in which the two differ. Two equal listings were not
enough, since a faulty proxy can corrupt both alike. A changed key names no object, so a GET also checks each listed pin, the
one listed pack, and each malformed key among incarnations. After four equal contradictions the operation fails.

A key that every listing omits stays undetectable. The other listings only [propose keys](../deletions.md), or list [lanes](k34-corrupted-lane-listing.md). That missed [K140](k140-corrupted-listing-of-heads.md).

**Cost.** Two concurrent LISTs instead of one, also in `create` and for a reused name, and a GET for each listed pin.

**Tests.** The module `corrupted_listings`.
