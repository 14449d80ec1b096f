# K900: the manual still gave a holder with log servers 30 s without the bucket

**Found by** an independent check of the promises. A forced wake took a disk after 5 s from a holder that had lost only the bucket, without 96 MiB of unflushed writes.

**Cause.** The sentence described the behaviour that [K810](k810-log-servers-delay-eviction.md) then removed as a bug. No release has had it.

**Change.** The sentence is deleted, and the product is unchanged. Log servers cannot take such writes, so their holder is in the same state as one without servers, which has 5 s. A holder whose writes are all on its servers loses none.
